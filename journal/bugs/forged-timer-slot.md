# A forged timer got honest units convicted

**Found by** an independent model tester of the verifiers. Two units published a checkpoint whose timer named slot 2^40. Honest units restored it and attested the timer, and a `false_slot` proof convicted all three.

**Cause.** A restore checked the timer's process, and not its slot. That proof needs no replay, so it does not consider a statement's origin.

**Fix.** Both VMs refuse a state whose timer is not from one of its own slots. No execution gives such a state, so stored ones are unaffected.

**Test.** `state_with_a_timer_of_a_slot_that_its_log_lacks_is_refused`.

**Cost.** One comparison per restore.
