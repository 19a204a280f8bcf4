//! A led lane, the log of cuts and requests have machines of their own, and none waits for another.

use veract_packets::{CutPacket, PROCESS_PAGE_SIZE, Packet, Request, Response};
use veract_protocol::{
    testing::{TestNetwork, derive_key},
    *,
};
use veract_state_machine::{Address, Peer};

use crate::{
    cluster::{Cluster, spawn_processes},
    harness::{CLIENT, Harness, LANE, SCHEDULER, build_network, build_proposal},
};

fn list_reads(process: ProcessId) -> Vec<Request> {
    let (owner, shard) = (derive_key("client").public_key(), process.shard());
    let (first_slot, last_slot, first_height, last_height) = (1, 1, 1, 2);
    vec![
        Request::GetStatus,
        Request::GetHeads(vec![process]),
        Request::CountProcesses(vec![(owner, shard)]),
        Request::WaitForSlot { process, slot: 1 },
        Request::ListProcesses { count: 4_096, minimum: Default::default() },
        Request::FindProcesses { first: process, owner: Some(owner), minimum: Default::default() },
        Request::PollChannels(vec![veract_packets::ChannelQuery {
            lane: LANE,
            holder_digest: 0,
            channels: vec![(process, shard)],
        }]),
        Request::ReadLog { process, first_slot, last_slot, with_provenance: true },
        Request::ReadEntries(Vec::new()),
        Request::ReadFeed { shards: vec![shard], first_height, last_height },
        Request::ReadBlocks { first_height, last_height },
        Request::FindSlots(Vec::new()),
        Request::ListCheckpoints { process, first_slot, last_slot },
        Request::ListCheckpointedProcesses { after: process, minimum: Default::default() },
        Request::FindCheckpoint { process, slot: 1 },
        Request::GetCursors { unit: NodeId(1), after_height: 0 },
    ]
}

#[test]
fn reads_need_no_round_of_a_machine_that_commits_or_leads() {
    for (peer, other_machine) in
        [(CLIENT, LaneId::NODE_REQUESTS), (SCHEDULER, LaneId::CLIENT_REQUESTS)]
    {
        let (mut network, process) = build_network();
        let mut harness = Harness::new(&mut network, LANE);
        harness.paused_machines.extend([LaneId::CUTS, LANE, other_machine]);
        for request in list_reads(process) {
            let response = harness.fetch_response(peer, request.clone());
            assert!(response.is_ok(), "{request:?} from {peer:?} got {response:?}");
        }
    }
}

#[test]
fn proposal_is_certified_while_the_request_machines_are_busy() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    harness.paused_machines.extend([LaneId::CLIENT_REQUESTS, LaneId::NODE_REQUESTS]);
    list_reads(process).into_iter().for_each(|request| harness.send_request(CLIENT, request));
    harness.send_packet(SCHEDULER, spawn_processes(&mut network, 1)).unwrap();
    harness.run_for(5 * MILLISECOND);
    assert!(matches!(harness.sent_packets[..], [Packet::Receipt { .. }]));
}

#[test]
fn flood_of_listings_has_short_rounds_and_takes_turns_with_other_clients() {
    let (mut network, _) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    harness.send_packet(SCHEDULER, spawn_processes(&mut network, 1_000)).unwrap();
    harness.run_for(5 * MILLISECOND);
    (0..1_000).for_each(|_| {
        harness.send_request(
            CLIENT,
            Request::ListProcesses { count: 4_096, minimum: Default::default() },
        )
    });
    harness.send_request(Peer::Client(1), Request::GetStatus);
    harness.run_round(LaneId::CLIENT_REQUESTS, usize::MAX);
    let count_responses = |peer| harness.outbox.iter().filter(|sent| sent.to.peer == peer).count();
    assert_eq!(count_responses(Peer::Client(1)), 1);
    assert!((1..=5).contains(&count_responses(CLIENT)), "{} responses", count_responses(CLIENT));
}

#[test]
fn ranking_is_rebuilt_only_after_a_time_proportional_to_the_head_count() {
    let (mut network, _) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let mut spawn_and_list = |spawn_count, wait_time| {
        if spawn_count > 0 {
            harness.send_packet(SCHEDULER, spawn_processes(&mut network, spawn_count)).unwrap();
        }
        harness.run_for(wait_time);
        match harness.fetch_response(
            CLIENT,
            Request::ListProcesses { count: 4_096, minimum: Default::default() },
        ) {
            Ok(Response::Processes(processes)) => processes.len(),
            response => panic!("unexpected response {response:?}"),
        }
    };
    // 4,000 heads are reused for 20 ms, and each listing takes 5 ms.
    assert_eq!(spawn_and_list(3_999, 5 * MILLISECOND), 4_000);
    assert_eq!(spawn_and_list(1, 10 * MILLISECOND), 4_000);
    assert_eq!(spawn_and_list(0, 0), 4_001);
}

