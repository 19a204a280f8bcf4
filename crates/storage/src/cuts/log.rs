//! Keeps the lanes' logs consistent with the log of cuts.
//!
//! A cut enters the log only after its blocks, so one fsync covers both. Blocks above the last cut
//! count for nothing, and only the blocks of a leader's cut replace them.

use std::{mem, sync::Arc};

use veract_log_store::{LaneLog, LaneOutline, Store};
use veract_packets::{CutPacket, Packet};
use veract_protocol::{
    Backoff, BlockGraph, BlockId, Certificate, Cut, CutPath, GenerationNumber, HashedBlock, Height,
    LaneCertificate, LaneHead, LaneId, LaneValidators, RecoveryEpoch, Registry, Result, SECOND,
    Timestamp, ensure, extend_closed_heights, get_term_epoch,
};
use veract_replication::{Admission, Replica};
use veract_state_machine::Address;

use super::{
    block_appender::OpenGeneration,
    followed_lane::{FollowedLane, matches_stored_hash},
};
use crate::{Context, exclusion::Exclusion, reader::convert_store_error};

/// The replica learns of the lanes' writes in steps of this size. Each step starts an fsync.
const WRITE_ACCOUNTING_BYTES: usize = 2 << 20;

/// The time after a generation in which no lane moves for stalls. Each move pauses all lanes, so stalls
/// that wander are not followed closely.
const GENERATION_BACKOFF: Backoff = Backoff::new(4 * SECOND, 32 * SECOND);

pub struct CutLog {
    log: LaneLog,
    /// The last cut in `log`; `None` also while it is unreadable.
    last: Option<Cut>,
    /// Whether `last` is known, and the state machines hold its blocks. Only damage makes it false.
    is_complete: bool,
    holdings: Vec<CutPacket>,
    can_write: bool,
    unaccounted_bytes: usize,
    voided_count: u64,
    /// The heights in `log` up to which the lanes are committed, and have certificates.
    committed_height: Height,
    certified_height: Height,
    certified_generation: GenerationNumber,
    /// Active after a generation, and for longer after several. Every replica keeps it for its next term.
    pub recent_generations: Exclusion,
    /// The height of the last cut that was checked, if it waits for validation.
    unvalidated_height: Option<Height>,
    /// The lanes whose signatures it lacks.
    unsigned_lanes: Vec<LaneId>,
    /// The registry's epoch, and the height of the last certificate in it that this node has verified.
    verified_position: (RecoveryEpoch, Height),
}

/// The state machines as [`extend_closed_heights`] reads them.
pub struct LaneGraph<'a>(pub &'a [FollowedLane]);

impl BlockGraph for LaneGraph<'_> {
    fn get_premises(&self, lane: LaneId, height: Height) -> Option<&[BlockId]> {
        self.0[usize::from(lane.0)].get_premises(height)
    }

    fn has_block(&self, id: &BlockId) -> bool {
        let lane = self.0.get(usize::from(id.lane.0));
        lane.is_some_and(|lane| lane.has_block(id.height, id.hash))
    }
}

/// Whether the log of `head`'s lane has its blocks.
pub fn has_head(log: &LaneLog, head: &LaneHead) -> bool {
    matches_stored_hash(log.get_root(head.height), head.root)
}

/// Returns the last cut at or below `height`, with its block. It blocks only after a restart.
pub fn read_last_cut(log: &LaneLog, height: Height) -> Result<Option<(Arc<HashedBlock>, Cut)>> {
    for height in (1..=height).rev() {
        let block = log.read_block(height).map_err(convert_store_error)?;
        if let Some(cut) = Cut::from_block(&block)? {
            return Ok(Some((block, cut)));
        }
    }
    Ok(None)
}

impl CutLog {
    /// Removes the uncommitted cuts whose blocks a damaged disk has lost, and marks the blocks of
    /// the committed cuts. It precedes the opening of the replica and the state machines. Blocking.
    pub fn open(store: &Store) -> Self {
        let log = store.open_lane(LaneId::CUTS);
        let is_stored = |head: &LaneHead| {
            let lane_log = store.open_lane(head.lane);
            head.height <= lane_log.get_committed_height() || has_head(&lane_log, head)
        };
        while let Ok(Some((block, cut))) = read_last_cut(&log, log.get_last_height())
            && block.height() > log.get_committed_height()
            && !cut.heads.iter().all(is_stored)
        {
            log.truncate_after(block.height() - 1);
        }
        if let Ok(Some((_, cut))) = read_last_cut(&log, log.get_committed_height()) {
            for head in cut.heads.iter().filter(|head| is_stored(head)) {
                store.open_lane(head.lane).set_committed_height(head.height);
            }
        }
        Self {
            log,
            last: None,
            is_complete: false,
            recent_generations: Exclusion::default(),
            holdings: Vec::new(),
            can_write: true,
            unaccounted_bytes: 0,
            voided_count: 0,
            committed_height: 0,
            certified_height: 0,
            certified_generation: GenerationNumber(0),
            unvalidated_height: None,
            unsigned_lanes: Vec::new(),
            verified_position: (0, 0),
        }
    }

