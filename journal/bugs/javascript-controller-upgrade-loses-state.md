# A controlling process's upgrade lost an old module's state

An independent model tester upgraded a module of `e4fe83b4` whose class extends `Map` to a plain class, through a controlling process. It succeeded, and a total of 10 became 0.

Only clients looked at the old program. A scan of its source in the VM was the first fix. A tester passed it with a comment between a class's name and `extends Map`, and `eval` or a computed name passed the corrected one.

[The migration now compares the old heap itself](../decisions/javascript-export-check-in-the-vm.md), whoever sends the upgrade.
Tests: `upgrade_that_the_old_exporter_would_truncate_is_refused_until_the_new_class_accepts_that` with 40 programs, `old_module_whose_hidden_state_is_unchanged_is_upgraded_directly`, the random programs, and the golden log `script-exports`, which TypeScript replays too.

**Its review.** An independent model tester found these, which `first_engine` and `new_versions` now test.

| Case | Cause |
| --- | --- |
| A replaced getter of the instance reverted, with the current engine too | A field was code while its value, `undefined`, was the same. |
| A change of one of two fields whose symbols have the same description | The old exporter took one for the other, and the comparison trusted it for the instance's fields. |
| A prototype of `import.meta` | Only its properties were examined. |
| Refused: a pending `schema.u64.decode(await …)` | The suspended call's reference looked like a field's. The SDK's objects are now exempt. One to a mixin's data is still refused. |
| Refused: the first `new` of a hidden function | That creates its prototype. |
| Out of fuel after 79 s: 3,000 constants that share a string of 50 kB | It was compared for each reference. Equal pairs are now remembered, also as parts of ropes and slices. |
| A hidden function that took a freed one's address | Neither its bytecode nor a view's range was compared. |
| Unchanged items of the instance, a proxy's fields, and a field's function took the new constructor's values | Unchanged is not exported. The first two are now refused, and the function's name is compared. |
| Two equal tagged templates exchanged their identity with their order | Nothing else identifies them, so such a reference needs the same program. |
| A process of 16 pages had no upgrade left | The current engine needs more memory, and the VM refused the old one. An old module can now declare `acceptsStateLoss` too. |
