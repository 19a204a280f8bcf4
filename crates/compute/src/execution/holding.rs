//! Holds the processes that the policy pauses, throttles or limits, and paces bulk traffic.
//!
//! A held process is not executed, so its outbox and its timer stay in its log, and its cursor
//! pending work keeps them there across restarts.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use veract_protocol::{
    HashedEntry, Message, ProcessId, PublicKey, Registry, SECOND, ShardId, Timestamp,
    policy::{BULK_BYTES_PER_SECOND, Policy, THROTTLED_BYTES_PER_SECOND, TokenBucket},
};
use veract_state_machine::Instant;
use veract_vm::Applied;

use super::{
    Executor, ProcessKey,
    metering::Charges,
    record::{Activity, Hold, ProcessRecord, Quota, QuotaReleases},
    slot_usage::SliceUsage,
};

/// What a process pays for its release, in advance of what it sends. It bounds how many are released
/// before the first has run.
const RELEASE_BYTES: u64 = 256;
/// The queued entries that a process keeps while it waits for a quota.
const MAX_HELD_ENTRIES: usize = 64;
/// Bulk traffic also waits while its owner has this much unconfirmed. At equal rates, a member that is
/// ahead of the others would otherwise stay ahead, and retry everything that it sends.
const MAX_BULK_UNCONFIRMED_BYTES: usize = 512 << 10;
/// A worker's slot is discarded if its owner's byte limit needs more than this to pay its debt.
const MAX_OVERDRAFT_TIME: u64 = SECOND;

/// By [`Quota`].
type PrepaidBytes = [u64; Quota::Bulk as usize + 1];

/// One quota of one owner in one shard. Every member of the committee has the same.
struct QuotaQueue {
    bucket: TokenBucket,
    /// By the timestamp of the next entry, so that the members release the same processes and
    /// their attestations meet.
    waiting: BTreeSet<(Timestamp, ProcessId, ProcessKey)>,
    /// The size of each discarded slot, which its process pays for its next release.
    discarded_bytes: BTreeMap<ProcessKey, u64>,
    /// Whether it waits for confirmations, and not for tokens.
    is_blocked: bool,
}

impl QuotaQueue {
    fn new(quota: Quota) -> Self {
        let bucket = match quota {
            Quota::Bulk => TokenBucket::for_bulk_traffic(),
            Quota::Runaways | Quota::Bytes => TokenBucket::default(),
        };
        Self {
            bucket,
            waiting: BTreeSet::new(),
            discarded_bytes: BTreeMap::new(),
            is_blocked: false,
        }
    }
}

#[derive(Default)]
pub struct QuotaQueues(BTreeMap<(PublicKey, ShardId, Quota), QuotaQueue>);

impl QuotaQueues {
    pub fn has_waiting(&self) -> bool {
        self.0.values().any(|queue| !queue.waiting.is_empty())
    }

    /// Returns when the next process is released.
    pub fn get_deadline(&self) -> Option<Instant> {
        let queues = self.0.values().filter(|queue| !queue.waiting.is_empty() && !queue.is_blocked);
        queues.map(|queue| queue.bucket.get_ready_time()).min()
    }
}

/// Returns the bytes per second of `quota` in one of `shard_count` shards; `None` if it does not apply.
fn get_rate(policy: &Policy, owner: PublicKey, quota: Quota, shard_count: u16) -> Option<u64> {
    match quota {
        Quota::Runaways => (!policy.find_owner(&owner)?.runaways.is_empty())
            .then(|| THROTTLED_BYTES_PER_SECOND / u64::from(shard_count)),
        Quota::Bytes => policy.find_owner(&owner)?.get_shard_rate(),
        Quota::Bulk => Some(BULK_BYTES_PER_SECOND),
    }
}

/// Everything in the policy of one owner on which a hold depends.
#[derive(Default, PartialEq, Eq)]
struct HoldRules {
    is_paused: bool,
    is_unadmitted: bool,
    is_at_process_limit: bool,
    has_byte_limit: bool,
    runaway_count: usize,
}

impl HoldRules {
    fn new(policy: &Policy, owner: Option<PublicKey>) -> Self {
        let rules = owner.and_then(|owner| policy.find_owner(&owner));
        let is_unadmitted = owner.is_some_and(|owner| !policy.is_admitted(&owner));
        rules.map_or(Self { is_unadmitted, ..Self::default() }, |rules| Self {
            is_unadmitted,
            is_paused: rules.is_paused_by_owner || rules.is_paused_by_administrator,
            is_at_process_limit: rules.is_at_process_limit(),
            has_byte_limit: rules.limits.bytes_per_second.is_some(),
            runaway_count: rules.runaways.len(),
        })
    }
}

