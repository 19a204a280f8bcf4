//! Chooses the messages of one proposal and gives them their slots.

use std::{collections::BTreeMap, sync::Arc};

use veract_protocol::{
    ChannelPosition, Entry, EntryFlags, Error, HashedEntry, Identity, Message, MessageId, Proposal,
    ProposalHeader, Registry, Result,
    admission::{EXPIRY_MARGIN, Head, check_module},
    limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES},
};
use veract_state_machine::{Address, Instant, LatencyHistogram, define_histogram};

use super::{LaneView, Rejections, Sequencer, Submission, find_owner, select_owner};
use crate::{
    Context,
    account::Charge,
    delivery_pool::{Attestation, EvidenceBuilder},
    pipeline::PendingProposal,
    window::CascadeWindow,
};

/// From a delivery's first attestation until the one that completes its quorum.
const QUORUM_STAGE: LatencyHistogram = define_histogram!("stage_attestation_to_quorum");
/// From that attestation until the proposal is sent.
const PROPOSAL_STAGE: LatencyHistogram = define_histogram!("stage_quorum_to_proposal");
/// From a client message's arrival until its proposal is sent.
const ADMISSION_STAGE: LatencyHistogram = define_histogram!("stage_submission_to_proposal");

/// Clients are guaranteed one part in this many of a full proposal. Deliveries have priority in the
/// remainder, so that cascades in progress finish under overload.
const CLIENT_SHARE_DIVISOR: usize = 16;

#[derive(Default)]
struct Draft {
    entries: Vec<HashedEntry>,
    previous_heads: Vec<Head>,
    evidence: EvidenceBuilder,
    clients: BTreeMap<Address, Vec<u16>>,
    received_times: Vec<Instant>,
    /// When the first and the last attestation of each delivery arrived.
    quorum_times: Vec<(Instant, Instant)>,
    byte_count: usize,
    charges: Vec<Charge>,
    signed_at: Instant,
}

impl Draft {
    /// Whether the draft is below one `divisor`th of a full proposal.
    fn has_capacity(&self, divisor: usize) -> bool {
        self.entries.len() < MAX_BATCH_ITEMS / divisor
            && self.byte_count < TARGET_BATCH_BYTES / divisor
    }
}

impl Sequencer {
    /// Signs the waiting messages that fit one proposal; `None` if none is admissible.
    pub(super) fn build_proposal(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        view: LaneView,
        window: &mut CascadeWindow,
        rejections: &mut Rejections,
    ) -> Option<PendingProposal> {
        let (registry, signed_at) = (&*context.registry, context.now);
        let header = ProposalHeader {
            scheduler: identity.node_id,
            grant: self.grant()?.hash,
            sequence: self.pipeline.next_sequence(),
            registry_version: view.registry_version,
            previous: self.pipeline.last_link(),
        };
        let mut draft = Draft { signed_at, ..Draft::default() };
        self.append_client_messages(
            registry,
            view,
            &mut draft,
            CLIENT_SHARE_DIVISOR,
            window,
            rejections,
        );
        self.pool.verify_candidates(signed_at, registry.min_threshold());
        while draft.has_capacity(1)
            && let Some(position) = self
                .pool
                .pop_candidate(|message| find_owner(&self.shards, message), &self.pipeline.account)
        {
            self.append_delivery(registry, view, &mut draft, position);
        }
        self.append_client_messages(registry, view, &mut draft, 1, window, rejections);
        let Draft {
            entries,
            previous_heads,
            evidence,
            clients,
            received_times,
            quorum_times,
            byte_count,
            charges,
            ..
        } = draft;
        entries.first()?;
        let quorum_starts = quorum_times.iter().map(|(first, last)| signed_at - (last - first));
        context.observe_latencies(&QUORUM_STAGE, quorum_starts);
        context.observe_latencies(&PROPOSAL_STAGE, quorum_times.iter().map(|(_, last)| *last));
        context.observe_latencies(&ADMISSION_STAGE, received_times.iter().copied());

        let (evidence, attestations) = evidence.build();
        let (proposal, tree) = Proposal::sign(identity, header, entries, evidence);
        Some(PendingProposal {
            proposal: Arc::new(proposal),
            tree,
            clients,
            received_times,
            previous_heads,
            attestations,
            byte_count,
            charges,
            signed_at,
        })
    }

    fn append_client_messages(
        &mut self,
        registry: &Registry,
        view: LaneView,
        draft: &mut Draft,
        divisor: usize,
        window: &mut CascadeWindow,
        rejections: &mut Rejections,
    ) {
        // A node's message is an escalation, whose deadline holds however many clients wait.
        while draft.has_capacity(divisor)
            && let Some((flow, submission)) = self.client_queue.pop_nodes_first(|flow, first| {
                let has_credit = self.pipeline.account.has_client_capacity(&flow.owner);
                window.is_admitted(draft.signed_at, flow, first.get_sender(), has_credit)
                    && !self.drains.is_held(&first.message)
            })
        {
            let sender = submission.get_sender();
            let Submission { client, message_id, message, received_at } = submission;
            let cascade = message.get_cascade(message_id);
            let checked =
                self.check_policy(registry, view, draft.signed_at, client, &message, message_id);
            match checked.and_then(|()| {
                self.append_message(registry, view, draft, message, message_id, false)
            }) {
                Ok(entry_index) => {
                    window.open_cascade(draft.signed_at, flow, sender, cascade);
                    draft.clients.entry(client).or_default().push(entry_index);
                    draft.received_times.push(received_at);
                }
                Err(error) => rejections.entry(client).or_default().push((message_id, error)),
            }
        }
    }

