//! Lanes that are added to a running network.

use std::collections::BTreeSet;

use veract_examples::STRESS;
use veract_protocol::{LaneAddition, LaneId, MILLISECOND, NodeRole, SECOND, ShardId};
use veract_sim::{DiskDamage, Fault, Layout, World};

use crate::support::Simulation;

const ADDITION: LaneAddition =
    LaneAddition { lane_count: 2, shards_per_lane: 3, committee_size: 3, committee_threshold: 2 };

fn is_grown(world: &World) -> bool {
    let parameters = world.oracle.registry().parameters();
    parameters.has_grown() && parameters.get_closed_range().is_none()
}

impl Simulation {
    /// Runs until the added lanes are open, and returns the longest time without a new slot.
    fn finish_growth(&mut self, timeout: u64) -> u64 {
        let (deadline, mut longest_gap) = (self.world.now() + timeout, 0);
        while !is_grown(&self.world) {
            assert!(self.world.now() < deadline, "the lanes are not open");
            longest_gap = longest_gap.max(self.run_hot_load(SECOND));
        }
        longest_gap
    }

    /// Exchanges messages between a process of each added shard and an old one, and checks all logs.
    fn use_added_lanes(&mut self) {
        let old_count = self.workload.stress.len();
        let added_count = ADDITION.lane_count * ADDITION.shards_per_lane;
        while self.workload.stress.len() < old_count + usize::from(added_count) {
            self.workload.follow_growth(&mut self.world);
            self.world.wait_until_settled();
        }
        let added_processes = self.workload.stress[old_count..].to_vec();
        for added in added_processes {
            let slot = self.world.oracle.get_last_slot(added);
            self.send_command(&format!("send {added} send {} echo", self.process));
            self.world.wait_until_settled();
            assert_eq!(self.world.oracle.get_last_slot(added), slot + 1);
        }
        self.heal_and_verify();
    }
}

#[test]
fn lanes_are_added_under_load_without_a_rollback() {
    let with_factor = |factor| {
        let mut layout = Layout::default();
        layout.parameters.replication_factor = Some(factor);
        layout
    };
    let with_validators = Layout { storage_count: 11, ..Layout::default() }.with_validators(5);
    for layout in [Layout::default(), with_factor(3), with_validators] {
        let mut simulation = Simulation::with_layout(1, layout);
        simulation.world.run_for(10 * SECOND);
        simulation.world.counters.clear();
        simulation.world.add_lanes(ADDITION);
        let longest_gap = simulation.finish_growth(5 * SECOND);
        assert!(longest_gap <= 100 * MILLISECOND, "{longest_gap}");
        assert_eq!(simulation.world.get_count("storage_generations"), 0);
        simulation.use_added_lanes();
    }
}

#[test]
fn children_spread_over_all_shards_once_the_lanes_are_open() {
    let mut simulation = Simulation::new(2);
    let spawn_children = |simulation: &mut Simulation| {
        let known = BTreeSet::from_iter(simulation.world.oracle.list_processes());
        for _ in 0..60 {
            simulation.send_command(&format!("spawn {} inherit echo", STRESS.hash()));
        }
        simulation.world.run_for(SECOND / 2);
        let processes = simulation.world.oracle.list_processes().into_iter();
        let children = Vec::from_iter(processes.filter(|process| !known.contains(process)));
        assert_eq!(children.len(), 60);
        BTreeSet::from_iter(children.iter().map(|child| child.shard()))
    };
    simulation.world.add_lanes(ADDITION);
    simulation.world.run_for(SECOND / 2);
    assert!(simulation.world.oracle.registry().parameters().get_closed_range().is_some());
    assert_eq!(spawn_children(&mut simulation), [simulation.process.shard()].into());
    simulation.finish_growth(5 * SECOND);
    assert_eq!(spawn_children(&mut simulation), (0..10).map(ShardId).collect());
    simulation.heal_and_verify();
}

