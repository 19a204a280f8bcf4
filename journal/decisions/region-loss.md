# The loss and return of a region

## Problem

On 1,000 nodes, the loss of one region of three delayed the other two's bids by 7.8 s, and its return by 5.9 s ([storage capacity](storage-capacity.md)). The targets
are 2.5 and 2 s.

## The first trace

`disturb isolate-region --region R --duration S --waits --log info` has 36 storage nodes, 10 lanes and round trips of 60, 80 and 140 ms. Each figure is one run of seed 1.
The p99 is 0.5 to 0.8 s while the region is away. The three seconds before the fault are not warm, which may inflate the figures of the loss.

| Worst second's p99, ms | Region 1, with the control lane's leader | Region 2 |
| --- | --- | --- |
| Loss, in runs of 15 and 6 s | 3,353; 3,473 | 2,462; 2,463 |
| Return after 15 s; after 6 s | 1,787; 1,011 | 3,570; 2,229 |

### The loss

| Seconds after the fault | Region 1 | Region 2 |
| --- | --- | --- |
| A generation replaces the lost lane leaders | 0.51 | 0.53 |
| The control lane has a leader | 0.69 | It keeps its leader. |
| The suspension of the region's units is certified | 1.58 | 0.86 |
| The first substitute scheduler has its grant | 1.72 | 1.02 |

- A new lane leader offers no shard until that suspension moves the lane to its fallback site.
- A new control leader counts each unit's 750 ms of silence from its election, so the two timeouts add up. That is the difference between the columns.
- The slowest cascades then wait another 0.6 to 1.4 s for a result that was sent to a lost scheduler.

### The return

After 6 s without region 2, one lane leader was 0.5 s late under the returning backlog. Its planned move stopped all lanes for 0.74 s.

## What was wrong with that trace

- **The simulated client did not follow holders.** It retried after 720 ms, never watched a new holder, and asked random replicas for the status, of which only validators know the holders. The client library does all three.
  Most waits "for a result that was sent to a lost scheduler" were of that kind. `follow_holders` corrects the model, which is no gain of the product: 4,317 ms became 3,992 in the run below.
- Connections take 5 s to open, and the fault came after 3.
- **The region never returned.** Its storage nodes stayed 5 s behind for 20 s, so its units stayed suspended, and "the return" measured only the burst of its clients. A node that catches up decodes and verifies every lane, also the
  opaque ones, one answer per lane at a time. At the full cost that barely exceeds the load. That delays no bid and is not changed. The runs below have `--cost-factor 0.4`, with which the units return after 7 to 12 s.
- The simulator's archive lets premises expire after 63 blocks instead of 65,535, which a commit across regions outlasts. `disturb` now uses the real age.

## Remedies

`disturb isolate-region --storage-count 15 --lane-count 6 --rate 400 --process-count 400 --before 7 --duration 7 --after 20 --cost-factor 0.4`, with validators. A temporary switch turned off one change at a time.
Figures are the worst second's p99 in ms, of one run each. It is about 770 before the fault.

| Change | Case | Without | With |
| --- | --- | --- | --- |
| All of them | Region 1 is lost, with the control lane's leader | 3,992 | 2,203 |
| A new control leader counts its predecessor's site's silence from the last message or probe of that site's storage nodes. | The same | 2,827 | 2,203 |
| Units avoid a lost site's validators, and give up their requests to them. While a lane stood still they had left each working validator as stalled, so the lost ones were next, at 1 s each. | The same | 3,187 | 2,203 |
| Results that went to a lost site are resent for 2.5 s instead of 0.75. | The same | 2,288 | 2,203 |
| Units poll a lane that has changed its site more often. It matters only where polls are 500 ms apart, as on 1,000 nodes, which this network does not show. | The same | 2,210 | 2,203 |
| A new cut leader counts the silence likewise. It waited 0.46 s for the lost lane leaders, unless they failed before it had measured a commit. | Region 0 is lost, with the cut leader; seeds 1 to 3, with the archive | 3,551; 3,014; 3,093 | 3,000; 2,891; 3,093 |
| The leaders follow the returning units at once instead of after 3 s. | Region 0 returns | 1,895 | 1,933 |
| Schedulers return after the leader instead of before it. | The same | 1,566 | 1,933 |
| The last two together | The same | 1,588 | 1,933 |

