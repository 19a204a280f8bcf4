//! Asks the committees for what no log holds: results, which may be false or hide an outbox.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use veract_protocol::{
    Attestable, ExecutionResult, Hash, LaneId, MessageId, NodeId, ProcessId, Registry, SECOND,
    Slot, Timestamp,
};

use super::{
    Follower,
    cache::{CachedPartition, Sample},
    store::{MESSAGE_TAG, StoreError, TIMER_TAG, Undelivered, build_message_key, decode_value},
    suspects::Suspect,
};
use crate::{
    AuditOptions, Cosigned, Verifier,
    audit::{
        delivery_rule::DeliveryRule,
        gaps::Gaps,
        partition::{Partition, Side, Unmatched, get_partition_index},
    },
    parallel::map_parallel,
};

/// The overdue messages and timers that one probe takes from the memory, and from each table.
const MAX_OVERDUE_COUNT: usize = 16_384;
/// The saved messages that one probe takes of a source whose messages are held. A rule holds only its latest.
const MAX_HELD_COUNT_PER_SOURCE: usize = 64;
/// A unit may have to replay an older slot.
const MAX_SAMPLE_AGE: u64 = 3 * SECOND;
/// Until the first conviction, a late message is likely to wait for a failover, which a repair would only load.
const REPAIR_AGE: u64 = 5 * SECOND;
/// From this age on, storage is asked whether an overdue message has a slot after all.
const LOOKUP_AGE: u64 = 10 * SECOND;
/// Each such slot costs a request for its proof.
const MAX_PROVED_SLOT_COUNT: usize = 256;
/// A probe requests no further proof after this time, because a poll that fails waits for it.
const MAX_PROVING_TIME: Duration = Duration::from_secs(2);
/// A lane that has been read to less than this before now lags. Its unread blocks may hold any delivery.
const MAX_LANE_LAG: u64 = 10 * SECOND;
/// The overdue slots of one source whose outboxes one probe compares, and those of all sources.
const MAX_SLOTS_PER_SOURCE: usize = 4;
const MAX_OUTBOX_COUNT: usize = 256;
/// A unit answers only what it has cached, or else replays a few processes.
const MAX_OUTBOX_REQUESTS: usize = 3;
/// A silent unit occupies one until its timeout.
const REQUEST_THREADS_PER_CORE: usize = 4;

pub struct Probe {
    time: Timestamp,
    samples: Vec<Sample>,
    /// In ascending order. Their sources are not paused.
    overdue: Vec<Undelivered>,
    /// Those of `overdue` that a rule or their owner's backlog may still hold.
    held: BTreeSet<Undelivered>,
    /// Those that nothing had held for the delivery timeout by the time to which their lane has been read.
    expired: BTreeSet<Undelivered>,
    lagging_lanes: BTreeSet<LaneId>,
    gaps: Gaps,
}

#[derive(Default)]
pub struct ProbeOutcome {
    time: Timestamp,
    false_results: Vec<Suspect>,
    /// Messages that had their slot before their source sent them, and what lost blocks may have delivered.
    delivered: Vec<Undelivered>,
    /// The slots whose overdue message or timer needs a repair, in ascending order.
    pub overdue_slots: Vec<(ProcessId, Slot)>,
    /// Those of the overdue messages and timers that nothing has held for the delivery timeout. In a lane that
    /// lags, they are only the first of each source, if storage still lacks it.
    pub missing: Vec<Undelivered>,
    /// The overdue messages and timers that neither a rule nor a backlog may hold.
    pub overdue_count: usize,
    pub compared_count: u64,
}

enum Expectation {
    Leaf(Hash),
    Outbox(Vec<(ProcessId, MessageId)>),
}

type Expectations = BTreeMap<(ProcessId, Slot), Expectation>;

impl Expectation {
    fn is_met(&self, result: &ExecutionResult) -> bool {
        match self {
            Self::Leaf(leaf) => *leaf == result.compute_leaf(),
            Self::Outbox(messages) => messages.iter().all(|sent| result.outbox.contains(sent)),
        }
    }
}