impl Executor {
    /// Adopts `policy`: stops the processes that it pauses, and releases those that it no longer holds.
    pub fn apply_policy(&mut self, registry: &Registry) {
        let (policy, shard_count) = (registry.policy(), registry.parameters().shard_count);
        let previous_shard_count = std::mem::replace(&mut self.shard_count, shard_count);
        if (policy.version(), shard_count) == (self.policy.version(), previous_shard_count) {
            return;
        }
        let previous = std::mem::replace(&mut self.policy, policy.clone());
        self.meters.apply_policy(policy);
        self.quotas.0.retain(|(owner, _, quota), queue| {
            let rate = get_rate(policy, *owner, *quota, shard_count);
            rate.map(|rate| queue.bucket.set_rate(rate)).is_some()
        });
        let mut restarted = Vec::new();
        for key in self.list_affected_records(&previous) {
            let record = &self.records[key];
            let owner = self.owners.get_public_key(record.owner);
            let pauses =
                [&previous, policy].map(|policy| policy.find_pause(record.id, owner).is_some());
            let has_new_hold = || {
                let [old, new] = [&previous, policy].map(|policy| HoldRules::new(policy, owner));
                old.runaway_count < new.runaway_count
                    || (new.is_unadmitted && !old.is_unadmitted)
                    || (new.is_at_process_limit && !old.is_at_process_limit)
            };
            // A paused process's deliveries could take seconds to drain. Those under a new hold may never
            // get a second attestation, now that the other members have stopped too.
            if record.unconfirmed_bytes > 0 && (pauses == [false, true] || has_new_hold()) {
                restarted.push(key);
                continue;
            }
            // The record keeps its timer during a pause, for the cursor.
            match pauses {
                [false, true] => self.outbox.timers.suspend_timer(record.timer),
                [true, false] => self.outbox.timers.replace_timer(&mut None, record.timer),
                _ => {}
            }
            let record = &self.records[key];
            if matches!(record.activity, Activity::Held(hold) if !self.is_in_force(record, hold)) {
                self.release_process(key);
            }
        }
        self.restart_processes(&restarted);
    }

    /// Whether `entry` may be executed before it is the process's turn, as speculation does.
    pub(super) fn is_unrestricted(
        &self,
        now: Instant,
        record: &ProcessRecord,
        entry: &HashedEntry,
    ) -> bool {
        !self.may_hold()
            || !(self.is_paused(record)
                || self.has_output_rules(record)
                || self.list_quotas(now, record, entry).next().is_some())
    }

    pub(super) fn is_paused(&self, record: &ProcessRecord) -> bool {
        self.policy.has_restrictions()
            && self.policy.find_pause(record.id, self.owners.get_public_key(record.owner)).is_some()
    }

    pub(super) fn has_output_rules(&self, record: &ProcessRecord) -> bool {
        let owner =
            self.policy.has_restrictions().then(|| self.owners.get_public_key(record.owner));
        owner.flatten().is_some_and(|owner| self.policy.has_output_rules(&owner))
    }

    /// Whether a slice of `record` ends after one slot, so that its owner's bucket is checked before each.
    pub(super) fn has_byte_limit(&self, record: &ProcessRecord) -> bool {
        self.policy.has_restrictions()
            && HoldRules::new(&self.policy, self.owners.get_public_key(record.owner)).has_byte_limit
    }

    /// Holds the process if it may not execute its next entry now, and returns whether it did.
    pub(super) fn hold_if_restricted(&mut self, now: Instant, key: ProcessKey) -> bool {
        let Some(record) = self.records.get(key).filter(|_| self.may_hold()) else {
            return false;
        };
        if self.is_paused(record) {
            self.hold_process(key, Hold::Pause);
            return true;
        }
        // A process whose next entry waits in the log is examined again after its load.
        let entry = record.queue.front().filter(|entry| entry.slot == record.next_slot);
        let Some(entry) = entry else { return false };
        let (item, shard) = ((entry.timestamp, record.id, key), record.id.shard());
        for (owner, quota) in self.list_quotas(now, record, entry) {
            if !record.quota_releases[quota as usize]
                && let Some(queue) = self.quotas.0.get_mut(&(owner, shard, quota))
                && !(queue.waiting.is_empty() && queue.bucket.has_tokens(now))
            {
                queue.waiting.insert(item);
                self.hold_process(key, Hold::Quota(quota));
                return true;
            }
        }
        false
    }

