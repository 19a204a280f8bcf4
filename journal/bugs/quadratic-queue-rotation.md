# N deferred messages took N²/2 slots

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
600 messages that each started more timers than a slot fires took 180,043 slots.

**Cause.** Copies wait in a FIFO channel. When the first had to wait again, all others followed it to the end, and one message ran per rotation.

**Fix.** A rotation puts fillers before each copy: empty messages whose slots fire that copy's timers. Their number doubles with each rotation, and never exceeds the slots of timers that the first message has waited for.
Letting a message pass the timers would have restored the wrong order. Keeping payloads in the state would have made it unbounded.

**Cost.** Slots are linear in the messages times the longest run of timers, so messages that need no filler may get some.

**Test.** `slots_grow_linearly_with_messages_that_each_start_several_batches_of_timers`.
