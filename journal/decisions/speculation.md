# Speculative cascades

Since [cuts](cuts.md) replaced the premise gate, this describes release 0.1.0.

## Problem

At 60,000 messages/s a bid settled in 52 ms at p50 and 84 ms at p99, and [tuning](batch-overhead.md) had
stopped helping. A temporary patch logged when each packet was sent, read and prepared, for a twentieth of
the cascades. The commit was half of a hop and most of its variance: 2.4 of 5.1 ms on average, and 9 of
13 ms at p99.

## Designs

| Design | A hop takes | Why not, or cost |
| --- | --- | --- |
| Execute early, and attest at the certificate | The sum, less 0.4 ms | Too little gain. On paper only. |
| Schedulers send proposals straight to the committee | Two trips | A dishonest scheduler could make every other scheduler lose its grant, at will. On paper only. |
| Commit only dependency-closed sets of blocks | Three trips | A block on a majority could still be void. Either a certificate stops being final, or a new leader must cut its log. Both put P1 at risk. On paper only. |
| **Attest on a premise; the target's leader waits for it** | The longer of three trips and a commit | Built. Logs, certificates and Raft are unchanged. |

[Architecture](../../docs/architecture.md#one-commit-per-cascade) describes it. Four choices kept it small:

- **The premise is one block's hash.** An entry commits to its process's whole log, so no chain of blocks is
  needed. A term and height would let a lying leader get honest units convicted.
- **A quorum needs equal premises.** Otherwise one unit could attest a true message on a false premise, and
  cost the scheduler its grant. The price is one signature per block and scheduler, and a resend when two
  members disagree on whether to speculate while the third is down.
- **Units run on forks**, which they adopt when the certified log hash matches. Executing in place would need
  guards in reads, timers, cursors and checkpoints, and a reload of large states after each lost block.
- **A fraud proof includes the premise's certificate**, since an honest unit attests what a lost block sends.

## Gain

`veract bench market --duration 4 --skip-audit` near `575a7b0`, with the setting `speculation` on and
off alternately. The host was shared, and slower than in the first trace.

| Load | Off: p50 / p99, ms | On: p50 / p99, ms |
| --- | --- | --- |
| 60,000 messages/s | 61 / 74, 70 / 88, 67 / 80 | 53 / 70, 48 / 62, 50 / 65 |
| 1,000 messages/s | 82 / 127 (disturbed), 34 / 41, 34 / 42 | 23 / 35, 24 / 35, 23 / 32 |

| Mean time in one hop at 60,000 messages/s, ms | Off | On |
| --- | --- | --- |
| Proposal to the leader, and its signature checks | 0.52 | 0.55 |
| In the leader: until the certificate, or until the premises hold and the block is built | 3.65 | 1.46 |
| Entries to the unit, and their checks | 0.48 | 0.45 |
| Execution and attestation | 0.57 | 0.66 |
| Attestation to the scheduler, and its check | 0.29 | 0.30 |
| Until the scheduler's next proposal | 0.91 | 0.97 |
| Hop | 6.46 | 4.42 |

## Costs

- Assignment p99 rises from 11 or 12 ms to 12 to 15 ms: a client's message waits with the proposal that holds it.
- Each attestation in the log grows by 42 bytes before compression.
- A fork costs CPU time. The gain ends near 190,000 messages/s, so [a very busy lane pauses](cpu-per-message.md) speculation.
- A lost premise costs a scheduler its grant, and a stopped lane can hold the others for 1 s.
- **At 1,000 nodes it loses**; see [scale](../measurements/scale.md). A proposal waits for the slowest of many lanes, and each
  leader verifies every other lane's certificates. It is off there by default.

## Wrong guesses and failures

- We expected a hop of 2.5 ms. With two lanes nearly every proposal has a premise in the other lane, so the
  commit and its proof (2.5 ms on a quiet host) set the pace instead, and the best hop was 3.1 ms.
- One lane has no such wait, but was no faster (p50 39 and 41 ms against 38 to 45), because one thread per unit then
  executes everything. Four lanes were slower (59 ms).
- The first version trusted any storage node's word that a block was certified. A review showed that one node
  could then forge a delivery, so the notice now carries the certificate.
- The target's leader could still skip the check by itself. Replicas now withhold their votes until they store
  each premise. Refusing the append instead would make two lanes catch up in lockstep, a block at a time.
  Proofs in the log would work under a replication factor, but cost about 700 bytes per block and lane.
- That rule let a lane stop for good when storage nodes were replaced: its old voters had already left the
  other lane. [The simulator](simulator.md) reproduced it.
