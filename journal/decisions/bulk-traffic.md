# Pacing bulk traffic

## Problem

Beside a fork bomb, a doubling loop and 1 MiB spam, another owner's market had 2.4 to 4.1 times its normal p99, mostly in the first second.
An owner with 20 cascades a second waited up to 2.5 s beside a fork bomb. [Owner policy](owner-policy.md) has those runs.

On a loaded machine, the stage histograms showed where that owner waits. The mean `proposal_to_receipt` rose from 6 to 10 ms to 110 ms
beside a bomb, and 177 ms beside a broadcast, while `proposal_to_block` stayed 0 and `block_to_certificate` below 14 ms. So the queue is
in the connection from a scheduler to its lane leader, which is behind every turn by owner. Only sending less helps.

Pacing had three gaps. It began after 2 MiB in each shard, which is 30,000 spawns. Each shard's bucket then allowed a burst of one second.
And it ignored owners with fewer than 500 messages/s.

## Options

| Option | Why not, or why |
| --- | --- |
| Start at a shard's part of 2 MiB | Built first. A chain of 400 hops in one shard then counted as bulk traffic, and lost its run-ahead. An existing test showed that. |
| **Start once a cascade is 100 ms ahead of the paced rate** | A sequential chain never is, and an exponential one is within a few hops. |
| Charge the slot that crosses that line | One fan-out of 4,000 messages would hold its shard's part of the cascade for a second. |
| One rate beside any other owner | A broadcast to 65,000 processes would take 5 s on every shared network, by arithmetic. |
| **Four times the rate beside owners that are not busy** | About 50,000 small messages/s on the standard cluster, a sixth of its capacity. |
| Meter tentative entries | It would save one or two doublings, but a dishonest lane leader could get an owner throttled. |
| **A burst of 10 ms** | Also for large client messages. |

The cost: beside a quiet owner, a wide cascade used to run at full speed, and now gets that sixth.

## Figures

Release builds of `a56df9d` and of that with this pacing ran alternately on an idle 32-core VM. Both have the scheduler's limit on a cascade's
uncertified deliveries. The changes were not timed apart there; `scripts/mutations/execution.toml` removes two of them singly.
The bomb spreads over all shards. The broadcast is 1,600 messages from each of 40 processes. Figures are the worst second's p99 in ms.

| The other owner | Its normal p99 | Beside | Before | After |
| --- | --- | --- | --- | --- |
| 20 ten-hop cascades a second | 17 to 25 | The bomb | 189, 158, 187 | 46, 31, 31 |
| | | The broadcast | 99, 87, 103 | 81, 94, 55 |
| A market of 20,000 messages/s | 31 to 39; once 56 | The bomb, a doubling loop, a loop of 1 MiB and 50 client messages of 1 MiB a second: the first second | 226, 190, 221 | 114, 109, 90 |
| | | The next three | 56 to 84 | 55 to 64 |

In that first second the units executed 72,000 slots instead of 158,000, and repeated no delivery instead of 25,000.

The test of `scripts/measure-runaways.sh` ran once at `14abd5d` on that VM, and was stopped during its audit. The market's p99 was 30.5 ms alone, 48.8 from the start of the runaways
and 54.6 beside throttled ones: **1.6 and 1.8 times, which meets the target of two.** The worst seconds were 32, 81 and 195 ms; the last was not traced. The
throttles now come later, within 56 s instead of 28, since the runaways send less. No entry followed the pause, and the network was ready 2.4 s after a restart.

## What remains

| Miss | Cause | Remedies tried |
| --- | --- | --- |
| A broadcast costs 3 to 5 times the normal p99 for a second | Each slot's outbox leaves whole, and 40 such slots run in one round before any is metered. | The scheduler's limit and this pacing, above |
| With 20 ms per fsync and 50 messages of 1 MiB a second, the quiet owner has a p99 of 347, 475 and 375 ms, against 60 | By the code, a lane runs nothing ahead while it has an uncertified block of 512 KiB, which is then always. Each hop in that lane takes a commit. The market's later seconds above have four such blocks each. | Sealing in larger steps ([compact blocks](compact-blocks.md)): from 15 s to 363 ms. Limiting large client messages to 4 MiB/s beside any other owner: 107, 111 and 111 ms. |

That limit is not kept. One small message a second would cut every large sender to a sixth of a gigabit link, which the simulator's tests of large messages
forbid. The cure is to run ahead again once a majority holds the block, which only the cut leader learns today.

## A whole run with its audit

`scripts/measure-runaways.sh` on `497bbf7`, once, on an otherwise idle machine:

| Market at 20,000 messages/s | p50, ms | p99, ms | Worst second's p99, ms |
| --- | --- | --- | --- |
| Alone | 19.9 | 25.4 | 26 |
| From the start of the runaways, which are all throttled within 38 s | 24.1 | 39.3 | 111 |
| Beside throttled ones | 20.8 | 37.7 | 107 |

After the pauses the network was ready 2.2 s after a restart. The audit passed, and reported 678,119 messages as held.
