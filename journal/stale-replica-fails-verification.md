# A stale replica made `verify` and `audit` fail an honest network

**Found by** an independent model tester of the core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| While one storage node had missed a recovery, 29 of 96 checks exited with 1, and `audit` reported a violation of P1. | The verifier took any replica's page, and a certificate of an earlier epoch is invalid. | Such a response counts as unavailable, so the next replica is asked. |
| On the minority's side of a partition, `audit` reported a timer that had fired as missing. | It believed one replica's last slot. | A majority must confirm that the log ends there, as for a missing source slot. |
| By reading: a verifier that starts at the stale replica can combine both histories. | It adopted a recovery in the middle of a check. | If it has accepted data before, the check ends without a verdict. |
| A lead of that tester: its checkpoints of lost slots count as false. | A list of checkpoints has no certificate. | Those from before the recovery are dropped from its end while their log hashes differ from the log's. |
| Another lead: messages that a pause holds count as missing. | The registry came from one replica, which may lack the pause. | `audit` asks a majority for the version. Without an answer, a violation of P4 gets no verdict. |

TypeScript needed no change, by reading: it fails over, and after a failed check it first refreshes its registry at that gateway, which is then unavailable.

**Review.** A model tester found that the search for a message lacked the first fix, which it now has.

**Still open.** If the recovery lost registry records, a new client can read the abandoned registry from the stale replica. It then refuses the recovered
history, and about one check in five exits with 1. The tester found that too late for an attempt. The expected failure is `abandoned_registry_of_a_stale_replica_gives_no_verdict`.

**Tests.** `verifier_gets_no_page_of_a_replica_that_has_missed_a_recovery`, `timer_that_an_isolated_replica_lacks_is_no_violation`,
`listed_checkpoint_of_a_lost_slot_fails_no_verification`, `pause_that_a_lagging_replica_lacks_holds_a_message` and `verifier_does_not_combine_data_from_both_sides_of_a_recovery`.

**Cost.** One round of reports for each audit and each overdue timer, and one more read while a process has no checkpoint since a recovery. A check that spans a recovery has to be repeated.
