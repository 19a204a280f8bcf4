# The simulator, and the bugs that it found

## Design

**Check at the sender.** A client history shows only what clients happened to ask, and a threshold
hides one wrong honest unit. So the oracle checks each packet as it leaves the production code, against
its own replay. That also settles "no fraud proof names an honest node" without building proofs: no
honest statement is false, and no honest proposal meets a fraud rule.

**Check the mechanism's invariant, not only its rare consequence.** A vote before the fsync loses data
only if a majority loses the same block. The oracle instead reopens each voter's disk at each restart.
Likewise, without fencing the continuity check still prevents a fork, so the oracle requires that each
certified entry is under its shard's last grant.

| Removed | Directed test | Seeds 0 to 19 that fail (`SEED_COUNT=20`) |
| --- | --- | --- |
| Fencing | caught | 12 |
| Channel deduplication | caught | 12 |
| fsync before the vote | caught | 5 |
| Restart gate | caught | 1 |

**Model who may connect.** Nodes restart with the genesis registry and refuse peers that it lacks, as
real ones with an empty disk do. Without this detail, bug 1 is invisible.

**Subsets of faults.** After bug 1, 600 seeds with a uniform mix of faults passed. Half the seeds now
draw from five fault kinds only. The next 1,531 seeds had three failures, bugs 2 and 3. At that rate the
uniform run was too short to show that the subsets made the difference.

**Signature cache.** Cargo unifies features across a workspace build, so a plain feature could reach
the node. It is off by default, and the node has a compile-time assertion against it. The quick tests
run without it. Its gain: seeds 0 to 19 took 32 CPU-seconds with it and 38 without, start-up included
(one run each, on a loaded machine, a few commits apart). That is less than expected, probably because
bursts of messages share few signatures.

## Bugs

No run broke P1 to P5. All three bugs stopped progress. Each has a test that fails with its fix reverted.
Seed numbers belong to the commit before the fix.

1. **A stale registry was permanent** (3 of the first 180 runs, such as seed 57). Only the control leader
   sent registry updates. If it had joined after genesis, a restarted node did not know it, could not
   connect, and so could never learn of it. A storage node with an empty disk also refused the polls of
   added members, which deadlocked the whole tier. Now every control replica serves updates to nodes,
   even from behind its gate, since an update proves itself. Storage nodes without a leader ask for them.
   Test: `restarted_nodes_find_a_control_leader_that_genesis_does_not_list`.
2. **One escalation could exclude an honest scheduler for 43 minutes** (seed 325; seed 1485 had the same
   symptom). Disconnections and ignored messages raised one backoff exponent, and a one-way partition
   produced dozens of disconnections in seconds. Faults now count per kind, and once per outage.
   Test: `earlier_crashes_do_not_lengthen_the_backoff_after_an_escalation`.
3. **A lane without a home scheduler had no holder while all schedulers were in backoff** (seed 1299).
   The last resort considered only schedulers with recent heartbeats, and idle ones send none to such a
   lane. They are now tried in turn.
   Test: `lane_without_a_home_recovers_while_every_scheduler_is_in_backoff`.

Nodes did not store the registry then, so one whose network file listed no surviving storage node could not
start. They now [cache it](code-review.md); the simulator still restarts them without that cache.

## Mistakes in the simulator

- The first oracle blamed honest schedulers for relaying a liar's results, which they do unverified by
  design. It failed 28 of 60 seeds. A statement is now checked when its signer sends it.
- A directed test expected `storage_proposals_refused` for forged entries. Storage drops those earlier,
  in its signature checks, so the test counts rejected packets for them.
- Only 1 of the first 30 passing seeds suspended a compute unit, because few outages lasted 5 s. With a
  dedicated fault, 621 of 2,000 do.
