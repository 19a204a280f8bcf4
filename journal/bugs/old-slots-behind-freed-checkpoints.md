# Old slots behind freed checkpoints

**Found by** independent model testers of the disks and of the core.

## How it showed

A process rewrote its state, so collection freed its older checkpoints.

- With one of five storage nodes down, `verify --message` and `dispute export` had no result after 100 s.
- With one holder paused or killed, `query --slot 300` timed out three times.
- Without any fault, a read that needed 10 to 20 s of replay never ended while another client queried the process.

## Causes

1. A client wanted "not found" from all three holders, and so waited 30 s for each freed checkpoint. With three storage nodes it
   stopped after two, although the third could have the object. The gateway's bundles, and so TypeScript, use the same call.
2. A unit asked the silent holder four times for each checkpoint. The search outlasted the read's 5 s, and the retry searched again.
3. The progress of a replay was one entry in a first-in, first-out cache, which two other reads displaced.
4. After two unusable checkpoints the search stepped back by `checkpoint_slots`, past those that fuel had put closer together.

## Fix

1. `get_objects` asks every holder, and ends once one lacks the object and the others lack it, fail or are late. It remembers a late holder for 10 s.
2. One search gives a holder up once, and without retries if most holders lack the object.
3. `UnfinishedReplays` keeps the state, the checkpoint chain and the time of the next search, by process and target slot. When it is full it
   refuses new replays and keeps the old ones: any eviction order would let enough long reads starve each other.
4. The step back starts at the distance to the checkpoint's parent.

Rejected: a longer limit for reads, which only moves the threshold. Also a doubling step in the verifier, which can miss the
only checkpoint that keeps a bundle within its size limit.

## Tests

Compute: `slot_behind_freed_checkpoints_is_read_while_object_holders_are_down`, `retry_continues_its_replay_although_others_read_the_process`,
`step_back_follows_the_distance_between_checkpoints`. Client: `freed_objects_are_not_found_while_a_holder_is_unavailable`.
Each has a mutation in `scripts/mutations/checkpoints.toml`.

## Cost

Up to 1/32 of a unit's memory budget besides it, or one larger state per lane. If the only holder of an object is over a second
late, a verifier starts at an earlier checkpoint.