    /// Returns the hold under which a worker's `executed` slots must be discarded.
    pub(super) fn find_output_hold(
        &self,
        record: &ProcessRecord,
        executed: &[(HashedEntry, Applied, u64)],
    ) -> Option<Hold> {
        if self.is_paused(record) {
            return Some(Hold::Pause);
        }
        let owner = self.owners.get_public_key(record.owner)?;
        let mut deliveries = executed.first()?.1.deliveries.iter();
        (self.has_output_rules(record)
            && record.next_slot > record.scheduled_slot
            && deliveries.any(|(_, delivery)| self.policy.is_output_held(&owner, &delivery.body)))
        .then_some(Hold::Output)
    }

    /// Holds the process if its owner's byte limit has run out while a worker executed its slot, and returns
    /// whether it did. Its next release pays for that slot, so no slot is discarded twice.
    pub(super) fn hold_if_overdrawn(
        &mut self,
        now: Instant,
        key: ProcessKey,
        executed: &[(HashedEntry, Applied, u64)],
    ) -> bool {
        let record = &self.records[key];
        let ([(entry, applied, _)], Some(owner)) =
            (executed, self.owners.get_public_key(record.owner))
        else {
            return false;
        };
        let queue = self.quotas.0.get_mut(&(owner, record.id.shard(), Quota::Bytes));
        let Some(queue) = queue.filter(|queue| {
            !queue.bucket.has_tokens(now + MAX_OVERDRAFT_TIME)
                && !queue.discarded_bytes.contains_key(&key)
        }) else {
            return false;
        };
        let mut usage = SliceUsage::default();
        usage.add_slot(entry, applied);
        let byte_count = usage.slots.iter().map(|slot| slot.byte_count).sum();
        if byte_count <= RELEASE_BYTES {
            return false;
        }
        queue.discarded_bytes.insert(key, byte_count);
        queue.waiting.insert((entry.timestamp, record.id, key));
        // The worker has taken the entry from the queue.
        self.records[key].queue.push_front(entry.clone());
        self.hold_process(key, Hold::Quota(Quota::Bytes));
        true
    }

    /// Parks a process that is in no queue and has no task. Most of its backlog then waits in the log.
    pub(super) fn hold_process(&mut self, key: ProcessKey, hold: Hold) {
        // After an early load there may be nothing to hold, and the record keeps its timer.
        if !self.records[key].has_backlog() {
            return self.schedule_process(key);
        }
        let is_within_share = self.is_within_queue_share(&self.records[key]);
        let record = &mut self.records[key];
        record.activity = Activity::Held(hold);
        self.held_count += 1;
        if !matches!(hold, Hold::Quota(_)) {
            record.quota_releases = QuotaReleases::default();
        }
        // Its timer would be resent until it runs again, which then registers the current one.
        self.outbox.timers.replace_timer(&mut record.timer, None);
        let kept_count = match hold {
            Hold::Quota(_) if is_within_share => MAX_HELD_ENTRIES,
            _ => 0,
        };
        record.tentative = Default::default();
        record.queue.truncate(kept_count);
        record.queue.shrink_to_fit();
        let byte_count = record.queue.iter().map(|entry| entry.message.estimate_size()).sum();
        self.owners.set_queued_bytes(record, byte_count);
    }

    /// Exempts the slots before `entry` from yielding as bulk traffic, if `entry` is neither that nor the
    /// owner's. The target of a flood would otherwise keep its other users waiting.
    pub(super) fn expedite_backlog(&mut self, key: ProcessKey, entry: &HashedEntry) {
        let record = &mut self.records[key];
        let owner =
            self.meters.has_bulk_traffic().then(|| self.owners.get_public_key(record.owner));
        let Some(owner) = owner.flatten() else { return };
        let is_own = match &entry.message {
            Message::Client(message) => message.sender == owner,
            message => message.source() == Some(record.id),
        };
        if !is_own && !self.meters.is_bulk(owner, entry) {
            record.expedited_slot = entry.slot;
        }
    }

    /// Releases the processes whose quota has tokens again.
    pub fn release_due_processes(&mut self, now: Instant) {
        let mut released = indexmap::IndexSet::<_, foldhash::fast::RandomState>::default();
        self.quotas.0.retain(|(owner, _, quota), queue| {
            let QuotaQueue { bucket, waiting, discarded_bytes, is_blocked } = queue;
            *is_blocked = *quota == Quota::Bulk
                && self.owners.get_unconfirmed_bytes(owner) > MAX_BULK_UNCONFIRMED_BYTES;
            while !*is_blocked
                && bucket.has_tokens(now)
                && let Some((_, _, key)) = waiting.pop_first()
            {
                // A process that was expedited has left this item behind, and may have added another.
                let activity = self.records.get(key).map(|record| record.activity);
                if activity == Some(Activity::Held(Hold::Quota(*quota))) && released.insert(key) {
                    bucket.take_tokens(
                        now,
                        discarded_bytes.get(&key).map_or(RELEASE_BYTES, |size| *size),
                    );
                    self.records[key].quota_releases[*quota as usize] = true;
                }
            }
            !(waiting.is_empty() && bucket.is_full(now))
        });
        for key in released {
            self.release_process(key);
        }
    }

