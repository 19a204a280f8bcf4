# Credits between lane leaders and schedulers

## Problem

On 1,000 nodes, twice the ordinary rate for 10 s cost a p99 of 9.9 s. Nothing limited admission there: the [cascade window](overload.md) is at least
512 per scheduler, which is 204,800 open cascades, or 40 s of bids. One unit could also stop a lane with cursors of 11 MiB, and one owner's deliveries
or slow cascades filled queues that everybody shared.

## Design

The lane leader sends each scheduler a proposal interval and two byte windows. It has twenty times a scheduler's samples, can cut the largest grant first, and can enforce the bytes.

| Choice | Alternative, and why not |
| --- | --- |
| An interval between proposals | A window of uncertified proposals. Receipts come with each cut, so a blocked scheduler would wait up to 20 ms and then send a burst. |
| No cap at the ordinary load | At 117 proposals per second and grant, a cap of 95 makes nearly every message wait, by arithmetic 4 to 5 ms per hop. A gap of 5 ms saves 15% of the proposals for 1.4 ms per hop. |
| A budget that falls as the message rate rises | A fixed 60,000 per second was built first. See the 1,000-node run below. |
| Separate windows for deliveries and clients | With one window, either clients starve beside a flood of deliveries, or admitted cascades wait for new ones. |
| Shares by the target's owner | A scheduler does not know the owner of a source in another shard. A gateway's users share a connection. |
| First in, first out under overload | Newest first would make new bids quick at once after a burst, but it reorders an auction's bids. |

## Measurements

**1,000 nodes, one run of the first version** (`6794a14`, with other changes of that day). The figures are means of the schedulers' and leaders' histograms.

| Messages/s | Proposals/s | Quorum to proposal | Block to certificate | Settlement |
| --- | --- | --- | --- | --- |
| 60,000 | 47,000 | Below 0.5 ms | 45 ms | 128 ms |
| 120,000, in three periods of 5 s | 61,000; 55,000; 56,000 | 2; 3; 3 ms | 88; 127; 150 ms | 264; 347; 374 ms |

Nothing collapsed, but the lag kept growing while the pacing stayed weak. The likely cause is that the nominal latency, twice the minimum of the last 5 to 10 s, followed the lag.
It now rises by 0.5% per second in a busy lane.

**A second run** (`4006f76`) had that, a budget of 38,000 at 120,000 messages/s, and spacing from 40 ms above nominal. It was no better.

| Network | Proposals/s | Quorum to proposal | Block to certificate | Settlement |
| --- | --- | --- | --- | --- |
| 120,000 messages/s | 40,000; 38,000; 28,000 | 5; 6; 9 ms | 93; 105; 153 ms | 267; 345; 494 ms |
| Three regions at 60,000, without a fault | 36,000; 42,000 | 7; 2 ms, against 1 in the first run | 157; 249 ms | 631; 654 ms |

Storage nodes used 2.45 cores instead of 2.8, but the lag grew just the same. So **the guess that proposals cause that lag was wrong**, and its cause is not traced. The p99 rose from 0.9 s to over 4 s,
because the hot scheduler's thread saturated: it used 0.5 cores and waited for the CPU as long again. By the code, it rebuilt a result batch's Merkle tree for each of 16 clients, and paced proposals made those batches larger.

| Change after that run; none is measured on 1,000 nodes | Reason |
| --- | --- |
| A result batch is hashed once for all clients | Above |
| The budget at 120,000 messages/s is 48,000, and spacing starts 100 ms above nominal unless the load has risen 2.5 times | Spacing cost 5 to 9 ms per hop and gained no time |
| A scheduler stops signing after 1.5 s without a receipt instead of 3 s | When a region returned, proposals waited over 2 s for a block, and 538 grants were refused |
| A window that binds grows once per 200 ms instead of 50 | It overshot before the cascades' load arrived: with 50 ms the test below failed on four seeds of four, and with 200 ms on none |

**The simulator's busy tier**, 40 storage nodes, `disturb triple-rate --rate 1000 --duration 5`, seed 1. The rows come from successive builds with a temporary switch. Before the burst, p99 is 320 to 400 ms.

| Credits | Worst second's p99, ms | Messages assigned in the burst, of 15,000 | Unsettled 7 s after it |
| --- | --- | --- | --- |
| None, and no other spacing | 9,086 | 6,590 | 282 |
| Proposals only | 945 | 13,895 | 0 |
| With a client window from 150 ms above nominal | 1,409 | 13,486 | 0 |
| **With a client window from 350 ms** | 873 | 14,047 | 0 |

So larger proposals do the work, and the client window must be the last resort. Its own gain shows where batching cannot help: at ten times the rate on links of 250 kB/s
(`overload_waits_at_the_schedulers_and_not_in_storage`), 170 proposals waited over a second for their receipt without it, and none with it. It costs there too: the worst p99 was 5.5 s instead of 3.6 s.

| Other change | Alone |
| --- | --- |
| The budget stays reduced through a burst | Five times the rate on links of 500 kB/s: p99 by second 465, 605, 493, 195 ms, against 465, 605, 690, 569 with only the lag's own term |
| A byte window | 48 MB/s of large messages into a lane that the cut leader leads: the other lanes' assignments take 30 ms at the median and 110 at most, against 70 and 540 when client messages ignore it |
| A byte credit for units | Cursors of 480 KiB, 100 per second: the other lanes stay at 20 ms or less, with no generation. In the last release all lanes took 380 ms. |

## Wrong guesses

