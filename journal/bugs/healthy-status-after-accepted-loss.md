# Status was healthy while processes never settled after an accepted loss

**Found by** an independent model tester of the operator's tools.

**How it showed.** After an accepted loss of a segment, the processes with a slot in it got further slots, and none settled. `network status` said `healthy: every node works, and messages settle`.

**Cause.** An accepted loss opens the storage node's gate, and no rule read the units' loads.

**Fix.** The problem `blocks_lost`: every running replica of a lane has damaged ranges, and a unit has pending and failed loads in that lane. It is `degraded` and names no node as faulty,
so `/ready` stays 200 for the other processes. The timeout of `send --wait` still names no cause.

**Cost.** `network status` exits 1 for as long as such a process has a backlog, which is for good without a copy of the segment.

**Test.** `loads_that_fail_while_all_replicas_lack_blocks_make_the_network_unhealthy`.
