//! Holds the processes that the policy pauses, throttles or limits.
//!
//! A held process is not executed, so its outbox and its timer stay in its log, and its cursor
//! obligation keeps them there across restarts.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use veract_machine::Instant;
use veract_protocol::{
    HashedEntry, ProcessId, PublicKey, ShardId, Timestamp,
    policy::{OwnerPolicy, Policy, THROTTLED_BYTES_PER_SECOND, TokenBucket},
};
use veract_vm::Applied;

use super::{
    Executor, ProcessKey,
    record::{Activity, ProcessRecord},
};

/// What a process pays for its release, in advance of what it sends. It bounds how many are released
/// before the first has run.
const RELEASE_BYTES: u64 = 256;
/// The queued entries that a process keeps while it waits for a quota.
const MAX_HELD_ENTRIES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quota {
    /// For the slots of throttled runaways.
    Runaways,
    /// The administrator's limit, for all slots.
    Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    Pause,
    /// The next slot spawns, and the owner may have no more processes.
    ProcessLimit,
    Quota(Quota),
}

/// One quota of one owner in one shard. Every member of the committee has the same.
#[derive(Default)]
struct QuotaQueue {
    bucket: TokenBucket,
    /// By the timestamp of the next entry, so that the members release the same processes and
    /// their attestations meet.
    waiting: BTreeSet<(Timestamp, ProcessId, ProcessKey)>,
}

#[derive(Default)]
pub struct QuotaQueues(BTreeMap<(PublicKey, ShardId, Quota), QuotaQueue>);

impl QuotaQueues {
    /// Returns when the next process is released.
    pub fn get_deadline(&self) -> Option<Instant> {
        let queues = self.0.values().filter(|queue| !queue.waiting.is_empty());
        queues.map(|queue| queue.bucket.get_ready_time()).min()
    }
}

/// Returns the bytes per second of `quota` in one of `shard_count` shards; `None` if it does not apply.
fn get_rate(policy: &OwnerPolicy, quota: Quota, shard_count: u16) -> Option<u64> {
    match quota {
        Quota::Runaways => (!policy.runaways.is_empty())
            .then(|| THROTTLED_BYTES_PER_SECOND / u64::from(shard_count)),
        Quota::Bytes => policy.get_shard_rate(),
    }
}

/// Returns everything in the policy of `owner` on which a hold depends.
fn summarize_rules(policy: &Policy, owner: PublicKey) -> [bool; 4] {
    policy.find_owner(&owner).map_or([false; 4], |rules| {
        [
            policy.find_owner_pause(owner).is_some(),
            rules.is_at_process_limit(),
            !rules.runaways.is_empty(),
            rules.limits.bytes_per_second.is_some(),
        ]
    })
}

impl Executor {
    /// Adopts `policy`: stops the processes that it pauses, and releases those that it no longer holds.
    pub fn apply_policy(&mut self, policy: &Policy) {
        if policy.version() == self.policy.version() {
            return;
        }
        let previous = std::mem::replace(&mut self.policy, policy.clone());
        self.meters.apply_policy(policy);
        let shard_count = self.shard_count;
        self.quotas.0.retain(|(owner, _, quota), queue| {
            let rate =
                policy.find_owner(owner).and_then(|rules| get_rate(rules, *quota, shard_count));
            rate.map(|rate| queue.bucket.set_rate(rate)).is_some()
        });
        let mut paused = Vec::new();
        for key in self.list_affected_records(&previous) {
            let record = &self.records[key];
            let was_paused =
                previous.find_pause(record.id, self.owners.get_public_key(record.owner)).is_some();
            // The record keeps its timer during a pause, for the cursor.
            let mut timer = record.timer;
            match (was_paused, self.is_paused(record)) {
                (false, true) => {
                    self.outbox.timers.replace_timer(&mut timer, None);
                    paused.push(key);
                }
                (true, false) => self.outbox.timers.replace_timer(&mut None, timer),
                _ => {}
            }
            let record = &self.records[key];
            if matches!(record.activity, Activity::Held(hold) if !self.is_in_force(record, hold)) {
                self.release_process(key);
            }
        }
        // Their unconfirmed deliveries could take seconds to drain.
        paused.retain(|key| self.records[*key].unconfirmed_bytes > 0);
        self.restart_processes(&paused);
    }

    /// Whether `entry` may be executed before it is the process's turn, as speculation does.
    pub(super) fn is_unrestricted(&self, record: &ProcessRecord, entry: &HashedEntry) -> bool {
        !self.policy.has_restrictions()
            || !(self.is_paused(record)
                || self.is_at_process_limit(record)
                || self.list_quotas(record, entry).next().is_some())
    }

    pub(super) fn is_paused(&self, record: &ProcessRecord) -> bool {
        self.policy.has_restrictions()
            && self.policy.find_pause(record.id, self.owners.get_public_key(record.owner)).is_some()
    }

    pub(super) fn is_at_process_limit(&self, record: &ProcessRecord) -> bool {
        self.find_rules(record).is_some_and(|(_, rules)| rules.is_at_process_limit())
    }

