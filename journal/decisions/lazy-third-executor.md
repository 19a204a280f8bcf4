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

## A silent member that polls activate

With the [event loop](event-loop.md), we tried again without probes, so that a dishonest member cannot stall a shard. All committees of a lane rank their members alike, and the last
sends nothing, but tracks its messages as if it had. When a poll finds one overdue, it sends that and everything else for 2 s. The commit is "Keep a committee's third attestation back until a message is overdue".

`bench market` for 4 to 6 s on an idle 32-core machine, with one figure per run:

| The third member | µs per message at 60,000/s | p50 / p99, ms | Peak, thousands/s | Worst second of `kill-compute`; `pause-compute`, ms |
| --- | --- | --- | --- | --- |
| **Does everything** | 226, 225 | 39 / 54, 39 / 54 | 232, 247 | 60; 54 |
| Sends no deliveries | 216 | 42 / 60 | | |
| Sends no results either | 211 | 41 / 55 | 232, 246 | |
| Also executes only certified blocks | 217, 205 | 44 / 60, 40 / 57 | | 422; 531 |
| Never takes over, as an unsafe bound | 218 | 44 / 62 | 253, 248 | |

It saves 4 to 9%, since schedulers no longer verify the third signature anyway. Even the bound gains little at the peak, and nothing for a hot auction: 77,000 slots/s
against 78,000. A failure, which three active members hide, shows for half a second. The likely cause is the results that the member has dropped, which a client fetches only after a
timeout. Keeping them for a resend would shorten that, but each takeover would still wait 30 ms and a poll. The silent member is removed.
