# Results wait for their spawns, and early messages fail

## Problem

[Keeping early messages](../bugs/early-messages.md) left three faults. A request still failed. A failed spawn discarded a message whose cascade had shown no failure. A stranger could put its message into the spawn's cascade.
No slot can tell a delayed spawn from a wrong id, so the target cannot fix these.

## Decision

In version 6 nothing is kept: an early message fails in its own cascade. Instead the parent's units keep the id from leaving.

| Way out | Rule |
| --- | --- |
| A message or spawn that names the child | Waits for that spawn, however many stages precede it. The bound of 64 relied on the target to keep what overtook it: a list of 500 had 218 such messages. |
| A result that the unit has executed | Waits for the poll that confirms the spawns up to its slot. A later result can name the child too. |
| A result that the unit replays, when it is throttled, recovering or no member | The unit asks storage. If storage cannot answer, it returns the result, or one lane's outage would make other lanes' history unreadable. |
| A feed's row | The same, for at most 3 s. One long list must not stop the feeds of its shard. |
| A result of a process that the policy holds | Does not wait. The spawn may never leave, and an upgrade in a pause needs its result. |

The unit decides, so every client has the rule. A result does not say which of its messages are spawns, so a client could not wait by itself.

## Measurements

One run each, on a busy 32-core machine with three storage nodes: `aefc3b0d` as a release build, and this change in the `dev` profile. Times include the start of `send --wait`.

| Cascade | Before | After |
| --- | --- | --- |
| One message to the process itself, median of 21 | 13.7 ms | 13.6 ms |
| One spawn, median of 21 | 14.8 ms | 29.1 ms |
| A fan-out of 1,000 spawns into two shards, three times | 0.06 to 0.08 s | 0.07 to 0.09 s |
| 100 spawns into two shards, each of which messages its predecessor | 0.69 s | 1.07 s |
| 500 of those | 0.78 s | 5.16 s |

Polls are urgent while a spawn is unconfirmed, since the usual interval is 40 ms to 2 s. The audit passed after these runs.

## Cost

A linked list across shards takes one confirmation per child again, as in [the first fix](../bugs/spawn-backlog.md). Units now [drop unconfirmed spawns](../bugs/spawns-in-flight-at-process-limit.md) at a process limit or revocation, which that backlog had evaded.
An id in another encoding than bytes or hexadecimal still waits for only one stage in a spawn, and three in a message. Waiting for all would serialize every fan-out across shards.
Version 5 kept such a plain message, and version 6 fails it. [A later rule](../bugs/encoded-ids.md) closes that.

## What waits for a spawn at `6c43a3e7`

A message waits until a poll has confirmed the earlier spawns of its source in all other channels. It could carry a child's id,
and its receiver's message to that child would otherwise overtake the spawn. The wait takes a commit and a poll, and lasts while the child's shard is unavailable.

A spawn that waits, by itself or behind another message, starts a new **stage** of its source. Stages are confirmed one after the other, so a message waits for many only if it may name a child:

| Later message | Waits for |
| --- | --- |
| To the source itself, or to the shard of those spawns | Nothing |
| A spawn with a payload below 20 bytes, which is too short for an id | Nothing |
| A spawn with the payload of the preceding one | The same as that one |
| Any other spawn | The first unconfirmed stage |
| Any other message | The first three |
| Either, if its payload has a child's id as bytes or in hexadecimal | Also the spawns up to that child's |
| Either, if its payload has 16 new bytes, which could encode an id | All earlier spawns |

Bytes are not new if they are copied from another sender's message in that slot, or equal those of a recent payload, whose wait then applies. So a fan-out with counters or with keys from its input takes three confirmations.
A linked list across shards takes one for each child, and so does a fan-out with distinct data from the parent's state. Send such data after the last spawn.

A poll confirms a spawn by its id. If a false message has taken its number, the unit holds the rest of the channel, and submits the correction itself. In a shard whose committee
has been convicted, the messages behind a spawn also wait for one poll, which shows whether its number was taken in advance.

A result also waits until a poll has confirmed the spawns of its slot and of all earlier ones, since a client could pass an id on. Polls are at least four times as frequent meanwhile. A unit that replays a slot for a reader asks storage about the spawns that it replays, and answers if storage cannot.
A feed page waits for at most 3 s. The results of a process that the policy holds do not wait, because its spawns may never leave. A message that still overtakes a spawn fails.

## The resulting behaviour

| The id comes from | The child's spawn |
| --- | --- |
| The parent's own state, or its message or spawn, in any encoding | Has a slot before any message that uses the id. So a payload that [could hold an id](../../docs/compute.md#spawns) waits for the earlier spawns in other shards. |
| The parent's result | Has a slot, unless the policy holds the parent. A feed waits up to 3 s for that. |
| A query, a dry run or a derivation | May have no slot yet. Wait for the child's first result. |

The logs of earlier releases can have the status `not_spawned_yet`, which `trace` and `send --wait` count in `early_message_count`. Such a message was kept, and runs in the cascade of a process's successful spawn of that id.
