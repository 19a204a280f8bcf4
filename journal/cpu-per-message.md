# CPU and memory per message

## Problem

The target for `bench market` is 600,000 messages/s at 45 µs of CPU and 300 stored bytes. The tag
`baseline` saturates near 270,000/s at 86 µs. **The changes here do not reach the target.** They save
0.9 GB and make an overload cheaper, and leave the CPU per message on a quiet machine unchanged.

## Method

Timings are from an otherwise idle 32-core AMD EPYC VM: release builds of `4876b9e` (before) and
`5744cb9` (after), alternately, three runs each, with
`veract --json bench market --rate R --duration D --skip-audit`. They are not audited.

Profiles (`perf record -g`, frame pointers) are from a shared VM with a load average of 40 to 120,
on which the cluster got about 12 cores and was overloaded. They are single runs.

## Result

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| 200,000/s, 4 s | CPU, µs per message | 123.2, 114.2, 114.3 | 115.3, 115.0, 114.6 |
| | Settlement p99, ms | 842, 297, 265 | 286, 272, 233 |
| | Node memory, GB | 12.5, 11.7, 11.9 | 11.0, 10.9, 11.0 |
| | Stored bytes per message | 316, 316, 316 | 349, 316, 331 |
| 600,000/s offered, 3 s | Settled messages/s, thousands | 274, 339, 334 | 327, 336, 333 |
| | CPU, µs per message | 90.0, 74.0, 73.7 | 76.8, 73.8, 73.4 |
| | Node memory, GB | 14.9, 15.3, 15.2 | 14.0, 14.8, 14.9 |
| | Stored bytes per message | 259, 248, 259 | 259, 260, 252 |

Only the memory gain is outside the earlier range. No stored format changed; the spread in stored
bytes is not explained. About 22 cores are busy at 195,000/s and 25 at 335,000/s, so batches grow with
the load and much of the 114 µs is a cost per batch.

## Changes

The three were timed only together. Each one's own evidence is its profile share.

| Change | Own effect |
| --- | --- |
| `FindSlots` reads one process's entries through the postings, and scans the tail once per request. It decoded and hashed a whole block for each message, twice if the cache lost it. | Under overload, read workers fell from 47% of all CPU (150,000/s offered) to 13.5% (200,000/s; that build also has adaptive client pulls and pacing). Before, one 8 s overload left 11% of bids unsettled after 60 s, with 95% of the CPU in read workers. After, one such run settled every bid within 13.1 s. No gain without overload. |
| `RecentSlots` keeps encoded slots in 16 generations, not decoded ones under one large table. | No measurable CPU gain: insertion is 3.0% of the profile, half of it first-touch page faults while the cache fills. A hit now decodes, and a miss searches 16 tables. |
| Exact capacity for a leaf's chunks and for a process's first queued entry. | With the previous row, 0.9 GB less at 200,000 processes. |

A later commit confirms an unsealed message from its entry alone, because confirmation was still 8% of
the overloaded profile. Its gain is not measured.

## Tried and not adopted

| Attempt | Result |
| --- | --- |
| Fewer SHA-256 updates (wrong guess): inlined `write_all`, or a stack buffer | Merkle node 143 ns before, then 151 and 145; log link 149, 147, 154; delivery 227, 211, 195. The compression function dominates. |
| `MIMALLOC_PURGE_DELAY=-1`, since `clear_page_erms` was 12% to 20% of the profiles | 114.8, 114.6, 114.7 µs and p99 254, 213, 236 ms, for 0.7 GB more. The faults come from growth, not from purged pages. |

## Breakdown

Samples by the innermost frame in one of these crates, after the changes, under overload.

| Stage | Share | Largest parts |
| --- | --- | --- |
| `store` | 19.5% | Slot look-ups 10.8 (late results only), sealing 4.4, write-ahead log 1.0 |
| `compute` | 16.6% | Recent slots 3.0, signing results 2.4, channel polls 1.7 |
| `client` | 10.9% | Counting results 2.2, scanning submissions 2.1, hashing 1.4 |
| `node` | 10.1% | Decoding packets, with their entries' hashes, 4.9 |
| `vm` | 9.8% | Guest code 2.8, loading states 2.8 |
| `transport` | 7.1% | TLS 3.1, frame buffers 2.6 |
| `scheduler` | 6.6% | Verifying input 1.8, proposing 1.6, delivery pool 1.2 |
| `replication` | 6.4% | Decoding and hashing blocks 4.1, appending them 2.0 |
| `storage` | 4.7% | Verifying proposals 1.5, blocks 0.9, feeds 0.9 |
| Other | 8.2% | |

Across stages: clearing fresh pages 11.7%, `memmove` 7.9%, SHA-256 6.9%, the allocator 5.2%.

## Roofline

One SHA-256 compression takes 42 ns (measured). By a count from the formats, a small message needs
about 130: 19 in its scheduler, 44 in five replicas, 50 in three compute units and 15 in the client.
That is 5.4 µs. If the profile's shares hold at 74 µs, guest code and state loading add 4 µs, and TLS
and sealing 6 µs. So the estimated floor, without signatures and system calls, is 15 µs, a fifth of
the measured cost. No single function holds the gap.

## Not done

- Decoding entries as views of the received frame. Each of about ten receivers allocates every payload.
- The ledger clones its state on the lane's thread for a snapshot, and a compute unit scans all records
  once a second for its cursor. Neither pause is measured.
- Whether memory levels off over 8 minutes is not measured here.
