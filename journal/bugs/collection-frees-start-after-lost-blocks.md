# Collection frees the only start after lost blocks

**Found by** a model tester who had written none of the collector.

## How it showed

A process of 650 slots had its first 30 in a segment whose loss was accepted. Slot 644 verified from the checkpoint at 642. Then the process retired, and a collection ran.
`verify --slot 644` and `state --slot 644` failed for good with `lane 0 is damaged`. Without a collection both still worked.
The rule for running processes had the same hole for the slots before the first checkpoint that it kept.

## Cause

Both rules assumed that any state can be recomputed from slot 1. After an accepted loss, the first checkpoint that follows it is the only start of every later slot.
A false retirement would then have ended a process for good.

## Fix

A holder asks the lane for the process's last slot that does not follow all lost and damaged blocks (`FindLostSlot`). It keeps every checkpoint up to the first complete one at or after that slot.
Copies to new holders and backups use the same function. An intact lane answers without a lookup, and a damaged one with a binary search.

Rejected: freeing nothing in such a lane, which fills the disk; and reading the log to find the gap, which costs as much as the log at each collection.

## Tests

`first_complete_state_after_a_lost_slot_is_kept`, `only_start_of_the_slots_after_an_accepted_loss_outlives_a_retirement`, and the [model](../decisions/deletion-models.md).
