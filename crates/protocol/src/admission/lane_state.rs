//! The admission rules that depend on a lane's log: block order, grants and fencing.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::{
    CacheLimits, Head, LaneRow, RowKey, RowSource, ShardSnapshot, ShardState, StoredRows,
    get_lane_key, partitioned_map::PARTITION_ITEM_COUNT, shard_state::ShardCopy,
    snapshot_agreement::find_common_shards,
};
use crate::{
    Block, BlockMetadata, CurrentParameters, Error, GenerationNumber, Grant, Hash, HashedEntry,
    LaneId, ProcessId, Proposal, Record, Registry, Result, ShardId, Term, Timestamp, ensure,
    work::{Operation, record_work},
};

/// Entries whose state is prefetched together. More would evict each other.
const PREFETCHED_ENTRY_COUNT: usize = 32;
const PREFETCHED_RECORD_COUNT: usize = 16;

/// A grant that no later grant overlaps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActiveGrant {
    pub grant: Grant,
    pub next_sequence: u64,
}

type Grants = BTreeMap<Hash, ActiveGrant>;

/// What [`LaneState::revert_block`] needs to undo one block.
#[derive(Debug)]
pub struct BlockUndo {
    previous: BlockMetadata,
    was_empty_start: bool,
    /// The number of admitted records.
    record_count: usize,
    heads: Vec<Head>,
    deliveries: Vec<(ProcessId, ShardId, u64)>,
    /// The grants before each grant record.
    grants: Vec<Grants>,
}

impl BlockUndo {
    /// Returns the head that each entry of the block replaced, in the order of the entries.
    pub fn replaced_heads(&self) -> impl Iterator<Item = &Head> {
        self.heads.iter()
    }

    /// The source, target shard and sequence number of each delivery in the block. Unlike the
    /// block's entries, they are contiguous in memory.
    pub fn deliveries(&self) -> &[(ProcessId, ShardId, u64)] {
        &self.deliveries
    }
}

/// A [`LaneState`] in storable form.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct LaneSnapshot {
    metadata: BlockMetadata,
    grants: Grants,
    shards: Vec<Vec<ShardSnapshot>>,
}

impl LaneSnapshot {
    /// The metadata of its last block.
    pub fn metadata(&self) -> &BlockMetadata {
        &self.metadata
    }

    /// Returns a snapshot that is true if either of two is, or `None` if their states differ. It
    /// omits the same rows as the second, and passes those to `store_row` in ascending order.
    pub fn find_common(
        [(first, first_rows), (second, second_rows)]: [(Self, StoredRows); 2],
        store_row: impl FnMut(LaneRow) -> Result<()>,
    ) -> Result<Option<Self>> {
        let Self { metadata, grants, shards } = first;
        if (metadata, &grants) != (second.metadata, &second.grants) {
            return Ok(None);
        }
        let sides = [(shards, first_rows), (second.shards, second_rows)];
        let shards = find_common_shards(sides, metadata.time, store_row)?;
        Ok(shards.map(|shards| Self { metadata, grants, shards }))
    }
}

/// A [`LaneState`] as of [`LaneState::begin_copy`].
pub struct LaneCopy {
    metadata: BlockMetadata,
    grants: Grants,
    /// Empty until [`LaneState::advance_copy`] returns true.
    shards: Vec<ShardCopy>,
}

impl LaneCopy {
    /// The metadata of the last block in the copy.
    pub fn metadata(&self) -> &BlockMetadata {
        &self.metadata
    }

    /// Divides a complete copy into the ascending rows that `limits` evict at `time`, and a snapshot of
    /// the rest. It takes time in proportion to the size of the state.
    pub fn into_snapshot(
        self,
        limits: &CacheLimits,
        time: Timestamp,
    ) -> (LaneSnapshot, Vec<LaneRow>) {
        let mut times =
            Vec::from_iter(self.shards.iter().flat_map(ShardCopy::list_head_times).map(Reverse));
        let kept_time = match limits.latest_head_count {
            0 => Timestamp::MAX,
            count if count < times.len() => times.select_nth_unstable(count - 1).1.0,
            _ => 0,
        };
        let mut rows = Vec::new();
        let convert_shard = |(index, shard): (u16, ShardCopy)| {
            shard.into_snapshot(limits, (time, kept_time), |row| rows.push((index, row)))
        };
        let shards = (0..=u16::MAX).zip(self.shards).map(convert_shard).collect();
        rows.sort_unstable_by_key(get_lane_key);
        (LaneSnapshot { metadata: self.metadata, grants: self.grants, shards }, rows)
    }
}

