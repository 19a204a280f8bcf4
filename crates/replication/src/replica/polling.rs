//! Drives a replica through the restart gate.

use veract_protocol::{NodeId, SECOND, Term, Timestamp, get_term_epoch};
use veract_state_machine::Context;

use super::Replica;
use crate::{
    GateStatus, compute_short_hash,
    gate::{DiskOrigin, Gate, Poll, PollAnswer},
    incarnation::Incarnation,
    later_sets::{KnownSets, SetsVersion},
    log::Position,
    timing::{OVERRIDE_DELAY, POLL_ROUND_DURATION, RETRY_INTERVAL},
    wire::Body,
};

/// A replica below its minimum log position polls again after this long without a leader.
const LEADERLESS_TIMEOUT: u64 = SECOND;

impl Replica {
    /// Tells the restart gate of this replica and of its peers where the log comes from. `Live` does
    /// not override the store's own knowledge of lost records.
    pub fn with_disk_origin(mut self, disk_origin: DiskOrigin) -> Self {
        let last = self.log().get_last();
        self.epochs.initial = (last.height > 0).then(|| get_term_epoch(last.term));
        if disk_origin == DiskOrigin::Live { self } else { Self { disk_origin, ..self } }
    }

    /// Declares that the lane was added while this process ran. No earlier incarnation has then voted in
    /// it, so the poll only has to make a majority record this one.
    pub fn mark_lane_as_new(&mut self) {
        self.is_first_incarnation = !self.is_started
            && self.log().get_last().height == 0
            && self.incarnations.as_map().is_empty();
    }

    /// Declares that the node has joined the lane after its own gate opened. An override from before that
    /// has ended, and a log without blocks is that of a new member and not a lost one.
    pub fn end_disk_origin(&mut self) {
        if self.log().get_last().height == 0 {
            self.disk_origin = DiskOrigin::Live;
        } else if self.disk_origin.has_data_loss_override() {
            self.disk_origin = DiskOrigin::Restored;
        }
    }

    /// Lets the restart gate proceed with the members that answer. Blocks that only the other
    /// members hold may be lost. It has no effect until those others cannot be a majority.
    pub fn accept_data_loss(&mut self) {
        if !self.is_data_loss_accepted {
            self.epochs.mark_recorded_as_used();
            self.rollback.discard_certificate_query();
        }
        self.is_data_loss_accepted =
            self.is_member() && matches!(self.gate, Gate::Polling | Gate::CatchingUp { .. });
    }

    /// Closes the gate under an incarnation above every one that this replica knows of itself.
    pub(super) fn start_incarnation(&mut self, wall_time: Timestamp) {
        let node_id = self.identity.node_id;
        self.is_first_incarnation &= !self.is_started;
        let mut number = self.incarnations.get(node_id).number.saturating_add(1);
        if self.disk_origin != DiskOrigin::Live {
            // A host that missed the restore knows later incarnations than the backup.
            number = number.max((wall_time / SECOND) as u32);
        }
        let nonce = compute_short_hash(&(self.seed, wall_time));
        self.incarnations.merge([(node_id, Incarnation { number, nonce })]);
        self.step_down(self.get_term());
        self.sync_queue.clear_outputs();
        self.gate = Gate::Polling;
        self.poll = None;
        self.rollback.discard_certificate_query();
    }

    /// Returns whether the gate allows an election vote for a candidate whose log ends at `last`.
    pub(super) fn can_support(&self, last: Position) -> bool {
        self.gate.get_min_log_position().is_some_and(|min_log_position| last >= min_log_position)
    }

    pub(super) fn is_past_gate(&self) -> bool {
        self.gate == Gate::Ready && self.diverged_height.is_none()
    }

    fn build_poll_answer(&self) -> PollAnswer {
        PollAnswer {
            is_ready: self.is_past_gate(),
            is_overridden: (self.is_gate_overridden || self.is_data_loss_accepted)
                && !self.is_past_gate(),
            origin: self.disk_origin,
            initial_epoch: self
                .epochs
                .initial
                .unwrap_or(get_term_epoch(self.log().get_last().term)),
            started_epoch: self.get_started_epoch(),
            term: self.get_term(),
            last: self.log().get_last(),
            certified_membership: self.log().infer_certified_membership(),
            last_membership: self.log().get_last_membership(),
        }
    }

