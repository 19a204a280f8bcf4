//! Latency while committee memberships move, in virtual time.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use veract_examples::{PlannedSpawn, chain};
use veract_packets::{Packet, Request};
use veract_protocol::{
    CascadeId, LaneId, MILLISECOND, NodeId, NodeRole, NodeStatus, SECOND, ShardId,
    testing::derive_key,
};
use veract_sim::{CutKind, Fault, Layout, World};
use veract_state_machine::Peer;

use crate::support::Simulation;

const PROCESS_COUNT: u64 = 200;
const HOP_COUNT: usize = 4;
const STEP: u64 = 5 * MILLISECOND;
const SEND_INTERVAL: u64 = 50 * MILLISECOND;

/// Sends cascades through random processes to one sink, and times them until their last slot.
struct Traffic {
    simulation: Simulation,
    processes: Vec<PlannedSpawn>,
    sink: PlannedSpawn,
    read_slot: u64,
    start_times: BTreeMap<CascadeId, u64>,
    /// By start time.
    latencies: BTreeMap<u64, u64>,
}

impl Traffic {
    /// Returns the traffic after 3 s, and the longest latency of its last 2 s.
    fn start(seed: u64, layout: Layout) -> (Self, u64) {
        let (key, shard_count) = (derive_key("traffic"), layout.parameters.shard_count);
        let mut simulation = Simulation::with_layout(seed, layout);
        let world = &mut simulation.world;
        let plan_process = |index| {
            chain::plan_process(key.public_key(), ShardId(index as u16 % shard_count), index)
        };
        let mut processes: Vec<_> = (0..=PROCESS_COUNT).map(plan_process).collect();
        let (network_id, expires_at) =
            (world.oracle.registry().network_id(), world.get_time() + 60 * SECOND);
        world.submit_messages(
            processes.iter().map(|spawn| spawn.sign(network_id, &key, expires_at)),
        );
        world.wait_until_settled();
        let (sink, (start_times, latencies)) = (processes.remove(0), Default::default());
        let mut traffic =
            Self { simulation, processes, sink, read_slot: 1, start_times, latencies };
        traffic.run_for(SECOND);
        let period = traffic.run_for(2 * SECOND);
        traffic.run_for(2 * SECOND);
        let normal_latency = traffic.get_max_latency(period);
        (traffic, normal_latency)
    }

    /// Returns the period for which it ran.
    fn run_for(&mut self, duration: u64) -> std::ops::Range<u64> {
        let Simulation { world, workload, .. } = &mut self.simulation;
        let start_time = world.now();
        for offset in (0..duration).step_by(STEP as usize) {
            if offset % SEND_INTERVAL == 0 {
                let route: Vec<_> = self.processes.sample(&mut world.random, HOP_COUNT).collect();
                let payload = chain::encode_route(route[1..].iter().copied().chain([&self.sink]));
                let message = workload.sign_message(world, route[0].process, payload);
                let cascade = CascadeId::new(message.target, message.compute_id());
                self.start_times.insert(cascade, world.now());
                world.submit_messages([message]);
            }
            world.run_for(STEP);
            while let Some(entry) = world.oracle.get_entry(self.sink.process, self.read_slot + 1) {
                let cascade = entry.message.get_cascade(entry.message_id());
                let start_time = self.start_times.remove(&cascade).expect("it arrives once");
                self.latencies.insert(start_time, world.now() - start_time);
                self.read_slot += 1;
            }
        }
        start_time..world.now()
    }

    /// Returns the longest latency of the cascades that started in `period`, which must have ended.
    fn get_max_latency(&self, period: std::ops::Range<u64>) -> u64 {
        let open_count = self.start_times.values().filter(|time| period.contains(time)).count();
        assert_eq!(open_count, 0, "cascades of {period:?} have not ended");
        self.latencies.range(period).map(|(_, latency)| *latency).max().unwrap()
    }

    fn count_suspended_units(&self) -> usize {
        let nodes = self.simulation.world.oracle.registry().nodes().iter();
        nodes.filter(|node| node.status == NodeStatus::Suspended).count()
    }

