# Room in the storage tier

This entry has the runs on 1,000 nodes that judge the work together. Each change's own gain is in the entry of that change:

| Step | Entry |
| --- | --- |
| CPU time and link rates in the simulator | [Simulator](simulator.md#cpu-time-and-link-rates) |
| Only silence replaces a leader; planned moves; paced catch-up | [Generations](generations.md) |
| Credits; slow schedulers | [Credits](credits.md), [slow schedulers](slow-schedulers.md) |
| One signature per grant and push | [Chained proposals](chained-proposals.md) |
| Bytes on the wire and on disk; a follower's other costs | [Compact blocks](compact-blocks.md) |
| One thread per job; one path at every size | [Storage threads](storage-threads.md) |
| Slow handlers and cold processes | [Run-ahead](run-ahead.md) |

## Problem

On `e729916`, 400 schedulers put 1.4 messages into a proposal, and each of 100 storage nodes verified and applied all 44,000
proposals a second with 2.6 of its 4 cores. One thread held all lanes, and was busy 55% of the time on a follower, 75% on a lane
leader and 85% on the cut leader. Any extra work made leaders miss a fixed timeout, each replacement rolled all lanes back, and
the repeated work made more leaders late.

| `e729916`, 60,000 messages/s; one run each | Result in ms |
| --- | --- |
| Steady, p50 / p99 | 250 / 600; assignment p50 120 |
| Three regions | 760 / 1,640 |
| Twice the rate for 10 s: worst second's p99 | 9,869, and 1,890 after another 15 s |
| A tenth of the machines is killed; restarts | 2,552; 21,528 with twelve generations |
| The cut leader is killed; a lane leader is paused | 1,905; 760 |
| A region is cut off; returns | 30,642; 28,006 |

## What each cost was worth, and two trips or three

Switches changed the settings of `e729916` by wall clock, so one run compared phases of 10 s on the same machines. Several were
unsafe, and show only an upper bound. Cells list p50 / p99 in ms of every phase, without its first 2 s. In the second run the
schedulers of seven starved machines were killed one after another. Neither run was audited.

| Switch | First run | Second run | Assignment p50 |
| --- | --- | --- | --- |
| None | 250 / 615, 260 / 565, 237 / 744, 274 / 562, 270 / 529 | 215 / 694, 245 / 449, 219 / 418, 249 / 688 | 91 to 135 |
| Replicas verify no signature | 198 / 486, 191 / 475 | 178 / 384, 166 / 276 | 67 to 92 |
| Only lane leaders verify none | 216 / 445 | | 107 |
| Lane leaders do no work as replicas | 228 / 523; with faster pacing 270 / 563 | | 129; 150 |
| Blocks 1.5 ms apart instead of 3.5 | 258 / 813 | | 127 |
| No signatures; pushes and cuts 10 ms apart instead of 20 | 235 / 504 | 236 / 503 | 96 to 111 |
| Pushes and cuts at the same instants | | 239 / 458; without signatures 191 / 383 | 105; 73 |
| Two trips per hop: the scheduler sends straight to the committee | 157 / 479, 170 / 671, 196 / 505 | | 90 to 114 |
| Two trips, and no signatures | 148 / 578 | 123 / 246, 124 / 232, 123 / 267 | 58 to 110 |

Two trips gained a quarter at p50 and a tenth at p99. A prototype without admission, VM or retries took 84 / 132 ms with two
trips and 105 / 173 with three. **Three stay.** With two, a premise names a proposal that no leader has admitted, so every
scheduler's failure needs a rollback and any scheduler can force one. The switch had no defence against that, and left 34 and 163
bids unsettled in two runs. The bar for returning to it was a hop above 9 ms, and a hop now takes about 7.

## Runs during the work

The set-up is that of [Scale](../docs/scale.md). Each cell is one run without an audit, on newly allocated machines.

| | `6794a14` | `4006f76` |
| --- | --- | --- |
| Adds | Threads, chaining, compact blocks, credits, planned moves, run-ahead | Paced catch-up, aligned pushes, batched checks, less use of the page cache, earlier batching |
| Mean settlement at the schedulers | 128 ms | 124 ms |
| p50; p99 by second | Lost; 220 to 270 at one generator | 143; 180 to 255 |
| Block to certificate | 47 ms | 52 ms |
| Median follower | 2.24 cores | 2.05 cores |
| Twice the rate, p99 by second | 670 to 1,090 at one generator | Rising to 5,597 |
| A tenth is killed; restarts | Three rollbacks; none | One rollback and 2,450; none and 1,464 |
| Three regions: block to certificate in consecutive 5 s | 151, 147, 148 ms | 157, 249, 362 ms |
| A region returns | 18 s at one generator | 24 s |

- The clients' reports of the first column were lost: they exceeded the size limit of the copy from the machines, which were
  released before anyone looked. Only the end of one generator's output and the nodes' counters remain.
- **The second build was worse under pressure, and a stage histogram found the cause in minutes.** From a push to its application took
  2 to 4 ms on the median follower, but 100 ms on the cut leader at twice the rate, 173 ms in three regions and 1,336 ms when a region
  returned, with a core idle. Batched checks allowed three tasks of 64 kB, and started the next only in a round of the machine.
  On the cut leader, whose thread also takes 5,600 votes a second, that window carried about 24 MB/s: the load itself.
- In the same run the hot process's scheduler saturated its thread at 6,000 messages/s, and was then moved as slow, to a slower one.
- The split of the storage machine made 1% of the simulator's seeds lose liveness: a restarted node no longer published the registry that it
  had replayed. The 16 seeds of the test suite missed it, and 4,700 on twelve machines found it 42 times.
- Loads that start at a tentative block made storage serve uncertified entries, which the oracle caught in 2% of the seeds. The first
  reaction was to teach the oracle that case. That was reverted, and storage now serves only certified entries.

## Final runs

[Scale](../docs/scale.md) has the figures of `4d126dd`. The previous release ran for 20 s on the same machines, without an audit.

| 60,000 messages/s | Previous release | `4d126dd` | Target |
| --- | --- | --- | --- |
| Settlement p50 / p99, ms | 243 / 616 | 154 / 439 over 30 s; 140 / 290 over 10 s | 160 / 260: **p99 missed** |
| Assignment p50, ms | 106 | 62; 54 | 65 |
| Median follower, cores | 2.41 | 1.99 | 1.5: **missed** |
| Received by it, MB/s | 29 | 23 | |

![Settlement p99 by second](storage-capacity.svg)

| Run | Events, by second |
| --- | --- |
| Faults | 32: the cut leader is killed. 42: a lane leader is paused. 52 and 56: the hot scheduler is killed and restarts. 62: a lane leader is starved. 80 and 95: a tenth is killed and restarts. |
| Twice the rate | From 5 |
| Three times the rate | From 10 to 20 |
| Three regions, bids of the two that stay | 22.6: one is cut off. 37.6: it returns. |

| Miss | Stages and profile | Attempts |
| --- | --- | --- |
| Steady p99 | In the 30 s run several workers lost over a core to their hosts, one of them in the hot process's committee. Its last 10 s had 149 / 300, and its quietest seconds 210 to 230. That the steal time causes the tail is an inference. | Moving shards off slow schedulers; pushes aligned with cuts, which gained nothing and was removed |
| 1.5 cores | Block checks 0.72 cores, background work 0.17, connections 0.17, cuts 0.12, kernel and tunnel about 0.8 | Chained proposals; batched checks; less use of the page cache |
| 300 bytes | 370 at 60,000 messages/s and 305 at 120,000. Signatures and client keys alone are 176. | The compact encoding; a dictionary per segment |
| Twice the rate | A certificate takes 70 to 230 ms, and the hot scheduler's inbox 11 ms. A follower's profile: block checks 19%, cuts 11%, tunnel 10%, background 6%, requests 5%, idle 23%. | Credits with earlier batching; a wider window for checks, from 5.6 to 1.2 s |
| Three times the rate | Normal after 5 s instead of 3. Lane leaders use 3.2 cores, a push waits 37 to 53 ms on leaders, and a certificate takes 146 ms. Submissions wait at the schedulers, for 121 ms on average and seconds at p99, while credits are reduced. | The same |
| A tenth restarts | 1,951 ms for one second, with no rollback; one block was discarded as a conflicting tail. In those 5 s a certificate takes 55 ms instead of 44, 40 grants are offered to their home schedulers, and units recover 234 shards by replaying 1.1 million slots. Which of these causes the tail is not established. | Paced catch-up; returns that are prepared before they take effect |
| Three regions | The cut leader's inbox waits 12 ms and a push 44 ms, so a certificate takes 190 to 340 ms. After a return a push waits 530 ms, while that node also serves reads with 0.65 cores. | Paced catch-up; the wider window for checks |

- Not tried: a thread of its own for the votes on cuts, and keeping a returning region's reads away from the cut leader.
- One rollback occurred during an idle start-up, for a leader that sent no reports.
- These runs let an unprepared return wait 300 s. That left a unit suspended in 35 of 10,639 seeds, so the limit is 30 s again.
