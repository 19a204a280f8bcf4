//! Dishonest nodes: production machines whose packets are replaced and signed again.

use rand::RngExt;
use veract_packets::{Packet, Request, Response};
use veract_protocol::{
    Assignment, Attested, BlockId, Body, Cursor, Entry, Evidence, ExecutionResult,
    GenerationNumber, Hash, HashedEntry, Height, Identity, LaneId, Message, NodeId, NodeRole,
    Premise, ProcessId, Proposal, ShardId, Signed, StateValue, decode, encode,
    limits::MAX_TIMESTAMP_SKEW, testing::build_identity,
};

use crate::{Oracle, Random, World};

/// A scheduler that falsified every proposal would never get far enough to test anything else.
const PROPOSAL_LIE_PROBABILITY: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// A scheduler sends heartbeats, but orders no client message.
    IgnoreClients,
    /// A scheduler orders no outbox message or timer.
    IgnoreDeliveries,
    /// A scheduler gives clients other entries than it gave storage.
    Equivocate,
    /// A scheduler gives a message a second slot, with valid attestations.
    RepeatMessage,
    ForgeMessage,
    SkipSlot,
    /// A scheduler moves a timestamp beyond the permitted skew, in either direction.
    ShiftTimestamp,
    /// A scheduler signs a second leaf for a slot, and leaves it out of the proposal.
    HideLeaf,
    /// A unit attests false messages, outputs, states and checkpoints.
    FalseExecution,
    FalseLogHash,
    /// A unit attests true messages on condition of a block that does not exist.
    FalsePremise,
    /// The same, with a block of the previous generation or of the next one.
    VoidPremise,
    FuturePremise,
    /// A unit attests the messages of uncertified blocks unconditionally.
    OmitPremise,
    /// A unit attests empty outboxes and cursors without exceptions, and delivers nothing.
    HideOutbox,
    /// A unit sends heartbeats, but executes nothing.
    IgnoreStorage,
    /// A unit is honest except in a [`Fault::AttestationFlood`](crate::Fault::AttestationFlood).
    FloodAttestations,
    /// A unit is honest except in a [`Fault::ForgedCheckpoint`](crate::Fault::ForgedCheckpoint).
    ForgeCheckpoint,
    /// A unit alters what stress processes send and the times of their timers, in the same way as its accomplices.
    AlterMessages,
    /// A unit delivers nothing and logs cursors without exceptions, but its results are true.
    WithholdMessages,
    /// Like `SkipSlot`, in every proposal.
    SkipEverySlot,
    /// A unit logs no cursor.
    OmitCursors,
    /// A unit is honest except in the attestations that a test makes it sign.
    InventMessages,
    /// A scheduler gives a delivery a second slot as a correction, in the same proposal or a later one.
    RepeatAsCorrection,
    /// A scheduler marks a delivery as a correction before its channel has reached it.
    CorrectEarly,
    /// A storage node claims that every message has slot 1.
    ClaimSlots,
    /// A storage node claims that no message has a slot, as a stale one does.
    DenySlots,
    /// A storage node claims that every log has a further slot.
    InflateHeads,
    /// A storage node claims that it leads every lane.
    ClaimLeadership,
}

impl Lie {
    pub const SCHEDULER_LIES: [Self; 8] = [
        Self::IgnoreClients,
        Self::IgnoreDeliveries,
        Self::Equivocate,
        Self::RepeatMessage,
        Self::ForgeMessage,
        Self::SkipSlot,
        Self::ShiftTimestamp,
        Self::HideLeaf,
    ];
    pub const COMPUTE_LIES: [Self; 5] = [
        Self::FalsePremise,
        Self::IgnoreStorage,
        Self::FalseExecution,
        Self::FalseLogHash,
        Self::HideOutbox,
    ];

