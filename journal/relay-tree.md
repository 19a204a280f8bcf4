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
still had the channel window fault of [scale.md](scale.md), so their p99 says nothing.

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
