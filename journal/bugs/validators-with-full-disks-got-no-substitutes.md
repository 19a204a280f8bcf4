# Validators with full or hung disks got no substitutes

**Found by** an independent model tester.

**How it showed.** With four full disks among a lane's five validators, the lane stopped until space was freed, although six of ten nodes were healthy. All lanes rolled back every 0.4 s.

**Cause.** The nodes went on reporting `Ready`, so the cut leader selected a leader again and again. The control lane's leader counted a validator while it heard it, whatever it reported.

**Fix.** Such a node is [far behind](../decisions/stalled-replicas.md) after a second, and reports `Lagging` to the cut leader, which leaves the lane vacant. It sends the control lane's leader
no status, so it is suspended like a node that is down, and is not chosen as a substitute either. The status reports a lane whose leader has no second signer as an outage.

**Tests.** `validators_that_cannot_write_get_substitutes_and_return`, and `lane_needs_two_ready_validators_and_is_degraded_without_a_third`.
