# TypeScript called a former committee's results invalid

**Found by** an independent model tester of the clients.

**Symptom.** After a committee change, `settleSigned` threw `VerificationError` although every node was honest.

**Cause.** A client counts only the committees from its request on. A gateway can send results of an earlier one: its registry may be older,
and it continued an unsettled cascade with the results that it had saved from an earlier request.

**Fix.** A quorum that no longer counts is an `UnavailableError`, so the client asks again. That covers results, answers and feed pages.
The Rust client, and so the gateway, discards a saved cascade once one of its results has no current quorum.

**Tests.** "signatures of a former committee are requested again, and are not invalid" in `honest-evidence.test.ts`;
`tracker_resumes_only_while_its_results_have_a_current_quorum` in `crates/client`.

**Cost.** Such a cascade's results are fetched again.
