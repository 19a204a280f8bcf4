# Slow schedulers

## Problem

A bid passes about eleven schedulers. On 1,000 nodes, two of 100 worker machines lost half of their CPU time to their host, and their schedulers'
events waited 8 ms instead of 0.1. They set the p99, and nothing replaced them, because only silence counted.

## What to measure

| Signal | Result |
| --- | --- |
| Clients' reports | Anyone could move any shard. |
| The units' time to a confirmation | It includes the commit and a poll, which hide 8 ms. |
| A probe with an immediate answer | Two more packets per scheduler and interval, at the busiest node. |
| The round trip of a heartbeat | A scheduler that runs 50 of every 300 ms sends it at the start of its slice, and looks fast. |
| **The mean gap between heartbeats, less their interval** | It is the time that the scheduler's timers wait. Distance and the leader's own queue cancel out, and it needs no packet or field. |
| **A block's time less its entries' timestamps** | The round trip of status and proposal, so it shows slow links and signature checks. Also free. |

A delay counts from twice the upper quartile of the lane's other schedulers, plus 3 or 10 ms. With the median, the farthest of three unregistered regions
would be slow for ever. The leader's own timer is one more peer, for lanes with one scheduler and for nodes on one busy machine. Each entry allows 10 µs, so a hot scheduler is not slow.

**Wrong guess:** the least round trip of a period is the most robust. Block time runs at half speed whenever it is ahead of the voters' clocks, so that minimum
was 6 ms on a link with a delay of 30. The mean is unbiased, and is ignored above 2 MiB per second, where large proposals raise it.

## Against gaming

A flood slows whoever holds a shard, and would walk it down the ranking to the attacker's scheduler. So a move is a trial of 4 s, during which the successor
cannot be moved. If it is slow too, the shards return and both keep theirs for 60 s. Otherwise the scheduler gets the same doubling exclusion as for ignoring a message.

Forgiving a scheduler that recovers once it is idle was rejected: a machine with a slow processor also looks fast when idle. A flood can still move a shard once, to a
scheduler that only pretends to be fast. That one gains what any holder has, and escalations replace it.

The move is the existing hand-over to a returning home. It stops the shards for one commit and voids nothing. Forwarding the old holder's deliveries was not built.

## Measurements

Simulator, eight schedulers in one lane, ten-hop cascades, seed 1. Cells are p99 in ms.

| One scheduler | Before | The 5 s with the detection and the move | Afterwards, while it stays slow |
| --- | --- | --- | --- |
| Runs 50 of every 300 ms | 12 | 227 | 13 |
| Runs 2 of every 20 ms | 12 | 47 | 14 |

On 1,000 nodes (`6794a14`), no scheduler was moved in a run at 60,000 messages/s with kills and restarts. At 120,000, three were moved within 6 s: numbers 289 to 291, by three different
leaders. One was moved in three regions. Its own gain in p99 was not measured there.

A second run (`4006f76`) showed three false verdicts. Their fixes are not measured on 1,000 nodes.

| Verdict | Fix |
| --- | --- |
| The hot scheduler, saturated at 6,000 messages/s, was moved. Its successor was no faster and the shards returned, but both moves hurt. | One with 4,500 entries per second and twice any peer's is not judged. So a hot scheduler on a starved host stays, above that rate. |
| 19 schedulers were moved while storage lagged after a region's return. | Such periods do not count, and the deadlines of escalations run at half speed. |
| 132 schedulers were replaced by escalation. By arithmetic a scheduler uses one unit's attestation every 1.7 s there, so a unit with a stale route made it look cut off after 1.5 s. | Attestations of eight other units also count. The cost: a scheduler that is cut off from only one committee keeps its shards, and those deliveries take the slow path through the leader. |

## Mechanisms

One detector is new, with four durations: its period, two margins and the immunity. The hand-over and the doubling exclusion are reused. Returns, which were all at once, are now two
grants of a lane at a time, unless the holder is outside the lane's site.

## Later changes

| Observation | Change | Gain |
| --- | --- | --- |
| In the simulator, a few of its peers' proposals took 24 ms beside a slow scheduler. Their means hid a delay of 30 ms for three more seconds. Why those few were late is not traced. | The median round trip counts. | It moves within the test's 5 s instead of after 5.5 s. |
| On 1,000 nodes, a starved machine seemed healthy without shards. They returned after 14 s, and p99 was 1.1 to 1.4 s until they moved again 3 s later. | For 60 s after an exclusion, one slow second suffices. | Below 1.5 s in the simulator, instead of about 3. Not measured on real machines. |
