//! Storage nodes that run, but cannot store the next block.

use veract_packets::{LaneStatus, Packet, Request, Response};
use veract_protocol::{LaneId, MILLISECOND, NodeId, NodeRole, Result, SECOND};
use veract_sim::{CutKind, Fault, Layout};
use veract_state_machine::Peer;

use crate::support::Simulation;

/// A disk below its reserve, one without any space, and one whose fsyncs hang.
pub const DISK_FAULTS: [fn(NodeId) -> Fault; 3] =
    [|node| Fault::FullDisk(node, 40 << 10), |node| Fault::FullDisk(node, 0), Fault::HungDisk];

impl Simulation {
    /// Sends 10 messages per second for `duration`.
    pub fn run_light_load(&mut self, duration: u64) {
        for _ in 0..duration / (100 * MILLISECOND) {
            self.send_command("");
            self.world.run_for(100 * MILLISECOND);
        }
    }

    fn request_status(&mut self, node: NodeId) -> Result<LaneStatus> {
        self.world.recorded_packets = Some(Vec::new());
        let request = Packet::Request { id: u64::MAX, request: Request::GetStatus.into() };
        self.world.send_from_client(node, self.lane, request);
        self.world.run_for(10 * MILLISECOND);
        let mut packets = self.world.recorded_packets.take().unwrap().into_iter();
        let response = packets.find_map(|(.., packet)| match packet {
            Packet::Response { id: u64::MAX, response } => Some(*response),
            _ => None,
        });
        response.unwrap().map(|response| match response {
            Response::Status(status) => status,
            other => panic!("expected a status, got {other:?}"),
        })
    }

    #[track_caller]
    fn assert_has_no_duties(&mut self, node: NodeId) {
        let registry = self.world.oracle.registry();
        for lane in registry.parameters().lanes() {
            let expected = registry.get_replicas(lane).contains(&node).then_some(0);
            assert_eq!(self.world.get_gauge(node, lane, "replication_is_leader"), expected);
        }
        let status = self.request_status(node);
        assert!(status.as_ref().is_err_and(|error| error.is_retryable()), "{status:?}");
    }
}

/// Runs `check` with each disk fault: under cuts, with a `replication_factor` and with validators.
fn check_each_layout(check: fn(Simulation, fn(NodeId) -> Fault)) {
    let mut raft_layout = Layout::default();
    raft_layout.parameters.replication_factor = Some(3);
    let small_layout =
        Layout { storage_count: 3, scheduler_count: 2, compute_count: 3, ..Layout::default() };
    for layout in [small_layout, raft_layout, Layout::default().with_validators(3)] {
        for build_fault in DISK_FAULTS {
            let Layout { parameters, validator_count, .. } = layout;
            let fault = build_fault(NodeId(0));
            println!("{:?}, {validator_count:?}, {fault:?}", parameters.replication_factor);
            let mut simulation = Simulation::with_layout(1, layout.clone());
            simulation.world.run_for(5 * SECOND);
            check(simulation, build_fault);
        }
    }
}

#[test]
fn leader_that_cannot_write_stops_leading_and_refuses_reads_until_it_can() {
    check_each_layout(|mut simulation, build_fault| {
        let former_leader = simulation.get_leader();
        let fault = simulation.world.start_fault(build_fault(former_leader));
        simulation.run_light_load(6 * SECOND);
        simulation.assign_command("", SECOND);
        simulation.assert_has_no_duties(former_leader);
        simulation.world.end_fault(fault);
        simulation.run_light_load(3 * SECOND);
        simulation.request_status(former_leader).unwrap();
        simulation.heal_and_verify();
    });
}

