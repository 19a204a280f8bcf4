# A feed showed a child's id three seconds before its spawn

Listed from the manual by a model, as the rest of [an earlier bug](query-names-unspawned-child.md).

**Cause.** A page waited for the spawns of every process that it read, and gave up after 3 s, so that one process could not stop its shard's feeds.

**Fix.** A page waits only for the processes of which it has rows, and is then refused as retryable instead of signed. A feed without such a row no longer waits at all.
Only a spawn that the policy may hold still ends the wait, since that can last for ever.

**The first fix** let a stranger stop a module's feeds with a spawn behind its own paced bulk traffic, which an independent model tester showed. A slot that the unit holds or throttles now ends the wait too.

**Cost.** A process with a long linked list of children delays the feeds that select it, as its slow slots already did. The wait adds one look-up on the lane's thread to a page with rows.

**Tests.** `crates/compute/tests/compute/spawns/feeds.rs`. It replaces a test that required the page after 3 s.
