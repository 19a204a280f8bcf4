//! Chooses the validators that a generation names, from the registry and from what each node reports.
//!
//! The registry says who should validate. A node needs long to get there, so the validators that it
//! replaces stay until it is ready.

use std::collections::BTreeMap;

use veract_packets::{LaneReadiness, VALIDATOR_STATUS_INTERVAL};
use veract_protocol::{LaneId, LaneValidators, LeaderInstance, NodeId, Registry};

use crate::clock::Uptime;

/// A node whose last status is older counts as down.
const STATUS_VALIDITY: u64 = 4 * VALIDATOR_STATUS_INTERVAL;

#[derive(Default)]
pub struct ValidatorSelector {
    /// Those of the current generation.
    named: LaneValidators,
    /// The last status of each node, and when it arrived.
    statuses: BTreeMap<NodeId, (Uptime, Vec<LaneReadiness>)>,
    /// Until then, a named node without a status may only have been slow to send its first.
    first_status_deadline: Uptime,
}

impl ValidatorSelector {
    pub fn named(&self) -> &LaneValidators {
        &self.named
    }

    pub fn begin_generation(&mut self, now: Uptime, validators: &LaneValidators) {
        if !self.named.is_named() {
            self.first_status_deadline = now + STATUS_VALIDITY;
        }
        self.named = validators.clone();
    }

    pub fn handle_status(&mut self, now: Uptime, node: NodeId, lanes: Vec<LaneReadiness>) {
        self.statuses.insert(node, (now, lanes));
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.statuses.remove(&node);
    }

    /// Whether a choice would precede the first status of one of `candidates`, which is about to arrive.
    pub fn is_status_pending(&self, now: Uptime, candidates: &[LeaderInstance]) -> bool {
        self.named.is_named()
            && now + STATUS_VALIDITY < self.first_status_deadline + VALIDATOR_STATUS_INTERVAL
            && candidates.iter().any(|candidate| !self.statuses.contains_key(&candidate.node))
    }

    /// Whether no validator of `lane` can add a signature to that of its `leader`.
    pub fn lacks_second_signer(&self, now: Uptime, lane: LaneId, leader: NodeId) -> bool {
        now >= self.first_status_deadline
            && self.named.get_lane(lane).is_some_and(|validators| {
                !validators.iter().any(|node| *node != leader && self.can_sign(now, lane, *node))
            })
    }

    /// Whether fewer than two of the validators that `registry` gives `lane` send this node a status.
    pub fn lacks_statuses(&self, now: Uptime, registry: &Registry, lane: LaneId) -> bool {
        let has_status = |node: &&NodeId| {
            self.statuses.get(node).is_some_and(|(time, _)| now < time + STATUS_VALIDITY)
        };
        registry.get_validators(lane).iter().filter(has_status).count() < 2
    }

    /// Whether `node` may lead `lane` in a generation with `validators`.
    pub fn can_lead(
        &self,
        now: Uptime,
        validators: &LaneValidators,
        lane: LaneId,
        node: NodeId,
    ) -> bool {
        validators.get_lane(lane).is_none_or(|validators| {
            validators.contains(&node)
                && self.is_ready(now, lane, node)
                && validators.iter().any(|other| *other != node && self.can_sign(now, lane, *other))
        })
    }

    /// Returns the validators of a next generation.
    pub fn choose_validators(&self, now: Uptime, registry: &Registry) -> LaneValidators {
        let members = registry.get_replicas(LaneId::CUTS);
        let lanes = || registry.parameters().lanes();
        // Without names, each voter and each leader must check blocks itself.
        let checks_all_lanes = |node: &NodeId| {
            lanes().all(|lane| self.get_readiness(now, lane, *node) > LaneReadiness::Opaque)
        };
        if members.len() < 2
            || !registry.has_validator_subsets() && members.iter().all(checks_all_lanes)
        {
            return LaneValidators::default();
        }
        let choose_for_lane = |lane: LaneId| {
            let mut chosen = registry.get_validators(lane).to_vec();
            let unready_count =
                chosen.iter().filter(|node| !self.is_ready(now, lane, **node)).count();
            let former = self.named.get_lane(lane).unwrap_or(members).iter().copied();
            let kept =
                former.filter(|node| !chosen.contains(node) && self.is_ready(now, lane, *node));
            chosen.extend(Vec::from_iter(kept.take(unready_count)));
            chosen.sort_unstable();
            if chosen.len() < 2 { members.to_vec() } else { chosen }
        };
        lanes().map(choose_for_lane).collect()
    }

    fn can_sign(&self, now: Uptime, lane: LaneId, node: NodeId) -> bool {
        self.get_readiness(now, lane, node) >= LaneReadiness::Indexing
    }

    fn is_ready(&self, now: Uptime, lane: LaneId, node: NodeId) -> bool {
        self.get_readiness(now, lane, node) == LaneReadiness::Ready
    }

    /// Where every replica validates, only a node with an opaque lane sends a status.
    fn get_readiness(&self, now: Uptime, lane: LaneId, node: NodeId) -> LaneReadiness {
        let status = self.statuses.get(&node).filter(|(time, _)| now < time + STATUS_VALIDITY);
        match status.and_then(|(_, lanes)| lanes.get(usize::from(lane.0))) {
            Some(readiness) => *readiness,
            None if self.named.is_named() => LaneReadiness::Opaque,
            None => LaneReadiness::Ready,
        }
    }
}
