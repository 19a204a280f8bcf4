//! The rules of the cuts that bind a lane's leader and a replica's reads.

use veract_packets::{CutPacket, Packet, Request, Response};
use veract_protocol::{
    limits::MAX_PAYLOAD_BYTES,
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};
use veract_state_machine::{Address, Machine, Peer, TaskKind};

use crate::{
    cluster::Cluster,
    harness::{CLIENT, Harness, LANE, SCHEDULER, build_network, build_proposal, build_store},
    node::{Node, SentPacket},
    premises::TwoLanes,
    replicas::run_replicas,
};

fn has_report(packets: &[Packet], generation: GenerationNumber) -> bool {
    packets.iter().any(|packet| {
        matches!(packet, Packet::Cuts(CutPacket::Report(report)) if report.generation == generation)
    })
}

fn has_blocks(sent: &SentPacket) -> bool {
    matches!(*sent.packet, Packet::Cuts(CutPacket::Push { .. } | CutPacket::Fetched { .. }))
}

#[test]
fn lane_leader_starts_only_once_its_generation_is_certified() {
    let mut cluster = Cluster::start();
    cluster.nodes[cluster.leader_index].paused_machines.insert(LANE);
    cluster.run_until_next_generation(cluster.cut_leader_index, |_| true);
    let generation = cluster.get_generation(cluster.cut_leader_index);
    let cut_leader = Peer::Node(cluster.nodes[cluster.cut_leader_index].id);
    let packets = cluster.run_for(200 * MILLISECOND, |sent| sent.to.peer != cut_leader);
    assert!((0..5).all(|index| cluster.get_generation(index) == generation));
    assert!(!has_report(&packets, generation), "a leader works without a certificate");
    assert!(has_report(&cluster.run_for(200 * MILLISECOND, |_| true), generation));
}

/// It has forgotten the blocks that it sent to compute units, and would build others for their heights.
#[test]
fn restarted_node_does_not_resume_its_leader_instance() {
    let mut cluster = Cluster::start();
    let (index, generation) = (cluster.leader_index, cluster.get_generation(cluster.leader_index));
    cluster.send_proposal();
    cluster.run_for(MILLISECOND, |sent| !has_blocks(sent));
    let (store, id) = (cluster.stores[index].clone(), cluster.nodes[index].id);
    cluster.nodes[index] = Node::start(store, &cluster.network.registry, id, LANE, u64::MAX);
    let packets = cluster.run_for(2 * SECOND, |_| true);
    assert!(!has_report(&packets, generation), "a second incarnation leads in {generation}");
    assert!(has_report(&packets, cluster.get_generation(index)));
}

#[test]
fn leader_builds_no_block_after_two_seconds_without_a_certificate() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let log = harness.store.open_lane(LANE);
    let certified_height = log.get_last_height();
    harness.paused_machines.insert(LaneId::CUTS);
    for _ in 0..30 {
        let message = network.sign_message(&derive_key("client"), process, b"");
        harness.send_packet(SCHEDULER, build_proposal(&mut network, [message])).unwrap();
        harness.run_for(100 * MILLISECOND);
        network.time += 100 * MILLISECOND;
    }
    assert_eq!(log.get_last_height() - certified_height, 20, "uncertified blocks");
}

/// It takes two grants, because the credit of one ends sooner.
#[test]
fn leader_builds_no_block_beyond_32_mebibytes_without_a_certificate() {
    let parameters = Parameters { lane_count: 1, shard_count: 2, ..Parameters::default() };
    let mut network = TestNetwork::from_genesis(build_genesis(parameters, 2, 3, 1));
    let module = network.upload_module(b"module");
    for index in 0..2 {
        let (epoch, scheduler, shards) =
            (network.get_height(LANE) + 1, NodeId(index), vec![ShardId(index)]);
        network.append_block(
            LANE,
            vec![Record::Grant(Grant { lane: LANE, epoch, scheduler, nonce: 0, shards })],
        );
    }
    let mut harness = Harness::start_leader(build_store(&network), &network.registry, LANE);
    let log = harness.store.open_lane(LANE);
    let start_block = log.read_block(log.get_last_height()).unwrap();
    harness.paused_machines.insert(LaneId::CUTS);
    for sequence in 0..18 {
        for record in &start_block.records {
            let Record::Grant(grant) = record else { continue };
            let spawn = network.sign_spawn(
                &derive_key("client"),
                grant.shards[0],
                module,
                &[0; MAX_PAYLOAD_BYTES],
            );
            let entries = vec![network.build_entry(spawn.into())];
            let header = ProposalHeader {
                sequence,
                ..ProposalHeader::for_grant(grant, network.registry.version())
            };
            let proposal =
                Proposal::sign(&network.get_identity(grant.scheduler), header, entries, Vec::new())
                    .0;
            harness
                .send_packet(Peer::Node(grant.scheduler), Packet::Propose(proposal.into()))
                .unwrap();
            harness.run_for(MILLISECOND);
        }
    }
    assert_eq!(log.get_last_height() - start_block.height(), 32, "uncertified blocks of 1 MiB");
}

