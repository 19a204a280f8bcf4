# `add-node` reused a leaked key after a restore

**Found by** an independent model tester of the operator's tools. The script was lost, so the case was rebuilt from its title: a node is added after
a backup and removed for a leaked key, the network is restored without `network.registry`, and the next `add-node` admits that key again.

**Cause.** The restored registry gave the next node the removed one's name. `add-node` took any key file under that name for the leftover of an
attempt that had not applied.

**Fix.** A key is reused only beside the marker `add-node.pending`, which success, `drain-node` and `remove-node` delete. Otherwise the command
exits 2, and asks for another `--name` or an explicit `--public-key`.

**Tests.** `key_that_was_removed_before_a_restore_is_not_added_again`.

**Regression.** An independent model tester of operations failed a write between the key and its marker. The repetition then refused its own key.
An empty marker now precedes the key, at the cost of one more synchronous write (`add_node_is_repeatable_after_a_failed_write`).
