# Forwarders, or few active workers

## Problem

On 1,000 nodes any of 500 units sends to any of 400 schedulers. That is 200,000 pairs, so a packet holds about one message at any rate, and has a signature of its own.
A packet costs those machines about 100 µs. The target of 600,000 messages/s leaves the workers 670 µs per message.

## Method

`count_traffic` runs 400 schedulers, 500 units and 20 lanes in the simulator, at the full rate, with ten-hop cascades among 20,000 processes. It counts for 0.4 or 0.5 s, after as long a warm-up.
The hot process gets 15,000 messages/s at 300,000, and otherwise 3,000. Each column is one seed.

- To save memory there were 20 storage nodes, at a tenth of their costs. A switch gave blocks, pushes and polls the intervals of 100. Cuts kept those of 20, so a unit sent results about 90 times a second instead of 53.
- All that one round sends to one peer counts as one packet. The CPU time still charges each frame as a packet, so it does not show shared packets. It has no cost per entry except the execution.
- Every node has four cores of its own, so the latencies do not show a saturated machine.

## What does not batch

Per message, with 800 shards:

| Packets | 60,000/s | 300,000/s | 600,000/s |
| --- | --- | --- | --- |
| Deliveries, unit to scheduler | 2.68 | 2.62 | 2.59 |
| Results, unit to scheduler | 2.80 | 2.61 | 2.63 |
| Tentative blocks; certificates, leader to unit | 1.64; 0.95 | 0.25; 0.14 | 0.11; 0.06 |
| Proposals | 0.92 | 0.09 | 0.04 |
| Polls, and as many answers | 0.32 | 0.08 | 0.04 |
| Results to clients | 0.29 | 0.24 | 0.24 |
| All from or to a worker, with receipts, heartbeats, cursors and usage reports | 11.35 | 6.55 | 6.06 |
| Signatures by units; checks by schedulers; by storage | 3.64; 1.88; 7.23 | 2.76; 1.85; 3.27 | 2.66; 1.83; 2.52 |

Only deliveries and results stay near three. Everything else has a fixed rate, or is paced.

## Options

**Forwarders.** From a slot rate on, a unit sends a round's deliveries and results in one packet to an outbound forwarder of its lane. That regroups them by target lane for 2 ms, and an inbound forwarder by holder for 6 ms.
The unit chooses the route, and forwarders decode nothing. The holder verifies every forwarded attestation on arrival, because a false one must not displace a true one. Resends go directly.

Each member of a committee has its own two forwarders, so a lane has six. With one pair, all of a lane's 60 MB/s would cross one machine, and its failure would cost every hop a poll of 500 ms.

**Few active workers.** With two shards per lane, 40 schedulers and 120 units have shards, which is 4,800 pairs. The others are substitutes. It needs no new protocol.

| Per message | Packets | Unit-to-scheduler bytes, on all legs | Signatures; checks by schedulers | Proposal bytes | Workers' µs | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **60,000/s:** 800 shards | 11.35 | 1,617 | 3.64; 1.88 | 535 | 1,591 | 80 / 106 |
| Forwarders | 13.01 | 5,147 | 3.37; 2.79 | 517 | 1,967 | 147 / 167 |
| 40 shards | 7.33 | 1,646 | 2.71; 1.78 | 468 | 1,137 | 82 / 95 |
| **300,000/s:** 800 shards | 6.55 | 1,872 | 2.76; 1.85 | 416 | 1,114 | 170 / 389 |
| Forwarders, with paced blocks | 3.18 | 5,589 | 2.72; 2.72 | 419 | 806 | 243 / 330 |
| 40 shards, and nothing else | 3.71 | 1,426 | 1.97; 1.40 | 349 | 661 | 98 / 123 |
| And paced blocks | 3.13 | 1,354 | 1.43; 1.05 | 306 | 581 | 122 / 159 |
| And shared packets | 2.31 | 1,342 | 1.44; 1.05 | 306 | 579 | 129 / 166 |
| The same with 80 shards | 4.30 | 1,651 | 2.24; 1.55 | 370 | 866 | 133 / 300 |
| With 20 shards | 0.98 | 1,005 | 0.52; 0.44 | 220 | 275 | 131 / 164 |
| **600,000/s:** 800 shards | 6.06 | 1,931 | 2.66; 1.83 | 403 | 1,066 | 197 / 239 |
| Forwarders, with paced blocks | 1.77 | 5,996 | 2.63; 2.73 | 412 | 654 | 296 / 348 |
| 40 shards, paced blocks and shared packets | 1.15 | 1,167 | 0.64; 0.62 | 252 | 356 | 162 / 188 |

**Few active workers win.** Only the busiest node is better off with forwarders: 2.5 cores against 3.3 at 300,000/s. Forwarders merge packets but not signatures: each message keeps its own, in the log too, which all 100 storage nodes receive and write. They also send each byte three times.
The commit "Add forwarders that regroup deliveries and results by lane" has them, and "Remove the regrouping forwarders and the switches" removes them.
The [forwarders of hot shards](hot-scheduler.md) stay for networks with seven or more holders in a lane.

One shard per lane is cheaper still. But at 600,000/s each unit would execute 30,000 slots a second on one thread, and on the real machines a slot costs a unit 35 µs in all.

### On 1,000 real nodes

One run each, without an audit, on hosts that withheld about a tenth of the CPU time, and some machines half. Cells have p50 / p99 in ms, and the cores of all nodes' machines.
The first two rows are `0d1772e1`, in which a fault held proposals 20 ms apart and the active nodes lay on random machines. The others have shared packets, but not the worker for results or the choice of suppliers.

