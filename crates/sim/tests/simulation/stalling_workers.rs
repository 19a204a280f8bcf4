//! Schedulers and compute units whose hosts stop them for milliseconds at a time.

use std::collections::BTreeSet;

use veract_protocol::{MILLISECOND, NodeId, NodeRole, NodeStatus, SECOND, ShardId};
use veract_sim::{CascadeLoad, Fault, FaultId, Layout, LoadShape, World};

const SHARD: ShardId = ShardId(0);
const MESSAGE_RATE: u64 = 500;
/// The mean microseconds of a stall, and between two.
type Pattern = (u64, u64);
const LONG_STALLS: Pattern = (60 * MILLISECOND, 40 * MILLISECOND);
const SHORT_STALLS: Pattern = (15 * MILLISECOND, 15 * MILLISECOND);
/// These delay heartbeats too little for the lane leader's own measurements.
const FINE_STALLS: Pattern = (7 * MILLISECOND, 7 * MILLISECOND);

struct Network {
    world: World,
    load: CascadeLoad,
    initial_grant_count: usize,
}

/// Each scheduler is the only one of its lane, and every unit has shards.
fn build_crowded_layout() -> Layout {
    let mut layout = Layout { scheduler_count: 3, compute_count: 5, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (3, 6);
    layout
}

/// As at full size, a lane has two shards, and most workers are idle.
fn build_sparse_layout() -> Layout {
    let mut layout = Layout { scheduler_count: 6, compute_count: 10, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 2);
    layout
}

impl Network {
    fn new(mut layout: Layout) -> Self {
        (layout.storage_count, layout.parameters.checkpoint_slots) = (3, 10_000);
        let mut world = World::new(1, layout);
        world.run_for(6 * SECOND);
        let shape = LoadShape { process_count: 24, hot_fraction: 0.0 };
        let mut load = CascadeLoad::spawn_traced_processes(&mut world, shape);
        load.follow_holders();
        Self { initial_grant_count: world.oracle.count_requested_grants(), world, load }
    }

    fn start_stalls(&mut self, nodes: &[NodeId], (stop_time, run_time): Pattern) -> Vec<FaultId> {
        let start = |&node| self.world.start_fault(Fault::Stalls { node, stop_time, run_time });
        nodes.iter().map(start).collect()
    }

    fn end_stalls(&mut self, faults: Vec<FaultId>) {
        faults.into_iter().for_each(|fault| self.world.end_fault(fault));
    }

    fn run_load(&mut self, duration: u64) {
        self.load.run_load(&mut self.world, MESSAGE_RATE, duration);
    }

    fn measure_p99(&mut self) -> u64 {
        self.load.measure_p99(&mut self.world, MESSAGE_RATE)
    }

    /// Stalls `nodes`, and checks the p99 from `delay` on.
    fn assert_p99_recovers(
        &mut self,
        nodes: &[NodeId],
        pattern: Pattern,
        delay: u64,
    ) -> Vec<FaultId> {
        let normal_p99 = self.measure_p99();
        let faults = self.start_stalls(nodes, pattern);
        let period = self.load.run_load(&mut self.world, MESSAGE_RATE, delay);
        let p99 = self.measure_p99();
        let early_p99 = self.load.list_p99_by_second(&self.world, period);
        println!("{nodes:?}, {pattern:?}: p99 is {normal_p99}, {early_p99:?} and then {p99} ms");
        assert!(2 * p99 <= 3 * normal_p99, "p99 is {p99} ms, normally {normal_p99} ms");
        faults
    }

    fn get_home(&self) -> NodeId {
        self.world.oracle.registry().get_home(SHARD).unwrap()
    }

    fn get_holder(&self) -> NodeId {
        self.world.oracle.get_grant(SHARD).unwrap().scheduler
    }

    fn get_committee(&self) -> Vec<NodeId> {
        self.world.oracle.registry().get_committee(SHARD).to_vec()
    }

    fn count_moves(&self) -> usize {
        self.world.oracle.count_requested_grants() - self.initial_grant_count
    }

    fn count_suspensions(&self) -> u64 {
        self.world.get_count("storage_units_suspended")
    }

    fn list_workers(&self) -> Vec<NodeId> {
        [NodeRole::Scheduler, NodeRole::Compute].map(|role| self.world.list_nodes(role)).concat()
    }
}

#[test]
fn shards_leave_a_stalling_scheduler_within_5_s_and_return_only_after_its_stalls() {
    for layout in [build_crowded_layout(), build_sparse_layout()] {
        for pattern in [SHORT_STALLS, LONG_STALLS] {
            let mut network = Network::new(layout.clone());
            let home = network.get_home();
            let faults = network.assert_p99_recovers(&[home], pattern, 5 * SECOND);
            let move_count = network.count_moves();
            network.world.run_for(30 * SECOND);
            assert_ne!(network.get_holder(), home);
            assert_eq!(network.count_moves(), move_count);
            assert!(network.world.is_node_ready(home));
            network.end_stalls(faults);
            network.world.run_for(7 * SECOND);
            assert_eq!(network.get_holder(), home);
            network.world.heal_and_verify();
        }
    }
}

#[test]
fn displaced_scheduler_stays_ready_under_a_new_leader() {
    let mut network = Network::new(build_crowded_layout());
    let home = network.get_home();
    let faults = network.start_stalls(&[home], SHORT_STALLS);
    // The penalty begins after the trial.
    network.run_load(10 * SECOND);
    network.end_stalls(faults);
    let leader = network.world.find_leader(network.world.oracle.registry().get_lane(SHARD));
    network.world.start_fault(Fault::Kill(vec![leader.unwrap()]));
    network.run_load(3 * SECOND);
    assert_ne!(network.get_holder(), home, "the penalty has ended too early");
    assert!(network.world.is_node_ready(home));
    network.world.wait_until("the return", 15 * SECOND, |world| {
        world.oracle.get_grant(SHARD).is_some_and(|grant| grant.scheduler == home)
    });
    network.world.heal_and_verify();
}

#[test]
fn successor_of_a_stalling_scheduler_is_one_without_stalls() {
    let mut network = Network::new(build_sparse_layout());
    let registry = network.world.oracle.registry().clone();
    let mut stalling = registry.rank_schedulers(SHARD);
    stalling.retain(|id| Some(*id) != registry.get_home(ShardId(1)));
    let expected_holder = stalling.pop().unwrap();
    network.assert_p99_recovers(&stalling, SHORT_STALLS, 5 * SECOND);
    assert_eq!((network.get_holder(), network.count_moves()), (expected_holder, 1));
}

#[test]
fn shard_in_use_stays_with_an_idle_successor_after_the_stalls() {
    let mut network = Network::new(build_sparse_layout());
    let home = network.get_home();
    let faults = network.start_stalls(&[home], SHORT_STALLS);
    network.run_load(5 * SECOND);
    network.end_stalls(faults);
    network.load.run_load(&mut network.world, 100, 20 * SECOND);
    assert_eq!(network.count_moves(), 1);
    let leader = network.world.find_leader(network.world.oracle.registry().get_lane(SHARD));
    network.world.start_fault(Fault::Kill(vec![leader.unwrap()]));
    network.load.run_load(&mut network.world, 100, 6 * SECOND);
    assert_eq!(network.count_moves(), 1, "the lane's new leader has returned the shard");
    assert!(network.world.is_node_ready(home));
    network.world.run_for(3 * SECOND);
    assert_eq!(network.get_holder(), home);
}

#[test]
fn new_lane_leader_returns_no_shard_to_a_stalling_home() {
    let mut network = Network::new(build_sparse_layout());
    let (home, lane) = (network.get_home(), network.world.oracle.registry().get_lane(SHARD));
    network.start_stalls(&[home], SHORT_STALLS);
    // The home's exclusion, which the replicas know, ends meanwhile.
    network.world.run_for(20 * SECOND);
    let leader = network.world.find_leader(lane).unwrap();
    network.world.start_fault(Fault::Kill(vec![leader]));
    network.world.run_for(10 * SECOND);
    assert_ne!(network.world.find_leader(lane).unwrap(), leader);
    assert_eq!(network.count_moves(), 1);
}

/// As on one busy machine.
#[test]
fn nothing_moves_while_all_nodes_stall_alike() {
    for layout in [build_crowded_layout(), build_sparse_layout()] {
        let mut network = Network::new(layout);
        let nodes = [network.list_workers(), network.world.list_nodes(NodeRole::Storage)].concat();
        network.start_stalls(&nodes, SHORT_STALLS);
        network.run_load(12 * SECOND);
        assert_eq!((network.count_moves(), network.count_suspensions()), (0, 0));
    }
}

#[test]
fn stalling_scheduler_keeps_its_shards_if_all_successors_are_in_other_sites() {
    let mut network = Network::new(build_crowded_layout().with_three_regions());
    network.world.run_for(10 * SECOND);
    network.initial_grant_count = network.world.oracle.count_requested_grants();
    network.start_stalls(&[network.get_home()], FINE_STALLS);
    network.world.run_for(15 * SECOND);
    assert_eq!(network.count_moves(), 0);
}

/// The operator has registered no sites.
#[test]
fn stalling_scheduler_keeps_its_shards_if_all_successors_are_far_away() {
    for (delay, expected_count) in [(0, 1), (30 * MILLISECOND, 0)] {
        let mut layout = build_sparse_layout();
        layout.parameters.shard_count = 1;
        let mut network = Network::new(layout);
        let mut others = network.world.list_nodes(NodeRole::Scheduler);
        others.retain(|id| *id != network.get_home());
        for replica in network.world.list_nodes(NodeRole::Storage) {
            others.iter().for_each(|id| network.world.limit_link(*id, replica, u64::MAX, delay));
        }
        network.start_stalls(&[network.get_home()], FINE_STALLS);
        network.world.run_for(15 * SECOND);
        assert_eq!(network.count_moves(), expected_count, "with a delay of {delay} µs");
    }
}

/// Brief stalls visit all workers in turn. Longer ones always hit the holder and two current members.
#[test]
fn wandering_stalls_move_little() {
    for (period, max_move_count) in [(SECOND, 0), (3 * SECOND, 6), (8 * SECOND, 6)] {
        let mut network = Network::new(build_sparse_layout());
        let (end, workers) = (network.world.now() + 60 * SECOND, network.list_workers());
        let mut round = 0;
        while network.world.now() < end {
            let nodes = match period {
                SECOND => Vec::from_iter(workers.iter().copied().skip(round % 6).step_by(6)),
                _ => [&[network.get_holder()], &network.get_committee()[..2]].concat(),
            };
            let faults = network.start_stalls(&nodes, SHORT_STALLS);
            network.world.run_for(period);
            network.end_stalls(faults);
            round += 1;
        }
        let counts = (network.count_moves(), network.count_suspensions());
        println!("period of {period} µs: {counts:?} moves and suspensions");
        assert!(counts.0 <= max_move_count && counts.1 <= 2, "{counts:?} with {period} µs");
        network.world.heal_and_verify();
    }
}

#[test]
fn one_stalling_unit_delays_no_cascade_and_stays() {
    for pattern in [SHORT_STALLS, LONG_STALLS] {
        let mut network = Network::new(build_crowded_layout());
        network.assert_p99_recovers(&network.get_committee()[..1], pattern, 5 * SECOND);
        assert_eq!(network.count_suspensions(), 0);
    }
}

#[test]
fn one_of_two_stalling_members_is_replaced_until_its_stalls_end() {
    for (layout, pattern) in
        [(build_crowded_layout(), LONG_STALLS), (build_sparse_layout(), SHORT_STALLS)]
    {
        let mut network = Network::new(layout);
        let committee = network.get_committee();
        let faults = network.assert_p99_recovers(&committee[..2], pattern, 8 * SECOND);
        network.world.run_for(70 * SECOND);
        assert_eq!(network.count_suspensions(), 1);
        assert_eq!(network.world.get_count("storage_units_resumed"), 0);
        network.end_stalls(faults);
        network.world.run_for(10 * SECOND);
        assert_eq!(network.get_committee(), committee);
        network.world.heal_and_verify();
    }
}

#[test]
fn substitute_of_a_stalling_member_is_one_without_stalls() {
    let mut network = Network::new(Layout { compute_count: 16, ..build_sparse_layout() });
    let (committee, registry) = (network.get_committee(), network.world.oracle.registry().clone());
    let change = veract_protocol::RegistryChange::Liveness {
        suspended: committee[..1].to_vec(),
        resumed: Vec::new(),
    };
    let preview = registry.apply_record(&registry.build_record(change)).unwrap();
    let mut stalling = BTreeSet::from_iter(preview.get_committee(SHARD).iter().copied());
    stalling.remove(&committee[2]);
    stalling.insert(committee[0]);
    let nodes = Vec::from_iter(stalling.iter().copied());
    network.assert_p99_recovers(&nodes, SHORT_STALLS, 8 * SECOND);
    let members = network.get_committee();
    assert!(members.iter().filter(|id| stalling.contains(id)).count() <= 1, "{members:?}");
}

/// Its own work makes each member wait for a core.
#[test]
fn committee_whose_members_all_wait_for_cores_stays() {
    let mut network = Network::new(Layout { compute_count: 16, ..build_sparse_layout() });
    network.start_stalls(&network.get_committee(), SHORT_STALLS);
    network.run_load(10 * SECOND);
    assert_eq!(network.count_suspensions(), 0);
}

/// With one scheduler, half of the workers fail, so the control lane's leader makes no urgent change.
#[test]
fn unit_that_was_suspended_for_stalls_returns_at_once_if_others_fail() {
    for (scheduler_count, timeout) in [(3, 3 * SECOND), (1, 6 * SECOND)] {
        let mut network = Network::new(Layout { scheduler_count, ..build_crowded_layout() });
        let stalling = network.get_committee()[..2].to_vec();
        network.start_stalls(&stalling, LONG_STALLS);
        network.run_load(8 * SECOND);
        assert_eq!(network.count_suspensions(), 1);
        let mut others = network.world.list_nodes(NodeRole::Compute);
        others.retain(|id| !stalling.contains(id));
        network.world.start_fault(Fault::Kill(others));
        network.run_load(timeout);
        let registry = network.world.oracle.registry();
        assert!(
            stalling.iter().all(|id| registry.get_node(*id).unwrap().status == NodeStatus::Active)
        );
    }
}
