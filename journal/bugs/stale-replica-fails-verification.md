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

**Tests.** `verifier_gets_no_page_of_a_replica_that_has_missed_a_recovery`, `timer_that_an_isolated_replica_lacks_is_no_violation`,
`listed_checkpoint_of_a_lost_slot_fails_no_verification`, `pause_that_a_lagging_replica_lacks_holds_a_message` and `verifier_does_not_combine_data_from_both_sides_of_a_recovery`.

**Cost.** One round of reports for each audit and each overdue timer, and one more read while a process has no checkpoint since a recovery. A check that spans a recovery has to be repeated.

## A recovery that lost registry records

**How it showed.** That tester saw about one check in five exit with 1.

**Cause.** A new client read the abandoned registry from the stale replica. Its certificates are valid, so the client refused the recovered history as a false proof. If that history had no more records, connecting did not even show the conflict.

**Fix.** `adopt_later_history` asks a majority of the control lane's replicas for their last record, and verifies from genesis the registry of one that may have a later epoch. So a claim alone hides no violation.
`verify`, `dispute`, `audit` and `Client::connect` continue with that registry, and other commands do after a refused update. A client that already relies on lost records, from `network.registry` or because it was
running, keeps them and gets no verdict. `run_verifier` asks before each check, and again after a failed one. A fork within one epoch is still invalid.
That first hid the lost slots which `audit --follow` has to report, as an existing test showed, so a watcher is exempt.

TypeScript's `verifyProcess` and `verifyCascade` threw a `VerificationError` under such a registry, which the explorer shows as a failed verification. Now any conflict between the client's registry and a gateway's is no verdict there,
and so is a failure after the epoch has changed.

**Rerun.** On a real cluster with one isolated storage node, 8 of 50 checks exited with 1 and 12 with 3 before the fix. After it, all 100 exited with 0, whether the abandoned registry was longer or shorter than the recovered one.

**What remains.** A client that reaches no replica of the later history cannot know of it.

**Tests.** `crates/client/tests/mock_network/histories.rs`, and "a client whose registry has lost records gives no verdict".

**Cost.** One more round trip to a majority for `Client::connect` and each check, and two for a verifying command. Without a majority, each waits about 1.5 s. TypeScript refreshes its registry before each check.

**`debug`.** An independent model tester showed that the check for a later history made `debug` exit with 3 beside a stale first responder, since it did not adopt that history when it connected.
It now connects as `verify` does. Only the tester's script covers this, because the order of the responders is a race. `trace` still times out there, with exit code 3.
`trace_succeeds_after_a_stale_first_response` is the expected failure. It makes the command's calls with the Rust client, against the mock network.
