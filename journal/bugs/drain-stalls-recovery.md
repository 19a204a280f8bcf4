# A drain stalled a recovery for good

**Found by** a model developer, whose run of `late_certificate_of_a_replica_set_that_the_rollback_has_lost_stops_the_tier` timed out. On a machine with a load average
near 400, it did so in 6 of 29 more runs.

**How it showed.** After a rollback and the operator's consent, the control lane ran, but the log of cuts never elected a leader. No node asked for consent any more.

**Cause.** The recovery kept a lost `drain-node`, and the control lane applied it at once. The drained node had the longest log of cuts, so the others voted for nobody else.
To end its poll it needed a new epoch, which its own replica of the control lane must start. That replica was no member any more, so nobody recorded the epoch.

**Fix.** The control lane removes no voter until its leader's replica of the cuts knows a leader in the present epoch. No gate or quorum changes.

**Tests.** That test, which then passed 90 of 90 runs at a load average near 290, and `control_lane_keeps_a_drained_voter_until_the_log_of_cuts_has_recovered` for the rule alone.

**Cost.** After a recovery, a drain or removal waits for the log of cuts also in the control lane.

**The remaining cases.** An independent model tester then reproduced the stall with a `replication_factor`, after the control lane had dropped the node. Such a node now asks the lane's other members
for an epoch in its poll, and they start one while they are behind their own gates. It uses an epoch only if a member first reported an earlier one, which shows that it began after the node's start.
Taking any recorded epoch would be simpler, but an earlier incarnation may have voted in it. The test is `member_that_has_left_the_control_lane_gets_its_epoch_from_a_peer`.
