# Spawns in flight at the process limit blocked a unit

**Found by** an independent model tester of throttles and limits.

**How it showed.** One member kept over 8 MiB of unconfirmed spawns and skipped their owner, or all owners. With another member down,
nothing settled.

**Cause.** Members see the limit at different slots, so spawns that only one has executed never get a second attestation.

**Fix.** When an owner reaches its limit or loses its admission, a unit drops its unconfirmed messages and executes those slots again, as
for a pause.

**First attempt.** With only that, the reproduction still failed in one of six runs. By reading, speculative forks and worker slices from before the
limit were adopted without a check. They are now discarded too.

**Tests.** `spawns_in_flight_at_the_process_limit_do_not_block_other_processes`, `spawn_that_ran_ahead_of_the_process_limit_is_held` and
`spawn_in_a_slice_that_began_before_the_process_limit_is_held`.

**Cost.** The owner's processes with messages in flight are loaded again once.
