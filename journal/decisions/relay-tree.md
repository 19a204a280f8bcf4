# A relay tree for wide lanes

## Problem

A leader of 100 replicas sends each block 99 times and receives 99 votes. With 40 replicas and
24,000 messages/s, leaders on 4-core virtual machines already sent 16,000 packets/s, a commit took
16 ms (62 ms on the worst lane), and settlement p50 was 570 ms.

## Options

| Option | Leader packets per block | Verdict |
| --- | --- | --- |
| Direct | 198 | Kept below 32 followers, and for every repair |
| Send to the fastest 64 at once and to the others every fourth block | About 146 | Not built: it saves no bytes |
| More lanes | 198 | Not run: each lane adds packets to every follower |
| Ten relays that forward appends and batch votes | 20 to 30 | Chosen |
| Speculative cascades | 198 | Not built. It removes commits from a cascade's path, but no load. |

Relays enclose messages unchanged, so the leader verifies the same 51 signatures, and Raft sees a
failed relay as packet loss. Waiting for a whole group would make its slowest member decide, so a
relay waits for 130% of its share of the quorum.

## Measured

1,000 nodes, 60,000 messages/s for 10 s, 30 ms between blocks; one run each, back to back. Both runs
still had the channel window fault of [scale.md](../measurements/scale.md), so their p99 says nothing.

| | Direct | Relays |
| --- | --- | --- |
| Leader output, median (worst) | 104 (156) MB/s | 19 (46) MB/s |
| Follower output, median | 0.9 MB/s | 27 MB/s |
| Leader packets sent | 8,700/s | 6,500/s |
| Commit latency, median (worst) leader | 46 (291) ms | 36 (136) ms |
| Settlement p50 | 1,338 ms | 1,130 ms |

## Wrong guess

I expected a 9 ms commit and blocks every 6 ms. The commit takes 11 ms at 6,000 messages/s and 29 ms
at 60,000. Relays move the packets but remove none, and followers already use 2 of 4 cores. With
10 ms between blocks the commit took 59 ms, so the interval is now 20 ms.

The replication tests cover relays under loss, reordering, pauses and partitions with 49 and 100
replicas. The simulator passed seeds 0 to 39 with its layout changed to 36 or 40 storage nodes.

## Second design: direct votes and deferred followers

Collecting votes at the relays costs a fourth trip, and waits for 70% of each group instead of the
fastest 51 of all. With [datagrams](datagrams.md) a vote costs the leader one packet. 400 nodes, 40
replicas, 24,000 messages/s for 7 s, with an early form of speculation; one run each, and each row adds
to the one above.

| | Commit | Settlement p50 / p99 | Leader's packets in, cores |
| --- | --- | --- | --- |
| Votes through relays, 20 ms between blocks | 14.1 ms | 306 / 414 ms | 5,400/s, 1.82 |
| Direct votes over TCP | 11.7 ms | 283 / 410 ms | 6,900/s, 2.05 |
| Direct votes as datagrams | 10.7 ms | 269 / 368 ms | 6,900/s, 1.94 |
| 10 ms between blocks | 10.9 ms | 237 / 371 ms | 10,600/s, 2.40 |

The collection is removed; `75f6cf4` still has it.

A leader is also a follower of 19 other lanes, and no quorum needs its votes there. Relays therefore
batch the blocks for about 30 followers. At 1,000 nodes and 60,000 messages/s, leaders used 2.68 cores
and received 10,200 packets/s at 68 blocks/s, against 2.99 cores and 12,000 packets/s at 61 blocks/s
without batching. That second run also forwarded results through the leader, because the run that would
have isolated the change was lost to a mistake in my script. In the replication test, a block takes at
most 160 messages instead of 208.

Wrong guess again: I expected the 11 ms commit of 40 replicas at 100 too. It is 11.7 ms at 18,000
messages/s and 21 ms at 60,000, with nearly the same packet rate. Bytes and CPU time on all storage
machines decide, not the leader's packets. The interval now follows the commit latency, so a busy tier
gets fewer blocks.

Twelve simulator seeds pass with the layout changed to 36 or 40 storage nodes.
