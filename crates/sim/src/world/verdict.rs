//! What must hold once the faults have ended: progress, convergence and a clean audit.

use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeStatus, SECOND};
use veract_verifier::AuditOptions;

use super::World;

/// Covers a scheduler's backoff after repeated escalations, and the suspension of a reported unit.
const RECOVERY_TIMEOUT: u64 = 120 * SECOND;
const POLL_INTERVAL: u64 = 100 * MILLISECOND;

impl World {
    /// Runs until every client message is assigned, and every outbox message and timer scheduled.
    pub fn wait_until_settled(&mut self) {
        self.poll_until_clear(Self::find_unsettled_work);
    }

    /// Ends all faults, and requires that the network recovers completely.
    pub fn heal_and_verify(&mut self) {
        self.end_all_faults();
        self.wait_until_settled();
        self.read_final_states();
        self.poll_until_clear(|world| {
            (world.find_unsettled_work())
                .or_else(|| world.oracle.describe_missing_checkpoint())
                .or_else(|| world.find_unready_node())
                .or_else(|| world.find_incomplete_replica())
                .or_else(|| world.find_earlier_history())
                .or_else(|| world.find_incomplete_archive())
        });
        self.reconstruct_archive();
        let registry = self.oracle.registry().clone();
        self.read_deleted_blocks(&Vec::from_iter(
            registry.get_replicas(LaneId::CUTS).iter().copied().take(7),
        ));
        self.run_audit();
        let distrust_count = self.get_count("sim_distrusted_honest_units");
        assert!(distrust_count == 0, "progress: honest units are distrusted");
    }

    fn poll_until_clear(&mut self, find_obstacle: impl Fn(&Self) -> Option<String>) {
        let deadline = self.now + RECOVERY_TIMEOUT;
        while let Some(obstacle) = find_obstacle(self) {
            assert!(
                self.now < deadline,
                "progress: at time {}, {obstacle}\n{}",
                self.now,
                self.describe_nodes()
            );
            self.run_for(POLL_INTERVAL);
        }
    }

    fn find_unsettled_work(&self) -> Option<String> {
        (self.client.describe_pending_work())
            .or_else(|| self.describe_closed_lanes())
            .or_else(|| self.oracle.describe_unscheduled_message())
            .or_else(|| Some(format!("{} has no proof", self.oracle.find_unpunished_forgery()?)))
            .or_else(|| Some(format!("{:?} is not revoked", self.oracle.find_unrevoked_forgery()?)))
    }

    pub fn is_node_ready(&self, node: NodeId) -> bool {
        self.nodes[&node].find_unready_reason().is_none()
    }

    fn find_unready_node(&self) -> Option<String> {
        let mut nodes = self.oracle.registry().nodes().iter().zip(self.nodes.values());
        nodes.find_map(|(registered, node)| {
            let reason = match registered.status {
                _ if node.lie.is_some() => None,
                NodeStatus::Active => node.find_unready_reason(),
                NodeStatus::Suspended => Some("suspended".to_owned()),
                _ => None,
            };
            Some(format!("node {} is not ready: {}", registered.id, reason?))
        })
    }

    /// The oracle tolerates an earlier history's signatures, so every lane and node must leave it.
    fn find_earlier_history(&self) -> Option<String> {
        if self.oracle.is_recovering() {
            return Some("a lane has no certificate since the recovery".to_owned());
        }
        let registry = self.oracle.registry();
        let node = registry.nodes().iter().find(|node| {
            node.status == NodeStatus::Active
                && self.get_registry_version(node.id) < Some(registry.recovery_version())
        })?;
        Some(format!("the registry of node {} lacks the recovery", node.id))
    }

    /// Every replica must hold an undamaged copy of every block that it has not deleted.
    fn find_incomplete_replica(&self) -> Option<String> {
        for block in self.oracle.list_blocks().rev() {
            let (lane, height) = (block.metadata.lane, block.height());
            for id in self.oracle.registry().get_replicas(lane) {
                if self.get_deleted_heights(*id, lane).contains(&height) {
                    continue;
                }
                let process = self.nodes[id].process.as_ref();
                let log = process.and_then(|process| Some(process.store.as_ref()?.open_lane(lane)));
                let log = log.filter(|log| log.get_committed_height() >= height);
                match log.map(|log| log.read_block_bytes(height)) {
                    Some(Ok(bytes)) => assert!(
                        bytes == block.bytes(),
                        "P1: node {id} stores another block {height} in lane {lane}"
                    ),
                    error => {
                        return Some(format!(
                            "node {id} lacks block {height} of lane {lane}: {error:?}"
                        ));
                    }
                }
            }
        }
        None
    }

    fn run_audit(&mut self) {
        let options = AuditOptions { delivery_timeout: 0, ..AuditOptions::new(self.get_time()) };
        let report = self.oracle.run_verifier(|verifier| verifier.audit(&options, &|_| Ok(())));
        let report = report.unwrap_or_else(|error| panic!("audit: {error}"));
        assert!(
            report.is_complete
                && report.violation_count == 0
                && report.in_flight_count == 0
                && report.refuted_count <= self.oracle.count_false_slots()
                && report.slot_count == self.oracle.count_slots(),
            "audit: {report:?}"
        );
        self.oracle.check_marks();
        self.add_count("sim_false_slots", self.oracle.count_false_slots());
        self.add_count("sim_corrections", self.oracle.count_corrections() as u64);
        self.add_count("sim_lost_premises", self.oracle.count_uncertified_premises());
        self.add_count("sim_audited_slots", report.slot_count);
        self.add_count("sim_audited_deliveries", report.delivery_count);
        self.add_count("sim_audited_checkpoints", report.checkpoint_count);
        for (_, conviction) in self.oracle.registry().clone().convictions() {
            for culprit in &conviction.culprits {
                assert!(
                    self.nodes[culprit].is_dishonest(),
                    "fraud: honest node {culprit} is convicted"
                );
                self.add_count("sim_convictions", 1);
            }
        }
    }
}