    /// Holds the process if it may not execute its next entry now, and returns whether it did.
    pub(super) fn hold_if_restricted(&mut self, now: Instant, key: ProcessKey) -> bool {
        let Some(record) = self.records.get(key).filter(|_| self.policy.has_restrictions()) else {
            return false;
        };
        if self.is_paused(record) {
            self.hold_process(key, Hold::Pause);
            return true;
        }
        // A process whose next entry waits in the log is examined again after its load.
        let entry = record.queue.front().filter(|entry| entry.slot == record.next_slot);
        let Some(entry) = entry.filter(|_| !record.is_released) else { return false };
        let (item, shard) = ((entry.timestamp, record.id, key), record.id.shard());
        for (owner, quota) in Vec::from_iter(self.list_quotas(record, entry)) {
            if let Some(queue) = self.quotas.0.get_mut(&(owner, shard, quota))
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
        executed: &[(HashedEntry, Applied)],
    ) -> Option<Hold> {
        let has_spawn = |(_, applied): &(HashedEntry, Applied)| {
            applied.deliveries.iter().any(|(_, delivery)| delivery.body.spawn().is_some())
        };
        if self.is_paused(record) {
            return Some(Hold::Pause);
        }
        (self.is_at_process_limit(record) && executed.first().is_some_and(has_spawn))
            .then_some(Hold::ProcessLimit)
    }

    /// Parks a process that is in no queue and has no task. Most of its backlog then waits in the log.
    pub(super) fn hold_process(&mut self, key: ProcessKey, hold: Hold) {
        let is_within_share = self.is_within_queue_share(&self.records[key]);
        let record = &mut self.records[key];
        record.activity = Activity::Held(hold);
        self.held_count += 1;
        // Its timer would be resent until it runs again, which then registers the current one.
        self.outbox.timers.replace_timer(&mut record.timer, None);
        let kept_count = match hold {
            Hold::Quota(_) if is_within_share => MAX_HELD_ENTRIES,
            _ => 0,
        };
        record.queue.truncate(kept_count);
        record.queue.shrink_to_fit();
        let byte_count = record.queue.iter().map(|entry| entry.message.estimate_size()).sum();
        self.owners.set_queued_bytes(record, byte_count);
    }

    /// Releases the processes whose quota has tokens again.
    pub fn release_due_processes(&mut self, now: Instant) {
        let mut released = Vec::new();
        self.quotas.0.retain(|_, QuotaQueue { bucket, waiting }| {
            while bucket.has_tokens(now)
                && let Some((_, _, key)) = waiting.pop_first()
            {
                if self.records.contains_key(key) {
                    bucket.take_tokens(now, RELEASE_BYTES);
                    released.push(key);
                }
            }
            !bucket.is_full(now)
        });
        for key in released {
            self.records[key].is_released = true;
            self.release_process(key);
        }
    }

    /// Charges a slice of the process `key` that sent `total_bytes`, and `runaway_bytes` in runaways.
    pub(super) fn charge_quotas(
        &mut self,
        now: Instant,
        key: ProcessKey,
        total_bytes: u64,
        runaway_bytes: u64,
    ) {
        let prepaid_bytes = RELEASE_BYTES * u64::from(self.records[key].is_released);
        self.records[key].is_released = false;
        let record = &self.records[key];
        for (quota, byte_count) in [(Quota::Runaways, runaway_bytes), (Quota::Bytes, total_bytes)] {
            if byte_count > prepaid_bytes
                && let Some((owner, rules)) = self.find_rules(record)
                && let Some(rate) = get_rate(rules, quota, self.shard_count)
            {
                let queue = self.quotas.0.entry((owner, record.id.shard(), quota)).or_default();
                queue.bucket.set_rate(rate).take_tokens(now, byte_count - prepaid_bytes);
            }
        }
    }

    fn release_process(&mut self, key: ProcessKey) {
        self.held_count -= 1;
        self.cursor_candidates.insert(key);
        self.schedule_process(key);
    }

    fn find_rules(&self, record: &ProcessRecord) -> Option<(PublicKey, &OwnerPolicy)> {
        let owner =
            self.policy.has_restrictions().then(|| self.owners.get_public_key(record.owner))??;
        Some((owner, self.policy.find_owner(&owner)?))
    }

    /// Iterates over the quotas that apply to `entry`, each with its owner.
    fn list_quotas(
        &self,
        record: &ProcessRecord,
        entry: &HashedEntry,
    ) -> impl Iterator<Item = (PublicKey, Quota)> + use<> {
        let quotas = self.find_rules(record).map(|(owner, rules)| {
            let is_runaway = self.meters.is_runaway(rules, entry);
            let runaways = is_runaway.then_some((owner, Quota::Runaways));
            [runaways, rules.get_shard_rate().map(|_| (owner, Quota::Bytes))]
        });
        quotas.into_iter().flatten().flatten()
    }

    fn is_in_force(&self, record: &ProcessRecord, hold: Hold) -> bool {
        match hold {
            Hold::Pause => self.is_paused(record),
            Hold::ProcessLimit => self.is_at_process_limit(record),
            Hold::Quota(quota) => self
                .find_rules(record)
                .is_some_and(|(_, rules)| get_rate(rules, quota, self.shard_count).is_some()),
        }
    }

    /// Returns, in a repeatable order, the records whose rules may differ from those of `previous`.
    fn list_affected_records(&self, previous: &Policy) -> BTreeSet<ProcessKey> {
        let processes = previous.processes().chain(self.policy.processes());
        let mut keys: BTreeSet<_> =
            processes.filter_map(|(process, ..)| self.keys.get(&process).copied()).collect();
        let has_changed = |owner: PublicKey| {
            summarize_rules(previous, owner) != summarize_rules(&self.policy, owner)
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
