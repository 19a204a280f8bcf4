# `pause` trusts a deposed leader

**Found by** an independent model tester of the core.

**How it showed.** With three replicas per lane on five storage nodes, a lane's two followers and two spare schedulers were cut off. A `pause`
within 0.3 s of the cut exited with 0, and a later message on the other side ran, in 3 of 3 runs.

**Cause.** The client asks only the holders that one leader names. Nothing makes the lane's majority hold the pause's registry version.

**Fix.** A block names the oldest registry version that later proposals may use. `pause` now waits until a committed block of each affected lane names
the pause's version, which binds every later leader and scheduler. An idle leader appends empty blocks for that on request, at most ten per second.
Asking a majority for the holders was rejected: a later holder could still have an old registry.

**Tests.** `pause_is_not_confirmed_by_the_holder_that_a_deposed_leader_names`, `pause_returns_only_once_its_lanes_enforce_it` and
`pause_returns_once_the_log_of_each_idle_lane_requires_it`.

**Cost.** `pause` takes at least 2 s, the notice that schedulers get of a registry version. One more request type.
