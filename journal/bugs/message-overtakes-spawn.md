# A message overtook the spawn of its target

Found by an independent model tester of plain use.

## Symptom

A handler sent 12 MB to a worker, spawned a child in the worker's shard, and passed the child's id to a directory process, which sent the child a
message. That message took slot 1 as `not_spawned`, and the spawn slot 2. No node failed, and the cascade settled.

## Cause

The spawn and the id left on independent channels, and a VM cannot tell "not yet spawned" from "no such process".

## Fix

A unit sends a message only once storage has confirmed the earlier spawns of its source in all other channels (`delivery/spawn_order.rs`).
Every other way to an attestation follows that rule: running ahead, escalation, and the replay for a throttled member, whose `ChannelRange` now ends at
the last message in flight. No rule of the VM changes, so logs replay as before.

| Option | Verdict |
| --- | --- |
| The target's VM keeps early messages until the spawn | A missing target must send its failure reply, and cannot know whether a spawn will come. |
| The target's scheduler waits for a while | Any timeout loses a message in a longer outage, and it delays the whole channel. |
| Wait only if the payload contains the id | A guest may encode it in any way. |
| One queue per source behind each spawn | A process that spawns and replies in every slot would handle one slot per poll. |
| **Each message waits in its own channel for the spawns before it** | Many slots share one wait. |

The first version [serialized spawns](spawn-backlog.md), so the waits are bounded.

## What it left

A client can read the id before the spawn is stored, and an id is passed on without a wait behind more than 64 stages. So [the target keeps early messages](early-messages.md) too.

## Tests

`message_to_a_child_id_that_was_passed_on_follows_the_spawn` in `crates/compute/tests/compute/spawns.rs` passes the id in the same slot, in a later
one and in a sibling's init payload; from a feed, a tentative block and a recovery. Two more tests there bound the waits.

## Cost

- A message to another shard after a spawn waits for one commit and one poll, and for as long as the child's shard is unavailable.
- A fan-out of spawns across shards, with different payloads of 20 bytes or more, takes one such wait in all.
- Every delivery costs two lookups in a table that is empty without spawns. `RequestAttestations` has one more field.
