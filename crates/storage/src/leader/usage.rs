//! Keeps the meter readings that compute units report, and finds the owners that have passed a limit.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    LaneId, NodeId, Registry, RegistryChange, SECOND,
    policy::{Meter, MeterReading, TokenBucket, find_shared_meters, find_usage},
};
use veract_state_machine::Instant;

/// Units repeat their reports well within this time.
const REPORT_VALIDITY: u64 = 10 * SECOND;
const MAX_CHECKS_PER_SECOND: u64 = 16;

#[derive(Default)]
pub struct UsageCollector {
    /// The last report of each unit for each lane, and when it arrived.
    reports: BTreeMap<(NodeId, LaneId), (Instant, Vec<MeterReading>)>,
    has_new_report: bool,
    check_budget: TokenBucket,
    /// As of the last check, those of the cascades in which several owners send.
    shared_meters: BTreeSet<Meter>,
}

impl UsageCollector {
    /// Returns those of `readings` in whose cascade other owners send too, which `unit` is told.
    pub fn add_report(
        &mut self,
        registry: &Registry,
        now: Instant,
        unit: NodeId,
        lane: LaneId,
        mut readings: Vec<MeterReading>,
    ) -> Vec<MeterReading> {
        readings.retain(|MeterReading { shard, .. }| {
            registry.get_lane(*shard) == lane && registry.get_committee(*shard).contains(&unit)
        });
        let is_shared = |reading: &&MeterReading| self.shared_meters.contains(&reading.meter);
        let shared_readings = readings.iter().filter(is_shared).copied().collect();
        if readings.is_empty() {
            self.reports.remove(&(unit, lane));
        } else {
            self.reports.insert((unit, lane), (now, readings));
            self.has_new_report = true;
        }
        shared_readings
    }

    /// Returns the findings that `registry` lacks.
    pub fn find_changes(&mut self, registry: &Registry, now: Instant) -> Vec<RegistryChange> {
        if !self.check_budget.has_tokens(now) || !std::mem::take(&mut self.has_new_report) {
            return Vec::new();
        }
        self.check_budget.set_rate(MAX_CHECKS_PER_SECOND).take_tokens(now, 1);
        self.reports.retain(|_, (received_at, _)| now < *received_at + REPORT_VALIDITY);
        let readings = self.reports.iter().flat_map(|((unit, _), (_, readings))| {
            readings.iter().map(move |reading| (*unit, *reading))
        });
        self.shared_meters = find_shared_meters(registry, readings.clone());
        let build_change = |(owner, usage)| {
            tracing::warn!(%owner, ?usage, "recording the usage of an owner");
            RegistryChange::Usage(owner, usage)
        };
        find_usage(registry, readings).into_iter().map(build_change).collect()
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::{
        Parameters, ShardId,
        policy::{DEFAULT_MAX_CASCADE_BYTES, Meter, Onset, Runaway, Usage},
        testing::{TestNetwork, derive_key},
    };

    use super::*;

    #[test]
    fn runaway_needs_the_threshold_of_each_committee_and_is_summed_over_shards() {
        let registry = TestNetwork::new(Parameters::default()).registry;
        let (owner, mut collector) = (derive_key("owner").public_key(), UsageCollector::default());
        let mut now = 0;
        let mut send_report = |shard, member_index: usize, value| {
            let (shard, meter) = (ShardId(shard), Meter::SentBytes(Runaway::Timers));
            let unit = registry.get_committee(shard)[member_index];
            let onset = Onset::default();
            let readings =
                vec![MeterReading { owner, meter, shard, value, total: value, onset }; 2];
            now += SECOND;
            collector.add_report(&registry, now, unit, registry.get_lane(shard), readings);
            collector.find_changes(&registry, now)
        };
        assert_eq!(send_report(0, 0, u64::MAX), []);
        assert_eq!(send_report(0, 1, DEFAULT_MAX_CASCADE_BYTES), []);
        assert_eq!(send_report(1, 0, 1), []);
        let expected = RegistryChange::Usage(owner, Usage::Runaway(Runaway::Timers));
        assert_eq!(send_report(1, 2, 1), [expected]);
    }

    #[test]
    fn unit_is_told_of_a_cascade_in_which_a_threshold_has_seen_another_owner() {
        let registry = TestNetwork::new(Parameters::default()).registry;
        let (mut collector, mut now) = (UsageCollector::default(), 0);
        let meter = Meter::SentBytes(Runaway::Cascade(veract_protocol::CascadeId([0; 16])));
        let mut count_shared = |name, shard, member_index: usize| {
            let (owner, shard) = (derive_key(name).public_key(), ShardId(shard));
            let (unit, lane) =
                (registry.get_committee(shard)[member_index], registry.get_lane(shard));
            let reading =
                MeterReading { owner, meter, shard, value: 1, total: 1, onset: Onset::default() };
            now += SECOND;
            let shared_readings = collector.add_report(&registry, now, unit, lane, vec![reading]);
            collector.find_changes(&registry, now);
            shared_readings.len()
        };
        let reports =
            [("a", 0, 0), ("a", 0, 1), ("b", 1, 0), ("a", 0, 0), ("b", 1, 1), ("a", 0, 0)];
        let counts = reports.map(|(name, shard, index)| count_shared(name, shard, index));
        assert_eq!(counts, [0, 0, 0, 0, 0, 1]);
    }
}
