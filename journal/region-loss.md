# The loss and return of a region

## Problem

On 1,000 nodes, the loss of one region of three delayed the other two's bids by 7.8 s, and its return by 5.9 s ([storage capacity](storage-capacity.md)). The targets
are 2.5 and 2 s. This is a trace in the simulator, and no remedy is built yet.

## Method

`disturb isolate-region --region R --duration S --waits --log info` has 36 storage nodes, 10 lanes and round trips of 60, 80 and 140 ms. Each figure is one run of seed 1.
The p99 is 0.5 to 0.8 s while the region is away. The three seconds before the fault are not warm, which may inflate the figures of the loss.

| Worst second's p99, ms | Region 1, with the control lane's leader | Region 2 |
| --- | --- | --- |
| Loss, in runs of 15 and 6 s | 3,353; 3,473 | 2,462; 2,463 |
| Return after 15 s; after 6 s | 1,787; 1,011 | 3,570; 2,229 |

## The loss

| Seconds after the fault | Region 1 | Region 2 |
| --- | --- | --- |
| A generation replaces the lost lane leaders | 0.51 | 0.53 |
| The control lane has a leader | 0.69 | It keeps its leader. |
| The suspension of the region's units is certified | 1.58 | 0.86 |
| The first substitute scheduler has its grant | 1.72 | 1.02 |

- A new lane leader offers no shard until that suspension moves the lane to its fallback site.
- A new control leader counts each unit's 750 ms of silence from its election, so the two timeouts add up. That is the difference between the columns.
- The slowest cascades then wait another 0.6 to 1.4 s for a result that was sent to a lost scheduler.

Untried: a new control leader could count a site's silence from its predecessor's, if none of that site's storage nodes has answered it either.

## The return

After 6 s without region 2, one lane leader was 0.5 s late under the returning backlog. Its planned move stopped all lanes for 0.74 s.

## A bug found on the way

A unit that restarted without a cached registry learned of its site from that site's lagging replica, while it already waited for that replica's version. So it asked no
other site, and recovered seven shards whose committees it had left. It now repeats the wait.
