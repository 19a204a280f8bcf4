//! A lane finds a leader that its schedulers and compute units reach.

use std::collections::BTreeSet;

use veract_packets::Packet;
use veract_protocol::{MILLISECOND, NodeId, NodeRole, SECOND};
use veract_sim::{CutKind, Fault, Layout, Lie};
use veract_state_machine::{Address, Peer};

use crate::support::Simulation;

const REPLICATION_FACTORS: [Option<u16>; 2] = [None, Some(3)];

impl Simulation {
    fn with_replication_factor(replication_factor: Option<u16>) -> Self {
        let mut layout = Layout::default();
        layout.parameters.replication_factor = replication_factor;
        Self::with_layout(1, layout)
    }

    fn cut_links(&mut self, sources: &[NodeId], targets: &[NodeId]) {
        let [sources, targets] = [sources, targets]
            .map(|nodes| BTreeSet::from_iter(nodes.iter().copied().map(Peer::Node)));
        self.world.start_fault(Fault::Partition {
            sources,
            targets,
            is_symmetric: true,
            kind: CutKind::Drop,
        });
    }

    /// Returns the time until a cascade of three messages has its slots.
    fn run_cascade(&mut self, timeout: u64) -> u64 {
        let (process, last_slot) =
            (self.process, self.world.oracle.get_last_slot(self.process) + 3);
        self.send_command("relay 2");
        self.world.wait_until("the cascade", timeout, |world| {
            world.oracle.get_last_slot(process) == last_slot
        })
    }
}

#[test]
fn lane_moves_from_a_leader_that_no_compute_unit_reaches() {
    let mut layout = Layout::default();
    layout.parameters.replication_factor = Some(3);
    let mut simulation = Simulation::with_layout(1, layout);
    let node = simulation.get_leader();
    let Simulation { world, process, .. } = &mut simulation;
    let (process, initial_slot) = (*process, world.oracle.get_last_slot(*process));
    world.start_fault(Fault::Partition {
        sources: [Peer::Node(node)].into(),
        targets: world.list_nodes(NodeRole::Compute).into_iter().map(Peer::Node).collect(),
        is_symmetric: true,
        kind: CutKind::Drop,
    });
    simulation.assign_command("relay 2", 10 * SECOND);
    simulation.world.run_for(60 * SECOND);
    assert_eq!(simulation.world.oracle.get_last_slot(process), initial_slot + 3);
}

#[test]
fn lane_finds_the_only_replica_that_its_workers_reach_and_stays() {
    for replication_factor in REPLICATION_FACTORS {
        for (index, role) in [NodeRole::Compute, NodeRole::Scheduler].into_iter().enumerate() {
            let mut simulation = Simulation::with_replication_factor(replication_factor);
            let reachable = simulation.list_followers()[index];
            let mut others = simulation.world.list_nodes(NodeRole::Storage);
            others.retain(|node| *node != reachable);
            simulation.cut_links(&others, &simulation.world.list_nodes(role));
            simulation.run_cascade(50 * SECOND);
            for _ in 0..10 {
                simulation.world.run_for(3 * SECOND);
                simulation.run_cascade(SECOND);
            }
            assert_eq!(simulation.get_leader(), reachable, "{role}, {replication_factor:?}");
            simulation.heal_and_verify();
        }
    }
}

#[test]
fn lane_moves_from_a_leader_that_reaches_only_a_censoring_scheduler() {
    for replication_factor in REPLICATION_FACTORS {
        let mut simulation = Simulation::with_replication_factor(replication_factor);
        let mut others = simulation.world.list_nodes(NodeRole::Scheduler);
        others.retain(|node| *node != simulation.home);
        simulation.cut_links(&[simulation.get_leader()], &others);
        simulation.world.set_lie(simulation.home, Lie::IgnoreClients);
        simulation.run_cascade(20 * SECOND);
    }
}

#[test]
fn scheduler_that_ends_each_grant_at_once_moves_no_lane() {
    for replication_factor in REPLICATION_FACTORS {
        let mut simulation = Simulation::with_replication_factor(replication_factor);
        let (leader, shard) = (simulation.get_leader(), simulation.process.shard());
        let [from, to] =
            [simulation.home, leader].map(|node| Address::for_node(node, simulation.lane));
        let world = &mut simulation.world;
        for _ in 0..15_000 {
            let grant = world.oracle.get_grant(shard).unwrap().compute_hash();
            world.send_packet(from, to, Packet::ReleaseGrant(grant));
            world.run_for(MILLISECOND);
        }
        assert!(world.oracle.count_requested_grants() > 100);
        assert_eq!(world.get_count("storage_unserved_lane_moves"), 0);
        assert_eq!(simulation.get_leader(), leader, "{replication_factor:?}");
    }
}
