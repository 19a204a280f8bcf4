//! Tiers in which five of eleven storage nodes validate each lane.

use veract_packets::LaneReadiness;
use veract_protocol::{LaneId, MembershipChange, NodeId, NodeRole, NodeStatus, SECOND};
use veract_sim::{CutKind, DiskDamage, Fault, Layout, World};
use veract_state_machine::Peer;

use crate::{archive::archive_files, disk_faults::DISK_FAULTS, support::Simulation};

fn build_layout() -> Layout {
    Layout { storage_count: 11, ..Layout::default() }.with_validators(5)
}

fn has_readiness(world: &World, node: NodeId, lane: LaneId, readiness: LaneReadiness) -> bool {
    world.get_gauge(node, lane, "storage_validator_readiness") == Some(readiness as u64)
}

impl Simulation {
    fn with_validators(layout: Layout) -> Self {
        let mut simulation = Self::with_layout(1, layout);
        simulation.wait_for_validators(20 * SECOND);
        simulation.world.counters.clear();
        simulation
    }

    fn list_validators(&self) -> Vec<NodeId> {
        self.world.oracle.registry().get_validators(self.lane).to_vec()
    }

    /// Waits until the registry's validators are ready, and no other node decodes their lanes.
    fn wait_for_validators(&mut self, timeout: u64) {
        self.world.wait_until("validators", timeout, |world| {
            let registry = world.oracle.registry();
            registry.parameters().lanes().all(|lane| {
                world.find_leader(lane).is_some()
                    && registry.get_replicas(lane).iter().all(|node| {
                        let is_validator = registry.get_validators(lane).contains(node);
                        let expected =
                            if is_validator { LaneReadiness::Ready } else { LaneReadiness::Opaque };
                        registry.get_node(*node).unwrap().status == NodeStatus::Suspended
                            || has_readiness(world, *node, lane, expected)
                    })
            })
        });
    }

    /// Stores one message and lets another expire. The oracle checks every quorum of reports.
    fn check_reports(&mut self) {
        let stored = self.workload.sign_message(&self.world, self.process, "echo");
        self.world.submit_messages([stored.clone()]);
        let message_id = stored.compute_id();
        self.world.wait_until("assignment", 5 * SECOND, |world| {
            world.client.assignments.contains_key(&message_id)
        });
        let counts = ["sim_proven_slots", "sim_proven_refusals"]
            .map(|name| (name, self.world.get_count(name)));
        self.world.probe_message(&stored);
        self.world.probe_message(&self.sign_with_expiry(self.world.now(), self.world.get_time()));
        self.world.wait_until("reports", 10 * SECOND, |world| {
            counts.iter().all(|(name, count)| world.get_count(name) > *count)
        });
    }

    fn get_status(&self, node: NodeId) -> NodeStatus {
        self.world.oracle.registry().get_node(node).unwrap().status
    }
}

#[test]
fn other_nodes_forward_reads_and_report_through_two_validators() {
    let mut simulation = Simulation::with_validators(build_layout());
    assert!(simulation.list_validators().contains(&simulation.get_leader()));
    simulation.run_hot_load(SECOND / 2);
    // Compute units ask only validators.
    let forwarded_count = simulation.world.get_count("storage_forwarded_reads");
    assert!(forwarded_count < simulation.world.get_count("compute_polls") / 4, "{forwarded_count}");
    simulation.check_reports();
    assert!(simulation.world.get_count("storage_confirmations") >= 12);
    simulation.heal_and_verify();
    assert_eq!(simulation.world.get_count("storage_generations"), 0);
}

