# Units and backups after an accepted loss of segments

**Found by** an independent model tester of the disk and backup fixes. After every copy of a segment was lost and the operator had accepted that,
the compute units never became ready, and `backup` failed.

**Cause.** A unit reads the feed above its cursors to learn which processes have unfinished work, and retried that for ever. The cursors
themselves could be in the lost segment. `backup` took the missing segment for damage.

**Fix.** Storage answers `NotFound` for a feed that needs an accepted loss, and leaves out cursors that lie in one. On that answer a unit lists all processes of
its shards, and counts none of their slots as done. That drops no delivery, whether or not the answer was true, so the loss needs no certificate.
A backup and a restore copy the consent in place of the segment.

Rejected: skipping the lost heights. Proofs of intact neighbouring blocks also need the lost segment, so the outboxes of intact processes would have been skipped too.

**Tests.** `units_become_ready_after_an_accepted_loss_of_segments`, `outboxes_are_delivered_although_the_feed_since_the_last_cursor_is_lost`.

**Cost.** Such a unit executes its shards again from slot 1. A process with lost slots then never runs again, and its load is retried for ever.

**Later.** That list had only spawned processes, so an id without a spawn never sent the failure replies for its surviving messages. The unit now lists all heads.
The compute tests' storage had always listed them, which hid the bug; `id_without_a_spawn_sends_its_failure_reply_although_the_feed_is_lost` has a faithful one.

**Open.** An independent model tester found that this cost also hits a process with an intact checkpoint behind the loss, presumably because the units' last full cursor is in the lost segment. No fix was tried.
A start from that checkpoint would drop any message that its earlier slots have not delivered. `process_with_a_checkpoint_after_an_accepted_loss_executes_again` is the expected failure.
