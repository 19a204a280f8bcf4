# Hand-written replacements for libraries

## Problem

`crates/protocol` had its own SHA-256, a second Ed25519 verifier beside `ed25519-zebra`, and its own hash table. Each was adopted on a
[microbenchmark or a profile](cpu-per-message.md), and none had been timed alone in a running system. The rule: one stays only if it saves
5% in `bench market` or in `follower_replay`, and a signature has one verifier.

## Method

One release binary selected each variant at run time. Two AMD EPYC virtual machines with 32 cores took part.

- **A** has AVX2 and no AVX-512. The variants took turns in `bench market --seed 1`, for 6 s at 60,000 messages/s and for 3 s with 400,000
  offered. The host starved two of the three rounds, which then varied by 20% without any order. **Only one round counts**, and its noise is about
  2%: the switch of SHA-256 does nothing on this processor, yet moved the result by 1.3%.
- **B** has AVX-512 IFMA, and was shared with other jobs. The variants of `follower_replay --duration 4` ran side by side, three times, and each
  total is taken relative to the run's own signature stage, which neither switch changes.

`follower_replay` has no sockets, TLS or log of cuts. A real follower spends more than twice as much, so its gains are less than half of these.

## Results

| Replacement | Without it | `bench market` on A: 60,000/s; saturated | `follower_replay` | Decision |
| --- | --- | --- | --- | --- |
| As released | | 319.6 µs; 84.0 µs | | |
| SHA-256 of 16 inputs at once | `sha2` | No effect on A. On B it is 1.5 to 2.1% of a profile, and twice as fast, so it saves about 2%. | B: 3.9, 5.6, 2.0% more without it | **Deleted**, with the batching that fed it: 430 lines |
| Tables of multiples for 64 keys | `ed25519-zebra` | 336.6; 86.4 | A: no effect | **Deleted**: a second verifier, and 1,000 nodes have too many keys for it |
| New: one verifier with cached keys | `ed25519-zebra` | 329.4; 83.3, so it saves 2.1 and 3.6% | A: it saves 9.4, 8.8, 6.7% | **Kept** as the only verifier |
| Probing table with prefetching | `foldhash::HashMap` | 327.1; 84.5 | B: 5.0, 6.9, 5.3% more without it | **Kept**, narrowly |

The probing table first measured 1 to 2% on a follower. A proposal there has 1.4 entries, so prefetching by proposal overlapped nothing. It earned its
place only once the ledger prefetched across proposals. Measure it again if that changes.

The cost of the choice: one machine at 60,000 messages/s has few keys and mostly single checks, and spends about 3% more than with the tables.

### The verifier

`ed25519-zebra` decompresses every key in every batch, and has no way to pass it a point. `zip215.rs` states the same equation on
`curve25519-dalek`, in 100 lines without field or point arithmetic. It keeps 4,096 decoded keys. From a key's second use it also keeps `[2¹²⁸]A`, with which the
library's triple multiplication needs half the doublings. `ed25519-zebra` is now the oracle of its tests, and the black-box checker's verifier.

`measure_primitives` on A, µs per signature, the least of three runs:

| Batch | `ed25519-zebra` | With tables | Now |
| --- | --- | --- | --- |
| One signature, 4 keys in turn | 44.5 | 20.1 | 32.1 |
| One signature, 240 keys in turn | 44.4 | 44.1 | 32.2 |
| 3 distinct keys, like a proposal at its lane leader | 32.0 | 29.3 | 27.5 |
| 20 distinct keys, like a push | 23.9 | 24.0 | 20.7 |
| 20 signatures of 4 keys | 14.1 | 14.1 | 13.4 |

On B a single check takes 19 µs, against 17 with a table and 28 to 34 with the library.

One C library does cryptography: AWS-LC signs, and encrypts for TLS and datagrams. `ring` is in `Cargo.lock` as an unused optional dependency, and is not compiled.

## What is left in this crate

On 1,000 nodes at 60,000 messages/s, by `perf` on one machine of each kind:

