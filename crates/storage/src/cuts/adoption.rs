//! Finds the logs on which the first cut builds: those that the lanes' own elections left.
//!
//! For each lane that is the log with the highest term and height among a restart quorum, which by
//! Raft's election rule holds every certified block. In a new network all are empty.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use veract_log_store::Store;
use veract_packets::{CutPacket, LaneTail, Packet};
use veract_protocol::{
    Block, BlockMetadata, GenerationNumber, HashedBlock, Height, LaneHead, LaneId, NodeId, Term,
    extend_closed_heights,
};
use veract_replication::{
    GateStatus, Replica, excludes_later_sets, is_restart_quorum,
    timing::{OVERRIDE_DELAY, POLL_ROUND_DURATION, RETRY_INTERVAL},
};
use veract_state_machine::Instant;

use super::{
    fetcher::Target,
    followed_lane::FollowedLane,
    log::{LaneGraph, has_head},
};
use crate::Context;

/// Gives an empty log of cuts the replica set that lane 0 had in its own Raft log. Blocking.
///
/// Every node derives this first block by itself. Its term grows with the replica set, so equal
/// positions hold equal blocks, and a node that missed a change cannot win an election.
pub fn seed_cut_log(store: &Store) {
    let (cut_log, lane_log) = (store.open_lane(LaneId::CUTS), store.open_lane(LaneId(0)));
    let height = lane_log.find_height_before_term(GenerationNumber::MIN.to_term());
    if cut_log.get_last_height() == 0 && height > 0 {
        // With its last block damaged, the node counts as one whose disk was rolled back.
        let membership = match lane_log.read_block(height) {
            Ok(block) => block.metadata.membership,
            Err(_) => lane_log.get_certificate().map_or(0, |last| last.vote.membership),
        };
        let term = u64::from(membership) + 1;
        let metadata = BlockMetadata {
            lane: LaneId::CUTS,
            height: 1,
            term: Term(term),
            time: 0,
            registry_version: 0,
            membership,
        };
        cut_log.append(Arc::new(HashedBlock::new(Block { metadata, records: Vec::new() })));
    }
}

/// Returns the end of each lane's blocks from before any generation; `None` while one is damaged.
pub fn read_tails(lanes: &[FollowedLane]) -> Option<Vec<LaneTail>> {
    let read_tail = |lane: &FollowedLane| {
        let log = &lane.log;
        let height = log.find_height_before_term(GenerationNumber::MIN.to_term());
        let last_membership = match height {
            0 => 0,
            _ => log.read_block(height).ok()?.metadata.membership,
        };
        Some(LaneTail {
            term: log.get_term(height)?,
            head: LaneHead { lane: lane.id(), height, root: log.get_root(height).ok()? },
            committed_height: log.get_committed_height().min(height),
            certified_membership: log
                .get_certificate()
                .map_or(0, |certificate| certificate.vote.membership),
            last_membership,
        })
    };
    lanes.iter().map(read_tail).collect()
}

#[derive(Default)]
pub struct Adoption {
    answers: BTreeMap<NodeId, Vec<LaneTail>>,
    next_request: Instant,
    /// The chosen log of each lane, once a quorum has answered.
    targets: Vec<Target>,
    /// The total height of the lanes, and since when it has stood still.
    progress: (Height, Instant),
    /// The members that have not answered, while the answers are no quorum.
    missing_nodes: Vec<NodeId>,
    /// When the first answer, the leader's own, was added.
    started_at: Option<Instant>,
}

impl Adoption {
    /// Returns the wait for a quorum, which is that of a restart gate for the lanes' own logs.
    pub fn get_gate_status(&self) -> Option<GateStatus> {
        let waiting_for = self.missing_nodes.clone();
        (!waiting_for.is_empty()).then_some(GateStatus::Polling { waiting_for })
    }

    pub fn add_answer(&mut self, node: NodeId, tails: Vec<LaneTail>) {
        self.answers.insert(node, tails);
    }

    pub fn targets(&self) -> &[Target] {
        &self.targets
    }

