# Demoted nodes left all lanes without a leader

**Found by** an independent model tester, who was checking the fix for [full disks](replaced-leader-kept-leading.md).

**How it showed.** The disks of two of three storage nodes each hung for 5 s while they led the cuts. When the third node's disk then filled up, or that node was killed, all lanes stopped for up to 120 s.

**Cause.** A demotion for slowness made a node count as unable to lead. So a full cut leader found no successor, and a demoted cut leader no candidate for a lane.

**Fix.** A replica also reports whether it could lead but for its demotion. A leader that cannot write yields to such a replica, and such replicas lead lanes while there is no other candidate.

**Test.** `full_cut_leader_yields_to_nodes_that_were_demoted`.
