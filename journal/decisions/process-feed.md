# One feed for many processes

## Problem

An indexer of 2,000 agents needed 2,000 feeds, and had to find new agents itself. The targets: follow 60,000 results/s of 200,000 processes at most 1 s
behind, raise the market's p99 by at most a fifth, backfill at 180,000/s, and follow 10,000/s in TypeScript.

## Options

| Option | Verdict |
| --- | --- |
| Merge the feeds of the listed processes | The cursor grows with their number, following polls each, and no proof shows that the list is complete. |
| An index by owner on storage nodes | Work on the commit's path, and no proof either. |
| Read the lanes' certified blocks, filter in the client, and ask units for those slots' results | The first version. It read 62,002 slots of 2,002 processes in 2.8 s (`dev` profile, overloaded machine). But the client downloaded every owner's entries, an owner was a storage node's word, a module cost one read per process, and a unit replayed 16 processes per request. TypeScript took the selection from the gateway, which could drop results unnoticed. |
| Give TypeScript those blocks too | Not built: it would hash all 60,000 entries/s of the network to follow one small owner. |
| Keep results longer on units | Not built: about 9 MB/s per unit by estimate, and an older cursor needs replays anyway. |
| **Committees sign pages** | A page is a function of the request and the log. Two signatures prove the selection, the modules and both ends, and the client hashes only what it asked for. |

The price is that a page's signature convicts nobody. Pages of attested batches would, at two more hashes per result and a second statement for completeness.

## Decisions

- **A unit always reads the page's entries from storage,** also for recent blocks. An index by height in the unit would save that read, but would cost every
  message, with or without a reader. As built, the message path is unchanged.
- **The module comes from the live state's list of upgrades,** so the cache of recent results needed no further field.
- **A page's end must not depend on what a unit has cached,** or two honest units disagree. So no deadline shortens a page; only sizes and fuel do. A client
  that times out asks for an eighth of the size.
- **Replayed states are keyed by process and slot, and taken out when used.** They are updated in place, and readers at different positions do not displace each other.
- **Rounds have a fixed range of blocks.** If each shard advanced alone, a gateway, which keeps nothing between requests, would discard the pages beyond the slowest
  shard, and the units' states would be past the next request. The first design also adapted the range to the round's duration; the size limit made that needless.
- **Each page names the time of the round's last block.** Without it, a restore within a round would merge one shard's old history with another's new one, under a valid cursor.
- **TypeScript sends a nonce, and each signer states the lane's height.** Otherwise a gateway could repeat "nothing new" for one lane forever. The lowest
  height of a quorum counts, so one unit cannot raise it. A backfill ends at the greater of that and the gateway's claim, so neither lowers it alone.

## Figures

A quiet 32-vCPU machine whose host had other tenants, the standard cluster, `bench market --duration 10 --skip-audit`, and `crates/cli/examples/measure_feed.rs`, which checks
that each process's slots are consecutive. Three runs, each with its own baseline. The host withheld four times as much CPU time in the third.

| Figure | Runs | Target |
| --- | --- | --- |
| Lag from a block's time, p99 / maximum, ms | 339 / 407, 384 / 473, 607 / 718 | 1,000: met |
| Market's p99 without / with the feed, ms | 58 / 73, 57 / 76, 104 / 103 | A fifth more: missed in two runs, by 26% and 35% |
| Nodes' CPU time per message without / with, µs | 328 / 342, 333 / 351, 305 / 329 | |
| Backfill of 800,000 results of 200,000 processes from their spawns, after the load, per second | 215,000, 276,000, 266,000 | 180,000: met |

TypeScript backfilled 340,099 results of 40,000 processes at 17,800/s, with 45 µs of CPU time each. That is one run of `sdk/typescript/bench/feed.ts`, on a machine at a load average of 150.

The feed adds only 5% to the nodes' CPU time, but all 40 requests of a round started together, ten times a second. Two changes followed: a following
feed spreads its requests over the round, and a lane's thread looks up 256 entries in one step instead of 512. They were measured together, on `50e2c65`, in three
alternating pairs. The host withheld ten times as much CPU time in the first pair as in the second.

| Figure | Runs | Target |
| --- | --- | --- |
| Lag, p99 / maximum, ms | 490 / 580, 607 / 693, 381 / 438 | Met |
| Market's p99 without / with the feed, ms | 66.6 / 77.4, 46.3 / 51.2, 38.5 / 44.5 | Met: 16%, 11% and 16% more |
| Backfill per second | 202,000, 261,000, 271,000 | Met |

A backfill takes about 40 µs of CPU time per result. Over half is in the pool of reads, mostly storage nodes that decode and hash blocks: each shard's two units read the same blocks, often from
different replicas. Execution on both units takes 6 µs. A lane of 40 shards has 80 such readers, which has not been measured. One request for all shards that a unit serves would divide that.

## The resulting budgets

Readers pull, so a slow one only falls behind, and units keep nothing for it. They serve the last five seconds from memory, and replay older slots.
A unit builds eight pages per lane at a time, each of at most 2 MiB and one result. It keeps the replayed states for 10 s, in at most an eighth
of its budget for states, so that the next page continues from them. A page that is not built in 20 s is refused as overloaded, and a retry continues it:
the unit keeps the results of such pages for 10 minutes, in a sixteenth of that budget.

A Rust feed asks for 128 MiB of pages at a time and a gateway's for 16 MiB, in equal shares for the shards. A result above both its shard's share and
32 MiB divided by the network's shard count when its shard was added is fetched singly, at two round trips each.
Each round reads up to 256 blocks per lane and asks two units for each shard, ten times a second at the end of the feed.
