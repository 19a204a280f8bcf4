# How much of the Raft library to use

## Problem

A cascade waits for ten commits in a row, on 5 or on 100 replicas, and a failover stops a whole lane.
Commits must also be signed, and acknowledgements must be retractable.

## `RawNode` or `Raft`

I chose from the source of `raft` 0.7, and did not build the `RawNode` version.

- Its commit index counts every acknowledgement, including the unsigned ones that a gated member
  sends during a refill, and it never goes back. A false commit index later makes the library panic.
  The replica drives `Raft` directly, keeps that index at 0 and commits by certificate.
- It cannot retract a ballot, so it gets the ballots only once they are a quorum.
- Its timeouts use an unseeded generator, so it is never ticked.
- Its membership changes apply on commit, through protobuf. Ours apply on append, from the block.

What remains is terms, the election restriction, conflict resolution and flow control.

## Pacing

An earlier prototype on 100 four-core machines with 20 lanes committed in 8.6 ms at the median with
100 blocks/s per lane, and in 30 ms with 200. So 100 voters get a 10 ms interval. In simulation, 50
blocks on 100 replicas take 9,900 messages: one append and one vote per block and follower. Appends
carry the certificate and replace heartbeats. Two costs were removed on arithmetic alone:

| Cost at 100 replicas, 20 lanes, 100 blocks/s | Estimate | Instead |
| --- | --- | --- |
| Followers verify each certificate, at 1.3 ms | 2.6 cores per node | They compare the root |
| Each vote carries the incarnation map, of 1.4 kB | 14 MB/s into each leader | An 8-byte digest while the maps agree |

The limits for small lanes (4 uncertified blocks, 250 µs each) and the limit of 5 signatures verified
on the lane's thread are estimates. They have not been compared with other values.

## Failure detection

| Mechanism | Effect by itself |
| --- | --- |
| Campaign on a closed connection | 28 to 32 ms for a killed leader, against 415 to 435 ms for a paused one, which needs the timeout (real processes) |
| Local stalls do not count towards timeouts | Without it, a 3 s stall of all nodes deposes the leader (simulated) |
| Lease extension before a large fan-out | Without it, an 8 MiB block to six followers at 400 Mbit/s deposes the leader (simulated) |

The timeout for lost appends broke the lease extension at first. It sent the large block again to
each follower separately, and each copy was too small to extend the lease. The timeout now starts
when the extension ends. Summing all bytes sent would also work, but would slow failure detection
under ordinary high load.

## Leader placement

At first a leader yielded to any better-ranked replica. Starting 100 storage nodes with 21 lanes on
one overloaded machine showed the flaw: many lanes moved to whichever node became eligible first,
and to their preferred node 3 s later. Only the first rank balances anything, so a healthy leader now
yields only to it.

A leader is always busier than its followers, so comparing it with them could pass leadership round
for ever under uniform overload. A leader therefore also compares itself with the last latency of
its predecessor. This guard is argued, not measured under real overload.
