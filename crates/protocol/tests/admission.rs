//! The admission rules, applied to lanes that a test network builds.

use veract_protocol::{
    admission::LaneState,
    testing::{TestNetwork, derive_key},
    *,
};

const LANE: LaneId = LaneId(0);

fn start_process() -> (TestNetwork, ProcessId) {
    let mut network = TestNetwork::new(Parameters::default());
    let module = network.upload_module(b"module");
    let spawn = network.sign_spawn(&derive_key("user"), ShardId(0), module, b"");
    let process = spawn.target;
    network.append_messages(vec![spawn.into()]);
    (network, process)
}

fn sign_message(network: &mut TestNetwork, process: ProcessId) -> Message {
    network.sign_message(&derive_key("user"), process, b"payload").into()
}

fn build_delivery(process: ProcessId, sequence: u64) -> Message {
    let (cascade, body) = (CascadeId([0; 16]), Body::from_payload("payload"));
    Message::Delivery(Delivery {
        source: process,
        source_slot: 1,
        outbox_index: 0,
        target: process,
        sequence,
        cascade,
        body,
    })
}

/// Returns the error of the last block, after checking that it leaves the head of `process` unchanged.
fn refuse_last_block(network: &TestNetwork, process: ProcessId) -> String {
    let mut state = LaneState::new(&network.registry, LANE);
    let (last, earlier) = network.lanes[&LANE].split_last().unwrap();
    earlier.iter().for_each(|block| drop(state.apply_block(block).unwrap()));
    let mut copy = state.begin_copy();
    while !state.advance_copy(&mut copy, 1) {}
    let mut state = LaneState::from_snapshot(
        &network.registry,
        decode(&encode(&copy.into_snapshot(&Default::default(), 0).0)).unwrap(),
    );
    let expected = (
        *state.metadata(),
        state.shards()[0].get_head(process).unwrap(),
        state.shards()[0].get_sequence(process).unwrap(),
    );
    let error = state.apply_block(last).unwrap_err();
    assert_eq!(
        (
            *state.metadata(),
            state.shards()[0].get_head(process).unwrap(),
            state.shards()[0].get_sequence(process).unwrap()
        ),
        expected
    );
    error.to_string()
}

#[test]
fn repeated_client_message_refuses_the_whole_proposal() {
    let (mut network, process) = start_process();
    let (first, second) =
        (sign_message(&mut network, process), sign_message(&mut network, process));
    network.append_messages(vec![first.clone()]);
    network.append_messages(vec![second, first]);
    assert_eq!(refuse_last_block(&network, process), "message already has slot 2");
}

#[test]
fn channel_admits_only_its_next_sequence_number() {
    for sequence in [1, 3] {
        let (mut network, process) = start_process();
        network
            .append_messages(vec![build_delivery(process, 1), build_delivery(process, sequence)]);
        assert!(refuse_last_block(&network, process).contains("expected 2"));
    }
}

#[test]
fn correction_is_admitted_once_and_only_behind_its_channel() {
    for (sequence, expected) in [(1, "is repeated"), (3, "its channel has not reached")] {
        let (mut network, process) = start_process();
        let build_other = |sequence| match build_delivery(process, sequence) {
            Message::Delivery(other) => Message::Delivery(Delivery { outbox_index: 1, ..other }),
            _ => unreachable!(),
        };
        network.append_messages(vec![build_delivery(process, 1)]);
        network.append_correction(build_other(1));
        network.append_messages(vec![build_delivery(process, 2)]);
        network.append_correction(build_other(sequence));
        assert!(refuse_last_block(&network, process).contains(expected));
    }
}

#[test]
fn reverted_correction_is_admissible_again() {
    let (mut network, process) = start_process();
    network.append_messages(vec![build_delivery(process, 1)]);
    network.append_correction(build_delivery(process, 1));
    let mut state = LaneState::new(&network.registry, LANE);
    let (last, earlier) = network.lanes[&LANE].split_last().unwrap();
    earlier.iter().for_each(|block| drop(state.apply_block(block).unwrap()));
    let undo = state.apply_block(last).unwrap();
    state.revert_block(last, undo);
    assert_eq!(state.shards()[0].get_sequence(process).unwrap(), 1);
    state.apply_block(last).unwrap();
}

#[test]
fn client_message_is_no_correction() {
    let (mut network, process) = start_process();
    let message = sign_message(&mut network, process);
    network.append_correction(message);
    assert!(refuse_last_block(&network, process).contains("is no delivery"));
}

