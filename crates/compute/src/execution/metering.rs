//! Measures what each owner sends in large cascades, and reports it to the control lane's leader.
//!
//! A cascade may span every shard, so only that leader can tell that it has passed its limit.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use veract_machine::{Address, Instant};
use veract_protocol::{
    CascadeId, HashedEntry, LaneId, Message, PublicKey, Result, SECOND, ShardId,
    limits::MAX_BATCH_ITEMS,
    policy::{ContentionMeter, Meter, MeterReading, OwnerPolicy, Policy, Runaway, TokenBucket},
    wire::{Packet, Request, Response},
};
use veract_vm::Applied;

use super::{ExecutionEvent, Executor, ProcessKey};
use crate::{
    delivery::estimate_delivery_size,
    role::list_served_shards,
    storage::{self, unpack_response},
    tasks::Io,
};

/// A smaller message is counted as this size with a probability in proportion to its own. Most small
/// cascades thus never get a meter, and all members choose the same messages, by their ids.
const SAMPLE_BYTES: u64 = 4_096;
/// What a spawn costs a throttled owner besides its message, since nodes keep each process in memory.
const THROTTLED_SPAWN_BYTES: u64 = 4_096;
const SWEEP_INTERVAL: u64 = 10 * SECOND;
/// Each sweep forgets one in this many bytes of timer traffic, so its meter shows about 320 s.
const TIMER_DECAY_DIVISOR: u64 = 32;
/// A meter that is large enough to be reported is dropped after this many sweeps without a change.
const MAX_IDLE_SWEEPS: u8 = 60;
/// The meters that are too small to be reported hold at most one in this many bytes of the limit.
const UNREPORTED_SHARE_DIVISOR: u64 = 8;
/// A cascade, or an owner's timers, that have sent this much in one shard are bulk traffic there.
const MIN_BULK_BYTES: u64 = 2 << 20;
const MAX_REPORTS_PER_SECOND: u64 = 8;
/// Unchanged readings are repeated, for a lost packet or a new leader.
const REPEAT_INTERVAL: u64 = 3 * SECOND;

/// What one slot adds to the meters.
pub struct SlotUsage {
    cascade: CascadeId,
    is_timer: bool,
    is_spawn: bool,
    /// The size of the outbox, and of the entry if it is a timer, for which no sender has paid.
    byte_count: u64,
    sampled_bytes: u64,
    spawn_count: u64,
}

#[derive(Default)]
pub struct SliceUsage {
    slot_count: u64,
    /// The slots that send, spawn or are timers.
    slots: SmallVec<[SlotUsage; 2]>,
}

/// The bytes that one slice adds to each of its owner's quotas.
#[derive(Default)]
pub struct Charges {
    pub total_bytes: u64,
    pub runaway_bytes: u64,
    pub bulk_bytes: u64,
}

impl SliceUsage {
    pub fn add_slot(&mut self, entry: &HashedEntry, applied: &Applied) {
        let is_timer = matches!(entry.message, Message::Timer(_));
        let mut usage = SlotUsage {
            cascade: applied.result.cascade,
            is_timer,
            is_spawn: entry.message.spawn().is_some(),
            byte_count: if is_timer { entry.message.estimate_size() as u64 } else { 0 },
            sampled_bytes: 0,
            spawn_count: 0,
        };
        for (message_id, delivery) in &applied.deliveries {
            let size = estimate_delivery_size(delivery) as u64;
            let sample = u64::from(u16::from_le_bytes([message_id.0[0], message_id.0[1]]));
            usage.byte_count += size;
            usage.sampled_bytes += size.max(SAMPLE_BYTES) * u64::from(sample % SAMPLE_BYTES < size);
            usage.spawn_count += u64::from(delivery.body.spawn().is_some());
        }
        self.slot_count += 1;
        if usage.byte_count > 0 || usage.is_spawn {
            self.slots.push(usage);
        }
    }
}

type MeterKey = (PublicKey, Runaway, ShardId);

#[derive(Default)]
struct SentBytes {
    byte_count: u64,
    idle_sweep_count: u8,
}

#[derive(Default)]
pub struct Meters {
    sent: HashMap<MeterKey, SentBytes>,
    /// The keys of `sent` that are large enough to be reported.
    reported: BTreeSet<MeterKey>,
    /// The keys of `sent` that are bulk traffic and active.
    bulk: BTreeSet<MeterKey>,
    /// Counts the slots that are not bulk traffic.
    contention: ContentionMeter,
    /// The cascades that a timer of this lane started, and that were active in this sweep interval
    /// and in the one before.
    timer_cascades: [HashSet<CascadeId>; 2],
    /// The owners whose processes are counted.
    counted_owners: BTreeSet<PublicKey>,
    next_sweep: Instant,
    has_news: bool,
    is_reporting: bool,
    next_repeat: Instant,
    report_budget: TokenBucket,
}

