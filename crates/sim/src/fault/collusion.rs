//! Two members of a committee make a false checkpoint count, until a watcher refutes it.

use veract_machine::Address;
use veract_protocol::{
    LaneId, NodeId, NodeRole, NodeStatus, Signed,
    testing::build_identity,
    wire::{Packet, Request},
};
use veract_verifier::{ComputeStatement, Refutation};

use crate::{Fault, Lie, World};

/// A whole committee remains after the colluders' conviction.
const MIN_UNIT_COUNT: usize = 5;

impl World {
    /// Whether the network has no dishonest unit, and enough units to replace two.
    pub(super) fn can_tolerate_collusion(&self) -> bool {
        let nodes = self.oracle.registry().nodes().iter();
        let units = nodes
            .filter(|node| node.role == NodeRole::Compute && node.status <= NodeStatus::Suspended);
        units.count() >= MIN_UNIT_COUNT
            && !self.client.has_control_requests()
            && self.find_liar(NodeRole::Compute).is_none()
    }

    /// Submits the forged checkpoint while its fault lasts, and afterwards the fraud proof.
    pub(crate) fn advance_collusion(&mut self) {
        let colluders = self.faults.values().find_map(|fault| match fault {
            Fault::ForgedCheckpoint(_, colluders) => Some(*colluders),
            _ => None,
        });
        match colluders {
            Some(colluders) => colluders.into_iter().for_each(|unit| self.submit_forgery(unit)),
            None => self.refute_forgery(),
        }
    }

    fn submit_forgery(&mut self, unit: NodeId) {
        let Some(forgery) = self.oracle.forgery().filter(|forgery| forgery.counted.is_none())
        else {
            return;
        };
        let (registry, process) = (self.oracle.registry(), forgery.checkpoint.process);
        let lane = registry.get_lane(process.shard());
        let signed = Signed::new(&build_identity(registry, unit), forgery.checkpoint);
        let uploads = (registry.get_object_holders(process).into_iter())
            .map(|holder| (holder, LaneId::CONTROL, Request::PutObjects(forgery.objects.clone())));
        let submission =
            self.find_leader(lane).map(|leader| (leader, lane, Request::SubmitCheckpoint(signed)));
        for (node, target_lane, request) in Vec::from_iter(uploads.chain(submission)) {
            // No request of the unit's own machine has this id.
            let packet = Packet::Request { id: u64::MAX, request: request.into() };
            self.send_packet(
                Address::for_node(unit, lane),
                Address::for_node(node, target_lane),
                packet,
            );
        }
    }

    fn refute_forgery(&mut self) {
        let Some(counted) = self.oracle.find_unrevoked_forgery() else { return };
        if self.client.has_control_requests() {
            return;
        }
        let statement = ComputeStatement::Checkpoint(counted.clone());
        let Refutation { verdict, file } = (self.oracle)
            .run_verifier(|verifier| verifier.refute_statement(statement))
            .unwrap_or_else(|error| panic!("fraud: no proof against {counted:?}: {error}"));
        let is_colluder = |unit| self.nodes[unit].lie == Some(Lie::ForgeCheckpoint);
        assert!(
            verdict.revokes_checkpoint && verdict.culprits.iter().all(is_colluder),
            "fraud: the proof against {counted:?} gives {verdict:?}"
        );
        self.client.queue_control_request(Request::SubmitFraudProof(file.into()));
    }
}