#[test]
fn later_grant_fences_the_earlier_scheduler() {
    let (mut network, process) = start_process();
    let entry = network.build_entry(build_delivery(process, 1));
    let proposal = network.build_proposal(vec![entry]);
    network.grant_lane(LANE, NodeId(1));
    network.append_proposal(proposal);
    assert!(refuse_last_block(&network, process).contains("does not hold grant"));
}

#[test]
fn timestamp_cannot_be_held_back() {
    let (mut network, process) = start_process();
    let entry = network.build_entry(build_delivery(process, 1));
    let proposal = network.build_proposal(vec![entry]);
    network.time += limits::MAX_TIMESTAMP_SKEW + 1;
    network.append_proposal(proposal);
    assert!(refuse_last_block(&network, process).contains("too far from block time"));
}

#[test]
fn expired_message_is_refused() {
    let (mut network, process) = start_process();
    let message = sign_message(&mut network, process);
    network.time += limits::DEFAULT_TTL + 1;
    network.append_messages(vec![message]);
    assert!(refuse_last_block(&network, process).contains("expired"));
}

#[test]
fn expired_burst_is_forgotten_without_further_messages() {
    let (mut network, process) = start_process();
    let messages = Vec::from_iter((0..500).map(|_| sign_message(&mut network, process)));
    network.append_messages(messages);
    let mut state = LaneState::new(&network.registry, LANE);
    network.lanes[&LANE].iter().for_each(|block| drop(state.apply_block(block).unwrap()));
    state.remove_expired(network.time);
    assert_eq!(state.shards()[0].item_count(), 502);
    state.remove_expired(network.time + limits::DEFAULT_TTL + 2 * SECOND);
    assert_eq!(state.shards()[0].item_count(), 1);
}

#[test]
fn timer_is_admitted_once_and_not_early() {
    for (delay, count, expected) in [(1, 1, "is below"), (0, 2, "repeated")] {
        let (mut network, process) = start_process();
        let timer =
            Message::Timer(Timer { process, source_slot: 1, wake_time: network.time + delay });
        network.append_messages(vec![timer; count]);
        assert!(refuse_last_block(&network, process).contains(expected));
    }
}

#[test]
fn entries_without_a_proof_must_lead_to_the_known_log_hash() {
    let (mut network, process) = start_process();
    let messages = vec![sign_message(&mut network, process), sign_message(&mut network, process)];
    network.append_messages(messages);
    let entries = network.read_log(process, 2..=3).entries;
    let log_hash = HashedEntry::new(entries[1].clone()).log_hash();
    let is_valid = |entries: &[Entry]| {
        verify_entries(&network.registry, process, 2, entries.to_vec(), log_hash).is_ok()
    };
    assert!(is_valid(&entries));
    assert!(!is_valid(&[]) && !is_valid(&entries[..1]) && !is_valid(&entries[1..]));
    for index in 0..entries.len() {
        let mut altered = entries.clone();
        altered[index].timestamp += 1;
        assert!(!is_valid(&altered));
    }
}

#[test]
fn log_parts_have_the_listed_sizes() {
    let network = TestNetwork::new(Parameters::default());
    for process_count in [0_u32, 1, 25_000, 30_000] {
        let mut state = admission::ShardState::new(network.registry.network_id());
        let processes = (0..process_count)
            .map(|index| ProcessId::new(ShardId(0), hash_object(&encode(&index))));
        let controller = veract_protocol::Controller::Key(PublicKey([1; 32]));
        let heads = processes.clone().map(|id| (id, state.get_head(id).unwrap())).collect();
        state.import_snapshot(admission::ShardSnapshot::Heads(heads));
        let channels = processes.clone().step_by(2).map(|id| (id, 1)).collect();
        state.import_snapshot(admission::ShardSnapshot::Channels(channels));
        let controllers = processes.map(|id| ((id, controller, 1), Some(0))).collect();
        state.import_snapshot(admission::ShardSnapshot::Controllers(controllers));
        let sizes =
            (0..state.count_log_parts()).map(|index| state.export_log_part(index).item_count());
        assert_eq!(Vec::from_iter(state.list_log_part_sizes()), Vec::from_iter(sizes));
    }
}

