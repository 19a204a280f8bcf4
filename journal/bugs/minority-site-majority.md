# A lane's majority was in the smaller of two sites

**Found by** an independent model tester of recovery. With sites of three and two storage nodes and `replication_factor = 3`, the loss of the smaller site stopped one lane of four.

**Cause.** With two sites, one of them must hold a majority of each lane. Placement spread those majorities by load.

**Fix.** Replicas beyond a minority of a lane go to a site that has at least half of the storage nodes, if there is one. Placement decides which certificates are valid, so
the rule cannot change for stored records. It applies from the new administrator command `set_sites_v2`, which `network init`, `set-site` and `add-node --site` use
in a network with a `replication_factor`. An existing network changes with its next such command, and then moves its replicas one at a time.
Until then [its status says so](upgrade-keeps-minority-site-placement.md).

Some layouts have no solution: with a factor of 4 and three sites of equal size, one site holds half of each lane.

**Tests.** `sites::every_lane_keeps_a_quorum_without_a_minority_site` in `veract-protocol`, and a placement vector, on which Rust and TypeScript agree. The earlier vectors are unchanged.

**Cost.** The larger site stores more: in the example, 2.7 lanes per node against 2. With a factor of 1 or 2 it holds every replica. Earlier releases refuse the new command.
