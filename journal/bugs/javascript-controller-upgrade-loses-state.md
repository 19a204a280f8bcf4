# A controlling process's upgrade lost an old module's state

An independent model tester upgraded a module of `e4fe83b4` whose class extends `Map` to a plain class, through a controlling process. It succeeded, and a total of 10 became 0.

Only clients looked at the old program. A scan of its source in the VM was the first fix. A tester passed it with a comment between a class's name and `extends Map`, and `eval` or a computed name passed the corrected one.

[The migration now compares the old heap itself](../decisions/javascript-export-check-in-the-vm.md), whoever sends the upgrade.
Tests: `upgrade_that_the_old_exporter_would_truncate_is_refused_until_the_new_class_accepts_that` with 34 programs, `old_module_whose_hidden_state_is_unchanged_is_upgraded_directly`, the random programs, and the golden log `script-exports`, which TypeScript replays too.
