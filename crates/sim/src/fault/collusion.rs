//! What members of a committee sign together: a false checkpoint, which counts until a watcher refutes
//! it, a premise that does not exist, invented messages, and statements that convict them on purpose.

use veract_packets::{Packet, Request};
use veract_protocol::{
    Attested, BlockId, Body, CascadeId, Delivery, GenerationNumber, Hash, Height, LaneId, Message,
    MessageId, NodeId, NodeRole, NodeStatus, Premise, ProcessId, Signed, Slot, StateAnswer,
    StateValue, testing::build_identity,
};
use veract_state_machine::Address;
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
            && self.find_byzantine_node(NodeRole::Compute).is_none()
    }

    /// Lets `units` send the scheduler of `target` the first message of the channel from `source`, on
    /// condition of a block that never exists. It does nothing without cuts, a leader or a grant.
    pub fn attest_false_premise(&mut self, units: &[NodeId], source: ProcessId, target: ProcessId) {
        let registry = self.oracle.registry().clone();
        let lane = registry.get_lane(target.shard());
        let leader = self.find_leader(lane).filter(|_| registry.parameters().has_cuts());
        let generation = leader.and_then(|leader| self.get_gauge(leader, lane, "replication_term"));
        let scheduler = self.oracle.get_grant(target.shard()).map(|grant| grant.scheduler);
        let (Some(generation), Some(scheduler)) = (generation, scheduler) else { return };
        let block = BlockId { lane: LaneId(0), height: Height::MAX, hash: Hash::ZERO };
        let message = Message::Delivery(Delivery {
            source,
            source_slot: 1,
            outbox_index: 0,
            target,
            sequence: 1,
            cascade: CascadeId([0; _]),
            body: Body::from_payload("echo"),
        });
        let (leaves, premise) = (
            [message.compute_id().into()],
            Some(Premise { block, generation: GenerationNumber(generation) }),
        );
        for unit in units {
            let identity = build_identity(&registry, *unit);
            let attested =
                Attested::sign_with_premise(&identity, premise, vec![message.clone()], &leaves);
            let [from, to] = [*unit, scheduler].map(|node| Address::for_node(node, lane));
            self.send_packet(from, to, Packet::Deliver(attested));
        }
    }

    /// Lets `units` attest `count` messages from `source_slot` of `source` to `target`, with the next
    /// sequence numbers of their channel.
    pub fn invent_messages(
        &mut self,
        units: &[NodeId],
        (source, source_slot): (ProcessId, Slot),
        target: ProcessId,
        count: u64,
    ) {
        let last_sequence = self.oracle.get_last_sequence(source, target.shard());
        let build_message = |offset| {
            Message::Delivery(Delivery {
                source,
                source_slot,
                outbox_index: 0,
                target,
                sequence: last_sequence + offset,
                cascade: CascadeId::from_shard(source.shard(), MessageId([0; _])),
                body: Body::from_payload("echo invented"),
            })
        };
        self.submit_as_repairs(units, (1..=count).map(build_message).collect());
    }

    /// Lets `units` submit `messages` for one lane to its leader, which forwards those without a slot.
    pub fn submit_as_repairs(&mut self, units: &[NodeId], messages: Vec<Message>) {
        let registry = self.oracle.registry().clone();
        let lane = registry.get_lane(messages[0].target().shard());
        let Some(leader) = self.find_leader(lane) else { return };
        self.oracle.permit_forgeries(messages.iter());
        for unit in units {
            self.get_node_mut(*unit).lie.get_or_insert(Lie::InventMessages);
            let leaves = messages.iter().map(|item| (item.compute_id().into(), item.clone(), None));
            let attested =
                Attested::sign_with_origins(&build_identity(&registry, *unit), None, leaves);
            // No request of the unit's own machine has this id.
            let packet =
                Packet::Request { id: u64::MAX, request: Request::SubmitRepairs(attested).into() };
            let [from, to] = [*unit, leader].map(|node| Address::for_node(node, lane));
            self.send_packet(from, to, packet);
        }
    }

    /// Lets `unit` sign a false state root of `process`, and submit the proof against itself.
    pub fn convict_on_purpose(&mut self, unit: NodeId, process: ProcessId) {
        self.get_node_mut(unit).lie.get_or_insert(Lie::InventMessages);
        let log_hash = self.oracle.get_entry(process, 1).expect("the process exists").log_hash();
        let value = StateValue::Root(Hash::ZERO);
        let answer = StateAnswer { process, slot: 1, log_hash, parent: None, value };
        let statement = Signed::new(&build_identity(self.oracle.registry(), unit), answer).into();
        let Refutation { file, .. } = (self.oracle)
            .run_verifier(|verifier| verifier.refute_statement(statement))
            .unwrap_or_else(|error| panic!("fraud: no proof against node {unit}: {error}"));
        self.client.queue_control_request(Request::SubmitFraudProof(file.into()));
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
        if self.client.has_control_requests() || self.oracle.is_recovering() {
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
