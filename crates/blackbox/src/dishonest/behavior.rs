//! The ways in which a node deviates from the protocol. Every false statement has a valid signature.

use rand::RngExt;
use veract_packets::{Packet, Request, Response};
use veract_protocol::{
    Assignment, Attestable, Attested, Delivery, Entry, ExecutionResult, HashedEntry, Message,
    NodeRole, Proposal, Signed, StateValue, limits::MAX_BATCH_ITEMS,
};

use super::Deviation;
use crate::Random;

/// Storage refuses an invalid proposal, so a scheduler must send valid ones to keep serving.
const INVALID_PROPOSAL_PROBABILITY: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Behavior {
    /// A scheduler signs other entries for clients than for storage
    Equivocate,
    /// A scheduler sometimes repeats or forges a message, or skips a slot
    InvalidProposals,
    /// A scheduler sends heartbeats and orders no client message
    IgnoreClients,
    /// A scheduler orders no outbox message or timer
    IgnoreDeliveries,
    /// A compute unit attests false messages, outputs, states and checkpoints
    FalseExecution,
    /// A compute unit attests empty outboxes and delivers nothing
    HideOutbox,
    /// A compute unit attests the messages of uncertified blocks without a premise
    OmitPremises,
    /// A compute unit attests messages with another payload, and true results
    AlterMessages,
    /// A compute unit also attests a copy of each message from a process that does not exist
    InventMessages,
    /// A compute unit attests true results and delivers nothing
    WithholdMessages,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InputKind {
    ClientMessages,
    Deliveries,
    Other,
}

impl From<&Packet> for InputKind {
    fn from(packet: &Packet) -> Self {
        match packet {
            Packet::Submit { .. } => Self::ClientMessages,
            Packet::Deliver(_) => Self::Deliveries,
            _ => Self::Other,
        }
    }
}

impl Behavior {
    pub fn get_role(self) -> NodeRole {
        match self {
            Self::Equivocate
            | Self::InvalidProposals
            | Self::IgnoreClients
            | Self::IgnoreDeliveries => NodeRole::Scheduler,
            _ => NodeRole::Compute,
        }
    }

    /// Whether clients receive signed statements from which they must build a fraud proof.
    pub fn is_provable(self) -> bool {
        matches!(self, Self::Equivocate | Self::FalseExecution | Self::HideOutbox)
    }

    pub(super) fn ignores_input(self, kind: InputKind) -> bool {
        matches!(
            (self, kind),
            (Self::IgnoreClients, InputKind::ClientMessages)
                | (Self::IgnoreDeliveries, InputKind::Deliveries)
        )
    }

    pub(super) fn withholds_packet(self, packet: &Packet) -> bool {
        matches!(self, Self::HideOutbox | Self::WithholdMessages)
            && matches!(packet, Packet::Deliver(_))
    }
}

impl Deviation {
    /// Returns whether it changed the outgoing `packet`.
    pub(super) fn falsify_packet(&self, packet: &mut Packet, random: &mut Random) -> bool {
        match (self.behavior, packet) {
            (Behavior::Equivocate, Packet::Assigned(assignment)) => self.rebind_slot(assignment),
            (Behavior::InvalidProposals, Packet::Propose(proposal))
                if random.random_bool(INVALID_PROPOSAL_PROBABILITY) =>
            {
                *proposal = self.corrupt_proposal(Proposal::clone(proposal), random).into();
            }
            (Behavior::FalseExecution, Packet::Deliver(attested)) => {
                let mut messages = Vec::from_iter(attested.batch.values().cloned());
                messages.iter_mut().for_each(forge_message);
                *attested = Attested::sign(&self.identity, messages);
            }
            (Behavior::AlterMessages | Behavior::InventMessages, Packet::Deliver(attested)) => {
                self.falsify_messages(attested)
            }
            (Behavior::OmitPremises, Packet::Deliver(attested)) if attested.premise.is_some() => {
                *attested =
                    Attested::sign(&self.identity, attested.batch.values().cloned().collect());
            }
            (Behavior::FalseExecution, Packet::Request { request, .. }) => {
                let Request::SubmitCheckpoint(signed) = &mut **request else { return false };
                signed.statement.state_root.0[0] ^= 1;
                *signed = Signed::new(&self.identity, signed.statement);
            }
            (Behavior::FalseExecution | Behavior::HideOutbox, Packet::Results(results)) => {
                self.falsify_results(results);
            }
            (
                Behavior::FalseExecution | Behavior::HideOutbox,
                Packet::Response { response, .. },
            ) => {
                return (**response).as_mut().is_ok_and(|response| self.falsify_response(response));
            }
            _ => return false,
        }
        true
    }

    /// Keeps the premise and the origins. Colluders derive equal messages, so their attestations meet.
    fn falsify_messages(&self, attested: &mut Attested<Message>) {
        let mut items = Vec::new();
        for (index, mut message) in attested.batch.items.iter().cloned() {
            match self.behavior {
                Behavior::AlterMessages => forge_message(&mut message),
                _ => items.extend(invent_message(&message).map(|invented| (invented, None))),
            }
            items.push((message, attested.get_origin(index)));
        }
        items.truncate(MAX_BATCH_ITEMS);
        let items =
            items.into_iter().map(|(message, origin)| (message.compute_leaf(), message, origin));
        *attested = Attested::sign_with_origins(&self.identity, attested.premise, items);
    }

    /// Signs the first entry again with another timestamp, under the same grant.
    fn rebind_slot(&self, assignment: &mut Assignment) {
        let delay_entry = |entry: &HashedEntry| {
            HashedEntry::new(Entry { timestamp: entry.timestamp + 1, ..Entry::clone(entry) })
        };
        let entries = assignment.entries().take(1).map(delay_entry).collect();
        let slice = &mut assignment.slice;
        let (proposal, tree) = Proposal::sign(&self.identity, slice.header, entries, Vec::new());
        *slice = proposal.build_slice(&tree, slice.evidence_hash, &[0]);
    }

    fn corrupt_proposal(&self, proposal: Proposal, random: &mut Random) -> Proposal {
        let Proposal { header, mut entries, evidence, .. } = proposal;
        let last = entries.pop().expect("a proposal has at least one entry");
        let mut entry = Entry::clone(&last);
        match random.random_range(0..3) {
            0 => entry.slot += 1,
            1 => forge_message(&mut entry.message),
            _ => {
                (entry.slot, entry.previous) = (last.slot + 1, last.log_hash());
                entries.push(last);
            }
        }
        entries.push(HashedEntry::new(entry));
        Proposal::sign(&self.identity, header, entries, evidence).0
    }

    fn falsify_results(&self, attested: &mut Attested<ExecutionResult>) {
        let mut results = Vec::from_iter(attested.batch.values().cloned());
        for result in &mut results {
            match self.behavior {
                Behavior::HideOutbox => result.outbox.clear(),
                _ => result.outcome.output = "0".into(),
            }
        }
        *attested = Attested::sign(&self.identity, results);
    }

    fn falsify_response(&self, response: &mut Response) -> bool {
        match response {
            Response::Results(results) => self.falsify_results(results),
            Response::State(signed) if self.behavior == Behavior::FalseExecution => {
                match &mut signed.statement.value {
                    StateValue::Root(root) => root.0[0] ^= 1,
                    StateValue::Code(code) => code.is_retired ^= true,
                    StateValue::Query { outcome, .. } => outcome.output = "false".into(),
                }
                *signed = Signed::new(&self.identity, signed.statement.clone());
            }
            _ => return false,
        }
        true
    }
}

/// Returns the first message of a process in the shard of the sender of `message`, which has no log.
fn invent_message(message: &Message) -> Option<Message> {
    let Message::Delivery(delivery) = message else { return None };
    let mut source = delivery.source;
    source.0[8..].copy_from_slice(&message.compute_id().0[..16]);
    let invented =
        Delivery { source, source_slot: 1, outbox_index: 0, sequence: 1, ..delivery.clone() };
    delivery.body.spawn().is_none().then_some(Message::Delivery(invented))
}

fn forge_message(message: &mut Message) {
    match message {
        Message::Client(message) => message.body.payload = "forged".into(),
        Message::Delivery(delivery) => delivery.body.payload = "forged".into(),
        Message::Timer(timer) => timer.wake_time /= 2,
    }
}