impl Meters {
    pub fn apply_policy(&mut self, policy: &Policy) {
        let counted = policy.owners().filter(|(_, rules)| rules.needs_process_count());
        self.counted_owners = counted.map(|(owner, _)| *owner).collect();
        self.has_news |= !(self.counted_owners.is_empty() && self.reported.is_empty());
        // A runaway whose throttle is lifted starts again from zero.
        self.sent.retain(|(owner, runaway, _), _| {
            policy.find_owner(owner).is_none_or(|rules| !rules.runaways.contains(runaway))
        });
        self.reported.retain(|key| self.sent.contains_key(key));
        self.bulk.retain(|key| self.sent.contains_key(key));
    }

    pub fn has_bulk_traffic(&self) -> bool {
        !self.bulk.is_empty()
    }

    /// Whether `entry` of a process of `owner` is bulk traffic for which other owners contend.
    pub fn should_yield(&self, now: Instant, owner: PublicKey, entry: &HashedEntry) -> bool {
        let runaway = match self.classify_entry(entry) {
            (_, true) => Runaway::Timers,
            (cascade, false) => Runaway::Cascade(cascade),
        };
        self.bulk.contains(&(owner, runaway, entry.process().shard()))
            && self.contention.is_contended(now, &owner)
    }

    /// Whether `entry` belongs to a runaway that `rules` throttle.
    pub fn is_runaway(&self, rules: &OwnerPolicy, entry: &HashedEntry) -> bool {
        let (cascade, is_from_timer) = self.classify_entry(entry);
        is_throttled(rules, cascade, is_from_timer)
    }

    pub fn finish_report(&mut self) {
        self.is_reporting = false;
    }

    /// Returns when the next report is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        let has_readings = !(self.reported.is_empty() && self.counted_owners.is_empty());
        let due_time = self.has_news.then_some(0).or(has_readings.then_some(self.next_repeat))?;
        (!self.is_reporting).then(|| due_time.max(self.report_budget.get_ready_time()))
    }

    /// Returns the cascade of `entry`, and whether a timer of this lane started it.
    fn classify_entry(&self, entry: &HashedEntry) -> (CascadeId, bool) {
        let cascade = entry.message.get_cascade(entry.message_id());
        (cascade, matches!(entry.message, Message::Timer(_)) || self.is_timer_cascade(&cascade))
    }

    /// Returns the number of shards in which `runaway` of `owner` is bulk traffic.
    fn count_bulk_shards(&self, owner: PublicKey, runaway: Runaway) -> u64 {
        let keys = (owner, runaway, ShardId(0))..=(owner, runaway, ShardId(u16::MAX));
        self.bulk.range(keys).count() as u64
    }

    fn is_timer_cascade(&self, cascade: &CascadeId) -> bool {
        self.timer_cascades.iter().any(|cascades| cascades.contains(cascade))
    }

    fn add_bytes(&mut self, key: MeterKey, byte_count: u64, min_reported_bytes: u64) {
        let meter = self.sent.entry(key).or_default();
        *meter = SentBytes { byte_count: meter.byte_count + byte_count, idle_sweep_count: 0 };
        if meter.byte_count >= MIN_BULK_BYTES {
            self.bulk.insert(key);
        }
        if meter.byte_count >= min_reported_bytes {
            self.reported.insert(key);
            self.has_news = true;
        }
    }

    fn remove_idle_meters(&mut self, now: Instant) {
        self.next_sweep = now + SWEEP_INTERVAL;
        self.bulk.retain(|key| self.sent[key].idle_sweep_count == 0);
        self.timer_cascades.swap(0, 1);
        self.timer_cascades[0] = HashSet::default();
        self.sent.retain(|key @ (_, runaway, _), meter| {
            if *runaway == Runaway::Timers {
                meter.byte_count -= meter.byte_count / TIMER_DECAY_DIVISOR;
            }
            meter.idle_sweep_count += 1;
            meter.idle_sweep_count <= if self.reported.contains(key) { MAX_IDLE_SWEEPS } else { 1 }
        });
        self.reported.retain(|key| self.sent.contains_key(key));
    }
}

fn is_throttled(rules: &OwnerPolicy, cascade: CascadeId, is_from_timer: bool) -> bool {
    rules.runaways.contains(&Runaway::Cascade(cascade))
        || (is_from_timer && rules.runaways.contains(&Runaway::Timers))
}

