//! Finds the largest prefix of all lanes in backups in which no block depends on a missing one.
//!
//! Each Raft log ends where its own replica had got to. A block depends on the registry records that
//! it names, and on the source slots of its deliveries.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use veract_log_store::{LaneLog, StoreImage};
use veract_protocol::{
    Block, Cut, EntryFlags, Generation, HashedBlock, Height, LaneHead, LaneId, Message, NodeId,
    ProcessId, PublicKey, RecoveryEpoch, Registry, RegistryUpdate, Result, SECOND, Slot, Timestamp,
    ensure, get_first_term, get_term_epoch,
};

use crate::{
    LaneStateMachine,
    cuts::{CutLog, has_head, read_last_cut},
    reader::{Reader, convert_store_error},
    state_machine::get_required_version,
};

/// A block is at most this much older, in block time, than one on which it depends, unless most
/// clocks of a lane have been wrong.
const MAX_CLOCK_DIFFERENCE: Timestamp = 60 * SECOND;

/// The most up-to-date copy of each lane among some backups, and how much of it to keep.
pub struct Prefix<'a> {
    pub lanes: BTreeMap<LaneId, LanePrefix<'a>>,
    /// As of the end of the control lane.
    pub registry: Registry,
    /// The certified records of the control lane, up to its last membership change at least.
    pub registry_update: Option<RegistryUpdate>,
}

pub struct LanePrefix<'a> {
    pub image: &'a StoreImage,
    pub log: LaneLog,
    pub height: Height,
    /// The blocks above it may have been replaced by others that no backup has.
    final_height: Height,
}

/// A lane of an image, and the key of the node that stored it, if that is known.
type LaneCopy<'a> = (&'a StoreImage, LaneId, Option<PublicKey>);

/// The lowest height that each other lane must have; `Height::MAX` if no height suffices.
type Dependencies = BTreeMap<LaneId, Height>;

