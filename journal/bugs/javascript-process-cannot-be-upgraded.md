# Three JavaScript states could not be upgraded

An independent model tester found them. Above 75% of the memory, the export's queue did not fit. A string was copied for each reference. With `exportState`, one uncaught error after an `await` failed every export before the new code could decide.

The queue now [needs no memory](../decisions/javascript-collector.md#exports-of-a-full-memory), shared strings and ropes have an index, and the bytes are marked so that `abandonAwaits` can accept them.
Tests: `collector::process_with_a_full_memory_is_upgraded_to_its_own_source`, `upgrade_keeps_one_copy_of_a_shared_string` and `awaits::pending_await_beside_export_state_can_be_abandoned`.

**A limit equal to the initial memory** still had no reserve, which was an eighth of the growth and was allocated only after one. It now has at least 64 KiB, once half of the free heap is used.
Test: `full_process_whose_limit_is_its_initial_memory_can_be_upgraded`, a former expected failure. Such a process holds that much less.
