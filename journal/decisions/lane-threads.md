# Work on the lane threads

## Problem

`bench market` saturated at 250,000 messages/s with the compute units' lane threads nearly busy, and one auction at 82,000 slots/s. The targets were 1.6 and
1.5 times that. **Both are missed: the peak stays near 245,000/s, and the auction reaches about 90,000.**

## Method

Cluster runs used an idle 32-vCPU AMD EPYC virtual machine and one release build, whose variants came from the environment. The peak is
`bench market --rate 480000 --duration 5`, and the auction is the writing phase of `bench replay --slots 1000000`. Both builds had the [event loop](event-loop.md).
A † marks a group of runs in which the virtual CPUs waited for the host for more than 70 s in all. Few variants ran three times, and differences below 10% are noise.

The example `measure_lane` of `veract-compute` drives one lane without a network.

## Profile

At `2807b7d4`, in percent of a unit's lane threads, with callees:

| Part | Peak | Hot auction |
| --- | --- | --- |
| VM | 34 | 39 |
| Of that, guest code and host calls | 15 | 19 |
| Results: routes, hashes, signature | 7 | 10 |
| Channels and meters | 7 | 6 |
| Taking in the feed | 6 | 3 |
| TLS and writes | 5 | 8 |
| Polls | 5 | Below 3 |
| Counts for operators | 4 | Below 3 |
| Cache of recent slots | 4 | 6 |
| Batching and signing deliveries | 4 | 7 |

At the peak these threads took 8.7 of 25 busy cores, at 84 to 91% each. Under the hot auction three were at 88 to 97%, and its scheduler's lane thread at 89%.

## Less work

The first column is µs per slot in `measure_lane` on the idle machine. The other is the lane's samples divided by those in guest code, whose work is constant. That ratio comes
from an overloaded machine, and is the median of three runs that differ by up to 20%. So only the first row and the sum are clear gains.

| Change, added to those above it | Standard load, µs | Peak; hot auction, ratio |
| --- | --- | --- |
| None | 9.58, 10.11, 9.25 | 10.1; 7.4 |
| A short hash input is padded in place | 9.25, 9.67, 8.92 | 9.1; 7.1 |
| Workload counts by slice, and a selection instead of a sort | | 9.3; 7.2 |
| An outbox message moves once instead of six times; a feed is not filtered | | 8.9; 6.8 |
| A boxed transaction; all channels of a small process are prefetched | | 8.7; 6.8 |

| Change | Own evidence |
| --- | --- |
| A scheduler's connection thread summarizes results, and its lane prefetches their cascades | Counting and splitting results fell from 20% of the hot scheduler's lane thread to at most 12%, in one profile each. |
| One route search per pair of shards and flush | Not timed alone. For a hot shard, each result allocated a list and searched the lane for forwarders. |

## More threads

| Variant | Auction, thousand slots/s | Peak, thousand messages/s | Its µs per message |
| --- | --- | --- | --- |
| First build: the lane does everything | 68, 75 | 206, 242 | 106, 91 |
| A worker signs large batches of results | 75, 70 | | |
| **A second thread also writes large batches**, on schedulers too | 78, 91 | 232, 247 | 94, 90 |
| Second build, with the summaries: the lane does everything | 69†, 71 | 240† | 87 |
| **Both threads** | 65†, 91 | | |
| A worker also executes a backlog of 256 entries | 72†, 80, 90, 89 | 151†, 245† | 125, 86 |

In `measure_lane`, signing on a worker moves 0.5 to 0.7 µs per slot off the lane. It gains nothing by itself, because the scheduler's lane thread is as busy as the unit's.
The last row's runs of 90,000 and 245,000 passed their audits.

The backlog's worker overlapped a hot process's execution with the sending of its previous slice. The busiest lane threads then had idle time (49% and 65%†), and the rate
stayed. It is in "Execute a long backlog on a worker", and was removed.

One run each, with all three threads and without:

| Load | With | Without |
| --- | --- | --- |
| `--burst-factor 3`: p99, ms; µs per message | 211; 178 | 198; 169 |
| 100,000 queries/s: their p99; settlement p99, ms | 27; 55 | 27; 57 |
| `bench single`, 40 payloads of 1 MiB per second: p50 / p99, ms | 31 / 50 | 30 / 92 |
| Worst second of `kill-compute`; of `kill-scheduler`, ms | 115; 218 | Not run |

At 60,000 messages/s a lane has about 18 results per millisecond, so its usual batch is below both thresholds. How often one exceeds them was not counted. The threads
start on first use, so an idle node has none.

## Tried and not adopted

| Attempt | Result |
| --- | --- |
| [A silent third member](lazy-third-executor.md#a-silent-member-that-polls-activate) | At most 9% less CPU time, and a worst second of 420 to 530 ms after a member's failure. |
| Signed results wait up to 1.2 ms to share the writes of the next deliveries ("Let results wait for the system calls of the next deliveries") | At 60,000/s: 225 and 213 µs against 226 and 225, with equal latency. Another run without it took 211. |
| Transparent huge pages, since prefetch instructions stall on the TLB | Peak 224,000 and 223,000 against 232,000 and 247,000, with 0.7 GB more. |
| 2,048 open cascades per scheduler instead of 8,192, for a smaller working set | Peak 210,000† and 219,000† at 97 and 94 µs. With 4,096, 185,000†. |

## What limits them now

**The peak follows the CPU time of all roles.** I expected relief of the lane threads to raise it. With the two threads they ran at 90% or less, 23.5 cores were busy, and the
rate was the same. The 32 virtual CPUs are not 32 cores: a loop without memory traffic did 13, 17 and 20 times the work of one on 16, 24 and 32 of them†. A message takes
86 to 94 µs in the nodes and about 8 in the client. Even 32 full cores would allow 330,000/s at that cost, and the target needs 80 µs in all. Units take about 40 µs, storage 32 and
schedulers 18, and no function has more than 7% of the last two. Guest code and SHA-256 alone are a fifth of a lane's time.

**The auction is probably limited by its scheduler's window.** This was not tested. A scheduler keeps at most 8,192 cascades open, and a bid has four of the auction's slots and ten hops. Above 80,000
entries/s a lane does not run ahead, so each hop waits for a commit. At the peak a proposal waited 31 ms† for its receipt, and hops of 36 ms allow 91,000 slots/s. The next experiment is
a window of 16,384, in the client too, together with the backlog's worker.
