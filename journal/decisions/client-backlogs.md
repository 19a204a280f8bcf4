# No work of a client waits for a scan of its backlog

## Problem

The dispatcher scanned all its messages at an interval of 4 µs for each, to keep the scans' share of its time constant. That scan also started look-ups, pulls and retries, each with a fixed limit.
So their rate fell with the backlog, and [a failover stalled a busy client](../bugs/failover-stalls-busy-client.md).

## Decision

| Work | Now |
| --- | --- |
| Look-ups of assignments | Start when another ends. Up to 256 share the request `FindAssignments`, whose answer has one proof for each proposal. |
| The send window | A map from which a message leaves when it is answered. It also finds a refusal's message, which took a look-up in each shard. |
| Pulls of results | Start whenever the budget and the queue have room. |
| Retries, and the timeouts of sent messages | A scan of only the windows, whose size is bounded |
| Timeouts of queued messages, and escalations | The full scan, as before |

Signing keys take turns in the backlog, the look-ups and the pulls, because a gateway's users share them. [Schedulers](../bugs/backlog-delays-other-keys.md) give them turns too.

| Option | Verdict |
| --- | --- |
| Cap the scan's interval | The scans would take all the time of a large backlog. |
| Only start the next look-up when one ends | 64 for each round trip are 640 a second across regions, and storage hashes a whole proposal for each. Not built. |
| A queue of its own for turns of 16 messages | Built in `26259b01`, and replaced by the nodes' fair queue. Packets are now split by their watch flag instead. |

## Measurements

`veract bench single --phases 150000:3,15000:30 --timeout 60`, with the holder killed after the burst until it has lost 2,000 assignments. Release builds on an idle 32-core machine, alternately:

| Build | Lost assignments | p99 of the last second | Unsettled of 900,000 |
| --- | --- | --- | --- |
| `e4fe83b4` | 3,727. Two further runs lost under 600, which shows nothing. | 34 s | 47 |
| `91abd81b` | 3,970; 3,072; 3,579 | 13; 10; 14 ms | 0 |
| `91abd81b`, no kill | | 13 ms | 0 |

On a loaded machine with a development build, 65,000 stored messages returned in 2 to 3 s, after 4 to 5 s for their first submission. The changes were not measured one by one.

## What went wrong

- The first version scanned the windows at 4 µs for each message too. A profile showed about half of the client's time in scans, because each visit needs hash look-ups. It now counts four times as much, from a scan's end.
- An independent model tester showed that stored messages which had expired still timed out, 16,704 to 40,890 of 65,536: each went to the proof of its refusal first. They now get the shared look-up first, and take 1.4 s.

## Open

- A message that is really refused needs its own signed report from a majority, 64 at a time. Sharing one needs a new signed format.
- The full scan blocks the dispatcher for a time that grows with the backlog.
- TypeScript has no such queue, since the gateway holds its messages. The nodes were not searched for the pattern, beyond [the recovery of many shards](../bugs/recovery-of-many-shards.md).
