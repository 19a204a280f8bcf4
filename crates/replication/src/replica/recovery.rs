//! Keeps a log that continues without certified blocks apart from the history that had them.
//!
//! The control lane moves to the terms of a new epoch, and its leader records that in the registry.
//! A data log continues only in the registry's epoch. Every block of an epoch is more up to date than
//! all blocks of earlier ones, so an abandoned log wins no election.

use std::collections::BTreeMap;

use veract_protocol::{
    LaneId, NodeId, RecoveryEpoch, SECOND, Term, get_first_term, get_term_epoch,
};
use veract_state_machine::Context;

use super::Replica;
use crate::{gate::Poll, membership::ActiveMemberships};

#[derive(Default)]
pub(super) struct Epochs {
    /// That of the registry.
    recorded: RecoveryEpoch,
    /// That of the registry's last whole-network restore.
    last_restore: RecoveryEpoch,
    /// That of the log when [`Replica::with_disk_origin`] was called, unless it had no block.
    pub initial: Option<RecoveryEpoch>,
    /// That of the backups, if the control lane's last poll with a loss found only restored logs.
    restored: Option<RecoveryEpoch>,
    /// The last one that the control lane's replica in this process has started.
    started: RecoveryEpoch,
    /// The last one in which no further poll of this replica may end with a loss.
    used: RecoveryEpoch,
    /// Whether the poll of this data log waits for an epoch above `used`.
    pub is_required: bool,
    /// Whether the node has left the control lane, so that other members of this log start its epochs.
    is_delegating: bool,
    /// The started epoch in the first answer of each member. A later one has begun during this process.
    first_peer_epochs: BTreeMap<NodeId, RecoveryEpoch>,
    /// The highest such later epoch.
    delegated: RecoveryEpoch,
    /// The highest epoch that a delegating member has asked this node to start.
    requested: Option<RecoveryEpoch>,
    /// The replica set in which a log from a backup continues, without the steps that lead to it.
    pub forced_membership: Option<u32>,
    /// On the control lane, the result of [`Replica::get_active_epoch`] for the node's log of cuts.
    cuts: Option<RecoveryEpoch>,
}

impl Epochs {
    /// Makes the next loss wait for a new epoch, because the log may have grown in the recorded one.
    pub fn mark_recorded_as_used(&mut self) {
        self.used = self.used.max(self.recorded);
    }

    pub fn record_peer_epoch(&mut self, peer: NodeId, started_epoch: RecoveryEpoch) {
        if started_epoch > *self.first_peer_epochs.entry(peer).or_insert(started_epoch) {
            self.delegated = self.delegated.max(started_epoch);
        }
    }

    /// Returns the lowest epoch that another member must start, if the poll waits for one.
    pub fn get_delegated_requirement(&self) -> Option<RecoveryEpoch> {
        let known = self.first_peer_epochs.values().copied().fold(self.used, u64::max);
        let required =
            if self.delegated > self.used { self.delegated } else { known.saturating_add(1) };
        (self.is_required && self.is_delegating).then_some(required)
    }
}

impl Replica {
    /// On a data log, returns the lowest epoch that its node must start before the log can continue.
    pub fn get_required_epoch(&self) -> Option<RecoveryEpoch> {
        let Epochs { is_required, is_delegating, used, requested, .. } = self.epochs;
        (is_required && !is_delegating).then_some(used + 1).max(requested)
    }

    /// On a data log, sets whether the node has left the control lane, and so cannot start an epoch.
    pub fn set_delegating(&mut self, is_delegating: bool) {
        self.epochs.is_delegating = is_delegating;
    }

    /// Starts an epoch for the member `from`, whose log may be the only one that can win an election.
    /// A log that serves starts none.
    pub(super) fn handle_epoch_request(&mut self, from: NodeId, required_epoch: RecoveryEpoch) {
        let Epochs { started, recorded, .. } = self.epochs;
        if self.lane != LaneId::CONTROL
            && !self.is_past_gate()
            && self.membership.members.contains(&from)
            && (started + 1..=started.max(recorded) + 1).contains(&required_epoch)
        {
            self.epochs.requested = self.epochs.requested.max(Some(required_epoch));
        }
    }

    /// On a data log, sets the result of [`Self::get_started_epoch`] for the node's control lane.
    pub fn set_started_epoch(&mut self, epoch: RecoveryEpoch) {
        self.epochs.started = epoch;
    }

    /// Returns the last epoch in which this log is known to have a leader; `None` if this is no member.
    pub fn get_active_epoch(&self) -> Option<RecoveryEpoch> {
        let certified_term =
            self.get_certificate().map_or(Term(0), |certificate| certificate.vote.term);
        let term = if self.get_leader().is_some() { self.get_term() } else { certified_term };
        self.is_member().then(|| get_term_epoch(term))
    }

    /// On the control lane, sets the result of [`Self::get_active_epoch`] for the node's log of cuts.
    pub fn set_cuts_epoch(&mut self, epoch: Option<RecoveryEpoch>) {
        self.epochs.cuts = epoch;
    }

    /// Whether the log of cuts has yet to elect a leader after the last recovery. Any of its members may
    /// need another epoch for that, which only a member of the control lane can start.
    pub(super) fn is_cut_log_recovering(&self) -> bool {
        self.epochs.cuts.is_some_and(|epoch| epoch < get_term_epoch(self.get_term()))
    }

