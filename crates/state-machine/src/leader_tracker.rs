//! Finds the leader of a lane from its replicas' hints.

use veract_protocol::{LaneId, MILLISECOND, NodeId, Registry, SECOND};

use crate::{Address, Instant, Peer};

/// Time without an answer from the leader after which other replicas are asked as well.
const SILENCE_TIMEOUT: u64 = 120 * MILLISECOND;
/// Time without a leader after which the replicas of earlier sets are asked as well.
const FORMER_REPLICA_DELAY: u64 = 2 * SECOND;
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
            next_probe: seed as u16 as usize,
            redirect_count: 0,
        }
    }

    pub fn get_leader(&self) -> Option<Address> {
        self.leader.map(|leader| Address::for_node(leader, self.lane))
    }

    /// Returns where to send a packet that any replica answers with its status: the leader, and
    /// while the leader is unknown or silent, one other replica in rotation.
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
        }
        targets.into_iter().map(|node| Address::for_node(node, self.lane)).collect()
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
    use super::*;

    #[test]
    fn cycle_of_stale_hints_ends() {
        let mut tracker = LeaderTracker::new(LaneId(0), 0);
        let follow_hint = |index: &u16| {
            tracker.handle_hint(NodeId(index % 2), Some(NodeId(1 - index % 2))).is_some()
        };
        assert_eq!((0..100).filter(follow_hint).count(), MAX_REDIRECT_COUNT as usize);
    }
}
