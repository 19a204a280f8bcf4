//! Finds the compute units that attest an uncertified block without naming it as their premise.
//!
//! Under a backlog an honest unit attests without a premise, after the certificate, and a slower peer
//! later names the block. So an omission counts only if the block's lane leader, asked afterwards, still
//! lacks the certificate. No delay can cause that order (journal/bugs/honest-unit-accused.md).

use std::collections::BTreeMap;

use veract_packets::{LaneStatus, Request, SCHEDULER_HEARTBEAT_INTERVAL};
use veract_protocol::{BlockId, Height, LaneId, NodeId, SECOND};
use veract_state_machine::{Address, Instant, Violation, ViolationCount};

use crate::Context;

const QUERY_TIMEOUT: u64 = SECOND;

/// An attestation of `unit` without a premise, which preceded a peer's with the premise `block`.
#[derive(Clone, Copy)]
pub struct Omission {
    pub unit: NodeId,
    pub block: BlockId,
}

#[derive(Default)]
pub struct PremiseAudit {
    /// The omission about which the request with `request_id` asks.
    pending: Option<Omission>,
    request_id: u64,
    queried_at: Instant,
    /// The leader that the last answer about each lane has named, and that answer's height.
    lanes: BTreeMap<LaneId, (NodeId, Height)>,
    /// The confirmed omissions of each unit since its last premise.
    counts: BTreeMap<NodeId, u64>,
}

impl PremiseAudit {
    pub fn record_premise(&mut self, unit: NodeId) {
        self.counts.remove(&unit);
        self.pending.take_if(|omission| omission.unit == unit);
    }

    /// Asks for the certified height of the lane of `omission`, unless a query is recent.
    /// `default_replica` gets the query if that lane's leader is unknown.
    pub fn check_omission(
        &mut self,
        context: &mut Context,
        default_replica: NodeId,
        omission: Omission,
    ) {
        let interval = self.pending.map_or(SCHEDULER_HEARTBEAT_INTERVAL, |_| QUERY_TIMEOUT);
        if self.request_id > 0 && context.now < self.queried_at + interval {
            return;
        }
        if let Some(unanswered) = self.pending.replace(omission) {
            self.lanes.remove(&unanswered.block.lane);
        }
        let lane = omission.block.lane;
        let replica = self.lanes.get(&lane).map_or(default_replica, |(leader, _)| *leader);
        // An answer to a former process of this scheduler must not match.
        (self.request_id, self.queried_at) =
            (context.wall_time.max(self.request_id + 1), context.now);
        context.send_request(Address::for_node(replica, lane), self.request_id, Request::GetStatus);
    }

    pub fn handle_status(&mut self, replica: NodeId, request_id: u64, status: &LaneStatus) {
        let Some(Omission { unit, block }) =
            self.pending.take_if(|_| request_id == self.request_id)
        else {
            return;
        };
        let previous = self.lanes.remove(&block.lane);
        self.lanes.extend(status.leader.map(|leader| (block.lane, (leader, status.height))));
        // The height of a deposed leader stands still.
        let is_current_leader = status.leader == Some(replica)
            && previous.is_none_or(|(_, height)| height < status.height);
        if is_current_leader && status.height < block.height {
            *self.counts.entry(unit).or_default() += 1;
        }
    }

    /// Returns the unit with the most confirmed omissions.
    pub fn find_violation(&self) -> Option<ViolationCount> {
        let (count, node) = self.counts.iter().map(|(unit, count)| (*count, *unit)).max()?;
        Some(ViolationCount { kind: Violation::OmittedPremise, node, count })
    }
}