impl Executor {
    /// Adds a slice of the process `key` to the meters and quotas of its owner.
    pub(super) fn account_slice(&mut self, now: Instant, key: ProcessKey, usage: SliceUsage) {
        let (record, meters) = (&self.records[key], &mut self.meters);
        let Some(owner) = self.owners.get_public_key(record.owner) else { return };
        let rules =
            self.policy.has_restrictions().then(|| self.policy.find_owner(&owner)).flatten();
        let (mut charges, mut is_bulk_slice) = (Charges::default(), false);
        for slot in usage.slots {
            let is_from_timer = slot.is_timer || meters.is_timer_cascade(&slot.cascade);
            if is_from_timer {
                meters.timer_cascades[0].insert(slot.cascade);
            }
            meters.has_news |= slot.is_spawn && meters.counted_owners.contains(&owner);
            charges.total_bytes += slot.byte_count;
            if rules.is_some_and(|rules| is_throttled(rules, slot.cascade, is_from_timer)) {
                charges.runaway_bytes += slot.byte_count + slot.spawn_count * THROTTLED_SPAWN_BYTES;
                continue;
            }
            let (runaway, byte_count) = match is_from_timer {
                true => (Runaway::Timers, slot.byte_count),
                false => (Runaway::Cascade(slot.cascade), slot.sampled_bytes),
            };
            let meter_key = (owner, runaway, record.id.shard());
            if byte_count > 0 {
                let divisor = UNREPORTED_SHARE_DIVISOR * u64::from(self.shard_count);
                meters.add_bytes(
                    meter_key,
                    byte_count,
                    self.policy.get_max_cascade_bytes(&owner) / divisor,
                );
            }
            if meters.bulk.contains(&meter_key) {
                is_bulk_slice = true;
                // Its shards share one rate.
                let weight = u64::from(meters.contention.is_contended(now, &owner))
                    * meters.count_bulk_shards(owner, runaway);
                charges.bulk_bytes += weight * slot.byte_count;
            }
        }
        if !is_bulk_slice && charges.runaway_bytes == 0 {
            meters.contention.add_messages(now, owner, usage.slot_count);
        }
        self.charge_quotas(now, key, owner, charges);
    }

    /// Ages the meters, and starts a report if one is due.
    pub fn report_usage(&mut self, now: Instant) {
        let meters = &mut self.meters;
        if now >= meters.next_sweep {
            meters.remove_idle_meters(now);
        }
        if meters.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        (meters.has_news, meters.is_reporting, meters.next_repeat) =
            (false, true, now + REPEAT_INTERVAL);
        meters.report_budget.set_rate(MAX_REPORTS_PER_SECOND).take_tokens(now, 1);
        let read_meter = |key @ &(owner, runaway, shard): &MeterKey| MeterReading {
            owner,
            meter: Meter::SentBytes(runaway),
            shard,
            value: meters.sent[key].byte_count,
        };
        let readings = meters.reported.iter().map(read_meter).collect();
        let counted_owners = meters.counted_owners.clone();
        self.io.start_task(async move |io| {
            if let Err(error) = send_report(&io, readings, counted_owners).await {
                tracing::debug!(lane = %io.lane, %error, "usage was not reported");
            }
            io.emit_event(ExecutionEvent::UsageReported);
        });
    }
}

/// Sends `readings` and the process counts of `counted_owners` in the served shards.
async fn send_report(
    io: &Io,
    mut readings: Vec<MeterReading>,
    counted_owners: BTreeSet<PublicKey>,
) -> Result<()> {
    let shards = list_served_shards(&io.registry(), io.identity.node_id, io.lane);
    let items: Vec<_> = (counted_owners.into_iter())
        .flat_map(|owner| shards.iter().map(move |shard| (owner, *shard)))
        .collect();
    for items in items.chunks(MAX_BATCH_ITEMS) {
        let response =
            storage::request_from_leader(io, Request::CountProcesses(items.to_vec())).await?;
        let counts = unpack_response!(response, Response::ProcessCounts(counts) => counts)?;
        let counts = items.iter().zip(counts).filter(|(_, count)| *count > 0);
        readings.extend(counts.map(|(&(owner, shard), value)| MeterReading {
            owner,
            meter: Meter::Processes,
            shard,
            value,
        }));
    }
    readings.sort_by_key(|reading| std::cmp::Reverse(reading.value));
    readings.truncate(MAX_BATCH_ITEMS);
    if let Some(leader) = storage::find_control_leader(io).await? {
        io.send_packet(Address::for_node(leader, LaneId::CONTROL), Packet::ReportUsage(readings));
    }
    Ok(())
}
