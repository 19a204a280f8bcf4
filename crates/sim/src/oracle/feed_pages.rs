//! Compares the pages of unfiltered feeds with the certified blocks.

use veract_protocol::{
    HashedEntry, ProcessId, Slot, decode,
    wire::{FeedPage, FeedRow, LanePosition, PageOutcome, PageQuery, PageStatement},
};

use super::{
    Oracle,
    packets::{Verdict, require},
};

impl Oracle {
    /// The client's positions are all certified, and no run loses a certified block.
    pub(super) fn check_feed_page(&self, page: &FeedPage) -> Verdict {
        let PageStatement { query, outcome, .. } = &page.statements[0].statement;
        let PageOutcome::Rows { end, .. } = *outcome else {
            return Err(format!("P5: {query:?} has the outcome {outcome:?}"));
        };
        let rows: Vec<FeedRow> = decode(&page.rows).map_err(|error| format!("P3: {error}"))?;
        rows.iter().try_for_each(|row| self.check_result(&row.result))?;
        let actual = Vec::from_iter(
            rows.iter().map(|row| (row.position, row.result.process, row.result.slot)),
        );
        let expected = self.list_feed_slots(query, end);
        require!(
            actual == expected,
            "P2: {query:?} has the slots {actual:?}, expected {expected:?}"
        )
    }

    fn list_feed_slots(
        &self,
        query: &PageQuery,
        end: LanePosition,
    ) -> Vec<(LanePosition, ProcessId, Slot)> {
        let (shard, mut slots) = (query.shard, Vec::new());
        for height in query.after.height..=end.height {
            let Some(block) = self.get_block(self.registry.get_lane(shard), height) else {
                continue;
            };
            let entries = block.entries().filter(|entry| entry.process().shard() == shard);
            for (entry, entry_count) in entries.zip(1..) {
                let position =
                    LanePosition { height, time: block.metadata.time, shard, entry_count };
                if query.after < position && position <= end && self.is_spawned(entry) {
                    slots.push((position, entry.process(), entry.slot));
                }
            }
        }
        slots
    }

    fn is_spawned(&self, entry: &HashedEntry) -> bool {
        let record = self.processes[&entry.process()].get_slot(entry.slot);
        record.is_some_and(|record| !record.result.outcome.status.is_not_spawned())
    }
}
