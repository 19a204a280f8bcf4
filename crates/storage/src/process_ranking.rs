//! Selects the processes with the latest entries or of one owner, in a bounded share of a thread.

use std::cmp::Reverse;

use veract_packets::PROCESS_PAGE_SIZE;
use veract_protocol::{
    ProcessId, PublicKey, Registry, Result, admission::Head, ensure, limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::Instant;

use crate::state_reader::StateReader;

/// Microseconds for which a ranking is reused, for each head that its scan visited.
const REUSE_TIME_PER_HEAD: u64 = 5;
/// Heads that a search may visit for each microsecond until the next search.
const SEARCHED_HEADS_PER_MICROSECOND: u64 = 4;

#[derive(Default)]
pub struct ProcessRanking {
    /// Latest first.
    processes: Vec<ProcessId>,
    expires_at: Instant,
    next_search_at: Instant,
}

impl ProcessRanking {
    /// Returns the current heads of the `count` highest-ranked processes, latest first.
    pub fn list_processes(
        &mut self,
        state: &mut StateReader,
        now: Instant,
        count: usize,
    ) -> Result<Vec<(ProcessId, Head)>> {
        if now >= self.expires_at {
            self.rank_processes(state, now)?;
        }
        let mut heads = read_processes(state, &self.processes[..count.min(self.processes.len())])?;
        heads.sort_unstable_by_key(|(process, head)| (Reverse(head.timestamp), *process));
        heads.dedup();
        Ok(heads)
    }

    /// Returns the lowest page of the spawned processes of the shard of `first` from `first` on,
    /// with `owner` if given.
    pub fn find_processes(
        &mut self,
        state: &mut StateReader,
        registry: &Registry,
        now: Instant,
        first: ProcessId,
        owner: Option<PublicKey>,
    ) -> Result<Vec<(ProcessId, Head)>> {
        let owned_count = state.read(1, |state_machine| {
            let shard = state_machine.state.get_shard(first.shard())?;
            Ok(owner.map(|owner| shard.get_process_count(&owner)))
        })?;
        if owned_count == Some(0) {
            return Ok(Vec::new());
        }
        let is_match = |head: &Head| head.is_spawned && (owner.is_none() || head.owner == owner);
        self.find_heads(state, registry, now, first, is_match)
    }

    /// Returns one page of the ids in the shard of `first`, from it on, whose head `is_match`.
    pub fn find_heads(
        &mut self,
        state: &mut StateReader,
        registry: &Registry,
        now: Instant,
        first: ProcessId,
        is_match: impl Fn(&Head) -> bool,
    ) -> Result<Vec<(ProcessId, Head)>> {
        let head_count = state.read(0, |state_machine| {
            Ok(state_machine.state.get_shard(first.shard())?.process_count())
        })?;
        ensure!(
            now >= self.next_search_at,
            Overloaded,
            "the last search of processes was too recent"
        );
        self.next_search_at = now + head_count as u64 / SEARCHED_HEADS_PER_MICROSECOND;
        let mut matches = Vec::new();
        state.scan_heads(
            registry.parameters().get_shard_index(first.shard()),
            |process, head| {
                if process >= first && is_match(head) {
                    matches.push(process);
                }
            },
        )?;
        read_processes(state, &select_lowest(matches, PROCESS_PAGE_SIZE))
    }

    fn rank_processes(&mut self, state: &mut StateReader, now: Instant) -> Result<()> {
        let mut ranks = Vec::new();
        for shard_index in
            0..state.read(0, |state_machine| Ok(state_machine.state.shards().len()))?
        {
            state.scan_heads(shard_index, |id, head| ranks.push((Reverse(head.timestamp), id)))?;
        }
        self.expires_at = now + ranks.len() as u64 * REUSE_TIME_PER_HEAD;
        self.processes = select_lowest(ranks, MAX_BATCH_ITEMS).iter().map(|(_, id)| *id).collect();
        Ok(())
    }
}

/// Returns those of `processes` that have entries, with their heads.
fn read_processes(
    state: &mut StateReader,
    processes: &[ProcessId],
) -> Result<Vec<(ProcessId, Head)>> {
    let heads = processes.iter().copied().zip(state.read_heads(processes)?);
    Ok(heads.filter(|(_, head)| head.slot > 0).collect())
}

/// Returns the `count` lowest distinct `items` in ascending order.
fn select_lowest<T: Ord + Copy>(mut items: Vec<T>, count: usize) -> Vec<T> {
    let mut lowest = Vec::new();
    while lowest.len() < count && !items.is_empty() {
        let missing_count = (count - lowest.len()).min(items.len());
        items.select_nth_unstable(missing_count - 1);
        items[..missing_count].sort_unstable();
        lowest.extend(items.drain(..missing_count));
        lowest.dedup();
    }
    lowest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_that_a_scan_visited_twice_do_not_shorten_a_page() {
        assert_eq!(select_lowest(vec![9, 2, 1, 2, 7, 1, 5, 5], 4), [1, 2, 5, 7]);
        assert_eq!(select_lowest(vec![3, 3], 4), [3]);
    }
}