impl<'a> Prefix<'a> {
    /// Selects among `copies` of lanes, and leaves out the blocks that name registry records which the
    /// control lane lacks. `registry` supplies the genesis. Blocking.
    pub fn select(copies: &[LaneCopy<'a>], registry: &Registry) -> Result<Self> {
        let parameters = registry.parameters();
        for (image, ..) in copies.iter().filter(|(_, lane, _)| *lane == LaneId::CUTS) {
            CutLog::open(image.store(), parameters.lane_count.into());
        }
        let (mut lanes, mut last_cut) = (BTreeMap::new(), None::<(&StoreImage, Cut)>);
        // The log of cuts has a higher id than the data lanes, whose selection follows from it.
        for lane in BTreeSet::from_iter(copies.iter().map(|(_, lane, _)| *lane)).into_iter().rev() {
            let lane_copies = Vec::from_iter(copies.iter().filter(|copy| copy.1 == lane).copied());
            let selected = match &last_cut {
                Some((image, cut)) => {
                    select_cut_copy(&cut.heads[usize::from(lane.0)], image, &lane_copies)?
                }
                None => select_raft_copy(lane, &lane_copies, registry.get_replicas(lane).len())?,
            };
            if lane == LaneId::CUTS {
                let lane_count = parameters.lane_count.into();
                let cut = read_last_cut(&selected.log, selected.height, lane_count)?;
                last_cut = cut.map(|(_, cut)| (selected.image, cut));
            }
            lanes.insert(lane, selected);
        }
        let (registry, registry_update) = match lanes.get(&LaneId::CONTROL) {
            Some(control) => replay_registry(&control.log, registry)?,
            None => (Registry::new(registry.genesis().clone())?, None),
        };
        let mut prefix = Self { lanes, registry, registry_update };
        for (lane, selected) in prefix.lanes.iter_mut().filter(|item| *item.0 != LaneId::CONTROL) {
            selected.height = find_registry_limit(&selected.log, *lane, &prefix.registry)?;
        }
        if parameters.has_cuts() {
            prefix.limit_to_last_cut()?;
        }
        Ok(prefix)
    }

    /// Also leaves out the blocks with a delivery whose source slot is not in the prefix. A lane
    /// without a copy counts as empty. Blocking.
    pub fn exclude_orphaned_deliveries(&mut self) -> Result<()> {
        // No cut covers such a block, and neither does the first cut over the whole logs of release 0.1.
        if self.registry.parameters().has_cuts()
            && (self.has_generation() || self.count_excluded_blocks() == 0)
        {
            return Ok(());
        }
        let data_lanes = Vec::from_iter(self.registry.parameters().lanes());
        // A copy that missed a recovery may hold abandoned blocks from where that left the other lanes.
        let copies = data_lanes.iter().filter_map(|lane| self.lanes.get(lane));
        let shared_epoch = copies.map(|selected| get_last_epoch(&selected.log)).min();
        let first_unshared_term = match shared_epoch {
            Some(epoch) if !self.registry.parameters().has_cuts() => get_first_term(epoch + 1),
            _ => u64::MAX,
        };
        let mut dependencies = BTreeMap::<(LaneId, Height), Dependencies>::new();
        loop {
            let mut end_time = Timestamp::MAX;
            for lane in &data_lanes {
                let end = self.lanes.get(lane).map(|selected| {
                    let height = selected.height.min(selected.final_height);
                    let log = &selected.log;
                    read_time(log, height.min(log.find_height_before_term(first_unshared_term)))
                });
                end_time = end_time.min(end.transpose()?.unwrap_or(0));
            }
            let mut has_changed = false;
            for lane in &data_lanes {
                let Some(LanePrefix { log, height, .. }) = self.lanes.get(lane) else { continue };
                let (mut limit, log) = (*height, log.clone());
                for height in (1..=limit).rev() {
                    if let Entry::Vacant(entry) = dependencies.entry((*lane, height)) {
                        let Some(block) = read_remaining_block(&log, height)? else { continue };
                        if block.metadata.time.saturating_add(MAX_CLOCK_DIFFERENCE) < end_time {
                            break;
                        }
                        entry.insert(self.list_dependencies(&block)?);
                    }
                    let is_missing = |(source, required): (&LaneId, &Height)| {
                        self.lanes.get(source).is_none_or(|source| source.height < *required)
                    };
                    if dependencies[&(*lane, height)].iter().any(is_missing) {
                        (limit, has_changed) = (height - 1, true);
                    }
                }
                self.lanes.entry(*lane).and_modify(|selected| selected.height = limit);
            }
            if !has_changed
                && !self.exclude_older_orphans(shared_epoch.unwrap_or(0), &dependencies)?
            {
                return Ok(());
            }
        }
    }

    /// Checks the blocks since the recovery of `epoch` that are not among `checked`, because the times
    /// of two Raft logs can differ by hours. Returns whether it has shortened a lane.
    ///
    /// A network runs on with deliveries from segments whose loss was accepted, and releases without
    /// recovery epochs did so after any loss. Those do not end the prefix.
    fn exclude_older_orphans(
        &mut self,
        epoch: RecoveryEpoch,
        checked: &BTreeMap<(LaneId, Height), Dependencies>,
    ) -> Result<bool> {
        let parameters = *self.registry.parameters();
        let mut has_changed = false;
        for lane in parameters.lanes().filter(|_| !parameters.has_cuts()) {
            let Some(LanePrefix { log, height, .. }) = self.lanes.get(&lane) else { continue };
            let mut limit = *height;
            let heights = log.find_height_before_term(get_first_term(epoch)) + 1..=limit;
            for height in heights.filter(|height| !checked.contains_key(&(lane, *height))) {
                let Some(block) = read_remaining_block(log, height)? else { continue };
                // This flag is as old as recovery epochs.
                if !block.entries().any(|entry| entry.flags.contains(EntryFlags::ARRIVAL_ORDER)) {
                    continue;
                }
                let is_missing = |(source, required): (&LaneId, &Height)| {
                    self.lanes.get(source).is_none_or(|source| {
                        source.height < *required && source.log.get_damaged_ranges().is_empty()
                    })
                };
                if self.list_dependencies(&block)?.iter().any(is_missing) {
                    (limit, has_changed) = (height - 1, true);
                    break;
                }
            }
            self.lanes.entry(lane).and_modify(|selected| selected.height = limit);
        }
        Ok(has_changed)
    }

    /// Returns the number of blocks that the selected copies have beyond the prefix.
    pub fn count_excluded_blocks(&self) -> u64 {
        self.lanes.values().map(|lane| lane.log.get_last_height() - lane.height).sum()
    }

    /// Returns the height up to which a restored tier keeps `lane`. Under cuts, that is the last cut's.
    pub fn get_effective_height(&self, lane: LaneId) -> Result<Height> {
        let height = self.lanes.get(&lane).map_or(0, |selected| selected.height);
        if self.registry.parameters().get_committing_lane(lane) == lane || !self.has_generation() {
            return Ok(height);
        }
        Ok(self.find_last_cut()?.1.map_or(0, |cut| cut.heads[usize::from(lane.0)].height))
    }

    fn list_dependencies(&self, block: &Block) -> Result<Dependencies> {
        let mut last_slots = BTreeMap::<ProcessId, Slot>::new();
        for entry in block.entries() {
            if let Message::Delivery(delivery) = &entry.message {
                let slot = last_slots.entry(delivery.source).or_default();
                *slot = delivery.source_slot.max(*slot);
            }
        }
        let mut dependencies = Dependencies::new();
        for (process, slot) in last_slots {
            let lane = self.registry.get_lane(process.shard());
            if lane == block.metadata.lane {
                continue;
            }
            let height = match self.lanes.get(&lane) {
                Some(source) => (source.image.find_slot_height(lane, process, slot))
                    .map_err(convert_store_error)?
                    .filter(|height| {
                        *height <= source.final_height
                            && self.is_in_history_of(block, &source.log, *height)
                    }),
                None => None,
            };
            let required = dependencies.entry(lane).or_default();
            *required = height.unwrap_or(Height::MAX).max(*required);
        }
        Ok(dependencies)
    }

    /// Whether block `height` of the lane `source` is known to be in the history of `block`, and is not
    /// another one that binds the same slots. Under cuts, the cuts show that.
    fn is_in_history_of(&self, block: &Block, source: &LaneLog, height: Height) -> bool {
        let source_epochs =
            get_term_epoch(source.get_term(height).unwrap_or(0))..=get_last_epoch(source);
        self.registry.parameters().has_cuts()
            || source_epochs.contains(&get_term_epoch(block.metadata.term))
    }

    /// Whether a cut has committed the lanes. Before that, the first cut finds their closed prefix.
    pub fn has_generation(&self) -> bool {
        let has_generation = |log: &LaneLog| {
            log.find_height_before_term(Generation::MIN_NUMBER) < log.get_last_height()
        };
        let mut lanes = self.registry.parameters().lanes();
        lanes.any(|lane| self.lanes.get(&lane).is_some_and(|lane| has_generation(&lane.log)))
    }

    /// Returns the last cut within the prefix, and the height before the next cut.
    fn find_last_cut(&self) -> Result<(Height, Option<Cut>)> {
        let Some(cuts) = self.lanes.get(&LaneId::CUTS) else { return Ok((0, None)) };
        let mut limit = cuts.height;
        for height in (1..=cuts.height).rev() {
            let block = cuts.log.read_block(height).map_err(convert_store_error)?;
            let lane_count = self.registry.parameters().lane_count.into();
            let Some(cut) = Cut::from_block(&block, lane_count)? else { continue };
            let is_within = cut.heads.iter().all(|head| {
                let lane = self.lanes.get(&head.lane);
                lane.is_some_and(|lane| head.height <= lane.height && has_head(&lane.log, head))
            });
            if is_within {
                return Ok((limit, Some(cut)));
            }
            limit = height - 1;
        }
        Ok((limit, None))
    }

    /// Ends every lane at the last cut within the prefix, if the log of cuts has later ones.
    fn limit_to_last_cut(&mut self) -> Result<()> {
        let (cut_height, cut) = self.find_last_cut()?;
        let Some(cuts) = self.lanes.get_mut(&LaneId::CUTS) else { return Ok(()) };
        if cut_height == cuts.log.get_last_height() {
            return Ok(());
        }
        cuts.height = cut_height;
        for lane in self.registry.parameters().lanes() {
            let Some(selected) = self.lanes.get_mut(&lane) else { continue };
            selected.height = match &cut {
                Some(cut) => cut.heads[usize::from(lane.0)].height,
                None => selected
                    .height
                    .min(selected.log.find_height_before_term(Generation::MIN_NUMBER)),
            };
        }
        Ok(())
    }
}

/// Returns the copy of a data lane that has `head`, which the last cut of `cut_image` names. The terms
/// of the copies decide nothing: a later generation may never have been certified.
fn select_cut_copy<'a>(
    head: &LaneHead,
    cut_image: &StoreImage,
    copies: &[LaneCopy<'a>],
) -> Result<LanePrefix<'a>> {
    let logs = copies.iter().map(|(image, lane, _)| (*image, image.store().open_lane(*lane)));
    let get_rank = |(image, log): &(&StoreImage, LaneLog)| {
        (has_head(log, head), std::ptr::eq(*image, cut_image))
    };
    let (image, log) = logs.clone().max_by_key(get_rank).expect("the lane has a copy");
    let height = log.get_last_height();
    for (_, other) in logs {
        // A lane's leader commits a cut's blocks before its node has stored that cut.
        let shared_height = other.get_committed_height().min(head.height).min(height);
        check_shared_prefix(head.lane, &log, &other, shared_height)?;
    }
    Ok(LanePrefix { image, log, height, final_height: height.min(head.height) })
}

