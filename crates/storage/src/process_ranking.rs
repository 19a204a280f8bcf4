//! Selects the processes with the latest entries or of one owner, in a bounded share of a thread.

use std::{cmp::Reverse, sync::Arc};

use veract_packets::{PROCESS_PAGE_SIZE, Response};
use veract_protocol::{
    ProcessId, ProcessList, PublicKey, Registry, Result, Signed,
    admission::{Head, Row, RowKey},
    ensure,
    limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::Instant;

use crate::{shared_lane::SharedNode, state_reader::StateReader, step::Step};

/// Microseconds for which a ranking is reused, for each head that its scan visited.
const REUSE_TIME_PER_HEAD: u64 = 5;
/// Heads that a search may visit for each microsecond until the next search.
const SEARCHED_HEADS_PER_MICROSECOND: u64 = 4;

/// Returns `step`, which is of [`ProcessRanking::find_processes`], with its page signed in `list`.
pub fn sign_process_list(step: Step, mut list: ProcessList, node: Arc<SharedNode>) -> Step {
    Step::ReadObjects(Box::new(move || {
        let step = if let Step::ReadObjects(read_rows) = step { read_rows()? } else { step };
        let Step::Respond(response) = step else { unreachable!("a search reads at most once") };
        let Response::Processes(page) = *response else { unreachable!("a search yields a page") };
        list.processes = page.into_iter().map(|(process, head)| (process, head.slot)).collect();
        Ok(Response::ProcessList(Signed::new(&node.identity, list).into()).into())
    }))
}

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
    ) -> Result<Step> {
        let owned_count = state.read(1, |state_machine| {
            let shard = state_machine.state.get_shard(first.shard())?;
            Ok(owner.map(|owner| shard.get_process_count(&owner)))
        })?;
        if owned_count == Some(0) {
            return Ok(Response::Processes(Vec::new()).into());
        }
        let is_match =
            move |head: &Head| head.is_spawned && (owner.is_none() || head.owner == owner);
        self.find_heads(state, registry, now, first, is_match)
    }

    /// Returns one page of the ids in the shard of `first`, from it on, whose head `is_match`. A later head
    /// of a matching process must match too.
    pub fn find_heads(
        &mut self,
        state: &mut StateReader,
        registry: &Registry,
        now: Instant,
        first: ProcessId,
        is_match: impl Fn(&Head) -> bool + Send + 'static,
    ) -> Result<Step> {
        let head_count = state.read(0, |state_machine| {
            Ok(state_machine.state.get_shard(first.shard())?.resident_counts()[0])
        })?;
        ensure!(
            now >= self.next_search_at,
            Overloaded,
            "the last search of processes was too recent"
        );
        self.next_search_at = now + head_count as u64 / SEARCHED_HEADS_PER_MICROSECOND;
        let mut matches = Vec::new();
        let shard_index = registry.parameters().get_shard_index(first.shard());
        state.scan_heads(shard_index, |process, head| {
            // A process with only uncommitted entries would leave the page short, which ends the paging.
            if process >= first && head.slot > 0 && is_match(head) {
                matches.push(process);
            }
        })?;
        let mut page = read_processes(state, &select_lowest(matches, PROCESS_PAGE_SIZE))?;
        // They follow the scan, so they have every row that was evicted during it.
        let files = state.read(0, |state_machine| Ok(state_machine.row_files().clone()))?;
        if files.is_empty() {
            return Ok(Response::Processes(page).into());
        }
        Ok(Step::ReadObjects(Box::new(move || {
            let end_length = page.len() + PROCESS_PAGE_SIZE;
            for row in files.scan_rows(shard_index as u16, RowKey::Head(first)) {
                let (index, Row::Head(process, row)) = row? else { break };
                if usize::from(index) != shard_index || page.len() == end_length {
                    break;
                }
                page.extend(is_match(&row.head).then_some((process, row.head)));
            }
            // The sort is stable, so a resident head hides the stored one.
            page.sort_by_key(|(process, _)| *process);
            page.dedup_by_key(|(process, _)| *process);
            page.truncate(PROCESS_PAGE_SIZE);
            Ok(Response::Processes(page).into())
        })))
    }

    /// The latest heads of a lane are always resident.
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
