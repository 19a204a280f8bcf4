# A restored tier briefly served the registry without its recovery

**Found by** a model that ran the tests of restores on a loaded machine.

**How it showed.** A command that began while the restored nodes started exited with 2 and "invalid signature".

**Cause.** A replica is ready with the first certificate of its term, and the recovery's record follows one commit later. A client in between signed for the abandoned history.

**Fix.** The control lane refuses clients while its certificate has a later epoch than its registry. The first attempt made the replica unready instead, and no recovery ended: the leader builds blocks only while it is ready.

**Test.** `restored_node_serves_no_registry_without_its_recovery`.