    pub(super) fn send_poll<C>(
        &self,
        context: &mut Context<C>,
        recipients: Vec<NodeId>,
        round: u64,
    ) {
        let sets_version = SetsVersion::new(&context.registry, self.lane);
        let required_epoch = self.epochs.get_delegated_requirement().unwrap_or(0);
        self.send(context, recipients, Body::Poll { round, sets_version, required_epoch }, &[]);
    }

    pub(super) fn handle_poll<C>(
        &mut self,
        context: &mut Context<C>,
        from: NodeId,
        round: u64,
        sets_version: SetsVersion,
    ) {
        self.notify_removed_node(context, from);
        let is_ready = |node| {
            node == self.identity.node_id
                || self.get_responsive_peer(node).is_some_and(|peer| peer.header.is_ready)
        };
        if self.is_ready()
            && self.get_leader().is_some()
            && (self.leadership.is_none() || self.membership.has_quorum(is_ready))
        {
            self.send(context, vec![from], Body::Serving { round }, &[]);
        }
        let (incarnation, answer) = (self.incarnations.get(from), self.build_poll_answer());
        let later_sets = (SetsVersion::new(&context.registry, self.lane) > sets_version)
            .then(|| Box::new(KnownSets::new(&context.registry, self.lane)));
        self.send_after_sync(
            vec![from],
            Body::PollAnswer { incarnation, round, answer, later_sets },
        );
        // The sender has just started, so it missed this replica's own request.
        if let Some(poll) = &mut self.poll
            && !poll.answers.contains_key(&from)
            && poll.prompted.insert(from)
        {
            let round = poll.started_at;
            self.send_poll(context, vec![from], round);
        }
    }

    pub(super) fn handle_poll_answer(
        &mut self,
        from: NodeId,
        incarnation: Incarnation,
        round: u64,
        answer: PollAnswer,
        later_sets: Option<Box<KnownSets>>,
    ) {
        if let Some(poll) = &mut self.poll
            && poll.started_at == round
            && incarnation == self.incarnations.get(self.identity.node_id)
        {
            poll.answers.insert(from, answer);
            self.epochs.record_peer_epoch(from, answer.started_epoch);
            let known = poll.later_sets.take().into_iter().chain(later_sets);
            poll.later_sets = known.max_by_key(|known| known.version);
        }
    }

    fn needs_poll(&self) -> bool {
        let is_leaderless =
            self.clock.get_elapsed(self.election.leaderless_since) >= LEADERLESS_TIMEOUT;
        self.is_member()
            && (self.gate == Gate::Polling
                || is_leaderless && !self.can_support(self.log().get_last()))
    }

