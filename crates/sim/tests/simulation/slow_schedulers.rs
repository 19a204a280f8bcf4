//! Schedulers that answer, but far more slowly than their peers.

use std::{collections::BTreeSet, ops::Range};

use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeRole, Record, SECOND, ShardId};
use veract_sim::{CascadeLoad, CutKind, Fault, Layout, World};
use veract_state_machine::Peer;

const LANE: LaneId = LaneId(0);
const SHARD: ShardId = ShardId(0);
const MESSAGE_RATE: u64 = 300;
/// Microseconds for which a slow scheduler is stopped in each cycle, and the cycle's length.
type DutyCycle = (u64, u64);
const THROTTLED: DutyCycle = (250 * MILLISECOND, 300 * MILLISECOND);
/// An event waits 8 ms on average.
const STARVED: DutyCycle = (18 * MILLISECOND, 20 * MILLISECOND);

/// One lane with one shard for each of eight schedulers.
struct Network {
    world: World,
    load: CascadeLoad,
    home: NodeId,
}

impl Network {
    fn new() -> Self {
        Self::with_shard_count(8)
    }

    /// With fewer shards, the other schedulers are idle.
    fn with_shard_count(shard_count: u16) -> Self {
        let mut layout = Layout { scheduler_count: 8, storage_count: 3, ..Layout::default() };
        (layout.parameters.lane_count, layout.parameters.shard_count) = (1, shard_count);
        layout.parameters.checkpoint_slots = 10_000;
        let mut world = World::new(1, layout);
        world.run_for(4 * SECOND);
        let load = CascadeLoad::spawn_processes(&mut world);
        let home = world.oracle.registry().get_home(SHARD).unwrap();
        Self { world, load, home }
    }

    fn get_holder(&self) -> NodeId {
        self.world.oracle.get_grant(SHARD).unwrap().scheduler
    }

    fn count_grants(&self) -> usize {
        let records =
            self.world.oracle.get_lane_blocks(LANE).iter().flat_map(|block| &block.records);
        records.filter(|record| matches!(record, Record::Grant(_))).count()
    }

    /// Runs the load for `duration`, and slows the node that `select_node` returns in each cycle.
    fn run_slowly(
        &mut self,
        (pause, cycle): DutyCycle,
        duration: u64,
        select_node: impl Fn(&Self) -> NodeId,
    ) -> Range<u64> {
        let start = self.world.now();
        while self.world.now() < start + duration {
            self.world.inject_fault(Fault::Pause(select_node(self)), pause);
            // A shorter run starts no cascade at the usual rate.
            let rate = MESSAGE_RATE.max(11 * SECOND / cycle);
            self.load.run_load(&mut self.world, rate, cycle);
        }
        start..self.world.now()
    }

    fn run_normally(&mut self, duration: u64) -> Range<u64> {
        self.load.run_load(&mut self.world, MESSAGE_RATE, duration)
    }

    fn get_p99(&mut self, period: Range<u64>) -> u64 {
        self.load.run_load(&mut self.world, 0, 500 * MILLISECOND);
        self.load.get_percentile(&self.world, period, 99)
    }

    /// Slows the home until its shard has moved. Returns that time, and the time until it is back.
    fn measure_exclusion(&mut self) -> (u64, u64) {
        let (home, start) = (self.home, self.world.now());
        while self.get_holder() == home {
            assert!(self.world.now() < start + 5 * SECOND, "the shard has not moved");
            self.run_slowly(STARVED, STARVED.1, |_| home);
        }
        let move_time = self.world.now() - start;
        let return_time = self.world.wait_until("the return", 60 * SECOND, |world| {
            world.oracle.get_grant(SHARD).unwrap().scheduler == home
        });
        (move_time, return_time)
    }

    fn delay_links(&mut self, scheduler: NodeId) {
        for replica in self.world.list_nodes(NodeRole::Storage) {
            self.world.limit_link(scheduler, replica, u64::MAX, 30 * MILLISECOND);
        }
    }
}

#[test]
fn slow_scheduler_gives_up_its_shards_without_a_rollback_or_a_stall() {
    for duty_cycle in [THROTTLED, STARVED] {
        let mut network = Network::new();
        let (home, generation_count) =
            (network.home, network.world.get_count("storage_generations"));
        let grant_count = network.count_grants();
        let periods = [
            network.run_normally(2 * SECOND),
            network.run_slowly(duty_cycle, 5 * SECOND, |_| home),
            network.run_slowly(duty_cycle, 3 * SECOND, |_| home),
        ];
        let [before, during, after] = periods.map(|period| network.get_p99(period));
        println!("{duty_cycle:?}: p99 is {before} ms, then {during} ms, then {after} ms");
        assert_ne!(network.get_holder(), home);
        assert!(after <= before * 3 / 2, "p99 went from {before} to {after} ms");
        // Three hops through the stopped scheduler take this long without any move.
        assert!(during <= before + 100 + 3 * duty_cycle.1 / MILLISECOND, "p99 was {during} ms");
        assert_eq!(network.world.get_count("storage_generations"), generation_count);
        assert_eq!(network.count_grants(), grant_count + 1, "the shard moves exactly once");
        assert_eq!(network.world.get_count("storage_slow_scheduler_moves"), 1);
        network.world.heal_and_verify();
    }
}

#[test]
fn each_repeat_doubles_the_exclusion_of_a_slow_scheduler_and_moves_it_at_once() {
    let mut network = Network::new();
    for index in 0..3 {
        let (move_time, return_time) = network.measure_exclusion();
        assert!(index == 0 || move_time < 3 * SECOND / 2, "move {index} took {move_time} µs");
        // The trial of 4 s precedes each exclusion.
        let expected_time = (4 + (10 << index)) * SECOND;
        assert!(
            return_time.abs_diff(expected_time) < SECOND,
            "return {index} took {return_time} µs"
        );
    }
}

