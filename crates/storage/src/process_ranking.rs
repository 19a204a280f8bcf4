//! Selects the processes with the latest entries or of one owner, in a bounded share of the lane's thread.

use std::cmp::Reverse;

use veract_machine::Instant;
use veract_protocol::{
    ProcessId, PublicKey, Result,
    admission::{Head, ShardState},
    ensure,
    limits::MAX_BATCH_ITEMS,
    wire::PROCESS_PAGE_SIZE,
};

/// Microseconds for which a ranking is reused, for each head that its scan visited.
const REUSE_TIME_PER_HEAD: u64 = 5;
/// Heads that a search may visit for each microsecond until the next search.
const SEARCHED_HEADS_PER_MICROSECOND: u64 = 4;

#[derive(Default)]
pub struct ProcessRanking {
    /// Each process with the index of its shard, latest first.
    processes: Vec<(ProcessId, usize)>,
    expires_at: Instant,
    next_search_at: Instant,
}

impl ProcessRanking {
    /// Returns the current heads of the `count` highest-ranked processes, latest first.
    pub fn list_processes(
        &mut self,
        shards: &[ShardState],
        now: Instant,
        count: usize,
    ) -> Vec<(ProcessId, Head)> {
        if now >= self.expires_at {
            *self = Self { next_search_at: self.next_search_at, ..Self::from_shards(shards, now) };
        }
        let mut heads: Vec<_> = (self.processes.iter().take(count))
            .map(|&(process, shard_index)| (process, shards[shard_index].get_head(process)))
            .filter(|(_, head)| head.slot > 0)
            .collect();
        heads.sort_unstable_by_key(|(process, head)| (Reverse(head.timestamp), *process));
        heads
    }

    /// Returns the lowest page of the spawned processes of `shard` from `first` on, with `owner` if given.
    pub fn find_processes(
        &mut self,
        shard: &ShardState,
        now: Instant,
        first: ProcessId,
        owner: Option<PublicKey>,
    ) -> Result<Vec<(ProcessId, Head)>> {
        if owner.is_some_and(|owner| shard.get_process_count(&owner) == 0) {
            return Ok(Vec::new());
        }
        ensure!(
            now >= self.next_search_at,
            Overloaded,
            "the last search of processes was too recent"
        );
        self.next_search_at = now + shard.process_count() as u64 / SEARCHED_HEADS_PER_MICROSECOND;
        let mut matches: Vec<_> = (shard.heads())
            .filter(|(id, head)| {
                **id >= first && head.is_spawned && (owner.is_none() || head.owner == owner)
            })
            .collect();
        if matches.len() > PROCESS_PAGE_SIZE {
            matches.select_nth_unstable_by_key(PROCESS_PAGE_SIZE, |(id, _)| *id);
            matches.truncate(PROCESS_PAGE_SIZE);
        }
        matches.sort_unstable_by_key(|(id, _)| *id);
        Ok(matches.into_iter().map(|(id, head)| (*id, *head)).collect())
    }

    fn from_shards(shards: &[ShardState], now: Instant) -> Self {
        let mut ranks = Vec::new();
        for (shard_index, shard) in shards.iter().enumerate() {
            ranks.extend(
                shard.heads().map(|(id, head)| (Reverse(head.timestamp), (*id, shard_index))),
            );
        }
        let expires_at = now + ranks.len() as u64 * REUSE_TIME_PER_HEAD;
        if ranks.len() > MAX_BATCH_ITEMS {
            ranks.select_nth_unstable(MAX_BATCH_ITEMS);
            ranks.truncate(MAX_BATCH_ITEMS);
        }
        ranks.sort_unstable();
        Self {
            processes: ranks.iter().map(|(_, process)| *process).collect(),
            expires_at,
            next_search_at: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::{NetworkId, admission::ShardSnapshot};

    use super::*;

    fn add_process(shard: &mut ShardState, timestamp: u64) {
        let mut process = ProcessId([0; 24]);
        process.0[16..].copy_from_slice(&timestamp.to_le_bytes());
        let head = Head { slot: 1, timestamp, ..shard.get_head(process) };
        shard.import_snapshot(ShardSnapshot::Heads(vec![(process, head)]));
    }

    #[test]
    fn scan_repeats_only_after_a_time_proportional_to_the_head_count() {
        let mut shards = [ShardState::new(NetworkId([0; 32]))];
        (1..=10_000).for_each(|timestamp| add_process(&mut shards[0], timestamp));
        let mut ranking = ProcessRanking::default();
        let mut list_timestamps = |shards: &[ShardState], now| -> Vec<_> {
            ranking.list_processes(shards, now, 2).iter().map(|(_, head)| head.timestamp).collect()
        };
        assert_eq!(list_timestamps(&shards, 0), [10_000, 9_999]);
        add_process(&mut shards[0], 10_001);
        assert_eq!(list_timestamps(&shards, 49_999), [10_000, 9_999]);
        assert_eq!(list_timestamps(&shards, 50_000), [10_001, 10_000]);
    }
}
