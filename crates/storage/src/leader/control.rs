//! The control lane leader's view of other nodes: their registry versions and the liveness of compute units.

use std::collections::{BTreeMap, BTreeSet};

use veract_packets::{Packet, UnitReport};
use veract_protocol::{
    MILLISECOND, Node, NodeId, NodeRole, NodeStatus, Registry, RegistryChange, RegistryVersion,
    SECOND, ShardId,
};
use veract_replication::Replica;
use veract_state_machine::{CONTROL_HEARTBEAT_INTERVAL, ISOLATION_ROUND_COUNT};

use crate::{Context, clock::Uptime, reader::Reader, state_machine::LaneStateMachine};

use super::{
    committee_memberships::{
        Handover, LivenessChange, find_urgent_change, list_stalled_shards, select_return_group,
    },
    stalling_units::StallingUnits,
    validator_liveness::ValidatorLiveness,
};

/// Time without a heartbeat after which a node is pinged, since it may not know this leader.
const PING_DELAY: u64 = CONTROL_HEARTBEAT_INTERVAL + 50 * MILLISECOND;
/// Time without a heartbeat after which units are replaced if their committee has lost its threshold.
/// At a round trip of 150 ms it covers one retransmission, or a new connection and a ping.
const STALL_TIMEOUT: u64 = 750 * MILLISECOND;
/// Units that fail together sent their last heartbeats within one interval, and are replaced together.
const JOINT_FAILURE_TIMEOUT: u64 = STALL_TIMEOUT - CONTROL_HEARTBEAT_INTERVAL - 50 * MILLISECOND;
/// The time for which no scheduler has answered a unit when it first reports that.
const ISOLATION_DELAY: u64 = ISOLATION_ROUND_COUNT * CONTROL_HEARTBEAT_INTERVAL;
/// Time without a heartbeat after which a unit is replaced. The other members keep working
/// meanwhile, and a replacement must load the shard, so a quick restart should not cause one.
const SUSPENSION_TIMEOUT: u64 = 5 * SECOND;
/// Time of uninterrupted heartbeats after which a suspended unit's return is prepared.
const RESUMPTION_DELAY: u64 = 2 * SECOND;
const MAX_HEARTBEAT_GAP: u64 = 4 * CONTROL_HEARTBEAT_INTERVAL;
/// A site whose storage nodes have been silent for longer did not fail with the former leader.
const MAX_INHERITED_SILENCE: u64 = 3 * SECOND;
const REPORT_VALIDITY: u64 = 10 * SECOND;
const REPORTED_SUSPENSION: u64 = 60 * SECOND;
const CHECK_INTERVAL: u64 = 50 * MILLISECOND;
/// Time after which a change that the registry does not show is chosen again.
const CHANGE_TIMEOUT: u64 = SECOND;

#[derive(Clone, Copy, Default)]
struct NodeState {
    registry_version: RegistryVersion,
    last_heartbeat: Uptime,
    has_heartbeat: bool,
    /// Until its first heartbeat, the time for which its site had been silent at this leader's election.
    inherited_silence: u64,
    /// The start of the current run of heartbeats.
    live_since: Uptime,
    reported_until: Uptime,
    /// Until then, the unit counts as cut off from the schedulers.
    isolated_until: Uptime,
    /// When the node was last known to reach this leader and the schedulers.
    working_at: Uptime,
    next_ping: Uptime,
    /// Until then, the unit counts as waiting for the storage nodes of its site.
    site_lagging_until: Uptime,
}

impl NodeState {
    fn has_failed_for(&self, now: Uptime, duration: u64) -> bool {
        now + self.inherited_silence >= self.working_at + duration || now < self.reported_until
    }
}

#[derive(Default)]
pub struct ControlLeader {
    pub validators: ValidatorLiveness,
    pub stalling_units: StallingUnits,
    nodes: BTreeMap<NodeId, NodeState>,
    /// The time of each report, by shard, reported unit and reporter.
    reports: BTreeMap<(ShardId, NodeId, NodeId), Uptime>,
    next_check: Uptime,
    next_silence_check: Uptime,
    /// The version on which the last change was based, and when it times out.
    last_change: Option<(RegistryVersion, Uptime)>,
    /// The last inputs for which no urgent change existed.
    hopeless_failure: Option<(RegistryVersion, [BTreeSet<NodeId>; 2])>,
    handover: Handover,
    next_handover_check: Uptime,
}