#[test]
fn reads_show_the_certified_state_while_a_block_gets_no_certificate() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let (owner, shard) = (derive_key("client").public_key(), process.shard());
    let requests = [
        Request::GetHeads(vec![process]),
        Request::CountProcesses(vec![(owner, shard)]),
        Request::ListProcesses { count: 10, minimum: Default::default() },
        Request::FindProcesses {
            first: ProcessId([0; _]),
            owner: None,
            minimum: Default::default(),
        },
        Request::ReadLog { process, first_slot: 1, last_slot: 9, with_provenance: false },
    ];
    let fetch_all = |harness: &mut Harness, duration| {
        requests.iter().for_each(|request| harness.send_request(CLIENT, request.clone()));
        harness.run_for(duration);
        Vec::from_iter(
            harness.take_responses().iter().map(|response| encode(response.as_ref().unwrap())),
        )
    };
    let expected = fetch_all(&mut harness, 5 * MILLISECOND);
    assert_eq!(expected.len(), requests.len());

    harness.paused_machines.insert(LaneId::CUTS);
    let (key, module) = (derive_key("client"), hash_object(b"module"));
    let messages = [
        network.sign_message(&key, process, b"first"),
        network.sign_spawn(&key, shard, module, b""),
    ];
    harness.send_packet(SCHEDULER, build_proposal(&mut network, messages)).unwrap();
    harness.run_for(5 * MILLISECOND);
    let query =
        ReportQuery { process: Some(process), message_id: Some(MessageId([0; _])), nonce: 0 };
    harness.send_request(CLIENT, Request::GetReport(query));
    assert_eq!(fetch_all(&mut harness, 505 * MILLISECOND), expected);
    assert_eq!(fetch_all(&mut harness, 5 * MILLISECOND), expected, "later reads do not wait");

    harness.paused_machines.clear();
    harness.run_for(5 * MILLISECOND);
    let responses = harness.take_responses();
    let [Ok(Response::Report(report))] = &responses[..] else { panic!("got {responses:?}") };
    assert_eq!(report.statement.last_slot, 2, "a report covers the whole log");
    assert_ne!(fetch_all(&mut harness, 5 * MILLISECOND)[0], expected[0]);
}

/// A unit that recovers after lost blocks takes a short page for the last of its shard.
#[test]
fn uncertified_spawns_do_not_shorten_a_page_of_heads() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    harness.send_packet(SCHEDULER, spawn_processes(&mut network, 1_100)).unwrap();
    harness.run_for(5 * MILLISECOND);
    let request = Request::ListHeads { first: ProcessId::new(process.shard(), Hash::ZERO) };
    let Ok(Response::Processes(expected)) = harness.fetch_response(CLIENT, request.clone()) else {
        panic!("the certified heads are not listed")
    };
    assert_eq!(expected.len(), PROCESS_PAGE_SIZE);

    harness.paused_machines.insert(LaneId::CUTS);
    harness.send_packet(SCHEDULER, spawn_processes(&mut network, 20)).unwrap();
    harness.run_for(5 * MILLISECOND);
    harness.send_request(CLIENT, request);
    harness.run_for(505 * MILLISECOND);
    let responses = harness.take_responses();
    let [Ok(Response::Processes(page))] = &responses[..] else { panic!("got {responses:?}") };
    assert!(*page == expected, "the page has {} heads", page.len());
}

#[test]
fn lane_leader_gets_each_certificate_once_and_reports_while_its_node_follows_no_cut() {
    let mut cluster = Cluster::start();
    cluster.nodes[cluster.leader_index].paused_machines.insert(LaneId::CUTS);
    cluster.send_proposal();
    let packets = cluster.run_for(SECOND, |_| true);
    let count_packets =
        |is_match: fn(&Packet) -> bool| packets.iter().filter(|packet| is_match(packet)).count();
    assert_eq!(count_packets(|packet| matches!(packet, Packet::Receipt { proof: Some(_), .. })), 1);
    assert_eq!(count_packets(|packet| matches!(packet, Packet::Cuts(CutPacket::Certified(_)))), 1);
    assert!(count_packets(|packet| matches!(packet, Packet::Cuts(CutPacket::Report(_)))) >= 19);
    assert_eq!(
        count_packets(|packet| matches!(packet, Packet::Renewed { .. })),
        0,
        "a generation started"
    );
}

