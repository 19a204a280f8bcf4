# Roles leave the storage nodes that stall

## Problem

Every cut waits for every lane leader and for the cut leader, and each vote waits for a supplier and a relay of each lane. So one host that withholds CPU time slowed every bid.
On one machine, a lane leader that was stopped for 15 of every 30 ms tripled the p99 and kept its lane. At full size, one machine in five is worth avoiding.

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

| Rule | Reason | The test's result without it |
| --- | --- | --- |
| A role moves when the integral of the excess, at most 2 ms, reaches 4 ms·s. | A move has a fixed cost. Severe stalls reach the sum in 2 s, and 1.3 ms in 10 s. | |
| The reference is the lower quartile of the other nodes' peaks, or of the other leaders' latencies. | Overload raises the latency of all leaders, and a shared machine that of all nodes. A median would move nothing when most leaders stall. | |
| A node's peak halves every 3 s. A successor needs a peak far below the holder's latency. | A machine that stalls now and then is no better. | |
| Lanes that have half of the sum move along. | They share the pause. | |
| After a move that has not helped, the role stays for 20 s, doubling. | The role's own work may be the cause. | |
| No lane moves for 4 s after a generation, doubling to 32 s. | Each move pauses all lanes. | |
| A cut leader that leads a lane moves that first, and waits at most 1 s for it. | Its successor would start the lane's sum again. | |
| Nodes with a peak far above the median are last to lead, relay or supply. | A free node attracts roles, and the one that has just lost its lane is free. | |

A lane stays in its site, and the cut leader does not move to a node that is over 10 ms further from a majority. The control lane does not move for stalls, since no bid waits for it.
The second signature needed nothing: the first of four answers counts.

## The real machines' traces

A model of these rules ran on the lateness that 100 storage machines recorded each second for a minute at 60,000 and 300,000 messages/s. It has 20 lanes of five validators, and starts with random leaders.
The figures are means of 30 placements, and the latencies those from second 20 on.

| Limit; sum; longest wait | Generations | Worst leader, ms | Mean leader, ms |
| --- | --- | --- | --- |
| No moves | 0 | 1.99 | 0.50 |
| **2 × reference + 0.5 ms; 4 ms·s; 32 s** | 3.6 | 1.22 | 0.35 |
| A margin of 1 ms | 2.7 | 1.45 | 0.40 |
| A margin of 0.25 ms | 3.8 | 1.09 | 0.33 |
| A sum of 2 ms·s | 3.9 | 1.18 | 0.35 |
| A longest wait of 8 s | 3.9 | 1.15 | 0.34 |

## What failed

- **The cut leader remembered the recent moves.** Stalls that wander also move the cut leader, which erased that memory: nine generations in 64 s. Every replica now notes when the generation changes.
- **Two rules had separate memories.** A lane that was slow on every node moved for stalls, and again for poor service. Each move now counts as an attempt for both.
- **Eight more bytes in each header** broke a test whose links carry 250 kB/s: its p99 was 76 ms instead of 31 before its flood, and did not recover after it. The two values are now logarithms of one byte each.
