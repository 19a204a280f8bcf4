//! The control lane leader's view of other nodes: their registry versions and the liveness of compute units.

use std::collections::BTreeMap;

use veract_machine::CONTROL_HEARTBEAT_INTERVAL;
use veract_protocol::{
    NodeId, NodeRole, NodeStatus, Registry, RegistryChange, RegistryVersion, SECOND, ShardId,
    wire::Packet,
};

use super::clock::Uptime;
use crate::{Context, ledger::Ledger, reader::Reader};

/// Time without a heartbeat after which a unit is replaced. The other members keep working
/// meanwhile, and a replacement must load the shard, so a quick restart should not cause one.
const SUSPENSION_TIMEOUT: u64 = 5 * SECOND;
/// Time of uninterrupted heartbeats after which a suspended unit returns.
const RESUMPTION_DELAY: u64 = 2 * SECOND;
const MAX_HEARTBEAT_GAP: u64 = 4 * CONTROL_HEARTBEAT_INTERVAL;
const REPORT_VALIDITY: u64 = 10 * SECOND;
const REPORTED_SUSPENSION: u64 = 60 * SECOND;
/// Changes are collected for this long, so that many failures cause few registry versions.
const CHECK_INTERVAL: u64 = SECOND / 2;

#[derive(Clone, Copy, Default)]
struct NodeState {
    registry_version: RegistryVersion,
    last_heartbeat: Uptime,
    /// The start of the current run of heartbeats.
    live_since: Uptime,
    reported_until: Uptime,
}

#[derive(Default)]
pub struct ControlLeader {
    nodes: BTreeMap<NodeId, NodeState>,
    /// The time of each report, by shard, reported unit and reporter.
    reports: BTreeMap<(ShardId, NodeId, NodeId), Uptime>,
    next_check: Uptime,
}

impl ControlLeader {
    pub fn handle_heartbeat(
        &mut self,
        now: Uptime,
        node: NodeId,
        registry_version: RegistryVersion,
    ) {
        let state = self.nodes.entry(node).or_default();
        if now > state.last_heartbeat + MAX_HEARTBEAT_GAP {
            state.live_since = now;
        }
        (state.last_heartbeat, state.registry_version) = (now, registry_version);
    }

    /// Suspends `unit` once a threshold of its peers in one committee have reported it.
    pub fn handle_report(
        &mut self,
        registry: &Registry,
        now: Uptime,
        reporter: NodeId,
        shard: ShardId,
        unit: NodeId,
    ) {
        let committee = registry.get_committee(shard);
        if reporter == unit || !committee.contains(&reporter) || !committee.contains(&unit) {
            return;
        }
        self.reports.retain(|_, reported_at| now < *reported_at + REPORT_VALIDITY);
        self.reports.insert((shard, unit, reporter), now);
        let reporters =
            committee.iter().filter(|member| self.reports.contains_key(&(shard, unit, **member)));
        if reporters.count() >= registry.threshold().max(2) {
            self.nodes.entry(unit).or_default().reported_until = now + REPORTED_SUSPENSION;
        }
    }

    /// Pushes new registry records to the live nodes that lack them.
    pub fn announce_registry(
        &self,
        context: &mut Context,
        now: Uptime,
        ledger: &Ledger,
        reader: &Reader,
    ) {
        let mut groups = BTreeMap::<RegistryVersion, Vec<NodeId>>::new();
        for (node, state) in
            self.nodes.iter().filter(|(_, state)| now <= state.last_heartbeat + MAX_HEARTBEAT_GAP)
        {
            groups.entry(state.registry_version).or_default().push(*node);
        }
        for (version, nodes) in groups {
            send_registry_update(context, ledger, reader, nodes, version);
        }
    }

    pub fn find_liveness_change(
        &mut self,
        context: &mut Context,
        now: Uptime,
    ) -> Option<RegistryChange> {
        if now < self.next_check {
            return None;
        }
        self.next_check = now + CHECK_INTERVAL;
        let (mut suspended, mut resumed) = (Vec::new(), Vec::new());
        for node in context.registry.nodes().iter().filter(|node| node.role == NodeRole::Compute) {
            let state = self.nodes.get(&node.id).copied().unwrap_or_default();
            let is_failed =
                now >= state.last_heartbeat + SUSPENSION_TIMEOUT || now < state.reported_until;
            let is_stable = state.last_heartbeat >= state.live_since + RESUMPTION_DELAY;
            match node.status {
                NodeStatus::Active if is_failed => suspended.push(node.id),
                NodeStatus::Suspended if !is_failed && is_stable => resumed.push(node.id),
                _ => {}
            }
        }
        if suspended.is_empty() && resumed.is_empty() {
            return None;
        }
        tracing::info!(?suspended, ?resumed, "changing committees");
        context.count("storage_units_suspended", suspended.len() as u64);
        context.count("storage_units_resumed", resumed.len() as u64);
        Some(RegistryChange::Liveness { suspended, resumed })
    }
}

/// Sends `nodes` the registry records after `version`, if there are any.
fn send_registry_update(
    context: &mut Context,
    ledger: &Ledger,
    reader: &Reader,
    nodes: Vec<NodeId>,
    version: RegistryVersion,
) {
    match reader.read_registry_update(&ledger.registry_log, version) {
        Ok(Some(update)) => context.broadcast(nodes, Packet::Registry(Box::new(update))),
        Ok(None) => {}
        Err(error) => tracing::warn!(%error, "the registry update cannot be read"),
    }
}