impl CachedPartition {
    pub fn describe_message(&self, message_id: MessageId, sent: &Unmatched) -> Undelivered {
        Undelivered {
            source: sent.source,
            source_slot: sent.source_slot,
            message: Some((sent.target, message_id)),
            due_time: sent.timestamp,
            owner: self.partition.find_owner(sent.source),
        }
    }
}

fn is_paused(registry: &Registry, Undelivered { source, owner, .. }: &Undelivered) -> bool {
    registry.policy().is_paused(*source, *owner)
}

impl Follower {
    /// Takes the sample of the slots since the last call, and lists the overdue messages and timers.
    pub fn plan_probe(&mut self, registry: &Registry, now: Timestamp) -> Result<Probe, StoreError> {
        let mut samples =
            Vec::from_iter(self.partitions.iter_mut().flat_map(CachedPartition::take_samples));
        samples
            .retain(|sample| sample.timestamp + MAX_SAMPLE_AGE > now && sample.leaf != Hash::ZERO);
        let rule = self.build_delivery_rule(registry, now);
        let mut overdue = self.scan_saved_messages(registry, &rule)?;
        let is_overdue =
            |item: &Undelivered| self.position.is_overdue(registry, item.target(), item.due_time);
        overdue.retain(is_overdue);
        let resident = self.partitions.iter().flat_map(|cached| {
            let messages = (cached.partition.unmatched.iter())
                .filter(|(_, message)| message.side == Side::Sent)
                .filter(|(_, sent)| self.position.is_overdue(registry, sent.target, sent.timestamp))
                .map(|(message_id, sent)| cached.describe_message(*message_id, sent));
            messages.chain(cached.timers.values().copied().filter(is_overdue))
        });
        // The backlog of a throttled owner must not take the share of the others.
        let mut counts = [0; 2];
        for item in resident.filter(|item| !is_paused(registry, item)) {
            let count = &mut counts[usize::from(self.has_expired(&rule, &item, 0))];
            *count += 1;
            overdue.extend((*count <= MAX_OVERDUE_COUNT).then_some(item));
        }
        let mut next_key = vec![TIMER_TAG];
        let is_evicted = |timer: &Undelivered| {
            let cached = &self.partitions[get_partition_index(timer.source, self.partitions.len())];
            !cached.residents.contains_key(&timer.source)
        };
        let mut row_count = 0;
        self.store.scan_rows(&self.next_timer_key, &mut |key, value| {
            let timer = (key[0] == TIMER_TAG).then(|| decode_value::<Undelivered>(value).ok());
            let Some(timer) = timer.flatten().filter(|timer| timer.due_time < now) else {
                return false;
            };
            let is_listed =
                is_evicted(&timer) && is_overdue(&timer) && !is_paused(registry, &timer);
            overdue.extend(is_listed.then_some(timer));
            row_count += 1;
            if row_count == MAX_OVERDUE_COUNT {
                next_key = key.to_vec();
            }
            row_count < MAX_OVERDUE_COUNT
        })?;
        self.next_timer_key = next_key;
        // A row of an earlier release lacks the owner if its source's state was not resident.
        let store = self.store.clone();
        for item in overdue.iter_mut().filter(|item| item.owner.is_none()) {
            item.owner = self.get_partition(item.source).load_owner(&*store, item.source)?;
        }
        overdue.retain(|item| !is_paused(registry, item));
        // The timer of a state that is behind may have fired.
        overdue.retain(|item| {
            let cached = &self.partitions[get_partition_index(item.source, self.partitions.len())];
            item.message.is_some() || !cached.backlogs.contains_key(&item.source)
        });
        let lanes = self.position.lanes.iter();
        let lanes = lanes.filter(|(_, position)| position.audited_time + MAX_LANE_LAG < now);
        let lagging_lanes = BTreeSet::from_iter(lanes.map(|(lane, _)| *lane));
        // Most late messages of the past have arrived, and their lookups and repairs would read old blocks.
        let delivery_timeout = AuditOptions::new(now).delivery_timeout;
        overdue.retain(|item| {
            !lagging_lanes.contains(&registry.get_lane(item.target().shard()))
                || item.due_time + delivery_timeout
                    <= self.position.get_audited_time(registry, item.target())
        });
        overdue.sort_unstable();
        overdue.dedup();
        let held =
            overdue.iter().filter(|item| !self.has_expired(&rule, item, 0)).copied().collect();
        let mut expired = BTreeSet::new();
        for items in overdue.chunk_by(|left, right| left.source == right.source) {
            // The later slots of a source wait behind one that the backlogs lack.
            let timeout = delivery_timeout + self.get_unaccounted_wait(registry, &rule, &items[0]);
            expired.extend(items.iter().filter(|item| {
                let lanes =
                    [item.target(), item.source].map(|process| registry.get_lane(process.shard()));
                let outages =
                    lanes.map(|lane| self.outages.measure_outage(lane, (item.due_time, now)));
                let lag = match lagging_lanes.contains(&lanes[0]) {
                    true => now - self.position.get_audited_time(registry, item.target()),
                    false => 0,
                };
                self.has_expired(&rule, item, timeout + lag.max(outages[0]).max(outages[1]))
            }));
        }
        Ok(Probe {
            time: now,
            samples,
            overdue,
            held,
            expired,
            lagging_lanes,
            gaps: self.get_gaps().clone(),
        })
    }

