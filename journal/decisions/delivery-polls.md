# How a unit follows its deliveries

## Problem

A unit polled each target lane separately, for the confirmations of its deliveries and for the shards' holders. To keep a storage node
at 200 polls per second, the interval on 1,000 nodes was 500 ms. A unit therefore learned of a new scheduler up to 500 ms late, although
the grant was active after 50 to 90 ms. One function chose among five delays.

## Options

| Option | Result |
| --- | --- |
| The subscription to the unit's own lane leader carries both | Not built. Lane leaders are the busiest nodes, at 2.6 to 3 cores. They check other lanes' blocks at low priority, and under a `replication_factor` they do not hold them. |
| A follower pushes the confirmations for subscribed source shards | Not built. A push cannot confirm a message that was scheduled before the unit executed its source, which is the normal case for the slowest member and after each recovery. A lost push needs a query too. So the poll would stay beside it. |
| The lane leader pushes changed holders of other lanes | Begun, and dropped: it gains about 50 ms over a poll every 100 ms. |
| **One poll for all lanes that one Raft log commits** | Chosen. Storage keeps no state, and holders travel only when their digest differs. |

So the polls were merged and not removed, and the feed's subscription remains a second way to follow certified state.

## Results

One run each on 1,000 nodes at 60,000 messages/s. Other changes lie between the two builds, so only the first two rows belong to this one alone.

| | `4d126dd` | `f297a2f` |
| --- | --- | --- |
| Polls per second in the network | 18,000 to 25,000 | 4,900 |
| Interval | 500 ms | 100 ms |
| Retries in 5 s of steady load across three regions | 146 to 2,740 | 39 to 410 |

In the simulator the longest five-hop cascade across regions without registered sites fell from 720 to 550 ms. With sites it stayed at 415.

A poll now has three delays: none for outdated routes, a quarter of the interval when it is urgent, and the interval. Two timing constants
were removed. The estimate of the confirmation time is one per poll instead of one per lane; with a fifth as many samples per lane, its
maximum would have become a mean, and half of all messages would have looked overdue.

A unit forgets a channel with its last confirmation, and now also shrinks the table after a burst.

## All units of a site chose one replica

Across three regions the cut leader's inbox waited 12 ms in the steady state, and after a region's return that node served reads with
0.65 cores. The first explanation was the volume of the returning region's reads. The threads' CPU times showed something else: seven of
100 replicas spent 13 to 29 times the median on requests, before any fault.

A unit rotated the list of all replicas by its id, and took the first one in its site. Sites had consecutive ids, so two thirds of a
site's units took the site's first node, and after a failure its second. Those were the leaders of the cuts and of the control lane.
The simulator assigns sites in turn, which hid it. Units now order the eligible replicas by a rendezvous hash.

| Three regions, steady | `4d126dd` | `f297a2f` |
| --- | --- | --- |
| Block to certificate, by 5 s | 188 to 336 ms | 165 to 167 ms |
| Settlement p50 / p99 by second, ms | 670 to 1,020 / 1,070 to 2,430 | 680 to 720 / 1,040 to 1,190 |

The second build also has other changes to the cut leader, and their shares were not separated.
