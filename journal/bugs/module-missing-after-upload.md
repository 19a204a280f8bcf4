# A guest's spawn or upgrade failed just after its module's upload

Found by an independent model tester of the core.

## Symptom

An upload returned, and a guest's spawn of that module, or upgrade to it, then had the status `module_missing`. The tester's script was lost. Two new ones, with
and without stopped nodes, did not hit the race in 64 uploads, but the scheduler's own test does.

## Cause

The scheduler set the flag from the registry version that both it and the lane's leader had. Either may lag an upload. Only a client's message was retried.

## Fix

A delivery waits while the leader lacks a module that the scheduler has. If the scheduler lacks it too, it first asks a majority of the storage nodes for the registry's
version, and waits for that (`registry_probe.rs`). A wait in the uploading client would not cover a second client that finds the module in the registry.

## Tests

`guests_use_of_a_new_module_waits_for_the_registries_of_scheduler_and_leader` and `module_is_missing_once_a_majority_reports_no_later_registry` in `crates/scheduler/tests/scheduler.rs`.

## Cost

A delivery whose module is really missing holds its channel for one round trip to storage, and for as long as the control lane has no majority.
