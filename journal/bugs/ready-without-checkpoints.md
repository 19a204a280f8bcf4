# A refilled storage node was ready before it had its checkpoints

**Found by** a model checker of changed tests, and shown on the real programs by an independent model tester of the operator's tools.

**How it showed.** An operator who replaced each disk as soon as the previous node was ready lost checkpoints.

**Cause.** Readiness covered only the logs. The copy of the objects ran beside it, as a notice.

**Fix.** A node with a new, restored or damaged disk checks its objects once its lanes have caught up, and is not ready until then: in `/ready`, `/status`, `network status` and
`network restart`. It votes meanwhile. A marker on each volume records a complete check, so neither a restart during the copy nor a replaced added volume evades the wait.

**Rejected.** Waiting after every start would make each step of a rolling restart read all objects, and would leave intact nodes unready while another lane is down.

**A source that is down.** At first the node was ready after three attempts, so the operator could go on and destroy the only copy. Now it stays unready while it lacks
one of the last two counted checkpoints of a process and a node that may have it does not answer. That ends when the node answers, also with an empty disk, or is removed.
`refilling_node_is_not_ready_until_the_only_source_of_a_checkpoint_returns` and `..._is_removed` failed without this.
The cost: `network restart` refuses to start that source, since a peer is not ready. Start it directly.

**Limit.** An older checkpoint, a listing that fails for one process and a disk that refuses objects still get three attempts before the node is ready. It keeps trying.
Every node may have freed an older checkpoint, so waiting for those would keep each new disk unready while any storage node is down.

**Regression.** An independent model tester found nodes unready for 182 s after an accepted loss of segments, because each listing of a lost checkpoint record ran into its timeout.
Storage now leaves such records out of a listing.

**Tests.** `checkpoint_survives_the_replacement_of_each_disk_in_turn` waits only for readiness again, but its copy is so quick that it also passed without the fix.
`node_on_an_empty_disk_is_not_ready_before_it_has_stored_its_checkpoints` blocks the copy. `storage_node_becomes_ready_after_an_accepted_loss_of_a_checkpoint_record` covers the regression.

**Cost.** Such a node is ready later, and so is each node at its first start after an upgrade. That time was not measured.

After that change, `backup` failed on a checkpoint whose slot was in the lost segment. Such a slot now counts as present.
`backup_keeps_a_checkpoint_whose_slot_is_in_an_accepted_loss` fails without that.

**Replacing a dead node.** An independent model tester showed that an added node waits for the dead one if no running node has some latest checkpoint, as after a restore from a stopped node's backup.
The documented steps waited for `/ready` before `remove-node`, and so never ended. Only the operator knows that the node will not return, so the steps now say to remove it then, as `network status` does.