/// Fails unless `log` has the first `height` blocks of `other`.
fn check_shared_prefix(lane: LaneId, log: &LaneLog, other: &LaneLog, height: Height) -> Result<()> {
    ensure!(
        height <= log.get_last_height()
            && log.get_root(height).map_err(convert_store_error)?
                == other.get_root(height).map_err(convert_store_error)?,
        Inadmissible,
        "the backups hold different histories of lane {lane} at height {height}"
    );
    Ok(())
}

/// Returns the copy of the Raft log `lane` that would win an election, which has every certified
/// block of the others.
fn select_raft_copy<'a>(
    lane: LaneId,
    copies: &[LaneCopy<'a>],
    replica_count: usize,
) -> Result<LanePrefix<'a>> {
    let logs = Vec::from_iter(copies.iter().map(|(image, ..)| image.store().open_lane(lane)));
    let get_position = |log: &LaneLog| (log.get_term(log.get_last_height()), log.get_last_height());
    let candidates = copies.iter().zip(&logs).rev();
    let ((image, ..), log) =
        candidates.max_by_key(|(_, log)| get_position(log)).expect("the lane has a copy");
    let (term, height) = get_position(log);
    let (mut final_height, mut same_term_heights) = (0, Vec::new());
    for (other, (.., node_key)) in logs.iter().zip(copies) {
        let committed_height = other.get_committed_height();
        check_shared_prefix(lane, log, other, committed_height)?;
        final_height = final_height.max(committed_height);
        let (other_term, other_height) = get_position(other);
        same_term_heights.extend((other_term == term).then_some((other_height, *node_key)));
    }
    // A certificate reaches the disk only with the next block. A majority in one term implies it.
    same_term_heights.sort_unstable_by(|left, right| right.cmp(left));
    // Two copies from one node are one replica.
    let mut node_keys = BTreeSet::new();
    same_term_heights.retain(|(_, node_key)| node_key.is_none_or(|key| node_keys.insert(key)));
    final_height =
        final_height.max(same_term_heights.get(replica_count / 2).map_or(0, |copy| copy.0));
    Ok(LanePrefix { image, log: log.clone(), height, final_height })
}