impl ControlLeader {
    pub fn handle_heartbeat(
        &mut self,
        now: Uptime,
        node: NodeId,
        registry_version: RegistryVersion,
    ) {
        let state = self.nodes.entry(node).or_default();
        if now >= state.isolated_until {
            if now > state.working_at + STALL_TIMEOUT {
                state.live_since = now;
            }
            state.working_at = now;
        }
        (state.last_heartbeat, state.registry_version) = (now, registry_version);
        (state.has_heartbeat, state.inherited_silence) = (true, 0);
        state.next_ping = now + PING_DELAY;
    }

    /// Counts the silence of a site's units from that of its storage nodes, which `replica` has measured
    /// before this term. Otherwise the election and [`STALL_TIMEOUT`] would add up (journal/decisions/region-loss.md).
    pub fn inherit_silences(&mut self, context: &Context, now: Uptime, replica: &Replica) {
        if now >= STALL_TIMEOUT || now < self.next_silence_check {
            return;
        }
        self.next_silence_check = now + 1;
        let sites = replica.list_silent_sites(context);
        for (id, state) in self.nodes.iter_mut().filter(|(_, state)| !state.has_heartbeat) {
            let silence = context.registry.get_site(*id).and_then(|site| sites.get(&site));
            let silence = silence.filter(|silence| **silence < MAX_INHERITED_SILENCE);
            state.inherited_silence = silence.map_or(0, |silence| silence.saturating_sub(now));
        }
    }

    pub fn handle_unit_report(
        &mut self,
        registry: &Registry,
        now: Uptime,
        unit: NodeId,
        report: UnitReport,
    ) {
        match report {
            UnitReport::Prepared(shards) => self.handover.handle_prepared(now, unit, &shards),
            UnitReport::SiteLagging => {
                self.nodes.entry(unit).or_default().site_lagging_until = now + RESUMPTION_DELAY
            }
            UnitReport::Isolated(schedulers) => {
                // Otherwise the schedulers are at fault, and a substitute would not reach them either.
                let was_reachable = |id: &NodeId| {
                    registry.get_key(*id, NodeRole::Scheduler).is_ok()
                        && self.nodes.get(id).is_some_and(|state| {
                            !state.has_failed_for(now, JOINT_FAILURE_TIMEOUT)
                                && now >= state.live_since + 2 * ISOLATION_DELAY
                        })
                };
                if schedulers.iter().any(was_reachable) {
                    let state = self.nodes.entry(unit).or_default();
                    state.isolated_until = now + STALL_TIMEOUT;
                    state.working_at = state.working_at.min(now.saturating_sub(ISOLATION_DELAY));
                }
            }
        }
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
        if reporters.count() >= registry.get_threshold(shard).max(2) {
            self.nodes.entry(unit).or_default().reported_until = now + REPORTED_SUSPENSION;
        }
    }

