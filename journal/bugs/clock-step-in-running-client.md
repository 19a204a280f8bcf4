# A step of a client's clock got its messages refused

**Found by** independent model testers of the core and of the clients.

**How it showed.** After steps of -2 minutes and +1 hour, a third of a TypeScript client's sends failed as invalid input.

**Cause.** TypeScript kept its clock's offset for 10 s. A Rust client that only used storage and schedulers kept it for good.

**Fix.** Both clients compare the wall clock with the monotonic one before they sign, and check the time again if they have moved apart by 2 s.
Rust at first checked it only with each [refresh of the registry](client-keeps-old-registry.md), which left 10 s of refusals, also through a gateway's time.
Following only the monotonic clock would be wrong after a suspension.

**Tests.** "the time for a message's expiry survives a step of the local clock"; `client_that_only_reads_storage_refreshes_its_registry_and_clock`;
`gateway_reports_the_time_of_the_network_right_after_a_step_of_its_clock`. The last steps a real process's clock. It replaces an expected failure
that stepped the mock nodes' clocks, which no client can notice without a request.

**Cost.** Two requests after a step.

**Open.** Rust's `sign_message` makes no request, so it uses the result of the last check. An independent model tester of the clients had 20 of 20 such
messages refused 2.5 s after a step of an hour. None ran. Without a request, a step looks like the end of a virtual machine's pause, after which the wall clock
is the right one. The expected failure is `message_signed_right_after_a_step_of_the_clock_is_assigned`.
