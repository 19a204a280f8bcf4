//! What an anonymous client can make a storage node hold or forward.

use veract_packets::{Packet, Request};
use veract_protocol::{
    limits::{MAX_BLOB_BYTES, MAX_MODULE_COUNT, MAX_PAYLOAD_BYTES},
    testing::derive_key,
    *,
};
use veract_state_machine::Peer;

use crate::harness::{CLIENT, Harness, LANE, SCHEDULER, build_network, build_proposal};

#[test]
fn module_uploads_cannot_grow_the_registry_beyond_one_frame() {
    let mut harness = Harness::new(&mut build_network().0, LaneId::CONTROL);
    let text =
        r#"(module (memory (export "memory") 1) (func (export "veract_handle") (param i32 i32)))"#;
    let module = wat::parse_str(text).unwrap();
    // The suffix is a custom section with an empty name.
    let build_module = |index: usize| {
        Bytes::from([&module, &[0, 5, 0][..], &(index as u32).to_le_bytes()].concat())
    };
    let build_upload = |index| Request::UploadModule(build_module(index));
    for index in 1..MAX_MODULE_COUNT {
        harness.send_request(CLIENT, build_upload(index));
        if index % 1_000 == 999 {
            harness.run_for(5 * MILLISECOND);
            assert!(harness.take_responses().iter().all(Result::is_ok));
        }
    }
    let refusal = harness.fetch_response(CLIENT, build_upload(0));
    assert!(matches!(refusal, Err(Error::LimitExceeded { .. })), "{refusal:?}");
    assert!(harness.fetch_response(CLIENT, build_upload(1)).is_ok());
    let update = harness.fetch_response(CLIENT, Request::GetRegistry { after_version: 0 });
    // A fraud proof includes the registry, and must fit in a blob together with its segment.
    assert!(get_encoded_size(&update.unwrap()) < MAX_BLOB_BYTES / 3);

    // The full registry still takes an admitted owner's fix.
    let network_id = harness.context.registry.network_id();
    let (owner, fix) = (derive_key("owner"), build_module(0));
    let signature = policy::UploadSignature::sign(network_id, &owner, hash_object(&fix));
    let upload = || Request::UploadSignedModule(fix.clone(), signature);
    assert!(matches!(harness.fetch_response(CLIENT, upload()), Err(Error::LimitExceeded { .. })));
    let action = policy::PolicyAction::SetAdmitted(owner.public_key(), true);
    let command = policy::PolicyCommand::sign(network_id, &derive_key("administrator"), 0, action);
    harness.fetch_response(CLIENT, Request::ChangePolicy(command)).unwrap();
    harness.fetch_response(CLIENT, upload()).unwrap();
}

#[test]
fn responses_that_await_a_certificate_count_against_the_memory_limit() {
    let (mut network, _) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let (key, module) = (derive_key("client"), hash_object(b"module"));
    let spawns =
        Vec::from_iter((0..1_000).map(|_| network.sign_spawn(&key, ShardId(0), module, b"")));
    harness.send_packet(SCHEDULER, build_proposal(&mut network, spawns)).unwrap();
    harness.flush_machine();
    (0..1_000).for_each(|_| {
        harness.send_request(
            CLIENT,
            Request::ListProcesses { count: 1_000, minimum: Default::default() },
        )
    });
    harness.run_for(5 * MILLISECOND);
    let held_bytes: usize = harness.take_responses().iter().flatten().map(get_encoded_size).sum();
    assert!((15 << 20..17 << 20).contains(&held_bytes), "responses held {held_bytes} bytes");
}

#[test]
fn large_escalations_fit_in_a_scheduler_queue_and_displace_no_small_one() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    for (client, payload_bytes) in (0..).zip([MAX_PAYLOAD_BYTES; 8].into_iter().chain([1])) {
        let message = network.sign_message(&derive_key("client"), process, &vec![0; payload_bytes]);
        let escalation = Packet::Submit { messages: vec![message], watch: false };
        harness.send_packet(Peer::Client(client), escalation).unwrap();
    }
    harness.run_for(100 * MILLISECOND);
    let get_payload_size = |packet: &Packet| match packet {
        Packet::Submit { messages, .. } => Some(messages[0].body.payload.len()),
        _ => None,
    };
    let mut forwarded_sizes =
        Vec::from_iter(harness.sent_packets.iter().filter_map(get_payload_size));
    forwarded_sizes.sort_unstable();
    assert_eq!(forwarded_sizes, [1, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES]);
}

/// The scheduler orders its accomplices' escalations just in time, and they replace them at once.
#[test]
fn colluding_clients_cannot_keep_another_escalation_out() {
    for (payload_bytes, client_count) in [(1, 32), (20_000, 4)] {
        let (mut network, process) = build_network();
        let (mut harness, key) = (Harness::new(&mut network, LANE), derive_key("client"));
        let payload = vec![0; payload_bytes];
        let censored = network.sign_message(&key, process, &payload);
        let is_forwarded = (0..5).any(|_| {
            for client in 1..=client_count {
                let messages = (0..4).map(|_| network.sign_message(&key, process, &payload));
                let escalation = Packet::Submit { messages: messages.collect(), watch: false };
                harness.send_packet(Peer::Client(client), escalation).unwrap();
            }
            let escalation = Packet::Submit { messages: vec![censored.clone()], watch: false };
            harness.send_packet(CLIENT, escalation).unwrap();
            harness.run_for(50 * MILLISECOND);
            let get_messages = |packet| match packet {
                Packet::Submit { messages, .. } => messages,
                _ => Vec::new(),
            };
            let forwarded = Vec::from_iter(harness.sent_packets.drain(..).flat_map(get_messages));
            let proposal = build_proposal(&mut network, forwarded.clone());
            harness.send_packet(SCHEDULER, proposal).unwrap();
            harness.run_for(50 * MILLISECOND);
            forwarded.contains(&censored)
        });
        assert!(is_forwarded, "payloads of {payload_bytes} bytes");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn request_for_many_large_objects_reads_only_those_in_its_response() {
    let mut harness = Harness::new(&mut build_network().0, LaneId::CONTROL);
    let object = Bytes::from(vec![0; 16 << 20]);
    let unit = Peer::Node(harness.context.registry.get_committee(ShardId(0))[0]);
    harness.fetch_response(unit, Request::PutObjects(vec![object.clone()])).unwrap();
    let response =
        harness.fetch_response(CLIENT, Request::GetObjects(vec![hash_object(&object); 256]));
    assert!(
        matches!(response, Ok(veract_packets::Response::Objects(objects)) if objects == [Some(object)])
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak_kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    assert!(peak_kib.parse::<u64>().unwrap() < 2 << 20, "peak memory is {peak_kib} KiB");
}

#[test]
fn wait_for_a_slot_ends_with_its_certificate_or_a_timeout() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    (1..=3).for_each(|slot| harness.send_request(CLIENT, Request::WaitForSlot { process, slot }));
    let message = network.sign_message(&derive_key("client"), process, b"");
    harness.send_packet(SCHEDULER, build_proposal(&mut network, [message])).unwrap();
    harness.flush_machine();
    assert!(matches!(harness.take_responses()[..], [Ok(veract_packets::Response::Done)]));
    harness.run_for(5 * MILLISECOND);
    assert!(matches!(harness.take_responses()[..], [Ok(veract_packets::Response::Done)]));
    harness.run_for(veract_packets::MAX_SLOT_WAIT);
    assert!(matches!(harness.take_responses()[..], [Err(Error::NotFound(_))]));
}