/// What admission needs to know about one lane's log. It checks no signatures.
#[derive(Clone, Debug)]
pub struct LaneState {
    parameters: CurrentParameters,
    metadata: BlockMetadata,
    /// Whether the last block is the first of its term, and has no records.
    is_empty_start: bool,
    grants: Grants,
    shards: Vec<ShardState>,
}

/// Starts loading into the CPU cache what the admission of the first `count` of `entries` reads.
fn prefetch_entries(
    parameters: &CurrentParameters,
    shards: &[ShardState],
    entries: &[HashedEntry],
    count: usize,
) {
    for entry in entries.iter().take(count) {
        if let Some(state) = shards.get(parameters.get_shard_index(entry.process().shard())) {
            state.prefetch_message(&entry.message, entry.message_id());
        }
    }
}

impl LaneState {
    pub fn new(registry: &Registry, lane: LaneId) -> Self {
        let parameters = registry.parameters().clone();
        let metadata = BlockMetadata {
            lane,
            height: 0,
            term: Term(0),
            time: 0,
            registry_version: 0,
            membership: 0,
        };
        let shards = parameters.get_shards(lane).map(|_| ShardState::new(registry.network_id()));
        Self {
            parameters,
            metadata,
            is_empty_start: false,
            grants: Grants::new(),
            shards: shards.collect(),
        }
    }

    /// Returns a state after the block with `metadata` that has no shard and no grant. It checks only
    /// the order of blocks.
    pub fn create_opaque(&self, metadata: BlockMetadata) -> Self {
        let (grants, shards) = Default::default();
        Self {
            parameters: self.parameters.clone(),
            metadata,
            is_empty_start: false,
            grants,
            shards,
        }
    }

    /// The metadata of the last block, at height 0 for an empty lane.
    pub fn metadata(&self) -> &BlockMetadata {
        &self.metadata
    }

    /// The active grants by hash.
    pub fn grants(&self) -> &BTreeMap<Hash, ActiveGrant> {
        &self.grants
    }

    /// The shards in the order of [`CurrentParameters::get_shards`].
    pub fn shards(&self) -> &[ShardState] {
        &self.shards
    }

    /// Returns the index in [`Self::shards`] of a `shard` of this lane.
    pub fn get_shard_index(&self, shard: ShardId) -> usize {
        self.parameters.get_shard_index(shard)
    }

    pub fn get_shard(&self, shard: ShardId) -> Result<&ShardState> {
        let lane = self.metadata.lane;
        let state = self.shards.get(self.parameters.get_shard_index(shard));
        let state = state.filter(|_| self.parameters.get_lane(shard) == lane);
        state.ok_or_else(|| Error::Malformed(format!("shard {shard} is not in lane {lane}")))
    }

    /// Returns the first block of `generation`, which replaces each grant by its successor.
    pub fn build_start_block(&self, generation: GenerationNumber, time: Timestamp) -> Block {
        self.build_successor_block(generation.to_term(), time)
    }

    /// Returns the first block of a `generation` that names its validators. Other replicas know no
    /// grant, so it is empty.
    pub fn build_empty_start_block(&self, generation: GenerationNumber, time: Timestamp) -> Block {
        Block { records: Vec::new(), ..self.build_start_block(generation, time) }
    }

    /// Returns the only block that may continue a generation whose first block is empty, or `None`
    /// unless successors are due.
    pub fn build_due_successors(&self, time: Timestamp) -> Option<Block> {
        let term = self.metadata.term;
        let is_due = self.parameters.has_cuts()
            && term >= GenerationNumber::MIN.to_term()
            && self.is_empty_start
            && !self.grants.is_empty();
        is_due.then(|| self.build_successor_block(term, time))
    }

    fn build_successor_block(&self, term: Term, time: Timestamp) -> Block {
        let (height, time) = (self.metadata.height + 1, time.max(self.metadata.time));
        let derive_successor = |ActiveGrant { grant, next_sequence }: &ActiveGrant| {
            Record::Grant(grant.derive_successor(*next_sequence, height))
        };
        Block {
            metadata: BlockMetadata { height, term, time, ..self.metadata },
            records: self.grants.values().map(derive_successor).collect(),
        }
    }

