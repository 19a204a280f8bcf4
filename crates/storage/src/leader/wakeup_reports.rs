//! The wakeup latencies of a lane's schedulers and of their possible successors
//! (journal/decisions/stalling-workers.md).
//!
//! A holder reports its own only while it is high, and only then are the successors asked for theirs.

use std::collections::{BTreeMap, BTreeSet};

use veract_packets::Packet;
use veract_protocol::{LaneId, MILLISECOND, NodeId, SECOND, ShardId};
use veract_state_machine::{Address, Instant, is_stalling};

use crate::Context;

const PROBE_INTERVAL: u64 = 250 * MILLISECOND;
const REPORT_VALIDITY: u64 = SECOND;
/// This many schedulers of a shard's ranking are asked.
const MAX_CANDIDATE_COUNT: usize = 8;
/// A successor's round trip may exceed its predecessor's by this much. Regions need not be registered as sites.
const ROUND_TRIP_MARGIN: u64 = 3 * MILLISECOND;

struct Report {
    latency: u32,
    received_at: Instant,
    /// The least one of its probes, which depends on the distance and not on stalls.
    round_trip: Option<u64>,
}

#[derive(Default)]
pub struct WakeupReports {
    reports: BTreeMap<NodeId, Report>,
    /// The possible successors of each home or holder whose latency is high.
    candidates: BTreeMap<NodeId, Vec<NodeId>>,
    next_probe: Instant,
}

impl WakeupReports {
    /// `requested_at` is the time of the probe that the report answers.
    pub fn record_report(
        &mut self,
        now: Instant,
        scheduler: NodeId,
        latency: u32,
        requested_at: Option<Instant>,
    ) {
        let known = self.reports.get(&scheduler).and_then(|report| report.round_trip);
        let measured = requested_at.and_then(|time| now.checked_sub(time));
        let round_trip = known.into_iter().chain(measured).min();
        self.reports.insert(scheduler, Report { latency, received_at: now, round_trip });
    }

    fn find_report(&self, now: Instant, scheduler: NodeId) -> Option<&Report> {
        self.reports.get(&scheduler).filter(|report| now < report.received_at + REPORT_VALIDITY)
    }

    /// Returns 0 without a recent report.
    pub fn get_latency(&self, now: Instant, scheduler: NodeId) -> u32 {
        self.find_report(now, scheduler).map_or(0, |report| report.latency)
    }

    /// Returns the possible successors of `scheduler` that answer and are no farther, with their latencies.
    pub fn list_successors(
        &self,
        now: Instant,
        scheduler: NodeId,
    ) -> impl Iterator<Item = (NodeId, u32)> {
        let round_trip = self.reports.get(&scheduler).and_then(|report| report.round_trip);
        self.candidates.get(&scheduler).into_iter().flatten().filter_map(move |candidate| {
            let report = self.find_report(now, *candidate)?;
            (report.round_trip? <= round_trip? + ROUND_TRIP_MARGIN)
                .then_some((*candidate, report.latency))
        })
    }

    /// Asks the homes and `holders` with a high latency, and their successors that are `is_eligible`.
    pub fn send_probes(
        &mut self,
        context: &mut Context,
        holders: &BTreeMap<ShardId, NodeId>,
        is_eligible: impl Fn(NodeId) -> bool,
    ) {
        let (now, registry) = (context.now, context.registry.clone());
        let is_high = |scheduler: &NodeId| is_stalling(self.get_latency(now, *scheduler), 0);
        if now < self.next_probe {
            return;
        }
        let high = BTreeSet::from_iter(self.reports.keys().copied().filter(is_high));
        self.candidates.clear();
        if high.is_empty() {
            return;
        }
        self.next_probe = now + PROBE_INTERVAL;
        for (&shard, &holder) in holders {
            let schedulers = registry.get_home(shard).into_iter().chain([holder]);
            for scheduler in schedulers.filter(|scheduler| high.contains(scheduler)) {
                let is_candidate = |other: &NodeId| {
                    *other != scheduler
                        && registry.get_site(*other) == registry.get_site(scheduler)
                        && is_eligible(*other)
                };
                self.candidates.entry(scheduler).or_insert_with(|| {
                    let ranking = registry.rank_schedulers(shard).into_iter();
                    ranking.filter(is_candidate).take(MAX_CANDIDATE_COUNT).collect()
                });
            }
        }
        let targets = self.candidates.keys().chain(self.candidates.values().flatten());
        for target in BTreeSet::from_iter(targets) {
            context.send(Address::for_node(*target, LaneId::CONTROL), Packet::ProbeWakeups(now));
        }
    }
}
