//! Runs the real client's rules for refusals on the reports of the simulated replicas.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use veract_packets::{Packet, Request};
use veract_protocol::{
    Body, ClientMessage, LaneReport, MessageId, ProcessId, Refusal, ReportCollector, ReportQuery,
    SECOND, Signed, admission::EXPIRY_MARGIN, testing::derive_key,
};

use crate::{World, oracle::CertifiedFacts};

/// One query to every replica of a lane.
struct Probe {
    message_id: MessageId,
    collector: ReportCollector,
    facts: CertifiedFacts,
}

#[derive(Default)]
pub struct Probes {
    /// The permanent refusals that a quorum of reports has proved.
    pub refusals: BTreeMap<MessageId, Refusal>,
    messages: BTreeMap<MessageId, ClientMessage>,
    /// The messages for which no quorum has proved a slot or a permanent refusal.
    undecided: BTreeSet<MessageId>,
    /// Indexed by nonce.
    probes: Vec<Probe>,
}

impl World {
    /// Sends `target` a message that expires within seconds, once, and probes it until it is decided.
    pub fn send_expiring_message(&mut self, target: ProcessId) -> ClientMessage {
        let (registry, lifetime) =
            (self.oracle.registry().clone(), EXPIRY_MARGIN + self.random.random_range(0..SECOND));
        let message = ClientMessage::sign(
            registry.network_id(),
            &derive_key("prober"),
            target,
            self.random.random(),
            self.get_time() + lifetime,
            Body::from_payload("echo"),
        );
        self.oracle.add_client_message(message.compute_id());
        if let Some(grant) = self.oracle.get_grant(target.shard()) {
            let packet = Packet::Submit { messages: vec![message.clone()], watch: false };
            self.send_from_client(grant.scheduler, registry.get_lane(target.shard()), packet);
        }
        self.probe_message(&message);
        message
    }

    /// Asks for reports on `message` now, and again until they decide it.
    pub fn probe_message(&mut self, message: &ClientMessage) {
        let (probes, message_id) = (&mut self.client.probes, message.compute_id());
        let query = ReportQuery::for_message(probes.probes.len() as u64, message);
        probes.messages.insert(message_id, message.clone());
        probes.undecided.insert(message_id);
        probes.probes.push(Probe {
            message_id,
            collector: ReportCollector::new(query),
            facts: self.oracle.get_certified_facts(message),
        });
        let registry = self.oracle.registry().clone();
        let lane = query.get_lane(&registry);
        for replica in BTreeSet::from_iter(registry.get_replica_sets(lane).iter().flatten()) {
            self.send_request(*replica, lane, Request::GetReport(query));
        }
    }

    /// Repeats the undecided probes, and checks that no refused message has got a slot.
    pub(super) fn repeat_probes(&mut self) {
        for message_id in self.client.probes.undecided.clone() {
            self.probe_message(&self.client.probes.messages[&message_id].clone());
        }
        self.check_refusals();
    }

    pub(super) fn handle_report(&mut self, report: Signed<LaneReport>) {
        let (probes, registry) = (&mut self.client.probes, self.oracle.registry());
        let Probe { message_id, collector, facts } =
            &mut probes.probes[report.statement.query.nonce as usize];
        collector.add_report(registry, report).expect("P5: a replica's report is valid");
        let Some(quorum) = collector.find_quorum(registry) else { return };
        self.oracle.check_quorum(&quorum, *facts).unwrap_or_else(|violation| panic!("{violation}"));
        let refusal = quorum.find_refusal(&probes.messages[message_id]);
        let refusal = refusal.filter(|refusal| matches!(refusal, Refusal::Permanent(_)));
        let is_decided = refusal.is_some() || quorum.get_message_slot().is_some();
        let counter = if refusal.is_some() { "sim_proven_refusals" } else { "sim_proven_slots" };
        probes.refusals.extend(refusal.map(|refusal| (*message_id, refusal)));
        if is_decided && probes.undecided.remove(message_id) {
            self.add_count(counter, 1);
        }
        self.check_refusals();
    }

    fn check_refusals(&self) {
        let Probes { refusals, messages, .. } = &self.client.probes;
        for (message_id, refusal) in refusals {
            let verdict = self.oracle.check_refusal(&messages[message_id], refusal);
            verdict.unwrap_or_else(|violation| panic!("{violation}"));
        }
    }
}
