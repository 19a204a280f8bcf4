# A lagging member built a second copy of a large state

**Found by** one failure of `process_with_nearly_the_largest_memory_runs_and_is_read`, beside a build: a unit reached 4,021 MiB instead of 2,076.

**Cause.** Two members settle a message. The third, which was still executing it, got the read of that slot, waited 50 ms, and then replayed the slot beside its own execution.
Pausing one member during a message that fills 600 MiB repeats that: it peaked at 1,256 and 1,246 MiB, and the others at 659.

**Fix.** A read of a slot that the unit is about to execute may replay only within 16 MiB. If it needs more, it waits for the execution, and is refused as overloaded after 5 s. The member then peaked at 658 MiB in both runs.

**Tests.** `lagging_member_builds_no_second_copy_of_a_large_state_for_a_read` and `read_of_a_large_state_is_answered_once_the_member_has_executed_its_slot`.

**Cost.** Such a read can no longer overtake a backlog of its process.
