# One restored lane continued beside later ones

**Found by** an independent model tester of the disk and backup fixes. Under a replication factor, only the replicas of one lane were restored.
`accept-data-loss` agreed if any recovery had followed the backup, or if the other nodes were stopped. 989 messages were received of 982 sent, and half of the later ones never arrived.

**Cause.** The command took every replica in a later epoch for a restored one, and the gate trusted a consent that had seen no peer.

**Fix.**

- A running lane counts as restored only if one of its replicas reports that it passed its gate from a backup, in an epoch that the consenting host's own lane has not reached before.
- The command also refuses on behalf of any other lane that waits on old disks, since each recovery could release that.
- The consent stores the last epoch that the host knows. With it, no poll ends while an unrestored log of at most that epoch answers, and a data lane waits
  until the control lane, which polls every storage node, has recorded a later one.

**Rejected.** Comparing the peers' epoch with the time of the restore refuses the last hosts of a restore that proceeds host by host.

Two further cases are in [old-disks-after-restore.md](old-disks-after-restore.md).

**Tests.** `earlier_recovery_lets_no_restored_lane_continue_beside_running_ones`, `consent_beside_stopped_nodes_lets_no_restored_lane_continue_beside_their_disks`,
`host_that_missed_a_restore_supplies_no_lane_to_its_waiting_replicas` and `last_host_of_a_whole_restore_gets_consent_after_other_lanes_have_continued`.

**Cost.** `backup.accepted` has content, and a poll answer of such a node has 8 more bytes. If all replicas of a restored lane restart before a waiting lane has
its consent, that consent is refused, and the network has to be restored again. A host that learns of the recovery before its consent makes its lanes wait until
`accept-data-loss` is repeated on their running replicas.