#[test]
fn lane_leader_appends_nothing_after_its_node_has_started_the_next_generation() {
    let mut cluster = Cluster::start();
    let index = cluster.leader_index;
    cluster.nodes[index].paused_machines.insert(LANE);
    cluster.send_proposal();
    // The leader misses its reports.
    cluster.run_until_next_generation(index, |_| true);
    let start_height = cluster.open_log(index).get_last_height();
    cluster.nodes[index].paused_machines.clear();
    // The round ends before the command to stop, which is behind the proposal in the inbox.
    cluster.nodes[index].run_round(LANE, 1);
    assert_eq!(cluster.open_log(index).get_last_height(), start_height);
    assert!(cluster.nodes[index].outbox.is_empty());
}

/// Returns a push of the next block, whose only entry its scheduler has signed unless `is_forged`.
fn build_push(network: &mut TestNetwork, process: ProcessId, is_forged: bool) -> Packet {
    let message = network.sign_message(&derive_key("client"), process, &[1; 2_000]);
    let entry = network.build_entry(message.into());
    let mut proposal = network.build_proposal(vec![entry]);
    let mut entry = proposal.entries.remove(0).into_entry();
    entry.timestamp += u64::from(is_forged);
    proposal.entries.push(HashedEntry::new(entry));
    network.append_proposal(proposal);
    push_last_block(network)
}

fn push_last_block(network: &TestNetwork) -> Packet {
    let blocks = vec![network.lanes[&LANE].last().unwrap().bytes().clone()];
    Packet::Cuts(CutPacket::Push { lane: LANE, blocks, forward_to: Vec::new() })
}

/// Sends a replica the pushes that `build_pushes` returns, one after another, and returns the number
/// of blocks that it has appended.
fn count_appended_blocks(build_pushes: fn(&mut TestNetwork, ProcessId) -> Vec<Packet>) -> u64 {
    let mut cluster = Cluster::start();
    let log = cluster.open_log(cluster.cut_leader_index);
    let Cluster { network, process, nodes, leader_index, cut_leader_index, .. } = &mut cluster;
    let last = network.lanes[&LANE].last().unwrap().metadata;
    (network.generation, network.time) = (last.term.to_generation(), last.time);
    let from = Address::for_node(nodes[*leader_index].id, LaneId::CUTS);
    for push in build_pushes(network, *process) {
        let node = &mut nodes[*cut_leader_index];
        node.receive_packet(from, LaneId::CUTS, push).unwrap();
        node.run_rounds();
        node.run_tasks();
    }
    log.get_last_height() - last.height
}

#[test]
fn pushes_are_appended_in_the_order_of_their_heights() {
    let count = count_appended_blocks(|network, process| {
        let [first, second, third] = [(); 3].map(|()| build_push(network, process, false));
        vec![third, first.clone(), first, second]
    });
    assert_eq!(count, 3);
}

#[test]
fn push_of_another_generation_is_not_appended() {
    let count = count_appended_blocks(|network, process| {
        network.generation.0 -= 1;
        vec![build_push(network, process, false)]
    });
    assert_eq!(count, 0, "appended blocks");
}

#[test]
fn signed_push_that_skips_a_slot_is_not_appended() {
    let count = count_appended_blocks(|network, process| {
        let messages = [(); 2].map(|()| network.sign_message(&derive_key("client"), process, b""));
        let [_, entry] = messages.map(|message| network.build_entry(message.into()));
        let proposal = network.build_proposal(vec![entry]);
        network.append_proposal(proposal);
        vec![push_last_block(network)]
    });
    assert_eq!(count, 0, "appended blocks");
}

#[test]
fn pushes_share_one_check_in_which_a_forged_one_affects_no_other() {
    let mut cluster = Cluster::start();
    let is_follower =
        |index: &usize| ![cluster.leader_index, cluster.cut_leader_index].contains(index);
    let index = (0..5).find(is_follower).unwrap();
    let (log, sender) = (cluster.open_log(index), cluster.nodes[cluster.leader_index].id);
    let Cluster { network, process, nodes, .. } = &mut cluster;
    let last = network.lanes[&LANE].last().unwrap().metadata;
    (network.generation, network.time) = (last.term.to_generation(), last.time);
    for is_forged in [false, false, true] {
        let (from, push) =
            (Address::for_node(sender, LaneId::CUTS), build_push(network, *process, is_forged));
        nodes[index].receive_packet(from, LaneId::CUTS, push).unwrap();
    }
    nodes[index].run_tasks();
    nodes[index].run_rounds();
    assert_eq!(nodes[index].count_tasks(), 1);
    nodes[index].run_tasks();
    nodes[index].run_rounds();
    assert_eq!(log.get_last_height(), last.height + 2);
}

