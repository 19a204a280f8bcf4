# A hop's latency, and a storage node's return

## Problem

[The event loop](event-loop.md) saved 42% of the CPU time, and raised the p99 of the standard run from about 40 ms to about 50. And at 200,000 messages/s, the
seconds after a killed storage node's return were two to four times as slow as in `aefc3b0d`. The targets are that release's p99 at 0.7 times its CPU time, and its worst second.

## Method

Four series, each on another 32-vCPU AMD EPYC virtual machine with real fsyncs. The first three are single runs of 6 or 7 s without an audit, from one binary with switches
that were never merged. Equal settings differ by 2 ms at p50 and 4 ms at p99 there, and by far more while the host withholds CPU time (**steal**, in seconds per run).
A temporary trailer on each frame had its time of sending, and the host summed each packet's and each round's times by kind.

## Result

The fourth series: `aefc3b0d` and `51a0e897` alternately, without the auditor. The host was calm only from the second run of the new build on; brackets give the steal.
Every bid settled and every audit passed. The row with early checks had none.

| Figure | `aefc3b0d` | `51a0e897` | Result in the calm runs |
| --- | --- | --- | --- |
| `--duration 15`: p50 / p99, ms | 64 / 115 (87), 36.4 / 50.9 (6), 31.5 / 39.8 (1) | 42.6 / 62.4 (25), 34.8 / 53.5 (3), 33.5 / 41.7 (0) | **Missed** by 2 ms, in one pair |
| Its µs per message | 319, 343, 348 | 251, 229, 218 | Met: 0.63 and 0.67 times |
| The same with early checks | | 35.1 / 55.6 (6), 32.2 / 39.9 (0), 32.8 / 41.0 (0); 237, 219, 217 µs | |
| The kill at 200,000/s, for 20 s: worst second, ms | 3,828 (43), 902 (15), 360 (0) | 2,021 (60), 400 (1), 478 (1) | Within the release's earlier 0.3 to 0.5 s, but **worse** than its calm run here |
| The worst after the return | 3,828, 902, 354 | 2,021, 400, 349 | Equal within the noise |

Neither row was measured with the auditor on this build. It costs the standard run about 3 ms at p99, and leaves the second row too little spare capacity.
With 400,000 messages/s offered, the third series settled 223,000/s (12) on one loop and 237,000/s (4) with hop loops, early checks and 1 ms of rounds per iteration.

**What stands in the way:** a hop is 2.9 ms of mostly serial work and trips, and a busy lane's pushes are 5 ms apart instead of the release's 3. Shorter intervals for proposals or pushes take 261 to 266 µs per message, beyond the target's 245.
At 200,000/s the p99 before the fault is 0.20 s against 0.17, which was not traced. Nothing here shortens the commit on 100 storage nodes.

## Where the time goes

Means in µs. The tracing itself costs a few percent.

| Phase of a hop | One loop† | Hop loops on storage | And on units, with early checks |
| --- | --- | --- | --- |
| A quorum waits for its proposal | 493 | 474 | 484 |
| The scheduler verifies, builds and signs it | 323 | 342 | **196** |
| Until the leader has decoded it | 560 | **196** | 217 |
| The leader verifies it | 286 | 384 | 385 |
| Its inbox; the wait for the other scheduler | 120; 222 | 89; 215 | 108; 228 |
| The leader builds the block | 143 | 160 | 162 |
| Until a unit has decoded it, with the leader's five writes | 386 | 363 | 328 |
| The unit's check and inbox | 174 | 138 | **41** |
| It executes and signs | 337 | 297 | 298 |
| Until the scheduler handles it, with the unit's four writes | 275 | 281 | 297 |
| The first attestation waits for the second | 256 | 219 | 179 |
| **Sum** | 3,575 | 3,158 | 2,923 |
| Once per bid: a block waits for its push; for its certificate in all | 2,178; 7,712 | 2,384; 6,894 | 2,416; 7,016 |
| A lane leader's busiest loop | 89 to 92% | 89% in two threads | 90 to 94% in two threads |

† From the first series. That run had 44 / 64 ms at 230 µs, like the second series' first run without changes.

**The waits were queues more than pacers.** A lane leader's loop was 90% busy, half of that with proposals' signatures, and a proposal waited in its socket behind the other
scheduler's, and behind pushes and votes. A unit's two lanes shared one loop, and handed a third of their rounds to other threads.

