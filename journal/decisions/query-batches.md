# Batches of queries

## Problem

Beside the standard load, `bench market --query-rate 100000 --duration 3` failed 15 to 21% of its queries, at a p50 of 800 ms, and raised the bids' p99 to 180 ms. Each query was one request for the
head and two to units, a task on each unit, two signatures and two single signature checks.

## Options

| Option | Verdict |
| --- | --- |
| One signature over a Merkle tree of answers | The lowest cost, about 20 µs per query by estimate. Not built: it is a new signed format, and false answers would convict nobody until both verifiers had a fraud rule for it. |
| Let units choose the slot, and drop the request for the head | Two units are rarely at the same slot of a busy process. |
| **Batch the requests, and keep one signed statement per answer** | Proofs, gateways and fraud rules are unchanged. The signatures of one member are checked together. |
| **Reuse a verified answer while the head's log hash and the registry's version are unchanged** | It removes the units' work and the check for a process without a new message. The head is still read after each call has started. |

A query is sent alone while its shard has fewer than four in progress, so an idle client waits for no batch. A unit answers in a batch only what is cheap and in memory; the client repeats the
rest alone, so one cold process delays no other. A disagreement takes the same path, which reports it.

## Figures

A quiet 32-vCPU machine, the standard cluster and load, 100,000 queries/s; three runs with batches, before answers were reused. Times are in ms. The host withheld five to eight times as much CPU time in the third.

| Duration | Failed | Query p50 | Query p99 | Bids' p99 |
| --- | --- | --- | --- | --- |
| 3 s, before batches (an earlier series) | 21%, 18%, 15% | 839, 787, 756 | | 182, 194, 162 |
| 3 s | 0, 0, 0 | 71, 41, 55 | 906, 145, 139 | 614, 146, 180 |
| 10 s | 0, 0, 0 | 27, 21, 94 | 180, 79, 812 | 129, 105, 373 |

No query fails any more. The targets of 50 ms for queries and 100 ms for bids are missed, because the machine is nearly full: three quarters of its vCPUs are busy, of which the market alone takes 20.

| Profile of the 10 s runs | Cores |
| --- | --- |
| The generator's runtime, which also serves the bids | 4.4, of which about 1.5 are in the two hottest functions of signature checks |
| The units' pool of reads | 1.9, of which 0.7 are in the signatures' scalar multiplication |

With one statement per answer, the floor is two signatures and two batched checks, about 60 µs on this processor by estimate, or 6 cores without any sharing. Signatures were thus the largest cost left, which led to the reuse of answers.

Reuse was measured only on a busy machine, at a quarter of the load (30,000 processes, 15,000 messages/s, 25,000 queries/s for 6 s), alternately with a build half an hour older. The generator's user time, set-up included, fell
from 13.1, 14.1 and 11.9 s to 11.5, 8.6 and 9.3 s. Latency there followed the other tenants: the queries' p99 was 63, 26 and 182 ms before, and 15, 199 and 32 ms after.