    /// Returns what the `releases` of the process `key` have paid for the slice that has just ended.
    pub(super) fn take_prepaid_bytes(
        &mut self,
        key: ProcessKey,
        (owner, shard): (PublicKey, ShardId),
        releases: QuotaReleases,
    ) -> PrepaidBytes {
        let mut prepaid = releases.map(|is_released| RELEASE_BYTES * u64::from(is_released));
        if let Some(queue) = self.quotas.0.get_mut(&(owner, shard, Quota::Bytes))
            && let Some(byte_count) = queue.discarded_bytes.remove(&key)
            && releases[Quota::Bytes as usize]
        {
            prepaid[Quota::Bytes as usize] = byte_count;
        }
        prepaid
    }

    /// Charges the quotas of `owner` in `shard`.
    pub(super) fn charge_quotas(
        &mut self,
        now: Instant,
        (owner, shard): (PublicKey, ShardId),
        charges: Charges,
        prepaid: PrepaidBytes,
    ) {
        for (quota, byte_count) in [
            (Quota::Runaways, charges.runaway_bytes),
            (Quota::Bytes, charges.total_bytes),
            (Quota::Bulk, charges.bulk_bytes),
        ] {
            let prepaid_bytes = prepaid[quota as usize];
            if byte_count > prepaid_bytes
                && let Some(rate) = get_rate(&self.policy, owner, quota, self.shard_count)
            {
                let create_queue = || QuotaQueue::new(quota);
                let queue = self.quotas.0.entry((owner, shard, quota)).or_insert_with(create_queue);
                queue.bucket.set_rate(rate).take_tokens(now, byte_count - prepaid_bytes);
            }
        }
    }

    fn may_hold(&self) -> bool {
        self.policy.has_restrictions() || self.meters.has_bulk_traffic()
    }

    pub(super) fn release_process(&mut self, key: ProcessKey) {
        self.held_count -= 1;
        self.cursor_candidates.insert(key);
        self.schedule_process(key);
    }

    /// Iterates over the quotas that apply to `entry`, each with its owner.
    fn list_quotas(
        &self,
        now: Instant,
        record: &ProcessRecord,
        entry: &HashedEntry,
    ) -> impl Iterator<Item = (PublicKey, Quota)> + use<> {
        let quotas = self.owners.get_public_key(record.owner).map(|owner| {
            let rules = self.policy.find_owner(&owner);
            [
                (
                    Quota::Runaways,
                    rules.is_some_and(|rules| self.meters.is_runaway(owner, rules, entry)),
                ),
                (Quota::Bytes, rules.is_some_and(|rules| rules.limits.bytes_per_second.is_some())),
                (
                    Quota::Bulk,
                    entry.slot > record.expedited_slot
                        && self.meters.should_yield(now, owner, entry),
                ),
            ]
            .map(|(quota, applies)| applies.then_some((owner, quota)))
        });
        quotas.into_iter().flatten().flatten()
    }

    fn is_in_force(&self, record: &ProcessRecord, hold: Hold) -> bool {
        match hold {
            Hold::Pause => self.is_paused(record),
            // Only its execution shows which rule applies to the slot.
            Hold::Output => false,
            Hold::Quota(quota) => (self.owners.get_public_key(record.owner)).is_some_and(|owner| {
                get_rate(&self.policy, owner, quota, self.shard_count).is_some()
            }),
        }
    }

    /// Returns, in a repeatable order, the records whose rules may differ from those of `previous`.
    fn list_affected_records(&self, previous: &Policy) -> BTreeSet<ProcessKey> {
        let processes = previous.processes().chain(self.policy.processes());
        let mut keys: BTreeSet<_> =
            processes.filter_map(|(process, ..)| self.keys.get(&process).copied()).collect();
        let has_changed = |owner: PublicKey| {
            HoldRules::new(previous, Some(owner)) != HoldRules::new(&self.policy, Some(owner))
        };
        let owners = self.owners.list_owners().filter(|(owner, _)| has_changed(*owner));
        let owners: HashSet<_> = owners.map(|(_, key)| key).collect();
        if !owners.is_empty() {
            let records = self.records.iter().filter(|(_, record)| owners.contains(&record.owner));
            keys.extend(records.map(|(key, _)| key));
        }
        keys
    }
}
