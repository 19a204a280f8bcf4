# The first replica set forked beside a member that knew the later ones

**Found by** an independent model tester of the operator's tools. Three nodes grew to five while one was down. Then one original node lost its data
directory but kept the registry beside its key, and another was set up again from the files of `network init`. The three passed the gate as
the first set, and slot 2 got a second assignment.

**Cause.** A poller ruled out only the later sets of its own registry. The informed node's answer completed the other two polls, and once those two were ready they
admitted it. Stored consent to a restore skipped the check altogether.

**Fix.** A poll names the epoch and the number of sets of its registry. A member that knows more sends its sets and the removed nodes with its answer, and the poller must rule those
out. Stored consent needs the same check; only `accept-data-loss` on a running node overrides it.

| Rejected | Reason |
| --- | --- |
| Send only the number of sets, and wait for the registry | Gated nodes serve no registry, so an intact tier would never start if only one node knew of an addition. |
| Wait until the informed member has completed its own poll | It may have done so before the change, and have been cut off since. |
| Send the registry itself | It would spread the records of an abandoned history. |

**Tests.** In `membership` of `veract-replication`: `original_nodes_wait_for_added_nodes_that_only_one_registry_lists`,
`stored_consent_does_not_start_a_replica_set_that_was_replaced` and `tier_restarts_if_only_one_registry_lists_a_node_that_never_started`.

**Cost.** 12 bytes in a poll, and the list of sets in an answer to a node whose registry is behind.
