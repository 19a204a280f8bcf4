# Hand-overs between schedulers

## Problem

On 1,000 nodes (`4d126dd`), killing the hot process's scheduler cost a p99 of 1,935 ms, and its planned return 2,664 ms.

The first guess was the grant: new connections, and the message ids that come with it. The logs refuted it. The successor was active after
52 ms and the returning home after 87 ms, and assignments took at most 346 ms. But units answered 2,162 requests for results in those 5 s, against
none before. **The tail was lost results.** Units learned the holder from a poll every 500 ms, and sent results to the former one meanwhile.
A client then fetched ten hops one after another, each from units to which it had no connection. The return was worse than the failure, because the
client saw no disconnection, and waited eight times longer before it fetched.

## Options

| Option | Decision |
| --- | --- |
| Each lane leader pushes the other lanes' new holders to its units | Written and dropped before it was committed. Units now poll all lanes every 100 ms, and a grant takes 50 to 90 ms to activate anyway. |
| The new holder announces itself to all units | 500 packets per grant, and 68,000 when a tenth of the machines fails. |
| Connections to each shard's first substitute, in advance | Not needed: units use datagrams, and a client's connection is not what took seconds. |
| **Units resend their last 750 ms of results** | It covers the timeout of 300 ms and a poll. A longer time exceeds one datagram per unit, by arithmetic, and would open hundreds of connections. |
| **The new holder keeps unwatched results for 3 s** | Units are quicker than clients, so the resent results would be dropped otherwise. |
| **A former holder forwards results** | It came with the [forwarders](hot-scheduler.md). |

Without either of the first two chosen parts, `successor_relays_the_results_that_went_to_a_failed_holder` fails.

## Timeouts

| Observation | Cause | Change |
| --- | --- | --- |
| After a region's loss, the first offers came 1.4 s after the generation had started. All 240 were accepted at once, so the guess that they went to the lost region was wrong. | A new leader gave every holder 1 s to find it. | None for a site that the registry shows as lost. |
| At three times the rate, the hot lane's leader made 68 failover offers in 2 s and refused 3,113 proposals. No scheduler had failed. | Its inbox wait stayed below 100 ms, so the heartbeats must have queued before it, behind proposals. Its clock saw only the commit's lag. | Grants and offers time out later by four times the measured inbound delay. |
| After the region's return, the schedulers refused messages for 15 s and more. | By arithmetic, a client window that grows by a seventh per commit of 400 ms needs 16 s from one message to the hot process's usual size. | It doubles up to the lane's usual usage; see [credits](credits.md#a-burst-and-a-return). |
| In the simulator, a scheduler lost a new generation's grant to a refusal by the lane's former leader. | That leader was working off a backlog, and its late status drew the proposals. | A scheduler ignores a leader whose height is below its grant. |

## Measurements

One run of each on 1,000 nodes at 60,000 messages/s; worst second's p99 in ms. `f297a2f` also has faster polls and many other changes, and lacks the faster client window.

| Event | `4d126dd` | `f297a2f` | Target |
| --- | --- | --- | --- |
| The hot scheduler is killed | 1,935 | 500, and 472 in the second before | 800 |
| Results requests in those 5 s | 2,162 | 207 | |
| It returns | 2,664 | 620; see below | Normal |
| A tenth of the machines is killed | 2,670 | 1,320 | 2,000 |
| They restart | 1,951 | 395, against about 260 | 1.5 times normal |
| Region lost: from the new generation to the first offers | 1,420 | About 200 | |

- The return coincided with that of a machine that lost over two cores to its host, whose shards had been moved. That cost 1,404 ms until they moved again 3 s
  later; see [slow schedulers](slow-schedulers.md#later-changes).
- The region's grants were active within 0.6 s of the generation, yet clients got no assignment for 7 s. That was their search for the lane's leader, which walked the lost
  region's replicas until its timeout.
- In the simulator (72 nodes, with the other changes of that day), the worst p99 fell from 413 to 302 ms for the hot scheduler's failure, from 553 to 442 for its return,
  from 3,347 to 2,433 for a region's loss, and from 6,292 to 1,861 for its return.

## Not done

A client that only waits for results is not told of a planned move. It notices after eight steps without a result, and then watches at the new holder.
