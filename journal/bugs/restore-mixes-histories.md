# A restore combined lanes of two histories

**Found by** an independent model tester of the operator's tools.

**How it showed.** Monday's backups were restored. Later, one lane came from Tuesday's abandoned backup and the others from the new history. A target kept 5 deliveries that its source never sent, and the next 3 messages never arrived.

**Cause.** A delivery counted as having its source if any slot with that number existed.

**Fix.** The source block must be of the delivery's epoch or an earlier one, in a copy that reaches the delivery's epoch. The search goes back to where the copies' epochs part.

**Tests.** `mixed_lanes::restore_keeps_no_delivery_whose_source_slot_is_of_another_history`.

**Cost.** If a copy of a lane precedes a recovery, later deliveries from it are left out even if that recovery lost nothing. Their source sends them again.
