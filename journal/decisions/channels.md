# A channel runs from a process to a shard

## Problem

Exactly-once delivery needs a counter per channel that never expires. The source's state, every
replica and the scheduler each hold it, and a scheduler must load all counters of a shard within the
500 ms allowed for a failover. The starting design had one channel per (source, target) pair. In the
market, a bid between a bidder and an auction that have not met adds about four pairs, so 5,000 bids/s
add up to 20,000 counters per second for as long as the exchange runs.

## Options

The figures are arithmetic for 200,000 processes, 20 shards and 32 bytes per counter. Only the chosen
option was built.

| Channel | Counters per shard | Failover transfer per shard | Objection |
| --- | --- | --- | --- |
| Process to process | up to 3.6 million more per hour | over 100 MB after an hour | Memory and failover time grow with history. |
| **Process to shard** | at most 200,000 | at most 6.4 MB | One process's log no longer shows that a number is missing. |
| Process to lane | at most 200,000 per lane | less | The shards of a lane have different schedulers, which would have to take turns. |
| Shard to shard | 20 | none | The number is not a function of one process's log, so a slow process blocks its whole shard. |

## Decision

Process to shard. Order per (source, target) pair follows from it. The shard's messages already share
one scheduler, and scheduling never waits for execution, so the wider channel blocks nothing. Finding
a missing delivery always needed a replay of the sender, which `audit` and `verify --message` do.
