//! Measures what each owner sends in large cascades, and reports it to the control lane's leader.
//!
//! A cascade may span every shard, so only that leader can tell that it has passed its limit, and which
//! owner has caused that.

use std::collections::BTreeSet;

use foldhash::HashMap;
use veract_packets::{Packet, Request, Response};
use veract_protocol::{
    CascadeId, HashedEntry, LaneId, Message, PublicKey, Result, SECOND, ShardId,
    limits::MAX_BATCH_ITEMS,
    policy::{
        ANSWER_FACTOR, BULK_BYTES_PER_SECOND, ContentionMeter, Meter, MeterReading, Onset,
        OwnerPolicy, Policy, Runaway, TokenBucket,
    },
};
use veract_state_machine::{Address, Instant};

use super::{
    ExecutionEvent, Executor, ProcessKey,
    presumed_timers::{PresumedTimers, has_throttled_timers},
    remote_timers::RemoteTimers,
    slot_usage::{SliceUsage, SlotUsage},
};
use crate::{
    committee_memberships::list_served_shards,
    storage::{self, unpack_response},
    tasks::Io,
};

/// What a spawn costs a throttled owner beyond its metered size, since nodes keep each process in memory.
const THROTTLED_SPAWN_BYTES: u64 = 3_072;
const SWEEP_INTERVAL: u64 = 10 * SECOND;
/// Each sweep forgets one in this many bytes of timer traffic, so its meter shows about 320 s.
const TIMER_DECAY_DIVISOR: u64 = 32;
/// A meter that is large enough to be reported restarts from zero after this many sweeps without a
/// change. It is dropped after twice as many, so that it outlasts the meters of the answers to it.
const MAX_IDLE_SWEEPS: u8 = 60;
/// The most idle cascades of throttled timers that a lane keeps. Their messages may wait for hours.
const MAX_IDLE_TIMER_CASCADES: usize = 1 << 16;
/// The meters that are too small to be reported hold at most one in this many bytes of the limit.
const UNREPORTED_SHARE_DIVISOR: u64 = 8;
/// A cascade, or an owner's timers, are bulk traffic in a shard once they have sent this much there,
/// or are this long ahead of that rate.
const MIN_BULK_BYTES: u64 = 2 << 20;
const MIN_BULK_LEAD: u64 = SECOND / 10;
/// Beside other owners that are not busy, bulk traffic gets this multiple of that rate.
const QUIET_RATE_FACTOR: u64 = 4;
const MAX_REPORTS_PER_SECOND: u64 = 8;
/// Unchanged readings are repeated, for a lost packet or a new leader.
const REPEAT_INTERVAL: u64 = 3 * SECOND;

/// The bytes that one slice adds to each of its owner's quotas.
#[derive(Default)]
pub struct Charges {
    pub total_bytes: u64,
    pub runaway_bytes: u64,
    pub bulk_bytes: u64,
    is_bulk: bool,
}

/// What one slot or checkpoint costs its owner.
struct Cost {
    cascade: CascadeId,
    onset: Onset,
    /// For the meter, which may count a sample.
    metered_bytes: u64,
    /// For the quotas.
    byte_count: u64,
    spawn_count: u64,
}

pub type MeterKey = (PublicKey, Runaway, ShardId);

#[derive(Default)]
struct SentBytes {
    byte_count: u64,
    /// The bytes that no longer count for the limit: those from before and during a throttle.
    past_bytes: u64,
    onset: Onset,
    /// When its bytes would all have been sent at [`BULK_BYTES_PER_SECOND`].
    paced_until: Instant,
    idle_sweep_count: u8,
}

impl SentBytes {
    fn restart_count(&mut self) {
        self.past_bytes += std::mem::take(&mut self.byte_count);
    }
}

