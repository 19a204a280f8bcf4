//! Finds the largest prefix of all lanes in backups in which no block depends on a missing one.
//!
//! Each Raft log ends where its own replica had got to. A block depends on the registry records that
//! it names, and on the source slots of its deliveries.

mod orphans;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use veract_log_store::{LaneLog, StoreImage};
use veract_protocol::{
    Cut, GenerationNumber, HashedBlock, Height, LaneHead, LaneId, NodeId, PublicKey, Registry,
    RegistryUpdate, Result, SECOND, Timestamp, ensure,
};

pub use self::orphans::AmbiguousOrphan;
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

impl<'a> Prefix<'a> {
    /// Selects among `copies` of lanes, and leaves out the blocks that name registry records which the
    /// control lane lacks. `registry` supplies the genesis. Blocking.
    pub fn select(copies: &[LaneCopy<'a>], registry: &Registry) -> Result<Self> {
        let parameters = registry.parameters();
        for (image, ..) in copies.iter().filter(|(_, lane, _)| *lane == LaneId::CUTS) {
            CutLog::open(image.store());
        }
        let (mut lanes, mut last_cut) = (BTreeMap::new(), None::<(&StoreImage, Cut)>);
        // The log of cuts has a higher id than the data lanes, whose selection follows from it.
        for lane in BTreeSet::from_iter(copies.iter().map(|(_, lane, _)| *lane)).into_iter().rev() {
            let lane_copies = Vec::from_iter(copies.iter().filter(|copy| copy.1 == lane).copied());
            let selected = match &last_cut {
                Some((image, cut)) => {
                    // A lane that was added after the cut has no block that counts.
                    let root = veract_protocol::Hash::ZERO;
                    let head = cut.heads.get(usize::from(lane.0)).copied();
                    let head = head.unwrap_or(LaneHead { lane, height: 0, root });
                    select_cut_copy(&head, image, &lane_copies)?
                }
                None => select_raft_copy(lane, &lane_copies, registry.get_replicas(lane).len())?,
            };
            if lane == LaneId::CUTS {
                let cut = read_last_cut(&selected.log, selected.height)?;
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

    /// Returns the number of blocks that the selected copies have beyond the prefix.
    pub fn count_excluded_blocks(&self) -> u64 {
        self.lanes.values().map(|lane| lane.log.get_last_height() - lane.height).sum()
    }

    /// Returns the lanes that have an accepted loss, and lack a snapshot that bridges it or end before it.
    /// No node could derive their state. Blocking.
    pub fn list_unreplayable_lanes(&self) -> Result<Vec<LaneId>> {
        let mut lanes = Vec::new();
        for (lane, LanePrefix { log, height, .. }) in &self.lanes {
            if !log.can_replay_to(*height).map_err(convert_store_error)? {
                lanes.push(*lane);
            }
        }
        Ok(lanes)
    }

    /// Returns the height up to which a restored tier keeps `lane`. Under cuts, that is the last cut's.
    pub fn get_effective_height(&self, lane: LaneId) -> Result<Height> {
        let height = self.lanes.get(&lane).map_or(0, |selected| selected.height);
        if self.registry.parameters().get_committing_lane(lane) == lane || !self.has_generation() {
            return Ok(height);
        }
        Ok(self.find_last_cut()?.1.map_or(0, |cut| cut.get_height(lane)))
    }

    /// Whether a cut has committed the lanes. Before that, the first cut finds their closed prefix.
    pub fn has_generation(&self) -> bool {
        let has_generation = |log: &LaneLog| {
            log.find_height_before_term(GenerationNumber::MIN.to_term()) < log.get_last_height()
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
            let Some(cut) = Cut::from_block(&block)? else { continue };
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
                Some(cut) => cut.get_height(lane),
                None => selected
                    .height
                    .min(selected.log.find_height_before_term(GenerationNumber::MIN.to_term())),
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
        // After an accepted loss, the copy of a node that did not validate the lane may not suffice.
        let can_replay = log.can_replay_to(log.get_last_height()) == Ok(true);
        (has_head(log, head), can_replay, std::ptr::eq(*image, cut_image))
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
    // A term has one block at each height, so it identifies one whose root is lost.
    let has_same_block = || match [log, other].map(|log| log.get_root(height)) {
        [Err(error), _] if log.is_accepted_loss(&error) => {
            Ok(log.get_term(height) == other.get_term(height))
        }
        [_, Err(error)] if other.is_accepted_loss(&error) => {
            Ok(log.get_term(height) == other.get_term(height))
        }
        [root, other_root] => Ok(root? == other_root?),
    };
    ensure!(
        height <= log.get_last_height() && has_same_block().map_err(convert_store_error)?,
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
        let reader = Reader::new(log.clone(), Arc::new(Arc::new(certificate).into()));
        reader.read_registry_update(&state_machine.registry_log, 0)
    });
    Ok((Registry::clone(state_machine.registry_log.registry()), update.transpose()?.flatten()))
}

/// Returns the height before the first block of `log` that names a record which `registry` lacks.
fn find_registry_limit(log: &LaneLog, lane: LaneId, registry: &Registry) -> Result<Height> {
    let (mut limit, mut start_time) = (log.get_last_height(), 0);
    // Only a node's own image lacks deleted blocks. Its backup has them, and is checked again.
    for height in (log.get_deleted_height() + 1..=limit).rev() {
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

/// Returns `None` if the loss of the block at `height` was accepted.
fn read_remaining_block(log: &LaneLog, height: Height) -> Result<Option<Arc<HashedBlock>>> {
    match log.read_block(height) {
        Err(error) if log.is_accepted_loss(&error) => Ok(None),
        block => block.map(Some).map_err(convert_store_error),
    }
}