/// Returns the response to a request for a report that arrives while a block with slot 2 is about to be voided.
fn fetch_report_beside_void_block(message_id: Option<MessageId>) -> Result<Response> {
    let mut cluster = Cluster::start();
    cluster.send_proposal();
    cluster.run_for(MILLISECOND, |sent| !has_blocks(sent));
    let (index, client) = (cluster.leader_index, Address { peer: CLIENT, lane: LANE });
    let query = ReportQuery { process: Some(cluster.process), message_id, nonce: 0 };
    let request = Packet::Request { id: 0, request: Request::GetReport(query).into() };
    cluster.nodes[index].receive_packet(client, LANE, request).unwrap();
    cluster.nodes[index].paused_machines.insert(LANE);
    let mut packets = cluster.run_until_next_generation(index, |sent| !has_blocks(sent));
    cluster.nodes[index].paused_machines.clear();
    packets.extend(cluster.run_for(100 * MILLISECOND, |_| true));
    packets.retain(|packet| matches!(packet, Packet::Response { .. }));
    let [Packet::Response { response, .. }] = &packets[..] else { panic!("got {packets:?}") };
    Result::clone(response)
}

#[test]
fn read_of_a_void_block_is_refused() {
    let response = fetch_report_beside_void_block(Some(MessageId([0; 32])));
    assert!(matches!(response, Err(Error::NotLeader { .. })), "a void slot is reported");
    // A report without a `message_id` may reflect the committed blocks instead.
    let response = fetch_report_beside_void_block(None);
    let Ok(Response::Report(report)) = response else { panic!("got {response:?}") };
    assert_eq!(report.statement.last_slot, 1, "a void slot is reported");
}

#[test]
fn delivery_is_confirmed_only_once_it_is_certified() {
    let mut lanes = TwoLanes::new(1);
    let mut harness = Harness::new(&mut lanes.network, LANE);
    let proposal = lanes.build_delivery([None; 2]);
    let Message::Delivery(delivery) = &proposal.entries[0].message else { unreachable!() };
    let channels = vec![(delivery.source, delivery.target.shard())];
    let request = Request::PollChannels(vec![veract_packets::ChannelQuery {
        lane: LANE,
        holder_digest: 0,
        channels,
    }]);
    harness.paused_machines.insert(LaneId::CUTS);
    harness.send_packet(SCHEDULER, Packet::Propose(proposal.into())).unwrap();
    for expected in [0, 1] {
        harness.run_for(5 * MILLISECOND);
        let response = harness.fetch_response(CLIENT, request.clone());
        let Ok(Response::ChannelAnswers(answers)) = response else { panic!("got {response:?}") };
        assert_eq!(answers[0].as_ref().unwrap().sequences, [expected], "confirmed sequence");
        harness.paused_machines.clear();
    }
}

/// Blocks of other lanes would otherwise depend on one that takes long to spread.
#[test]
fn no_block_is_executed_early_while_a_large_one_is_uncertified() {
    for (payload_bytes, expected_count) in [(1, 2), (MAX_PAYLOAD_BYTES, 0)] {
        let (mut network, process) = build_network();
        let mut harness = Harness::new(&mut network, LANE);
        let unit = Peer::Node(network.registry.get_committee(process.shard())[0]);
        let (shards, after_height) = (vec![process.shard()], network.get_height(LANE));
        harness
            .send_packet(unit, Packet::Subscribe { shards, after_height, is_saturated: false })
            .unwrap();
        harness.paused_machines.insert(LaneId::CUTS);
        for payload in [vec![0; payload_bytes], Vec::new()] {
            let message = network.sign_message(&derive_key("client"), process, &payload);
            harness.send_packet(SCHEDULER, build_proposal(&mut network, [message])).unwrap();
            harness.run_for(MILLISECOND);
        }
        let is_tentative = |packet: &&Packet| matches!(packet, Packet::TentativeBlock { .. });
        let count = harness.sent_packets.iter().filter(is_tentative).count();
        assert_eq!(count, expected_count, "tentative blocks after {payload_bytes} bytes");
    }
}

