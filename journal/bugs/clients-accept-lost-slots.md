# Clients accepted answers about lost slots

**Found by** an independent model tester of the operator's tools.

**How it showed.** `veract results` printed the results of lost messages, with exit code 0. The TypeScript client accepted a balance of the
abandoned log for a slot that it had verified, and reported the upload of a module that the restore had lost.

**Cause.** The Rust client compared only a page's first result with the log, and a unit served cached results by slot alone. Answers named
no history. A refresh asked only for later registry records, so it never noticed that known ones were gone.

**Fix.** Answers of another history fail their signature check. The Rust client also compares a page's last result with the log, and a unit
compares each cached result with its entry, which covers disks that were rolled back without a recovery. TypeScript refuses an answer whose
log hash differs from the one that it holds for that slot. Both clients fetch their last registry record again in each refresh and before
they skip an upload, and ask a majority if it is missing. `verify --file` says when a file precedes a recovery in `network.registry`.

**Tests.** `results_of_lost_slots_are_not_printed_after_a_rollback_of_all_disks`,
`nothing_that_was_signed_or_seen_before_a_restore_counts_after_it`, and three tests in `cursors.test.ts`.

**Cost.** One more read from storage for each page of several results, one record and its proof in each refresh, and one round trip
before a skipped upload.

The Rust client's upload at first took an unanswered check of its registry for a confirmation. That is the likely cause of one failure of `nothing_that_was_signed_or_seen_before_a_restore_counts_after_it` on a busy machine. It now needs the answer.
