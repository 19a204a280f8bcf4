//! Charges a timer for what its cascade sends in the shards of other committees.
//!
//! Only the committee in which a cascade starts knows whether a timer has started it, and only that one
//! can hold the timer. So the others send it their readings of every cascade that is not small,
//! and of a sample of the rest.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use smallvec::SmallVec;
use veract_packets::Packet;
use veract_protocol::{
    CascadeId, MILLISECOND, NodeId, Registry, ShardId,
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
}

#[derive(Default)]
pub struct RemoteTimers {
    /// The meters that have changed since they were last forwarded.
    changed: BTreeSet<MeterKey>,
    forward_at: Option<Instant>,
    /// Those of this sweep interval and of the one before.
    readings: [HashMap<(CascadeId, ShardId), ShardReadings>; 2],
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
        key: (CascadeId, ShardId),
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
}

impl Executor {
    /// Sends the changed readings, if they are due, to the committees in which their cascades started.
    pub(super) fn forward_readings(&mut self, now: Instant) {
        if self.meters.remote_timers.forward_at.take_if(|time| *time <= now).is_none() {
            return;
        }
        let (registry, mut packets) = (self.io.registry(), BTreeMap::<_, Vec<_>>::new());
        for key in std::mem::take(&mut self.meters.remote_timers.changed) {
            let (Runaway::Cascade(cascade), Some(reading)) = (key.1, self.meters.read_meter(key))
            else {
                continue;
            };
            let lane = registry.get_lane(cascade.shard());
            for member in registry.get_committee(cascade.shard()) {
                packets.entry(Address::for_node(*member, lane)).or_default().push(reading);
            }
        }
        for (address, readings) in packets {
            for readings in readings.chunks(MAX_BATCH_ITEMS) {
                self.io.send_packet(address, Packet::ReportUsage(readings.to_vec()));
            }
        }
    }

    /// Charges the timers that this unit has executed for the `readings` of `unit` about their owners.
    pub fn handle_readings(
        &mut self,
        now: Instant,
        registry: &Registry,
        unit: NodeId,
        readings: Vec<MeterReading>,
    ) {
        for MeterReading { owner, meter, shard, total, .. } in readings {
            if let Meter::SentBytes(Runaway::Cascade(cascade)) = meter
                && self.meters.find_timer_owner(&cascade) == Some(owner)
                && registry.get_committee(shard).contains(&unit)
            {
                let remote_timers = &mut self.meters.remote_timers;
                // Colluders must not overflow a meter or a token bucket.
                let value = estimate_charge(cascade, total.min(u32::MAX.into()));
                let increase = remote_timers.add_reading(
                    (cascade, shard),
                    (value, unit),
                    registry.get_threshold(shard),
                );
                self.account_bytes(
                    now,
                    (owner, Runaway::Timers, cascade.shard()),
                    cascade,
                    increase,
                );
            }
        }
    }
}
