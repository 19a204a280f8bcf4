# Nodes that missed a restore kept messages from lost slots

**Found by** the model that fixed [partial restores](partial-restore-gets-consent.md), by reading.

**How it showed.** Under a replication factor, three of five nodes were restored and overridden. The other two returned on their old disks, were a majority of a lane, and kept a delivery whose source slot was gone.
Separately, hosts that had lost all their files got consent beside stopped nodes, and took an earlier recovery for that of their own restore.

**Cause.** A recovery's record did not say that lanes had been shortened. A consent knew only the recoveries in its host's files.

**Fix.** A control leader whose poll found only restored logs records registry change 8, `Restore`. A data log from before it never campaigns unless a backup has filled it, and its status names the remedy.
A returning node learns of the record from its [survey](all-hosts-rolled-back.md). Marking every recovery was rejected: a lane with intact replicas would need a restore after any consent.
A consent that sees no running data lane counts every recovery more than 10 s before it as an earlier one. An independent model tester showed that this held up the last host of a slow restore,
so a restored control lane that runs also counts (`late_host_joins_a_restore_that_only_the_control_lane_has_finished`).
Another tester then showed that one node which had run since an earlier, finished restore passed for that, and a target again kept a delivery from a lost slot. The restore now counts only while
each data lane of the consenting node still waits on a restored disk (`consent_joins_only_a_restore_that_its_own_lanes_have_not_finished`). A lane whose hosts are all late needs its consent again once they run.

**Tests.** In `mixed_lanes`: `old_disks_that_return_after_an_overridden_restore_supply_no_lane` and `consent_beside_stopped_nodes_takes_no_earlier_recovery_for_its_own`.

**Cost.** Earlier programs refuse the new record. Such a lane is down until its nodes are restored too. A host whose clock is over 10 s ahead needs its consent again. Restores by earlier programs stay unmarked.
