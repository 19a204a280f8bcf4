# A step of a client's clock got its messages refused

**Found by** independent model testers of the core and of the clients.

**How it showed.** After steps of -2 minutes and +1 hour, a third of a TypeScript client's sends failed as invalid input.

**Cause.** TypeScript kept its clock's offset for 10 s. A Rust client that only used storage and schedulers kept it for good.

**Fix.** TypeScript compares the wall clock with the monotonic one before it signs, and checks the time again if they have moved apart by 2 s.
Rust checks it with each [refresh of the registry](client-keeps-old-registry.md). Its `sign_message` makes no request, so a message that is signed
before that check can still be refused. Following only the monotonic clock would be wrong instead after a suspension.

**Tests.** "the time for a message's expiry survives a step of the local clock"; `client_that_only_reads_storage_refreshes_its_registry_and_clock`.

**Cost.** Two requests after a step.

**Limit.** `message_is_assigned_right_after_a_step_of_the_clock` is the expected failure of the Rust client. It steps the mock nodes' clocks,
so a fix that watches the local clock needs another test.
