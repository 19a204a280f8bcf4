# A drained node answered `/ready` with 200

**Found by** a model's run with faults.

**How it showed.** A load balancer kept sending requests to a node that was about to be removed.

**Cause.** Readiness covered only faults and unready lanes, and a drained node has neither.

**Fix.** `/ready` answers 503 and names the drain. It is no problem of the network, so no alert fires.

**Tests.** `drained_node_is_not_ready`.
