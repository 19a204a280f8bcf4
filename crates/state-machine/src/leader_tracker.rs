//! Finds the leader of a lane from its replicas' hints.

use veract_protocol::{Height, LaneId, MILLISECOND, NodeId, Registry, SECOND};

use crate::{Address, Instant, Peer};

/// Time without an answer from the leader after which other replicas are asked as well.
const SILENCE_TIMEOUT: u64 = 120 * MILLISECOND;
/// Time without a leader after which the replicas of earlier sets are asked as well.
const FORMER_REPLICA_DELAY: u64 = 2 * SECOND;
/// While the leader's height stands still, another validator is asked this often. The lane may be idle,
/// or a later generation may have another leader, whose height is greater.
const IDLE_PROBE_INTERVAL: u64 = 2 * SECOND;
/// Packets that hints may cause between two periodic ones. Stale hints can form a cycle.
const MAX_REDIRECT_COUNT: u32 = 8;

/// Tracks the leader of one lane for a machine that sends to it periodically.
///
/// A silent leader stays a target, so that a slow answer does not also interrupt heartbeats.
#[derive(Debug)]
pub struct LeaderTracker {
    lane: LaneId,
    /// The last replica that named itself as leader.
    leader: Option<NodeId>,
    /// When the first unanswered packet went to `leader`.
    unanswered_since: Option<Instant>,
    /// When the search for a leader began.
    searching_since: Option<Instant>,
    /// The leader's last height, and since when no other replica has been asked at that height.
    idle_height: Option<(Height, Instant)>,
    next_probe: usize,
    redirect_count: u32,
}

impl LeaderTracker {
    pub fn new(lane: LaneId, seed: u64) -> Self {
        Self {
            lane,
            leader: None,
            unanswered_since: None,
            searching_since: None,
            idle_height: None,
            next_probe: seed as u16 as usize,
            redirect_count: 0,
        }
    }

    pub fn get_leader(&self) -> Option<Address> {
        self.leader.map(|leader| Address::for_node(leader, self.lane))
    }

    /// Returns where to send a packet that any replica answers with its status: the leader, and
    /// while the leader is unknown, silent or idle, one other replica in rotation.
    pub fn select_targets(&mut self, registry: &Registry, now: Instant) -> Vec<Address> {
        self.redirect_count = 0;
        let mut targets = Vec::from_iter(self.leader);
        if self.leader.is_none()
            || now >= *self.unanswered_since.get_or_insert(now) + SILENCE_TIMEOUT
        {
            let replicas = registry.get_replicas(self.lane);
            let others: Vec<_> = replicas.iter().filter(|id| Some(**id) != self.leader).collect();
            self.next_probe += 1;
            targets.extend(others.get(self.next_probe % others.len().max(1)).copied());
            if now >= *self.searching_since.get_or_insert(now) + FORMER_REPLICA_DELAY {
                let former = registry.list_former_replicas(self.lane);
                targets.extend(former.get(self.next_probe % former.len().max(1)));
            }
        } else if registry.parameters().has_cuts()
            && self.idle_height.take_if(|(_, since)| now >= *since + IDLE_PROBE_INTERVAL).is_some()
        {
            let validators = registry.get_validators(self.lane);
            self.next_probe += 1;
            let validator = validators.get(self.next_probe % validators.len().max(1));
            targets.extend(validator.filter(|node| Some(**node) != self.leader));
        }
        targets.into_iter().map(|node| Address::for_node(node, self.lane)).collect()
    }

    /// Records the certified `height` in a status of the leader of a data lane.
    pub fn record_height(&mut self, now: Instant, height: Height) {
        if self.idle_height.is_none_or(|(last_height, _)| last_height != height) {
            self.idle_height = Some((height, now));
        }
    }

    /// Records that the replica `from` names `leader`. Returns the address of a possible new leader,
    /// to which the caller repeats its packet.
    pub fn handle_hint(&mut self, from: NodeId, leader: Option<NodeId>) -> Option<Address> {
        if leader == Some(from) {
            (self.leader, self.unanswered_since, self.searching_since) = (leader, None, None);
        } else if self.leader == Some(from) {
            self.leader = None;
        }
        let hinted = leader.filter(|_| leader != self.leader && self.admit_redirect());
        hinted.map(|node| Address::for_node(node, self.lane))
    }

    /// Returns whether the caller may answer a status with another packet, and counts it.
    pub fn admit_redirect(&mut self) -> bool {
        self.redirect_count = self.redirect_count.saturating_add(1);
        self.redirect_count <= MAX_REDIRECT_COUNT
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        self.leader.take_if(|leader| peer == Peer::Node(*leader));
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::{Parameters, testing::build_genesis};

    use super::*;

    #[test]
    fn other_replicas_are_asked_only_while_the_height_of_the_leader_stands_still() {
        let registry = Registry::new(build_genesis(Parameters::default(), 1, 3, 3)).unwrap();
        let replicas = registry.get_replicas(LaneId(0));
        for (height_step, expected_count) in [(1, 1), (0, replicas.len())] {
            let mut tracker = LeaderTracker::new(LaneId(0), 0);
            let mut targets = std::collections::BTreeSet::new();
            for round in 0..100 {
                let now = round * 100 * MILLISECOND;
                tracker.handle_hint(replicas[0], Some(replicas[0]));
                tracker.record_height(now, round * height_step);
                targets.extend(tracker.select_targets(&registry, now));
            }
            assert_eq!(targets.len(), expected_count);
        }
    }

    #[test]
    fn cycle_of_stale_hints_ends() {
        let mut tracker = LeaderTracker::new(LaneId(0), 0);
        let follow_hint = |index: &u16| {
            tracker.handle_hint(NodeId(index % 2), Some(NodeId(1 - index % 2))).is_some()
        };
        assert_eq!((0..100).filter(follow_hint).count(), MAX_REDIRECT_COUNT as usize);
    }
}