    /// Returns the name of the counter of falsified or ignored packets.
    pub fn get_counter_name(self) -> &'static str {
        match self {
            Self::IgnoreClients => "lie_ignore_clients",
            Self::IgnoreDeliveries => "lie_ignore_deliveries",
            Self::Equivocate => "lie_equivocate",
            Self::RepeatMessage => "lie_repeat_message",
            Self::ForgeMessage => "lie_forge_message",
            Self::SkipSlot | Self::SkipEverySlot => "lie_skip_slot",
            Self::ShiftTimestamp => "lie_shift_timestamp",
            Self::HideLeaf => "lie_hide_leaf",
            Self::FalseExecution => "lie_false_execution",
            Self::FalseLogHash => "lie_false_log_hash",
            Self::FalsePremise | Self::VoidPremise | Self::FuturePremise | Self::OmitPremise => {
                "lie_false_premise"
            }
            Self::HideOutbox => "lie_hide_outbox",
            Self::IgnoreStorage => "lie_ignore_storage",
            Self::FloodAttestations => "lie_flood_attestations",
            Self::ForgeCheckpoint => "lie_forge_checkpoint",
            Self::AlterMessages => "lie_alter_messages",
            Self::WithholdMessages | Self::OmitCursors => "lie_withhold_messages",
            Self::InventMessages => "lie_invent_messages",
            Self::RepeatAsCorrection | Self::CorrectEarly => "lie_false_correction",
            Self::ClaimSlots | Self::DenySlots | Self::InflateHeads | Self::ClaimLeadership => {
                "lie_false_lookup"
            }
        }
    }

    /// Whether the node discards this incoming packet.
    pub(crate) fn is_ignoring(self, packet: &Packet) -> bool {
        matches!(
            (self, packet),
            (Self::IgnoreClients, Packet::Submit { .. })
                | (Self::IgnoreDeliveries, Packet::Deliver(_) | Packet::Repair { .. })
                | (Self::IgnoreStorage, Packet::Feed(_) | Packet::Response { .. })
        )
    }
}

impl World {
    /// Makes `node` dishonest for the rest of the run, healing included.
    pub fn set_lie(&mut self, node: NodeId, lie: Lie) {
        tracing::info!(time = self.now, %node, ?lie, "node is dishonest");
        self.get_node_mut(node).lie = Some(lie);
    }

    /// Makes every dishonest node honest, without a restart.
    pub fn end_all_lies(&mut self) {
        self.nodes.values_mut().for_each(|node| node.has_lied |= node.lie.take().is_some());
    }

    pub(crate) fn find_byzantine_node(&self, role: NodeRole) -> Option<NodeId> {
        let mut nodes = self.nodes.iter();
        nodes.find(|(_, node)| node.role == role && node.lie.is_some()).map(|(id, _)| *id)
    }
}

pub(crate) struct ByzantineNode<'a> {
    lie: Lie,
    node: NodeId,
    oracle: &'a Oracle,
    random: &'a mut Random,
}

impl<'a> ByzantineNode<'a> {
    pub fn new(lie: Lie, node: NodeId, oracle: &'a Oracle, random: &'a mut Random) -> Self {
        Self { lie, node, oracle, random }
    }

