# Transport

## Problem

Nodes must prove registered Ed25519 keys, a storage node may have 1,000 peers, and anonymous clients
share its port.

## TLS provider

| rustls provider | A process that makes three handshakes | Build |
| --- | --- | --- |
| ring | 7, 9, 8 ms | Part of a 29 s build of the whole crate |
| aws-lc-rs | 49, 49, 49 ms | 43 s more |

Every command-line call would pay those 40 ms, so the first release used ring for TLS, and AWS-LC for signing, where it
is three times faster. That shipped two C libraries.

The 40 ms are not the handshake's: AWS-LC's random generator collects CPU jitter at its first use.

| Option | Verdict |
| --- | --- |
| ring alone | Each signature costs 21 to 30 µs instead of 7 to 10, on the message path. |
| `AWS_LC_SYS_NO_JITTER_ENTROPY=1` | A build variable, which `cargo install --git` would not see. |
| AWS-LC alone, with TLS's random bytes and X25519 keys from `rand` | Chosen. It is 50 lines, and that generator is never called. |

Veract's traffic is public and TLS serves to authenticate it, so there is no post-quantum key exchange. Bulk throughput
was not compared.

## Keepalive

Linux applies `TCP_USER_TIMEOUT` to keepalive too: once one probe is out, a connection that has been silent for that long
closes. With 3 s for nodes and a first probe at 5 s, one lost probe closed it.

| Option | Verdict |
| --- | --- |
| Probe after 1 s | 400 more packets per second and node in an idle network of 1,000. |
| A timeout of 15 s throughout | TCP's doubling retransmissions then delay the recovery from a partition. |
| No keepalive | A firewall's idle timeout would stall the next message for 3 s. |
| 3 s from each write until 4 to 5 s after the last, otherwise 15 s | Chosen. A busy connection wakes its task once a second. |

The test drops packets with a socket filter, since the development kernel has no `netem`.

## Decisions made by argument

- **Raw public keys, not self-signed certificates.** The registry already binds keys, so there is no X.509
  to parse and no expiry.
- **One connection per pair, not one per direction.** Two need no tie-break, but TCP could not put its
  acknowledgements on the replies, and packets limit a 100-node tier. The lower node id wins a
  simultaneous dial. The loser's hello can arrive after the winner's connection is up, where it looks
  like a restarted peer; a nonce that changes on each disconnect tells them apart.
- **Kernel keepalive and `TCP_USER_TIMEOUT`, not ping frames.** 400 schedulers and 500 compute units can
  form 200,000 connections, and pings would wake all of them. The cost: a paused process still
  acknowledges, so the roles' own heartbeats have to find it.
- **Evict, do not refuse, at a connection limit.** Otherwise whoever fills the limit with idle connections
  locks out everyone else.
- **The operator authenticates with the node's own key.** A Unix socket has a path limit of about 100
  bytes, a signal can be sent by a log rotator, and a loopback-only HTTP route is exposed by a reverse
  proxy.

## Not measured

Recovery time after packets are silently dropped: the development kernel has no `netem`. The 3 s stall
timeout, 1.5 s connect timeout and 500 ms backoff should bound it near 2 s. Tests cover failed dials and
half-open connections only.
