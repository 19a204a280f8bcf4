//! Leaves out the blocks with an orphan: a delivery whose source slot is not in the prefix.
//!
//! Its channel number would suppress the message that a later slot of the source sends.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
};

use veract_log_store::{LaneLog, StoreError};
use veract_protocol::{
    Block, EntryFlags, Height, LaneId, Message, NodeId, ProcessId, RecoveryEpoch, Result, Slot,
    Term, Timestamp,
    admission::{RowKey, ShardSnapshot, ShardState},
    get_first_term, get_term_epoch,
};

use super::{LanePrefix, MAX_CLOCK_DIFFERENCE, Prefix, read_remaining_block};
use crate::{LaneStateMachine, reader::convert_store_error};

/// A delivery whose source slot was not found, and with which the network may have run for long.
/// Releases without recovery epochs kept orphans after a loss. Or an accepted loss that may hold one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AmbiguousOrphan {
    /// The block with the delivery, or the first lost one.
    pub lane: LaneId,
    pub height: Height,
    /// That of the block, or of the first one after the loss.
    pub time: Timestamp,
    pub source: ProcessId,
    /// `None` for a loss.
    pub source_slot: Option<Slot>,
}

/// Where a source lane has a slot.
enum SlotLocation {
    Height(Height),
    /// In an accepted loss that ends at this height or earlier.
    Lost(Height),
    Absent,
    /// The lane has an accepted loss, and no snapshot after it shows its heads.
    Unknown,
}

/// What one block needs of other lanes.
#[derive(Default)]
struct Dependencies {
    /// The lowest height that each lane must have; `Height::MAX` if no height suffices.
    heights: BTreeMap<LaneId, Height>,
    /// A delivery that `heights` omit.
    ambiguous: Option<AmbiguousOrphan>,
}

struct OrphanSearch<'a, 'b> {
    prefix: &'b mut Prefix<'a>,
    excludes_ambiguous: bool,
    /// Each lane's state at the end of its copy, or `None` if it cannot be replayed.
    states: BTreeMap<LaneId, OnceCell<Option<LaneStateMachine>>>,
    /// Those of the blocks near the ends of the lanes.
    recent: BTreeMap<(LaneId, Height), Dependencies>,
}

impl Prefix<'_> {
    /// Leaves out the blocks from each orphan on. A lane without a copy counts as empty. Unless it
    /// `excludes_ambiguous` orphans too, it returns the first of those in each lane. Blocking.
    pub fn exclude_orphaned_deliveries(
        &mut self,
        excludes_ambiguous: bool,
    ) -> Result<Vec<AmbiguousOrphan>> {
        let parameters = self.registry.parameters().clone();
        // No cut covers such a block, and neither does the first cut over the whole logs of release 0.1.
        if parameters.has_cuts() && (self.has_generation() || self.count_excluded_blocks() == 0) {
            return Ok(Vec::new());
        }
        // A copy that missed a recovery may hold abandoned blocks from where that left the other lanes.
        let copies = parameters.lanes().filter_map(|lane| self.lanes.get(&lane));
        let shared_epoch = copies.map(|selected| get_last_epoch(&selected.log)).min();
        let first_unshared_term = match shared_epoch {
            Some(epoch) if !parameters.has_cuts() => get_first_term(epoch + 1),
            _ => Term(u64::MAX),
        };
        let states = parameters.lanes().map(|lane| (lane, OnceCell::new())).collect();
        let mut search =
            OrphanSearch { prefix: self, excludes_ambiguous, states, recent: BTreeMap::new() };
        loop {
            let excluded_count = search.prefix.count_excluded_blocks();
            search.exclude_recent_orphans(first_unshared_term)?;
            if search.prefix.count_excluded_blocks() > excluded_count {
                continue;
            }
            let ambiguous = search.exclude_older_orphans(shared_epoch.unwrap_or(0))?;
            if search.prefix.count_excluded_blocks() == excluded_count {
                return Ok(ambiguous);
            }
        }
    }
}