    pub(super) fn advance_poll<C>(&mut self, context: &mut Context<C>) {
        let current = self.poll.take();
        if !self.needs_poll() {
            self.epochs.is_required = false;
            return;
        }
        let now = self.clock.uptime;
        let current = current.filter(|poll| now - poll.started_at < POLL_ROUND_DURATION);
        if current.is_none() {
            self.rollback.expire_certificate_query(&context.registry);
        }
        let mut poll = current.unwrap_or_else(|| Poll { started_at: now, ..Poll::default() });
        poll.answers.insert(self.identity.node_id, self.build_poll_answer());

        let registry = context.registry.clone();
        let replica_sets = registry.get_replica_sets(self.lane);
        // A vote counts this replica as a holder of all earlier blocks.
        let has_all_segments = self.gate != Gate::Polling || self.repair.lost_segment_count == 0;
        let mut may_have_loss = true;
        if has_all_segments
            && (self.is_first_incarnation && poll.has_majority(replica_sets)
                || poll.is_complete(self.identity.node_id, replica_sets)
                    && poll.has_latest_membership(self.identity.node_id, &registry, self.lane))
        {
            let has_ready_members = poll.has_ready_members(replica_sets);
            if self.confirm_min_log_position(
                context,
                poll.get_min_log_position(replica_sets),
                has_ready_members,
            ) {
                return self.complete_poll(context, &poll);
            }
            // An override that the poll turns out not to need must start no recovery.
            may_have_loss = self.rollback.lost_block.is_some();
        }
        let recovery_poll = poll.to_recovery_poll(replica_sets);
        if may_have_loss
            && has_all_segments
            && recovery_poll
                .is_complete_with_data_loss_override(self.identity.node_id, replica_sets)
            && recovery_poll.has_latest_membership(self.identity.node_id, &registry, self.lane)
            && !recovery_poll.may_be_partial_restore(&registry, self.lane)
            && self.rollback.poll_certificate_query(&registry)
            && self.prepare_recovery(context, &recovery_poll)
        {
            tracing::warn!(lane = %self.lane, "continuing from restored disks");
            return self.complete_poll(context, &recovery_poll);
        }
        // A majority's override applies to the others too: one of them may hold that majority's minimum log position.
        let is_overridden = self.is_data_loss_accepted
            || self.gate == Gate::Polling && recovery_poll.is_overridden(replica_sets);
        // A leader that this replica follows may owe its majority to this replica, which does not vote.
        let has_majority = self
            .get_leader()
            .map_or(!poll.serving.is_empty(), |leader| poll.serving.contains(&leader));
        // A majority that serves may still lack this replica's lost segments, or an observer's block.
        let is_served = has_majority && has_all_segments && self.rollback.lost_block.is_none();
        let allows_override = !is_served
            && !recovery_poll.may_lose_source_slots(&registry, self.lane)
            && recovery_poll.allows_override(self.identity.node_id, &registry, self.lane);
        poll.overridable_since = allows_override.then(|| poll.overridable_since.unwrap_or(now));
        if may_have_loss
            && is_overridden
            && poll.overridable_since.is_some_and(|since| now - since >= OVERRIDE_DELAY)
            && self.rollback.poll_certificate_query(&registry)
            && self.prepare_recovery(context, &recovery_poll)
        {
            tracing::warn!(lane = %self.lane, answer_count = poll.answers.len() - 1, "operator overrode the restart gate");
            context.count("replication_gate_overrides", 1);
            self.is_gate_overridden = true;
            self.accept_lost_segments(&registry);
            return self.complete_poll(context, &recovery_poll);
        }
        if now >= poll.retry_at {
            poll.retry_at = now + RETRY_INTERVAL;
            // Once the lane has a leader, a member that answered from behind its gate may be past it,
            // and one that answered in an earlier term may have discarded a change of the set.
            let has_leader = self.get_leader().is_some();
            let awaits_data_loss_override = self.is_data_loss_accepted && !allows_override;
            let others = self
                .membership
                .members
                .iter()
                .copied()
                .filter(|node| *node != self.identity.node_id);
            let recipients = others.filter(|node| {
                poll.answers.get(node).is_none_or(|answer| {
                    has_leader && (!answer.is_ready || answer.term < self.get_term())
                        || awaits_data_loss_override && !answer.is_overridden
                        || self.epochs.get_delegated_requirement().is_some()
                })
            });
            self.send_poll(context, recipients.collect(), poll.started_at);
        }
        self.poll = Some(poll);
    }

    fn complete_poll<C>(&mut self, context: &mut Context<C>, poll: &Poll) {
        if self.gate == Gate::Polling {
            // An earlier incarnation may have cast an election vote in the highest reported term.
            self.observe_term(
                poll.answers.values().map(|answer| answer.term).max().unwrap_or(Term(0)),
            );
            self.raft.vote = self.raft.id;
            context.count("replication_polls", 1);
        } else {
            context.count("replication_repeated_polls", 1);
        }
        self.gate = Gate::CatchingUp {
            min_log_position: poll
                .get_min_log_position(context.registry.get_replica_sets(self.lane)),
        };
        (self.is_data_loss_accepted, self.rollback.lost_block) = (false, None);
        (self.epochs.is_required, self.epochs.forced_membership) = (false, poll.forced_membership);
        self.refresh_membership(&context.registry);
        if self.get_leader().is_none() {
            self.election.leaderless_since = self.clock.uptime;
            self.suspect_leader();
        }
    }

