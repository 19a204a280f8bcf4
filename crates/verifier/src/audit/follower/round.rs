//! Replays one round of blocks within the memory budget.
//!
//! A pass ends when its states exceed the budget. The slots that it has not reached become backlogs, so
//! the follower can save and evict. The next pass continues those from the blocks at hand.

use std::collections::BTreeMap;

use veract_protocol::{HashedBlock, LaneId, LaneShare, Timestamp};

use super::{
    FollowError, Follower, PARTITION_COUNT,
    limits::{
        GROWTH_BYTES_PER_ENTRY, MIN_CREDIT_BYTES, MemoryCredit, ROUND_GROWTH_BYTES, RoundFuel,
        compute_max_slot_growth,
    },
    position::LanePosition,
};
use crate::{
    Verifier,
    audit::partition::{WorkItem, distribute_work},
    parallel::map_parallel,
};

/// Each pass but the last ends with a save.
const MAX_PASS_COUNT: usize = 16;

impl Follower {
    /// Replays `blocks`, which end at the positions `lanes`.
    pub(super) fn replay_round(
        &mut self,
        verifier: &Verifier,
        mut blocks: &[HashedBlock],
        lanes: BTreeMap<LaneId, LanePosition>,
        now: Timestamp,
    ) -> Result<(), FollowError> {
        let (registry, share) = (verifier.get_registry(), self.options.share);
        let mut work = distribute_work(blocks, PARTITION_COUNT);
        for (cached, items) in self.partitions.iter_mut().zip(&mut work) {
            if share != LaneShare::ALL {
                items.retain(|item| share.contains(registry.get_lane(item.process().shard())));
            }
            let previous = std::mem::replace(&mut cached.partition.registry, registry.clone());
            if previous.policy().version() != registry.policy().version() {
                cached.send_windows.apply_policy(&cached.partition);
            }
            cached.partition.limits.max_growth_bytes =
                compute_max_slot_growth(self.options.memory_budget);
            cached.round_fuel = RoundFuel::new(now);
        }
        let entry_count =
            work.iter().flatten().filter(|item| matches!(item, WorkItem::Execute(_))).count();
        let mut growth_bytes = ROUND_GROWTH_BYTES + entry_count * GROWTH_BYTES_PER_ENTRY;
        for pass_number in 1.. {
            let free_bytes = self.options.memory_budget.saturating_sub(self.count_resident_bytes());
            let credit_bytes = free_bytes.max(MIN_CREDIT_BYTES).min(growth_bytes);
            growth_bytes -= credit_bytes;
            self.run_pass(verifier, &mut work, &MemoryCredit::new(credit_bytes))?;
            self.collect_holds(blocks);
            self.is_dirty |= !blocks.is_empty() || pass_number > 1;
            self.position.lanes.clone_from(&lanes);
            self.collect_late_checkpoints()?;
            self.collect_suspects(&verifier.get_registry(), std::mem::take(&mut blocks))?;
            if work.iter().all(Vec::is_empty) || growth_bytes == 0 || pass_number == MAX_PASS_COUNT
            {
                break;
            }
            self.release_memory(verifier.vm)?;
        }
        self.partitions.iter_mut().for_each(|cached| cached.deferred_processes.clear());
        self.advance_suspended_backlogs();
        Ok(self.maintain_store(verifier.vm)?)
    }

    /// Leaves in `work` what `memory` has not sufficed for. After a failure this follower is the one that
    /// was last saved.
    fn run_pass(
        &mut self,
        verifier: &Verifier,
        work: &mut [Vec<WorkItem>],
        memory: &MemoryCredit,
    ) -> Result<(), FollowError> {
        let store = self.store.clone();
        let tasks = self.partitions.iter_mut().zip(work);
        let mut tasks = Vec::from_iter(tasks.filter(|(_, items)| !items.is_empty()));
        tasks.sort_by_key(|(_, items)| std::cmp::Reverse(items.len()));
        let outcomes = map_parallel(verifier.thread_count, tasks.into_iter(), |(cached, items)| {
            cached.apply_work(verifier, &*store, items, memory)
        });
        if let Some(error) = outcomes.into_iter().find_map(Result::err) {
            self.finish_save()?;
            *self = Self::open(store, &verifier.get_registry(), self.options)?;
            return Err(error);
        }
        for cached in &mut self.partitions {
            self.position.slot_count += std::mem::take(&mut cached.partition.report.slot_count);
        }
        Ok(())
    }
}