impl OrphanSearch<'_, '_> {
    /// Checks the blocks from [`MAX_CLOCK_DIFFERENCE`] before the earliest end of a lane, where backups
    /// of different times disagree. Blocks from `first_unshared_term` on do not move that end.
    fn exclude_recent_orphans(&mut self, first_unshared_term: Term) -> Result<()> {
        let parameters = self.prefix.registry.parameters().clone();
        let mut end_time = Timestamp::MAX;
        for lane in parameters.lanes() {
            let end = self.prefix.lanes.get(&lane).map(|selected| {
                let (log, height) = (&selected.log, selected.height.min(selected.final_height));
                read_time(log, height.min(log.find_height_before_term(first_unshared_term)))
            });
            end_time = end_time.min(end.transpose()?.unwrap_or(0));
        }
        for lane in parameters.lanes() {
            let Some(LanePrefix { log, height, .. }) = self.prefix.lanes.get(&lane) else {
                continue;
            };
            let (mut limit, log) = (*height, log.clone());
            for height in (1..=limit).rev() {
                if !self.recent.contains_key(&(lane, height)) {
                    let Some(block) = read_remaining_block(&log, height)? else { continue };
                    if block.metadata.time.saturating_add(MAX_CLOCK_DIFFERENCE) < end_time {
                        break;
                    }
                    let dependencies = self.list_dependencies(&block, true)?;
                    self.recent.insert((lane, height), dependencies);
                }
                if self.is_excluded(&self.recent[&(lane, height)]) {
                    limit = height - 1;
                }
            }
            self.prefix.lanes.entry(lane).and_modify(|selected| selected.height = limit);
        }
        Ok(())
    }

    /// Checks all blocks since the recovery of `epoch`, because the times of two Raft logs can differ
    /// by hours. Returns the first ambiguous orphan that remains in each lane.
    fn exclude_older_orphans(&mut self, epoch: RecoveryEpoch) -> Result<Vec<AmbiguousOrphan>> {
        let (parameters, mut ambiguous) =
            (self.prefix.registry.parameters().clone(), BTreeMap::new());
        for lane in parameters.lanes().filter(|_| !parameters.has_cuts()) {
            let Some(LanePrefix { log, height, .. }) = self.prefix.lanes.get(&lane) else {
                continue;
            };
            let (mut limit, mut is_lost) = (*height, false);
            for height in log.find_height_before_term(get_first_term(epoch)) + 1..=limit {
                let (block, was_lost) = (read_remaining_block(log, height)?, is_lost);
                is_lost = block.is_none();
                let dependencies = match block {
                    Some(block) => {
                        // This flag is as old as recovery epochs.
                        let is_absence_final = self.recent.contains_key(&(lane, height))
                            || (block.entries())
                                .any(|entry| entry.flags.contains(EntryFlags::ARRIVAL_ORDER));
                        self.list_dependencies(&block, is_absence_final)?
                    }
                    None if was_lost => continue,
                    None => Dependencies {
                        ambiguous: self.find_lost_orphan(lane, height)?,
                        ..Dependencies::default()
                    },
                };
                if self.is_excluded(&dependencies) {
                    limit = height - 1;
                    break;
                }
                if let (Some(orphan), Entry::Vacant(entry)) =
                    (dependencies.ambiguous, ambiguous.entry(lane))
                {
                    entry.insert(orphan);
                }
            }
            self.prefix.lanes.entry(lane).and_modify(|selected| selected.height = limit);
        }
        Ok(ambiguous.into_values().collect())
    }

    fn is_excluded(&self, Dependencies { heights, ambiguous }: &Dependencies) -> bool {
        let is_missing = |(source, required): (&LaneId, &Height)| {
            self.prefix.lanes.get(source).is_none_or(|source| source.height < *required)
        };
        heights.iter().any(is_missing) || (self.excludes_ambiguous && ambiguous.is_some())
    }

    /// An absent source slot is ambiguous unless `is_absence_final`.
    fn list_dependencies(&self, block: &Block, is_absence_final: bool) -> Result<Dependencies> {
        let mut last_slots = BTreeMap::<ProcessId, Slot>::new();
        for entry in block.entries() {
            if let Message::Delivery(delivery) = &entry.message {
                let slot = last_slots.entry(delivery.source).or_default();
                *slot = delivery.source_slot.max(*slot);
            }
        }
        let mut dependencies = Dependencies::default();
        for (source, source_slot) in last_slots {
            let lane = self.prefix.registry.get_lane(source.shard());
            if lane == block.metadata.lane {
                continue;
            }
            let Some(copy) = self.prefix.lanes.get(&lane) else {
                dependencies.heights.insert(lane, Height::MAX);
                continue;
            };
            let height = match self.locate_slot(lane, source, source_slot)? {
                SlotLocation::Height(height) => Some(height).filter(|height| {
                    *height <= copy.final_height && self.is_in_history_of(block, &copy.log, *height)
                }),
                SlotLocation::Lost(height) => {
                    Some(height).filter(|_| self.is_in_history_of(block, &copy.log, 0))
                }
                SlotLocation::Absent if is_absence_final => None,
                SlotLocation::Absent | SlotLocation::Unknown => {
                    let (lane, height, time) =
                        (block.metadata.lane, block.metadata.height, block.metadata.time);
                    let source_slot = Some(source_slot);
                    let orphan = AmbiguousOrphan { lane, height, time, source, source_slot };
                    dependencies.ambiguous = Some(orphan);
                    continue;
                }
            };
            let required = dependencies.heights.entry(lane).or_default();
            *required = height.unwrap_or(Height::MAX).max(*required);
        }
        Ok(dependencies)
    }

