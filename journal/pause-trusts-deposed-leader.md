# `pause` trusts a deposed leader

**Found by** an independent model tester of the core.

**How it showed.** With three replicas per lane on five storage nodes, a lane's two followers and two spare schedulers were cut off. A `pause`
within 0.3 s of the cut exited with 0, and a later message on the other side ran, in 3 of 3 runs.

**Cause.** The client asks only the holders that one leader names. Nothing makes the lane's majority hold the pause's registry version.

**Fix.** None was attempted. A client that asks a majority still leaves a gap: a new holder must also confirm its registry after its grant.

**Test.** The expected failure `pause_is_not_confirmed_by_the_holder_that_a_deposed_leader_names`.
