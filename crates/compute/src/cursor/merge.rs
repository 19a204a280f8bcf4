//! Decides from the cursors of one committee what a recovering unit still has to do.

use std::{cmp::Reverse, collections::BTreeMap};

use veract_protocol::{Height, ProcessId, Slot};

use super::format::{PendingWork, ShardCursor};

/// A cursor that is further than this below the threshold height is ignored. A closer one can
/// outvote false pending work, at the cost of scanning the blocks in between.
const MAX_CURSOR_LAG: Height = 4_096;
/// The replay of this many slots costs about as much as the scan of one block of a busy lane.
const SLOTS_PER_SCANNED_BLOCK: u64 = 64;
/// The load of a process counts as the replay of this many slots.
const SLOTS_PER_LOAD: u64 = 16;

/// The cursors of one committee for one shard, extended by the entries above their heights.
pub struct CursorMerge {
    threshold: usize,
    /// At least `threshold`, in descending height order.
    cursors: Vec<ShardCursor>,
}

impl CursorMerge {
    /// `cursors` are those of distinct members; a member without one claims nothing.
    pub fn new(mut cursors: Vec<ShardCursor>, threshold: usize) -> Self {
        cursors.resize(cursors.len().max(threshold), ShardCursor::default());
        cursors.sort_by_key(|cursor| Reverse(cursor.height));
        let lowest_height = cursors[threshold - 1].height.saturating_sub(MAX_CURSOR_LAG);
        cursors.retain(|cursor| cursor.height >= lowest_height);
        Self { threshold, cursors }
    }

    /// Drops the cursors below the threshold's height whose scan would cost more than the work that they
    /// could outvote. That of a failed member falls behind, so its scan would grow with the outage.
    pub fn drop_lagging_cursors(&mut self, get_head_slot: impl Fn(ProcessId) -> Slot) {
        let highest = &self.cursors[..self.threshold];
        let mut disputed_slot_count = 0_u64;
        for (process, claim) in highest.iter().flat_map(|cursor| &cursor.pending_work_items) {
            let is_agreed =
                highest.iter().all(|cursor| cursor.pending_work_items.get(process) == Some(claim));
            let slot_count = match claim {
                _ if is_agreed => 0,
                PendingWork::Replay(slot) => {
                    SLOTS_PER_LOAD.saturating_add(get_head_slot(*process).saturating_sub(*slot))
                }
                PendingWork::Wake(_) => SLOTS_PER_LOAD,
            };
            disputed_slot_count = disputed_slot_count.saturating_add(slot_count);
        }
        let max_lag = disputed_slot_count / SLOTS_PER_SCANNED_BLOCK;
        let lowest_height = highest[self.threshold - 1].height.saturating_sub(max_lag);
        self.cursors.retain(|cursor| cursor.height >= lowest_height);
    }

    /// [`CursorMerge::add_entry`] needs every entry of the shard above this height.
    pub fn get_start_height(&self) -> Height {
        self.cursors.last().map_or(0, |cursor| cursor.height)
    }

    /// The processes that any cursor lists, with repetitions.
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        self.cursors.iter().flat_map(|cursor| cursor.pending_work_items.keys().copied())
    }

    /// Records that the cursors below `height` say nothing about `slot` of `process`.
    pub fn add_entry(&mut self, height: Height, process: ProcessId, slot: Slot) {
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.height < height) {
            let pending_work =
                cursor.pending_work_items.entry(process).or_insert(PendingWork::Replay(slot));
            *pending_work = PendingWork::Replay(slot).min(*pending_work);
        }
    }

    /// Returns, for each process, the least work that `threshold` members consider sufficient. One
    /// of them is honest, so no outbox or timer is left out.
    pub fn decide_pending_work_items(&self) -> BTreeMap<ProcessId, PendingWork> {
        let decide_pending_work = |process| {
            let claims =
                self.cursors.iter().filter_map(|cursor| cursor.pending_work_items.get(&process));
            let mut claims: Vec<_> = claims.collect();
            claims.sort_unstable();
            Some((process, **claims.get(self.cursors.len() - self.threshold)?))
        };
        self.processes().filter_map(decide_pending_work).collect()
    }
}
