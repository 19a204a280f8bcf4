# A node with an earlier snapshot waited for ever after an accepted loss

**Found** while documenting accepted losses.

**How it showed.** A node whose snapshot preceded the lost blocks stayed at `waiting for the repair of damaged blocks`, until its operator emptied its disk.

**Cause.** It requested its leader's outline, which has a snapshot, only if its log ended before the loss.

**Fix.** It also does when the loss has stopped its replay, and then takes only the snapshot. It keeps its blocks, which may be the only copies.

**Test.** `node_without_a_snapshot_after_an_accepted_loss_takes_that_of_its_leader`, under cuts and with a `replication_factor`.
