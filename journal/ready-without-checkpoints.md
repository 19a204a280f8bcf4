# A refilled storage node was ready before it had its checkpoints

**Found by** a model checker of changed tests, and shown on the real programs by an independent model tester of the operator's tools.

**How it showed.** An operator who replaced each disk as soon as the previous node was ready lost checkpoints.

**Cause.** Readiness covered only the logs. The copy of the objects ran beside it, as a notice.

**Fix.** A node with a new, restored or damaged disk checks its objects once its lanes have caught up, and is not ready until then: in `/ready`, `/status`, `network status` and
`network restart`. It votes meanwhile. A marker on each volume records a complete check, so neither a restart during the copy nor a replaced added volume evades the wait.

**Rejected.** Waiting after every start would make each step of a rolling restart read all objects, and would leave intact nodes unready while another lane is down.

**Limit.** After three attempts at a source that does not answer, the node is ready, and keeps trying.

**Test.** `checkpoint_survives_the_replacement_of_each_disk_in_turn` waits only for readiness again.

**Cost.** Such a node is ready later, and so is each node at its first start after an upgrade. That time was not measured.
