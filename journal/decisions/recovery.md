# Recovery after outages, and pauses at a failover

## Problem

In the [independent check](../measurements/independent-check.md), backlogs lasted over a minute after a power loss on every node, and
15 settlements passed 120 s. The hot process also paused for more than 500 ms at some failovers.

## Reproduction

`veract-blackbox external` offers 15,000 messages/s to 50,000 processes, with all 14 nodes pinned to four cores, which
that load nearly fills. A scheduler ignores deliveries from 25 s on, every node is killed at 40 s and started at 45 s, a
storage disk is emptied at 62 s, and the load ends at 80 s. These are `dev` builds on a busy machine.

| Version | Longest settlement, s | Runs |
| --- | --- | --- |
| Before (`c721365`) | 65; over 120 (255 violations); 118 | The last two alternated with the last row |
| Batched loads, shared penalties, client backoff, fixed window | 37 | One |
| Also the [adaptive window](overload.md), earlier checkpoints, speculation and cheaper hashing | 33; 51; 26 | Other work took a third of the four cores in the second |

The gain of each change by itself was not measured. At 6,000 messages/s and 20,000 processes, the second row's changes
(with speculation) cut the backlog from 25 s to under 10 s. Two local runs at 60,000 messages/s got about five cores, fell
behind before any fault, and show nothing.

On separate machines at 60,000 messages/s (`4b086dd`), schedule C passed with seeds 41 and 43, of which the second had failed.
The longest settlements were 22 and 31 s, and the backlog was gone 28 to 33 s after the restart.

## Causes

| Suspect | Finding | Change |
| --- | --- | --- |
| Every unit reloads at once | **The main cause**, but not through replay. Loads waited for round trips, 32 at a time, and completed at 2,700/s while 60,000 were pending. | One request reads up to 128 short logs: 3,000 to 18,000 loads/s while many are pending. |
| Clients add load | They resent 100,000 refused messages/s, each with a signature check. Their reads took 18% of storage's CPU. | A refusal shrinks the send window: at most 15,000/s. Look-ups that find nothing use up a budget. |
| The penalty is forgotten | True at each leader change. Each return of the scheduler stalls its shards for 3 to 4 s. | The leader repeats penalties to the replicas. |
| Escalation starves | Not seen locally. In the code, members chose their messages independently, unmatched ones held the quota for 10 s, and deadlines stopped while commits took 250 ms. | The leader asks the other members for the same message, and deadlines slow down instead of stopping. |
| Missed results are replayed | Minor: about 500 replays, in the first 10 s. | None |
| Checkpoints are given up | Up to 28 per unit on the separate machines. That busy holders refused the reads is a guess. | A restore repeats three failed requests. |

## Pauses of the hot process

One run each at 3,000 messages/s with a TTL of 120 s. A resumed scheduler was given its shards at once, while it still
read obsolete packets; it now waits for a second of heartbeats. I expected that to be all. The larger cost was the handover
itself, which sent every unexpired message id first.

| | All ids with the grant | The latest 4,096, then pages |
| --- | --- | --- |
| From the offer to an active grant | 103 to 403 ms, growing with the log | 20 to 60 ms |
| Paused scheduler | 495 and 685 ms | 245 and 391 ms |
| Killed scheduler, and three failbacks | 277 to 417 ms | Under 200 ms |

Three pauses of the lane leader cost 464 to 480 ms each, and its returns no listed pause. Two other causes were found in the
code and reproduced in the simulator. A resumed leader refused proposals that its successor had certified, and the scheduler
gave up its grant. A substitute with invalid proposals was offered the same shards again each time.

## Leaders that are behind

- A scheduler resent everything after 400 ms without a receipt. If a copy arrived after its block had left the cache, the
  leader ended the grant. It now sends a receipt without a proof, and the resend timeout follows the receipt latency.
- Timeouts used to grow only after false failovers. Votes share the leader's queues with heartbeats, so timeouts now grow with
  the age of the oldest uncertified block. Stopping them would never replace a paused scheduler in a slow lane.

Both have deterministic tests. Their effect at 1,000 nodes was not measured here.

## What remains

- Recovery at full load takes about 30 s, and [39 to 50 s](../measurements/independent-check.md#what-the-runs-show) while further faults arrive. Units keep no state on disk, and reload every active process.
- On the separate machines a paused scheduler still cost 555 ms in one run, of which 210 to 250 ms were the handover. Heads
  and channel numbers are not paged.
- Penalties are lost when all replicas restart together.
- A proposal that waits 2 s is still refused for its timestamps, which is a rule of the protocol.