    /// Pushes new registry records to the live nodes that lack them.
    pub fn announce_registry(
        &self,
        context: &mut Context,
        now: Uptime,
        state_machine: &LaneStateMachine,
        reader: &Reader,
    ) {
        let mut groups = BTreeMap::<RegistryVersion, Vec<NodeId>>::new();
        for (node, state) in
            self.nodes.iter().filter(|(_, state)| now <= state.last_heartbeat + MAX_HEARTBEAT_GAP)
        {
            groups.entry(state.registry_version).or_default().push(*node);
        }
        for (version, nodes) in groups {
            send_registry_update(context, state_machine, reader, nodes, version);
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
        self.ping_silent_nodes(context, now);
        let version = context.registry.version();
        if self.last_change.is_some_and(|(base, deadline)| base == version && now < deadline) {
            return None;
        }
        let change = self.find_unit_change(context, now).or_else(|| {
            let change = self.validators.find_change(&context.registry, now)?;
            tracing::info!(?change.suspended, ?change.resumed, "changing validators");
            context.count("storage_validators_suspended", change.suspended.len() as u64);
            context.count("storage_validators_resumed", change.resumed.len() as u64);
            Some(change)
        })?;
        self.last_change = Some((version, now + CHANGE_TIMEOUT));
        Some(change.to_registry_change())
    }

    fn find_unit_change(&mut self, context: &mut Context, now: Uptime) -> Option<LivenessChange> {
        let change = self
            .find_urgent_change(context, now)
            .or_else(|| self.find_planned_change(context, now))?;
        tracing::info!(?change.suspended, ?change.resumed, "changing committees");
        context.count("storage_units_suspended", change.suspended.len() as u64);
        context.count("storage_units_resumed", change.resumed.len() as u64);
        Some(change)
    }

    /// A new leader pings every node at once. Later pings slow down as a silence lasts.
    fn ping_silent_nodes(&mut self, context: &mut Context, now: Uptime) {
        let mut silent = Vec::new();
        for node in context.registry.nodes() {
            let state = self.nodes.entry(node.id).or_default();
            if is_heartbeat_expected(node) && now >= state.next_ping {
                state.next_ping = now + PING_DELAY.max(now - state.last_heartbeat);
                silent.push(node.id);
            }
        }
        if !silent.is_empty() {
            context.broadcast(silent, Packet::Ping);
        }
    }

    /// Returns the compute units with `status` whose state `is_match`.
    fn select_units(
        &self,
        registry: &Registry,
        status: NodeStatus,
        is_match: impl Fn(&NodeState) -> bool,
    ) -> BTreeSet<NodeId> {
        let units = registry.nodes().iter().filter(|node| node.role == NodeRole::Compute);
        let ids = units.filter(|node| node.status == status).map(|node| node.id);
        ids.filter(|id| self.nodes.get(id).is_some_and(&is_match)).collect()
    }

    fn list_failed_units(
        &self,
        registry: &Registry,
        now: Uptime,
        duration: u64,
    ) -> BTreeSet<NodeId> {
        let has_failed = |state: &NodeState| state.has_failed_for(now, duration);
        let mut failed = self.select_units(registry, NodeStatus::Active, has_failed);
        failed.append(&mut self.select_units(registry, NodeStatus::Suspended, has_failed));
        failed
    }

    fn list_returned_units(&self, registry: &Registry, now: Uptime) -> BTreeSet<NodeId> {
        self.select_units(registry, NodeStatus::Suspended, |state| {
            state.working_at > 0 && !state.has_failed_for(now, STALL_TIMEOUT)
        })
    }

    /// Removes from `units` those of each site in which most of them wait for its storage nodes. Such a
    /// wait may take any time, and must not count as that of a preparation.
    fn remove_lagging_sites(&self, registry: &Registry, now: Uptime, units: &mut BTreeSet<NodeId>) {
        let mut balances = BTreeMap::<_, isize>::new();
        for unit in &*units {
            let is_waiting = now < self.nodes[unit].site_lagging_until;
            *balances.entry(registry.get_site(*unit)).or_default() +=
                if is_waiting { 1 } else { -1 };
        }
        units.retain(|unit| balances[&registry.get_site(*unit)] <= 0);
    }

    /// Whether most schedulers and compute units reach this leader. Otherwise it may be the one that
    /// is cut off, and its change would take effect when the partition ends.
    fn is_majority_heard(&self, registry: &Registry, now: Uptime) -> bool {
        let nodes = registry.nodes().iter().filter(|node| is_heartbeat_expected(node));
        let is_heard = |node: &&Node| {
            let state = self.nodes.get(&node.id);
            state.is_some_and(|state| {
                state.has_heartbeat && now < state.last_heartbeat + JOINT_FAILURE_TIMEOUT
            })
        };
        2 * nodes.clone().filter(is_heard).count() > nodes.count()
    }

    /// Returns a change that gives committees their threshold back.
    fn find_urgent_change(&mut self, context: &mut Context, now: Uptime) -> Option<LivenessChange> {
        let registry = &context.registry;
        let failed = self.list_failed_units(registry, now, STALL_TIMEOUT);
        if failed.is_empty()
            || list_stalled_shards(registry, &failed).is_empty()
            || !self.is_majority_heard(registry, now)
        {
            return None;
        }
        // Until then, a unit of another site may still be connecting to this leader.
        let failed = match now < STALL_TIMEOUT {
            true => failed,
            false => self.list_failed_units(registry, now, JOINT_FAILURE_TIMEOUT),
        };
        let returned = &self.list_returned_units(registry, now) - &failed;
        let inputs = (registry.version(), [failed, returned]);
        if self.hopeless_failure.as_ref() == Some(&inputs) {
            return None;
        }
        let change = find_urgent_change(registry, &inputs.1[0], &inputs.1[1]);
        self.hopeless_failure = change.is_none().then_some(inputs);
        change.inspect(|_| context.count("storage_urgent_committee_changes", 1))
    }

    /// Returns the suspensions and returns that are due, once their units are prepared.
    fn find_planned_change(
        &mut self,
        context: &mut Context,
        now: Uptime,
    ) -> Option<LivenessChange> {
        if now < self.next_handover_check {
            return None;
        }
        self.next_handover_check = now + CONTROL_HEARTBEAT_INTERVAL;
        let registry = &context.registry;
        self.stalling_units.update_units(registry, now);
        let list_failed = |duration| {
            self.select_units(registry, NodeStatus::Active, |state| {
                state.has_failed_for(now, duration)
            })
        };
        // Once one unit is due, the others that are about to be join its change. Otherwise a committee membership
        // could go to a failed unit, or the first unit to return could get every substitute's committee membership.
        let mut change = LivenessChange::default();
        let is_stable =
            |id: &NodeId| self.nodes[id].working_at >= self.nodes[id].live_since + RESUMPTION_DELAY;
        let mut returned = self.list_returned_units(registry, now);
        // A stalling member is better than a failed one.
        let failed = self.list_failed_units(registry, now, STALL_TIMEOUT);
        if failed.is_empty() || list_stalled_shards(registry, &failed).is_empty() {
            returned.retain(|id| !self.stalling_units.is_withheld(*id));
        }
        self.remove_lagging_sites(registry, now, &mut returned);
        if returned.iter().any(is_stable) {
            change.resumed = select_return_group(registry, returned);
        }
        if !list_failed(SUSPENSION_TIMEOUT).is_empty() {
            change.suspended = list_failed(MAX_HEARTBEAT_GAP);
        }
        // Stalls come last: their substitute might be a unit that has just failed.
        let is_for_stalls =
            change == LivenessChange::default() && list_failed(MAX_HEARTBEAT_GAP).is_empty();
        if is_for_stalls {
            change.suspended = self.stalling_units.plan_suspensions(registry, now);
        }
        let is_due = self.handover.prepare_change(context, now, &change);
        if is_due && is_for_stalls {
            tracing::warn!(units = ?change.suspended, "suspending compute units whose hosts stall");
            context.count("storage_stalling_units_suspended", change.suspended.len() as u64);
            self.stalling_units.begin_suspensions(now);
        }
        is_due.then_some(change)
    }
}

fn is_heartbeat_expected(node: &Node) -> bool {
    node.role != NodeRole::Storage && node.status <= NodeStatus::Suspended
}

/// Sends `nodes` the registry records after `version`, if there are any.
fn send_registry_update(
    context: &mut Context,
    state_machine: &LaneStateMachine,
    reader: &Reader,
    nodes: Vec<NodeId>,
    version: RegistryVersion,
) {
    match reader.read_registry_update(&state_machine.registry_log, version) {
        Ok(Some(update)) => context.broadcast(nodes, Packet::Registry(Box::new(update))),
        Ok(None) => {}
        Err(error) => tracing::warn!(%error, "the registry update cannot be read"),
    }
}
