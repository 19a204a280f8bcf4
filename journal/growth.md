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
