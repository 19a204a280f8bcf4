# Spawns across shards left one at a time

Found by an independent model tester of the core, in the first fix for [a message that overtook a spawn](message-overtakes-spawn.md). No release had it.

## Symptom

Spawns that alternated between two shards, with different payloads, left at about 70 a second. The backlog created 2,500 processes after a revocation and
over 5,000 under a limit of 2,000, stalled other processes, failed `audit`, delayed a timer by 24 s, and let a client's message overtake a spawn.

## Cause

Any such payload might have had the preceding child's id, so each spawn waited for a confirmation. Messages between spawns had the same effect, since a channel keeps
its order. The fix's author took that for a cost in speed only.

## Fix

A source's spawns form stages, and a message waits for a bounded number of them: one or three on suspicion, and 64 if its payload shows an id. A message to the source itself, such
as a deferred copy, does not wait. A wait without a bound for the ids that are visible would bring the backlog back for a linked list of processes.

## Tests

In `crates/compute/tests/compute/spawns.rs`: `fan_out_across_shards_takes_a_bounded_number_of_confirmations`, `spawn_waits_for_the_sibling_that_it_names_and_a_long_chain_builds_no_backlog`
and `message_to_the_process_itself_does_not_wait_for_a_spawn`. `message_after_a_fan_out_waits_for_its_last_spawn` checks the wait that remains.

## Cost

Beyond those bounds, an id can overtake its spawn as it could before the first fix. A unit scans a payload for ids while its source has more stages than the message waits for anyway.

A fan-out of 4,000 spawns settles in a median of 0.26 to 0.27 s across two shards, and 0.29 to 0.33 s in one, where nothing waits. Those are two series of seven runs each,
with the `dev` profile, on 32 cores at a load average of 70 to 100.
