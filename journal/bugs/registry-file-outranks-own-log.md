# A leftover registry file outranked a node's own control lane

**Found by** an independent model tester of the operator's tools.

**How it showed.** A network was upgraded, taken back through the earlier release's restore, and upgraded again. No worker became ready.

**Cause.** That release neither records a recovery nor knows the file beside the key, and the file won by its version.

**Fix.** A node that was not restored ignores files that contradict the committed records of its control lane within one epoch. If they only continue it, their certificate shows a
[loss](all-hosts-rolled-back.md), and consent restores the records.

**Tests.** `rollbacks::registry_file_does_not_outrank_other_records_of_the_control_lane`.

**Cost.** A storage node replays its control lane twice at a start.
