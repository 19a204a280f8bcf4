//! Replaces compute units whose hosts stall, where a committee would have to wait for them
//! (journal/decisions/stalling-workers.md).
//!
//! A hop needs only a threshold of its committee, so a single stalling member stays.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    Backoff, NodeId, NodeRole, NodeStatus, Registry, RegistryVersion, SECOND, ShardId,
};
use veract_state_machine::is_stalling;

use super::committee_memberships::{LivenessChange, find_urgent_change};
use crate::{
    clock::Uptime,
    exclusion::{Exclusion, create_periods},
};

const REPORT_VALIDITY: u64 = SECOND;
/// A substitute has to load its shards. So a unit counts only if this fraction of its latency would
/// be stalling, and has been for this long.
const LATENCY_DIVISOR: u32 = 2;
const MIN_STALL_DURATION: u64 = 3 * SECOND;
const SUSPENSION_BACKOFF: Backoff = create_periods(60 * SECOND);
/// One unit in this many may be suspended when stalls suspend another, and always one.
const SUSPENSION_DIVISOR: usize = 4;

#[derive(Default)]
struct Unit {
    latency: u32,
    reported_at: Uptime,
    stalling_since: Option<Uptime>,
    exclusion: Exclusion,
    /// Whether its stalls have suspended it, and it has not been due to return since.
    is_withheld: bool,
}

#[derive(Default)]
pub struct StallingUnits {
    units: BTreeMap<NodeId, Unit>,
    /// The registry version and stalling units of the last search.
    last_inputs: (RegistryVersion, BTreeSet<NodeId>),
    /// The suspensions that this search has found. They stay due, because their substitutes are loading.
    planned: BTreeSet<NodeId>,
}

impl StallingUnits {
    pub fn record_report(&mut self, now: Uptime, id: NodeId, latency: u32) {
        let unit = self.units.entry(id).or_default();
        (unit.latency, unit.reported_at) = (latency, now);
    }

    /// Whether the suspended unit `id` must not return yet.
    pub fn is_withheld(&self, id: NodeId) -> bool {
        self.units.get(&id).is_some_and(|unit| unit.is_withheld)
    }

    /// Compares each unit with the median one, and with the best member of each of its committees,
    /// which has the same work. So load alone marks none.
    pub fn update_units(&mut self, registry: &Registry, now: Uptime) {
        if self.units.is_empty() {
            return;
        }
        let get_latency = |id: &NodeId| {
            let unit = self.units.get(id).filter(|unit| now < unit.reported_at + REPORT_VALIDITY);
            unit.map_or(0, |unit| unit.latency)
        };
        let latencies = BTreeMap::from_iter(list_units(registry).map(|id| (id, get_latency(&id))));
        let mut sorted = Vec::from_iter(latencies.values().copied());
        sorted.sort_unstable();
        let median = sorted.get(sorted.len() / 2).copied().unwrap_or(0);
        let mut references = BTreeMap::new();
        for shard in (0..registry.parameters().shard_count).map(ShardId) {
            let members = registry.get_committee(shard);
            let best = members.iter().map(get_latency).min().unwrap_or(0);
            for member in members {
                let reference = references.entry(*member).or_insert(median);
                *reference = best.max(*reference);
            }
        }
        for (id, unit) in &mut self.units {
            let reference = references.get(id).copied().unwrap_or(median);
            let has_stalls = latencies
                .get(id)
                .is_some_and(|value| is_stalling(value / LATENCY_DIVISOR, reference));
            unit.stalling_since = has_stalls.then(|| unit.stalling_since.unwrap_or(now));
            unit.is_withheld &= has_stalls || unit.exclusion.is_active(now);
        }
    }

    /// Returns the units to suspend so that more committees have a threshold of members without stalls.
    pub fn plan_suspensions(&mut self, registry: &Registry, now: Uptime) -> BTreeSet<NodeId> {
        if self.last_inputs.0 == registry.version() && !self.planned.is_empty() {
            return self.planned.clone();
        }
        let is_due = |unit: &Unit| {
            unit.stalling_since.is_some_and(|since| now >= since + MIN_STALL_DURATION)
        };
        let stalling = self.units.iter().filter(|(_, unit)| is_due(unit)).map(|(id, _)| *id);
        let inputs = (registry.version(), BTreeSet::from_iter(stalling));
        if inputs == self.last_inputs {
            return BTreeSet::new();
        }
        let is_suspended = |id: &NodeId| {
            registry.get_node(*id).is_ok_and(|node| node.status == NodeStatus::Suspended)
        };
        let max_count = (list_units(registry).count() / SUSPENSION_DIVISOR)
            .max(1)
            .saturating_sub(list_units(registry).filter(is_suspended).count());
        // A lane must not leave its site for this.
        let keeps_sites = |next: Registry| {
            let mut lanes = registry.parameters().lanes();
            lanes.all(|lane| next.get_lane_site(lane) == registry.get_lane_site(lane))
                && count_remote_members(&next) <= count_remote_members(registry)
        };
        let is_allowed = |change: &LivenessChange| {
            change.suspended.len() <= max_count
                && change.preview_registry(registry).is_some_and(keeps_sites)
        };
        let change = find_urgent_change(registry, &inputs.1, &BTreeSet::new());
        self.planned = change.filter(is_allowed).unwrap_or_default().suspended;
        self.last_inputs = inputs;
        self.planned.clone()
    }

    /// Records that the planned suspensions take effect.
    pub fn begin_suspensions(&mut self, now: Uptime) {
        for id in std::mem::take(&mut self.planned) {
            let unit = self.units.entry(id).or_default();
            unit.exclusion.add_fault(now, SUSPENSION_BACKOFF);
            unit.is_withheld = true;
        }
    }
}

fn list_units(registry: &Registry) -> impl Iterator<Item = NodeId> {
    let nodes = registry.nodes().iter();
    nodes
        .filter(|node| node.role == NodeRole::Compute && node.status <= NodeStatus::Suspended)
        .map(|node| node.id)
}

/// Counts the committee members outside the site of their lane.
fn count_remote_members(registry: &Registry) -> usize {
    let count_members = |shard| {
        let site = registry.get_lane_site(registry.get_lane(shard));
        let members = registry.get_committee(shard).iter();
        members.filter(|id| site.is_some() && registry.get_site(**id) != site).count()
    };
    (0..registry.parameters().shard_count).map(ShardId).map(count_members).sum()
}
