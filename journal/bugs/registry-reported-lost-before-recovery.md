# Clients reported registry records as lost before the recovery had appended them

**Found by** the [combined fault tests](../measurements/combined-faults.md#finds), in one of two runs.

**How it showed.** In the first second after a whole-network restore, `verify`, `results --follow` and `audit --follow` exited with 1 and advised renaming `network.registry`. The network kept all records of that file.

**Cause** (by reading). A restored replica's log is certified, so it answers `GetReport` at once, with the registry version of the backup. Only the new epoch's first leader appends the later records.
`get_current_registry` took any majority with a shorter registry for a loss, and so did the TypeScript client.

**Fix.** A shorter registry is a loss only if the reports name a leader. Without one, both clients retry until their timeout, and then fail as unavailable. The Rust client also requires it to persist
for 1 s under a leader, which covers the time between the election and the append. The TypeScript client has no such delay, so that interval remains; its verification functions report it as unavailable.

**Rejected.** Requiring a later recovery epoch in the reports' term. A rollback of every host keeps the epoch, and must still be reported.

**Tests.** `recovery::current_registry_waits_for_the_records_of_a_recovery` and `recovery::shorter_registry_*` in the client's `mock_network`, and `registry-comparison.test.ts`.

**Cost.** The Rust client reports a real loss 1 s later.

**The first fix hid a real loss.** A review found that the wait accepted any record under the client's version, such as the recovery's own, so a lost module counted as stored. After a wait the Rust client now
compares that record. `other_record_that_a_recovery_appends_is_a_loss` failed without it. Both fixes were tested with mocks and the existing restore tests, and the combined fault tests were not repeated.

One replica answered that comparison, and TypeScript lacked the delay. [A later fix](stale-replica-confirms-lost-module.md) closed both.
