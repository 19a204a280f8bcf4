# A reader stayed with a former leader

**Found by** independent model testers of the core and of the interfaces. After a lane had moved, a backfill ended after 1 of 6 rows, and followers stalled without an error. So did subscriptions at a storage node that was cut off.

**Cause.** The client kept a lane's leader for as long as that node answered. TypeScript took a gateway's keep-alive comments for progress.

**Fix** (`client/src/request/leader_check.rs`). A client that reads asks a majority of the lane's replicas for their status every 2 s, and follows the highest. A feed does so before it fixes
the end of a backfill. A feed or a waiting reader that reaches no majority fails, which ends a gateway's stream. TypeScript also moves to the next gateway after four comments in a row.

The first idea was to believe a node that names itself as the leader. An isolated leader still does.

**Tests.** `backfill_does_not_end_at_the_height_of_a_deposed_leader`, `readers_that_reach_only_a_minority_fail_instead_of_waiting_or_ending`, and "a subscription leaves a gateway that sends only comments".

**Cost.** One round of unsigned statuses per lane at the start of a feed, and every 2 s while a client reads. Feeds need a storage majority; logs and queries do not. An idle TypeScript subscription reconnects every minute.
