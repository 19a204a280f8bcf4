# Schedulers and compute units that stall

## Problem

A cascade visits ten schedulers and committees. At full size a few hosts withhold half of their CPU time, in stalls of milliseconds, and
the worst scheduler's bids took 413 ms against 141. The [rule for slow schedulers](slow-schedulers.md) had three gaps there:

- It judges heartbeats that are 50 ms apart, and discards each second in which one commit was late.
- It chose the successor blindly.
- It returned the shard after 14 s, whatever the home's state. That made 18 moves in 100 s, mostly of the same five homes.

## Schedulers

A node's own wakeup latency is one more input to that rule's score, so the trial, the quota and the doubling exclusion also bound these
moves. A home or holder reports it only while it is high. The leader then probes up to eight successors, four times a second, so a healthy
network has no further packet.

| Question | Answer |
| --- | --- |
| Compared with what? | The best successor that answers, is in the same site, and is at most 3 ms farther. On one busy machine all are alike, and nothing moves. |
| Who succeeds? | One beside which the holder is stalling; then an idle one; then the one with the least latency. |
| When does a shard return? | Not while the home stalls, also under a new lane leader. From a successor without another shard, only when it has no traffic, or after 5 minutes. At full size a new lane leader returned one, which left again 9 s later, so the home now tells it. |
| And if commits are late? | Reports count unless they were late for over half of that second. A move waits for a commit. |
| A hot scheduler? | It needs twice the latency, because its own threads compete for its cores. |
| A scheduler that lies? | A high report only costs it its shards. A low one can attract a shard, and the leader's own measurements still judge it. |
| Is a displaced home ready? | Yes, if the leader tells it that only speed keeps its shards away. It would otherwise block rolling restarts for as long as its host stalls. |

The variants were replayed on recordings of a 4 ms sleep's lateness, by second, on the 100 workers' machines of one run at full size: 70 s,
40 shards, eight idle successors per lane, ten random placements. The replay has no feedback from a move to the lateness.

| Rule | Moves in the first 20 s; then per 30 s | Holders' mean lateness; the worst one's, ms | Holders above 1.5 ms |
| --- | --- | --- | --- |
| No moves | 0; 0 | 0.53; 2.42 | 2.9 |
| Three seconds against the best successor, and a return once the home is calm | 12.8; 21.7 | 0.32; 1.47 | 0.64 |
| **The same without returns** | 11.9; 7.1 | 0.28; 1.21 | 0.38 |
| And successors by their peak of 4 s | 11.7; 7.5 | 0.29; 1.23 | 0.39 |
| Against the median successor, without returns | 7.3; 5.7 | 0.34; 1.60 | 0.85 |
| A cumulative sum against the best successor, without returns | 4.4; 5.9 | 0.37; 1.77 | 1.19 |

**Wrong guess: it suffices to hold a return back while the home stalls.** Stalls wander, so the returns tripled the moves and made the
result worse. A move stops one shard for a commit and the transfer of its state. At 0.2 s and seven moves in 30 s, that reaches about 1% of
the bids by arithmetic, so more moves would themselves set the p99.

## Compute units

**One stalling member costs nothing.** All three execute, attest, and send payloads and results, and two suffice. No change was needed.

With two, each hop waits for the earlier of them. The control lane's leader then suspends the fewest units that give each committee a threshold
without stalls, by the search that it uses for failed units, and through the usual [preparation](hand-overs.md). That search also passes over stalling substitutes.

- A unit is compared with the median unit, and with the best member of its committee, which has the same work. So load marks none.
- It needs twice the latency that moves a scheduler, for 3 s, because its substitute has to load the states.
- It stays out for 60 s, doubling, and while it stalls. It returns at once if a committee needs it. At first only an urgent change did that, and an
  independent model tester found an outage of 30 s: with half of the workers silent the leader makes none, and the planned change withheld the unit.
- At most a quarter of the units are out, and no lane or membership leaves its site for this.

## Measurements

Simulator, 500 messages/s, seed 1; p99 in ms, which is normally 18. The stalls last 15 of 30 ms, or 60 of 100.

| Stalling | Until the move: short; long stalls | The second of the move | Afterwards |
| --- | --- | --- | --- |
| One scheduler | 39 to 50; 90 to 93 | Up to 108, in the second to fourth | 17 to 19 |
| It, and three of its four idle successors | 46 to 54 | 95 | 18, after one move |
| One unit | 18; 18 | No move | 18 |
| Two members of a committee | 26 to 38; 56 to 67 | Up to 79, in the fifth or sixth | 18 to 19 |

Stalls that visit all workers for 1 s each moved nothing in 60 s. Stalls that jump to the current holder and members every 3 or 8 s caused
2 or 4 moves of the shard, and two suspensions.

In a first version the reports blocked returns and chose successors, but by mistake raised no score. Those two patterns still moved, about as soon, so
the heartbeats' gaps already show them. **The reports' own gain is finer stalls,** such as 7 of 14 ms with a wakeup latency of 1.3 ms, which moved nothing
in 15 s before. Real hosts are of that kind.

On real processes, `bench market` ran at 10,000 or 5,000 messages/s without fsyncs, with unoptimized builds, on ten cores of a machine with a load average
above 100. The normal p99 varied from 77 to 302 ms between runs, so these only show that nothing large remains. Each figure is one run's p99 from 5 s on, over that before.

| Stalling | 5 storage nodes: short; long stalls | 11 storage nodes |
| --- | --- | --- |
| A scheduler | 0.95; 1.21 | 1.20; 1.64, and then 1.14, 0.77 and 1.07 with one move each, after 2.6 to 3.1 s |
| A unit | 0.72; 1.26 | 1.08; 1.15 |

The run with 1.64 rose only 10 s after the stalls began, and its logs were not kept. The earlier rule also had 0.9 to 1.2 in two such runs, which end
before its return to the home.

One run at full size and 60,000 messages/s, with the changes to storage nodes too, had 4 moves in 60 s instead of 18 in 100 s. Each cost about 250 ms in its second.

## What stands in the way

- A committee whose three members all stall looks like a busy one, and stays.
- A lane with fewer than eight holders moves one of them per 14 s.
- A suspended unit makes the status `degraded`, and holds up a rolling restart of the units.
