# From one machine to 1,000 nodes

[The last section](#the-figures-of-release-010) has the machines and the final figures. Every comparison here is one
run per side, not three, on hosts whose noise alone moved p50 by about a factor of two. Packet counts
are more reliable than latencies.

The first run at 1,000 nodes and 60,000 messages/s had a settlement p50 of 2.4 s and left 1.7% of
bids unsettled after 10 s. Together the changes gave about 0.6 s and none in runs of up to 25 s.

## Changes

| Change | Evidence | Gain |
| --- | --- | --- |
| Pace blocks by 30% of the commit latency | Four blocks 250 µs apart fill the pipeline long before a 2 ms round trip ends | Alone, at 400 nodes with five replicas: settlement p50 214 to 193 ms, assignment 24 to 20 ms |
| [Relay tree](../decisions/relay-tree.md) | Leaders sent 104 MB/s | Alone: 19 MB/s; commit 46 to 36 ms |
| 20 ms between wide blocks instead of 10 | Leaders managed only 55 blocks/s | Commit 59 to 29 ms, together with the next two rows |
| Clients wait 16 assignment latencies before they fetch results | Fetches after a fixed 150 ms added to the overload | Packets per generator 9,600 to 3,500/s |
| Channel windows grow with the poll interval, and a full window polls within 40 ms | Bids stuck at 11 of 12 messages: 192 messages per poll was less than the hot auction sends | Unsettled bids 1.7 to 2.2% before, none after; not isolated |
| Schedulers hold results until a leaf of a cascade arrives | One packet per result and committee member | Not isolated. It can delay a reordered result by 50 ms. |
| Receipts carry a proof only for client messages | 11 of 12 messages need none, and it holds 3.4 kB of votes | Not isolated |
| Clients poll a leader only for unassigned or stalled messages | Every cascade took longer than the 20 ms threshold | Not isolated |

A bug in the generator also surfaced: two clock reads made start times differ by a microsecond
between generators, and process ids depend on that time, so a few bids went to unknown processes.

## What did not help

- Allocator settings. Zeroing new pages took 7% of a storage machine's time, but disabling huge pages
  and purging moved p50 only from 664 to 616 ms.
- At 100 nodes: one thread per pool, 2 ms between blocks, and result batches every 20 ms gave p50 of
  254, 174 and 158 ms against 110 ms. Host contention rose during the series, so this ranks nothing.
- 8 ms between a scheduler's proposals instead of 1 ms: commit 29 to 22 ms, p50 664 to 606 ms. It is
  not adopted, since a constant that large would cost the standard cluster more.

## The collapse of the first long run

I tuned on 14 s runs with 20,000 processes, and they hid the main fault. In the 180 s run with 200,000
processes, settlement p50 was 1.2 s and 10.5% of the bids were unsettled after 60 s. A few leaders fell behind within seconds, refused up to 79 proposals/s and failed over
healthy schedulers. Each failover adds a snapshot and resends, so those lanes stayed overloaded. My
reading of the counters, not confirmed by an experiment, is that heartbeats and proposals waited in
the leader's own queue until they counted as missing or too old. The plan was:

1. Stop grant timeouts while the leader's queue is behind. They now [stretch](../decisions/recovery.md#leaders-that-are-behind).
2. Space proposals by the receipt latency, so that a hot scheduler costs its leader fewer signatures.
3. Give the hottest shards a lane of their own, and shed client load by lane latency.
4. Speculative cascades. Without them, ten hops of 30 ms cannot meet 250 ms on this network.

That build also ran the failures at half load, without killing the hot scheduler: p99 was normal 7 s after a tenth
of each role died, and reached 1.6 s when they restarted.

## Second round

Steps 1, 2 and 4 were built, and clients' load is now [limited per lane](../decisions/overload.md). Hot shards have no lane of their own.
The raw reports of these measurements were lost with the machine that held them, and so was a whole series of final runs. The figures
below come from commit messages and working notes, and are one run each on intermediate commits.

| Change | Own effect at 1,000 nodes | Kept |
| --- | --- | --- |
| [Datagrams](../decisions/datagrams.md), [direct votes and deferred followers](../decisions/relay-tree.md#second-design-direct-votes-and-deferred-followers) | See those entries | Yes |
| [Speculative cascades](../decisions/speculation.md), five replicas | Settlement p50 440 ms against 151 ms without | Off at this size |
| The same, 51 of 100 | The leaders were overloaded, and the run collapsed | Off at this size |
| Results pass through the lane leader, to save packets | p50 rose by 9 to 20% | No; removed in `aad2b60` |
| A slow leader of a wide lane resigns after 8 s instead of 2, in favour of a fast replica | Before, a burst made leaders on the best machines resign in favour of arbitrary ones | Yes |
| Smaller segments and caches with many lanes | Before, page faults took a third of a core | Yes |
| Followers [verify scheduler signatures](../decisions/trust-gaps.md) | A cost: 0.45 cores per storage node, and about 110 ms at p50 | Yes; a leader could otherwise forge entries |
| 25 ms between proposals instead of 13 | Commit 18 to 13 ms; p50 equal | Yes |

With these, five replicas gave p50 139 ms and p99 249 ms. I had expected speculation to close the gap of full replication,
since it removes the commit from a hop. But with 20 lanes nearly every proposal has premises in several other lanes and waits for the
slowest, and each leader verifies the 51 votes of all the others.

## Final run

On `3c8743b` the 180 s run no longer collapses: 900,000 bids settled, at p50 499 ms and p99 715 ms, and between seconds 28 and 178 there was
no election, failover or refused proposal. That is 3.8 times the 190 ms that ten serial commits of a bare prototype would take.
The run with five replicas failed to start, because copying the files took longer than the margin that my script left before
`--start-at`. No machine time remained to repeat it, the run with 2 million processes, or the smaller sizes.

Two findings are open:

- **Restarting a tenth of the nodes at full load is worse than killing them.** For the next 14 s, until the partition, over 1% of the
  bids took 10 to 33 s, although p50 stayed near 1 s. No counters were sampled in that run. My guess is that a returning unit gets
  its seats back before it has their states, so a committee with two such members has no threshold until one has caught up.
- A hop is 50 ms, of which pacing is 20. Aggregate signatures over proposals, or one vote for all lanes, would let the intervals shrink.

## The two replication settings

1,000 nodes at 60,000 messages/s; medians over machines. Both columns are from the first round's build, so that they compare.

| | Full, 20 lanes | Five replicas, 100 lanes |
| --- | --- | --- |
| Commit latency | 29 ms | 3.9 ms |
| Assignment and settlement p50 | 63 and 664 ms | 17 and 167 ms |
| Disk growth per storage node | About 19 MB/s | About 1 MB/s by arithmetic; 1.8 MB/s measured while log files were still being preallocated |
| Received and sent per storage node | 25 and 28 MB/s | 2.7 and 4.1 MB/s |
| Memory per storage node | 2.1 GB | 0.4 GB |
| Votes in a certificate | 3.4 kB | 0.2 kB |
| Failures that every lane survives | Any 49 | Any 2 |
| Ten random storage nodes fail | No lane stops | Each lane stops with probability 0.66%; at least one of 100 in about half of the cases |
| A random 60 to 40 split | The larger side serves every lane | The smaller side serves about 31% of the lanes |

Full replication stays the default, because only it stores an assignment on a majority of all
storage nodes.

## What breaks first at 10,000 nodes

On paper, for 4,000 schedulers, 5,000 compute units, 1,000 storage nodes and 600,000 messages/s:

1. **Full replication.** Each storage node would write 190 MB/s, or 16 TB per day, and need about ten
   cores. A 501-vote certificate has 33 kB and takes 11 ms to check. Pacing gives 218 ms per block.
2. **Connections**, with either setting. Any unit sends to any scheduler: 20 million connections that
   each carry a packet every 6 s, so keepalives rival the traffic and no batch exceeds one message.
   Deliveries would have to pass through a few nodes per lane.
3. **Confirmation polls.** With 1,000 lanes, nearly every delivery causes a poll of its own, which is
   about 2,000 or more per second and storage node. Lanes would have to push confirmations.
4. **The control lane.** Its leader would answer 36,000 heartbeats per second, about twice the packet
   rate that saturated a leader here, and it has 1,000 replicas under either setting.

Node and shard ids have 16 bits, which suffices.

## The figures of release 0.1.0

### Set-up

| Item | Value |
| --- | --- |
| Storage | 100 nodes, each on its own 4-core AMD EPYC virtual machine; a synchronous 4 KiB write takes 0.2 to 0.4 ms |
| Schedulers and compute units | 400 and 500, with 4 and 5 on each of 100 such machines |
| Load | `veract bench market` on 16 more machines; the audits and disputes ran on 8 cores |
| Round trip | 2 to 3 ms idle |
| Build | Release, at commit `3c8743b`, with `send_datagrams = true` |
| Rows marked † | An earlier build (`851c54e` plus the [first round of changes](#changes)), without datagrams or link-time optimization, and 20 or 21 generators at 1,000 nodes |

Traffic passes through user-space tunnels, which cost about 100 µs of a machine's CPU time per packet.
Hosts are shared, and their speed varies by a factor of two. Each figure is from one run. A p50 is the median
generator's and a p99 the worst generator's. Both include the first seconds, in which connections open.

```sh
veract network init inventory.toml --out network    # then start the nodes: see operations.md
veract bench market --network network/network.toml --processes 200000 --rate 60000 --duration 180 \
  --seed 1 --start-at UNIX_TIME --generator-count 16 --generator-index INDEX --json
```

### Results at 1,000 nodes

Every run below passed the audit. The two runs of `3c8743b` settled all 1,160,000 bids.

| Run | Target | Measured | Result |
| --- | --- | --- | --- |
| 51 of 100, 60,000 messages/s, 180 s | Settlement p99 250 ms; assignment p99 50 ms | 59,549 messages/s. Settlement p50 / p99 / p99.9: 499 / 715 / 1,434 ms. Assignment p50 / p99: 51 / 102 ms. | **Missed** |
| `replication_factor = 5`, 60,000 messages/s, 30 s † | Settlement p99 120 ms | p50 167 ms, p99 1.6 s; assignment p50 17 ms. A [later build](#second-round) had 139 and 249 ms. | **Missed** |
| 51 of 100, the hot scheduler and a tenth of each role killed at 60,000 messages/s | p99 normal within 10 s | p99 peaks at 9.7 s. It is 2.0 s after 10 s, and 1.5 s after 12 s. | **Missed** |
| Storage split 60 to 40, then 50 to 50, at that load | The majority continues; an even split refuses | Both do, with a slow tail: see below | Met |
| 51 of 100, a bid on the hot auction is disputed | Its cascade verifies in 5 s | 1.0, 2.0 and 2.0 s for three bids, after the load | Met |
| `replication_factor = 5`, 2 million processes, 600,000 messages/s, 8 s † | p99 250 ms | 248,000 messages/s at p99 17 s | **Missed** |

Full verification of the hot auction's 544,669 slots took 2.0 s, which is 270,000 slots/s. A network that has
just started spawns 200,000 processes in 4.6 s.

| In the 180 s run: median (worst) machine | Storage | Schedulers and compute units |
| --- | --- | --- |
| Cores in use; of those, in user mode | 2.2 (2.9); 1.1 | 1.6 (2.9); 0.8 |
| Received; sent, MB/s | 24 (25); 23 (62) | 3.0 (11); 1.9 (14) |
| Memory, GB | 1.3 (1.5) | 0.4 (0.5) |
| Disk growth, MB/s | 18 | None |

#### Failures

One 52 s run on a new network, whose machines also served the audit of the 180 s run. Each p50 and p99 is the
median generator's for the bids of one second. In the first four seconds, p99 was already 1.3 to 3.5 s.

| Second | Event | Effect |
| --- | --- | --- |
| 8 | SIGKILL for the hot scheduler and every tenth node of each role | p50 peaks at 2.1 s and is below 0.8 s from second 16, when the stalled bids also settle. |
| 22 | They restart. | p50 stays near 1 s or below, but **p99 rises to about 30 s**. The cause is not known. |
| 36 | Storage splits 60 to 40, with every preferred leader on the small side. | The small side certifies nothing. The majority continues within 2 s, at two thirds of its block rate; p50 is 1.5 to 3.2 s. |
| 46 | Storage splits 50 to 50. | No new block is certified. |
| 52 | The network heals. | Blocks resume within 2 s, and the backlog is gone after 14 s. The longest settlement took 42 s. |

### Causes of the misses

| Miss | Cause |
| --- | --- |
| Latency with 51 of 100 | A hop takes 50 ms. On average it waits 12 ms for a proposal, 8 ms for a block and 16 ms for the commit; the rest is three more trips and their checks. Every replica verifies and stores every proposal, so shorter intervals lengthen the commit. Speculation is [slower at this size](#second-round). |
| Recovery from losing a tenth | By arithmetic, 3% of the committees lose two members. Their shards wait 5 s for the suspension, and then for substitutes to load their states. |
| Latency with five replicas † | Ten hops take 80 ms on an idle network with this round trip. Batches hold about one message, so each message costs the schedulers and compute units 15 packets, and the hot auction's machines set the tail. |
| 600,000 messages/s † | The generators' machines were saturated, and those of schedulers and compute units had a median of 3.2 of 4 cores. Storage still committed in 5 ms. |

### Throughput

![Settled messages per second at three sizes](scale.svg)

Saturation has not been measured with cuts. `scripts/plot-scale.py` draws this from [scale.csv](scale.csv). Roles are 4 : 5 : 1 at each size, on
the same kind of machine. All rows but the fifth are of [an earlier build](#the-figures-of-release-010). A rate is the messages of a run
divided by the time until the last one settled. The fifth was sustained and is no maximum; the others are overloads.

| Nodes | Replication | Offered messages/s | Settled messages/s | Settlement p50 | Audit |
| --- | --- | --- | --- | --- | --- |
| 100 | Full | 90,000 for 5 s | 71,000 | 1.4 s | Passed |
| 100 | 5 | 90,000 for 5 s | 64,000 | 2.1 s | Passed |
| 300 | Full | 180,000 for 5 s | 51,000 | 6.1 s | Interrupted by the shutdown |
| 300 | 5 | 180,000 for 5 s | 99,000 | 3.6 s | Passed |
| 1,000 | Full | 60,000 for 180 s | 59,500 | 0.5 s | Passed |
| 1,000 | 5 | 600,000 for 8 s | 248,000 | 8.0 s | Passed |
