# Timers evaded their meter with small cascades in another shard

**Found by** an independent model tester of the clients.

**How it showed.** Timers that each made a process in another shard send 8,000 bytes stored five times the owner's limit without a throttle.

**Cause.** Only the timer's committee can charge the timer, and the others forwarded no reading below 12 KiB to it.

**Fix.** One in eight cascades, chosen by id, forwards readings of any size, and its first 12 KiB count eight times. Those of the other cascades do not count.

**Test.** `timer_pays_for_small_cascades_in_another_lane`.

**Cost.** More readings in the packets that units exchange four times a second; not measured. The meter varies more.
