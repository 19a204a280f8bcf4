# Stalling machines at full size

## Questions that only separate machines answer

One machine can stop a process, but it has no host that withholds a core from the kernel and the tunnel too, and no 20 lanes with 100 replicas.

1. How long does a thread wait for a core on real hosts, how much do machines differ, and how fast does that change? The margins of a move depend on it. A quarter of the size suffices.
2. What breaks when a tenth of the machines fail under load, and at 300,000 messages/s with a hot process? A quarter first, so that there is time for fixes.
3. Do the moves cut the p99 of 1,000 nodes at 60,000 messages/s to a third of that of `e4fe83b4`, on the same machines? Only the full size has enough slow machines.
4. What do 300,000 and 600,000 messages/s, and the loss of a tenth of the machines, cost at full size?

The scripts are rehearsed on 16 machines of 2 cores.

## Method

The machines and tools are those of [the earlier series](time-at-full-size.md), with 16 generators and four auditors. Each run has a new network of 200,000 processes, and a timeout of 10 s. Every bid of every run settled.
Each of the three series at full size had other machines, and only runs of one series compare. All took 548 core-hours.

## Before the changes: `06452b5b`

| Size | Load | p50 / p99, ms | Audit |
| --- | --- | --- | --- |
| A quarter | 60,000/s for 45 s | 87 / 166 | Passed |
| A quarter | The same, with 6 of 50 machines cut off for 15 s | 95 / 228; worst second 598 | Passed |
| A quarter | 300,000/s for 30 s, with the hot process | 266 / 1,113 | Skipped |
| Full | 60,000/s, from second 5 to 30 | 178 / 494 | Skipped |
| Full | Then 300,000/s for 30 s, with the hot process | 399 / 1,863 | Skipped |
| Full | 60,000/s for 40 s, with 20 of 200 machines cut off for 15 s | 266 / 1,337; worst second 2,062 | Passed |

- **Real stalls are small.** A sleep of 4 ms ended 0.31 ms late on the median machine, 1.15 ms at the ninth decile, and 3.0 ms on the worst, as means of 30 s. At 2 ms a machine's round trip is 15 to 21 ms instead of 2.5.
  So the prototype's margin of 4 ms would never have moved anything. The means of 5 s wander by a factor of two or three. At 300,000/s the median was 0.43 ms, so a node's own load hardly raises it.
- **The rule for slow schedulers flapped.** Homes got their shard back after about 12 s while they still stalled: 18 moves in two runs.
- **A probe of `/ready` cost 40 cores,** through [lookups of every host](../bugs/monitoring-resolves-every-host.md). These runs include that cost. The later ones probe `/status`, so the control does not pay it.

## With the first moves: `071f98e7`

Unaudited, and without a control: 134 / 341 ms at 60,000/s for 60 s, and 277 / 527 ms at 300,000/s, from 15 of the 16 generators. A typical second's p99 was 170 to 250 ms.
One lane leader was 2 to 3 ms late from second 37, raised every bid's p99 to between 300 and 820 ms, and moved only at 44.7. The move itself did not show in the p99, so leaders now [move sooner](../decisions/stalling-nodes.md).

## The result: `20760e59` against `e4fe83b4`

Alternately on the same machines, whose hosts took 11 to 20% of their time. [runs-20760e59](runs-20760e59/) has the phases. Cells are p50 / p99 in ms, over the whole run.

| Load | `e4fe83b4` | `20760e59` | Target |
| --- | --- | --- | --- |
| 60,000/s for 35 s, audited | 169 / 392; 169 / 443; 218 / 548 | 158 / 438; 172 / 391; 163 / 397 | A third of the control's p99, 250 ms, and a p50 of twice the limit: **all missed** |
| 300,000/s for 30 s, with 15,000/s to one process; one run | 292 / 724, unaudited | 289 / 604, audited | 1 s: met, **but by the control too** |
| 600,000/s for 25 s, audited; one run | Not run | 585 / 2,015 | |
| 60,000/s, and `kill -9` of all nodes on 10 storage and 10 worker machines; one run, audited | Not run | 180 / 521; worst second 994 | |

**The moves have no proven gain here.** The median p99 fell by a tenth, which is within the control's range. These hosts were kinder than those on which `e4fe83b4` had 1,161 ms and 5.2 s.
The commit's tail was steadier: the slowest 1% of blocks waited 99 to 104 ms for their certificate, against 111 to 210. The killed machines' kernels stayed up, and the two roles were killed about 3 s apart.

### Where the time goes

The third run at 60,000/s. At its median round trip of 2.5 ms, the [limit](time-at-full-size.md#the-limit) is 52 ms.

| Phase | Times per bid | Mean, ms | Typical | Slowest 1% | Machines' means: half / 90% / last | Share of the mean |
| --- | --- | --- | --- | --- | --- | --- |
| **The bid, at the client** | | | **163**, 3.2 times the limit | **397** | | |
| The bid, at its scheduler | | 144 | 160 | 455 | 138 / 184 / 247 | 100% |
| An entry waits for its proposal | 10 | 2.6 | 1.5 | 23 | 2.4 / 4.0 / 9.7 | 18% |
| A proposal waits for its block | 10 | 2.1 | 1.3 | 4.9 | 1.6 / 1.7 / 37 | 15% |
| The first attestation waits for the second | 9 | 1.0 | 0.7 | 9.3 | 0.9 / 1.3 / 2.2 | 6% |
| The last block waits for its certificate | 1 | 48 | 45 | 99 | 48 / 52 / 58 | 33% |
| Of that: its push; the second signature; the cut's votes | | 9.7; 3.7; 14 | | | | |
| The network and its queues, as the remainder | 30 trips | 1.3 | | | | 28% |
| A round trip, measured apart | | 4.5 | 2.5 | 33 | 3.8 / 7.2 / 22 | |

| Time of the least busy 90% of the machines | Computing | Nodes' system calls | The tunnel, and other kernel work | Disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Lane leaders | 11% | 5% | 13% | 1% | 10% | 60% |
| Other storage nodes | 8% | 4% | 12% | 1% | 15% | 59% |
| Schedulers and units | 7% | 3% | 11% | 0% | 13% | 65% |

The last machines had lost 1.2 to 2.5 of their 4 cores. None of the eight slowest led a lane, but two ran an active scheduler.

### What stands in the way

| Limit | Measurement | Untried |
| --- | --- | --- |
| Stalls wander faster than roles move | In 35 s, 7 to 11 shards and 1 to 4 lanes moved. Each waits 2 to 3 s for evidence, and a bid visits ten schedulers. So some role is usually on a stalling machine. | Sending each hop through two schedulers or leaders, which changes the protocol |
| A scheduler's move costs its shard about 250 ms | One of 40 shards reaches about a fifth of the bids, so a few moves a minute are 1% of them. | A hand-over in which the successor loads the shard before the holder stops |
| Pacing | Proposals, blocks and the commit are two thirds of the mean, on machines that are 60% idle. Pushes and cuts are about 19 ms apart. | Shorter intervals at a low load |
| The generators stall too | Their hosts took 17%. The p50 of single generators ranged from 158 to 180 ms in one run. | |
| At 600,000/s, the storage machines | They were idle for 28%, with 2 to 3 threads waiting for a core, and a block waited 121 ms for its certificate. | |
