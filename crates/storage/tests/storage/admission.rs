//! Proposals, receipts and fraud proofs.

use veract_packets::{Packet, Request, Response};
use veract_protocol::{limits::MAX_PAYLOAD_BYTES, testing::derive_key, *};
use veract_state_machine::Machine;
use veract_verifier::{FraudProof, Proof, ProofFile};

use crate::harness::{
    CLIENT, Harness, LANE, SCHEDULER, build_network, build_network_with, build_proposal,
};

#[test]
fn proposal_with_a_small_order_component_is_certified_only_if_valid() {
    let (network, process) = build_network();
    let key = derive_key("client");
    for (name, message, is_valid) in network.sign_edge_case_messages(&key, process) {
        let mut network = network.clone();
        let mut harness = Harness::new(&mut network, LANE);
        let messages = [network.sign_message(&key, process, b""), message];
        harness.send_packet(SCHEDULER, build_proposal(&mut network, messages)).unwrap();
        harness.run_for(5 * MILLISECOND);
        let has_receipt =
            harness.sent_packets.iter().any(|packet| matches!(packet, Packet::Receipt { .. }));
        let is_refused = count_false_proposals(&harness) == 1;
        assert_eq!((has_receipt, is_refused), (is_valid, !is_valid), "{name}");
    }
}

/// Certifies proposals until there is a snapshot, restarts the node, and returns the last proposal.
fn restart_from_snapshot(replication_factor: Option<u16>) -> (Harness, Packet, Grant) {
    let (mut network, process) = build_network_with(replication_factor);
    let mut harness = Harness::new(&mut network, LANE);
    let mut records = network.lanes[&LANE].iter().flat_map(|block| &block.records);
    let Some(Record::Grant(grant)) =
        records.rfind(|record| matches!(record, Record::Grant(_))).cloned()
    else {
        panic!("the lane has no grant")
    };
    let mut last_proposal = None;
    while harness.store.open_lane(LANE).read_snapshot().unwrap().is_none() {
        let message =
            network.sign_message(&derive_key("client"), process, &vec![0; MAX_PAYLOAD_BYTES]);
        let proposal = last_proposal.insert(build_proposal(&mut network, [message]));
        // The copy that arrives while the block is uncertified must not cause a refusal.
        for _ in 0..2 {
            harness.send_packet(SCHEDULER, proposal.clone()).unwrap();
            harness.flush_machine();
        }
        harness.run_for(5 * MILLISECOND);
        assert!(matches!(harness.sent_packets.drain(..).as_slice(), [Packet::Receipt { .. }]));
    }
    (Harness::start_leader(harness.store, &network.registry, LANE), last_proposal.unwrap(), grant)
}

/// A scheduler that gets no receipt resends for ever, and its window fills.
#[test]
fn resent_proposal_is_answered_after_a_restart_from_a_snapshot() {
    let (mut harness, proposal, _) = restart_from_snapshot(Some(1));
    harness.send_packet(SCHEDULER, proposal).unwrap();
    harness.run_for(5 * MILLISECOND);
    assert!(matches!(harness.sent_packets[..], [Packet::Receipt { .. }]));
}

/// Under cuts a restart starts a generation, whose grant confirms the proposals that it keeps.
#[test]
fn resent_proposal_is_confirmed_by_the_successor_of_its_grant() {
    let (mut harness, packet, grant) = restart_from_snapshot(None);
    let Packet::Propose(proposal) = &packet else { panic!("expected a proposal") };
    let proposal_count = proposal.header.sequence + 1;
    harness.send_packet(SCHEDULER, packet).unwrap();
    let heartbeat = Packet::Heartbeat { registry_version: 1, epochs: vec![grant.epoch] };
    harness.send_packet(SCHEDULER, heartbeat).unwrap();
    harness.run_for(5 * MILLISECOND);
    let [Packet::Renewed { grant: successor, .. }, Packet::Status(_)] = &harness.sent_packets[..]
    else {
        panic!("the answers are {:?}", harness.sent_packets)
    };
    assert_eq!(successor.grant, grant.derive_successor(proposal_count, successor.grant.epoch));
}

