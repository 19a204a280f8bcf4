# A leader on a stalling host slowed every bid

**Found by** an independent model tester, who stopped one node's process for 60 of every 100 ms, or for 15 of every 30 ms. Runs on 1,000 nodes had shown the same tail.

**How it showed.** The p99 of all bids rose by a factor of three to six, and the node kept its lane or the log of cuts.

**Cause.** Every cut waits for every leader. A leader was slow only if its reports, which are 50 ms apart, were 50 ms late for 2 s without a break.

**Fix.** Each node measures how long its threads wait for a core, and [roles move by that](../decisions/stalling-nodes.md).

**Test.** `any_stalling_storage_node_costs_nothing_after_five_seconds`, and the others in `stalling_nodes.rs`.
