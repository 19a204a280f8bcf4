# Three executors, or two and a lazy third

## Problem

A message needs two attestations, so a committee's third execution, its signatures and their
verification are redundant until a member fails. The target for a killed compute unit is a worst
second with p99 of at most 100 ms.

## Options

Commit `c4df6b7` has all three. A standby member probed the other two every 20 ms, and worked for 5 s
after a failed probe or a lost connection.

Each figure is one 5 s run of `bench market` at 60,000 messages/s on an idle 32-core machine. To give
the standby its best case, each lane had one committee and one standby, so that it saved whole
packets, and proposals were paced at 3 ms.

| Mode | The standby member | On a failure | Settlement p50 / p99 | CPU per message |
| --- | --- | --- | --- | --- |
| Active | Executes and attests | Nothing changes. | 64 / 92 ms | 196 µs |
| Silent | Executes only | It resends its unconfirmed messages. | 66 / 101 ms | 182 µs |
| Idle | Does neither | It recovers the shard and loads each process from storage. | 65 / 114 ms | 166 µs |

## Decision

Three executors. We expected a third less CPU and got 7% to 15%, because storage and schedulers use
most of it. Latency did not improve: a hop waits for the slower of two members instead of the second
of three. Probes also detect a dead member but not a dishonest one, which could answer them, attest
nothing and stall its shards. The lazy modes are removed.