    pub fn log(&self) -> &LaneLog {
        &self.log
    }

    pub fn last(&self) -> Option<&Cut> {
        self.last.as_ref()
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn certified_generation(&self) -> GenerationNumber {
        self.certified_generation
    }

    /// Returns the generation whose blocks may be appended now, if there is one.
    pub fn get_open_generation(&self) -> Option<OpenGeneration> {
        let cut = self.last.as_ref().filter(|_| self.is_complete && self.can_write)?;
        Some(OpenGeneration { number: cut.generation.number, validators: cut.validators.clone() })
    }

    /// Whether the first deferred cut waits for signatures of `lane`.
    pub fn lacks_signatures(&self, lane: LaneId) -> bool {
        self.unsigned_lanes.contains(&lane)
    }

    /// Whether the first deferred cut names no validators, and waits because a lane is opaque.
    pub fn lacks_admission_state(&self) -> bool {
        self.unvalidated_height.is_some() && self.unsigned_lanes.is_empty()
    }

    /// Returns the height up to which the blocks of `lane` are never replaced while the log stands.
    pub fn get_min_height(&self, lane: &FollowedLane) -> Height {
        let cut = self.last.as_ref().filter(|_| self.is_complete);
        let cut_height = cut.map_or(0, |cut| cut.get_height(lane.id()));
        cut_height.max(lane.log.get_committed_height())
    }

    /// Returns what the cut leader should learn about large blocks that have arrived.
    pub fn take_holdings(&mut self) -> Vec<CutPacket> {
        mem::take(&mut self.holdings)
    }

    /// Notes the blocks that the appender of `lane` has stored.
    pub fn collect_blocks(&mut self, lane: &mut FollowedLane) {
        let (byte_count, large_block_height) = lane.collect_blocks();
        self.unaccounted_bytes += byte_count;
        let (id, generation) = (lane.id(), lane.metadata().term);
        self.holdings.extend(large_block_height.map(|height| CutPacket::Holding {
            lane: id,
            generation: generation.to_generation(),
            height,
        }));
    }

    /// Appends the pushed blocks that have waited for this machine, or for space on the disk.
    fn append_buffered_blocks(&mut self, lane: &mut FollowedLane) {
        let generation = self.get_open_generation();
        if generation.as_ref().is_some_and(|open| {
            lane.appender.has_buffered_block(open.number, lane.last_height() + 1)
        }) {
            lane.appender.add_blocks(generation.as_ref(), [], true);
        }
        self.collect_blocks(lane);
    }

    /// Notes the `blocks` that this node's leader has stored and pushed.
    pub fn add_own_blocks(&mut self, lane: &mut FollowedLane, blocks: Vec<Arc<HashedBlock>>) {
        self.unaccounted_bytes += blocks.iter().map(|block| block.bytes().len()).sum::<usize>();
        lane.add_own_blocks(blocks);
    }

    /// Replaces the blocks of `lane` above `base_height` by the first block of `generation`.
    pub fn start_generation(
        &mut self,
        lane: &mut FollowedLane,
        base_height: Height,
        generation: GenerationNumber,
        validators: &LaneValidators,
        time: Timestamp,
    ) -> Result<()> {
        self.voided_count += lane.start_generation(base_height, generation, validators, time)?;
        Ok(())
    }

    /// Checks the next `block` of the log of cuts against `lanes`.
    pub fn apply_block(
        &mut self,
        lanes: &mut [FollowedLane],
        block: &HashedBlock,
    ) -> Result<Admission> {
        self.unsigned_lanes.clear();
        self.unvalidated_height = None;
        if !self.is_complete {
            return Ok(Admission::Deferred);
        }
        let Some(cut) = Cut::from_block(block)? else { return Ok(Admission::Applied) };
        // It has lanes that this node's registry is about to add.
        let Some(lanes) = lanes.get_mut(..cut.heads.len()) else { return Ok(Admission::Deferred) };
        let is_start = self.check_succession(&cut)?;
        let generation = cut.generation.number;
        let mut has_every_head = true;
        for (lane, head) in lanes.iter_mut().zip(&cut.heads) {
            let base_height = head.height - 1;
            // An opaque lane fetches a first block with successors, since it knows no grant.
            if is_start
                && (cut.validators.is_named() || !lane.is_opaque())
                && (self.get_min_height(lane)..=lane.last_height()).contains(&base_height)
                && lane.log.get_term(head.height) != Some(generation.to_term())
            {
                self.start_generation(
                    lane,
                    base_height,
                    generation,
                    &cut.validators,
                    block.metadata.time,
                )?;
            }
            if lane.last_height() < head.height {
                self.append_buffered_blocks(lane);
            }
            has_every_head &= head.height <= lane.last_height();
        }
        let is_held = |(lane, head): (&FollowedLane, &LaneHead)| has_head(&lane.log, head);
        if !has_every_head || !lanes.iter().zip(&cut.heads).all(is_held) {
            return Ok(Admission::Deferred);
        }
        let is_own = |(lane, head): (&FollowedLane, &LaneHead)| {
            lane.log.get_term(head.height) == Some(generation.to_term())
        };
        ensure!(
            lanes.iter().zip(&cut.heads).all(is_own),
            Inadmissible,
            "cut {} covers a block of another generation than {generation}",
            block.height()
        );
        // The first cut adopts blocks whose premises their own lanes' voters checked.
        if let Some(previous) = &self.last {
            let (mut heights, limits) = (previous.list_heights(), cut.list_heights());
            heights.resize(limits.len(), 0);
            extend_closed_heights(&LaneGraph(lanes), &mut heights, &limits);
            ensure!(heights == limits, Inadmissible, "cut {} is not closed", block.height());
        }
        // An exempt cut stores no signatures, so a replica that catches up writes none.
        if !self.is_exempt(block) && !self.check_validation(lanes, &cut, is_start)? {
            self.unvalidated_height = Some(block.height());
            return Ok(Admission::Deferred);
        }
        self.set_last_cut(lanes, Some(cut));
        Ok(Admission::Applied)
    }

    /// Returns whether the new blocks of `cut` are known to be admissible, and stores the signatures
    /// that show it.
    fn check_validation(
        &mut self,
        lanes: &mut [FollowedLane],
        cut: &Cut,
        is_start: bool,
    ) -> Result<bool> {
        if !cut.validators.is_named() {
            return Ok(!lanes.iter().any(FollowedLane::is_opaque));
        }
        for (index, (lane, head)) in lanes.iter_mut().zip(&cut.heads).enumerate() {
            if is_start {
                // The block may have been fetched. Only one of a certified cut can be unreadable.
                let has_records =
                    lane.log.read_block(head.height).is_ok_and(|block| !block.records.is_empty());
                ensure!(
                    !has_records,
                    Inadmissible,
                    "the first block of lane {index} in a generation with validators has records"
                );
            } else if self.last.as_ref().is_none_or(|previous| previous.heads[index] != *head) {
                let validators = cut.validators.get_lane(head.lane).unwrap_or_default();
                match lane.find_batch(cut.generation.number, validators, head) {
                    Some(batch) => lane.store_batch(batch),
                    None => self.unsigned_lanes.push(head.lane),
                }
            }
        }
        Ok(self.unsigned_lanes.is_empty())
    }

    /// Whether the cut in `block` needs no signatures of validators. A certified one has none left,
    /// and neither may one from before a recovery.
    fn is_exempt(&self, block: &HashedBlock) -> bool {
        let (epoch, verified_height) = self.verified_position;
        block.height() <= verified_height || get_term_epoch(block.metadata.term) < epoch
    }

    /// Verifies the leader's certificate if that exempts a cut which waits for validation.
    fn verify_certificate(&mut self, registry: &Registry, replica: &Replica) {
        self.verified_position = self.verified_position.max((registry.recovery_epoch(), 0));
        let Some(height) = self.unvalidated_height else { return };

        if let Some(certificate) = replica.get_pending_certificate()
            && certificate.vote.lane == LaneId::CUTS
            && certificate.vote.height >= height
            && certificate.vote.height > self.verified_position.1
            && certificate.verify(registry).is_ok()
        {
            self.verified_position.1 = certificate.vote.height;
        }
    }

    /// Records a cut that this node has built from its own lanes. Returns false instead if a flood of
    /// batches has displaced the signatures that it needs.
    pub fn record_own_cut(&mut self, lanes: &mut [FollowedLane], cut: Cut) -> bool {
        self.unsigned_lanes.clear();
        let is_start =
            self.last.as_ref().is_none_or(|previous| previous.generation != cut.generation);
        let is_validated = self.check_validation(lanes, &cut, is_start) == Ok(true);
        if is_validated {
            self.set_last_cut(lanes, Some(cut));
        }
        is_validated
    }

    /// It precedes this node's vote for `cut`.
    fn set_last_cut(&mut self, lanes: &[FollowedLane], cut: Option<Cut>) {
        for (index, lane) in lanes.iter().enumerate() {
            let head = cut.as_ref().and_then(|cut| cut.heads.get(index));
            lane.shared.view.lock().cut_height = head.map(|head| head.height);
        }
        self.last = cut;
    }

    /// [`Self::reload`] comes next. Blocking.
    pub fn install_outline(&self, outline: LaneOutline) -> Result<()> {
        self.log.install_outline(outline).map_err(convert_store_error)
    }

    /// Reads the last cut again, after the log was opened, truncated or repaired, or lanes were added.
    pub fn reload(&mut self, lanes: &[FollowedLane]) {
        // A node may start with an older registry than its log.
        let last = read_last_cut(&self.log, self.log.get_last_height())
            .ok()
            .filter(|last| last.as_ref().is_none_or(|(_, cut)| cut.heads.len() <= lanes.len()));
        let is_readable = last.is_some();
        self.set_last_cut(lanes, last.flatten().map(|(_, cut)| cut));
        let mut heads = self.last.iter().flat_map(|cut| &cut.heads).zip(lanes);
        self.is_complete = is_readable
            && lanes.iter().all(FollowedLane::can_append)
            && heads.all(|(head, lane)| has_head(&lane.log, head));
    }

    /// Commits the blocks of the committed cuts, and gives each lane its part of the certificate.
    pub fn follow_replica(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        lanes: &mut [FollowedLane],
    ) {
        if self.unaccounted_bytes >= WRITE_ACCOUNTING_BYTES {
            replica.record_write(mem::take(&mut self.unaccounted_bytes));
        }
        if self.voided_count > 0 {
            context.count("storage_voided_blocks", mem::take(&mut self.voided_count));
        }
        self.can_write = replica.can_write_blocks(true);
        self.verify_certificate(&context.registry, replica);
        replica.set_application_complete(self.is_complete);
        if !self.is_complete {
            return;
        }
        let height = replica.get_committed_height();
        if self.committed_height < height
            && let Ok(cut) = read_last_cut(&self.log, height)
        {
            self.committed_height = height;
            for (lane, head) in lanes.iter_mut().zip(cut.iter().flat_map(|(_, cut)| &cut.heads)) {
                lane.commit_blocks(head.height);
            }
        }
        if let Some(certificate) = replica.get_certificate()
            && self.certified_height < certificate.vote.height
            && let Err(error) = self.distribute_certificate(context, replica, certificate, lanes)
        {
            context.count("storage_unreadable_cuts", 1);
            tracing::debug!(%error, "the certified cut cannot be read until it is repaired");
        }
        replica.set_certified_generation(self.certified_generation);
    }

    fn distribute_certificate(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        certificate: &Arc<Certificate>,
        lanes: &mut [FollowedLane],
    ) -> Result<()> {
        let height = certificate.vote.height;
        if let Some((block, cut)) = read_last_cut(&self.log, height)? {
            let path = self.log.prove_blocks(block.height()..=block.height(), height);
            let path = path.map_err(convert_store_error)?;
            let (is_announcing, generation) =
                (replica.get_leading_term().is_some(), cut.generation.number);
            if ![generation, GenerationNumber(0)].contains(&self.certified_generation) {
                self.recent_generations.add_fault(context.now, GENERATION_BACKOFF);
            }
            for ((lane, head), leader) in
                lanes.iter_mut().zip(cut.heads).zip(cut.generation.leaders)
            {
                let location = block.locate_record(head.lane.0);
                let cut = Some(CutPath { head, location, path: path.clone() });
                let certificate = LaneCertificate { certificate: certificate.clone(), cut };
                if is_announcing
                    && head.height > lane.shared.get_certified_height()
                    && leader != replica.get_leader_instance()
                {
                    let packet = Packet::Cuts(CutPacket::Certified(certificate.clone()));
                    context.send(Address::for_node(leader.node, head.lane), packet);
                }
                lane.set_certificate(context, certificate);
                lane.release_batches(generation, head.height);
            }
            self.certified_generation = generation;
        }
        self.certified_height = height;
        Ok(())
    }

    /// Checks that `cut` may follow the last one, and returns whether it starts a generation.
    fn check_succession(&self, cut: &Cut) -> Result<bool> {
        let number = cut.generation.number;
        ensure!(
            cut.heads.iter().all(|head| head.height > 0),
            Inadmissible,
            "a cut has an empty lane"
        );
        let Some(previous) = &self.last else { return Ok(true) };
        let is_start = number > previous.generation.number;
        let mut heights = cut.heads.iter().map(|new| (previous.get_height(new.lane), new.height));
        let is_valid = match is_start {
            true => {
                cut.heads.len() >= previous.heads.len() && heights.all(|(old, new)| old + 1 == new)
            }
            false => {
                cut.generation == previous.generation
                    && cut.validators == previous.validators
                    && heights.all(|(old, new)| old <= new)
            }
        };
        ensure!(
            is_valid,
            Inadmissible,
            "a cut of generation {number} does not follow the last one"
        );
        Ok(is_start)
    }
}