#[test]
fn silent_validator_gets_a_substitute_after_a_minute_and_returns() {
    let mut layout = build_layout().with_archive();
    layout.parameters.lane_count = 1;
    let mut simulation = Simulation::with_validators(layout);
    simulation.run_hot_load(SECOND);
    let original = simulation.list_validators();
    let victim = *original.iter().find(|node| **node != simulation.get_leader()).unwrap();
    let fault = simulation.world.start_fault(Fault::Kill(vec![victim]));
    simulation.world.run_for(55 * SECOND);
    assert_eq!(simulation.get_status(victim), NodeStatus::Active);
    simulation.world.run_for(8 * SECOND);
    assert_eq!(simulation.get_status(victim), NodeStatus::Suspended);
    simulation.wait_for_validators(5 * SECOND);
    assert_eq!(simulation.world.get_count("storage_snapshots_loaded"), 1);
    simulation.check_reports();
    simulation.world.end_fault(fault);
    simulation.world.wait_until("resumption", 20 * SECOND, |world| {
        world.oracle.registry().get_validators(LaneId(0)) == original
    });
    simulation.wait_for_validators(15 * SECOND);
    assert_eq!(simulation.world.get_count("storage_generations"), 0);
    simulation.heal_and_verify();
}

#[test]
fn lane_survives_the_erasure_of_all_its_validators() {
    let mut simulation = Simulation::with_validators(build_layout());
    simulation.run_hot_load(SECOND / 2);
    let earlier = simulation.workload.sign_message(&simulation.world, simulation.process, "echo");
    simulation.world.submit_messages([earlier.clone()]);
    simulation.world.run_for(SECOND);
    let original = simulation.list_validators();
    for node in &original {
        simulation.world.start_fault(Fault::DiskDamage(*node, DiskDamage::Empty));
    }
    simulation.world.probe_message(&earlier);
    simulation.assign_command("echo", 10 * SECOND);
    assert!(simulation.list_validators().iter().all(|node| !original.contains(node)));
    simulation.check_reports();
    assert!(simulation.world.get_count("storage_generations") <= 2);
    simulation.heal_and_verify();
    simulation.wait_for_validators(15 * SECOND);
    assert_eq!(simulation.list_validators(), original);
}

#[test]
fn validators_that_cannot_write_get_substitutes_and_return() {
    for (build_fault, includes_leader) in
        DISK_FAULTS.into_iter().flat_map(|build_fault| [(build_fault, false), (build_fault, true)])
    {
        let mut simulation = Simulation::with_validators(build_layout());
        let (original, leader) = (simulation.list_validators(), simulation.get_leader());
        let mut victims = original.clone();
        victims.sort_by_key(|node| (*node == leader) != includes_leader);
        victims.truncate(4);
        victims.iter().for_each(|node| _ = simulation.world.start_fault(build_fault(*node)));
        simulation.run_light_load(8 * SECOND);
        simulation.assign_command("echo", SECOND);
        assert!(simulation.list_validators().iter().all(|node| !victims.contains(node)));
        let rollback_count = simulation.world.get_count("storage_generations");
        simulation.run_light_load(5 * SECOND);
        assert_eq!(simulation.world.get_count("storage_generations"), rollback_count);
        simulation.heal_and_verify();
        simulation.world.wait_until("resumption", 20 * SECOND, |world| {
            world.oracle.registry().get_validators(simulation.lane) == original
        });
    }
}

#[test]
fn lane_without_a_second_validator_has_no_leader_and_stops_no_other() {
    let mut simulation = Simulation::with_validators(build_layout());
    let (lane, leader) = (simulation.lane, simulation.get_leader());
    // Without the control lane, the registry supplies no substitutes.
    for node in simulation.world.list_nodes(NodeRole::Storage) {
        simulation.world.start_fault(Fault::ReplicationLoss(node, LaneId::CONTROL));
    }
    let others = simulation.list_validators().into_iter().filter(|node| *node != leader);
    let fault = simulation.world.start_fault(Fault::Kill(others.collect()));
    simulation.send_command("echo");
    simulation.world.run_for(3 * SECOND);
    let rollback_count = simulation.world.get_count("storage_generations");
    assert!((1..=2).contains(&rollback_count), "{rollback_count}");
    let process = simulation.process;
    simulation.process = simulation.find_remote_process();
    for _ in 0..10 {
        simulation.assign_command("echo", SECOND / 2);
        simulation.world.run_for(SECOND);
        assert_eq!(simulation.world.find_leader(lane), None);
    }
    assert_eq!(simulation.world.get_count("storage_generations"), rollback_count);
    simulation.world.end_fault(fault);
    simulation.process = process;
    simulation.assign_command("echo", 5 * SECOND);
    assert_eq!(simulation.world.get_count("storage_generations"), rollback_count);
    simulation.heal_and_verify();
}

