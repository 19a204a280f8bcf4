# An accepted loss of segments did not last

**Found by** an independent model tester of the disk and backup fixes. After every node had lost a segment and got consent, a restart closed the gate again.
The compute units never became ready.

**Cause.** The consent was a count in memory. The units wait for blocks that nobody has.

**Fix.** The store saves which segments were given up, and forgets each once it is repaired. Any other loss closes the gate again.

**Later.** The units and `backup` got [their own fix](units-after-accepted-segment-loss.md).

**Tests.** Store `accepted_loss_of_a_segment_outlasts_a_restart_and_ends_with_its_repair`; replication `members_without_segments_form_no_quorum_until_an_operator_accepts_the_loss`.

**Cost.** A new file, `lane-LANE/accepted-losses`. A crash before the next maintenance call needs the consent again.

**Later still.** The file could become durable before the term of its recovery. After a kill in between, the gate opened without a recovery, so no worker restarted and a lost module stayed in the registry.
A test of real nodes failed that way, and a script repeated it in its fourth run. The store now saves a loss only after its write-ahead log; see `saved_loss_implies_its_recovery_after_a_power_loss`.
