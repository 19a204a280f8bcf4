# One event loop per node

## Problem

At 60,000 messages/s a message took 355 µs of CPU time, and 95 µs at saturation. A node had up to 16 threads for its connections, each of which woke for
one packet and ran one round. A timer woke the machine's thread twice: to move its deadline, and to fire. The 14 nodes switched threads 130,000 times a second.

## Design

One thread reads every connection to a node, and then runs the due rounds and timers. [Connections](../../docs/networking.md#event-loop) has the rules.

- **Rounds run outside Tokio.** The runtime has no thread of its own, and the loop leaves `block_on` before it runs a round. So another thread can poll the sockets
  by calling `block_on`, and nothing is handed over unless that happens.
- **The standby thread costs nothing under load.** The loop postpones its timer at most once in 2 ms, so it expires only if a round is stuck, or once after a pause in the traffic.
  The standby runs no round, so two machines that wait for one lock cannot block it too.
- **Timers are a `timerfd`.** Tokio's tick in milliseconds. Any thread can set it without waking the loop. Other systems use Tokio's timer; that code has not run.
- **Large reads go to workers,** and so does everything once the loop is behind. A node whose checks need several cores therefore still gets them.

Not built: Tokio's multi-threaded runtime wakes a second worker whenever two sockets are ready, and `block_in_place` wakes one for every round.

## Results

`bench market --skip-audit` for 6 s on an idle 32-core machine without AVX-512. One binary took each setting from the environment. A cell lists single runs.

| Variant | CPU, µs | p50 / p99, ms |
| --- | --- | --- |
| Before | 358, 353 | 33 / 42, 34 / 43 |
| The loop alone, with 1 ms of rounds per iteration | 234, 233 | 43 / 55, 41 / 55 |
| And [gathered proposals](proposal-gathering.md) | 225, 221 | 38 / 55, 37 / 60 |
| And [deferred verification](deferred-verification.md) | 214, 213 | 39 / 54, 41 / 55 |
| All three, with 2 ms; 0.6 ms; 0.3 ms of rounds | 211; 209; 229 | 39 / 54; 37 / 51; 37 / 49 |
| With 0.5 ms, pushes 5 ms apart and shared signatures, in runs of 5 s | 199, 194, 195 | 35 / 57, 34 / 49, 34 / 47 |
| The same with 0.25 ms | 216, 209, 207 | 36 / 48, 35 / 47, 36 / 49 |

**The loop saves a third of the CPU time, and costs latency.** Switches fell to about 45,000 a second. Schedulers' connections had taken 5.7 cores and now take 2.3, with their rounds.
But the loops of the units and lane leaders were 94% busy with 1 ms of rounds, and those of the leaders still are 85%. Part of the gain is that a busy loop makes larger batches.

**Both targets are missed by these changes: 195 µs against 177, and a p99 of about 48 ms against 30. That p99 is worse than before.**

### Costs elsewhere

One run each, with all these changes, and a shared signature for packets of any size. The earlier figures are those that docs/performance.md had, from other runs, some of them longer.

| Load | Before | Now |
| --- | --- | --- |
| Worst second of `kill-scheduler`; `pause-scheduler`, ms | 181 to 282; 509 to 528 | 174; 498 |
| Of `kill-storage`; `kill-compute` | 105 to 143; 119 to 313 | 126; 69 |
| Of `kill-committee`; `kill-all` | 1,720 to 2,192; 4,314 to 5,614 | 1,664; 3,795, with the units' local states too |
| p99 with bursts of three times the load; with 100,000 queries/s | 165 to 220; 56 to 71 | 198; 53 |
| 400,000 messages/s offered for 4 s, side by side, with the first three changes | 193,000/s at 119 µs | 250,000/s at 93 µs |
| The same for 5 s, in the later build | | 227,000/s at 98 µs |
| 1,000 messages/s, side by side, with the first three changes | 2,960 µs; 14 / 22 ms | 2,520 µs; 15 / 22 ms |
| All 14 nodes and the generator on four cores, at 10,000/s; on one core, at 1,000/s | Not run | 74 / 115 ms; 163 / 313 ms. Both audits passed. |
| 50 payloads of 1 MiB per second | Not run | 35 / 56 ms |

Idle, the 14 nodes switch threads 3,600 times a second instead of 3,400, because the standby's timer expires after each burst of heartbeats. They took 0.37 to 0.40 cores against 0.27 to 0.31, but that
compares a development build with a release build, on a busy machine.

At the peak no thread is saturated: the busiest, a unit's lane, has 0.63 cores. Slow disks have only their tests, and no run had 100 storage nodes.

## Where a hop's time goes

A hop takes about 2.8 ms. The stage histograms show 1.1 ms of waiting: 0.5 for the proposal interval, 0.2 for the leader's second proposal, 0.15 for the second attestation, and 0.2 in
inboxes. The other 1.7 ms is work and three trips, in series. We estimate 0.4 ms of it for signature checks, and 0.25 for the nine writes of the leader and a unit.
Ten hops and a commit with its results, 7 ms, leave 2.3 ms per hop for a p50 of 30 ms. So a p99 of 30 ms needs less work per hop than there is even without any wait.

The profile is flat. With call graphs at 12,000 messages/s on a busy machine with AVX-512:

| Share of the role's samples | Schedulers | Storage |
| --- | --- | --- |
| Signature checks | 14% | 15% |
| Writes, with encryption | 9% | 12% |
| Reads, with decryption, and `epoll_wait` | 23% | 9% |
| The log's writes and syncs | | 8% |

## Tried and not adopted

The commit "Add switches for experiments on a hop's timing" has these. The host withheld CPU time during half of the runs, which are left out.
Rows two to five include the first row's rule, so their reference is 220 µs and 40 / 52 ms.

| Attempt | Result |
| --- | --- |
| Rounds leave the loop while it is over 50% busy (wrong guess) | 220 µs and 40 / 52 ms, against 201 and 37 / 50 without. A hand-off costs more than the queue that it avoids. |
| Workers check every read above 3 kB | 246 µs, 45 / 56 ms |
| A scheduler sleeps until 0.25 ms before its next proposal, so that packets do not wake it | 203 µs, 42 / 55 ms. With 0.15 ms, on a base of 213 µs and 40 / 55 ms: 181 and 45 / 59. |
| Followers check up to 64 kB of blocks in their round | 213 µs, 38 / 49 ms: within the noise |
| Other threads run no round | 207 µs, 37 / 46 ms; and 217 against 213 µs earlier. Passing their events to the loop instead: 210, 202, 198 against 199, 194, 195. |
| `TCP_QUICKACK` is cleared, so that a read sends no acknowledgement | 206, 197, 189 against 199, 194, 195 µs |