/// A cascade that a timer has started.
#[derive(Clone, Copy)]
pub struct TimerCascade {
    /// The owner of the timer.
    pub owner: PublicKey,
    /// What other owners may still send in it before that counts as their own timer traffic.
    answer_bytes: u64,
    /// The number of sweeps at which it would have expired without a throttle, since its last slot.
    idle_sweep_count: u32,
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
    /// and in the one before. The latter also has the idle ones of throttled timers.
    timer_cascades: [HashMap<CascadeId, TimerCascade>; 2],
    pub remote_timers: RemoteTimers,
    pub presumed_timers: PresumedTimers,
    /// The owners whose processes are counted.
    counted_owners: BTreeSet<PublicKey>,
    /// The runaways of all owners.
    throttled_runaways: BTreeSet<Runaway>,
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
        self.throttled_runaways =
            policy.owners().flat_map(|(_, rules)| rules.runaways.iter().copied()).collect();
        // A runaway whose throttle is lifted starts again from zero.
        for (key @ (owner, runaway, _), meter) in &mut self.sent {
            if policy.find_owner(owner).is_some_and(|rules| rules.runaways.contains(runaway)) {
                meter.restart_count();
                self.bulk.remove(key);
            }
        }
    }

    pub fn has_bulk_traffic(&self) -> bool {
        !self.bulk.is_empty()
    }

    /// Whether `entry` of a process of `owner` is bulk traffic.
    pub fn is_bulk(&self, owner: PublicKey, entry: &HashedEntry) -> bool {
        let runaway = match self.classify_entry(entry) {
            (_, true) => Runaway::Timers,
            (cascade, false) => Runaway::Cascade(cascade),
        };
        self.bulk.contains(&(owner, runaway, entry.process().shard()))
    }

    /// Whether `entry` of a process of `owner` is bulk traffic, and other owners use the lane.
    pub fn should_yield(&self, now: Instant, owner: PublicKey, entry: &HashedEntry) -> bool {
        self.is_bulk(owner, entry) && self.contention.is_shared(now, &owner)
    }

    /// Whether `entry` belongs to a runaway that the `rules` of `owner` throttle.
    pub fn is_runaway(&self, owner: PublicKey, rules: &OwnerPolicy, entry: &HashedEntry) -> bool {
        let (cascade, is_from_timer) = self.classify_entry(entry);
        let is_presumed = self.presumed_timers.includes_cascade(owner, cascade);
        is_throttled(rules, cascade, is_from_timer || is_presumed)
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

    /// Returns the meter that counts `cascade`.
    pub fn get_runaway(&self, cascade: CascadeId) -> Runaway {
        if self.is_timer_cascade(&cascade) { Runaway::Timers } else { Runaway::Cascade(cascade) }
    }

    /// Returns the timer that started `cascade`, if this unit has executed it recently.
    pub fn find_timer(&self, cascade: &CascadeId) -> Option<TimerCascade> {
        self.timer_cascades.iter().find_map(|cascades| cascades.get(cascade).copied())
    }

    /// Returns those of the `byte_count` bytes of `owner` in `cascade` that count as the traffic of its
    /// timers; `None` unless a timer of this lane has started it.
    pub fn deduct_answers(
        &mut self,
        owner: PublicKey,
        cascade: CascadeId,
        byte_count: u64,
    ) -> Option<u64> {
        let known = self.find_timer(&cascade)?;
        let cascade = self.timer_cascades[0].entry(cascade).or_insert(known);
        cascade.idle_sweep_count = 0;
        if cascade.owner == owner {
            cascade.answer_bytes += ANSWER_FACTOR * byte_count;
            return Some(byte_count);
        }
        let answer_bytes = cascade.answer_bytes.min(byte_count);
        cascade.answer_bytes -= answer_bytes;
        Some(byte_count - answer_bytes)
    }

    pub fn read_meter(&self, key @ (owner, runaway, shard): MeterKey) -> Option<MeterReading> {
        let SentBytes { byte_count: value, past_bytes, onset, .. } = *self.sent.get(&key)?;
        let meter = Meter::SentBytes(runaway);
        Some(MeterReading { owner, meter, shard, value, total: value + past_bytes, onset })
    }

    fn is_timer_cascade(&self, cascade: &CascadeId) -> bool {
        self.timer_cascades.iter().any(|cascades| cascades.contains_key(cascade))
    }

    /// Returns the bytes of `slot`, in a process of `owner`, that count as the traffic of its timers;
    /// `None` unless a timer has started its cascade.
    fn count_timer_bytes(&mut self, owner: PublicKey, slot: &SlotUsage) -> Option<u64> {
        if slot.is_timer && !self.is_timer_cascade(&slot.cascade) {
            let cascade = TimerCascade { owner, answer_bytes: 0, idle_sweep_count: 0 };
            self.timer_cascades[0].insert(slot.cascade, cascade);
        }
        self.deduct_answers(owner, slot.cascade, slot.byte_count)
    }

    /// Returns the meter's new value.
    fn add_bytes(
        &mut self,
        now: Instant,
        key: MeterKey,
        onset: Onset,
        byte_count: u64,
        min_reported_bytes: u64,
    ) -> u64 {
        let meter = self.sent.entry(key).or_default();
        meter.byte_count += byte_count;
        (meter.onset, meter.idle_sweep_count) = (meter.onset.min(onset), 0);
        meter.paced_until =
            meter.paced_until.max(now) + byte_count * SECOND / BULK_BYTES_PER_SECOND;
        if meter.byte_count >= MIN_BULK_BYTES || meter.paced_until >= now + MIN_BULK_LEAD {
            self.bulk.insert(key);
        }
        if meter.byte_count >= min_reported_bytes {
            self.reported.insert(key);
            self.has_news = true;
        }
        meter.byte_count
    }

    /// Adds bytes that count for no limit. In a cascade, other owners may answer them, so its meter is
    /// reported even if it began after the throttle.
    fn add_throttled_bytes(&mut self, key @ (_, runaway, _): MeterKey, byte_count: u64) {
        if runaway != Runaway::Timers {
            // The throttle identifies the cause of the flood, whose first slots this unit may not have seen.
            self.sent.entry(key).or_default().onset = Onset::FanOut(0);
            self.has_news |= self.reported.insert(key);
        }
        if let Some(meter) = self.sent.get_mut(&key) {
            meter.past_bytes += byte_count;
            meter.idle_sweep_count = 0;
        }
    }

    fn remove_idle_timer_cascades(&mut self, policy: &Policy) {
        let [mut current, previous] = std::mem::take(&mut self.timer_cascades);
        if self.throttled_runaways.contains(&Runaway::Timers) {
            let mut kept = Vec::from_iter(previous.into_iter().filter(|(id, cascade)| {
                let rules = policy.find_owner(&cascade.owner);
                rules.is_some_and(|rules| rules.runaways.contains(&Runaway::Timers))
                    && !current.contains_key(id)
            }));
            if kept.len() > MAX_IDLE_TIMER_CASCADES {
                kept.select_nth_unstable_by_key(MAX_IDLE_TIMER_CASCADES, |(id, cascade)| {
                    (cascade.idle_sweep_count, *id)
                });
                kept.truncate(MAX_IDLE_TIMER_CASCADES);
            }
            kept.iter_mut().for_each(|(_, cascade)| cascade.idle_sweep_count += 1);
            current.extend(kept);
        }
        self.timer_cascades[1] = current;
    }

    fn remove_idle_meters(&mut self, now: Instant, policy: &Policy) {
        self.next_sweep = now + SWEEP_INTERVAL;
        self.bulk.retain(|key| self.sent[key].idle_sweep_count == 0);
        self.remote_timers.remove_old_readings();
        self.remove_idle_timer_cascades(policy);
        self.presumed_timers.remove_idle_items(now.saturating_sub(SWEEP_INTERVAL), policy);
        self.sent.retain(|key @ (_, runaway, _), meter| {
            if *runaway == Runaway::Timers {
                meter.byte_count -= meter.byte_count / TIMER_DECAY_DIVISOR;
            } else if self.throttled_runaways.contains(runaway) {
                // The answers to an endless flood must stay bounded, since a restart can lose its meter.
                meter.byte_count -= meter.byte_count / TIMER_DECAY_DIVISOR;
                meter.past_bytes -= meter.past_bytes / TIMER_DECAY_DIVISOR;
            }
            meter.idle_sweep_count += 1;
            if meter.idle_sweep_count > MAX_IDLE_SWEEPS {
                meter.restart_count();
            }
            let max_count = if self.reported.contains(key) { 2 * MAX_IDLE_SWEEPS } else { 1 };
            meter.idle_sweep_count <= max_count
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
        let record = &mut self.records[key];
        let (shard, releases) = (record.id.shard(), std::mem::take(&mut record.quota_releases));
        let Some(owner) = self.owners.get_public_key(record.owner) else { return };
        let recovered_slot = record.recovered_slot;
        let are_timers_throttled = has_throttled_timers(&self.policy, &owner);
        let mut charges = Charges::default();
        for slot in usage.slots {
            self.meters.has_news |= slot.is_spawn && self.meters.counted_owners.contains(&owner);
            charges.total_bytes += slot.byte_count;
            let meters = &mut self.meters;
            let timer_bytes = meters.count_timer_bytes(owner, &slot).or_else(|| {
                let is_recovered = slot.slot <= recovered_slot;
                (are_timers_throttled
                    && meters.presumed_timers.add_slot(now, owner, &slot, is_recovered))
                .then_some(slot.byte_count)
            });
            let (runaway, metered_bytes) = match timer_bytes {
                Some(byte_count) => (Runaway::Timers, byte_count),
                None => (Runaway::Cascade(slot.cascade), slot.sampled_bytes),
            };
            let cost = Cost {
                cascade: slot.cascade,
                onset: slot.onset,
                metered_bytes,
                byte_count: slot.byte_count,
                spawn_count: slot.spawn_count,
            };
            self.meter_cost(now, (owner, runaway, shard), cost, &mut charges);
        }
        if !charges.is_bulk && charges.runaway_bytes == 0 {
            self.meters.contention.add_messages(now, owner, usage.slot_count);
        }
        let prepaid = self.take_prepaid_bytes(key, (owner, shard), releases);
        self.charge_quotas(now, (owner, shard), charges, prepaid);
    }

    /// Adds `byte_count`, which `cascade` has caused outside its slots here, to the meter `key` and to
    /// the quotas of runaways and bulk traffic.
    pub(super) fn account_bytes(
        &mut self,
        now: Instant,
        key @ (owner, _, shard): MeterKey,
        cascade: CascadeId,
        byte_count: u64,
    ) {
        let (onset, metered_bytes, mut charges) =
            (Onset::default(), byte_count, Charges::default());
        let cost = Cost { cascade, onset, metered_bytes, byte_count, spawn_count: 0 };
        self.meter_cost(now, key, cost, &mut charges);
        self.charge_quotas(now, (owner, shard), charges, Default::default());
    }

    fn meter_cost(&mut self, now: Instant, key: MeterKey, cost: Cost, charges: &mut Charges) {
        let ((owner, runaway, _), meters) = (key, &mut self.meters);
        let rules =
            self.policy.has_restrictions().then(|| self.policy.find_owner(&owner)).flatten();
        if rules.is_some_and(|rules| is_throttled(rules, cost.cascade, runaway == Runaway::Timers))
        {
            charges.runaway_bytes += cost.byte_count + cost.spawn_count * THROTTLED_SPAWN_BYTES;
            meters.add_throttled_bytes(key, cost.metered_bytes);
            return;
        }
        // The slot that makes its cascade bulk traffic is free, so a single fan-out waits for nothing.
        let is_bulk = meters.bulk.contains(&key);
        if cost.metered_bytes > 0 {
            let divisor = UNREPORTED_SHARE_DIVISOR * u64::from(self.shard_count);
            let min_reported_bytes = self.policy.get_max_cascade_bytes(&owner) / divisor;
            let value =
                meters.add_bytes(now, key, cost.onset, cost.metered_bytes, min_reported_bytes);
            meters.remote_timers.record_value(now, key, value);
        }
        if is_bulk {
            charges.is_bulk = true;
            // Its shards share one rate.
            let byte_count = meters.count_bulk_shards(owner, runaway) * cost.byte_count;
            if meters.contention.is_contended(now, &owner) {
                charges.bulk_bytes += byte_count;
            } else if meters.contention.is_shared(now, &owner) {
                charges.bulk_bytes += byte_count / QUIET_RATE_FACTOR;
            }
        }
    }

    /// Ages the meters, and starts a report if one is due.
    pub fn report_usage(&mut self, now: Instant) {
        self.forward_readings(now);
        let meters = &mut self.meters;
        if now >= meters.next_sweep {
            meters.remove_idle_meters(now, &self.policy);
        }
        if meters.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        (meters.has_news, meters.is_reporting, meters.next_repeat) =
            (false, true, now + REPEAT_INTERVAL);
        meters.report_budget.set_rate(MAX_REPORTS_PER_SECOND).take_tokens(now, 1);
        let readings = meters.reported.iter().filter_map(|key| meters.read_meter(*key)).collect();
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
            total: value,
            onset: Onset::default(),
        }));
    }
    readings.sort_by_key(|reading| std::cmp::Reverse(reading.total));
    readings.truncate(MAX_BATCH_ITEMS);
    if let Some(leader) = storage::find_lane_leader(io, veract_protocol::LaneId::CONTROL).await? {
        io.send_packet(Address::for_node(leader, LaneId::CONTROL), Packet::ReportUsage(readings));
    }
    Ok(())
}
