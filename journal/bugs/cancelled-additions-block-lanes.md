# Added nodes that never started blocked removals, restarts and all later changes

**Found by** two independent model testers of the operator's tools. One node was added to a tier of one, or three to three, and never started. No later change finished.
With the checks of removals and of later sets, `remove-node` also exited 3, and each restart of the intact tier needed `accept-data-loss`.

**Cause.** A lane had to pass every set of the registry in turn, and each step needs a majority of both sets. For the same reason, a drain beside a dead member never finished,
even after that member's replacement.

**Fix.** A lane skips each set that would add a node which the latest set lacks, and each that drops a member while it needs such a node for a quorum
(`Registry::find_next_membership`). A change already needed both quorums until it was certified, which is Raft's joint consensus and holds for any two sets. The registry's
sets and all signed formats are unchanged. These parts had assumed steps of one node:

| Part | Now |
| --- | --- |
| The previous set was the last index minus one. | The log supplies it. |
| A poll took the highest reported index. | Leaders with different registries can propose different successors, so it covers the certified set and each of them. |
| Any earlier set could witness that a later one had not started. | Only the reported sets can, or one that no leader skips. |
| A report or denial named the set of the last block. | None is signed during an uncertified skip, whose new majority may miss what the old one certifies. |
| The `raft` crate got only the new voters. | It elects a sole voter without ballots. In the first attempt such a node took a term that the old set used too, and a test saw its log diverge. It now gets both sets then. |
| The leader was in both sets. | If no voter stays, a leaving one leads the change, and former members tell a candidate that it is certified. |
| `remove-node` checked every future set. | It checks the active sets and the next one. |

A poll also no longer waits for the removed members of a later set.

**Rejected.** Rewriting the registry's sets is safe only if no lane has entered them, which the registry cannot know. Skipping only to an equal set fails once another change follows the additions.

**Tests.** `skipped_sets` and `certified_blocks_survive_random_faults_with_cancelled_changes_and_stale_registries` in `veract-replication`. In `grown_tiers`:
`only_storage_node_restarts_after_the_removal_of_one_that_never_started` and `only_storage_node_is_replaced_after_its_first_successor_never_started`.

**Open.** A tier that stops before such nodes are removed waits until they start, because a rolled-back disk looks the same:
`known_issues::only_node_restarts_without_an_added_node_that_never_started`.

**Cost.** When half or more of a set is drained at once, the first of those nodes leaves only with the successors of the others.