    /// Returns `None` if it leaves the outgoing `packet` unchanged.
    pub fn falsify_packet(&mut self, packet: &mut Packet) -> Option<()> {
        match (self.lie, &mut *packet) {
            (
                Lie::FalsePremise | Lie::VoidPremise | Lie::FuturePremise | Lie::OmitPremise,
                packet,
            ) => {
                let Packet::Deliver(attested) = packet else { return None };
                self.falsify_premise(attested)
            }
            (Lie::FloodAttestations | Lie::ForgeCheckpoint | Lie::InventMessages, _) => {
                return None;
            }
            (
                Lie::ClaimSlots | Lie::DenySlots | Lie::InflateHeads | Lie::ClaimLeadership,
                packet,
            ) => {
                let Packet::Response { response, .. } = packet else { return None };
                self.falsify_lookup(response.as_mut().as_mut().ok()?)?
            }
            (Lie::AlterMessages, packet) => self.alter_messages(find_attested_messages(packet)?)?,
            (Lie::WithholdMessages, Packet::Request { request, .. })
                if matches!(**request, Request::AppendCursor(_)) =>
            {
                self.falsify_request(request)?
            }
            (Lie::OmitCursors, Packet::Request { request, .. })
                if matches!(**request, Request::AppendCursor(_)) =>
            {
                *packet = Packet::Watch(Vec::new())
            }
            (Lie::WithholdMessages, packet) => {
                find_attested_messages(packet)?;
                *packet = Packet::Watch(Vec::new())
            }
            (Lie::RepeatAsCorrection | Lie::CorrectEarly, packet) => {
                let Packet::Propose(proposal) = packet else { return None };
                self.random.random_bool(0.5).then_some(())?;
                *proposal = self.add_false_correction(Proposal::clone(proposal))?.into();
            }
            (Lie::Equivocate, Packet::Assigned(assignment)) => self.falsify_assignment(assignment),
            (_, Packet::Propose(proposal))
                if self.lie == Lie::SkipEverySlot
                    || self.random.random_bool(PROPOSAL_LIE_PROBABILITY) =>
            {
                *proposal = self.falsify_proposal(Proposal::clone(proposal))?.into();
            }
            (_, Packet::Results(results)) if results.signer == self.node => {
                self.falsify_results(results)
            }
            (Lie::FalseExecution, Packet::Deliver(attested)) => {
                let messages = attested.batch.values().cloned().map(forge_message).collect();
                *attested = Attested::sign(&self.build_identity(), messages);
            }
            // An empty watch list has no effect at a scheduler.
            (Lie::HideOutbox, Packet::Deliver(_)) => *packet = Packet::Watch(Vec::new()),
            (_, Packet::Request { request, .. }) => self.falsify_request(request)?,
            (_, Packet::Response { response, .. }) => {
                self.falsify_response(response.as_mut().as_mut().ok()?)?
            }
            _ => return None,
        }
        Some(())
    }

    fn build_identity(&self) -> Identity {
        build_identity(self.oracle.registry(), self.node)
    }

    fn falsify_assignment(&self, assignment: &mut Assignment) {
        let entries = assignment.entries().map(delay_entry).collect();
        let (proposal, tree) =
            Proposal::sign(&self.build_identity(), assignment.slice.header, entries, Vec::new());
        assignment.slice = proposal.build_slice(&tree, assignment.slice.evidence_hash, &[0]);
    }

    fn falsify_proposal(&mut self, proposal: Proposal) -> Option<Proposal> {
        let Proposal { header, mut entries, mut evidence, .. } = proposal;
        let last = entries.last()?.clone();
        let mut entry = last.clone().into_entry();
        match self.lie {
            Lie::RepeatMessage => {
                evidence.extend(repeat_last_evidence(&entries, &evidence));
                (entry.slot, entry.previous) = (last.slot + 1, last.log_hash());
                entries.push(last);
            }
            Lie::HideLeaf => {
                entry = delay_entry(&last).into_entry();
                entries.push(last);
            }
            Lie::ForgeMessage => entry.message = forge_message(entry.message),
            Lie::SkipSlot | Lie::SkipEverySlot => entry.slot += 1,
            Lie::ShiftTimestamp if self.random.random() => {
                entry.timestamp += 2 * MAX_TIMESTAMP_SKEW
            }
            Lie::ShiftTimestamp => entry.timestamp -= 2 * MAX_TIMESTAMP_SKEW,
            _ => return None,
        }
        *entries.last_mut()? = HashedEntry::new(entry);
        let (mut proposal, _) = Proposal::sign(&self.build_identity(), header, entries, evidence);
        proposal.entries.pop_if(|_| self.lie == Lie::HideLeaf);
        Some(proposal)
    }

