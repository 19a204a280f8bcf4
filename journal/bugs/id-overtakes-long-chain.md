# A child's id overtook its spawn at the end of a long chain

A model checker of changed tests noticed that the expected failure for this case had been replaced by a test without a request.

**Symptom.** A parent spawned 101 children, each naming its predecessor, and passed the last id on. That message left before the spawn was stored, so a request to the child could fail as `not_spawned`.

**Cause.** Spawns and messages both waited for at most [64 stages](spawn-backlog.md), and the rest of a chain forms a 65th.

**Fix.** A message that names a child waits for 66, which covers a chain of any length.

**Test.** `child_id_at_the_end_of_a_long_chain_waits_for_its_spawn` has its original assertion again, and then sends a request.

**Cost.** Up to two more confirmations. Beyond 64 stages, a sibling's own request can [still overtake](early-messages.md), as can ids behind more than 66.
