# Fewer blocks and pushes under load

## Problem

A block costs five packets to units, twenty signed packets from them, and their checks, whatever its size. Each of a lane's two schedulers proposes every 1.2 ms, at a phase of its own, so
most proposals had a block of their own. Likewise every push causes a cut, five syncs, and a certificate and a batch of results on every unit.

## Decisions

**A block waits up to 0.7 ms for the other busy scheduler.** One of two follows the other within 0.6 ms, so after one timeout the leader has found the short gap.

- A scheduler is busy by the counts that the credits already keep. It needs four entries per proposal, because the next proposal of a serial cascade depends on the very block that would wait.
- A silent scheduler stops being busy within 200 ms. The wait is far below the 10 ms from which a round trip counts against a scheduler.
- With more than two busy schedulers nothing waits. That case is not measured.

**Such a lane pushes every 5 ms instead of 3,** unless its hops wait for their commits. A cascade waits for one push, but pays for the CPU time of all at every hop.

## Results

The method is that of [the event loop](event-loop.md). Each row differs from its own reference in one setting.

| Change | CPU, µs | p50 / p99, ms |
| --- | --- | --- |
| Without the wait; with it | 234, 233; 225, 221 | 43 / 55, 41 / 55; 38 / 55, 37 / 60 |
| Pushes 3 ms apart; 5 ms | 229, 208, 210; 204, 197, 198 | 41 / 59, 36 / 49, 35 / 48; 38 / 53, 36 / 52, 37 / 52 |

The wait saves 5%, not the 11% of its prototype: the busy loop already merged some blocks. The pushes save 6% in the two calm pairs, and add 1 ms to the commit.

## Tried and not adopted

The commit "Add switches for experiments on a hop's timing" has these.

| Attempt | CPU, µs | p50 / p99, ms |
| --- | --- | --- |
| Reference for the next two rows | 214, 213 | 39 / 54, 41 / 55 |
| All schedulers propose at multiples of 1.2; 1.6; 2.0; 2.4 ms of the clock | 215; 202; 187; 169 | 40 / 54; 40 / 59; 45 / 57; 50 / 58 |
| Results and certificates 4 ms apart | 206 | 39 / 52 |
| Reference for the next two rows | 199, 194, 195 | 35 / 57, 34 / 49, 34 / 47 |
| Proposals 1.5 ms apart | 196, 187, 188 | 38 / 51, 37 / 47, 37 / 49 |
| A scheduler proposes once both lanes' deliveries have their quorums, or after 2 ms | 191, 193, 183 | 38 / 50, 38 / 54, 36 / 49 |
| Aligned pushes, for which the cut waits; independent ones | 220; 211 | 40 / 52; 37 / 46 |

We expected a single wave through all stages to remove every wait, at half the blocks. It did halve the CPU time, at 2.4 ms, but a hop then took two ticks. The work of a stage grows with its
batch, and a wave uses one stage at a time. With the quorums as its only clock, it took 171 µs and 52 / 64 ms. All these settings trade CPU time for latency at about the same rate, so the simplest stays.

No pacer became unnecessary. Those of results and certificates rarely bind at 400 cuts a second, but a lane with its own Raft log commits more often. That of blocks serves lanes with more schedulers.