/// A cut that a majority cannot append would stop every lane.
#[test]
fn large_block_is_cut_only_once_a_majority_holds_it() {
    let mut cluster = Cluster::start();
    let cut_leader = Peer::Node(cluster.nodes[cluster.cut_leader_index].id);
    let cut_log = cluster.stores[cluster.cut_leader_index].open_lane(LaneId::CUTS);
    let cut_height = cut_log.get_last_height();
    cluster.send_message(&vec![0; MAX_PAYLOAD_BYTES]);
    cluster.run_for(300 * MILLISECOND, |sent| !has_blocks(sent) || sent.to.peer == cut_leader);
    let heights = [cluster.leader_index, cluster.cut_leader_index]
        .map(|index| cluster.open_log(index).get_last_height());
    assert_eq!(heights, [cluster.network.get_height(LANE) + 1; 2]);
    assert_eq!(cut_log.get_last_height(), cut_height, "a cut covers the large block");
    let packets = cluster.run_for(2 * SECOND, |_| true);
    assert!(packets.iter().any(|packet| matches!(packet, Packet::Receipt { .. })));
}

/// With that cut, its replica would have the longest log, and nobody could supply the blocks.
#[test]
fn uncommitted_cut_whose_blocks_are_lost_is_removed_at_a_restart() {
    let mut lanes = TwoLanes::new(3);
    lanes.network.generation = GenerationNumber::MIN;
    let append_cut = |lanes: &mut TwoLanes| {
        for lane in [LANE, LaneId(1)] {
            let message = lanes.sign_message(lane, b"");
            lanes.network.append_messages(vec![message.into()]);
        }
        lanes.network.append_cut();
    };
    append_cut(&mut lanes);
    let intact = lanes.network.clone();
    append_cut(&mut lanes);
    let lost_cut = lanes.network.lanes[&LaneId::CUTS].last().unwrap().clone();
    lanes.network.lanes.get_mut(&LANE).unwrap().pop();
    let stores = [&lanes.network, &lanes.network, &intact].map(build_store);
    run_replicas(&intact.registry, LaneId::CUTS, &stores);
    for store in &stores {
        let log = store.open_lane(LaneId::CUTS);
        assert!(log.get_committed_height() >= lost_cut.height(), "no further cut is committed");
        assert_ne!(log.read_block_hash(lost_cut.height()), Ok(lost_cut.hash()));
    }
}

#[test]
fn lane_leader_whose_node_answers_has_a_second_more_to_report() {
    let mut cluster = Cluster::start();
    let (index, generation) = (cluster.leader_index, cluster.get_generation(cluster.leader_index));
    cluster.nodes[index].paused_machines.insert(LANE);
    cluster.run_for(1_200 * MILLISECOND, |_| true);
    assert_eq!(cluster.get_generation(index), generation, "a late leader is replaced");
    cluster.run_for(300 * MILLISECOND, |_| true);
    assert!(cluster.get_generation(index) > generation, "a stalled leader keeps its lane");
}

#[test]
fn cut_leader_whose_checks_stall_hands_over_and_blames_no_lane_leader() {
    let mut cluster = Cluster::start();
    let (index, generation) = (cluster.leader_index, cluster.get_generation(cluster.leader_index));
    cluster.nodes[cluster.cut_leader_index].stalled_task_kind = Some(TaskKind::BlockCheck);
    cluster.send_message(&[7; 8 << 10]);
    cluster.run_for(800 * MILLISECOND, |_| true);
    assert_eq!(cluster.get_generation(index), generation, "the lane's leader is blamed");
    cluster.run_for(3 * SECOND, |_| true);
    let status = cluster.nodes[cluster.cut_leader_index].machines[&LaneId::CUTS].get_status();
    assert!(status.gauges.contains(&("replication_is_leader", 0)), "the cut leader stays");
}

#[test]
fn lane_leader_that_reports_blocks_but_supplies_none_is_replaced() {
    let mut cluster = Cluster::start();
    let (index, generation) = (cluster.leader_index, cluster.get_generation(cluster.leader_index));
    cluster.send_proposal();
    cluster.run_for(600 * MILLISECOND, |sent| !has_blocks(sent));
    assert!(cluster.get_generation(index) > generation, "the leader stays");
}
