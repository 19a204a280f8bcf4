//! Lists resident states for other members, and accepts the states that were loaded from their lists.

use veract_packets::Response;
use veract_protocol::{Height, ProcessId, ShardId, Slot, limits::MAX_BATCH_ITEMS};

use super::{Executor, record::Activity};
use crate::{preload::PreloadedState, replay::LoadedState};

impl Executor {
    /// Returns the heads of the processes of `shards` in one page of the resident states.
    pub fn list_states(&self, shards: &[ShardId], first_index: u32) -> Response {
        let keys = self.residents.iter().skip(first_index as usize).take(MAX_BATCH_ITEMS);
        let heads = (keys.filter_map(|key| self.records.get(*key)))
            .filter(|record| shards.contains(&record.id.shard()) && !record.is_head_tentative)
            .filter_map(|record| Some((record.id, record.head_slot, record.head_hash?)));
        let next_index = first_index.saturating_add(MAX_BATCH_ITEMS as u32);
        let next_index = Some(next_index).filter(|index| (*index as usize) < self.residents.len());
        Response::States { heads: heads.collect(), next_index }
    }

    /// A quarter of the budget stays free, so that preloading never evicts a state.
    pub fn has_preload_capacity(&self) -> bool {
        self.owners.state_bytes < self.budget.states / 4 * 3
    }

    /// Whether the state of `process` at `slot` is missing, and no message has started its load.
    pub fn accepts_preload(&self, process: ProcessId, slot: Slot) -> bool {
        self.keys.get(&process).map(|key| &self.records[*key]).is_none_or(|record| {
            record.snapshot.is_none()
                && record.activity == Activity::Idle
                && record.head_slot == slot
                && !record.is_head_tentative
        })
    }

    /// Keeps `state` for the next entry of its process. If the state is outdated, that entry has a gap
    /// before it, which is read like any backlog.
    pub fn install_preloaded_state(&mut self, state: PreloadedState) {
        let PreloadedState { state: LoadedState { snapshot, link, local_slot }, conviction_count } =
            state;
        let (process, slot) = (snapshot.state.id(), snapshot.slot());
        // Every pending timer has a record, so a timer without one has been fired or replaced.
        let has_stale_timer = snapshot.state.timer().is_some()
            && self.keys.get(&process).is_none_or(|key| self.records[*key].timer.is_none());
        // A conviction may have revoked the checkpoint from which the state was restored.
        let may_be_revoked = conviction_count != self.io.registry().convictions().len();
        if has_stale_timer || may_be_revoked || !self.accepts_preload(process, slot) {
            return;
        }
        let key = self.find_or_insert_record(process, slot);
        self.records[key].head_hash = Some(snapshot.state.log_hash());
        self.records[key].write_position.slot = local_slot;
        self.install_state(key, snapshot, link);
        self.schedule_process(key);
        self.io.count("compute_preloaded_states", 1);
    }

    /// Whether a process of `shard` waits for a load for its entries up to `height`.
    pub fn has_pending_load(&self, shard: ShardId, height: Height) -> bool {
        self.cursor_candidates.iter().map(|key| &self.records[*key]).any(|record| {
            record.id.shard() == shard
                && record.activity == Activity::Waiting
                && record.needs_load()
                && record.backlog_height <= height
        })
    }
}
