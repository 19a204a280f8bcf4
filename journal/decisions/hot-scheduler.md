# The hot scheduler sets the p99

## Problem

On 1,000 nodes (`4d126dd`) the steady p99 was 290 to 439 ms, and 1,226 at twice the rate. The earlier inference blamed hosts that steal CPU time.
Each scheduler's own histogram of settlement shows more:

| Period | The hot scheduler's share of all bids | Of those above the limit | Its mean; that of the second busiest | Its inbox wait |
| --- | --- | --- | --- | --- |
| 0 to 15 s | 15% | 87% above 250 ms | 269; 117 ms | 2.9 ms |
| 20 to 30 s | 15% | 73% above 250 ms | 170; 108 ms | 0.8 ms |
| Twice the rate | 15% | 98% above 500 ms | 626; 253 ms | 16.7 ms |

Without its bids, 1.4% and 0.5% took over 250 ms in the first two periods, and 0.3% over 500 ms at twice the rate. Its state machine used 0.14 to 0.27 cores, but was inside a round for 35 to
76% of the time, so it waited for the CPU. Its machine used 2.7 to 3.1 cores, about half of them outside the nodes' threads, for 16,000 received packets a second.
The scheduler had 12,400 inputs a second. By estimate 8,000 were results: after each commit, hundreds of units each send it one or two.

## Options

| Option | Why not |
| --- | --- |
| Units hold results longer | One unit has 46 a second for that scheduler. Halving its packets costs about 100 ms. |
| Only two members send at once | It saves a third, and a slow unit then sets the tail. |
| Clients watch at a scheduler that the cascade id selects | The cascade window needs the results at the first scheduler, and a single message would need two connections. |
| One forwarder in each unit's own lane | A dishonest one could withhold all three members' results, unnoticed. |
| Forwarders for every shard | It doubles the packets where all holders are equally busy. |
| **Six forwarders in the hot shard's lane, by seat** | They know the holder from their lane's status, so units send the usual packet. One failed or dishonest forwarder affects one member of a committee. |

Each unit decides alone, from its own counts of the last second. Units that disagree do no harm. A first design counted all results, and would have called
every unit's own shards hot: a third of a bid's hops run in its auction. Those come from one committee in large batches, and stay direct.

The window counts a forwarded result as the forwarder's report and not the signer's, so one scheduler cannot forge a quorum of reports.

## Measurements

One run of each on 1,000 nodes, on different machines. `f297a2f` has other changes too, among them a commit of 57 ms instead of 79 at twice the rate, so this is not the change's own gain.

| | `4d126dd` | `f297a2f` | Target |
| --- | --- | --- | --- |
| Forwarded batches per second | None | 10,400; 22,000 at twice the rate | |
| Twice the rate, p99 by second | 490 to 1,846 | 452 to 929 | 450 |
| Steady, p99 by second | 211 to 596 | 209 to 299 in seconds 23 to 29, and 235 to 264 in 35 to 42 | 260 |

The hot scheduler's own counters are missing from that run's totals, since it was restarted. The remaining bad seconds coincide with machines that lost two cores to their hosts.

## Not done

- Deliveries to the hot process still arrive in about 4,000 packets a second. They are on the path of each hop, so a forwarder would add to every hot bid.
- A shard is not moved to a machine with spare cores: the registry does not know machines.
