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
| The cut leader's thread; lagging replicas | [Commits under pressure](commit-pressure.md) |
| Results through a hand-over; the hot scheduler's packets | [Scheduler hand-overs](scheduler-handovers.md), [hot scheduler](hot-scheduler.md) |
| Polls; returning compute units | [Delivery polls](delivery-polls.md), [hand-overs](hand-overs.md) |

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

The set-up is that of [Scale](../measurements/earlier-figures.md#scale). Each cell is one run without an audit, on newly allocated machines.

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

## Runs of `4d126dd`

The previous release ran for 20 s on the same machines, without an audit.

| 60,000 messages/s | Previous release | `4d126dd` | Target |
| --- | --- | --- | --- |
| Settlement p50 / p99, ms | 243 / 616 | 154 / 439 over 30 s; 140 / 290 over 10 s | 160 / 260: **p99 missed** |
| Assignment p50, ms | 106 | 62; 54 | 65 |
| Median follower, cores | 2.41 | 1.99 | 1.5: **missed** |
| Received by it, MB/s | 29 | 23 | |

![Settlement p99 by second](../measurements/storage-capacity.svg)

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

## After the work on tails

Each column is one series on newly allocated machines, in ms: p50 / p99 for a load, and the worst second's p99 for an event. `f297a2f` was not audited.
[runs-449228b](../measurements/runs-449228b/) has the merged reports of the last.

| Row | `4d126dd` | `f297a2f` | `449228b` | Target |
| --- | --- | --- | --- | --- |
| 60,000/s; assignment p50 | 154 / 439; 62 | 138 / 1,236; 52, with two starved machines | 151 / 251; 52 | 160 / 260; 65: met |
| Three regions | 774 / 1,509 | 694 / 1,200 | 654 / 1,036 | 700 / 1,200: met |
| Twice the rate, 60 s | 312 / 1,226 | 270 / 666 for 15 s | 216 / 1,915; 221 / 725 for 15 s | 450: **missed** |
| Three times the rate: normal after | 5 s | | 4 s, 5 s | 3 s: **missed** |
| Median follower | 1.99 cores, 370 B | 1.99 cores | 1.84 cores, 346 B | 1.5, 300: **missed** |
| First seconds | | 1,773 | 257 | 400: met |
| 0.1% loss; a starved lane leader | Not run; 469 | | 252; 244 | 400: met |
| Cut leader killed; paused | 475 | | 325; 706 | 800: met |
| Lane leader killed; paused | Not run; 1,027 | Not run; 583 | 375; 798 | 800: met |
| Hot scheduler killed; paused | 1,935 | 500 | 1,051; 805 | 800: **missed** |
| A tenth is killed | 2,670 | 1,320, without a leader | 1,616 | 2,000: met |
| It restarts | 1,951 | 395 | 446 | 1.5 times normal, 376: **missed** |
| A region is cut off | 8,995 | 8,183 | 7,811 | 3,500: **missed** |
| It returns | 22,400 | 6,682 | 5,903 | Normal: **missed** |
| Power loss: normal after the restart | | | 22 s | 10 s: **missed** |

![Settlement p99 by second](../measurements/storage-capacity-failures.svg)

| Run | Events, by second |
| --- | --- |
| Faults | The hot scheduler is killed at 25 and paused at 34, the cut leader at 42 and 50, and lane leaders at 58 and 66; each returns 3 or 4 s later. 74: a lane leader is starved. 86 and 101: a tenth is killed and restarts. 110 to 119: packet loss. 125 and 129: power loss and restart. |
| Overload | Twice the rate from 10 to 70, and three times from 75 to 85 |
| Three regions, bids of the two that stay | About 21: one is cut off. About 36: it returns. |

| Miss | Counters | Attempts |
| --- | --- | --- |
| Twice the rate | Storage is no longer the limit: a certificate takes 40 to 44 ms, and a follower's profile is 39% idle, 29% block checks and 7% background work. Of 1,520 to 1,560 settlements/s above 0.5 s, 97 to 98% start at the hot scheduler's machine. It uses 3.5 of 4 cores, steal included, receives 17,400 packets/s, and its inbox waits 31 to 50 ms. Over 60 s that is worse than `4d126dd`. A likely reason is that quicker commits no longer make the lanes batch, but the machines differ too. | Credits with earlier batching; other schedulers batch its results |
| Three times the rate | The same machine assigns 6,000 of the 9,000 messages/s that are offered to it, and its inbox waits 79 ms. The backlog of 10 s takes 4 to 5 s to drain. | The same; admission that recovers within a few commits |
| Follower | Block checks 0.76 cores, background work 0.18, connections 0.18, kernel and tunnel about 0.7. Signatures and client keys alone are 176 bytes. | Chained proposals; batched checks; the compact encoding; appends on workers, which gained nothing |
| A tenth restarts | One second, without a rollback. A returning replica discarded one conflicting tail block. In those 5 s, 40 grants return to their homes, and 267 of 24,900 settlements exceed 250 ms, against 3 before. All 75 deliveries that wait over 50 ms for their second attestation are at the restarted schedulers, and 415 messages wait over 100 ms for a receipt at the others, against 14. A certificate takes 44 ms instead of 39. | Paced catch-up; returning units that load nothing for lost seats; results that follow a returning grant |
| Hot scheduler killed | The same event cost 500 and 1,051 in two runs. The difference is not traced. | Results that are resent; polls of all lanes every 100 ms |
| A region is cut off | One generation starts, and the substitutes have their shards and grants 1.3 s after it. Assignments resume then. But the hot process's committee was in that region, and both substitutes whose counters were read restored its checkpoint only in the next 5 s interval. Two of three object holders share the lost site, and a unit that had no holder in its own site asked them in turn, with a timeout of 3 s each. That last step is from the code. | Offers without a grace period; clients that do not search the lost site. Since these runs a substitute asks the holders' main site last, which is **not measured** on real machines. |
| It returns | The isolated clients' backlog arrives at once: 94,000 messages/s are assigned, 27,000 are misrouted, and the mean time from the first attestation to the quorum rises from 1 to 11 ms. A certificate stays at 145 ms. | Appends on workers; units that stay idle until their site has caught up |
| Power loss | The gate and the election end 4 s after the restart. Units then replay 13 million slots in 350,000 loads, while the median storage node uses 2.9 to 3.3 cores, mostly in 15 s. | Batched replays of short logs; an index of unsealed entries; snapshots that are imported in parallel |

- The audit of the overload run was ended by the script's time limit, with the first generator's report. A shorter run of both loads was then audited.
- Not run: the highest rate with 2 million processes.
