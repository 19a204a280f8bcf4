# A spawn in a later slot ran without its owner's policy

Found by an independent model tester of the policy.

## Symptom

A guest derived its child's id, sent it a message, and then spawned it; the child did the same. A process limit, a revocation and the administrator's
pause all succeeded, and about 850 processes a second kept appearing.

## Cause

A unit took the owner from a spawn only if the process was idle or the spawn was its next entry. Behind another entry, both slots ran in one turn of the
unknown owner, which has no pause, no output rule and no meter. Running ahead had the same gap for a process that already had a record.

## Fix

`Owners::assign_spawn_owner` sees every entry before it can run: from the feed, from a tentative block and from a load. A process that became ready under
the unknown owner also respects its real owner's limit of unconfirmed deliveries. The slots before a spawn run no guest, so they need no owner.

Refusing a message before its target's spawn was no option: a missing target must take the slot to send its failure reply.

## Tests

`policy_of_the_owner_applies_to_a_spawn_that_is_not_the_first_entry` in `crates/compute/tests/compute/spawns.rs`, with a pause and a revocation, for each of the three ways.

## Cost

One comparison per entry. No format changes.
