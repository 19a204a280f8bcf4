//! What a unit knows about the schedulers and the leader of a target lane.

use veract_packets::{Holder, LaneStatus, compute_holder_digest};
use veract_protocol::{Height, LaneId, NodeId, SiteId};
use veract_state_machine::Address;

pub struct Route {
    pub lane: LaneId,
    /// Indexed by `CurrentParameters::get_shard_index`; empty before the first status.
    holders: Vec<Option<Holder>>,
    pub holder_digest: u64,
    leader: Option<NodeId>,
    /// The highest certified height reported.
    pub height: Height,
    /// The site in which the lane worked under the last registry.
    pub site: Option<SiteId>,
}

impl Route {
    pub fn new(lane: LaneId) -> Self {
        let holder_digest = compute_holder_digest(&[]);
        Self { lane, holders: Vec::new(), holder_digest, leader: None, height: 0, site: None }
    }

    pub fn is_known(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn get_holder(&self, shard_index: usize) -> Option<Address> {
        let holder = self.holders.get(shard_index).copied().flatten()?;
        Some(Address::for_node(holder.scheduler, self.lane))
    }

    pub fn get_leader(&self) -> Option<Address> {
        self.leader.map(|leader| Address::for_node(leader, self.lane))
    }

    /// Returns the indexes of the shards that `scheduler` holds.
    pub fn list_held_shards(&self, scheduler: NodeId) -> Vec<usize> {
        let is_held = |index: &usize| {
            self.holders[*index].is_some_and(|holder| holder.scheduler == scheduler)
        };
        (0..self.holders.len()).filter(is_held).collect()
    }

    /// Adopts `status` unless a later one is known, and returns the indexes of the shards whose
    /// holder or epoch changed. A status without holders changes none.
    pub fn update_holders(&mut self, status: &LaneStatus) -> Vec<usize> {
        if status.height < self.height {
            return Vec::new();
        }
        (self.height, self.leader) = (status.height, status.leader);
        let has_changed = |index: &usize| self.holders.get(*index) != status.holders.get(*index);
        let changed = Vec::from_iter((0..status.holders.len()).filter(has_changed));
        if !changed.is_empty() {
            self.holders.clone_from(&status.holders);
            self.holder_digest = compute_holder_digest(&self.holders);
        }
        changed
    }
}
