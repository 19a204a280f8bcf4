# An upgraded network kept a lane's majority in its smaller site, and nothing said so

**Found by** an independent model tester of the operator's tools. A network with two sites and a `replication_factor` was upgraded. Its status listed no problem, and the loss of the smaller site stopped a lane.

**Cause.** The [corrected placement](minority-site-majority.md) applies only from the administrator's next command on sites.

**Fix.** `network status` reports `placement_outdated` with the lanes and the command that moves them.

**Rejected.** The control lane's leader could record the new rule by itself. Readers rely on only the administrator changing replica sets, and the move copies whole lanes to disks that
may have no room for them: with a factor of 1 or 2, every replica.

**Test.** `earlier_placement_of_a_quorum_in_a_minority_site_is_a_notice` in `veract-health`.

**Cost.** One command after the upgrade of such a network.