    /// Returns `count` members of the committee that serves the sink and its neighbors.
    fn select_members(&self, count: usize) -> Vec<NodeId> {
        self.simulation.world.oracle.registry().get_committee(ShardId(0))[..count].to_vec()
    }

    /// Applies `fault` for 10 s. Returns the longest latencies of its first 4 s, of the rest of it,
    /// and of the 10 s after it, by which time every unit has its committee memberships back.
    fn measure_fault(&mut self, fault: Fault) -> [u64; 3] {
        let id = self.simulation.world.start_fault(fault);
        let periods = [self.run_for(4 * SECOND), self.run_for(6 * SECOND)];
        assert!(self.count_suspended_units() > 0);
        self.simulation.world.end_fault(id);
        let return_period = self.run_for(10 * SECOND);
        assert_eq!(self.count_suspended_units(), 0);
        self.run_for(2 * SECOND);
        let [first, rest] = periods;
        let latencies = [first, rest, return_period].map(|period| self.get_max_latency(period));
        let by_second = self.latencies.values().map(|latency| latency / MILLISECOND);
        let by_second = Vec::from_iter(by_second);
        let by_second =
            Vec::from_iter(by_second.chunks(20).map(|chunk| chunk.iter().max().unwrap()));
        println!("longest latency by second, ms: {by_second:?}");
        self.simulation.heal_and_verify();
        latencies
    }
}

fn assert_normal(latency: u64, normal_latency: u64) {
    // One step is the resolution of the measurement.
    assert!(
        2 * latency <= 3 * (normal_latency + STEP),
        "{latency} us, normally {normal_latency} us"
    );
}

/// Loads take several worker tasks, so these are slow enough for a load to show in the latency.
fn build_local_layout() -> Layout {
    Layout { task_delay: 10 * MILLISECOND, ..Layout::create_standard_size() }
}

#[test]
fn committee_that_loses_its_threshold_is_replaced_quickly_and_returns_prepared() {
    build_local_layout().list_variants().into_iter().for_each(check_threshold_loss);
}

fn check_threshold_loss(layout: Layout) {
    let (mut traffic, normal_latency) = Traffic::start(1, layout);
    let fault = Fault::PowerLoss(traffic.select_members(2));
    let [first, rest, after] = traffic.measure_fault(fault);
    assert!(first < 1_300 * MILLISECOND, "{first} us");
    assert_normal(rest.max(after), normal_latency);
}

#[test]
fn committee_that_loses_two_members_gets_one_substitute_at_first() {
    Layout::create_standard_size().list_variants().into_iter().for_each(check_loss_of_two_members);
}

fn check_loss_of_two_members(layout: Layout) {
    let mut world = World::new(1, layout);
    world.run_for(4 * SECOND);
    let members = world.oracle.registry().get_committee(ShardId(0))[..2].to_vec();
    world.start_fault(Fault::Kill(members.clone()));
    world.run_for(2 * SECOND);
    assert_eq!(world.get_count("storage_units_suspended"), 1);
    let registry = world.oracle.registry().clone();
    for shard in (0..registry.parameters().shard_count).map(ShardId) {
        let working = registry.get_committee(shard).iter().filter(|unit| !members.contains(unit));
        assert!(working.count() >= 2, "shard {shard}");
    }
    world.run_for(8 * SECOND);
    assert_eq!(world.get_count("storage_units_suspended"), 2);
}

#[test]
fn substitute_for_one_member_loads_no_state_after_it_gets_the_committee_membership() {
    build_local_layout().list_variants().into_iter().for_each(check_loads_of_substitute);
}

