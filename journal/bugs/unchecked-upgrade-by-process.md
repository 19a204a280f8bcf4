# A controlling process's upgrade was not checked

Found by an independent model tester of the verifiers.

## Symptom

A controlling process upgraded a ledger to a module with swapped variants. An old sender's `Deposit 50` then withdrew 50.

## Cause

Only clients compared interface descriptions, and a guest cannot read a module.

## Fix

The VM compares them, in Rust and TypeScript, and the upgrade fails as `not_upgradable`. A stored slot must keep its result, so the rule applies only to an entry with the new flag
`checked_interface`, which a lane's leader requires. A new status would have been unknown to the controllers that already run.

## Tests

`incompatible_upgrade_by_a_process_fails_except_in_an_older_log` in the VM's tests, whose golden log TypeScript replays;
`scheduler_cannot_withhold_the_interface_check_of_a_delivered_upgrade`; and `controlling_process_cannot_upgrade_to_an_incompatible_interface`, on a cluster.

## Cost

A process has no override, so only a key can make an incompatible upgrade. Earlier releases refuse a log with the flag.
