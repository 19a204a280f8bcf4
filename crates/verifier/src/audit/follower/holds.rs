//! What a follower keeps to apply the [`DeliveryRule`] after evictions and restarts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Body, HashedBlock, Message, ProcessId, PublicKey, Registry, RegistryVersion, SECOND, Slot,
    Timestamp, policy::Policy,
};

use super::{Follower, Undelivered};
use crate::audit::{
    backlog::{Queue, Traffic},
    delivery_rule::{DeliveryRule, PendingOutput, build_rule_key},
    partition::{Side, get_partition_index},
    policy_history::PolicyHistory,
    unreleased::ProcessSlots,
};

/// A replaced policy is forgotten after this time.
const POLICY_RETENTION: u64 = 3_600 * SECOND;

/// The undelivered spawns or control messages of one process that every policy treats alike.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct RestrictedSlots {
    body: Body,
    /// At most the slot of the first.
    first_slot: Slot,
    last_slot: Slot,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Holds {
    /// The version of the last policy, and when this follower first saw it.
    policy_version: RegistryVersion,
    policy_time: Timestamp,
    traffic: Traffic,
    /// By source and [`build_rule_key`].
    restricted: BTreeMap<ProcessId, BTreeMap<Vec<u8>, RestrictedSlots>>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedHolds {
    holds: Holds,
    /// Those of the sources of the unmatched messages.
    owners: BTreeMap<ProcessId, Option<PublicKey>>,
    runaway_slots: Vec<(ProcessId, Slot)>,
    unreleased_slots: Vec<(ProcessId, ProcessSlots)>,
}

impl Follower {
    /// Records the policy of `registry`. The time before the first one that it knows counts as a hold.
    pub(super) fn observe_policy(&mut self, registry: &Registry, now: Timestamp) {
        let policy = registry.policy();
        if self.holds.policy_version != policy.version() {
            (self.holds.policy_version, self.holds.policy_time) = (policy.version(), now);
        }
        // A restore can lower the version.
        self.history.take_if(|history| history.get_current().version() > policy.version());
        let history = self.history.get_or_insert_with(|| {
            PolicyHistory::with_start_time(registry.clone(), self.holds.policy_time)
        });
        history.add_policy(now, policy.clone());
        history.remove_policies_before(now.saturating_sub(POLICY_RETENTION));
    }

    /// Takes what the partitions have accounted, up to the replayed `blocks`.
    pub(super) fn collect_holds(&mut self, blocks: &[HashedBlock]) {
        let Holds { traffic, restricted, .. } = &mut self.holds;
        for partition in self.partitions.iter_mut().map(|cached| &mut cached.partition) {
            traffic.merge_traffic(std::mem::take(&mut partition.traffic));
            for (message_id, body) in std::mem::take(&mut partition.restricted_bodies) {
                let Some(sent) = partition.unmatched.get(&message_id) else { continue };
                let (first_slot, last_slot) = (sent.source_slot, sent.source_slot);
                let slots = (restricted.entry(sent.source).or_default())
                    .entry(build_rule_key(&body))
                    .or_insert(RestrictedSlots { body, first_slot, last_slot });
                slots.first_slot = slots.first_slot.min(first_slot);
                slots.last_slot = slots.last_slot.max(last_slot);
            }
        }
        let blocks = if restricted.is_empty() { &[] } else { blocks };
        let mut released_slots = BTreeMap::<_, Slot>::new();
        for entry in blocks.iter().flat_map(|block| block.entries()) {
            if let Message::Delivery(delivery) = &entry.message
                && restricted.contains_key(&delivery.source)
            {
                let slot = released_slots.entry(delivery.source).or_default();
                *slot = delivery.source_slot.max(*slot);
            }
        }
        // A unit releases the slots of a process in order, and each as a whole.
        for (source, released_slot) in released_slots {
            let kinds = restricted.entry(source).or_default();
            kinds.retain(|_, slots| {
                slots.first_slot = slots.first_slot.max(released_slot.saturating_add(1));
                slots.last_slot > released_slot
            });
            if kinds.is_empty() {
                restricted.remove(&source);
            }
        }
    }

    pub(super) fn export_holds(&mut self) -> SavedHolds {
        self.collect_holds(&[]);
        let mut saved = SavedHolds { holds: self.holds.clone(), ..SavedHolds::default() };
        for partition in self.partitions.iter().map(|cached| &cached.partition) {
            for sent in partition.unmatched.values().filter(|message| message.side == Side::Sent) {
                saved.owners.insert(sent.source, partition.find_owner(sent.source));
            }
            saved.runaway_slots.extend(partition.runaway_slots.0.clone());
            saved.unreleased_slots.extend(partition.unreleased_slots.0.clone());
        }
        saved
    }

    pub(super) fn import_holds(&mut self, saved: SavedHolds) {
        let SavedHolds { holds, owners, runaway_slots, unreleased_slots } = saved;
        self.holds = holds;
        for (process, owner) in owners.into_iter().filter(|(_, owner)| owner.is_some()) {
            self.get_partition(process).partition.evicted_owners.insert(process, owner);
        }
        for (process, slot) in runaway_slots {
            self.get_partition(process).partition.runaway_slots.0.insert(process, slot);
        }
        for (process, slots) in unreleased_slots {
            self.get_partition(process).partition.unreleased_slots.0.insert(process, slots);
        }
    }

    pub(super) fn build_delivery_rule(
        &mut self,
        registry: &Registry,
        now: Timestamp,
    ) -> DeliveryRule {
        self.observe_policy(registry, now);
        self.collect_holds(&[]);
        let (read_time, traffic) = (self.get_progress().read_time, &mut self.holds.traffic);
        let history = self.history.clone().expect("a policy has been observed");
        let slots = self.partitions.iter().map(|cached| &cached.partition.unreleased_slots);
        let rule =
            DeliveryRule::new((now, history), traffic, slots, registry.parameters().shard_count);
        traffic.compact_intervals(&rule.backlogs, read_time);
        for cached in &mut self.partitions {
            let slots = &mut cached.partition.unreleased_slots;
            slots.retain_charges(|key| rule.backlogs.is_recent(key, read_time));
        }
        rule
    }

    fn list_queues(&self, policy: &Policy, item: &Undelivered) -> Vec<Queue> {
        let cached = &self.partitions[get_partition_index(item.source, self.partitions.len())];
        let runaway_slots = &cached.partition.runaway_slots;
        runaway_slots.list_queues(policy, (item.source, item.owner), item.source_slot).collect()
    }

    /// Whether nothing holds `item` now, and its source has had `timeout` to send it.
    pub(super) fn has_expired(
        &self,
        rule: &DeliveryRule,
        item: &Undelivered,
        timeout: u64,
    ) -> bool {
        let Undelivered { source: process, source_slot, owner, due_time, .. } = *item;
        let restricted = self.holds.restricted.get(&process).into_iter().flat_map(BTreeMap::values);
        let earlier = restricted.filter(|slots| slots.first_slot <= source_slot);
        let bodies = &Vec::from_iter(earlier.map(|slots| slots.body.clone()));
        let queues = &self.list_queues(rule.history.get_current(), item);
        rule.has_expired(&PendingOutput { process, owner, due_time, queues, bodies }, timeout)
    }

    /// Returns the further microseconds that `item` may wait behind a slot whose bytes the backlogs lack,
    /// because it was replayed before its owner got a limit or a throttle.
    pub(super) fn get_unaccounted_wait(
        &self,
        registry: &Registry,
        rule: &DeliveryRule,
        item: &Undelivered,
    ) -> u64 {
        let current = rule.history.get_current();
        let Some((owner, rules)) =
            item.owner.and_then(|owner| Some((owner, current.find_owner(&owner)?)))
        else {
            return 0;
        };
        let has_throttles = |policy: &Policy| {
            policy
                .find_owner(&owner)
                .is_some_and(|earlier| rules.runaways.is_subset(&earlier.runaways))
        };
        let limit = Queue::Limit(owner, item.source.shard());
        let lacks_limit = rules.limits.bytes_per_second.is_some()
            && !rule.backlogs.has_reached(limit, item.due_time);
        let lacks_throttle = !rules.runaways.is_empty()
            && !rule.history.find_policy(item.due_time).is_some_and(has_throttles);
        let throttle = Queue::Runaways(owner, item.source.shard());
        let queues = [lacks_limit.then_some(limit), lacks_throttle.then_some(throttle)];
        let shard_count = registry.parameters().shard_count;
        let get_duration = |queue: Queue| queue.get_max_slot_duration(current, shard_count);
        queues.into_iter().flatten().map(get_duration).max().unwrap_or(0)
    }
}