    /// Continues the cyclic scan of the messages that have left the memory.
    fn scan_saved_messages(
        &mut self,
        registry: &Registry,
        rule: &DeliveryRule,
    ) -> Result<Vec<Undelivered>, StoreError> {
        let (mut overdue, mut row_count) = (Vec::new(), 0);
        let mut next_key = Some(std::mem::replace(&mut self.next_message_key, vec![MESSAGE_TAG]));
        while let Some(first_key) = next_key.take() {
            if row_count >= MAX_OVERDUE_COUNT {
                self.next_message_key = first_key;
                break;
            }
            let (mut source, mut source_count) = (None, 0);
            self.store.scan_rows(&first_key, &mut |key, value| {
                let message =
                    (key[0] == MESSAGE_TAG).then(|| decode_value::<Undelivered>(value).ok());
                let Some(message) = message.flatten() else { return false };
                row_count += 1;
                let is_same_source = source.replace(message.source) == Some(message.source);
                source_count = if is_same_source { source_count + 1 } else { 1 };
                if is_paused(registry, &message)
                    || source_count > MAX_HELD_COUNT_PER_SOURCE
                        && !self.has_expired(rule, &message, 0)
                {
                    next_key =
                        Some(build_message_key(message.source, Slot::MAX, MessageId([0; 32])));
                } else {
                    overdue.extend((!self.delivered_keys.contains(key)).then_some(message));
                    next_key = (row_count >= MAX_OVERDUE_COUNT).then(|| [key, &[0]].concat());
                }
                next_key.is_none()
            })?;
        }
        Ok(overdue)
    }

    pub fn apply_probe(&mut self, outcome: &mut ProbeOutcome) {
        outcome.false_results.drain(..).for_each(|suspect| self.suspects.insert_suspect(suspect));
        self.confirmations
            .extend(outcome.delivered.drain(..).map(|message| (outcome.time, message)));
    }

    /// Forgets the messages that a probe has found, once their slots cannot be ahead in their lanes.
    pub(super) fn apply_confirmations(&mut self, registry: &Registry) {
        let is_passed = |(time, message): &mut (Timestamp, Undelivered)| {
            self.position.is_overdue(registry, message.target(), *time)
        };
        for (_, message) in Vec::from_iter(self.confirmations.extract_if(.., is_passed)) {
            let cached = self.get_partition(message.source);
            cached.send_windows.record_delivery(message.source, message.source_slot);
            if cached.timers.get(&message.source) == Some(&message) {
                cached.timers.remove(&message.source);
            }
            let unmatched = &mut cached.partition.unmatched;
            if message.message.is_none_or(|(_, message_id)| unmatched.remove(&message_id).is_none())
            {
                self.delivered_keys.insert(message.build_key());
            }
        }
    }
}

