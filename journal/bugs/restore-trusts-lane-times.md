# A restore kept orphaned deliveries if lanes' times differed

**Found by** an independent model tester of the core, by reading. A test of the library then showed it.

**Cause.** With a `replication_factor`, `restore` checked only the blocks from 60 s before the earliest lane's end. After wrong clocks a lane can be hours ahead, and the deliveries from
its lost slots are then older than that.

**Fix.** It also checks all other blocks since the last recovery. There it skips deliveries from a lane with lost segments, and entries of releases without recovery epochs. A network may
have run on with such orphans for months, and a restore must not drop those months. For these two cases the 60 s remain.

**Rejected.** A bound from the backups' creation times misses a lane that is behind, and a stale copy.

**Later, for those two cases.** In a lane with lost segments, the head of the source process decides: a slot up to it was there, and one beyond it is an orphan. The head comes from
the lane's snapshot. For an earlier release's entry, or without that snapshot, the two histories give equal blocks, so `restore` names the delivery and the operator chooses `--orphans keep` or `exclude`.
A restore starts an epoch, so the question does not return.

**Later, for orphans inside a loss.** An independent model tester restored six real nodes from a lane with an accepted loss, and from an older backup of the other lane. The only orphans were in the
lost blocks, so `restore` exited with 0. The snapshot had counted them, so the source's next message to that shard was dropped as a duplicate, even for a new target. A channel stores no source slot, so no exact
check exists: a loss is now ambiguous if the lane has a channel from a lane that ends before it. Ending a lane before its loss had also failed, because the copy measured the missing file.

**Tests.** `consistent_prefix` in `veract-storage`.

**Cost.** With a `replication_factor`, `restore` decodes each of those blocks and looks up its source slots, and repeats that after each such find. A lookup scanned its process's unsealed entries, so `restore` now first seals the backup's committed blocks in memory.
On a loaded machine, with three backups of 40 s at 4,000 messages/s and three alternating runs, the release build of `aefc3b0d` took 8.7 to 10.6 s, and a development build with this change 4.3 s.
Without the sealing, that build took 23 to 40 s beside the release's 11 to 14 s.