/// The replicas have imported the ids in opposite orders.
#[test]
fn bounded_pages_of_alternating_replicas_hold_each_message_once() {
    let network = TestNetwork::new(Parameters::default());
    let mut expected = Vec::from_iter((0..9_000_u64).map(|index| {
        let expires_at = (1 + index.saturating_sub(5_000) / 1_000) * SECOND + index;
        (MessageId(hash_object(&encode(&index)).0), (index, expires_at))
    }));
    let replicas = [(); 2].map(|()| {
        let mut state = admission::ShardState::new(network.registry.network_id());
        expected.reverse();
        state.import_snapshot(admission::ShardSnapshot::ClientMessages(expected.clone()));
        state
    });
    expected.sort_unstable();
    for max_count in [77, 1_000, 5_000] {
        let (mut end, mut messages) = (admission::PageKey::from_second(9), Vec::new());
        for replica in replicas.iter().cycle() {
            let page = replica.export_page(end, max_count);
            assert!(page.start < end && page.messages.len() <= max_count);
            messages.extend(page.messages);
            end = page.start;
            if end == admission::PageKey::MIN {
                break;
            }
        }
        messages.sort_unstable();
        assert!(messages == expected, "max_count {max_count}");
    }
}

#[test]
fn log_parts_are_small_and_rebuild_the_heads_and_process_counts() {
    let network = TestNetwork::new(Parameters::default());
    let create_state = || admission::ShardState::new(network.registry.network_id());
    let (mut state, mut copy, owner) = (create_state(), create_state(), PublicKey([1; 32]));
    let head = admission::Head {
        slot: 1,
        owner: Some(owner),
        ..state.get_head(ProcessId([0; 24])).unwrap()
    };
    let processes =
        (0..50_000_u32).map(|index| ProcessId::new(ShardId(0), hash_object(&encode(&index))));
    state.import_snapshot(admission::ShardSnapshot::Heads(
        processes.clone().map(|id| (id, head)).collect(),
    ));
    state.import_snapshot(admission::ShardSnapshot::Channels(
        processes.clone().map(|id| (id, 7)).collect(),
    ));
    for part in (0..state.count_log_parts()).map(|index| state.export_log_part(index)) {
        assert!(part.item_count() < 20_000);
        copy.import_snapshot(part);
    }
    assert_eq!((copy.item_count(), copy.get_process_count(&owner)), (100_000, 50_000));
    assert!(
        processes
            .into_iter()
            .all(|id| (copy.get_head(id).unwrap(), copy.get_sequence(id).unwrap()) == (head, 7))
    );
}

#[test]
fn entry_with_another_shard_count_is_refused() {
    let shard_count = Parameters::default().shard_count;
    for entry_count in [0, shard_count - 1, shard_count, shard_count + 1] {
        let (mut network, process) = start_process();
        let message = sign_message(&mut network, process);
        let flags = EntryFlags::new(entry_count, false, false);
        let entry = HashedEntry::new(Entry { flags, ..network.build_entry(message).into_entry() });
        let proposal = network.build_proposal(vec![entry]);
        match admission::verify_proposal(&network.registry, &proposal) {
            Ok(()) => assert_eq!(entry_count, shard_count),
            Err(error) => assert!(error.to_string().contains("has the shard count"), "{error}"),
        }
    }
}

#[test]
fn entries_follow_the_added_lanes_of_their_registry_version() {
    let (mut network, process) = start_process();
    let addition = LaneAddition {
        lane_count: 1,
        shards_per_lane: 4,
        committee_size: 3,
        committee_threshold: 2,
    };
    for (change, is_open) in
        [(MembershipChange::AddLanes(addition), false), (MembershipChange::OpenLanes, true)]
    {
        let (key, registry) = (derive_key("administrator"), &network.registry);
        let command = AdministratorCommand::sign(
            registry.history_id(),
            &key,
            registry.command_count(),
            change,
        );
        network.change_registry(RegistryChange::Membership(command), None);
        for (shard_count, is_marked) in [(20, false), (24, false), (24, true)] {
            let mut network = network.clone();
            let flags = EntryFlags::new(shard_count, false, false)
                .with_flag(EntryFlags::SPREAD_SPAWNS, is_marked);
            let message = sign_message(&mut network, process);
            let entry =
                HashedEntry::new(Entry { flags, ..network.build_entry(message).into_entry() });
            let proposal = network.build_proposal(vec![entry]);
            let is_admitted = admission::verify_proposal(&network.registry, &proposal).is_ok();
            assert_eq!(is_admitted, (shard_count, is_marked) == (24, is_open), "{flags:?}");
        }
        let spawn =
            network.sign_spawn(&derive_key("user"), ShardId(20), hash_object(b"module"), b"");
        let (_, verdict) =
            admission::verify_client_messages(&network.registry, vec![spawn]).unwrap().remove(0);
        assert_eq!(
            verdict.map(drop).map_err(|error| error.is_retryable()),
            if is_open { Ok(()) } else { Err(true) }
        );
    }
}