    /// Checks and applies the next block. An error leaves the state unchanged.
    pub fn apply_block(&mut self, block: &Block) -> Result<BlockUndo> {
        if block.metadata.term == self.metadata.term
            && let Some(successors) = self.build_due_successors(block.metadata.time)
        {
            ensure!(
                block.records == successors.records,
                Inadmissible,
                "block {} does not consist of the successors of the grants",
                block.metadata.height
            );
        }
        let mut undo = self.begin_block(block.metadata)?;
        let entry_count = block.proposals().map(|(_, proposal)| proposal.entries.len()).sum();
        undo.heads.reserve_exact(entry_count);
        undo.deliveries.reserve_exact(entry_count);
        let admit_records = |records: &[Record]| {
            // A wide tier's proposals have one or two entries, too few to overlap their cache misses.
            for record in records {
                if let Record::Proposal(Proposal { entries, .. }) = record {
                    prefetch_entries(
                        &self.parameters,
                        &self.shards,
                        entries,
                        PREFETCHED_ENTRY_COUNT / PREFETCHED_RECORD_COUNT,
                    );
                }
            }
            records.iter().try_for_each(|record| self.admit_record(record, &mut undo))
        };
        match block.records.chunks(PREFETCHED_RECORD_COUNT).try_for_each(admit_records) {
            Ok(()) => Ok(undo),
            Err(error) => {
                self.revert_block(block, undo);
                Err(error)
            }
        }
    }

    /// Starts the next block, to which [`LaneState::admit_record`] adds records.
    pub fn begin_block(&mut self, metadata: BlockMetadata) -> Result<BlockUndo> {
        let previous = self.metadata;
        ensure!(
            metadata.lane == previous.lane
                && metadata.height == previous.height + 1
                && metadata.time >= previous.time
                && metadata.registry_version >= previous.registry_version,
            Inadmissible,
            "block {metadata:?} does not follow {previous:?}"
        );
        self.metadata = metadata;
        let was_empty_start =
            std::mem::replace(&mut self.is_empty_start, metadata.term != previous.term);
        let (heads, deliveries, grants) = Default::default();
        Ok(BlockUndo { previous, was_empty_start, record_count: 0, heads, deliveries, grants })
    }

    /// Checks and applies `record`, whole or not at all.
    pub fn admit_record(&mut self, record: &Record, undo: &mut BlockUndo) -> Result<()> {
        record_work(Operation::RecordAdmission, 1);
        match record {
            Record::Proposal(proposal) => {
                self.admit_proposal(proposal, &mut undo.heads)?;
                let positions =
                    proposal.entries.iter().filter_map(HashedEntry::get_filled_position);
                for position in positions.filter(|position| !position.is_timer) {
                    undo.deliveries.push((
                        position.source,
                        position.target_shard,
                        position.sequence,
                    ));
                }
            }
            Record::Grant(grant) => undo.grants.push(self.admit_grant(grant)?),
            _ => {}
        }
        undo.record_count += 1;
        self.is_empty_start = false;
        Ok(())
    }

    /// Undoes the last block.
    pub fn revert_block(&mut self, block: &Block, mut undo: BlockUndo) {
        for record in block.records[..undo.record_count].iter().rev() {
            match record {
                Record::Proposal(proposal) => {
                    let first_index = undo.heads.len() - proposal.entries.len();
                    self.revert_proposal(proposal, undo.heads.drain(first_index..));
                }
                Record::Grant(_) => {
                    self.grants = undo.grants.pop().expect("each grant record has saved the grants")
                }
                _ => {}
            }
        }
        (self.metadata, self.is_empty_start) = (undo.previous, undo.was_empty_start);
    }

    /// Makes `source` supply the rows that are not resident.
    pub fn set_row_source(&mut self, source: Arc<dyn RowSource>) {
        for (shard_index, shard) in (0..=u16::MAX).zip(&mut self.shards) {
            shard.set_row_source(source.clone(), shard_index);
        }
    }

    /// See [`ShardState::evict_stored_row`].
    pub fn evict_stored_row(&mut self, (shard_index, key): (u16, RowKey), version: u64) {
        self.shards[usize::from(shard_index)].evict_stored_row(key, version);
    }

    /// See [`ShardState::remove_expired`].
    pub fn remove_expired(&mut self, certified_time: u64) {
        self.shards.iter_mut().for_each(|shard| shard.remove_expired(certified_time));
    }

    /// Starts a copy of the current state, in place of any incomplete one. The state may change
    /// while [`LaneState::advance_copy`] completes the copy.
    pub fn begin_copy(&mut self) -> LaneCopy {
        self.shards.iter_mut().for_each(ShardState::begin_copy);
        LaneCopy { metadata: self.metadata, grants: self.grants.clone(), shards: Vec::new() }
    }

    /// Adds about `item_count` items to the latest `copy`, and returns whether it is complete.
    pub fn advance_copy(&mut self, copy: &mut LaneCopy, item_count: usize) -> bool {
        let is_complete = (0..item_count.div_ceil(PARTITION_ITEM_COUNT))
            .any(|_| !self.shards.iter_mut().any(ShardState::copy_partition));
        if is_complete {
            copy.shards.extend(self.shards.iter_mut().filter_map(ShardState::finish_copy));
        }
        is_complete
    }

