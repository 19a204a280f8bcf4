# A controlling process's upgrade lost an old module's state

An independent model tester upgraded a module of `e4fe83b4` whose class extends `Map` to a plain class, through a controlling process. It succeeded, and a total of 10 became 0.

Only clients looked at the old program. [The VM now does](../decisions/javascript-export-check-in-the-vm.md), for every upgrade with the entry mark `checked_export`.
Tests: `upgrade_that_no_client_has_checked_is_refused_if_the_old_source_could_hide_state`, and the golden log `script-exports`, which TypeScript replays too.

**Later find.** An independent model tester put a comment between a class's name and `extends Map`. The scan saw no header, and a controller's upgrade turned 10 into 0.
A `/` now continues a header, and every `extends` after such a comment is examined. `script-sources.json` has five such cases.
