# A leader that its workers could not reach kept its lane

An independent model tester of the core cut one lane's leader off from the compute units, or from the schedulers. After 90 s it still led, and nothing settled.

**Cause.** Only the cut leader looked at unserved shards, so a lane with its own Raft log had no rule. The cut leader compared each leader with the others,
so it moved none if most were cut off, and it never chose an excluded node for a planned move.

**Fix.** A lane that has had an unserved shard for 6 s tries another replica. A Raft leader hands over to the next of the ranking; the cut leader takes the node that the
lane has left longest ago, and lifts the exclusions once it has tried all others. A shard also counts as unserved while its only scheduler keeps missing escalations.

A leader cannot tell dead workers from unreachable ones, so the wait doubles with every second move, up to 48 s. One unit cannot make a shard unserved, and a scheduler
that accepts offers counts as reachable even if it ends each grant at once.

**Wrong guesses.** The first version kept the timer running across other moves, so a good successor could lose the lane at once. It also counted every
shard of a penalized holder as unserved, although such a holder may work.

**Cost.** While workers are really down, lanes change their leaders in vain, and may stay outside their sites or off their preferred leaders for 60 s afterwards. While the
cut lasts, the lane may return to the unreachable node after 60 s, then 120 s and so on, and stalls for 6 s each time.

**Tests.** `crates/sim/tests/simulation/unreachable_leaders.rs`, and `moves_become_rare_although_each_is_followed_by_a_moment_of_service`.