    /// On the control lane, returns the epoch of the backups from which all separate lanes must continue.
    pub fn get_restored_epoch(&self) -> Option<RecoveryEpoch> {
        self.epochs.restored
    }

    /// Whether this data log has missed a whole-network restore, and so may hold deliveries from lost slots.
    pub(super) fn has_missed_restore(&self) -> bool {
        let last = self.log().get_last();
        self.lane != LaneId::CONTROL
            && !self.disk_origin.is_restored()
            && last.height > 0
            && get_term_epoch(last.term) < self.epochs.last_restore
    }

    pub fn get_started_epoch(&self) -> RecoveryEpoch {
        self.epochs.started
    }

    /// On the control lane, starts an epoch unless this process has started `required_epoch` or a
    /// later one. It first waits for the end of the poll, which reports the earlier epochs.
    pub fn start_recovery<C>(&mut self, context: &Context<C>, required_epoch: RecoveryEpoch) {
        if self.epochs.started < required_epoch
            && let Some(min_log_position) = self.gate.get_min_log_position()
        {
            self.start_epoch(context, min_log_position.term);
        }
    }

    /// Returns whether `poll` may end with a loss now.
    pub(super) fn prepare_recovery<C>(&mut self, context: &Context<C>, poll: &Poll) -> bool {
        if self.lane == LaneId::CONTROL {
            let parameters = context.registry.parameters();
            let has_separate_lanes = !parameters.has_cuts() && parameters.lane_count > 1;
            self.epochs.restored = poll.find_restored_epoch().filter(|_| has_separate_lanes);
            let terms = poll.answers.values().map(|answer| answer.last.term);
            self.start_epoch(context, terms.max().unwrap_or(Term(0)));
            return true;
        }
        let epochs = &mut self.epochs;
        let started = if epochs.is_delegating { epochs.delegated } else { epochs.started };
        epochs.is_required = started <= epochs.used || epochs.recorded < started;
        if !epochs.is_required {
            epochs.used = started;
        }
        !epochs.is_required
    }

    /// Returns the indexes of the replica sets that must each supply a quorum.
    pub(super) fn get_active_memberships(&self) -> ActiveMemberships {
        let active = self.log().get_active_memberships();
        match self.epochs.forced_membership {
            Some(forced) if active.last <= forced => {
                ActiveMemberships { certified: forced, last: forced }
            }
            _ => active,
        }
    }

    /// Moves a data log to the epoch of the registry.
    pub(super) fn follow_recovery<C>(&mut self, context: &Context<C>) {
        self.epochs.recorded = context.registry.recovery_epoch();
        self.epochs.last_restore = context.registry.restore_epoch();
        if let Some(forced) = &mut self.epochs.forced_membership {
            // The leader may have recorded the recovery without a set that only this node knew.
            *forced = (*forced).min(context.registry.get_replica_sets(self.lane).len() as u32 - 1);
        }
        if self.lane != LaneId::CONTROL {
            self.enter_epoch(self.epochs.recorded);
        }
    }

    /// Whether a data log may have a leader in `term`, and may serve a certificate of it.
    pub(super) fn is_recorded_term(&self, term: Term) -> bool {
        self.lane == LaneId::CONTROL || get_term_epoch(term) == self.epochs.recorded
    }

    /// Whether the term and the last certificate belong to the registry's history, and no node has
    /// shown a later one.
    pub(super) fn is_in_current_history(&self) -> bool {
        let certified_term = self.get_certificate().map(|certificate| certificate.vote.term);
        self.is_recorded_term(self.get_term())
            && self.is_recorded_term(certified_term.unwrap_or_default())
            && get_term_epoch(certified_term.unwrap_or_default()) >= self.rollback.observed_epoch
    }

    /// Only the clocks order two recoveries from one backup, so a single wrong one must not decide.
    /// A majority has answered the poll. Its clocks count also if they are silent now, or if a log
    /// that has lost blocks does not name them as voters.
    fn start_epoch<C>(&mut self, context: &Context<C>, min_term: Term) {
        let peers = self.membership.members.iter().filter_map(|node| self.peers.get(node));
        let peer_times = peers.map(|peer| peer.extrapolate_time(context, peer.header.wall_time));
        let mut times = Vec::from_iter(peer_times.chain([context.wall_time]));
        times.sort_unstable();
        let time = times[(times.len() - 1) / 2];
        let logged_epoch = get_term_epoch(min_term.max(self.log().get_last().term));
        let known_epoch = logged_epoch.max(self.epochs.recorded).max(self.epochs.started);
        self.epochs.started = (time / SECOND).max(known_epoch + 1);
        tracing::warn!(epoch = self.epochs.started, "starting a recovery");
        self.enter_epoch(self.epochs.started);
    }

    /// Forgets what leaders have announced, if the term has left the epoch of `previous_term`. The new
    /// history may be shorter, and has other blocks at those heights.
    pub(super) fn forget_abandoned_announcements(&mut self, previous_term: Term) {
        if get_term_epoch(previous_term) != get_term_epoch(self.get_term()) {
            self.announced_height = self.get_committed_height();
            self.pending_certificates.clear();
        }
    }

    fn enter_epoch(&mut self, epoch: RecoveryEpoch) {
        if get_term_epoch(self.get_term()) < epoch {
            self.observe_term(get_first_term(epoch));
            self.suspect_leader();
        }
    }
}