**The last two lose in the simulator,** because their pauses now meet the same cascades. They are for two waits that real nodes showed, with `scripts/measure-regions.py` and 6,000 messages/s. For the 3 to 6 s in which a lane's leader
stayed in the fallback site, each of its hops crossed sites twice, and p99 was 1.4 to 2.3 s instead of 0.9. And a grant from that leader took 0.3 to 1.1 s, since its state crossed a link that starts slowly. The simulator's states are tiny.

A first version moved the leaders as soon as any could follow. The rest followed 0.2 s later, and the two pauses gave 2,088 ms.

| With the archive | Lost | Returns |
| --- | --- | --- |
| Region 1, seed 2 | 2,080 | 1,633 |
| Region 2, seed 2 | 1,913 | 1,727 |
| Region 0, seeds 1 to 3 | 3,000; 2,891; 3,093: **missed** | 1,998; 1,952; 1,838 |

Region 0 has the cut leader and the client, and the other two are 140 ms apart, so p99 is 1.05 s while it is away. The election takes 0.78 s. Then a lane needs three commits of 0.16 to 0.32 s in a row: the generation, the successors of its
grants, and the substitutes' grants. Not tried: putting the last two into one commit, which changes a [safety rule](../../docs/spec/storage-rules.md#validators) of validators.

## Real nodes

`scripts/measure-regions.py BINARY --rate 12000 --seconds 10 22 44` at `1f671c87` on an idle 32-core machine: 33 nodes with validators and the archive, and a generator in each region. The kernel had no `netem`, so the script delays the packets itself.
One run each; every bid settled, and the audits passed. p99 was 0.8 to 0.9 s before the fault. The last release was not measured this way.

| Worst second of the other two regions, ms | Lost | Returns |
| --- | --- | --- |
| Region 2 | 1,720 | 1,705 |
| Region 0, with the leaders of the cuts and of the control lane | 2,856: **missed** | 2,414: **missed** |
| Region 2 before the changes, at 6,000 messages/s on a machine with a load average of 50 | 2,435 | 2,277, and above 1,250 for 7 s |

The return now costs two seconds of bids. The second run's last grant was active 1.85 s after the loss, as in the simulator. Its return had the cut leader 60 to 140 ms from the others, so the move and the grants again took three slow commits.
The two changes of the return were not separated on real nodes.

## Separate machines

`86881ea2` on 57 machines: 25 storage nodes, 100 schedulers, 125 units, 6 lanes and the default 12 shards, with 200,000 processes and 30,000 messages/s. `archive_delay_seconds` was 5. One run, in which each
region in turn was cut off for 15 s. The p99 was 1.0 s between the faults. The audit passed, and 106 of 375,000 bids timed out after 40 s.

| Region | Age at its loss | Worst second of the other two: lost | Returns |
| --- | --- | --- | --- |
| 0, with both leaders | 17 s | 5.3 s | 2.4 s |
| 1, with both leaders | 62 s | 12.4 s | 6.3 s |
| 2 | 107 s | **31.5 s** | Hidden by the loss |

**All miss their targets, and the cost grows with the network's age.** The new generation, the suspensions and the offers took at most 2.7 s, so the changes above work. The rest is the substitutes' loads.
In the third loss they recovered 97,000 processes, then loaded only about 1,000 per second, while the storage nodes' read threads rose from 0.6 to between 7 and 14 cores.
That is about 10 ms of CPU time per load. Most processes have no checkpoint, and their old slots were probably in deleted blocks, which are read through the archive. The counters do not prove that.

Two defaults meet here, and neither was tested with the other: [few large shards](forwarders.md) put 17,000 processes on one committee, and deletion makes their logs expensive to read. The runs on one machine had
few processes and a short history. Untried: a checkpoint for every process before its blocks are deleted; one pass over a shard's blocks for all its loads; standby units that keep states.
[Loads from deleted blocks](archived-loads.md) has the cause and the remedy.

## A bug found on the way

A unit that restarted without a cached registry learned of its site from that site's lagging replica, while it already waited for that replica's version. So it asked no
other site, and recovered seven shards whose committees it had left. It now repeats the wait.
