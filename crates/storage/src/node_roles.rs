//! Tells the Raft replicas of a node what else it leads, and which recovery it has started.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use veract_replication::{OtherRoles, Replica};

use crate::Context;

#[derive(Default)]
pub struct NodeRoles {
    leads_lane: AtomicBool,
    leads_cuts: AtomicBool,
    leads_control: AtomicBool,
    is_excluded: AtomicBool,
    /// The time of the last block of each log.
    cut_time: AtomicU64,
    control_time: AtomicU64,
    /// The lowest recovery epoch in which every data log that waits for one can continue.
    required_epoch: AtomicU64,
    /// The last recovery epoch that the replica of the control lane has started.
    started_epoch: AtomicU64,
    has_left_control: AtomicBool,
    /// The last recovery epoch in which the log of cuts has a leader; `u64::MAX` if the node is no member.
    cuts_epoch: AtomicU64,
}

impl NodeRoles {
    /// Whether the node leads the log of cuts or the control lane.
    pub fn leads_shared_log(&self) -> bool {
        self.leads_cuts.load(Relaxed) || self.leads_control.load(Relaxed)
    }

    /// Makes the replica of the control lane start a recovery, unless it has started one.
    pub fn require_first_recovery(&self) {
        self.required_epoch.fetch_max(1, Relaxed);
    }

    /// Passes a data log's need for a recovery to the `replica` of the control lane.
    pub fn exchange_control_epochs(&self, context: &Context, replica: &mut Replica) {
        replica.start_recovery(context, self.required_epoch.load(Relaxed));
        self.started_epoch.store(replica.get_started_epoch(), Relaxed);
        self.has_left_control.store(!replica.is_member(), Relaxed);
        let has_cuts = context.registry.parameters().has_cuts();
        replica.set_cuts_epoch(has_cuts.then(|| self.cuts_epoch.load(Relaxed)));
    }

    /// Passes the control lane's recovery to the `replica` of a data log.
    pub fn exchange_data_epochs(&self, replica: &mut Replica) {
        if let Some(epoch) = replica.get_required_epoch() {
            self.required_epoch.fetch_max(epoch, Relaxed);
        }
        replica.set_delegating(self.has_left_control.load(Relaxed));
        replica.set_started_epoch(self.started_epoch.load(Relaxed));
    }

    /// Publishes the roles of the `replica` of the cuts, and gives it that of the control lane.
    pub fn exchange_for_cuts(&self, replica: &mut Replica, leads_lane: bool) {
        self.exchange_data_epochs(replica);
        self.cuts_epoch.store(replica.get_active_epoch().unwrap_or(u64::MAX), Relaxed);
        exchange_time(replica, &self.cut_time, &self.control_time);
        self.leads_lane.store(leads_lane, Relaxed);
        self.leads_cuts.store(replica.get_leading_term().is_some(), Relaxed);
        let is_excluded = replica.is_excluded(replica.get_leader_instance().node);
        self.is_excluded.store(is_excluded, Relaxed);
        let leads_shared_log = self.leads_control.load(Relaxed);
        replica.set_other_roles(OtherRoles { leads_lane, leads_shared_log, is_excluded });
    }

    /// Gives the `replica` of a data lane the time of the control lane. Not the reverse, because a
    /// minority of all clocks can be a majority of one data lane.
    pub fn apply_control_time(&self, replica: &mut Replica) {
        replica.set_minimum_time(self.control_time.load(Relaxed));
    }

    /// Publishes the role of the `replica` of the control lane, and gives it those under cuts.
    pub fn exchange_for_control(&self, replica: &mut Replica) {
        exchange_time(replica, &self.control_time, &self.cut_time);
        self.leads_control.store(replica.get_leading_term().is_some(), Relaxed);
        replica.set_other_roles(OtherRoles {
            leads_lane: self.leads_lane.load(Relaxed),
            leads_shared_log: self.leads_cuts.load(Relaxed),
            is_excluded: self.is_excluded.load(Relaxed),
        });
    }
}

/// Clients take the time from the control lane, and their messages expire by that of the cuts. While
/// block time is ahead of the clocks, a restart must not set the idler log back to its last block.
fn exchange_time(replica: &mut Replica, own_time: &AtomicU64, other_time: &AtomicU64) {
    own_time.store(replica.get_last_block_time(), Relaxed);
    replica.set_minimum_time(other_time.load(Relaxed));
}
