# Roles leave the storage nodes that stall

## Problem

Every cut waits for every lane leader and for the cut leader, and each vote waits for a supplier and a relay of each lane. So one host that withholds CPU time slowed every bid.
On one machine, a lane leader that was stopped for 15 of every 30 ms doubled or tripled the p99 and kept its lane. At full size, one machine in five is worth avoiding.

## The signal

| Option | Verdict |
| --- | --- |
| The age of a leader's reports, with a margin of 4 ms instead of 50 | An independent model tester's prototype. It moved a leader that stopped for 60 of 100 ms, but not for 15 of 30: reports are 50 ms apart. |
| The time from a push to its second signature | On paper only. It includes distance and the validators' own stalls, and says nothing about a successor, a relay or a scheduler. |
| The kernel's counters of stolen time and run queues | On paper only. They exist only on Linux, and miss a stopped process. |
| **The lateness of a thread that sleeps for 10 ms** | Built. The thread existed, with 25 ms. It is the same for all roles, and does not depend on distance. |

The **wakeup latency** is the mean over 2 s. A long delay is weighted with the wakeups that it has displaced, so stalls of 15 in 30 ms give 4 ms, and those of 60 in 100 ms give 18 ms.
The worst 250 ms are left out, so one pause counts for nothing, and the value falls within 0.75 s after the stalls end.

**Wrong guess: real hosts resemble the shorter pattern.** The first margin was 1.5 ms. On 200 real machines the lateness had a median of 0.3 ms, a 90th percentile of 1.15 and a maximum of 3,
and 2 ms already meant round trips of 15 to 21 ms instead of 2.5. The limit is now twice the reference plus 0.5 ms.

A node reports its own value. That only orders the nodes that all other rules rank equally, and only starts moves that void nothing.

## The rules

| Rule | Reason |
| --- | --- |
| A role moves when the integral of the excess, at most 0.75 ms, reaches 1.5 ms·s. | A move has a fixed cost. Severe stalls reach the sum in 2 s, and slight ones later. |
| The reference is the lower quartile of the other nodes' peaks, or of the other leaders' latencies. | Overload raises the latency of all leaders, and a shared machine that of all nodes. A median would move nothing when most leaders stall. |
| A node's peak halves every 3 s. A successor needs a peak far below the holder's latency. | A machine that stalls now and then is no better. |
| Lanes that have half of the sum move along. | They share the pause. |
| After a move that has not helped, the role stays for 20 s, doubling. | The role's own work may be the cause. |
| No lane moves for 4 s after a generation, doubling to 32 s. | Each move pauses all lanes. |
| A cut leader that leads a lane moves that first, and waits at most 1 s for it. | Its successor would start the lane's sum again. |
| Nodes with a peak far above the median, or above the holder's, are last to lead, relay or supply. | A free node attracts roles, and the one that has just lost its lane is free. |

A lane stays in its site, and the cut leader does not move to a node that is over 10 ms further from a majority. The control lane does not move for stalls, since no bid waits for it.
The second signature needed nothing: the first of four answers counts. Reads and fetches still ignore the signal. `scripts/mutations/stalls.toml` removes the main rules one by one.

## Measured

`6f556538` against `715d515e`, which adds only these rules, with the first sum of 4 ms·s. Optimized builds ran alternately, three times each, with real fsyncs and audits, at 8,000 messages/s.
Four clusters of two lanes shared an otherwise idle machine of 32 cores, with 8 each, so the normal p99 is high: 50 to 69 ms with 5 storage nodes, and 106 to 162 with 11.
Cells have the median second's p99 in ms, from 5 s after one node begins to stall, and its worst ratio to the p99 before.

| Storage nodes; stalls | Lane leader, before | After | Cut leader, before | After | Follower, after |
| --- | --- | --- | --- | --- | --- |
| 5; 60 of 100 ms | 235 to 277; 4.6 | **64 to 68; 1.26** | 69 to 71; 1.29 | 68 to 71; 1.21 | 69 to 70; 1.38 |
| 5; 15 of 30 ms | 117 to 135; 2.2 | **65 to 71; 1.16** | 71 to 72; 1.31 | 67 to 75; 1.19 | 67 to 79; 1.23 |
| 11; 60 of 100 ms | 346 to 398; 2.9 | **119 to 129; 1.12** | 135 to 147; 1.12 | 130 to 142; 1.27 | 129 to 143; 1.08 |
| 11; 15 of 30 ms | 199 to 205; 1.45 | **147 to 159; 1.18** | 133 to 142; 0.95 | 145 to 170; 1.05 | 148 to 151; 0.99 |

The gain is that of the lane leader's move. The cut leader met the target before, so this shows no gain from its transfer. These tiers have no relays, and the gain from choosing relays and suppliers was not measured apart.
The measuring thread wakes 100 times a second instead of 40. Its CPU time was not measured.

In the simulator, `steal_cpu lane-leaders followers` has 40 storage nodes and 8 lanes. With two seeds, the p99 was 93 to 166 ms in the first four seconds, the move included, and 69 to 70 ms afterwards, as without stalls.

**Wrong guess: a move is expensive at full size.** The first sum assumed a pause of some 100 ms. On 1,000 nodes at 60,000 messages/s, the stop and the appointment were 72 ms apart, and the p99 showed no cost.
But a leader at 2 to 3 ms had kept its lane for 8 s before that, with a p99 of 400 to 820 ms instead of 170 to 210. So the sum is now 1.5 ms·s.

## The real machines' traces

A model of these rules ran on the lateness that 100 storage machines recorded each second for a minute at 60,000 and 300,000 messages/s. It has 20 lanes of five validators, and starts with random leaders.
The figures are means of 30 placements, and the latencies those from second 20 on.

| Limit; sum; longest wait | Generations | Worst leader, ms | Mean leader, ms |
| --- | --- | --- | --- |
| No moves | 0 | 1.99 | 0.50 |
| 2 × reference + 0.5 ms; 4 ms·s; 32 s | 3.6 | 1.22 | 0.35 |
| A margin of 1 ms | 2.7 | 1.45 | 0.40 |
| A margin of 0.25 ms | 3.8 | 1.09 | 0.33 |
| A sum of 2 ms·s | 3.9 | 1.18 | 0.35 |
| A longest wait of 8 s | 3.9 | 1.15 | 0.34 |
| **A sum of 1.5 ms·s**, the present rule | 3.9 | 1.13 | 0.34 |
| That, and a longest wait of 8 s | 5.2 | 1.03 | 0.32 |

The wait of up to 32 s is the price of not following stalls that wander: a leader that begins to stall after several recent generations keeps its lane that long.

## What failed

- **The cut leader remembered the recent moves.** Stalls that wander also move the cut leader, which erased that memory: nine generations in 64 s. Every replica now notes when the generation changes.
- **The median alone marked the nodes to avoid.** An independent model tester let two of three replicas stall. The median then stalled too, so a lane returned to its preferred leader and left it again,
  15 times in 47 s, and under cuts a healthy lane went to a stalling node for balance. A successor is now also compared with the role's holder.
- **Only lane leaders showed the effect of the load.** With two lanes, two stalling hosts would have looked like an overload. The cut leader now counts too.
- **Two rules had separate memories.** A lane that was slow on every node moved for stalls, and again for poor service. Each move now counts as an attempt for both.
- **Eight more bytes in each header** broke a test whose links carry 250 kB/s: its p99 was 76 ms instead of 31 before its flood, and did not recover after it. The two values are now logarithms of one byte each. The test passes with that and with a concurrent change to the schedulers.
