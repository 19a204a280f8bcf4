# An added node exited on a lagging replica's word

**Found by** an independent model tester of the operator's tools. A node that had just been added exited with 2, which systemd does not retry.

**Cause.** It took one replica's registry, which lacked its key, for the current one.

**Fix.** It calls its key unregistered only on the registry of a storage majority.

**Test.** `added_node_does_not_exit_on_the_registry_of_one_lagging_replica` in `operations/administration.rs`.

**Cost.** A node with a wrong key waits for a storage majority before it exits.
