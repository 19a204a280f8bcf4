//! Compares the pages of unfiltered feeds with the certified blocks.

use veract_packets::{FeedPage, FeedRow, LanePosition, PageOutcome, PageQuery, PageStatement};
use veract_protocol::{HashedEntry, ProcessId, Slot, decode};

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
            let (time, mut inserted_count) = (block.metadata.time, 0);
            let build_position = |entry_count| LanePosition { height, time, shard, entry_count };
            for (entry, index) in entries.zip(1..) {
                let early_count = self.count_early_slots(entry);
                inserted_count += early_count;
                let offset = if inserted_count > 0 { LanePosition::EARLY_SLOT_OFFSET } else { 0 };
                // The client's positions count only the entries of a block.
                if build_position(index) <= query.after || !self.is_spawned(entry) {
                    continue;
                }
                for distance in (0..=early_count).rev() {
                    let position = build_position(offset + inserted_count + index - distance);
                    if position <= end {
                        slots.push((position, entry.process(), entry.slot - Slot::from(distance)));
                    }
                }
            }
        }
        slots
    }

    /// Returns the number of slots before `entry` if it is the first spawn of its process, or else 0.
    fn count_early_slots(&self, entry: &HashedEntry) -> u32 {
        let history = &self.processes[&entry.process()];
        let mut earlier = (1..entry.slot).filter_map(|slot| history.get_slot(slot));
        let is_first_spawn = entry.message.spawn().is_some()
            && earlier.all(|record| record.entry.message.spawn().is_none());
        if is_first_spawn { entry.slot as u32 - 1 } else { 0 }
    }

    fn is_spawned(&self, entry: &HashedEntry) -> bool {
        let record = self.processes[&entry.process()].get_slot(entry.slot);
        record.is_some_and(|record| !record.result.outcome.status.is_not_spawned())
    }
}
