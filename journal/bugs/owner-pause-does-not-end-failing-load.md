# An owner's pause did not end a load that could not succeed

**Found by** an independent model tester of the operator's tools.

**How it showed.** A process's first slots were lost. The status advised `veract pause`, the owner's pause exited 0, and the outage `process_stalled` stayed. The administrator's pause ended it.

**Cause.** An owner's pause applies only once a unit knows the owner. A load that gets its turn at once skips that lookup, and so did each of its repetitions.

**Fix.** After a failed load of an unknown owner, a unit looks the owner up, if the policy has any restriction.

**Test.** `pause_by_the_owner_ends_a_load_that_never_shows_the_owner`.