- **The age of the oldest block is the whole lag.** A saturated leader's queue formed before its blocks. The entries' timestamps show that wait for free.
- **That wait should then throttle clients.** Nine tenths of a lane's entries come from other lanes' clients, so one slow leader starved its own clients for 8 s and gained nothing. It now counts in proportion to the clients' share.
- **A window may change once per commit.** An increase at the maximum changed nothing but restarted that wait, so the first reduction came 1.6 s late. Only reductions delay a reduction.
- **A new leader can start with the full credit.** The schedulers' backlog overloaded it at once, and it was replaced too. Schedulers now limit the growth of their client window.
- **Escalations are rare.** Under overload every message is late, and 64 per 400 ms passed the window. A leader now tracks those of one packet at a time.
- **Any lag should reduce the budget.** After a slow leader was replaced, p99 stayed at 24 ms instead of 13 for seconds. Only a lag with a risen message rate does.
- **A reduction that does not help is soon undone.** When every link gained 300 ms at an unchanged load, p99 rose to 5.0 s instead of 1.0 s, because the window regrew by a seventh per commit.
  It now returns at once, and a quiet lane whose load has not risen never reduces it. A busy lane still loses up to 2 s of admission to such a change.
- **Small windows are safe.** With few messages admitted the lag fell, proposals became small, and the links filled again at a lower goodput. While clients are held, proposals stay 50 ms apart.

## A burst and a return

`larger_proposals_absorb_a_burst` offers four times the rate on links of 250 kB/s. It had first required a p99 of 250 ms, failed, and been relaxed to 1,000 ms. A fixed
interval from the start shows that the limit is within reach: the worst second has 486, 276, 193, 222 and 245 ms with 10, 15, 20, 25 and 40 ms. A trace showed the fault. Once the queue
had drained, the interval fell from 50 ms to 1.2, and the queue formed again within a second.

| Controller; each row adds to the last chosen one | p99 by second of the burst, ms |
| --- | --- |
| Adaptive budget, and an interval from the lag | 596, 519, 344, 233 |
| Not chosen: the same from the nominal latency on | 468, 453, 260, 252 |
| The interval's peak is held and fades; no adaptive budget | 336, 196, 221, 252 |
| A burst is detected within its first period, and the whole queue delay is held instead of half | 255, 192, 197, 226 |
| The credit is sent at once when it shrinks by a third | 219, 179, 225, 204 |
| **At most 20 ms is held instead of 25** | 203, 200, 190, 196; at most 227 on three other seeds |

The test has its first limits again. With the larger of the held interval and the lag's term, a saturated leader in `burst_that_saturates_the_tier_starts_no_generation` lost its lane;
with their sum it kept it on six seeds of six.

**The cost:** beside a flood of five times the capacity on those links, another owner's p99 by second is 1.9, 3.0, 3.1 and 1.6 s, against 1.8, 1.4, 0.6 and 0.1 before (one seed).
Each lane reduces its own clients' window, although the flood's deliveries come from another lane's clients. The latency is normal 2 s after the flooder has gone.

After a region's return in the simulator (72 nodes), p99 by second was 1,947, 1,898, 1,506, 1,007, 685 ms. With a client window that doubles up to its usual usage it was 2,027, 1,597, 827, 624, 644.
A floor at the lane's usual rate was tried instead of the doubling, and not kept. On three seeds the second after the return had 1,424, 1,527 and 1,539 ms against 1,494, 1,441 and 1,457, and the next
891, 905 and 973 against 1,092, 1,045 and 1,031. It left the flood's figures unchanged, and failed `sites_shorten_a_cascade_across_regions` for a reason that is not traced.

## Broadcasts

Turns by owner end at the signature. Beside a fork bomb or a broadcast, another owner's `proposal_to_receipt` rose from 6 to 177 ms while blocks were certified in 14: up to 6 MiB
of one grant's deliveries waited on their way into the leader. One cascade now has at most 512 in flight per grant.

| Choice | Reason |
| --- | --- |
| Per cascade, and always | A limit per owner would also hold a market at its peak, and "another owner is active" needs a meter across lanes. |
| A count | A first version with 128 KiB made a cascade of large messages wait for its commits: 81 ms instead of at most 74. |
| A queue for each cascade at its limit | At first such a cascade blocked its owner's others. |

With only this limit, on a quiet machine, the worst second of a victim with 20 cascades a second was 189, 158 and 187 ms beside the bomb, and 99, 87 and 103 beside the broadcast.
Earlier runs on a busy machine had 1.0 to 2.5 s and 0.6 s, and are not comparable.

## Mechanisms

[Flow control](flow-control.md) lists those of the whole system. When the credits were added:

| In the scheduler and the lane leader | Before | After |
| --- | --- | --- |
| Estimators of the commit latency | 2 | 1, and one of the round trip |
| Limits of a scheduler's proposals | Spacing by replica count (two formulas) and by its own lag; fixed bounds on bytes and time in flight | The credit; the same two bounds, as backstops |
| Limits of client messages | The cascade window | That, and the credit |
| Limits of a unit's records | None | One token bucket |
| Constants that are durations, for this flow control | 2, and 2 per replica | 8, and none per replica |

So the aim of one mechanism and fewer constants is missed. The cascade window stays, because it alone sees the compute units, and its minimum of 512 is too high to protect them on 1,000 nodes.

## Not done

- A leader enforces bytes, but not the interval. A dishonest scheduler can send small proposals until its bytes are used up.
- Cascades to cold processes still share one flow with their owner's others.
- Three of four heartbeats to the control lane's leader need no answer. That would save a quarter of its packets, but that node uses 1.5 cores, the fewest of the tier, and no bid waits for it.
- Skipping the check of a third attestation saves, by arithmetic, under 1% of the network's CPU time. A scheduler's state machine takes a tenth of the time of its datagram thread.