#[test]
fn tip_omits_a_block_that_no_cut_covers_and_reads_need_their_minimum() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let Ok(Response::Tip(initial)) = harness.fetch_response(CLIENT, Request::GetTip) else {
        panic!("the idle lane has no tip")
    };
    let LanePrefix { recovery_epoch, height } = initial.prefix;
    for (minimum, is_served) in [
        (initial.prefix, true),
        (LanePrefix { recovery_epoch, height: height + 1 }, false),
        (LanePrefix { recovery_epoch: recovery_epoch + 1, height: 0 }, false),
    ] {
        for request in [
            Request::ListProcesses { count: 10, minimum },
            Request::FindProcesses { first: process, owner: None, minimum },
            Request::GetHeadAfter(process, minimum),
            Request::ListCheckpointedProcesses { after: process, minimum },
        ] {
            match harness.fetch_response(CLIENT, request) {
                Ok(_) => assert!(is_served, "{minimum:?}"),
                Err(error) => assert!(!is_served && error.is_retryable(), "{minimum:?}: {error}"),
            }
        }
    }

    harness.paused_machines.insert(LaneId::CUTS);
    let message = network.sign_message(&derive_key("client"), process, b"uncertified");
    let proposal = build_proposal(&mut network, [message]);
    harness.send_packet(SCHEDULER, proposal).unwrap();
    harness.run_for(MILLISECOND);
    let query = ReportQuery { process: Some(process), message_id: None, nonce: 0 };
    harness.send_request(CLIENT, Request::GetTip);
    harness.send_request(CLIENT, Request::GetReport(query));
    harness.run_for(505 * MILLISECOND);
    let responses = harness.take_responses();
    assert!(
        matches!(&responses[..], [Ok(Response::Tip(tip)), Ok(Response::Report(report))]
            if *tip == initial && report.statement.last_slot == 1),
        "{responses:?}"
    );
}

#[test]
fn tip_and_report_wait_for_the_certificate_of_a_cut_in_the_log() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let log = harness.store.open_lane(LANE);
    let (cut_log, height) = (harness.store.open_lane(LaneId::CUTS), log.get_last_height());
    let message = network.sign_message(&derive_key("client"), process, b"voted");
    harness.send_packet(SCHEDULER, build_proposal(&mut network, [message])).unwrap();
    // Without tasks there is no fsync, and so no certificate.
    while cut_log.get_last_height() == cut_log.get_committed_height() {
        harness.context.now += MILLISECOND;
        harness.flush_machine();
        assert!(harness.context.now < 60 * SECOND, "no cut covers the block");
    }
    let query = ReportQuery { process: Some(process), message_id: None, nonce: 0 };
    harness.send_request(CLIENT, Request::GetTip);
    harness.send_request(CLIENT, Request::GetReport(query));
    harness.flush_machine();
    assert!(harness.take_responses().is_empty());
    harness.run_for(20 * MILLISECOND);
    let responses = harness.take_responses();
    assert!(
        matches!(&responses[..], [Ok(Response::Tip(tip)), Ok(Response::Report(report))]
            if tip.prefix.height == height + 1 && report.statement.last_slot == 2),
        "{responses:?}"
    );
}

#[test]
fn pages_of_checkpointed_processes_have_each_of_one_shard_once() {
    let parameters = Parameters { lane_count: 1, shard_count: 2, ..Parameters::default() };
    let mut network = TestNetwork::from_genesis(testing::build_genesis(parameters, 1, 3, 1));
    let module = network.upload_module(b"module");
    let spawns = [0, 0, 0, 0, 1]
        .map(|shard| network.sign_spawn(&derive_key("client"), ShardId(shard), module, b""));
    let mut processes = spawns.each_ref().map(|spawn| spawn.target);
    processes.sort_unstable();
    network.append_messages(spawns.map(Message::from).to_vec());
    for (process, count) in processes.into_iter().zip([2, 0, PROCESS_PAGE_SIZE + 1, 1, 1]) {
        let (log_hash, state_root) = (Hash::ZERO, Hash::ZERO);
        let checkpoint = Checkpoint { process, slot: 1, log_hash, state_root, parent: None };
        let counted = CountedCheckpoint { checkpoint, registry_version: 0, signatures: Vec::new() };
        for _ in 0..count {
            network.append_block(LANE, vec![Record::Checkpoint(counted.clone())]);
        }
    }
    let mut harness = Harness::new(&mut network, LANE);
    for (after, expected) in [
        (ProcessId::new(ShardId(0), Hash::ZERO), vec![processes[0], processes[2]]),
        (processes[2], vec![processes[3]]),
        (processes[3], Vec::new()),
        (ProcessId::new(ShardId(1), Hash::ZERO), vec![processes[4]]),
    ] {
        let request = Request::ListCheckpointedProcesses { after, minimum: Default::default() };
        let response = harness.fetch_response(CLIENT, request);
        assert!(
            matches!(&response, Ok(Response::ProcessIds(ids)) if *ids == expected),
            "after {after}: {response:?}"
        );
    }
}
