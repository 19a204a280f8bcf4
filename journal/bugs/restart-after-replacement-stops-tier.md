# A rolling restart after a replacement stopped the tier

**Found by** an independent model tester, on real nodes.

**How it showed.** After `remove-node --no-wait` of a dead member of three, its slow successor was ready, `network restart` restarted a peer, and no message got a slot until `accept-data-loss`.

**Cause.** The successor had caught up, but the certified replica set still had the removed node. The restarted peer could not pass its gate in that set.

**Fix.** `network restart` waits until every peer's lanes have certified their latest set, unless the node to restart is down. The successor is not `/ready` while a lane still counts a removed node.

**Tests.** `successor_is_not_ready_while_a_lane_counts_the_removed_node`. Only the tester's script covers the wait of `network restart`.
