//! Applies the policy to client messages: at a scheduler, and at a lane leader for escalations.

use foldhash::HashMap;

use super::{
    Bound, ContentionMeter, DEFAULT_STRANGER_BYTES_PER_SECOND, OwnerPolicy, Policy, TokenBucket,
};
use crate::{
    Message, ProcessId, PublicKey, Result, SECOND, ShardId,
    admission::{Head, ShardState},
    ensure,
};

/// Time for which a sender counts as recent, beyond the refill time of its message.
const RECENT_PERIOD: u64 = SECOND;
/// Time between removals of full buckets.
const SWEEP_INTERVAL: u64 = SECOND;
/// A larger message delays everything that shares its block. While other owners contend, such messages
/// to one owner get [`LARGE_BYTES_PER_SECOND`] from each scheduler.
const MAX_SMALL_MESSAGE_BYTES: usize = 32 << 10;
const LARGE_BYTES_PER_SECOND: u64 = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Quota {
    /// The administrator's limit of an owner's bytes, in one shard.
    OwnerBytes(PublicKey, ShardId),
    /// An owner's bound on the messages of strangers to one process.
    StrangerMessages(ProcessId),
    /// The default for the bytes of unadmitted keys to one owner's processes in one shard.
    UnadmittedBytes(PublicKey, ShardId),
    /// The large client messages to one owner, while others contend.
    LargeBytes(PublicKey),
}

/// What a message takes from one quota.
struct Charge {
    quota: Quota,
    /// Tokens per second.
    rate: u64,
    token_count: u64,
}

impl Charge {
    fn describe_quota(&self) -> String {
        let rate = self.rate;
        match self.quota {
            Quota::OwnerBytes(owner, shard) => format!(
                "the administrator limits owner {owner} to {rate} bytes per second in shard {shard}"
            ),
            Quota::LargeBytes(owner) => format!(
                "while other owners are busy, messages above {MAX_SMALL_MESSAGE_BYTES} bytes to owner \
                 {owner} get {rate} bytes per second"
            ),
            Quota::StrangerMessages(process) => format!(
                "process {process} accepts {rate} messages per second from senders other than its owner"
            ),
            Quota::UnadmittedBytes(owner, shard) => format!(
                "keys that are not admitted may send {rate} bytes per second to owner {owner} in \
                 shard {shard}, until that owner runs `veract policy bound --messages-per-second`"
            ),
        }
    }
}

struct QuotaState {
    bucket: TokenBucket,
    /// The largest excess time of a stranger's message since `bucket` was full, and its sender. That
    /// message has used up the reserve, so other senders may overdraw the bucket by this much.
    max_excess: Option<(u64, PublicKey)>,
}

/// Times are microseconds on any monotonic clock.
#[derive(Default)]
pub struct ClientLimiter {
    buckets: HashMap<Quota, QuotaState>,
    /// Until when each stranger counts as a recent user of a quota. The lower half of its bucket is
    /// reserved for the others, so one sender cannot keep them out.
    recent_senders: HashMap<(Quota, PublicKey), u64>,
    next_sweep: u64,
    contention: ContentionMeter,
    /// Whether it sees only escalations, and so must assume contention.
    is_for_escalations: bool,
}

impl ClientLimiter {
    pub fn for_escalations() -> Self {
        Self { is_for_escalations: true, ..Self::default() }
    }

    /// Checks the rules for `message` that do not depend on time. `state` is that of its shard.
    pub fn check_rules(policy: &Policy, state: &ShardState, message: &Message) -> Result<()> {
        if policy.has_message_rules()
            && let Message::Client(client_message) = message
            && let Some(owner) = find_owner(&state.get_head(message.target())?, message)
        {
            policy.check_message(client_message, owner, state.get_process_count(&owner))?;
            let (sender, target) = (client_message.sender, client_message.target);
            if client_message.body.is_control()
                && let Some(pause) = policy.find_pause(target, Some(owner))
            {
                ensure!(
                    state.is_named_controller(target, sender)?,
                    Refused,
                    "{pause}, and key {sender} is not its controller"
                );
            }
        }
        Ok(())
    }

    /// Checks the rules and the rates for `message`, and uses no quota.
    pub fn check_message(
        &mut self,
        policy: &Policy,
        now: u64,
        state: &ShardState,
        message: &Message,
    ) -> Result<()> {
        let Message::Client(client_message) = message else { return Ok(()) };
        Self::check_rules(policy, state, message)?;
        if self.buckets.is_empty() {
            return Ok(());
        }
        self.remove_full_buckets(now);
        for charge in self.list_charges(policy, now, &state.get_head(message.target())?, message) {
            let Some(quota) = self.buckets.get_mut(&charge.quota) else { continue };
            let recent_until = self.recent_senders.get(&(charge.quota, client_message.sender));
            let bucket = quota.bucket.set_rate(charge.rate);
            let has_quota = if recent_until.is_some_and(|time| now < *time) {
                bucket.is_half_full(now)
            } else {
                let excess = quota.max_excess.filter(|(_, key)| *key != client_message.sender);
                bucket.has_tokens(now + excess.map_or(0, |(time, _)| time))
            };
            ensure!(has_quota, RateLimited, "{}", charge.describe_quota());
        }
        Ok(())
    }

