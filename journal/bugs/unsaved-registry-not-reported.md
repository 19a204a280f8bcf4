# Status did not show that a node could not save the registry beside its key

**Found by** an independent model tester of the operator's tools. The earlier systemd unit forbids that write, so an upgraded node silently lacked the [protection against a fork](first-replica-set-forks.md).

**Cause.** The error was only logged.

**Fix.** `network status` reports the notice `registry_unsaved`.

**Test.** `grown_tiers::status_names_a_node_that_cannot_save_the_registry_beside_its_key`.

**Cost.** None.