#[test]
fn busy_shard_returns_to_its_slow_home_only_once_its_load_has_fallen() {
    let mut network = Network::with_shard_count(2);
    let home = network.home;
    while network.get_holder() == home {
        assert!(network.world.now() < 15 * SECOND, "the shard has not moved");
        network.run_slowly(STARVED, STARVED.1, |_| home);
    }
    // The trial and the exclusion end after 14 s.
    network.world.run_for(12 * SECOND);
    network.load.run_load(&mut network.world, 12_000, 3 * SECOND);
    assert_ne!(network.get_holder(), home);
    network.world.run_for(3 * SECOND);
    assert_eq!(network.get_holder(), home);
}

#[test]
fn busy_shard_returns_to_a_restarted_home_but_not_to_one_that_has_timed_out() {
    for is_restart in [true, false] {
        let mut network = Network::with_shard_count(2);
        let home = network.home;
        network.load.run_load(&mut network.world, 12_000, SECOND / 2);
        let fault = if is_restart { Fault::Kill(vec![home]) } else { Fault::Pause(home) };
        network.world.inject_fault(fault, SECOND / 2);
        network.load.run_load(&mut network.world, 12_000, 5 * SECOND / 2);
        assert_eq!(network.get_holder() == home, is_restart);
    }
}

#[test]
fn shards_of_failed_schedulers_go_to_different_idle_ones() {
    let Network { mut world, .. } = Network::with_shard_count(5);
    let homes = (0..3).map(|index| world.oracle.registry().get_home(ShardId(index)).unwrap());
    let failed = Vec::from_iter(homes);
    world.inject_fault(Fault::Kill(failed.clone()), 10 * SECOND);
    world.run_for(2 * SECOND);
    let holders = (0..5).map(|index| world.oracle.get_grant(ShardId(index)).unwrap().scheduler);
    let live_holders = BTreeSet::from_iter(holders.filter(|holder| !failed.contains(holder)));
    assert_eq!(live_holders.len(), 5, "{live_holders:?}");
}

/// As under a flood of one shard, whoever holds it is slow.
#[test]
fn shard_whose_successor_is_no_faster_returns_and_stays() {
    let mut network = Network::new();
    let initial_count = network.count_grants();
    network.run_slowly(STARVED, 20 * SECOND, Network::get_holder);
    assert_eq!((network.get_holder(), network.count_grants() - initial_count), (network.home, 2));
}

#[test]
fn at_most_a_quarter_of_the_schedulers_are_excluded_for_slow_links() {
    let mut network = Network::new();
    let schedulers = network.world.list_nodes(NodeRole::Scheduler);
    let mut move_counts = Vec::new();
    for scheduler in &schedulers[..3] {
        network.delay_links(*scheduler);
        network.run_normally(5 * SECOND);
        move_counts.push(network.world.get_count("storage_slow_scheduler_moves"));
    }
    assert_eq!(move_counts, [1, 2, 2]);
}

#[test]
fn returning_schedulers_get_their_shards_back_two_at_a_time() {
    let Network { mut world, .. } = Network::new();
    let failed = world.list_nodes(NodeRole::Scheduler)[..6].to_vec();
    world.inject_fault(Fault::Kill(failed), 2 * SECOND);
    world.run_for(2 * SECOND);
    // On these links an offer stays open for two ticks of the leader.
    let leader = world.find_leader(LANE).unwrap();
    for scheduler in world.list_nodes(NodeRole::Scheduler) {
        world.limit_link(scheduler, leader, u64::MAX, 50 * MILLISECOND);
    }
    let initial_count = world.get_count("storage_home_offers");
    let counts = [(); 100].map(|()| {
        world.run_for(40 * MILLISECOND);
        world.get_count("storage_home_offers") - initial_count
    });
    assert!(counts.windows(2).all(|pair| pair[1] - pair[0] <= 2), "offers: {counts:?}");
    assert_eq!(counts[99], 6);
}

#[test]
fn no_scheduler_is_judged_while_the_commit_lags() {
    let mut network = Network::new();
    let home = network.home;
    for node in network.world.list_nodes(NodeRole::Storage) {
        network.world.start_fault(Fault::SlowTasks(node, 600 * MILLISECOND));
    }
    network.run_slowly(STARVED, 4500 * MILLISECOND, |_| home);
    assert_eq!(network.world.get_count("storage_slow_scheduler_moves"), 0);
}

/// In a large network this looks the same as units whose route to the scheduler is stale.
#[test]
fn scheduler_that_hears_many_other_units_is_not_blamed_for_an_escalated_delivery() {
    // The committees are disjoint, so no other delivery shows the scheduler these units.
    let mut layout = Layout { scheduler_count: 2, compute_count: 15, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 5);
    let world = &mut World::new(1, layout);
    world.run_for(4 * SECOND);
    let mut load = CascadeLoad::spawn_processes(world);
    let registry = world.oracle.registry().clone();
    world.start_fault(Fault::Partition {
        sources: registry.get_committee(SHARD).iter().copied().map(Peer::Node).collect(),
        targets: registry.get_home(SHARD).into_iter().map(Peer::Node).collect(),
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    load.run_load(world, MESSAGE_RATE, 5 * SECOND);
    assert_eq!(world.get_count("storage_schedulers_replaced_by_escalation"), 0);
    assert!(world.get_count("storage_escalations_forwarded") > 0);
}
