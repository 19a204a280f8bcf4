# A refilled storage node was ready before it had its checkpoints

**Found by** a model checker of changed tests, and shown on the real programs by an independent model tester of the operator's tools.

**How it showed.** An operator who replaced each disk as soon as the previous node was ready lost checkpoints.

**Cause.** Readiness covered only the logs. The copy of the objects ran beside it, as a notice.

**Fix.** A node with a new, restored or damaged disk checks its objects once its lanes have caught up, and is not ready until then: in `/ready`, `/status`, `network status` and
`network restart`. It votes meanwhile. A marker on each volume records a complete check, so neither a restart during the copy nor a replaced added volume evades the wait.

**Rejected.** Waiting after every start would make each step of a rolling restart read all objects, and would leave intact nodes unready while another lane is down.

**Limit.** After three attempts at a source that does not answer, the node is ready, and keeps trying.

**Regression.** An independent model tester found nodes unready for 182 s after an accepted loss of segments, because each listing of a lost checkpoint record ran into its timeout.
Storage now leaves such records out of a listing.

**Tests.** `checkpoint_survives_the_replacement_of_each_disk_in_turn` waits only for readiness again, but its copy is so quick that it also passed without the fix.
`node_on_an_empty_disk_is_not_ready_before_it_has_stored_its_checkpoints` blocks the copy. `storage_node_becomes_ready_after_an_accepted_loss_of_a_checkpoint_record` covers the regression.

**Cost.** Such a node is ready later, and so is each node at its first start after an upgrade. That time was not measured.

After that change, `backup` failed on a checkpoint whose slot was in the lost segment. Such a slot now counts as present. Only the tester's script covers this.