    /// Charges `message`, which takes the slot after `head`, to its quotas.
    pub fn record_message(&mut self, policy: &Policy, now: u64, head: &Head, message: &Message) {
        if message.estimate_size() <= MAX_SMALL_MESSAGE_BYTES {
            if let Some(owner) = &head.owner {
                self.contention.add_messages(now, *owner, 1);
            }
            if !policy.has_message_rules() {
                return;
            }
        }
        self.remove_full_buckets(now);
        for Charge { quota, rate, token_count } in self.list_charges(policy, now, head, message) {
            let bucket = match quota {
                // A lane leader admits at most two large escalations at a time.
                Quota::LargeBytes(_) if !self.is_for_escalations => TokenBucket::for_bulk_traffic(),
                _ => TokenBucket::default(),
            };
            let QuotaState { bucket, max_excess } =
                self.buckets.entry(quota).or_insert(QuotaState { bucket, max_excess: None });
            if bucket.set_rate(rate).is_full(now) {
                *max_excess = None;
            }
            match message {
                Message::Client(client)
                    if find_owner(head, message)
                        .is_some_and(|owner| !policy.is_stranger(&client.sender, &owner)) => {}
                Message::Client(client) => {
                    let excess_time = bucket.get_excess_time(token_count);
                    if max_excess.is_none_or(|(time, _)| time <= excess_time) {
                        *max_excess = Some((excess_time, client.sender));
                    }
                    let recent_until = now + RECENT_PERIOD + bucket.get_refill_time(token_count);
                    self.recent_senders.insert((quota, client.sender), recent_until);
                }
                // Deliveries are never refused, so their debt would have no bound.
                _ if !bucket.has_tokens(now) => continue,
                _ => {}
            }
            bucket.take_tokens(now, token_count);
        }
    }

    fn list_charges(
        &self,
        policy: &Policy,
        now: u64,
        head: &Head,
        message: &Message,
    ) -> impl Iterator<Item = Charge> + use<> {
        let is_large =
            message.source().is_none() && message.estimate_size() > MAX_SMALL_MESSAGE_BYTES;
        let owner = find_owner(head, message).filter(|owner| {
            is_large && (self.is_for_escalations || self.contention.is_contended(now, owner))
        });
        list_policy_charges(policy, head, message).chain(owner.map(|owner| Charge {
            quota: Quota::LargeBytes(owner),
            rate: LARGE_BYTES_PER_SECOND,
            token_count: message.estimate_size() as u64,
        }))
    }

    fn remove_full_buckets(&mut self, now: u64) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.buckets.retain(|_, quota| !quota.bucket.is_full(now));
            self.recent_senders.retain(|_, recent_until| now < *recent_until);
        }
    }
}

fn find_owner(head: &Head, message: &Message) -> Option<PublicKey> {
    head.owner.or_else(|| Some(message.spawn()?.owner))
}

fn list_policy_charges(
    policy: &Policy,
    head: &Head,
    message: &Message,
) -> impl Iterator<Item = Charge> + use<> {
    let (target, size) = (message.target(), message.estimate_size() as u64);
    let owner = find_owner(head, message);
    let owner_charge = owner.and_then(|owner| {
        let rate = policy.find_owner(&owner).and_then(OwnerPolicy::get_shard_rate)?;
        Some(Charge { quota: Quota::OwnerBytes(owner, target.shard()), rate, token_count: size })
    });
    let stranger_charge = owner.and_then(|owner| {
        let Message::Client(message) = message else { return None };
        match policy.get_stranger_bounds(Some(target), owner).messages_per_second {
            _ if !policy.is_stranger(&message.sender, &owner) => None,
            Bound::AtMost(rate) => Some(Charge {
                quota: Quota::StrangerMessages(target),
                rate: rate.into(),
                token_count: 1,
            }),
            Bound::Unlimited => None,
            Bound::Inherited => (!policy.is_admitted_sender(&message.sender)).then_some(Charge {
                quota: Quota::UnadmittedBytes(owner, target.shard()),
                rate: DEFAULT_STRANGER_BYTES_PER_SECOND,
                token_count: size,
            }),
        }
    });
    owner_charge.into_iter().chain(stranger_charge)
}