| Messages/s | 60,000 | 180,000 | 300,000 with 15,000 hot | 300,000 | 600,000 |
| --- | --- | --- | --- | --- | --- |
| 800 shards | 274 / 1,396; 257 | 341 / 1,416; 388 | | | |
| 40 shards | 272 / 555; 159 | 339 / 890; 219 | 447 / 2,067; 260 | | |
| 800 shards with forwarders; at 60,000/s only the busier units used them | 296 / 882; 272 | 500 / 3,157; 378 | 593 / 7,463; 440 | | |
| 40 spread shards; blocks up to 10 ms apart | 149 / 462; 200 | | 250 / 769; 299 | 284 / 468; 290 | 1,002 / 7,737; 410, with 238 timeouts |
| The same with proposals 15 ms and pushes 30 ms apart instead | | | | 296 / 632; 280 | 371 / 1,348; 387 |

**Wrong guess: pacing blocks suffices.** It left 19,500 proposals a second instead of 2,700, each with its cost on five validators and in every log. A commit took 116 ms, and some schedulers held deliveries for half a second.
Their uncertified bytes were near the window's minimum of 1 MiB by arithmetic; that was not traced. So proposals and pushes are now paced by the lane's load, and that minimum grows with them. The three changes were not measured apart.

### Faults of forwarders

| At 1,000 messages/s in one simulated lane | p99 before; after, ms |
| --- | --- |
| One forwarder drops everything, alters deliveries, or is killed | 87; 86 to 90 |
| It drops everything, and a packet's first item selects the forwarder (first attempt) | 86; 271 |
| All three outbound ones drop everything | 495 cascades were unsettled 2 s after the load |

A unit has different indexes in different committees, so its packets had to be split by index. And direct resends are no fallback under load: only a channel's overdue first message triggers one, and that timeout grows with the delay.
Units would also have to detect the loss, without mistaking an overload for it.

## What the default costs

- 740 of 900 workers stand by, and a process can name only one of 40 schedulers. Handlers get the cores of 60 machines, and states the memory of 120 units. So the rule applies only where hosts are crowded.
- The shard count is fixed. Further hosts help only through further lanes. An active count in the registry would avoid that, but it changes placement, which every verifier repeats.
- A shard has 5,000 processes instead of 250, so one substitute loads more. On 250 nodes with 16,000 processes per shard, the loss of each of three regions cost the others 5, 12 and 31 s, of which storage took at most 2.5. Such loads are the likely cause; no run with more shards compares.

## Further changes

| Change | Reason | Own gain |
| --- | --- | --- |
| `network init` orders the ids by host | Random placement gave some machines two schedulers and two units, and others nothing. | Each machine has one scheduler or two units. |
| Blocks 3.5 to 10 ms apart, by the lane's load; now at most 7 ms, since proposals are paced | Once a unit reaches most schedulers after each block, packets follow the block rate. | At 300,000/s, 27% fewer deliveries and signatures, and 12% fewer bytes in the log, for 24 ms at p50. None at 60,000/s. |
| Results wait for the next deliveries, and share their datagrams | Both go to the same 40 schedulers. | At 300,000/s, 26% fewer packets for 7 ms. None at 60,000/s. |
| The poll interval counts only units with a shard | 120 units polled as rarely as 500. | 120 ms instead of 500, for the same number of polls |
| A worker splits large batches of results among their clients | At 300,000/s the hot scheduler's lane was inside a round 96% of the time, and its inbox waited 59 ms. Hashing and proofs were almost half of that thread's profile. | Not measured by itself. It moves that work, and saves none. |

The intervals scale with the number of replicas, so those of the standard cluster are unchanged.

## Machines that stall

Of the 200 machines, 4% lost over half of their CPU time. Their round trips had a median of 10 ms and a p99 of 106, against 2 and 22, and they set the p99 of the bids. No lane leader was moved for that.
`steal_cpu` imitates them: a ninth of the chosen nodes, or an eighth in the first three rows, stall half of the time, for 9 ms on average and sometimes 54. It has 8 lanes, 40 storage nodes and 3,300 messages/s.

| Stalling nodes | p50 / p99, ms | Remedy | With it |
| --- | --- | --- | --- |
| None | 62 / 69 | | |
| Lane leaders | 65 / 190 | | |
| Other storage nodes | 64 / 88 | **Only a lane's faster validators supply its replicas** | 62 / 71, and 23 fetches instead of 139 |
| All kinds, for 15 s | 71 / 256 | A leader is slow from three times the median plus 4 ms, instead of about 100 ms | The same run: no leader moved |
| | | A scheduler is judged by the 90th percentile of its round trips | The same run |
| | 71 / 256; with another seed 72 / 208 | All three | 69 / 258; 68 / 197 |

Only the first remedy stays; the commit "Add a model of stalling machines, and switches that avoid them" has the others. **The leader remains the limit:** every cut waits for it.
The likely reason that it did not move is that it must exceed the limit for 2 s without a break. The next attempt should average over seconds, and move only if that voids nothing. [It does](stalling-nodes.md).

## Not built

| Idea | Why not |
| --- | --- |
| One forwarder per machine | Its 10,000 pairs exceed the 4,800 of the default. |
| One signature for a block's deliveries to all lanes | The proofs would add about 270 bytes per message to the log. |
