# Three JavaScript states could not be upgraded

An independent model tester found them. Above 75% of the memory, the export's queue did not fit. A string was copied for each reference. With `exportState`, one uncaught error after an `await` failed every export before the new code could decide.

The queue now [needs no memory](../decisions/javascript-collector.md#exports-of-a-full-memory), shared strings and ropes have an index, and the bytes are marked so that `abandonAwaits` can accept them.
Tests: `collector::process_with_a_full_memory_is_upgraded_to_its_own_source`, `upgrade_keeps_one_copy_of_a_shared_string` and `awaits::pending_await_beside_export_state_can_be_abandoned`.
