# Transport

## Problem

Nodes must prove registered Ed25519 keys, a storage node may have 1,000 peers, and anonymous clients
share its port.

## TLS provider

| rustls provider | A process that makes three handshakes | Build |
| --- | --- | --- |
| ring | 7, 9, 8 ms | Part of a 29 s build of the whole crate |
| aws-lc-rs | 49, 49, 49 ms | 43 s more |

Every command-line call would pay those 40 ms, so ring is used. rustls deprecates its ring provider for
lacking post-quantum key exchange. Veract's traffic is public, and TLS serves to authenticate it. If the
provider is removed, only `tls.rs` changes. Bulk throughput was not compared.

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
