//! The latest reports of the storage nodes, this one included.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
};

use veract_log_store::HeightSet;
use veract_protocol::{Height, LaneId, NodeId, NodeRole, Registry, SECOND};
use veract_state_machine::Instant;

use crate::{
    message::{Body, CatalogPosition, HeightBounds, Report},
    placement::{Holders, get_failure_tolerance},
    round::Round,
    version::Layout,
};

/// A node sends about this many reports per second, and each peer at most one.
const REPORTS_PER_SECOND: u64 = 16;
/// A report counts for this many intervals.
const REPORT_LIFETIME: u64 = 3;

#[derive(Default)]
pub struct Peers {
    /// Each has the time at which it expires.
    reports: BTreeMap<NodeId, (Instant, Report)>,
    /// The catalog positions of this node's reports that have not expired, each with its expiry.
    own_positions: VecDeque<(Instant, CatalogPosition)>,
    next_report_at: Instant,
}

fn get_report_interval(registry: &Registry) -> u64 {
    SECOND.max(registry.get_replicas(LaneId::CUTS).len() as u64 * SECOND / REPORTS_PER_SECOND)
}

/// Whether the sender of `report` has deleted a block of `lane` from `first` to `last`.
fn has_deleted(report: &Report, lane: LaneId, (first, last): HeightBounds) -> bool {
    let mut deleted = report.deleted_heights.get(&lane).into_iter().flatten();
    deleted.any(|bounds| bounds.0 <= last && first <= bounds.1)
}

impl Peers {
    fn add_report(&mut self, round: &Round, node: NodeId, mut report: Report) {
        let lifetime = REPORT_LIFETIME * get_report_interval(&round.registry);
        // A node whose log lags lacks the fragments of versions that it does not know.
        let min_position = self
            .own_positions
            .front()
            .filter(|_| self.own_positions.len() > 1)
            .map(|(_, position)| *position);
        let min_position =
            min_position.unwrap_or_default().max((round.registry.recovery_epoch(), 0));
        report.incomplete_layouts.take_if(|_| report.catalog_position < min_position);
        self.reports.insert(node, (round.now + lifetime, report));
    }

    /// Answers the first report of `node` at once, because it can read from no peer that it has not heard.
    pub fn handle_report(&mut self, round: &mut Round, node: NodeId, report: Report) {
        if let Some((_, own)) =
            self.reports.get(&round.node_id()).filter(|_| !self.is_responsive(node))
        {
            round.send(node, &Body::Report(own.clone()));
        }
        self.add_report(round, node, report);
    }

    pub fn remove_peer(&mut self, node: NodeId) {
        self.reports.remove(&node);
    }

    /// Drops the expired reports, and sends this node's if it is due or its availability has changed.
    pub fn exchange_reports(&mut self, round: &mut Round, report: Report) {
        let own_id = round.node_id();
        self.reports.retain(|node, (expires_at, _)| {
            *expires_at > round.now
                && round.registry.get_node(*node).is_ok_and(|node| node.can_connect())
        });
        self.own_positions.retain(|(expires_at, position)| {
            *expires_at > round.now && *position <= report.catalog_position
        });
        if round.now >= self.next_report_at || self.is_available(own_id) != report.is_available {
            let interval = get_report_interval(&round.registry);
            self.next_report_at = round.now + interval;
            self.own_positions
                .push_back((round.now + REPORT_LIFETIME * interval, report.catalog_position));
            let peers = round.registry.nodes().iter().filter(|node| {
                node.role == NodeRole::Storage && node.can_connect() && node.id != own_id
            });
            round.broadcast(peers.map(|node| node.id).collect(), &Body::Report(report.clone()));
        }
        self.add_report(round, own_id, report);
    }

    pub fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        self.reports.iter().map(|(node, (_, report))| (*node, report))
    }

    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.reports.contains_key(&node)
    }

    /// Whether a majority of each active replica set responds.
    pub fn has_majority(&self, round: &Round) -> bool {
        round.active_sets().iter().all(|set| {
            let responsive = set.iter().filter(|node| self.is_responsive(**node));
            responsive.count() > get_failure_tolerance(set.len())
        })
    }

    pub fn is_available(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|(_, report)| report.is_available)
    }

    /// Iterates over the nodes that report no missing fragment in `layout`.
    pub fn list_ready_holders(&self, layout: Layout) -> impl Iterator<Item = NodeId> {
        let is_ready = move |report: &Report| {
            report.incomplete_layouts.as_ref().is_some_and(|layouts| !layouts.contains(&layout))
        };
        self.reports().filter(move |(_, report)| is_ready(report)).map(|(node, _)| node)
    }

    /// Returns the blocks that a majority of the members has deleted. Only members that have all their
    /// fragments count.
    pub fn list_deleted_heights(
        &self,
        registry: &Registry,
    ) -> Vec<(LaneId, RangeInclusive<Height>)> {
        let members = registry.get_replicas(LaneId::CUTS);
        let reports = members.iter().filter_map(|node| Some(&self.reports.get(node)?.1));
        let reports =
            reports.filter(|report| report.incomplete_layouts.as_ref().is_some_and(Vec::is_empty));
        let list_ranges = |lane| {
            let bounds = reports.clone().filter_map(|report| report.deleted_heights.get(&lane));
            let edges = bounds.flatten().flat_map(|(first, last)| [first.saturating_sub(1), *last]);
            let edges = Vec::from_iter(BTreeSet::from_iter(edges));
            // No report begins or ends between two adjacent edges.
            let is_deleted = |heights: &RangeInclusive<Height>| {
                let bounds = heights.clone().into_inner();
                let holders = reports.clone().filter(|report| has_deleted(report, lane, bounds));
                holders.count() > get_failure_tolerance(members.len())
            };
            let ranges = edges.windows(2).map(|pair| pair[0] + 1..=pair[1]).filter(is_deleted);
            HeightSet::from_iter(ranges).into_iter().map(move |heights| (lane, heights))
        };
        registry.parameters().lanes().flat_map(list_ranges).collect()
    }

    pub fn has_deleted_segments(&self) -> bool {
        self.reports().any(|(_, report)| !report.deleted_heights.is_empty())
    }

    /// Whether a repair has found too few fragments of a file that some node has deleted.
    pub fn has_lost_deleted_file(&self) -> bool {
        let mut losses = self.reports().flat_map(|(_, report)| &report.lost_heights);
        losses.any(|(lane, bounds)| {
            self.reports().any(|(_, report)| has_deleted(report, *lane, *bounds))
        })
    }

    /// Whether the nodes that respond may have enough fragments of the files in `layout`.
    pub fn may_be_readable(&self, registry: &Registry, layout: Layout) -> bool {
        let nodes = self.reports().filter(|(_, report)| !report.is_empty).map(|(node, _)| node);
        Holders::from_registry(registry, layout).count_fragments(nodes) >= layout.data_count.into()
    }

    /// Returns a lower bound of the fragments that each file in `layout` has beyond those it needs.
    pub fn count_spare_fragments(&self, registry: &Registry, layout: Layout) -> i64 {
        let holders = Holders::from_registry(registry, layout);
        holders.count_fragments(self.list_ready_holders(layout)) as i64
            - i64::from(layout.data_count)
    }
}
