# A repair made a true message fail as `not_spawned`

Found by an independent model tester of disputes. Every node was honest.

**Symptom.** After an outage of the compute units, the auditor requested a repair of overdue messages. A message that carried a child's id overtook the child's spawn, so the
payment to the child never ran. Anyone's `dispute repair` during a restart did the same, and released all 6,000 messages that a byte limit held.

**Cause.** A repair left out the slots that the executor had not finished, and asked the executor's record of the process for that. The executor keeps no record of a
finished process, so it took "no record" for "finished". But it also has none before the shard's recovery, and none for a block that its feed has not reached.
The second case needs no restart. It was a lead from reading, and the test below showed it.

**Fix.** A slot counts as finished only in a recovered shard, and only if a certified entry shows that its block is at or below the height that the executor had
received when the repair was planned. The holds of the policy and the order of spawns then come from the ordinary execution alone.

| Option | Verdict |
| --- | --- |
| Refuse repairs only during a recovery | It leaves the lagging feed. A recovery also ends at the cursors' height, which can be far behind. |
| Repeat each hold in the repair: limits, admission, earlier spawns | That is a second copy of the policy, and earlier spawns need a replay from slot 1. |
| Ask storage for the lane's height, and wait for the feed to reach it | A unit that lags under load would never repair. |

**Tests.** `crates/compute/tests/compute/repairs.rs`. Two of its three tests failed before the fix, and each has a mutation.

**Cost.** One more read of a proof, from the lane's validators, for each process of a repair. A recovering unit reports every slot as unrepaired, and the requester asks again.
