# An override could drop slots after its intact replicas had stopped

**Found by** a model that read the rest of [an earlier bug](restore-with-replication-factor.md). An independent model tester of the operator's tools found the second row.

| With a `replication_factor` | Cause | Fix | Test |
| --- | --- | --- | --- |
| A lane went on without slots that only a stopped replica had, and other lanes kept their messages. | `accept-data-loss` counted the intact replicas once, but its override lasts until the poll ends. | The gate counts them too. | `data_loss_override_of_a_separate_lane_waits_while_a_stopped_member_may_have_the_only_copy` |
| An added lane without a block made the command refuse every recovery. | A replica counted as intact only with a certified block. | A lane that was never opened has no slot to lose. | `only_a_lane_that_was_opened_can_lose_slots` |
| The command did not say whose disks it had not seen. | | Its refusals and its result name the nodes that do not respond. | The same, and `restart_beside_two_lost_members_of_five_has_two_remedies_that_lose_nothing` |

**Cost.** The command asks every node for its status, and waits for the silent ones' timeout.
