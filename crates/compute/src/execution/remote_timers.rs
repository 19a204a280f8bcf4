//! Charges a timer for what its cascade sends in the shards of other committees.
//!
//! Only the committee in which a cascade starts knows whether a timer has started it, and only that one
//! can hold the timer. So the others send it their readings of every cascade that is not small,
//! and of a sample of the rest. It returns what other owners have sent beyond their allowance, which
//! counts for their own timers, as it does in the timer's lane.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use smallvec::SmallVec;
use veract_packets::Packet;
use veract_protocol::{
    CascadeId, MILLISECOND, NodeId, PublicKey, Registry, ShardId,
    limits::MAX_BATCH_ITEMS,
    policy::{Meter, MeterReading, Runaway},
};
use veract_state_machine::{Address, Instant};

use super::{Executor, metering::MeterKey, slot_usage::SAMPLE_BYTES};

/// Few cascades of small messages have three samples in one shard.
const MIN_FORWARDED_BYTES: u64 = 3 * SAMPLE_BYTES;
/// Smaller readings are forwarded for one in this many cascades, which pays for the others too.
const CASCADES_PER_SAMPLE: u64 = 8;
/// Batches the readings, and lets the timer's committee execute its slot first.
const FORWARDING_DELAY: u64 = 250 * MILLISECOND;

fn is_sampled(cascade: CascadeId) -> bool {
    u64::from(cascade.0[15]).is_multiple_of(CASCADES_PER_SAMPLE)
}

/// Returns what a reading of `value` for `cascade` costs its timer. Its mean over all cascades is `value`.
fn estimate_charge(cascade: CascadeId, value: u64) -> u64 {
    let small_bytes = value.min(MIN_FORWARDED_BYTES);
    value - small_bytes + u64::from(is_sampled(cascade)) * CASCADES_PER_SAMPLE * small_bytes
}

/// The latest value from each member of one shard's committee, and how much of that is charged.
#[derive(Default)]
struct ShardReadings {
    values: SmallVec<[(u64, NodeId); 3]>,
    charged_bytes: u64,
    /// For another owner than the timer's, the part of that which exceeds its allowance.
    excess_bytes: u64,
}

/// An owner, a cascade, the shard in which it has sent, and the shard whose committee says so.
type ReadingKey = (PublicKey, CascadeId, ShardId, ShardId);

#[derive(Default)]
pub struct RemoteTimers {
    /// The meters that have changed since they were last forwarded.
    changed: BTreeSet<MeterKey>,
    forward_at: Option<Instant>,
    /// Those of this sweep interval and of the one before.
    readings: [HashMap<ReadingKey, ShardReadings>; 2],
}

impl RemoteTimers {
    pub fn get_deadline(&self) -> Option<Instant> {
        self.forward_at
    }

    /// Notes that the meter `key` has risen to `value`.
    pub fn record_value(&mut self, now: Instant, key @ (_, runaway, shard): MeterKey, value: u64) {
        if let Runaway::Cascade(cascade) = runaway
            && cascade.shard() != shard
            && (value >= MIN_FORWARDED_BYTES || is_sampled(cascade))
        {
            self.changed.insert(key);
            self.forward_at.get_or_insert(now + FORWARDING_DELAY);
        }
    }

    pub fn remove_old_readings(&mut self) {
        self.readings = [HashMap::default(), std::mem::take(&mut self.readings[0])];
    }

    /// Returns by how much the value that `threshold` members have reached rises with that of `unit`.
    fn add_reading(
        &mut self,
        key: ReadingKey,
        (value, unit): (u64, NodeId),
        threshold: usize,
    ) -> u64 {
        let [current, previous] = &mut self.readings;
        let readings =
            current.entry(key).or_insert_with(|| previous.remove(&key).unwrap_or_default());
        readings.values.retain(|(_, other)| *other != unit);
        readings.values.push((value, unit));
        readings.values.sort_unstable();
        let agreed = readings.values.iter().nth_back(threshold - 1).map_or(0, |(value, _)| *value);
        let increase = agreed.saturating_sub(readings.charged_bytes);
        readings.charged_bytes += increase;
        increase
    }

