# Loads of many small processes

## Problem

Bids to thousands of auctions that no unit had loaded delayed unrelated bids by up to 2.2 s. The targets are a p99 of 100 ms for those, and 500 ms for the cold ones.
[Run-ahead](run-ahead.md) had since started loads before the certificate, but was measured only in the simulator. A restart of all nodes has the same loads.

On a loaded machine a unit's loads fell behind, although their replays were 5% of a profile. By the code, each load waited for round trips:

| Wait | Change |
| --- | --- |
| Each replay was a task on a worker, 32 at a time. | The request's task replays every log that needs at most 4 million fuel. Others keep their own task, in their owner's turn. |
| With more than 32 loads planned, each first asked storage for its owner, which waits for a commit. | A live load skips that while the next request can take all that wait. |
| A request for 128 logs could exceed the 2 MiB of one answer. The rest then read their logs one by one. | A request also ends at 4,096 slots. |

Replaying on the lane's thread would save one more wake-up, but a restart would then block the processes that are already loaded.

## Cold auctions

`veract bench market --processes 20000 --rate 20000 --duration 8 --cold-auctions 20000 --skip-audit`, at `14abd5d` on an idle 32-core VM. A switch turned the first two changes
off in alternate runs. The cold bids add 5,000 a second for 4 s.

| p99, ms | Without | With | Target |
| --- | --- | --- | --- |
| Cold bids | 51, 44, 42 | 45, 44, 43 | 500 |
| Unrelated bids, worst second; 28 to 32 before the cold ones | 53, 47, 45 | 47, 45, 50 | 100 |

**Both targets are met, and these changes gain nothing measurable there.** My guess that the round trips were the limit came from a machine with a load average of 60, where
each wake-up takes milliseconds. They stay because a restart loads under such pressure. In the unit's tests, 99 loads need no task of their own instead of 99 for each member.
Bids that all arrive within one second were not measured.

## A restart of all nodes

After 150 s at 60,000 messages/s, bids were normal 26 s after the restart, against a target of 10 s. That was not repeated with these changes.

A smaller case ran on a machine with a load average near 300, so only its CPU times count: 30,000 processes, restarted after 45 s at 20,000 messages/s. The units made 63,000 loads,
of which 366 restored a checkpoint, and replayed 1.7 million slots. In the first 5 s storage used 16 to 20 s of CPU time, and the units 7 to 12. So a restart costs in proportion
to the history of processes below their [first checkpoint](pauses.md#options-for-the-restart), each member reads that history separately, and storage's reads and its own recovery cost more than the replays.

## The first seconds on 1,000 nodes

Units load nothing then, since they have run the spawns. At `4d126dd` the first second's p99 was 306, 356 and 372 ms in one region, against a target of 400; two of those
runs had a later one of their first three seconds above 500 ms. At `f297a2f` the first three were 1,773, 1,678 and 1,418 ms, with a normal p50. Two worker machines then lost 2.0 and 2.3 cores to their hosts, against a median of 0.04,
and had 65 and 90 rounds above 25 ms, where no other had more than 3. Five [slow schedulers](slow-schedulers.md) were moved in those 5 s, after which p99 was 240 ms.
