//! Decides whether the policy or a backlog may still hold a message or timer, for the audit and the follower.

use veract_protocol::{Action, Body, ProcessId, PublicKey, Timestamp, encode, policy::Policy};

use super::{
    backlog::{Backlogs, Queue, Wait},
    policy_history::PolicyHistory,
};

pub(super) struct DeliveryRule {
    pub now: Timestamp,
    pub history: PolicyHistory,
    pub backlogs: Backlogs,
}

/// A message or timer of `process` that has no slot.
pub(super) struct PendingOutput<'a> {
    pub process: ProcessId,
    pub owner: Option<PublicKey>,
    pub due_time: Timestamp,
    /// The queues in which its slot may wait under the current policy.
    pub queues: &'a [Queue],
    /// The undelivered spawns and control messages of `process` up to its slot.
    pub bodies: &'a [Body],
}

impl DeliveryRule {
    /// Whether nothing holds `output` now, and its process has had `timeout` to send it.
    pub fn has_expired(&self, output: &PendingOutput, timeout: u64) -> bool {
        let PendingOutput { process, owner, due_time, queues, bodies } = *output;
        let Some(owner) = owner else {
            let is_paused = |policy: &Policy| policy.is_paused(process, None);
            return self.history.has_been_released_for(timeout, (due_time, self.now), is_paused);
        };
        let current = self.history.get_current();
        let get_rate = |policy: &Policy| {
            policy.find_owner(&owner).and_then(|rules| rules.get_shard_rate()).unwrap_or(u64::MAX)
        };
        // The backlogs follow the current rates, so the time under a lower one counts as a hold.
        let is_slower = |policy: &Policy| {
            let runaways =
                [policy, current].map(|policy| Some(&policy.find_owner(&owner)?.runaways));
            get_rate(policy) < get_rate(current)
                || matches!(runaways, [Some(earlier), Some(later)] if !earlier.is_subset(later))
        };
        let is_held = |policy: &Policy| {
            policy.is_paused(process, Some(owner))
                || bodies.iter().any(|body| policy.is_output_held(&owner, body))
                || is_slower(policy)
        };
        // The slots that have overtaken it during a hold are paid for first.
        let release_time = self.history.find_release_time(is_held).max(due_time);
        queues.iter().all(|queue| {
            [due_time, release_time].into_iter().all(|last_time| {
                let Wait { start, end } = self.backlogs.get_wait(*queue, due_time..=last_time);
                let duration = (end - start).saturating_add(timeout);
                self.history.has_been_released_for(duration, (start, self.now), is_held)
            })
        })
    }
}

/// Whether `body` is a spawn or a control message, which a rule may hold.
pub(super) fn is_restricted(body: &Body) -> bool {
    (body.spawn().is_some() || body.is_control()) && body.deferral().is_none()
}

/// Returns equal keys for the messages that every policy treats alike.
pub(super) fn build_rule_key(body: &Body) -> Vec<u8> {
    match body.action() {
        action @ (Action::Spawn(_) | Action::Upgrade(_)) => action.name().into(),
        action => encode(action),
    }
}