#[test]
fn larger_committee_needs_its_own_threshold() {
    let mut simulation =
        Simulation::with_layout(3, Layout { compute_count: 7, ..Layout::default() });
    simulation.world.add_lanes(LaneAddition {
        committee_size: 7,
        committee_threshold: 4,
        ..ADDITION
    });
    simulation.finish_growth(5 * SECOND);
    simulation.use_added_lanes();
    let (old, added) = (simulation.process, *simulation.workload.stress.last().unwrap());
    simulation.process = added;
    let units = simulation.get_committee();
    let fault = simulation.world.start_fault(Fault::Kill(units[..4].to_vec()));
    let slot = simulation.world.oracle.get_last_slot(old);
    simulation.send_command(&format!("send {old} echo"));
    simulation.world.run_for(10 * SECOND);
    assert_eq!(simulation.world.oracle.get_last_slot(old), slot, "three attestations sufficed");
    simulation.world.end_fault(fault);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.oracle.get_last_slot(old), slot + 1);
}

#[test]
fn growth_survives_a_failure_at_any_step() {
    let build_faults: [fn(&World) -> Fault; 4] = [
        |world| Fault::PowerLoss(world.list_nodes(NodeRole::Storage)),
        |world| Fault::Kill(vec![world.find_leader(LaneId::CUTS).unwrap()]),
        |world| Fault::Kill(vec![world.find_leader(LaneId::CONTROL).unwrap()]),
        |world| Fault::DiskDamage(world.list_nodes(NodeRole::Storage)[0], DiskDamage::Rollback),
    ];
    for (seed, build_fault) in (10..).zip(build_faults) {
        // The time from the command's certificate: before, during and after the generation.
        for delay in [0, 4, 12, 30, 2_000] {
            let mut simulation = Simulation::new(seed);
            let world = &mut simulation.world;
            world.back_up_disk(world.list_nodes(NodeRole::Storage)[0]);
            let fault = build_fault(world);
            world.add_lanes(ADDITION);
            world.wait_until("the addition", SECOND, |world| {
                world.oracle.registry().parameters().has_grown()
            });
            simulation.send_command("relay 3");
            simulation.world.run_for(delay * MILLISECOND);
            simulation.world.inject_fault(fault, SECOND);
            simulation.world.wait_until("the opening", 20 * SECOND, is_grown);
            simulation.use_added_lanes();
        }
    }
}

#[test]
fn units_with_an_older_registry_keep_their_deliveries_to_added_shards() {
    let mut simulation = Simulation::new(4);
    let units = simulation.get_committee();
    let fault = simulation.world.start_fault(Fault::RegistryLoss(units.clone()));
    simulation.world.add_lanes(ADDITION);
    simulation.world.wait_until("the addition", SECOND, |world| {
        world.oracle.registry().parameters().has_grown()
    });
    simulation.world.run_for(100 * MILLISECOND);
    let process_count = simulation.world.oracle.list_processes().len();
    let version = simulation.world.oracle.registry().version();
    simulation.assign_command(&format!("spawn {} 9 echo", STRESS.hash()), SECOND);
    simulation.world.run_for(50 * MILLISECOND);
    assert!(units.iter().all(|unit| simulation.world.get_registry_version(*unit) < Some(version)));
    simulation.world.end_fault(fault);
    simulation.world.wait_until("the child", SECOND, |world| {
        world.oracle.list_processes().len() > process_count
    });
    simulation.heal_and_verify();
}

#[test]
fn lanes_with_their_own_logs_start_beside_a_storage_node_that_is_down() {
    let mut layout = Layout { storage_count: 3, ..Layout::default() };
    layout.parameters.replication_factor = Some(3);
    let mut simulation = Simulation::with_layout(1, layout);
    let dead_node = simulation.list_followers()[0];
    simulation.world.start_fault(Fault::Kill(vec![dead_node]));
    simulation.world.add_lanes(ADDITION);
    simulation.finish_growth(10 * SECOND);
    simulation.use_added_lanes();
}
