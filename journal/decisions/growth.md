# Adding lanes to a running network

## Problem

The genesis fixed the numbers of lanes and shards. A standard cluster has 20 shards, so its 21st scheduler had no work. The shard count also bounds `send` and is in every state root,
and a process id starts with its shard, so no shard can be split or renumbered. [Entry version 6](entry-version-6.md) already carries the count.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Shard to lane | A table of ranges, one per addition | A formula with fixed shards per lane, which cannot size later lanes for more nodes |
| Steps | `add_lanes`, then `open_lanes` once every lane requires the first | One step: a process in a lagging lane could learn an id to which its `send` traps. Switching all lanes in one cut does not work with a `replication_factor`. |
| First block of a lane | A planned move, whose first cut has the further heads | A rollback |
| Children of a process | An entry mark spreads them by their id's hash | A mark for "still closed", which would have changed the meaning of stored entries |
| A client's spawns | Uniform over the open shards | Only the added ones, which overloads them for ever after |
| A unit with an old registry | It keeps deliveries to unknown shards until it knows their lane | Stopping its execution |
| Placement | Load counts over all lanes, and a committee changes one member per command | Assigning lanes anew replaces whole committees. Lanes "for ever", as at genesis, overload the first nodes. |
| Nodes without work | Advice in `network status` and `add-node` | A problem in every health report: spare nodes are no fault |

## What went wrong

- An added Raft lane first required its own registry version before it had a block, and so never started.
- A node closed the connection at a packet for an unknown lane, which would have caused a rollback at most additions. It now drops the packet.
- Clients found no committee for a shard that was added during their request.
- `restore` took its lanes from the host's files. It refused backups from before an addition, and with an old `network.registry` it would have left out the added lanes. It now takes them from the backups.
- A partition could not keep a unit's registry old while the unit worked, so the simulator got a fault that loses only registry updates.

## Open

A unit divides its memory equally among its lanes, so empty added lanes take it from full ones. With 64 KiB and 6 lanes instead of 1, one simulator seed kept a p99 of 1.5 s
instead of 69 ms, and passed with an undivided budget. The random runs' latency reference therefore has the same memory per lane, and a known-issue test has the case. Shares should follow demand.

## Checks

| Check | Result |
| --- | --- |
| Simulator, under load: the standard layout, a `replication_factor`, and 11 storage nodes with validators | No rollback, and at most 100 ms without a slot |
| Placement, from 14 nodes up to 400 schedulers and 500 units, with lanes added first, last or between | Every node is within a factor of two of the mean |
| The stored networks of earlier releases | They replay unchanged, but have no administrator's key, so no test adds lanes to them. Later fixtures keep that key. |
| A cluster that `aefc3b0d` wrote, with 2,003 processes, then upgraded and given two lanes | 21 sampled state roots and a bundle verify as before, those processes continue, and the audit passes |

## From 14 to 101 nodes

`scripts/measure-growth.py BINARY --duration 90 --setup-time 18` grows a standard cluster to 40 schedulers, 50 compute units and 11 storage nodes under `bench market` with 200,000 processes.
One run each, with a release build on an otherwise idle machine of 32 cores. **The 90 s of load were too short:** the growth ended at second 96 and 157.

| | 20,000 messages/s, lanes last | `--rate 60000 --lanes-first 2` |
| --- | --- | --- |
| Bids; unsettled; audit | 150,001; 0; passed | 450,000; 0; passed |
| Worst second's p99 before | 43 ms | 77 ms |
| While lanes are added | Not under load | 53 ms |
| While storage nodes are added | 96 ms, over 43 s | 256 ms, over the first 83 s |
| While units; schedulers are added | 624; 465 ms, without the last seconds | Not under load |
| Lanes; shards at the end | 4; 80 | 4; 40 |
| An added scheduler's share of 1,000 new processes, as a multiple of the mean: from clients; from a process | 0.72 to 1.48; **0.36** to 1.44 | 0.52 to 1.40; 0.68 to 1.28 |
| The same for an added unit | 0.68 to 1.38; 0.57 to 1.42 | 0.55 to 1.40; 0.68 to 1.42 |
| A new market on all nodes | Worst p99 227 ms; audit passed | Not finished when the run was stopped at 230 s |

No second under load had a p99 above 1 s. One share misses the factor of two. The mean is only 25 processes per scheduler, so it may be chance, but the run did not record the shards of each.

A debug build on a machine with a load average above 200 ran the whole growth under 1,000 messages/s. All 16,667 bids settled, the audit passed, and the shares were 0.56 to 1.40. Its p99 reached 4 s, and 24 s in the new market.

### With a load that outlasts the growth

`scripts/measure-growth.py BINARY --rate 8000 --duration 270 --setup-time 25`, once, with a release build of `008e45d9`. The rate is lower because eleven full copies of 20,000 messages/s
did not fit on the disk. The 32 cores also ran other work: the load average was 46 at the start, and 240 at the end of the growth, at second 184.

| Step | Seconds | Load average | A second's p99: median; worst | Seconds above 1 s |
| --- | --- | --- | --- | --- |
| Before | 5 | About 45 | 40; 72 ms | 0 |
| Storage nodes | 50 | 41 to 85 | 287; 651 ms | 0 |
| Compute units | 53 | 85 to 113 | 916; 3,086 ms | 21 |
| Schedulers | 73 | 113 to 240 | 1,266; 3,596 ms | 59 |
| Lanes | 3 | About 240 | 1,458; 1,807 ms | 3 |
| After | 86 | 200 to 240 | 942; 1,504 ms | 30 |
| A new market on all nodes | 10 | About 215 | 2,938; 3,273 ms | 10 |

All 180,000 bids settled, and both audits passed. The network ended with 4 lanes and 80 shards. Every added node's share was within a factor of two of the mean:
0.72 to 1.44 from clients and 0.64 to 1.44 from a process for the schedulers, and 0.53 to 1.25 and 0.75 to 1.28 for the units.

**This run does not show the limit of 1 s.** The latency rose with the load average, and stayed near 1 s after the growth, which fits a starved machine. But I did not separate the
cluster's own CPU time from the other work's, and the worst seconds of the growth were over twice those after it. The added schedulers and lanes have still not run wholly under load on an idle machine.