#[test]
fn only_known_flags_and_marks_are_decoded() {
    assert_eq!(encode(&EntryFlags::new(800, false, true)), [66, 0, 0x20, 0x03]);
    for (bits, marks) in
        (64..=u8::MAX).flat_map(|bits| (0..=u8::MAX).map(move |marks| (bits, marks)))
    {
        let expected = (bits < 68 && marks < 8).then(|| {
            EntryFlags::new(800, bits & 1 != 0, bits & 2 != 0)
                .with_correction(marks & 1 != 0)
                .with_flag(EntryFlags::SPREAD_SPAWNS, marks & 2 != 0)
                .with_flag(EntryFlags::CHECKED_EXPORT, marks & 4 != 0)
        });
        assert_eq!(
            decode(&[bits, marks, 0x20, 0x03]).ok(),
            expected,
            "flags {bits}, marks {marks}"
        );
    }
}

/// Appends a message, or a spawn without its module, for each of `kinds`.
fn append_to_log(state: &mut admission::ShardState, process: ProcessId, kinds: &[&str]) {
    for &kind in kinds {
        let head = state.get_head(process).unwrap();
        let mut message = build_delivery(process, head.slot + 1);
        if let (Message::Delivery(delivery), "spawn") = (&mut message, kind) {
            let spawn = Spawn::new(Hash::ZERO, PublicKey([1; 32]));
            delivery.body = Body::new(Action::Spawn(spawn), "");
        }
        let (slot, previous, flags) = (head.slot + 1, head.log_hash, EntryFlags::MODULE_MISSING);
        let entry = Entry { slot, previous, timestamp: 0, flags, message };
        state.append_entry(&HashedEntry::new(entry), head);
    }
}

#[test]
fn head_names_the_first_spawn_even_if_it_has_failed() {
    let network = TestNetwork::new(Parameters::default());
    let mut state = admission::ShardState::new(network.registry.network_id());
    let process = ProcessId([0; 24]);
    append_to_log(&mut state, process, &["message", "message"]);
    assert!(state.get_head(process).unwrap().get_spawn_slots(3).is_empty());
    // The head of a lagging replica says nothing about later slots.
    assert!(state.get_head(process).unwrap().get_spawn_slots(4).contains(&3));
    append_to_log(&mut state, process, &["spawn", "message", "spawn"]);
    let head = state.get_head(process).unwrap();
    assert!(head.owner.is_none() && head.get_spawn_slots(3).is_empty());
    assert_eq!([4, 9].map(|end_slot| head.get_spawn_slots(end_slot)), [3..4, 3..4]);
}

#[test]
fn head_of_a_version_4_snapshot_bounds_the_first_spawn() {
    let network = TestNetwork::new(Parameters::default());
    let mut state = admission::ShardState::new(network.registry.network_id());
    let process = ProcessId([0; 24]);
    let head = (2_u64, Hash::ZERO, 0_u64, 0_u64, false, None::<PublicKey>);
    state.import_snapshot(decode(&encode(&(0_u8, vec![(process, head)]))).unwrap());
    append_to_log(&mut state, process, &["message", "message"]);
    assert_eq!(state.get_head(process).unwrap().get_spawn_slots(5), 1..3);
    append_to_log(&mut state, process, &["spawn", "message"]);
    assert_eq!(state.get_head(process).unwrap().get_spawn_slots(7), 1..6);
}

#[test]
fn new_upgrade_needs_the_mark_checked_export() {
    let (mut network, process) = start_process();
    let Message::Delivery(delivery) = build_delivery(process, 1) else { unreachable!() };
    let body = Body::new(Action::Upgrade(hash_object(b"module")), "");
    let marked = network.build_entry(Message::Delivery(Delivery { body, ..delivery }));
    let flags = network.registry.get_entry_flags(process.shard(), network.registry.version());
    let unmarked = HashedEntry::new(Entry { flags, ..Entry::clone(&marked) });
    for (entry, expected) in [(marked, true), (unmarked, false)] {
        let proposal = network.build_proposal(vec![entry]);
        let result = admission::check_flags(&network.registry, &proposal, |_| Ok(None));
        assert_eq!(result.is_ok(), expected, "{result:?}");
    }
}