## Decisions

- **Hop loops.** A storage node reads its schedulers, and a unit its storage nodes, on five further event loops. A machine's rounds and timers move to the loop that last had an event for it, so
  nothing is handed over. Each loop has its own standby, which the prototype's plain reader threads lacked: a blocked round would have silenced another lane's heartbeats.
  A node with fewer than 8 threads per pool has none, so the 4-core machines of the full network are unchanged.
- **Early checks are not merged.** With them a scheduler verifies attestations in the last 1.2 ms before a proposal, at least two at a time. They change the simulator's timing, and its suite had not finished in time.
- **A check of objects lists only processes with checkpoints.** See [below](#the-return).

| Change by itself | p50 / p99, ms; µs per message (steal) | Its reference |
| --- | --- | --- |
| Early checks, first series | 35.5 / 51.5; 210 | 37.6 / 53.6; 203, and 37.1 / 50.6; 204, and 35.9 / 50.2; 199 |
| Reader threads on storage, second series | 40.6 / 55.9; 240 (8) | 44.0 / 66.4; 230 (1) at its start, and 40.0 / 55.7; 216 (1) at its end |
| Reader threads on units | 41.8 / 59.1; 225 (2) | The same |
| All three | 38.1 / 55.1; 247 (10), and with neutral switches 34.6 to 36.3 / 47 to 50; 231 to 245 | The same; `aefc3b0d` had 34.9 / 45.1; 351 (7) |

So no change's own gain exceeds the noise of a whole run. The phases above show each more exactly: 0.13 ms per hop for the early checks, 0.3 for storage's loops, and 0.13 for the units'.
Storage's loops cost the most CPU time, because two proposals that are verified at once share fewer signatures.

## Tried and not adopted

| Attempt | p50 / p99, ms; µs per message |
| --- | --- |
| **On one loop,** against the first series' reference | |
| No pacing of certificates and results, and 0.3 ms per uncertified cut (wrong guess: they rarely bind) | 37.5 / 54.9; 208 |
| Pushes at multiples of 5 ms of the clock; at 3.5 ms and with the previous row | 38.8 / 53.3; 207, and 39.0 / 54.0; 219 |
| No gathering; proposals 0.8 ms apart | 38.4 / 58.1; 217, and 37.2 / 55.6; 218. More blocks only lengthen the leader's queue. |
| The leader sends a block before its receipts and pushes | 37.7 / 53.9; 204 |
| 1.5 ms of rounds per iteration on units; storage; schedulers | 36.4 / 53.7; 196, 36.2 / 49.5; 198, and 35.3 / 50.3; 196 |
| Units run no round on the loop | 38.6 / 56.9; 216 |
| **With all three changes,** against about 35 / 48; 241 | |
| Pushes 3 ms apart | 35.5 / 52.3; 266 |
| Proposals 0.9 ms apart | 33.7 / 51.3; 261 |
| Two more reader threads on schedulers | 38.9 / 54.7; 267, with a steal of 12 |
| Proposals at multiples of 1.2 ms of the clock, so that no block waits for the other scheduler | Undecided. The third series had 734 s of steal. Its one calm run, without storage's hop loops, had 33.4 / 48.4; **211**. |

## The return

A profile of the returning node showed a sixth of its time in the check of its checkpoint objects. That check sent the **lane leaders** one request for every process, 512 at a time, and each took a worker's read.
The standard run has 200,000 processes, and few have a checkpoint. `ListCheckpointedProcesses` now reads the index of checkpoints instead.

| Worst second of `--rate 200000 --fault kill-storage --fault-at 6 --fault-duration 6`, ms | Without the auditor | With it |
| --- | --- | --- |
| `aefc3b0d` | 450 | Has none |
| Before | 846 | 5,963, overloaded from the third second and polled for counters |
| Before, with block checks at a low priority during the catch-up; with a fourth of the fetch rate | | 1,321; 1,515 |
| The new listing, polled for counters, and already at 585 before the fault | 1,038 | |
| The same with a pause of speculation that lasts 1 s; and with proposals 3 ms apart; or with reader threads | 386; 430; 441 | 1,089, with both of the first two and the low priority |

**The first guess, that the catch-up is too fast, was wrong:** slowing it gained nothing. The longer pause was not adopted, because speculation did not resume after the return in the run that counted it.