/// A restored tier commits the whole of `log`, which is the control lane of an image.
fn replay_registry(
    log: &LaneLog,
    registry: &Registry,
) -> Result<(Registry, Option<RegistryUpdate>)> {
    // The node id only selects when snapshots are due.
    let mut state_machine =
        LaneStateMachine::open(log.clone(), registry, LaneId::CONTROL, NodeId(0))?;
    state_machine.replay_log()?;
    state_machine.commit_blocks(log.get_last_height())?;
    let update = log.get_certificate().map(|certificate| {
        let reader =
            Reader { log: log.clone(), certificate: Arc::new(Arc::new(certificate).into()) };
        reader.read_registry_update(&state_machine.registry_log, 0)
    });
    Ok((Registry::clone(state_machine.registry_log.registry()), update.transpose()?.flatten()))
}

/// Returns the height before the first block of `log` that names a record which `registry` lacks.
fn find_registry_limit(log: &LaneLog, lane: LaneId, registry: &Registry) -> Result<Height> {
    let (mut limit, mut start_time) = (log.get_last_height(), 0);
    for height in (1..=limit).rev() {
        let Some(block) = read_remaining_block(log, height)? else { continue };
        // A lane's own version follows that of its proposals within seconds of activity.
        if height == limit {
            start_time = block.metadata.time.saturating_sub(MAX_CLOCK_DIFFERENCE);
        } else if block.metadata.time < start_time {
            break;
        }
        if get_required_version(&block) > registry.version()
            || block.metadata.membership as usize >= registry.get_replica_sets(lane).len()
        {
            limit = height - 1;
        }
    }
    Ok(limit)
}

fn get_last_epoch(log: &LaneLog) -> RecoveryEpoch {
    get_term_epoch(log.get_term(log.get_last_height()).unwrap_or(0))
}

/// Returns `None` if the loss of the block at `height` was accepted.
fn read_remaining_block(log: &LaneLog, height: Height) -> Result<Option<Arc<HashedBlock>>> {
    match log.read_block(height) {
        Err(error) if log.is_accepted_loss(&error) => Ok(None),
        block => block.map(Some).map_err(convert_store_error),
    }
}

fn read_time(log: &LaneLog, height: Height) -> Result<Timestamp> {
    match height {
        0 => Ok(0),
        _ => Ok(log.read_block(height).map_err(convert_store_error)?.metadata.time),
    }
}
