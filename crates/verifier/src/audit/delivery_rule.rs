//! Decides whether the policy or a backlog may still hold a message or timer, for the audit and the follower.

use std::collections::BTreeMap;

use veract_protocol::{
    Action, Body, ProcessId, PublicKey, SECOND, Timestamp, encode, policy::Policy,
};

use super::{
    backlog::{Backlogs, Queue, Traffic, Wait},
    policy_history::PolicyHistory,
    unreleased::UnreleasedSlots,
};

pub(super) struct DeliveryRule {
    pub now: Timestamp,
    pub history: PolicyHistory,
    pub backlogs: Backlogs,
    /// The backlogs of the queues in `holds`, without the slots of held processes.
    running_backlogs: Backlogs,
    holds: BTreeMap<Queue, QueueHold>,
}

/// How the held processes of a queue may have delayed it before they left it.
#[derive(Clone, Copy, Default)]
struct QueueHold {
    /// When the last of them left it.
    start_time: Timestamp,
    /// The microseconds for which the queue may then have paid for one slot.
    slot_duration: u64,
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
    /// `unreleased` are the slots of the processes of `traffic`.
    pub fn new<'a>(
        (now, history): (Timestamp, PolicyHistory),
        traffic: &Traffic,
        unreleased: impl Iterator<Item = &'a UnreleasedSlots>,
        shard_count: u16,
    ) -> Self {
        let policy = history.get_current();
        let (mut held_bytes, mut holds) = (BTreeMap::new(), BTreeMap::<_, QueueHold>::new());
        for (process, slots) in unreleased.flat_map(|slots| &slots.0) {
            let mut start_time = None;
            for (key @ (queue, _), charge) in slots.list_held_charges(policy, *process) {
                *held_bytes.entry(key).or_default() += charge.byte_count;
                let find_start =
                    || history.find_hold_time(|policy| slots.is_held(policy, *process));
                let hold = holds.entry(queue).or_default();
                hold.start_time = hold.start_time.max(*start_time.get_or_insert_with(find_start));
                let rate = queue.get_bytes_per_second(policy, shard_count);
                hold.slot_duration = hold.slot_duration.max(charge.max_slot_bytes * SECOND / rate);
            }
        }
        let backlogs = traffic.build_backlogs(policy, shard_count);
        let running_backlogs =
            traffic.subtract_bytes(&held_bytes).build_backlogs(policy, shard_count);
        Self { now, history, backlogs, running_backlogs, holds }
    }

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
        let has_waited = |queue: Queue, backlogs: &Backlogs, hold: QueueHold| {
            [due_time, release_time].into_iter().all(|last_time| {
                let Wait { start, end } = backlogs.get_wait(queue, due_time..=last_time);
                let duration = (end - start + hold.slot_duration).saturating_add(timeout);
                let times = (start.max(hold.start_time), self.now);
                self.history.has_been_released_for(duration, times, is_held)
            })
        };
        queues.iter().all(|queue| {
            has_waited(*queue, &self.backlogs, QueueHold::default())
                || (self.holds.get(queue))
                    .is_some_and(|hold| has_waited(*queue, &self.running_backlogs, *hold))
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
