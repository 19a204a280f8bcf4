# Dry runs and failed messages left gigabytes in a compute unit

Found by an independent model tester of the limits.

**Symptom.** A client without a key ran one dry run with 30 MiB of temporary memory on each of 160 small processes. A unit with a budget of 256 MiB then held 4 GiB for good.

**Cause.** A busy process keeps its own instance, and up to 2,048 processes may. An instance keeps every page that a call has touched, but the budget counts only the state.

**Fix.** An instance's surplus is its written memory beyond the state that remains. Up to 64 KiB and an eighth of that state are free. The rest counts against 256 MiB for the whole VM,
and an instance that does not fit is dropped.

| Option | Verdict |
| --- | --- |
| `madvise` for a rolled-back growth | A guest can grow once without writing, and touch those pages in every failed call. A dry run also commits, to a fork. |
| Drop each instance that has a surplus | A query with a temporary buffer would reload a large state each time. |
| The surplus beyond the instance's own state | Tried. It left 1,034 of 1,497 MiB in the test, because a dry run's instance holds the fork's state. |

**Test.** `crates/vm/tests/rollback_memory.rs`: the peak grew by 1,497 MiB before the fix, and must stay below 512.

**Cost.** Once the 256 MiB are taken, a call with a large temporary buffer creates an instance each time. The threads' pools still keep up to 64 MiB each.