    /// Adds `byte_count` to the excess of `key`, which has just had a reading, and returns the sum.
    fn add_excess(&mut self, key: ReadingKey, byte_count: u64) -> u64 {
        let readings = self.readings[0].entry(key).or_default();
        readings.excess_bytes += byte_count;
        readings.excess_bytes
    }
}

impl Executor {
    /// Sends the changed readings, if they are due, to the committees in which their cascades started.
    pub(super) fn forward_readings(&mut self, now: Instant) {
        if self.meters.remote_timers.forward_at.take_if(|time| *time <= now).is_none() {
            return;
        }
        let changed = std::mem::take(&mut self.meters.remote_timers.changed);
        self.send_readings(changed.into_iter().filter_map(|key| match key.1 {
            Runaway::Cascade(cascade) => Some((cascade.shard(), self.meters.read_meter(key)?)),
            Runaway::Timers => None,
        }));
    }

    /// Sends each of `readings` to the committee of the shard beside it.
    fn send_readings(&self, readings: impl IntoIterator<Item = (ShardId, MeterReading)>) {
        let (registry, mut packets) = (self.io.registry(), BTreeMap::<_, Vec<_>>::new());
        for (shard, reading) in readings {
            let lane = registry.get_lane(shard);
            for member in registry.get_committee(shard) {
                packets.entry(Address::for_node(*member, lane)).or_default().push(reading);
            }
        }
        for (address, readings) in packets {
            for readings in readings.chunks(MAX_BATCH_ITEMS) {
                self.io.send_packet(address, Packet::ReportUsage(readings.to_vec()));
            }
        }
    }

    /// Charges timers for the `readings` of `unit`: those that this unit has executed, and those of the
    /// owners whose excess it reports.
    pub fn handle_readings(
        &mut self,
        now: Instant,
        registry: &Registry,
        unit: NodeId,
        readings: Vec<MeterReading>,
    ) {
        let mut excess_readings = Vec::new();
        for reading @ MeterReading { owner, meter, shard, total, .. } in readings {
            // Colluders must not overflow a meter or a token bucket.
            let total = total.min(u32::MAX.into());
            match meter {
                Meter::SentBytes(Runaway::Cascade(cascade))
                    if registry.get_committee(shard).contains(&unit) =>
                {
                    let Some(timer) = self.meters.find_timer(&cascade) else { continue };
                    let (key, threshold) =
                        ((owner, cascade, shard, shard), registry.get_threshold(shard));
                    if owner == timer.owner {
                        let value = (estimate_charge(cascade, total), unit);
                        let increase = self.meters.remote_timers.add_reading(key, value, threshold);
                        self.meters.deduct_answers(owner, cascade, increase);
                        self.account_bytes(
                            now,
                            (owner, Runaway::Timers, cascade.shard()),
                            cascade,
                            increase,
                        );
                        continue;
                    }
                    let increase =
                        self.meters.remote_timers.add_reading(key, (total, unit), threshold);
                    if let Some(excess @ 1..) = self.meters.deduct_answers(owner, cascade, increase)
                    {
                        let total = self.meters.remote_timers.add_excess(key, excess);
                        let meter = Meter::TimerExcess { cascade };
                        excess_readings
                            .push((shard, MeterReading { meter, value: total, total, ..reading }));
                    }
                }
                Meter::TimerExcess { cascade }
                    if registry.get_committee(cascade.shard()).contains(&unit) =>
                {
                    // No committee can charge an owner for more than it has sent here.
                    let own_key = (owner, Runaway::Cascade(cascade), shard);
                    let Some(own) = self.meters.read_meter(own_key) else { continue };
                    let increase = self.meters.remote_timers.add_reading(
                        (owner, cascade, shard, cascade.shard()),
                        (total.min(own.total), unit),
                        registry.get_threshold(cascade.shard()),
                    );
                    if increase > 0 {
                        self.account_bytes(now, (owner, Runaway::Timers, shard), cascade, increase);
                    }
                }
                _ => {}
            }
        }
        self.send_readings(excess_readings);
    }
}