    /// Opens the gate once the log durably holds its minimum log position and a certified block of the leader's term.
    pub(super) fn advance_gate<C>(&mut self, context: &mut Context<C>) {
        if let Gate::CatchingUp { min_log_position } = self.gate
            && self.log().get_last() >= min_log_position
            && self.get_leader().is_some()
            && self
                .get_certificate()
                .is_some_and(|certificate| certificate.vote.term == self.get_term())
        {
            self.gate = Gate::Syncing { offset: self.sync_queue.get_written_offset() };
        }
        if let Gate::Syncing { offset } = self.gate
            && self.sync_queue.is_durable(offset)
        {
            tracing::info!(lane = %self.lane, height = self.log().get_last().height, "passed the restart gate");
            context.count("replication_gate_passes", 1);
            if self.disk_origin.is_restored() {
                context.count("replication_restores", 1);
                self.was_restored = true;
            }
            self.gate = Gate::Ready;
            self.disk_origin = DiskOrigin::Live;
            self.is_data_loss_accepted = false;
        }
    }

    pub(super) fn get_gate_status(&self) -> GateStatus {
        if !self.is_member() {
            GateStatus::NotMember
        } else if let Some(height) = self.diverged_height {
            match get_term_epoch(self.log().get_last().term) < get_term_epoch(self.get_term()) {
                true => GateStatus::Abandoned { height },
                false => GateStatus::Diverged { height },
            }
        } else if self.has_missed_restore() && self.get_leader().is_none() {
            GateStatus::MissedRestore
        } else if self.repair.lost_segment_count > 0 {
            GateStatus::Repairing { segment_count: self.repair.lost_segment_count }
        } else if self.epochs.is_required
            || self.gate == Gate::Ready && !self.is_in_current_history()
        {
            GateStatus::AwaitingRecovery
        } else if self.gate == Gate::Ready {
            // Until the store has removed its mark, a restart would count this disk as damaged again.
            if self.store.has_lost_records() { GateStatus::CatchingUp } else { GateStatus::Ready }
        } else if self.needs_poll() {
            let has_answered = |node: &NodeId| {
                self.poll.as_ref().is_some_and(|poll| poll.answers.contains_key(node))
            };
            let mut members = self.membership.members.clone();
            let latest = self.poll.as_ref().and_then(|poll| poll.later_sets.as_ref()?.sets.last());
            members.extend(latest.into_iter().flatten());
            let others = members.into_iter().filter(|node| *node != self.identity.node_id);
            let waiting_for = Vec::from_iter(others.filter(|node| !has_answered(node)));
            let list_nodes = |origin| {
                let answers = self.poll.iter().flat_map(|poll| &poll.answers);
                let answers = answers.filter(|(_, answer)| answer.origin == origin);
                Vec::from_iter(answers.map(|(node, _)| *node))
            };
            let answers = self.poll.iter().flat_map(|poll| &poll.answers);
            let overriding = answers.filter(|(_, answer)| answer.origin.has_data_loss_override());
            let overriding = Vec::from_iter(overriding.map(|(node, _)| *node));
            if let Some((observer, height)) = self.rollback.lost_block {
                return GateStatus::RolledBack { observer, height, waiting_for };
            }
            match [DiskOrigin::Restored, DiskOrigin::Damaged].map(list_nodes) {
                [restored, _] if !restored.is_empty() => {
                    GateStatus::AwaitingDataLossOverride { restored, waiting_for }
                }
                [_, damaged] if !damaged.is_empty() => {
                    GateStatus::LostRecords { damaged, waiting_for }
                }
                _ if waiting_for.is_empty() && !overriding.is_empty() => {
                    GateStatus::AwaitingDataLossOverride { restored: overriding, waiting_for }
                }
                _ => GateStatus::Polling { waiting_for },
            }
        } else {
            GateStatus::CatchingUp
        }
    }
}
