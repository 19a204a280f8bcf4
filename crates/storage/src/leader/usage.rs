//! Keeps the meter readings that compute units report, and finds the owners that have passed a limit.

use std::collections::BTreeMap;

use veract_protocol::{
    LaneId, NodeId, Registry, RegistryChange, SECOND,
    policy::{MeterReading, TokenBucket, find_usage},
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
}

impl UsageCollector {
    pub fn add_report(
        &mut self,
        registry: &Registry,
        now: Instant,
        unit: NodeId,
        lane: LaneId,
        mut readings: Vec<MeterReading>,
    ) {
        readings.retain(|MeterReading { shard, .. }| {
            registry.get_lane(*shard) == lane && registry.get_committee(*shard).contains(&unit)
        });
        if readings.is_empty() {
            self.reports.remove(&(unit, lane));
        } else {
            self.reports.insert((unit, lane), (now, readings));
            self.has_new_report = true;
        }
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
}
