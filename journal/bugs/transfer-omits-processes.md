# A transfer succeeded and omitted processes

Found by an independent model tester.

**Symptom.** With one follower cut off, `transfer-owner` exited with 0 and named neither as passed nor as remaining a process that the revoked key still controlled.

**Cause.** The leader refused one page of the list as overloaded, and the isolated follower answered it from its old state. The list also ended at the lanes of a registry that one replica had refreshed.

**Fix.** Every list of processes takes a [confirmed height](../decisions/confirmed-heights.md) of each lane, and a replica that lacks it refuses the page.

**Tests.** `list_of_processes_does_not_come_from_a_stale_leader`, `tip_omits_a_block_that_no_cut_covers_and_reads_need_their_minimum`, and the rows of `processes` in `stale_replicas`.