impl Verifier<'_> {
    /// A unit that gives no valid answer has signed nothing false, so this never fails.
    pub fn run_probe(
        &self,
        Probe { time, samples, mut overdue, held, expired, lagging_lanes, gaps }: Probe,
    ) -> ProbeOutcome {
        let (mut delivered, registry) = (self.take_lost(&mut overdue, &gaps), self.get_registry());
        delivered.extend(self.take_delivered(&mut overdue, time));
        let has_disputes = registry.has_disputes();
        let repairs = overdue.iter().filter(|item| {
            has_disputes || item.due_time + REPAIR_AGE <= time && !held.contains(item)
        });
        let mut overdue_slots = Vec::from_iter(repairs.map(|item| (item.source, item.source_slot)));
        overdue_slots.dedup();
        let leaves = samples
            .iter()
            .map(|sample| ((sample.process, sample.slot), Expectation::Leaf(sample.leaf)));
        let held = Vec::from_iter(overdue.extract_if(.., |item| held.contains(item)));
        let expectations = [
            (leaves.collect(), 1),
            (select_outboxes(&overdue, time), MAX_OUTBOX_REQUESTS),
            (select_outboxes(&held, time), 1),
        ];
        let mut tasks = Vec::new();
        for (expectations, request_count) in &expectations {
            let mut requests = BTreeMap::<(NodeId, LaneId), Vec<_>>::new();
            for &(process, slot) in Expectations::keys(expectations) {
                let lane = registry.get_lane(process.shard());
                for unit in registry.get_committee(process.shard()) {
                    requests.entry((*unit, lane)).or_default().push((process, slot));
                }
            }
            tasks.extend(
                requests
                    .into_iter()
                    .map(|((unit, _), slots)| (unit, slots, expectations, *request_count)),
            );
        }
        let thread_count =
            if self.thread_count == 1 { 1 } else { self.thread_count * REQUEST_THREADS_PER_CORE };
        let findings =
            map_parallel(thread_count, tasks.into_iter(), |(unit, slots, expectations, count)| {
                self.compare_results(unit, slots, expectations, count)
            });
        let overdue_count = overdue.len();
        overdue.retain(|item| expired.contains(item));
        let is_lagging = |item: &mut Undelivered| {
            lagging_lanes.contains(&registry.get_lane(item.target().shard()))
        };
        let unread = Vec::from_iter(overdue.extract_if(.., is_lagging));
        overdue.extend(self.confirm_missing(unread));
        ProbeOutcome {
            time,
            overdue_count,
            compared_count: findings.iter().map(|(count, _)| count).sum(),
            false_results: findings.into_iter().filter_map(|(_, suspect)| suspect).collect(),
            delivered,
            overdue_slots,
            missing: overdue,
        }
    }

    /// Returns the first of `items` of each source, if storage states that it still has no slot.
    fn confirm_missing(&self, mut items: Vec<Undelivered>) -> Vec<Undelivered> {
        items.dedup_by_key(|item| item.source);
        items.truncate(MAX_PROVED_SLOT_COUNT);
        let deadline = Instant::now() + MAX_PROVING_TIME;
        let is_missing =
            |Undelivered { source, source_slot, message, .. }: Undelivered| match message {
                Some((target, message_id)) => {
                    matches!(self.find_message(message_id, Some(target)), Ok(None))
                }
                None => Partition::read_head(self, source, source_slot + 1)
                    .is_ok_and(|(slot, _)| slot <= source_slot),
            };
        let confirm_item = |item| (Instant::now() < deadline && is_missing(item)).then_some(item);
        map_parallel(self.thread_count, items.into_iter(), confirm_item)
            .into_iter()
            .flatten()
            .collect()
    }

    /// Removes and returns the messages that may have a slot in `gaps`, and the timers of processes that have one.
    fn take_lost(&self, overdue: &mut Vec<Undelivered>, gaps: &Gaps) -> Vec<Undelivered> {
        let (registry, deadline) = (self.get_registry(), Instant::now() + MAX_PROVING_TIME);
        let mut lost = Vec::new();
        overdue.retain(|item| {
            let is_lost = match item.message {
                Some((target, _)) => Some(gaps.may_hide_slot(&registry, target, item.due_time)),
                None if !gaps.may_hide_slot(&registry, item.source, 0) => Some(false),
                None if Instant::now() >= deadline => None,
                None => self.is_slot_lost(item.source, item.source_slot + 1).ok(),
            };
            lost.extend((is_lost == Some(true)).then_some(*item));
            is_lost == Some(false)
        });
        lost
    }

    /// Removes and returns the old messages that have a certified slot.
    fn take_delivered(&self, overdue: &mut Vec<Undelivered>, now: Timestamp) -> Vec<Undelivered> {
        let old = overdue.iter().filter(|item| item.due_time + LOOKUP_AGE <= now);
        let messages = Vec::from_iter(old.filter_map(|item| item.message));
        let slots = self.source.find_slots(&messages).unwrap_or_default();
        let found = messages.into_iter().zip(slots).filter(|(_, slot)| slot.is_some());
        // Nothing lists a forgotten message again, so one replica's answer does not suffice.
        let deadline = Instant::now() + MAX_PROVING_TIME;
        let prove_slot = |((target, message_id), _)| {
            (Instant::now() < deadline).then_some(())?;
            self.find_message(message_id, Some(target)).ok()?.map(|_| (target, message_id))
        };
        let found = Vec::from_iter(found.take(MAX_PROVED_SLOT_COUNT));
        let found = map_parallel(self.thread_count, found.into_iter(), prove_slot);
        let found = BTreeSet::from_iter(found.into_iter().flatten());
        overdue
            .extract_if(.., |item| item.message.is_some_and(|message| found.contains(&message)))
            .collect()
    }

    /// Returns the number of results that `unit` has signed, and the first false one.
    fn compare_results(
        &self,
        unit: NodeId,
        mut slots: Vec<(ProcessId, Slot)>,
        expectations: &Expectations,
        request_count: usize,
    ) -> (u64, Option<Suspect>) {
        let mut compared_count = 0;
        for _ in 0..request_count {
            let Ok(batch) = self.source.read_lane_results(unit, &slots) else { break };
            if batch.signer != unit || batch.verify(&self.get_registry()).is_err() {
                break;
            }
            compared_count += batch.batch.items.len() as u64;
            let is_false = |result: &ExecutionResult| {
                expectations
                    .get(&(result.process, result.slot))
                    .is_some_and(|found| !found.is_met(result))
            };
            if let Some(result) = Cosigned::from_batch(&batch, is_false) {
                return (compared_count, Some(Suspect::Result(result)));
            }
            slots.retain(|key| {
                batch.batch.values().all(|result| (result.process, result.slot) != *key)
            });
            if slots.is_empty() {
                break;
            }
        }
        (compared_count, None)
    }
}

/// Selects the first slots of some sources. `seed` varies the sources from probe to probe.
fn select_outboxes(overdue: &[Undelivered], seed: u64) -> Expectations {
    let mut sources = Vec::from_iter(overdue.chunk_by(|left, right| left.source == right.source));
    let offset = seed as usize % sources.len().max(1);
    sources.rotate_left(offset);
    let slots = sources.into_iter().flat_map(|items| {
        items
            .chunk_by(|left, right| left.source_slot == right.source_slot)
            .take(MAX_SLOTS_PER_SOURCE)
    });
    let build_expectation = |items: &[Undelivered]| {
        let messages = Vec::from_iter(items.iter().filter_map(|item| item.message));
        let key = (items[0].source, items[0].source_slot);
        (!messages.is_empty()).then_some((key, Expectation::Outbox(messages)))
    };
    slots.filter_map(build_expectation).take(MAX_OUTBOX_COUNT).collect()
}
