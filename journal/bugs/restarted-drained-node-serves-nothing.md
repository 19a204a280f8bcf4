# A drained storage node served nothing after a restart

**Found by** an independent model tester of the core.

**How it showed.** `remove-node` waited for ever for checkpoint copies from that node. A client with only the genesis file could not learn of its successors from it.

**Cause.** A start opened only the logs whose latest replica set had the node. Requests for objects and for the registry go to the control lane.

**Fix.** Every storage node opens the control lane.

**Test.** `drained_node_serves_objects_after_a_restart`.
