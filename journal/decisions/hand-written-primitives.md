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
