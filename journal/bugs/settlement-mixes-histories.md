# A settlement reported a result that a restore had lost

**Found by** an independent model tester of the clients.

**How it showed.** `send --wait` waited for a paused branch of a cascade. A restore lost the other branch's deposit, which then ran again and aborted. The command exited 0 and reported the deposit's success, in a slot beyond the log's end.

**Cause.** The Rust client, which also serves the command line and the gateways, kept a cascade's attested results across a recovery. Its dispatcher also ignored a recovered registry with the version number of the abandoned one.

**Fix.** A cascade's tracker starts over when the recovery epoch changes. The dispatcher compares registries by epoch first.

**Test.** `tracker_discards_the_results_that_precede_a_recovery`, and for the dispatcher `settlement_has_no_result_of_a_history_with_an_equal_registry_version`.

**Cost.** Eight bytes per cascade in flight. After a recovery, their results are fetched again.
