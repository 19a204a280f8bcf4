# Models of cuts, generations and successor grants

## Problem

The rules of speculation over cuts were argued, not proved, and the earlier models shared no code with the product.
A wrong rule loses a certified block or convicts an honest scheduler, in a schedule that random tests rarely reach.

## Three models instead of one

One model of everything was the plan. Storage alone, with one lane, one block, one Start, one election and one restart, has
5.9 million states, so lanes and schedulers cannot be multiplied in. Each model instead assumes what another checks.

| Model | Has | Assumes | Calls in the product |
| --- | --- | --- | --- |
| `cuts` | Elections, the restart gate, cut logs, lane logs, deferred appends, stale pushes | One lane, one replica set | `Generation::compute_next_number`, `is_restart_quorum` |
| `premises` | Two lanes, a dishonest scheduler and unit | A cut is final; a generation and height name one block | `check_premises`, `extend_closed_heights` |
| `grants` | Two schedulers, duplicated requests, rollbacks | The same | `Grant::derive_successor` |

`cuts` runs the gate model's own steps, which became generic over the log. That model's state counts are unchanged.

## What they found

**A successor must not keep a requested nonce.** The draft kept the nonce of a grant without proposals, so that a scheduler
that missed one successor recognizes the next. But a delayed duplicate of a request is granted again, later in the log.
Its successor then looks like the successor of the first grant, and the scheduler undoes certified slots and signs them
again: a valid rebinding proof, in 13 steps. I saw it on paper while writing the model, which confirmed it.

| Fix | Decision |
| --- | --- |
| Always derive a new nonce | A scheduler that misses one successor loses its grant. |
| The leader's packet names the predecessor | A conviction would rest on an unsigned field. |
| Mark derived nonces with a bit, and keep only those | Chosen. |

**A lane leader retires when a Start truncates its lane,** even if that Start is deferred and never enters its cut log.
Otherwise the next cut leader restores a prefix of the old generation, and the lane leader builds a second block at one height.

## Wrong guesses

- I expected that a cut must cover only blocks of its own generation. The start block of a lost Start can be certified under the
  old one, and nothing breaks: retirement stalls the lane until the next Start. The model now permits it.
- I expected that a scheduler must wait for its successor's certificate, as it must for a requested grant. No mutation of that
  rule convicted it, because a derived nonce fixes the start state. The wait only keeps it from adopting a grant that is then lost.
- My first property compared a certificate with all leaders from the *cut's* term on. That reported voting for earlier terms
  before any block was lost. It now starts at the term of the leader that formed the certificate.

## Removed rules

Each is a test.

| Removed rule | Result |
| --- | --- |
| A Start's base is the preceding cut, certified or not | A certified block is voided |
| Replicas vote only for cuts of their term | The same, after three elections |
| The gate, or its log floor | The same |
| Term adoption | Two cut leaders in one term |
| Work only after the Start is certified | A rollback that units have seen is reversed |
| Blocks precede their cut in the write-ahead log | A certified block is on a minority |
| Only an append truncates a lane | The same |
| An appointment names an incarnation; retirement; the number contains the term | Two blocks with one generation and height |
| Equal premises; a premise names its generation; units execute only their leader's blocks; a block is complete when it is pushed | An admitted block that no cut can cover |
| Closure; units undo void blocks | A certified delivery without a certified source |
| Only certified state confirms | A dropped message that was never delivered |
| Successor grants; ascending epochs; only the live sequencer adopts; a requested nonce changes | An honest scheduler is convicted |
| The undo before adoption | The scheduler continues a void chain |

Not modelled: joint quorums, the upgrade's first cut, large records, byte credits, the tentative window, admission time and chained
signatures. `premises` lets a cut end at any block, and has no mutation for batches. Liveness is only "a cut can cover every admitted block".

## Bounds

All are safe. Times are from four threads on a busy machine.

| Members | Blocks | Starts | Elections | Restarts | Disk states | States | Run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 1 | 0 | | 410,503 | Test |
| 3 | 2 | 1 | 0 | 1 | 2 | 612,593 | Test |
| 3 | 1 | 0 | 1 | 1 | 4 | 282,785 | Test |
| 3 | 1 | 2 | 1 | 0 | | 384,685 | 4 s |
| 3 | 1 | 1 | 2 | 0 | | 842,991 | 8 s |
| 3 | 1 | 0 | 3 | 0 | | 608,379 | 6 s |
| 3 | 3 | 1 | 1 | 0 | | 6,254,715 | 76 s |
| 3 | 1 | 1 | 1 | 1 | 4 | 8,444,414 | 149 s |
| 5 | 1 | 1 | 0 | 1 | 1 | 20,348,163 | 301 s |

Two blocks with a Start, an election and a restart were stopped unfinished. The counterexamples for retirement and for votes in
earlier terms need the bounds of rows 7 and 6, so only those runs show that the two rules suffice.

| Model | Bounds | States | Run |
| --- | --- | --- | --- |
| `premises` | 4 blocks, 2 Starts | 108,503 | Test |
| `premises` | 5 blocks, 2 Starts | 2,035,559 | 13 s |
| `grants` | 2 requests, 2 proposals, 2 successors, 5 records | 157,220 | Test |
| `grants` | 3 requests, 3 proposals, 2 successors, 5 records | 3,032,880 | 25 s |
