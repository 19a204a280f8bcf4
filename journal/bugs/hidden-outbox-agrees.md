# Units that hid a transfer were "agreeing"

**Found by** an independent model tester, with two colluding compute units on real nodes.

**Cause.** `dispute check` and `audit` compared only state roots. A unit that drops an outbox keeps the true state. `audit --follow` compared one result per poll, and none from before its start.

**Fix** (`verifier/src/signed_results.rs`). `dispute check` replays the log again in pages of 4,096 slots, and compares the hash of every result with each unit's. A unit that withholds one is unchecked, not agreeing.
A watcher keeps a position for each unit, which starts at slot 0 and advances only on a valid answer, by at most 16 pages per poll. `audit` and TypeScript's `verifyProcess` compare the last result.

| Rejected | Reason |
| --- | --- |
| Compare only the last slot's result | One later message hides the transfer again. |
| Compare since the last checkpoint | The same after one checkpoint interval. |
| Bisect, as for states | A false result does not make the later ones false. |

**A second wrong answer.** A valid proof against units that were already convicted was "accepted" under its hash, which the network had not kept. The client now looks the hash up in the registry, and reports `recorded`.

**What is left.** A unit that lied once and answers truthfully now leaves no statement to refute. `audit` then reports the missing delivery.

**Cost.** The units replay old slots, and the verifier replays them once more on one thread. In a dev build on 32 cores at a load average of 60, `dispute check` of 200,081 slots took 4.0, 6.6 and 7.0 s,
where `verify` took 1.1, 2.0 and 2.1 s. With `--from 190000` it took 0.9 to 1.0 s. A watcher executes each new slot twice.

**One colluder went free,** in an independent model tester's log of 76,002 slots. The watcher built both proofs, and the second started at a checkpoint that the first culprit had signed. After the first conviction
the network refused it. Proofs that trust a checkpoint now come first. Building the second proof later was rejected, because it would have to start before every checkpoint of the convicted unit.
Test: `no_proof_of_a_watcher_trusts_the_culprit_of_an_earlier_one`.