| Where | Curve arithmetic | On a bid's path |
| --- | --- | --- |
| Follower: pushes | 0.30 to 0.36 cores | About 0.3 ms per push, once |
| Lane leader: proposals | 0.18 cores, or 80 µs per proposal | Each hop |
| Four schedulers: attestations | 0.04 cores | Two of three checks per hop |
| Five compute units: certificates of 51 votes | 0.18 cores | About 0.7 ms, once |

So a hop of 7 ms has about 0.15 ms of signatures, and no faster check would show in it. A third of a check is the square root that decompresses `R`.
Several could share vector instructions, but only with our own field arithmetic.

On one machine, a profile of `bench market` at 9,000 messages/s on B gives verification 9% of the samples, signing 2%, hashing 3%, all encoding and decoding
4%, and the rest of this crate 4%. The kernel has 25%, mostly wake-ups. **150 µs per message is missed by a factor of two, and this crate cannot close that gap.** The eight encodings
and eleven decodings of a hop are together the 4%, without their share of
copying and allocation, which take 11% in all. No function among them exceeds 0.3%. The cost follows the number of packets and batches: at saturation the same code takes 84 µs.

## After validators

Only five nodes now check a lane in full, so both replacements were measured again. The rule is now 5% of all nodes' CPU time. **The loss is an estimate from two measurements on a busy host**
(load average 90 to 140 on 32 cores, AVX-512 IFMA); no run compares whole builds.

A release build of each module ran alternately with its library, 15 times, in thread CPU time. The table has the medians of three such runs.

| Operation | Ours | Library | Ratio in each run |
| --- | --- | --- | --- |
| One signature, 240 keys in turn, µs | 20 to 28 | 28 to 36 | 1.36, 1.31, 1.38 |
| Batch of 2 keys, µs per signature | 22 to 28 | 26 to 34 | 1.34, 1.19, 1.21 |
| Batch of 3 keys | 19 to 20 | 23 | 1.23, 1.23, 1.15 |
| Batch of 20 keys | 16 | 19 to 22 | 1.24, 1.25, 1.34 |
| 20 signatures of 4 keys | 10 to 12 | 12 to 13 | 1.10, 1.10, 1.10 |
| Read and write one of 200,000 rows, ns | 380 to 500 | 360 to 550 | 1.11, 1.05, 0.94 |
| The same in prefetched batches of 16 | 230 to 280 | 480 to 610 | 2.16, 1.91, 2.12 |
| One of 2 million rows | 650 to 860 | 940 to 1,230 | 1.44, 1.46, 1.44 |
| The same in batches of 16 | 450 to 500 | 1,030 to 1,150 | 2.30, 2.53, 2.18 |

The shares are those of symbols in one profile of `bench market --rate 12000 --processes 50000 --duration 15` at `6c43a3e7`, with 6,941 samples. They miss inlined code.
A profile at 60,000 messages/s overloaded the host, and is left out.

| Nodes | Verification | Loss with the library | Hash table | Loss with the library |
| --- | --- | --- | --- | --- |
| Schedulers | 11.3% | 1.1 to 4.3% | 2.1% | 0 to 3.2% |
| Storage | 10.4% | 1.0 to 4.0% | 2.7% | 0 to 4.1% |
| Compute | 3.2% | 0.3 to 1.2% | 1.0% | 0 to 1.5% |
| All | 7.9% | 0.8 to 3.0% | 1.9% | 0 to 2.9% |

Each is below 5%, but both together may lose 5.9%. So **`ed25519-zebra` is now the verifier**, since a fault in cryptography costs more, and the table stays until an idle machine has compared two builds.
The rules of ZIP-215 are unchanged, and the same edge cases test them.

What that costs elsewhere, by the same ratios and not measured: an [audit](verification.md), of which Ed25519 is 37%, takes 4 to 14% longer, and an [opaque replica](validators.md) 0.2 to 0.4 µs more per message, on 2.8.
The black-box checker verifies with AWS-LC instead, so that it stays a second implementation.
