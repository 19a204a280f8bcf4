# Datagrams for sparse traffic

## Problem

At 1,000 nodes any of 500 compute units sends to any of 400 schedulers, so each of 200,000 connections
carries about two frames per second. A message cost those machines 15 packets; by arithmetic, about
40% were TCP acknowledgements, which no reply carries on such a connection. The first four seconds of a
run also paid for the handshakes.

## What a packet costs

A throw-away C program sent 300-byte messages among three 4-core virtual machines, over 600 outgoing
connections per machine or one UDP socket per process. One 3 s run each; the median machine.

| Messages/s per machine | TCP: cores, round trip p50 / p90 | UDP |
| --- | --- | --- |
| 5,000 | 0.95, 2.1 / 4.9 ms | 0.51, 1.8 / 2.9 ms |
| 15,000 | 1.62, 2.6 / 8.0 ms | 0.96, 1.9 / 3.7 ms |
| 40,000 | Not run | 1.61, 2.8 / 8.3 ms |

Eight cores carried no more packets, and keeping idle cores spinning did not shorten the round trip.

## Options

| Option | Verdict |
| --- | --- |
| Open all connections at start-up | Not built: it moves the handshakes and keeps the acknowledgements. |
| Pass deliveries through lane leaders | Not built: one more trip per hop, on the busiest machines. For results it [lost](../measurements/scale.md). |
| QUIC | It also has a handshake and acknowledgements per pair: see [below](#against-quinn). |
| UDP with keys from the registry | Chosen |

The packets in question were already retried or fetched after a loss, and the simulator already loses,
repeats and reorders them. They are public, so a MAC suffices. Its key comes from X25519 over the two
Ed25519 node keys, which needs no round trip.

## Gain by itself

400 nodes on 80 machines, five replicas, 24,000 messages/s for 7 s, with an early form of speculation
on both sides. One run each, back to back.

| | TCP | Datagrams |
| --- | --- | --- |
| Settlement p50 / p99 | 192 / 604 ms | 142 / 323 ms |
| p99 of the first and the last second | 884, 300 ms | 418, 224 ms |
| Packets sent per machine of schedulers and compute units, median (worst) | 7,400 (24,800)/s | 4,700 (13,000)/s |
| Cores in use there | 2.18 | 1.84 |

Feeds as datagrams saved another 500 packets/s but no time, and caused up to 109 reads of missing blocks
per second and machine. They stay on connections.

## Costs

- A sender does not learn that a scheduler has died, so it finds the successor at its next poll: within
  250 ms with 20 lanes at 1,000 nodes.
- There is no congestion control beyond the channel windows and the retry backoff.
- Anyone who can reach the port can flood the one receive buffer, which connections do not share.

For these reasons `send_datagrams` is off by default.

## Encryption, and paths that fail

The first release had three faults: datagrams were readable, a firewall that blocked UDP stopped the network, and a name
was resolved only every 20 to 40 s, so settlements took that long after an address changed. The last two have one
cause: a sender never learned that its datagrams were lost.

| Option | Verdict |
| --- | --- |
| `quinn` with unreliable datagrams | [Measured later](#against-quinn). It brings encryption, path validation and congestion control. But it needs a handshake per pair, and acknowledges datagrams, which are the two costs that the table above shows this protocol to save. It would need the same fallback to TCP. |
| Resolve every second | 200,000 look-ups per second at 1,000 nodes, and no help against a firewall. |
| Use a path only once it is acknowledged | Every pair would first open a connection. |
| Assume that it works, request an acknowledgement every 2 s, and use the connection after 500 ms without one | Chosen. By arithmetic, a pair with two frames per second sends a quarter more packets; TCP doubles them. |

Keys last as long as the node keys, and a busy pair would pass AES-GCM's limit of 2^32 random nonces within days. GCM-SIV has
no such limit in practice, and needs no counter that survives a restart. The gain at 400 nodes was not measured again.

## Sizes and congestion

A path that dropped packets above 1,472 bytes without ICMP delayed each 3 kB delivery by 2 to 5 s. A small probe had confirmed the
path for 16 KiB, so every retry was lost again until the sender escalated.

| Option | Verdict |
| --- | --- |
| Never exceed 1,232 bytes | Simplest. But every pair that once has a larger batch opens a connection, which is the cost that datagrams exist to avoid. Not measured. |
| Padded probes, and the connection meanwhile | The same, for the first large frame of each pair. |
| The large frame is its own probe, and is repeated on the connection after 200 ms | Chosen. A good path pays one acknowledgement per new maximum and lifetime. A bad one delays one frame per pair by 200 ms every ten minutes. |

A rate estimator per pair would have almost no samples at two frames per second. So a fixed window of 64 KiB between acknowledgements bounds
what ignores congestion, and the rest of a heavy or queued flow moves to TCP by itself.

## Against quinn

`experiments/quinn` in commit `e1a98fe` ran 100 senders and 80 receivers in one process on loopback. Each pair exchanged one 500-byte frame a second, at random
times: 8,000 frames/s. `quinn` 0.11 sent unreliable datagrams, with Ed25519 certificates and without MTU discovery. The variants alternated three times. The machine was
busy, so the packet counts are the reliable figures.

| Per frame, sender and receiver together | TCP | This protocol | `quinn` | `quinn`, asking for one acknowledgement in 8 s |
| --- | --- | --- | --- | --- |
| Packets, seconds 5 to 20 | 2.03, 2.03, 2.03 | 1.13, 1.13, 1.13 | 2.07, 1.98, 2.18 | 2.10, 1.98, 2.01 |
| CPU time then, µs | 60, 81, 74 | 75, 60, 66 | 135, 144, 137 | 143, 145, 130 |
| Packets, first 5 s | 4.1, 4.2, 4.3 | 1.3, 1.3, 1.3 | 3.9, 3.5, 5.9 | 9.3, 3.6, 4.6 |
| One-way p99 then, ms | 1,693, 1,476, 594 | 4.0, 0.5, 2.3 | 3,046, 1,597, 4,288 | 4,555, 2,749, 3,942 |
| Memory for 8,000 pairs, MB | 219 | 39 | 754 to 798 | 781 to 819 |

The datagram protocol stays. `quinn` needs as many packets as TCP, and twice its CPU time. The hope was that the acknowledgement-frequency extension would remove
the second packet, but `quinn` limits the requested delay to the greater of the round trip and 25 ms. On loopback a packet is cheap, so TCP and datagrams cost the
same CPU time there; on the 1,000-node machines each packet costs about 100 µs more.
