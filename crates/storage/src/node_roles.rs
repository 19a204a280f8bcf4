//! Tells the replicas of the cuts and of the control lane what else their node leads.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use veract_replication::{OtherRoles, Replica};

#[derive(Default)]
pub struct NodeRoles {
    leads_lane: AtomicBool,
    leads_cuts: AtomicBool,
    leads_control: AtomicBool,
    is_excluded: AtomicBool,
}

impl NodeRoles {
    /// Whether the node leads the log of cuts or the control lane.
    pub fn leads_shared_log(&self) -> bool {
        self.leads_cuts.load(Relaxed) || self.leads_control.load(Relaxed)
    }

    /// Publishes the roles of the `replica` of the cuts, and gives it that of the control lane.
    pub fn exchange_for_cuts(&self, replica: &mut Replica, leads_lane: bool) {
        self.leads_lane.store(leads_lane, Relaxed);
        self.leads_cuts.store(replica.get_leading_term().is_some(), Relaxed);
        let is_excluded = replica.is_excluded(replica.get_appointment().node);
        self.is_excluded.store(is_excluded, Relaxed);
        let leads_shared_log = self.leads_control.load(Relaxed);
        replica.set_other_roles(OtherRoles { leads_lane, leads_shared_log, is_excluded });
    }

    /// Publishes the role of the `replica` of the control lane, and gives it those under cuts.
    pub fn exchange_for_control(&self, replica: &mut Replica) {
        self.leads_control.store(replica.get_leading_term().is_some(), Relaxed);
        replica.set_other_roles(OtherRoles {
            leads_lane: self.leads_lane.load(Relaxed),
            leads_shared_log: self.leads_cuts.load(Relaxed),
            is_excluded: self.is_excluded.load(Relaxed),
        });
    }
}
