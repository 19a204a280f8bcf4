# Memory permits counted calls and not bytes

**Found by** the developer of [the first permits](guest-memory-without-permit.md), by arithmetic.

**How it showed.** With a budget of 512 MiB, messages that filled 1,000 MiB took a unit of one lane to 6,134 MiB. Five such anonymous dry runs in four lanes took one to 8,830 MiB.

**Cause.** A permit allowed any growth, and each lane had its own. A call also returned its permit while its state still waited for eviction, and a read
returned it between its replay and its query.

**Fix.** A permit reserves bytes from a pool of the unit, in four steps, and the VM's growth limit holds the call to its step. An owner has an account of one largest guest.
A small request overtakes a large one only if it cannot starve it. A large call waits for the eviction of earlier states, and a read keeps one permit throughout.
The two loads then peaked at 3,556 and 2,813 MiB, in one run each.

**First attempt.** All expensive reads shared one account. A model tester's slow query of a large guest filled it, and another owner's small dry run took 15.5 s
instead of 0.5. Reads now have no account; `small_dry_run_does_not_wait_for_a_large_one_in_another_lane` covers that.

**Tests.** In `growth.rs`: `permits_of_a_lane_admit_no_more_memory_than_its_allowance`, `large_messages_of_one_owner_in_all_lanes_leave_memory_for_another_owner`,
`large_dry_runs_of_all_lanes_run_one_at_a_time` and `feed_pages_fill_memory_only_under_a_permit`. `memory_pool.rs` tests the queue, and
`large_call_waits_for_the_eviction_of_earlier_states` that wait.

**Cost.** A call can start up to three more times. An owner's calls above 171 MiB run one at a time on a unit, and so do such reads: eight messages of 1,000 MiB
took 28 s instead of 13, including a pause of 3 s. On a unit with one lane, different owners' calls above 57 MiB take turns with one of 1 GiB.

The caches for reads [are now bounded too](read-caches-exceed-budget.md).

**Still open.** Two slow reads can also delay a small dry run in any lane, and one can delay a read above 57 MiB: a model tester of the clients measured 9 s and over 30 s against 1 s, on busy cores.
Finer steps would not help, since a stranger's guest can have 1 GiB, which leaves 384 MiB of the pool. A larger pool breaks the bound on memory. A fix has to interrupt the slow read,
and was not built. `small_dry_run_does_not_wait_for_two_reads_in_another_lane` and `dry_run_above_the_first_step_does_not_wait_for_a_large_read_in_another_lane` are the expected failures.

An interruption would not end that either. An interrupted call loses its work, since keeping it keeps its memory. If each may be interrupted, small reads starve an honest slow one, and if a retry may not, a stranger's retry delays as before.