fn check_loads_of_substitute(layout: Layout) {
    let (mut traffic, normal_latency) = Traffic::start(2, layout);
    let members = traffic.select_members(1);
    traffic.simulation.world.start_fault(Fault::Kill(members));
    let start_time = traffic.simulation.world.now();
    while traffic.count_suspended_units() == 0 {
        assert!(traffic.run_for(SEND_INTERVAL).end < start_time + 10 * SECOND);
    }
    let load_count = traffic.simulation.world.get_count("compute_process_loads");
    let end_time = traffic.run_for(3 * SECOND).end;
    traffic.run_for(SECOND);
    assert_eq!(traffic.simulation.world.get_count("compute_process_loads"), load_count);
    assert_normal(traffic.get_max_latency(start_time..end_time), normal_latency);
    traffic.simulation.heal_and_verify();
}

#[test]
fn returning_unit_prepares_one_shard_of_a_lane_at_a_time() {
    Layout::create_standard_size().list_variants().into_iter().for_each(check_preparation_steps);
}

fn check_preparation_steps(layout: Layout) {
    let mut world = World::new(13, layout);
    let unit = world.list_nodes(NodeRole::Compute)[0];
    let is_suspended = |world: &World| {
        world.oracle.registry().get_node(unit).unwrap().status == NodeStatus::Suspended
    };
    let fault = world.start_fault(Fault::Kill(vec![unit]));
    world.wait_until("the suspension", 10 * SECOND, is_suspended);
    world.end_fault(fault);
    let mut counts = vec![world.get_count("compute_recovered_shards")];
    for _ in 0..100 {
        world.run_for(100 * MILLISECOND);
        counts.push(world.get_count("compute_recovered_shards"));
    }
    assert!(!is_suspended(&world));
    let lane_count = world.oracle.registry().parameters().lane_count;
    let largest_step = counts.windows(2).map(|pair| pair[1] - pair[0]).max();
    assert_eq!(largest_step, Some(lane_count.into()), "recovered shards: {counts:?}");
}

#[test]
fn units_of_many_lanes_return_a_few_at_a_time() {
    Layout::default().list_variants().into_iter().for_each(check_late_restart);
}

fn check_late_restart(layout: Layout) {
    let counters = ["compute_recovered_shards", "compute_recovery_scanned_blocks"];
    restart_suspended_units(layout, 100 * MILLISECOND, &counters);
}

/// The oracle sees a certificate before the replicas do. A unit that asks one of those still has its
/// committee memberships, and so starts to scan its lanes.
#[test]
fn units_that_restart_before_the_replicas_know_of_their_suspension_recover_no_shard() {
    Layout::default().list_variants().into_iter().for_each(check_immediate_restart);
}

fn check_immediate_restart(layout: Layout) {
    restart_suspended_units(layout, 0, &["compute_recovered_shards"]);
}