    /// Returns the heights to adopt, once `lanes` hold the chosen logs.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lanes: &[FollowedLane],
    ) -> Option<Vec<Height>> {
        let total_height = lanes.iter().map(|lane| lane.last_height()).sum();
        if self.targets.is_empty() || total_height != self.progress.0 {
            self.progress = (total_height, context.now);
        } else if context.now >= self.progress.1 + POLL_ROUND_DURATION {
            // The holder of a chosen log may have failed.
            *self = Self::default();
        }
        if self.targets.is_empty() {
            self.targets = self.choose_targets(context, replica, lanes)?;
        }
        let is_held = |(lane, target): (&FollowedLane, &Target)| has_head(&lane.log, &target.head);
        if !lanes.iter().zip(&self.targets).all(is_held) {
            return None;
        }
        // No voter may have checked the premises of an uncertified block.
        let get_committed = |(lane, target): (&FollowedLane, &Target)| {
            target.committed_height.max(lane.log.get_committed_height())
        };
        let mut heights = Vec::from_iter(lanes.iter().zip(&self.targets).map(get_committed));
        let limits = Vec::from_iter(self.targets.iter().map(|target| target.head.height));
        extend_closed_heights(&LaneGraph(lanes), &mut heights, &limits);
        Some(heights)
    }

    fn choose_targets(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lanes: &[FollowedLane],
    ) -> Option<Vec<Target>> {
        let (node, registry) = (replica.get_leader_instance().node, context.registry.clone());
        self.answers.insert(node, read_tails(lanes)?);
        let replica_sets = registry.get_replica_sets(LaneId::CUTS);
        let has_answered = |member: NodeId| self.answers.contains_key(&member);
        // Only an operator's data loss override leads to a recovery.
        let started_at = *self.started_at.get_or_insert(context.now);
        let is_data_loss_accepted =
            registry.recovery_epoch() > 0 && context.now >= started_at + OVERRIDE_DELAY;
        let mut missing_nodes = BTreeSet::new();
        let choose_target = |index: usize| {
            let tails = self.answers.iter().map(|(source, tails)| (*source, tails[index]));
            let get_highest =
                |get: fn(&LaneTail) -> u32| tails.clone().map(|(_, tail)| get(&tail)).max();
            let memberships = (
                get_highest(|tail| tail.certified_membership)?,
                get_highest(|tail| tail.last_membership)?,
            );
            let latest = registry.get_replicas(LaneId::CUTS);
            let is_overridden = is_data_loss_accepted
                && 2 * latest.iter().filter(|member| has_answered(**member)).count() > latest.len();
            let is_quorum = is_restart_quorum(node, replica_sets, memberships, has_answered)
                && excludes_later_sets(
                    node,
                    &registry,
                    LaneId::CUTS,
                    memberships.1 as usize,
                    has_answered,
                );
            if !is_overridden && !is_quorum {
                let members = replica_sets.iter().skip(memberships.0 as usize).flatten();
                missing_nodes.extend(members.copied().filter(|member| !has_answered(*member)));
                return None;
            }
            let (source, tail) =
                tails.clone().max_by_key(|(_, tail)| (tail.term, tail.head.height))?;
            let committed_height =
                tails.map(|(_, tail)| tail.committed_height).max()?.min(tail.head.height);
            Some(Target {
                head: tail.head,
                required_height: tail.head.height,
                committed_height,
                source: Some(source),
                lacks_signatures: false,
            })
        };
        let targets = (0..lanes.len()).map(choose_target).collect::<Option<Vec<_>>>();
        self.missing_nodes = Vec::from_iter(missing_nodes);
        if targets.is_none() && context.now >= self.next_request {
            self.next_request = context.now + RETRY_INTERVAL;
            let mut nodes = replica_sets.concat();
            nodes.sort_unstable();
            nodes.dedup();
            nodes.retain(|other| {
                !has_answered(*other)
                    && registry.get_node(*other).is_ok_and(|other| other.can_connect())
            });
            context.broadcast(nodes, Packet::Cuts(CutPacket::RequestTails));
        }
        targets
    }
}