/// A restarted worker asks a random replica first.
#[test]
fn workers_fail_over_and_restart_beside_a_former_leader_that_cannot_write() {
    check_each_layout(|mut simulation, build_fault| {
        simulation.world.start_fault(build_fault(simulation.get_leader()));
        simulation.run_light_load(6 * SECOND);
        for _ in 0..4 {
            simulation.world.inject_fault(Fault::Kill(vec![simulation.get_holder()]), 3 * SECOND);
            simulation.assign_command("", 2 * SECOND);
            simulation.run_light_load(4 * SECOND);
        }
        let (target, home) = (simulation.find_remote_process(), simulation.home);
        for _ in 0..6 {
            let workers = [simulation.get_committee(), vec![home]].concat();
            simulation.world.inject_fault(Fault::Kill(workers), MILLISECOND);
            let last_slot = simulation.world.oracle.get_last_slot(target);
            simulation.send_command(&format!("send {target} echo"));
            simulation.world.wait_until("the delivery", 3 * SECOND, |world| {
                world.oracle.get_last_slot(target) > last_slot
            });
            simulation.world.wait_until("the return of the shard", 10 * SECOND, |world| {
                world.oracle.get_grant(simulation.process.shard()).unwrap().scheduler == home
            });
        }
        assert_eq!(simulation.world.get_count("storage_unserved_lane_moves"), 0);
        simulation.heal_and_verify();
    });
}

/// Its disk works, and it gets the cuts, but no blocks of the other lane.
#[test]
fn leader_that_lags_behind_the_next_generation_stops_leading() {
    let mut simulation = Simulation::new(1);
    let (former_leader, process) = (simulation.get_leader(), simulation.process);
    let cut_leader = simulation.world.find_leader(LaneId::CUTS).unwrap();
    let mut sources = simulation.world.list_nodes(NodeRole::Storage);
    sources.retain(|node| ![former_leader, cut_leader].contains(node));
    simulation.process = simulation.find_remote_process();
    let remote_lane = simulation.world.oracle.registry().get_lane(simulation.process.shard());
    let remote_leader = simulation.world.find_leader(remote_lane).unwrap();
    assert!(sources.contains(&remote_leader));
    simulation.world.start_fault(Fault::Partition {
        sources: sources.into_iter().map(Peer::Node).collect(),
        targets: [Peer::Node(former_leader)].into(),
        is_symmetric: false,
        kind: CutKind::Drop,
    });
    simulation.world.start_fault(Fault::ReplicationLoss(cut_leader, remote_lane));
    simulation.run_light_load(2 * SECOND);
    assert_eq!(simulation.get_leader(), former_leader);
    simulation.world.inject_fault(Fault::Kill(vec![remote_leader]), SECOND);
    simulation.process = process;
    simulation.run_light_load(3 * SECOND);
    simulation.assign_command("", SECOND);
    simulation.assert_has_no_duties(former_leader);
    simulation.heal_and_verify();
}

#[test]
fn full_cut_leader_yields_to_nodes_that_were_demoted() {
    let mut simulation =
        Simulation::with_layout(1, Layout { storage_count: 3, ..Layout::default() });
    let mut demoted_nodes = Vec::new();
    for _ in 0..2 {
        let leader = simulation.world.find_leader(LaneId::CUTS).unwrap();
        simulation.world.inject_fault(Fault::HungDisk(leader), 6 * SECOND);
        simulation.run_light_load(12 * SECOND);
        demoted_nodes.push(leader);
    }
    for node in demoted_nodes {
        assert_eq!(
            simulation.world.get_gauge(node, LaneId::CUTS, "replication_is_demoted"),
            Some(1)
        );
    }
    let leader = simulation.world.find_leader(LaneId::CUTS).unwrap();
    simulation.world.start_fault(DISK_FAULTS[0](leader));
    simulation.run_light_load(4 * SECOND);
    simulation.assign_command("", SECOND);
    simulation.assert_has_no_duties(leader);
    simulation.heal_and_verify();
}

#[test]
fn leaders_keep_serving_reads_while_no_majority_can_write() {
    for build_fault in DISK_FAULTS {
        let mut simulation = Simulation::new(1);
        let leader = simulation.get_leader();
        for node in simulation.world.list_nodes(NodeRole::Storage) {
            simulation.world.start_fault(build_fault(node));
        }
        simulation.world.run_for(2 * SECOND);
        simulation.run_light_load(8 * SECOND);
        assert_eq!(simulation.request_status(leader).unwrap().leader, Some(leader));
        simulation.heal_and_verify();
    }
}
