# No deletion after an accepted loss

**Found by** an independent model tester, from reading, and shown in the simulator.

**How it showed.** After `accept-data-loss`, no node deleted a further segment of that lane. If the lost segment was not archived yet, the archive stopped too.

**Cause.** The files and the deleted segments were both prefixes of the lane.

**Fix.** Both may have [gaps](../decisions/archive-gaps.md). A file that loses its blocks before it is complete is abandoned.

**Tests.** The first three of `crates/sim/tests/simulation/archive_losses.rs`, which then replace every disk and read every block;
`segments_are_deleted_in_any_order_and_only_within_the_given_heights`; `deletion_and_backup_pass_an_accepted_loss_and_keep_its_neighbors`.