    fn alter_messages(&self, attested: &mut Attested<Message>) -> Option<()> {
        let mut is_altered = false;
        let alter_item = |(index, message): &(u16, Message)| {
            let mut message = message.clone();
            if message.source().is_some_and(|source| self.oracle.is_stress_process(source)) {
                is_altered = true;
                match &mut message {
                    Message::Delivery(delivery) => {
                        delivery.body = Body::from_payload("echo forged")
                    }
                    other => *other = forge_message(other.clone()),
                }
            }
            (message.compute_id().into(), message, attested.get_origin(*index))
        };
        let items = Vec::from_iter(attested.batch.items.iter().map(alter_item));
        *attested = Attested::sign_with_origins(&self.build_identity(), attested.premise, items);
        is_altered.then_some(())
    }

    /// Returns `proposal` with a correction that has valid attestations.
    fn add_false_correction(&mut self, proposal: Proposal) -> Option<Proposal> {
        let Proposal { header, mut entries, mut evidence, .. } = proposal;
        let last = entries.last()?.clone();
        let is_delivery = |entry: &HashedEntry| matches!(entry.message, Message::Delivery(_));
        let mut entry = Entry { flags: last.flags.with_correction(true), ..Entry::clone(&last) };
        if self.lie == Lie::CorrectEarly {
            entries.pop_if(|last| is_delivery(last) && !last.flags.is_correction())?;
        } else {
            (entry.slot, entry.previous) = (last.slot + 1, last.log_hash());
            let certified = self.oracle.find_last_delivery(last.process());
            let (source_entries, source_evidence, index) = match certified {
                Some((earlier, index)) if self.random.random() => {
                    (&earlier.entries, &earlier.evidence, index)
                }
                _ => (&entries, &evidence, is_delivery(&last).then_some(entries.len() - 1)?),
            };
            entry.message = source_entries[index].message.clone();
            let get_leaf = |index: &u16| source_entries[usize::from(*index)].message_id().into();
            let renumber =
                |other: &u16| (usize::from(*other) == index).then_some(entries.len() as u16);
            let repeated =
                source_evidence.iter().filter_map(|item| item.filter_map(get_leaf, renumber));
            let repeated = Vec::from_iter(repeated);
            evidence.extend(repeated);
        }
        entries.push(HashedEntry::new(entry));
        Some(Proposal::sign(&self.build_identity(), header, entries, evidence).0)
    }

    fn falsify_premise(&self, attested: &mut Attested<Message>) {
        let block = BlockId { lane: LaneId(0), height: Height::MAX, hash: Hash::ZERO };
        let generation = attested.premise.map_or(0, |premise| premise.generation.0);
        let premise = match self.lie {
            Lie::VoidPremise => {
                Some(Premise { block, generation: GenerationNumber(generation.saturating_sub(1)) })
            }
            Lie::FuturePremise => {
                Some(Premise { block, generation: GenerationNumber(generation + 1) })
            }
            Lie::OmitPremise => None,
            _ => Some(Premise { block, generation: GenerationNumber(generation) }),
        };
        let messages: Vec<_> = attested.batch.values().cloned().collect();
        let leaves: Vec<_> = messages.iter().map(|message| message.compute_id().into()).collect();
        *attested = Attested::sign_with_premise(&self.build_identity(), premise, messages, &leaves);
    }

    fn falsify_results(&self, attested: &mut Attested<ExecutionResult>) {
        let mut results: Vec<_> = attested.batch.values().cloned().collect();
        for result in &mut results {
            match self.lie {
                Lie::HideOutbox => result.outbox.clear(),
                Lie::FalseLogHash => result.log_hash.0[0] ^= 1,
                _ => result.outcome.output = "forged".into(),
            }
        }
        *attested = Attested::sign(&self.build_identity(), results);
    }