/// Restarts six units `delay` after their suspension, and requires that they return two at a time.
fn restart_suspended_units(layout: Layout, delay: u64, unchanged_counters: &[&'static str]) {
    let mut layout = Layout { compute_count: 60, ..layout };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (6, 24);
    let mut world = World::new(11, layout);
    let list_suspended = |world: &World| {
        let nodes = world.oracle.registry().nodes().iter();
        Vec::from_iter(
            nodes.filter(|node| node.status == NodeStatus::Suspended).map(|node| node.id),
        )
    };
    let find_member = |shard| world.oracle.registry().get_committee(ShardId(shard))[0];
    let fault = world.start_fault(Fault::Kill((0..6).map(find_member).collect()));
    world.wait_until("suspensions", 10 * SECOND, |world| list_suspended(world).len() == 6);
    world.run_for(delay);
    let list_counts =
        |world: &World| Vec::from_iter(unchanged_counters.iter().map(|name| world.get_count(name)));
    let initial_counts = list_counts(&world);
    world.end_fault(fault);
    // The units restart with an old registry, in which they have their committee memberships.
    world.run_for(SECOND);
    assert_eq!(list_counts(&world), initial_counts);
    for expected_count in [4, 2, 0] {
        let initial = list_suspended(&world);
        world.wait_until("a return", 5 * SECOND, |world| list_suspended(world) != initial);
        assert_eq!(list_suspended(&world).len(), expected_count);
    }
}

#[test]
fn unit_gets_no_committee_membership_back_while_the_storage_of_its_site_is_behind() {
    Layout::create_standard_size()
        .list_variants()
        .into_iter()
        .for_each(check_return_to_lagging_site);
}

fn check_return_to_lagging_site(layout: Layout) {
    let layout = Layout { storage_count: 9, ..layout }.with_three_regions();
    let site_nodes = layout.list_site_nodes(2);
    let (mut traffic, _) = Traffic::start(12, layout);
    let world = &mut traffic.simulation.world;
    let [units, storage] = [NodeRole::Compute, NodeRole::Storage].map(|role| {
        Vec::from_iter(world.list_nodes(role).into_iter().filter(|id| site_nodes.contains(id)))
    });
    let mut others = world.list_nodes(NodeRole::Storage);
    others.retain(|node| !storage.contains(node));
    let [sources, targets] = [storage, others].map(|ids| ids.into_iter().map(Peer::Node).collect());
    let kind = CutKind::Drop;
    let lag = world.start_fault(Fault::Partition { sources, targets, is_symmetric: true, kind });
    world.inject_fault(Fault::Kill(units.clone()), 8 * SECOND);
    traffic.run_for(7 * SECOND);
    let recovered_count = traffic.simulation.world.get_count("compute_recovered_shards");
    // That is longer than the timeout of a preparation.
    traffic.run_for(38 * SECOND);
    assert_eq!(traffic.simulation.world.get_count("compute_recovered_shards"), recovered_count);
    assert_eq!(traffic.count_suspended_units(), units.len());
    traffic.simulation.world.end_fault(lag);
    traffic.run_for(10 * SECOND);
    assert_eq!(traffic.count_suspended_units(), 0);
}

/// Cuts `lagging_count` of the five storage nodes of a site off from the other storage nodes, and
/// restarts the site's units after their suspension.
fn restart_units_beside_lagging_replicas(layout: Layout, lagging_count: usize) -> Traffic {
    let layout = Layout { storage_count: 15, ..layout }.with_three_regions();
    let site_nodes = layout.list_site_nodes(2);
    let (mut traffic, _) = Traffic::start(12, layout);
    let world = &mut traffic.simulation.world;
    let [units, storage] = [NodeRole::Compute, NodeRole::Storage].map(|role| {
        Vec::from_iter(world.list_nodes(role).into_iter().filter(|id| site_nodes.contains(id)))
    });
    let peers = world.list_nodes(NodeRole::Storage).into_iter().map(Peer::Node);
    let (sources, targets) =
        peers.partition(|peer| storage[..lagging_count].iter().any(|id| Peer::Node(*id) == *peer));
    world.start_fault(Fault::Partition {
        sources,
        targets,
        is_symmetric: true,
        kind: CutKind::Drop,
    });
    world.inject_fault(Fault::Kill(units.clone()), 8 * SECOND);
    traffic.run_for(8 * SECOND);
    assert_eq!(traffic.count_suspended_units(), units.len());
    traffic
}

#[test]
fn units_return_to_a_site_in_which_most_storage_nodes_are_current() {
    Layout::create_standard_size()
        .list_variants()
        .into_iter()
        .for_each(check_return_to_current_site);
}

fn check_return_to_current_site(layout: Layout) {
    let mut traffic = restart_units_beside_lagging_replicas(layout, 2);
    traffic.run_for(12 * SECOND);
    assert_eq!(traffic.count_suspended_units(), 0);
}

#[test]
fn units_of_a_lagging_site_return_when_committees_need_them() {
    Layout::create_standard_size()
        .list_variants()
        .into_iter()
        .for_each(check_return_of_required_units);
}

fn check_return_of_required_units(layout: Layout) {
    let mut traffic = restart_units_beside_lagging_replicas(layout, 5);
    traffic.run_for(5 * SECOND);
    let world = &mut traffic.simulation.world;
    let mut active = world.list_nodes(NodeRole::Compute);
    let registry = world.oracle.registry();
    active.retain(|unit| registry.get_node(*unit).unwrap().status == NodeStatus::Active);
    assert_eq!(active.len(), 3);
    world.start_fault(Fault::Kill(active));
    let period = traffic.run_for(2 * SECOND);
    traffic.run_for(10 * SECOND);
    let latency = traffic.get_max_latency(period);
    assert!(latency < 10 * SECOND, "{latency} us");
}

#[test]
fn units_that_reach_no_scheduler_are_replaced_until_they_do() {
    let (mut traffic, normal_latency) = Traffic::start(3, build_local_layout());
    let to_peers = |nodes: Vec<NodeId>| BTreeSet::from_iter(nodes.into_iter().map(Peer::Node));
    let fault = Fault::Partition {
        sources: to_peers(traffic.select_members(2)),
        targets: to_peers(traffic.simulation.world.list_nodes(NodeRole::Scheduler)),
        is_symmetric: true,
        kind: CutKind::Stall,
    };
    let [first, rest, after] = traffic.measure_fault(fault);
    assert!(first < 1_500 * MILLISECOND, "{first} us");
    assert_normal(rest.max(after), normal_latency);
    assert_eq!(traffic.simulation.world.get_count("storage_schedulers_replaced_by_escalation"), 0);
}

#[test]
fn outage_of_all_schedulers_suspends_no_unit() {
    let (mut traffic, _) = Traffic::start(4, build_local_layout());
    let schedulers = traffic.simulation.world.list_nodes(NodeRole::Scheduler);
    traffic.simulation.world.inject_fault(Fault::PowerLoss(schedulers), 7 * SECOND);
    traffic.run_for(10 * SECOND);
    assert_eq!(traffic.simulation.world.get_count("storage_units_suspended"), 0);
    traffic.simulation.heal_and_verify();
}

#[test]
fn committee_across_regions_is_replaced_within_two_seconds() {
    Layout::create_standard_size()
        .list_variants()
        .into_iter()
        .for_each(check_replacement_across_regions);
}

fn check_replacement_across_regions(layout: Layout) {
    let layout = layout.with_three_regions();
    let (mut traffic, normal_latency) = Traffic::start(5, layout.clone());
    let site = layout
        .get_site_index(traffic.simulation.world.oracle.registry().get_home(ShardId(0)).unwrap());
    let mut units = traffic.simulation.world.list_nodes(NodeRole::Compute);
    units.retain(|unit| layout.get_site_index(*unit) == site);
    let [first, _, _] = traffic.measure_fault(Fault::PowerLoss(units));
    assert!(first < normal_latency + 2 * SECOND, "{first} us, normally {normal_latency} us");
}

#[test]
fn region_is_cut_off_and_returns() {
    for site in 0..3 {
        let layout = Layout::create_standard_size().with_three_regions();
        let nodes = layout.list_site_nodes(site);
        let (mut traffic, normal_latency) = Traffic::start(6, layout);
        let fault = traffic.simulation.world.build_isolation(&nodes);
        let [first, rest, after] = traffic.measure_fault(fault);
        assert!(first < 3_500 * MILLISECOND, "site {site}: {first} us");
        // The remaining sites may be further apart.
        assert!(rest < 2 * normal_latency, "site {site}: {rest} us, normally {normal_latency} us");
        // The lanes' leaders and schedulers move back, which pauses them once.
        assert!(after < normal_latency + SECOND, "site {site}: {after} us");
        let last_second = traffic.latencies.values().rev().take((SECOND / SEND_INTERVAL) as usize);
        assert_normal(*last_second.max().unwrap(), normal_latency);
    }
}

/// Isolates the nodes of `site` that have one of `roles`, and returns the time until all shards have
/// other holders. A lane's leader has no connection to the substitutes, of which there are many.
fn measure_site_failover(site: usize, roles: &[NodeRole]) -> u64 {
    let mut layout = Layout::create_standard_size().with_three_regions();
    (layout.scheduler_count, layout.compute_count, layout.storage_count) = (120, 18, 9);
    (layout.parameters.lane_count, layout.parameters.shard_count) = (6, 120);
    let mut nodes = layout.list_site_nodes(site);
    let mut world = World::new(9, layout);
    nodes.retain(|node| roles.iter().any(|role| world.list_nodes(*role).contains(node)));
    world.run_for(6 * SECOND);
    world.delay_new_connections();
    world.start_fault(world.build_isolation(&nodes));
    let time = world.wait_until("holders outside the region", 30 * SECOND, |world| {
        let find_holder = |shard| Some(world.oracle.get_grant(ShardId(shard))?.scheduler);
        (0..120).all(|shard| find_holder(shard).is_some_and(|holder| !nodes.contains(&holder)))
    });
    println!("{time} us, {} offers", world.get_count("storage_failover_offers"));
    time
}

#[test]
fn shards_of_a_lost_region_get_holders() {
    let roles = [NodeRole::Scheduler, NodeRole::Compute, NodeRole::Storage];
    let time = measure_site_failover(0, &roles);
    assert!(time < 3_500 * MILLISECOND, "{time} us");
}

/// The lanes' leaders stay in their site, from which one of the others is 140 ms away.
#[test]
fn offer_is_accepted_although_a_new_connection_outlasts_it() {
    let time = measure_site_failover(1, &[NodeRole::Scheduler]);
    assert!(time < 1_500 * MILLISECOND, "{time} us");
}

#[test]
fn leader_that_is_cut_off_for_a_moment_suspends_no_unit() {
    let (mut traffic, _) = Traffic::start(7, Layout::create_standard_size());
    let world = &mut traffic.simulation.world;
    let leader = Peer::Node(world.find_leader(LaneId::CONTROL).unwrap());
    let units = world.list_nodes(NodeRole::Compute).into_iter().skip(2);
    let fault = Fault::Partition {
        sources: [leader].into(),
        targets: world
            .list_nodes(NodeRole::Scheduler)
            .into_iter()
            .chain(units)
            .map(Peer::Node)
            .collect(),
        is_symmetric: true,
        kind: CutKind::Stall,
    };
    world.inject_fault(fault, 2 * SECOND);
    traffic.run_for(4 * SECOND);
    assert_eq!(traffic.simulation.world.get_count("storage_units_suspended"), 0);
    traffic.simulation.heal_and_verify();
}

#[test]
fn sites_shorten_a_cascade_across_regions() {
    let layout = Layout::create_standard_size().with_three_regions();
    let [(_, without_sites), (_, with_sites)] = [false, true].map(|has_registered_sites| {
        Traffic::start(8, Layout { has_registered_sites, ..layout.clone() })
    });
    assert!(
        with_sites < 450 * MILLISECOND && 4 * with_sites < 3 * without_sites,
        "{with_sites} us, without sites {without_sites} us"
    );
}

/// No feed or poll runs a lane in which the unit has no committee membership.
#[test]
fn unit_without_a_committee_membership_is_ready_again_after_an_engine_failure() {
    let mut simulation =
        Simulation::with_layout(1, Layout { compute_count: 12, ..Layout::default() });
    simulation.assign_command("relay 100", SECOND);
    simulation.world.wait_until_settled();
    let Simulation { world, process, lane, .. } = &mut simulation;
    let registry = world.oracle.registry().clone();
    let has_committee_membership = |unit: &NodeId| {
        registry
            .parameters()
            .get_shards(*lane)
            .any(|shard| registry.get_committee(shard).contains(unit))
    };
    let unit = world
        .list_nodes(NodeRole::Compute)
        .into_iter()
        .find(|unit| !has_committee_membership(unit))
        .unwrap();
    let fault = world.start_fault(Fault::HostFailures(vec![unit]));
    let has_failed = (1..=100).any(|id| {
        let request = Request::ReadState { process: *process, slot: id, query: None };
        world.send_from_client(unit, *lane, Packet::Request { id, request: request.into() });
        world.run_for(100 * MILLISECOND);
        !world.is_node_ready(unit)
    });
    assert!(has_failed, "no replay has met an engine failure");
    world.end_fault(fault);
    world.wait_until("readiness", 4 * SECOND, |world| world.is_node_ready(unit));
}
