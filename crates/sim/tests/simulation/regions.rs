//! The loss and the return of one of three regions, on a tier with validators and an archive.

use veract_log_store::StoreOptions;
use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeRole, NodeStatus, SECOND, ShardId};
use veract_sim::{CascadeLoad, Fault, FaultId, Layout, LoadShape, World};

const MESSAGE_RATE: u64 = 200;
const LANE_COUNT: u16 = 3;

fn build_layout() -> Layout {
    let mut layout = Layout {
        scheduler_count: 6,
        compute_count: 9,
        storage_count: 12,
        has_connections: true,
        ..Layout::default()
    };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (LANE_COUNT, 6);
    // A commit across regions outlasts the simulator's own age limit of premises.
    layout.store_options.archived_hash_count = StoreOptions::default().archived_hash_count;
    layout.with_archive().with_three_regions()
}

struct Regions {
    world: World,
    load: CascadeLoad,
}

impl Regions {
    fn start(seed: u64) -> Self {
        let mut world = World::new(seed, build_layout());
        world.run_for(6 * SECOND);
        let shape = LoadShape { process_count: 60, hot_fraction: 0.0 };
        let mut load = CascadeLoad::spawn_traced_processes(&mut world, shape);
        load.follow_holders();
        load.run_load(&mut world, MESSAGE_RATE, 3 * SECOND);
        Self { world, load }
    }

    fn find_leader_site(&self, lane: LaneId) -> usize {
        build_layout().get_site_index(self.world.find_leader(lane).unwrap())
    }

    fn isolate_site(&mut self, site: usize) -> FaultId {
        let isolation = self.world.build_isolation(&build_layout().list_site_nodes(site));
        self.world.start_fault(isolation)
    }

    /// Runs the load until `is_done`, and returns the time that this took.
    fn run_until(&mut self, is_done: impl Fn(&World) -> bool) -> u64 {
        let start = self.world.now();
        while !is_done(&self.world) {
            assert!(self.world.now() < start + 20 * SECOND, "the condition is not met after 20 s");
            self.load.run_load(&mut self.world, MESSAGE_RATE, 51 * MILLISECOND);
        }
        self.world.now() - start
    }

    /// Runs the load for 4 s, and returns the worst p99 in milliseconds of the three seconds from `start`.
    fn measure_worst_second(&mut self, start: u64) -> u64 {
        self.load.run_load(&mut self.world, MESSAGE_RATE, 4 * SECOND);
        let latencies = self.load.list_p99_by_second(&self.world, start..start + 3 * SECOND);
        println!("p99 by second: {latencies:?} ms");
        latencies.into_iter().max().unwrap()
    }
}

fn has_suspended_units(world: &World) -> bool {
    let get_status = |unit: &NodeId| world.oracle.registry().get_node(*unit).unwrap().status;
    world.list_nodes(NodeRole::Compute).iter().any(|unit| get_status(unit) == NodeStatus::Suspended)
}

#[test]
fn election_of_a_control_leader_counts_towards_the_silence_of_its_predecessors_site() {
    let mut regions = Regions::start(1);
    regions.isolate_site(regions.find_leader_site(LaneId::CONTROL));
    let time = regions.run_until(has_suspended_units);
    assert!(time < 1_400 * MILLISECOND, "{time} us");
    let registry = regions.world.oracle.registry().clone();
    for unit in regions.world.list_nodes(NodeRole::Compute) {
        let is_suspended = registry.get_node(unit).unwrap().status == NodeStatus::Suspended;
        assert_eq!(is_suspended, registry.is_in_lost_site(unit), "unit {unit}");
    }
}

#[test]
fn election_of_a_cut_leader_counts_towards_the_silence_of_its_predecessors_site() {
    let mut regions = Regions::start(7);
    let former_leader = regions.world.find_leader(LaneId::CUTS);
    regions.isolate_site(regions.find_leader_site(LaneId::CUTS));
    regions.run_until(|world| {
        world.find_leader(LaneId::CUTS).is_some_and(|leader| Some(leader) != former_leader)
    });
    let time = regions.run_until(|world| world.get_count("storage_generations") > 0);
    assert!(time < 300 * MILLISECOND, "{time} us");
}

#[test]
fn loss_of_only_the_storage_nodes_of_a_site_suspends_no_unit() {
    let mut regions = Regions::start(2);
    let mut nodes = build_layout().list_site_nodes(regions.find_leader_site(LaneId::CONTROL));
    nodes.retain(|node| regions.world.list_nodes(NodeRole::Storage).contains(node));
    regions.world.start_fault(regions.world.build_isolation(&nodes));
    regions.load.run_load(&mut regions.world, MESSAGE_RATE, 3 * SECOND);
    assert_eq!(regions.world.get_count("storage_units_suspended"), 0);
}

#[test]
fn loss_and_return_of_a_region_delay_cascades_by_about_a_second() {
    for site in [1, 2] {
        let mut regions = Regions::start(3);
        let fault = regions.isolate_site(site);
        let latency = regions.measure_worst_second(regions.world.now() - SECOND);
        assert!(latency < 2_200, "site {site} is lost: {latency} ms");
        regions.world.end_fault(fault);
        regions.run_until(|world| !has_suspended_units(world));
        let latency = regions.measure_worst_second(regions.world.now() - SECOND);
        assert!(latency < 2_000, "site {site} returns: {latency} ms");
        regions.world.heal_and_verify();
    }
}

#[test]
fn leader_of_a_lane_returns_with_its_units_and_before_its_schedulers() {
    let mut regions = Regions::start(4);
    let (lane, shard) = (LaneId(0), ShardId(0));
    let site = regions.find_leader_site(lane);
    let fault = regions.isolate_site(site);
    regions.load.run_load(&mut regions.world, MESSAGE_RATE, 4 * SECOND);
    regions.world.end_fault(fault);
    regions.run_until(|world| !has_suspended_units(world));
    let time = regions.run_until(|world| {
        build_layout().get_site_index(world.oracle.get_grant(shard).unwrap().scheduler) == site
    });
    assert_eq!(regions.find_leader_site(lane), site);
    assert!(time < 1_500 * MILLISECOND, "{time} us");
}

#[test]
fn homes_return_although_a_replication_factor_leaves_their_leaders_in_other_sites() {
    let mut layout =
        Layout { scheduler_count: 3, compute_count: 9, storage_count: 6, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (6, 6);
    layout.parameters.replication_factor = Some(5);
    let mut world = World::new(1, layout.with_three_regions());
    world.run_for(10 * SECOND);
    for scheduler in world.list_nodes(NodeRole::Scheduler) {
        world.inject_fault(Fault::Kill(vec![scheduler]), 2 * SECOND);
        world.run_for(10 * SECOND);
    }
    world.heal_and_verify();
}
