# A node with an empty volume was ready at once

**Found by** an independent model tester of storage. With its added volume emptied, a node was ready after 0.3 s. Replacing the volumes one
at a time with `network restart` erased every copy of the sealed log.

**Cause.** A start trusted the manifest and opened no segment. The gate and the status ignored missing segments even after the scrub had found them.

**Fix.** A start opens every segment, and checks its root and first height. While one is lost, the replica does not complete its poll, so it signs
no vote and casts no ballot, and its status gives the number. A node that loses segments while it runs reports the same status. The scrub
clears the damage of a segment that can be read again, so a volume that returns needs no peer. `accept-data-loss` passes the gate if no peer has the blocks,
which [does not make the network healthy](accepted-segment-loss-does-not-last.md).

**Rejected.** Closing the gate of a running node. One flipped bit in a footer would then stop a tier of three while another node is down, since a poll
needs both peers. Such a node keeps voting for new blocks, which it does store.

**Tests.** Store `segments_of_an_empty_volume_count_as_lost_until_they_are_repaired_or_return`; replication
`member_without_its_segments_is_ready_only_after_their_repair`, `members_without_segments_form_no_quorum_until_an_operator_accepts_the_loss` and
`member_that_loses_its_segments_while_it_runs_is_not_reported_ready`.

**Cost,** derived from the design and not timed. A start reads one footer per segment, about 35,000 per terabyte. A node that starts without a volume is out of the quorum for the whole repair.