#[test]
fn first_proof_of_a_fork_is_published_although_it_names_no_culprit() {
    let (mut network, process) = build_network();
    let [first, second] = [b"a", b"b"].map(|payload| {
        let mut fork = network.clone();
        if payload == b"b" {
            fork.grant_lane(LANE, NodeId(0));
        }
        let message = fork.sign_message(&derive_key("client"), process, payload);
        fork.append_messages(vec![message.into()])
    });
    let mut harness = Harness::new(&mut network, LaneId::CONTROL);
    for (left, right, is_published) in [(&first, &second, true), (&second, &first, false)] {
        let proof = Proof::Fraud(FraudProof::from_conflict(left, right).unwrap().into());
        let network_id = network.registry.network_id();
        let file = Bytes::from(ProofFile { network_id, registry_update: None, proof }.encode());
        let response = harness.fetch_response(CLIENT, Request::SubmitFraudProof(file.clone()));
        assert!(matches!(response, Ok(Response::Registered(2))), "{response:?}");
        let blob = harness.fetch_response(CLIENT, Request::GetBlob(hash_object(&file)));
        assert_eq!(blob.is_ok(), is_published);
    }
}

#[test]
fn delivery_that_one_member_escalates_is_requested_once_from_the_others() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let delivery = Delivery {
        source: process,
        source_slot: 1,
        outbox_index: 0,
        target: process,
        sequence: 1,
        cascade: CascadeId([0; _]),
        body: Body::from_payload(""),
    };
    let unit = network.registry.get_committee(process.shard())[0];
    let attested = Attested::sign(&network.get_identity(unit), vec![Message::Delivery(delivery)]);
    harness.send_packet(veract_state_machine::Peer::Node(unit), Packet::Deliver(attested)).unwrap();
    harness.run_for(100 * MILLISECOND);
    let is_request = |packet: &&Packet| matches!(packet, Packet::RequestEscalation { source, .. } if *source == process);
    assert_eq!(harness.sent_packets.iter().filter(is_request).count(), 2);
}

fn count_false_proposals(harness: &Harness) -> u64 {
    let gauges = harness.machines.values().flat_map(|machine| machine.get_status().gauges);
    gauges.filter(|(name, _)| *name == "storage_false_proposals").map(|(_, count)| count).sum()
}

#[test]
fn proposal_that_skips_a_slot_is_false_and_a_late_one_is_not() {
    for (slot_gap, delay, expected_count) in [(1, 0, 1), (0, 6 * SECOND, 0)] {
        let (mut network, process) = build_network();
        let mut harness = Harness::new(&mut network, LANE);
        let message = network.sign_message(&derive_key("client"), process, b"");
        let mut entry = Entry::clone(&network.build_entry(message.into()));
        entry.slot += slot_gap;
        let proposal = network.build_proposal(vec![HashedEntry::new(entry)]);
        let epochs = vec![network.get_height(LANE)];
        for _ in 0..delay / (50 * MILLISECOND) {
            let heartbeat = Packet::Heartbeat {
                registry_version: network.registry.version(),
                epochs: epochs.clone(),
            };
            harness.send_packet(SCHEDULER, heartbeat).unwrap();
            harness.run_for(50 * MILLISECOND);
        }
        assert!(!harness.sent_packets.iter().any(|packet| matches!(packet, Packet::Offer(_))));
        harness.send_packet(SCHEDULER, Packet::Propose(proposal.into())).unwrap();
        harness.run_for(5 * MILLISECOND);
        assert!(harness.sent_packets.iter().any(|packet| matches!(packet, Packet::Refused { .. })));
        assert_eq!(count_false_proposals(&harness), expected_count);
    }
}

/// The credit allows 833 per second, and a stalled link may deliver those of 1.5 s at once.
#[test]
fn proposals_far_above_the_credited_rate_are_dropped_until_they_are_due() {
    let (mut network, process) = build_network();
    let (mut harness, key) = (Harness::new(&mut network, LANE), derive_key("client"));
    let proposals = Vec::from_iter((0..4_000).map(|_| {
        let message = network.sign_message(&key, process, b"");
        build_proposal(&mut network, [message])
    }));
    let mut receipt_count = 0;
    for expected_counts in [1_250..2_000, 83..200] {
        for proposal in &proposals[receipt_count..] {
            harness.send_packet(SCHEDULER, proposal.clone()).unwrap();
        }
        harness.run_for(100 * MILLISECOND);
        let count = harness
            .sent_packets
            .drain(..)
            .filter(|packet| matches!(packet, Packet::Receipt { .. }))
            .count();
        assert!(expected_counts.contains(&count), "{count} receipts");
        receipt_count += count;
    }
}
