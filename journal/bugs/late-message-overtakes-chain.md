# A late message overtook a chain of six timers

Found by an independent model tester of the clients, as a regression of the first attempt against [a slow loop detection](timer-loop-delays-message.md). No release had it.

**Symptom.** A deadline's timer paid in six steps of 4,096 messages, each starting the next for the deadline. A message that arrived 1 s late ran after the fourth.

**Cause.** Each 128 messages counted as a slot without progress, so one step reached the 16 slots of a loop.

**Fix.** Only slots count again.

**Still open.** A chain that fills more than 16 slots without a later wake time counts as a loop. Whether a chain ends is undecidable, and without a bound an endless one would block every message for ever.
The expected failure is `chain_that_fills_twenty_slots_precedes_a_late_message`.

**Test.** `chain_for_a_deadline_precedes_a_late_message_whatever_it_sends`.

**Cost.** A loop for a fixed past time sends 17,410 messages before it is detected, instead of 3,074.
