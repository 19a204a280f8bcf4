# How a client learns that a message is settled

## Problem

A bid causes 12 messages in several lanes, and three compute units execute each. The client must see
threshold matching results for all of them, trust no single node, and add no round trip after the last
hop. At 50,000 bids/s that is 1.8 million signed results per second for one client.

## Options

Only the last was built as the main path. The others were rejected by argument, or measured through `trace`.

| Option | Cost |
| --- | --- |
| The scheduler reports "settled" | One liar can omit a branch. |
| The client pulls every hop | Two round trips per level. `trace` works this way, and takes 1.0 to 1.6 ms per hop on a finished chain of 1,000. On a running cascade it also has to poll. |
| The client subscribes at every committee | It learns a child's committee only from the parent's result, so it would need a connection to every compute unit. |
| Units push through the root's scheduler, and the client pulls what is late | One connection per scheduler. A dishonest relay costs time only. |

An accepted result lists its outbox, so the client derives the set of messages and a relay cannot shrink it.

## Rules and their reasons

- Results that arrive before their parent's are kept, but count only once an accepted outbox names the
  message and its process. Otherwise the committee of another shard could attest it.
- Signers must share one committee version, so one liar in an old committee and one in the new do not add up.
- Only a quorum resets the pull timer. If any result did, one unit could postpone the pull for ever.
- Under overload every cascade is late, and pulling all of them would add load. Each destination has a
  queue of 4,096 items and a rate of 10,000 items/s; the excess is dropped and asked for again later.
- A refusal is checked at the lane leader *before* the search for the message. In the other order, a spawn
  that is stored between the two steps would be reported as "process exists".
- An idle lane certifies no block after a message's expiry, so nothing proves that the message is absent.
  The client reports a refusal there only if the message had expired before this submission.
- Deadlines are found by scanning all messages in flight, at an interval that grows with their number.
  A heap would need an update for every result.

## Measurements

All are from a 32-core machine with a load average of 50 to 135 from other work. The unit is client CPU per
settled message, for which the client receives up to three results. Runs alternate.

With 256 cascades of 12 hops in flight, where batches are small, each optimisation was switched off alone:

| Variant | µs per message, three runs |
| --- | --- |
| All on | 32.8, 38.9, 35.4 |
| Packets that hold only accepted results are verified too | 37.5, 35.0, 37.0 |
| No cache of verified signatures | 38.8, 32.3, 37.4 |
| No batch verification | 41.5, 37.4, 37.5 |

The means differ by 2%, 1% and 9%, and the noise is as large as the last. These runs do not show that the
first two help. The workload keeps each cascade in one lane, so no signature reaches the client twice and
the cache cannot gain here; it is meant for cascades that cross lanes, and is unmeasured on those.

**Wrong guess:** that signatures and hashes would dominate. With 4,096 cascades in flight, a profile gave
7% to SHA-256, about 6% to the largest curve functions and 17% to the kernel, but 23% to counting and
comparing results and 8% to the scan. Comparing read an earlier batch that had left the CPU cache. Each
attestation now carries its signer and leaf hash, and the scan interval per message doubled. The two
changes were measured only together:

| Version | µs per message, three runs |
| --- | --- |
| Before | 16.3, 11.8, 13.0 |
| After | 14.4, 11.9, 10.4 |

That is 3.5 to 4.8 µs per result against a target of 3. The highest rate seen was 115,000 messages/s, so
50,000 cascades/s is not demonstrated; by extrapolation it needs 6 to 9 client cores, and one dispatcher
task per lane may saturate first.

After a mock lane leader named a new holder, the client had the assignment within 2 to 24 ms (six runs).

## Other findings

- Guest output is not stored in the log, so it costs its author almost nothing. The first version bounded
  pushed results only, and a gateway would have held a cascade of any size. Pulled results, cascade output
  and HTTP responses now have budgets.
- Asking a second replica after 40 ms could return a lagging head, which would report a new process as
  unknown. Heads and registry versions are now confirmed with the leader whenever one answers.
- `veract query` used 45 ms of CPU with a runtime of 32 worker threads and 11 ms with one; elapsed time
  fell from 31 to 20 ms (`perf stat`, 20 runs each). Client commands now run on one thread.