#[test]
fn loss_of_a_site_needs_no_substitute() {
    let layout =
        Layout { compute_count: 9, scheduler_count: 6, ..build_layout() }.with_three_regions();
    let mut simulation = Simulation::with_validators(layout.clone());
    let site = layout.get_site_index(simulation.get_leader());
    // The client is in the first site, and stays connected.
    let isolation = simulation.world.build_isolation(&layout.list_site_nodes(site));
    simulation.world.start_fault(isolation);
    simulation.world.run_for(SECOND);
    simulation.assign_command("echo", 10 * SECOND);
    simulation.check_reports();
    assert_eq!(simulation.world.get_count("storage_validators_suspended"), 0);
    assert!(simulation.list_validators().contains(&simulation.get_leader()));
    simulation.heal_and_verify();
}

#[test]
fn validator_count_changes_under_load_without_a_rollback() {
    let mut simulation = Simulation::with_validators(build_layout());
    for count in [3, 11, 4] {
        simulation.world.change_membership(MembershipChange::SetValidatorCount(count));
        for _ in 0..8 {
            assert!(simulation.run_hot_load(SECOND / 10) < SECOND / 10);
            simulation.assign_command("echo", SECOND / 2);
            simulation.world.run_for(SECOND / 2);
        }
        simulation.wait_for_validators(15 * SECOND);
        assert_eq!(simulation.list_validators().len(), usize::from(count));
        simulation.check_reports();
    }
    assert_eq!(simulation.world.get_count("storage_generations"), 0);
    simulation.heal_and_verify();
}

#[test]
fn standbys_replace_four_or_five_validators_without_reading_the_history() {
    for lost_count in [4, 5] {
        let mut layout = build_layout().with_deletion(SECOND);
        layout.parameters.lane_count = 1;
        let mut simulation = Simulation::with_validators(layout);
        archive_files(&mut simulation, 20);
        simulation.world.run_for(3 * SECOND);
        let (lane, original) = (simulation.lane, simulation.list_validators());
        let standbys = simulation.world.oracle.registry().get_standbys(lane).to_vec();
        for node in &standbys {
            let image = simulation.world.open_image(*node);
            assert!(
                image.store().open_lane(lane).is_index_complete(),
                "standby {node} has no index"
            );
        }
        simulation.world.counters.clear();
        for node in &original[..lost_count] {
            simulation.world.start_fault(Fault::DiskDamage(*node, DiskDamage::Empty));
        }
        simulation.assign_command("echo", 5 * SECOND);
        let validators = simulation.list_validators();
        let standby_count = standbys.iter().filter(|node| validators.contains(node)).count();
        assert!(standby_count >= lost_count - 3, "{standbys:?} are not among {validators:?}");
        simulation.world.run_for(10 * SECOND);
        assert_eq!(simulation.world.get_count("storage_whole_replays"), 0, "replays from height 1");
        simulation.check_reports();
        simulation.heal_and_verify();
    }
}

#[test]
fn cut_leader_that_reaches_too_few_validators_of_a_lane_resigns() {
    // With seed 1, the cut leader is a validator of the lane. With seed 2, it is not.
    for seed in [1, 2] {
        let mut simulation = Simulation::with_layout(seed, build_layout());
        simulation.wait_for_validators(20 * SECOND);
        simulation.world.counters.clear();
        let [cut_leader, control_leader] =
            [LaneId::CUTS, LaneId::CONTROL].map(|lane| simulation.world.find_leader(lane).unwrap());
        assert_ne!(cut_leader, control_leader);
        let validators =
            simulation.list_validators().into_iter().filter(|node| *node != cut_leader);
        simulation.world.start_fault(Fault::Partition {
            sources: [Peer::Node(cut_leader)].into(),
            targets: validators.take(4).map(Peer::Node).collect(),
            is_symmetric: true,
            kind: CutKind::Drop,
        });
        simulation.run_light_load(10 * SECOND);
        for _ in 0..10 {
            simulation.assign_command("echo", SECOND);
            simulation.run_light_load(SECOND);
        }
        simulation.heal_and_verify();
    }
}