    /// Appends the message at `position` if it has a quorum and is next on its channel.
    fn append_delivery(
        &mut self,
        registry: &Registry,
        view: LaneView,
        draft: &mut Draft,
        position: ChannelPosition,
    ) {
        let Some(source) = self.pool.find_source(&position) else { return };
        let Ok(committee) = registry.get_committee_at(source.shard(), view.registry_version) else {
            return;
        };
        let Some(quorum) = self.pool.find_quorum(
            draft.signed_at,
            &position,
            &committee.members,
            registry.get_threshold(source.shard()),
        ) else {
            // The next committee may have attested it.
            if view.registry_version < registry.version() {
                self.early_timers.insert(position);
            }
            return;
        };
        let (message, message_id) = (quorum[0].message(), quorum[0].message_id());
        if !self.require_delivery_rows(position, (message, message_id)) {
            return;
        }
        if message.minimum_timestamp() > view.time || self.drains.is_held(message) {
            self.early_timers.insert(position);
            return;
        }
        if message.module().is_some_and(|module| !registry.has_module(module)) {
            let received_at = quorum.iter().map(Attestation::received_at).fold(0, Instant::max);
            let arrived_at = *self.unknown_module_arrivals.entry(message_id).or_insert(received_at);
            if view.registry_current_at < Some(arrived_at) {
                self.needs_registry_probe = true;
                self.early_timers.insert(position);
                return;
            }
            self.unknown_module_arrivals.remove(&message_id);
        }
        let appended = self.append_message(
            registry,
            view,
            draft,
            message.clone(),
            message_id,
            position.is_correction(),
        );
        if let Err(Error::StaleRegistry(_)) = appended {
            // Like an early timer, it is admissible once the lane has caught up.
            self.early_timers.insert(position);
        } else if let Ok(entry_index) = appended {
            let times = quorum.iter().map(Attestation::received_at);
            draft.quorum_times.extend(times.clone().min().zip(times.max()));
            draft.evidence.add_entry(entry_index, quorum);
            self.pool.remove_position(&position);
            self.pool
                .push_candidate(ChannelPosition { sequence: position.sequence + 1, ..position });
        }
    }

    /// Binds `message` to its target's next slot, and returns its index in `draft`.
    fn append_message(
        &mut self,
        registry: &Registry,
        view: LaneView,
        draft: &mut Draft,
        message: Message,
        message_id: MessageId,
        is_correction: bool,
    ) -> Result<u16> {
        self.check_pages(&message)?;
        let shard = message.target().shard();
        let state = self.shards.get_mut(&shard).ok_or(Error::NotHolder(shard))?;
        let head = match is_correction {
            true => state.check_correction(&message, message_id)?,
            false => state.check_message(&message, message_id, view.time, EXPIRY_MARGIN)?,
        };
        if let Some(module) = message.module()
            && !registry.has_module_at(module, view.registry_version)
            && registry.has_module(module)
        {
            return Err(Error::StaleRegistry(format!(
                "the lane's leader does not have module {module} yet"
            )));
        }
        let is_module_missing = check_module(registry, view.registry_version, &message)?;
        let is_paused = registry.policy().is_paused(message.target(), head.owner);
        if view.registry_version < registry.version()
            && registry.policy().has_pause_from(message.target(), head.owner, view.registry_version)
        {
            return Err(Error::StaleRegistry(
                "the lane's leader may not have the pause or its end yet".into(),
            ));
        }
        let flags = (registry.get_entry_flags(message.target().shard(), view.registry_version))
            .with_flag(EntryFlags::MODULE_MISSING, is_module_missing)
            .with_flag(EntryFlags::PAUSED, is_paused)
            .with_correction(is_correction)
            .with_message_marks(&message);
        self.limiter.record_message(registry.policy(), draft.signed_at, &head, &message);
        let (owner, byte_count) = (select_owner(head.owner, &message), message.estimate_size());
        let cascade = message.source().map(|_| message.get_cascade(message_id));
        let charge = Charge { owner, cascade, entry_count: 1, byte_count: byte_count as u64 };
        self.pipeline.account.add_charge(&mut draft.charges, charge);
        draft.byte_count += byte_count;
        let (previous, slot, timestamp) =
            (head.log_hash, head.slot + 1, view.time.max(head.timestamp));
        let entry = HashedEntry::with_message_id(
            Entry { previous, slot, timestamp, flags, message },
            message_id,
        );
        state.append_entry(&entry, head);
        self.drains.record_entry(draft.signed_at, &entry);
        draft.entries.push(entry);
        draft.previous_heads.push(head);
        Ok(draft.entries.len() as u16 - 1)
    }
}
