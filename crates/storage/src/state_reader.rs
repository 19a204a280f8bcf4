//! Reads a lane's admission state for one request, in steps that are short enough for its writer.

use foldhash::HashMap;
use veract_protocol::{
    BlockMetadata, Error, ProcessId, PublicKey, Result, ShardId,
    admission::{Head, find_new_owner},
    ensure,
};

use crate::{shared_lane::SharedLane, state_machine::LaneStateMachine, step::Step};

/// Lookups under one lock. They take about 30 microseconds if each misses the CPU cache.
const ITEMS_PER_STEP: usize = 128;

/// What the blocks after `committed` have changed. It turns the latest state into the committed one.
pub struct TailChanges {
    committed: BlockMetadata,
    /// The last block that the maps reflect.
    scanned: BlockMetadata,
    committed_heads: HashMap<ProcessId, Head>,
    spawn_counts: HashMap<(PublicKey, ShardId), u64>,
}

impl TailChanges {
    pub fn new(state_machine: &LaneStateMachine) -> Self {
        let (committed, (committed_heads, spawn_counts)) =
            (*state_machine.committed(), Default::default());
        Self { committed, scanned: committed, committed_heads, spawn_counts }
    }

    /// Whether no block has been committed or undone since its creation.
    pub fn is_current(&self, state_machine: &LaneStateMachine) -> bool {
        self.committed.height == state_machine.committed().height
            && state_machine.has_block(&self.scanned)
    }

    /// Adds the next block of `state_machine`, and returns its number of entries; `None` after the last.
    fn scan_block(&mut self, state_machine: &LaneStateMachine) -> Option<usize> {
        let (block, undo) = state_machine.get_tail_block(self.scanned.height + 1)?;
        self.scanned = block.metadata;
        for (entry, head) in block.entries().zip(undo.replaced_heads()) {
            self.committed_heads.entry(entry.process()).or_insert(*head);
            if let Some(owner) = find_new_owner(entry, head) {
                *self.spawn_counts.entry((owner, entry.process().shard())).or_default() += 1;
            }
        }
        Some(block.entries().count())
    }
}

/// Blocks may be added between its steps, but none that an earlier step saw is undone.
pub struct StateReader<'a> {
    pub lane: &'a SharedLane,
    /// If present, heads and process counts are those of the committed blocks, and not the latest.
    tail_changes: Option<&'a mut TailChanges>,
    /// The state machine's last block at the latest step.
    block: Option<BlockMetadata>,
    /// The items that the steps have visited.
    pub item_count: usize,
    /// An opaque lane has an empty state, in which everything would seem to be absent.
    allows_opaque_lane: bool,
}

impl<'a> StateReader<'a> {
    pub fn new(lane: &'a SharedLane, tail_changes: Option<&'a mut TailChanges>) -> Self {
        Self { lane, tail_changes, block: None, item_count: 0, allows_opaque_lane: false }
    }

    /// Returns the last committed block, if this reader shows that state instead of the latest.
    pub fn find_committed_block(&self) -> Option<BlockMetadata> {
        self.tail_changes.as_ref().map(|changes| changes.committed)
    }

    /// Declares that the steps read only the metadata of blocks.
    pub fn allow_opaque_lane(&mut self) {
        self.allows_opaque_lane = true;
    }

    /// Runs one step, which visits about `item_count` items of the latest state.
    pub fn read<T>(
        &mut self,
        item_count: usize,
        read: impl FnOnce(&LaneStateMachine) -> Result<T>,
    ) -> Result<T> {
        self.read_with_changes(item_count, |state_machine, _| read(state_machine))
    }

    pub fn read_heads(&mut self, processes: &[ProcessId]) -> Result<Vec<Head>> {
        self.read_items(processes, |state_machine, changes, process| {
            let shard = state_machine.state.get_shard(process.shard())?;
            let committed = changes.and_then(|changes| changes.committed_heads.get(process));
            committed.map_or_else(|| shard.get_head(*process), |head| Ok(*head))
        })
    }

    pub fn read_head(&mut self, process: ProcessId) -> Result<Head> {
        Ok(self.read_heads(&[process])?[0])
    }

    /// Returns the number of spawned processes of each owner in each shard.
    pub fn count_processes(&mut self, owners: &[(PublicKey, ShardId)]) -> Result<Vec<u64>> {
        self.read_items(owners, |state_machine, changes, key @ (owner, shard)| {
            let uncommitted_count = changes.and_then(|changes| changes.spawn_counts.get(key));
            Ok(state_machine.state.get_shard(*shard)?.get_process_count(owner)
                - uncommitted_count.unwrap_or(&0))
        })
    }

    /// Visits each head of the shard with `shard_index` that stays resident meanwhile, some twice.
    pub fn scan_heads(
        &mut self,
        shard_index: usize,
        mut visit: impl FnMut(ProcessId, &Head),
    ) -> Result<()> {
        for partition_index in 0.. {
            let visited_count = self.read_with_changes(0, |state_machine, changes| {
                let visit_item = |(process, head): &(ProcessId, Head)| {
                    let committed =
                        changes.and_then(|changes| changes.committed_heads.get(process));
                    visit(*process, committed.unwrap_or(head))
                };
                let heads =
                    state_machine.state.shards()[shard_index].get_head_partition(partition_index);
                Ok(heads.map(|heads| heads.map(visit_item).count()))
            })?;
            let Some(visited_count) = visited_count else { break };
            self.item_count += visited_count;
        }
        Ok(())
    }

    /// Makes `step` wait for the certificate of the blocks whose state this reader shows.
    pub fn defer_step(&mut self, step: impl Into<Step>) -> Result<Step> {
        let block = self.read_with_changes(0, |state_machine, changes| {
            Ok(changes.map_or(*state_machine.state.metadata(), |changes| changes.committed))
        })?;
        Ok(Step::AfterCertification(block, Box::new(step.into())))
    }

    /// Returns the item that `look_up` finds for each of `keys`.
    pub fn read_items<K, T>(
        &mut self,
        keys: &[K],
        look_up: impl Fn(&LaneStateMachine, Option<&TailChanges>, &K) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = Vec::with_capacity(keys.len());
        for keys in keys.chunks(ITEMS_PER_STEP) {
            self.read_with_changes(keys.len(), |state_machine, changes| {
                let add_item =
                    |key| look_up(state_machine, changes, key).map(|item| items.push(item));
                keys.iter().try_for_each(add_item)
            })?;
        }
        Ok(items)
    }

    /// First brings `tail_changes` up to date, with one step per block.
    fn read_with_changes<T>(
        &mut self,
        item_count: usize,
        read: impl FnOnce(&LaneStateMachine, Option<&TailChanges>) -> Result<T>,
    ) -> Result<T> {
        loop {
            let state_machine = self.lane.state_machine.read();
            ensure!(
                self.allows_opaque_lane || !state_machine.is_opaque(),
                Unavailable,
                "this node is no validator of lane {}",
                self.lane.id
            );
            let last_block = self.block.replace(*state_machine.state.metadata());
            if last_block.is_some_and(|block| !state_machine.has_block(&block))
                || self
                    .tail_changes
                    .as_ref()
                    .is_some_and(|changes| !changes.is_current(&state_machine))
            {
                return Err(Error::NotLeader { leader: self.lane.get_leader_id() });
            }
            match self.tail_changes.as_mut().and_then(|changes| changes.scan_block(&state_machine))
            {
                Some(entry_count) => self.item_count += entry_count,
                None => {
                    self.item_count += item_count;
                    return read(&state_machine, self.tail_changes.as_deref());
                }
            }
        }
    }
}
