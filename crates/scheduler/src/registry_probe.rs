//! Establishes that the scheduler's registry has every record that was certified before some time.
//!
//! An entry's `module_missing` is final, so it must not come from a registry that lags an upload.

use veract_packets::Request;
use veract_protocol::{
    LaneId, LaneReport, Registry, RegistryVersion, ReportCollector, ReportQuery, Signed,
};
use veract_state_machine::{Address, CONTROL_HEARTBEAT_INTERVAL, Instant};

use crate::Context;

/// One query to the replicas of the control lane.
pub struct RegistryProbe {
    pub started_at: Instant,
    query: ReportQuery,
    collector: ReportCollector,
    next_request: Instant,
    /// The version that a majority has reported.
    stored_version: Option<RegistryVersion>,
}

impl RegistryProbe {
    pub fn new(now: Instant, nonce: u64) -> Self {
        let query = ReportQuery { nonce, process: None, message_id: None };
        let collector = ReportCollector::new(query);
        Self { started_at: now, query, collector, next_request: now, stored_version: None }
    }

    /// Sends the query if that is due and no majority has answered.
    pub fn send_requests(&mut self, context: &mut Context) {
        if self.stored_version.is_some() || context.now < self.next_request {
            return;
        }
        self.next_request = context.now + CONTROL_HEARTBEAT_INTERVAL;
        // The log may not have moved to the latest replica set yet.
        let mut replicas = context.registry.get_replica_sets(LaneId::CONTROL).concat();
        replicas.sort_unstable();
        replicas.dedup();
        for replica in replicas {
            let address = Address::for_node(replica, LaneId::CONTROL);
            context.send_request(address, 0, Request::GetReport(self.query));
        }
    }

    pub fn add_report(&mut self, registry: &Registry, report: Signed<LaneReport>) {
        if self.stored_version.is_none() && self.collector.add_report(registry, report).is_ok() {
            let quorum = self.collector.find_quorum(registry);
            self.stored_version = quorum.map(|quorum| quorum.get_registry_version());
        }
    }

    /// Whether `registry` has every record that was certified before `started_at`.
    pub fn is_complete(&self, registry: &Registry) -> bool {
        self.stored_version.is_some_and(|version| version <= registry.version())
    }
}