    /// The head of `process` decides whether a slot that the index lacks is in an accepted loss.
    fn locate_slot(&self, lane: LaneId, process: ProcessId, slot: Slot) -> Result<SlotLocation> {
        let LanePrefix { image, log, .. } = &self.prefix.lanes[&lane];
        let lost_height = match image.find_slot_height(lane, process, slot) {
            Ok(height) => return Ok(height.map_or(SlotLocation::Absent, SlotLocation::Height)),
            Err(StoreError::Corrupt { heights, .. }) if log.is_block_lost(*heights.start()) => {
                *heights.end()
            }
            Err(error) => return Err(convert_store_error(error)),
        };
        let Some(state_machine) = self.replay_lane(lane) else { return Ok(SlotLocation::Unknown) };
        let head = state_machine.state.get_shard(process.shard())?.get_head(process)?;
        Ok(if slot <= head.slot { SlotLocation::Lost(lost_height) } else { SlotLocation::Absent })
    }

    /// Checks the accepted loss from `height` on. Its deliveries are unknown, but the state keeps their
    /// channel numbers. So it may hold an orphan if the lane of any source ends before it does.
    fn find_lost_orphan(&self, lane: LaneId, height: Height) -> Result<Option<AmbiguousOrphan>> {
        let log = &self.prefix.lanes[&lane].log;
        let Some(state_machine @ LaneStateMachine { state, .. }) = self.replay_lane(lane) else {
            return Ok(None);
        };
        let next_height = (height..=log.get_last_height()).find(|next| !log.is_block_lost(*next));
        let time = next_height.map_or(Ok(state.metadata().time), |next| read_time(log, next))?;
        let mut earlier_lanes = BTreeSet::new();
        for other in self.prefix.registry.parameters().lanes().filter(|other| *other != lane) {
            let end = (self.prefix.lanes.get(&other))
                .map(|copy| read_time(&copy.log, copy.height.min(copy.final_height)));
            if end.transpose()?.unwrap_or(0) < time.saturating_add(MAX_CLOCK_DIFFERENCE) {
                earlier_lanes.insert(other);
            }
        }
        let parts = state.shards().iter().flat_map(ShardState::export_snapshot);
        let channels = parts.flat_map(|part| match part {
            ShardSnapshot::Channels(channels) => channels,
            _ => Vec::new(),
        });
        let stored_keys = state_machine
            .row_files()
            .scan_rows(0, RowKey::MIN)
            .map(|row| row.map(|(_, row)| row.key()));
        let mut source = None;
        for key in channels.map(|(source, _)| Ok(RowKey::Channel(source))).chain(stored_keys) {
            if let RowKey::Channel(other) = key?
                && earlier_lanes.contains(&self.prefix.registry.get_lane(other.shard()))
            {
                source = Some(source.map_or(other, |source: ProcessId| source.min(other)));
            }
        }
        Ok(source.map(|source| AmbiguousOrphan { lane, height, time, source, source_slot: None }))
    }

    fn replay_lane(&self, lane: LaneId) -> Option<&LaneStateMachine> {
        let replay_log = || {
            let log = self.prefix.lanes[&lane].log.clone();
            // The node id only selects when snapshots are due.
            let mut state_machine =
                LaneStateMachine::open(log, &self.prefix.registry, lane, NodeId(0)).ok()?;
            state_machine.replay_log().ok().map(|()| state_machine)
        };
        self.states[&lane].get_or_init(replay_log).as_ref()
    }

    /// Whether block `height` of the lane `source` is known to be in the history of `block`, and is not
    /// another one that binds the same slots. Under cuts, the cuts show that.
    fn is_in_history_of(&self, block: &Block, source: &LaneLog, height: Height) -> bool {
        let source_epochs =
            get_term_epoch(source.get_term(height).unwrap_or_default())..=get_last_epoch(source);
        self.prefix.registry.parameters().has_cuts()
            || source_epochs.contains(&get_term_epoch(block.metadata.term))
    }
}

fn get_last_epoch(log: &LaneLog) -> RecoveryEpoch {
    get_term_epoch(log.get_term(log.get_last_height()).unwrap_or_default())
}

/// Returns 0 for no block, or a lost one.
fn read_time(log: &LaneLog, height: Height) -> Result<Timestamp> {
    let block = (height > 0).then(|| read_remaining_block(log, height)).transpose()?;
    Ok(block.flatten().map_or(0, |block| block.metadata.time))
}