    /// Returns the resident state. Unlike a copy, it takes time in proportion to its size.
    pub fn export_snapshot(&self) -> LaneSnapshot {
        let shards = self.shards.iter().map(ShardState::export_snapshot).collect();
        LaneSnapshot { metadata: self.metadata, grants: self.grants.clone(), shards }
    }

    /// A snapshot omits the term of the block before its last, which tells whether successors are due.
    pub fn with_previous_term(self, previous_term: Term) -> Self {
        // Every other first block of a generation holds the successors.
        let has_new_grant =
            self.grants.values().any(|active| active.grant.epoch == self.metadata.height);
        Self { is_empty_start: previous_term != self.metadata.term && !has_new_grant, ..self }
    }

    pub fn from_snapshot(registry: &Registry, snapshot: LaneSnapshot) -> Self {
        let LaneSnapshot { metadata, grants, shards } = snapshot;
        let mut state =
            Self { metadata, is_empty_start: false, grants, ..Self::new(registry, metadata.lane) };
        state.shards.par_iter_mut().zip(shards).for_each(|(shard, parts)| {
            shard.advance_time(metadata.time);
            parts.into_iter().for_each(|part| shard.import_snapshot(part));
        });
        state
    }

    /// Ends every grant that overlaps `grant`, and returns the previous grants.
    fn admit_grant(&mut self, grant: &Grant) -> Result<Grants> {
        let BlockMetadata { lane, height, .. } = self.metadata;
        ensure!(
            grant.lane == lane
                && grant.epoch == height
                && grant.shards.is_sorted_by(|left, right| left < right),
            Inadmissible,
            "grant with epoch {} does not fit block {height} of lane {lane}",
            grant.epoch
        );
        grant.shards.iter().try_for_each(|shard| self.get_shard(*shard).map(drop))?;
        let previous = self.grants.clone();
        self.grants.retain(|_, active| {
            !active.grant.shards.iter().any(|shard| grant.shards.contains(shard))
        });
        self.grants
            .insert(grant.compute_hash(), ActiveGrant { grant: grant.clone(), next_sequence: 0 });
        Ok(previous)
    }

    /// Appends to `heads` the head that each entry replaces.
    fn admit_proposal(&mut self, proposal: &Proposal, heads: &mut Vec<Head>) -> Result<()> {
        let (header, metadata) = (&proposal.header, self.metadata);
        let active = self
            .grants
            .get_mut(&header.grant)
            .filter(|active| active.grant.scheduler == header.scheduler);
        let ActiveGrant { grant, next_sequence } = active.ok_or_else(|| {
            Error::Unauthorized(format!(
                "scheduler {} does not hold grant {}",
                header.scheduler, header.grant
            ))
        })?;
        ensure!(
            header.sequence == *next_sequence,
            Inadmissible,
            "proposal sequence is {}, expected {next_sequence}",
            header.sequence
        );
        ensure!(
            header.registry_version >= metadata.registry_version,
            Inadmissible,
            "proposal registry version {} is below the lane's, {}",
            header.registry_version,
            metadata.registry_version
        );
        *next_sequence += 1;
        let first_index = heads.len();
        let admission = proposal.entries.iter().enumerate().try_for_each(|(index, entry)| {
            if index.is_multiple_of(PREFETCHED_ENTRY_COUNT) {
                prefetch_entries(
                    &self.parameters,
                    &self.shards,
                    &proposal.entries[index..],
                    PREFETCHED_ENTRY_COUNT,
                );
            }
            let shard = entry.process().shard();
            ensure!(
                grant.shards.contains(&shard),
                Unauthorized,
                "grant does not cover shard {shard}"
            );
            heads.push(
                self.shards[self.parameters.get_shard_index(shard)]
                    .admit_entry(entry, metadata.time)?,
            );
            Ok(())
        });
        admission.inspect_err(|_| self.revert_proposal(proposal, heads.drain(first_index..)))
    }

    /// Undoes the first entries of `proposal`, which replaced `heads`.
    fn revert_proposal(&mut self, proposal: &Proposal, heads: std::vec::Drain<Head>) {
        for (entry, head) in proposal.entries.iter().zip(heads).rev() {
            self.shards[self.parameters.get_shard_index(entry.process().shard())]
                .revert_entry(entry, head);
        }
        if let Some(active) = self.grants.get_mut(&proposal.header.grant) {
            active.next_sequence = proposal.header.sequence;
        }
    }
}