    fn falsify_request(&self, request: &mut Request) -> Option<()> {
        match (self.lie, request) {
            (Lie::FalseExecution, Request::SubmitCheckpoint(signed)) => {
                signed.statement.state_root.0[0] ^= 1;
                *signed = Signed::new(&self.build_identity(), signed.statement);
            }
            (Lie::HideOutbox | Lie::WithholdMessages, Request::AppendCursor(signed)) => {
                *signed = Signed::new(
                    &self.build_identity(),
                    remove_pending_work_items(&signed.statement),
                );
            }
            _ => return None,
        }
        Some(())
    }

    fn falsify_lookup(&self, response: &mut Response) -> Option<()> {
        match (self.lie, response) {
            (Lie::ClaimSlots, Response::Slots(slots)) => slots.fill(Some(1)),
            (Lie::DenySlots, Response::Slots(slots)) => slots.fill(None),
            (Lie::InflateHeads, Response::Heads(heads)) => {
                heads.iter_mut().for_each(|head| head.slot += 1)
            }
            (Lie::ClaimLeadership, Response::Status(status)) => status.leader = Some(self.node),
            _ => return None,
        }
        Some(())
    }

    fn falsify_response(&self, response: &mut Response) -> Option<()> {
        match response {
            Response::Results(results) => self.falsify_results(results),
            Response::State(signed) => {
                match (self.lie, &mut signed.statement.value) {
                    (Lie::FalseLogHash, _) => signed.statement.log_hash.0[0] ^= 1,
                    (Lie::FalseExecution, StateValue::Root(root)) => root.0[0] ^= 1,
                    (Lie::FalseExecution, StateValue::Query { outcome, .. }) => {
                        outcome.output = "forged".into()
                    }
                    _ => return None,
                }
                *signed = Signed::new(&self.build_identity(), signed.statement.clone());
            }
            _ => return None,
        }
        Some(())
    }
}

/// Returns the deliveries and timers that a unit attests in `packet`.
pub(crate) fn find_attested_messages(packet: &mut Packet) -> Option<&mut Attested<Message>> {
    match packet {
        Packet::Deliver(attested) => Some(attested),
        Packet::Request { request, .. } => match &mut **request {
            Request::SubmitRepairs(attested) => Some(attested),
            _ => None,
        },
        _ => None,
    }
}

/// Returns an entry that binds the same slot differently.
fn delay_entry(entry: &HashedEntry) -> HashedEntry {
    HashedEntry::new(Entry { timestamp: entry.timestamp + 1, ..Entry::clone(entry) })
}

fn forge_message(mut message: Message) -> Message {
    match &mut message {
        Message::Client(message) => message.body.payload = "forged".into(),
        Message::Delivery(delivery) => delivery.body.payload = "forged".into(),
        Message::Timer(timer) => timer.wake_time -= 1,
    }
    message
}

/// Returns the attestations of the last of `entries`, as those of one more entry.
fn repeat_last_evidence(entries: &[HashedEntry], evidence: &[Evidence]) -> Vec<Evidence> {
    let get_leaf = |index: &u16| entries[usize::from(*index)].message_id().into();
    let renumber = |index: &u16| Some(index + 1).filter(|next| usize::from(*next) == entries.len());
    evidence.iter().filter_map(|attestation| attestation.filter_map(get_leaf, renumber)).collect()
}

/// Keeps the heights of a cursor in format version 1, and claims that nothing remains to be done.
fn remove_pending_work_items(cursor: &Cursor) -> Cursor {
    type Prefix = (u8, u64, u32, bool);
    type Update = (Vec<(ShardId, Height)>, Vec<(ProcessId, Option<(u8, u64)>)>);
    let (prefix, update): (Prefix, Vec<u8>) =
        decode(&cursor.data).expect("the fragment format is unchanged");
    let mut update: Update = decode(&update).expect("the update format is unchanged");
    update.1.clear();
    Cursor { data: encode(&(prefix, encode(&update))).into(), ..*cursor }
}
