# A network of 0.1.0 that stopped during a removal never opened

**Found by** an independent model tester of the operator's tools, in one of ten upgrades. A network of 0.1.0 was stopped just after
`remove-node --no-wait`. After the upgrade it was "waiting for the first cut" for good, and `accept-data-loss` succeeded and changed nothing.

**Cause.** In 0.1.0 each lane changes its replica set by itself. Lane 0 had left the removed node's set and another lane had not. The log of cuts takes its set from lane 0, so its
gate opened. The first cut then needed the removed node's answer for the other lane, and honoured only an override of that gate, which was already open.

**Fix.** The cut leader reports this wait as what it is, a restart gate that waits for the named nodes, and `accept-data-loss` on that node ends it. The first cut then adopts
every block that a remaining node holds.

If lane 0 or the control lane has not left that set either, the ordinary restart gate waits for the removed node. An independent model tester of the
operator's tools needed `accept-data-loss` in four of six upgrades, which lost nothing.

**Why it needs consent.** Of three members, the removed one and one other may have certified a block that the third lacks. If that other disk was rolled back, which the
gate must tolerate, the two remaining nodes are in exactly the state that they would be in had the block never existed. Release 0.1.0 waits in the same case.

| Rejected | Reason |
| --- | --- |
| Count a removed member as having answered | It loses that block silently. |
| Trust a disk that holds the removal's record | A rolled-back node refills each lane separately, so it can hold the record and still lack the block. |
| Trust that record only at the first start after the upgrade | 0.1.0 may have done that refill, and wrote nothing that shows it. |
| Let the removed node answer polls | Its key may have leaked, and must be refused. |
| Seed the log of cuts from the lane that is furthest behind | It does not help a directory that the previous release has already seeded. |

**Test.** `adoption::first_cut_names_a_removed_member_and_adopts_every_block_with_the_operators_consent` in `veract-storage`.

**Open.** The wait itself is the expected failure `known_issues::tier_restarts_before_it_has_left_the_set_of_a_removed_node` in `veract-replication`.
`remove-node --no-wait` now gives the lanes 3 s to leave, which avoids this state unless a successor is still catching up.

**Cost.** None outside the first cut.
