//! An admission state whose rows are on the disk.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use veract_log_store::{
    Disk, MemoryDisk, RESTORE_MARKER_NAME, Store, StoreError, StoreOptions, copy_store,
};
use veract_packets::{ChannelQuery, PROCESS_PAGE_SIZE, Packet, Request, Response, RowQuery};
use veract_protocol::{
    admission::{CacheLimits, LaneSnapshot, LaneState, Row, RowKey, StoredRows},
    testing::{TestNetwork, build_identity, derive_key},
    *,
};
use veract_state_machine::Machine;
use veract_storage::{LaneStateMachine, StorageRole};

use crate::{
    accepted_losses::accept_loss,
    harness::{CLIENT, Harness, LANE, SCHEDULER, build_network_with},
    node::Node,
};

const SHARD: ShardId = ShardId(0);
const ALL_ROWS: CacheLimits = CacheLimits { max_idle_time: 0, ..CacheLimits::ONE_ROW };

fn open_store(disk: &MemoryDisk, network: &TestNetwork) -> Arc<Store> {
    let network_id = network.registry.network_id();
    Store::open(Arc::new(disk.clone()), network_id, StoreOptions::for_simulation()).unwrap()
}

fn open_state_machine(store: &Store, network: &TestNetwork) -> LaneStateMachine {
    let log = store.open_lane(LANE);
    let mut state_machine =
        LaneStateMachine::open(log, &network.registry, LANE, NodeId(0)).unwrap();
    state_machine.set_cache_limits(ALL_ROWS);
    state_machine.replay_log().unwrap();
    state_machine
}

fn get_owner() -> PublicKey {
    derive_key("client").public_key()
}

fn build_delivery(source: ProcessId, target: ProcessId, sequence: u64, body: Body) -> Message {
    let (source_slot, outbox_index, cascade) = (sequence, 0, CascadeId([0; 16]));
    Message::Delivery(Delivery {
        source,
        source_slot,
        outbox_index,
        target,
        sequence,
        cascade,
        body,
    })
}

fn sign_body(network: &TestNetwork, target: ProcessId, nonce: u64, body: Body) -> Message {
    let (network_id, expires_at) = (network.registry.network_id(), network.time + 60 * SECOND);
    ClientMessage::sign(network_id, &derive_key("client"), target, nonce, expires_at, body).into()
}

fn sign_controlled_spawn(network: &TestNetwork, nonce: u64) -> Message {
    let controller = Some(Controller::Key(get_owner()));
    let spawn = Spawn { controller, ..Spawn::new(hash_object(b"module"), get_owner()) };
    let target = spawn.derive_process_id(SHARD, Creator::Key { key: get_owner(), nonce }, b"");
    sign_body(network, target, nonce, Body::from_spawn(spawn, Vec::new()))
}

/// Returns `process_count` ascending processes, each of which has sent one delivery.
fn build_processes(factor: Option<u16>, process_count: u64) -> (TestNetwork, Vec<ProcessId>) {
    let (mut network, first) = build_network_with(factor);
    let spawns =
        Vec::from_iter((1..process_count).map(|nonce| sign_controlled_spawn(&network, nonce)));
    let mut processes = Vec::from_iter(spawns.iter().map(Message::target).chain([first]));
    spawns.chunks(16).for_each(|spawns| drop(network.append_messages(spawns.to_vec())));
    for sources in processes.chunks(16) {
        let build = |source: &ProcessId| build_delivery(*source, first, 1, Body::from_payload(""));
        network.append_messages(sources.iter().map(build).collect());
    }
    processes.sort_unstable();
    (network, processes)
}

/// Returns a disk with the blocks of `network`, and with all rows of [`LANE`] in one file.
fn build_disk(network: &TestNetwork) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let store = open_store(&disk, network);
    for (lane, blocks) in &network.lanes {
        blocks.iter().for_each(|block| store.open_lane(*lane).append(block.clone()));
    }
    store.open_lane(LANE).set_committed_height(network.get_height(LANE));
    evict_all_rows(&mut open_state_machine(&store, network), network.time);
    while store.needs_maintenance() {
        store.run_maintenance().unwrap();
    }
    disk
}

fn evict_all_rows(state_machine: &mut LaneStateMachine, time: Timestamp) {
    state_machine.advance_time(time + SECOND);
    state_machine.begin_snapshot();
    (0..100).find_map(|_| state_machine.take_snapshot_task()).unwrap()().unwrap();
    (0..100).for_each(|_| assert!(state_machine.take_snapshot_task().is_none()));
    assert_eq!(state_machine.state.shards()[0].resident_counts(), [0, 0]);
}

fn start_harness(disk: &MemoryDisk, network: &mut TestNetwork) -> Harness {
    let (store, registry) = (open_store(disk, network), &network.registry);
    let id = registry.get_replicas(LANE)[0];
    let role = StorageRole::new(build_identity(registry, id), store.clone());
    let harness = Harness::start_node(store, Node::start_role(role, registry, id, LANE, 0), LANE);
    harness.copy_new_blocks(network);
    harness
}

fn replay_blocks(network: &TestNetwork) -> LaneState {
    let mut state = LaneState::new(&network.registry, LANE);
    network.lanes[&LANE].iter().for_each(|block| drop(state.apply_block(block).unwrap()));
    state
}

fn assert_equal_states(actual: &LaneState, expected: &LaneState, processes: &[ProcessId]) {
    let keys = [get_owner(), derive_key("successor").public_key()];
    let [actual, expected] = [actual, expected].map(|state| {
        let shard = state.get_shard(SHARD).unwrap();
        let read_process = |process: &ProcessId| {
            let controllers = keys.map(|key| shard.is_named_controller(*process, key).unwrap());
            (shard.get_head(*process).unwrap(), shard.get_sequence(*process).unwrap(), controllers)
        };
        let counts = (shard.process_count(), shard.get_process_count(&get_owner()));
        (counts, Vec::from_iter(processes.iter().map(read_process)))
    });
    assert_eq!(actual, expected);
}

/// Snapshots are written late, while further blocks arrive and are voided.
#[test]
fn evictions_rollbacks_and_restarts_change_no_row() {
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut network, mut processes) = build_processes(None, 3);
        let disk = build_disk(&network);
        let mut store = open_store(&disk, &network);
        let mut state_machine = open_state_machine(&store, &network);
        let (mut committed, mut task, mut max_file_count) = (network.clone(), None, 0);
        let mut expected = replay_blocks(&network);
        for nonce in 100..400 {
            let shard = expected.get_shard(SHARD).unwrap();
            let [source, target] = [(); 2].map(|()| *processes.choose(random).unwrap());
            let successor = Some(Controller::Key(derive_key("successor").public_key()));
            let message = match random.random_range(0..6) {
                0 => sign_controlled_spawn(&network, nonce),
                1 if shard.get_head(target).unwrap().is_spawned => {
                    let body = Body::new(Action::SetController(successor), Bytes::new());
                    sign_body(&network, target, nonce, body)
                }
                _ => {
                    let sequence = shard.get_sequence(source).unwrap() + 1;
                    build_delivery(source, target, sequence, Body::from_payload(""))
                }
            };
            processes.extend(message.spawn().map(|_| message.target()));
            network.append_messages(vec![message]);
            let block = network.lanes[&LANE].last().unwrap().clone();
            expected.apply_block(&block).unwrap();
            state_machine.append_block(block).unwrap();
            match random.random_range(0..12) {
                0..5 => {
                    committed = network.clone();
                    state_machine.log.set_committed_height(network.get_height(LANE));
                    state_machine.commit_blocks(network.get_height(LANE)).unwrap();
                }
                5 => {
                    network = committed.clone();
                    state_machine.truncate_after(network.get_height(LANE)).unwrap();
                    expected = replay_blocks(&network);
                }
                6 if random.random_bool(0.2) => {
                    store.sync().unwrap();
                    drop((task.take(), state_machine, store));
                    disk.simulate_power_loss();
                    store = open_store(&disk, &network);
                    store.open_lane(LANE).set_committed_height(committed.get_height(LANE));
                    state_machine = open_state_machine(&store, &network);
                }
                7 if random.random_bool(0.2) => state_machine.begin_snapshot(),
                _ => {}
            }
            state_machine.advance_time(network.time + nonce * SECOND);
            if random.random_bool(0.5) {
                store.sync().unwrap();
                task.take().map_or(Ok(()), |task: Box<dyn FnOnce() -> _>| task()).unwrap();
            }
            for _ in 0..4 {
                if let Some(next) = state_machine.take_snapshot_task() {
                    store.sync().unwrap();
                    task.replace(Box::new(next)).map_or(Ok(()), |task| task()).unwrap();
                }
            }
            max_file_count = max_file_count.max(disk.list_files("lane-0/rows").unwrap().len());
            assert_equal_states(&state_machine.state, &expected, &processes);
        }
        assert!((2..=6).contains(&max_file_count), "seed {seed}: {max_file_count} files");
    }
}

/// Appends and commits a delivery from `source`, and returns the task that writes the next snapshot.
fn prepare_snapshot(
    state_machine: &mut LaneStateMachine,
    network: &mut TestNetwork,
    source: ProcessId,
) -> impl FnOnce() -> veract_log_store::Result<()> + use<> {
    network.append_messages(vec![build_delivery(source, source, 2, Body::from_payload(""))]);
    state_machine.append_block(network.lanes[&LANE].last().unwrap().clone()).unwrap();
    state_machine.log.set_committed_height(network.get_height(LANE));
    state_machine.commit_blocks(network.get_height(LANE)).unwrap();
    state_machine.advance_time(network.time + SECOND);
    state_machine.begin_snapshot();
    (0..100).find_map(|_| state_machine.take_snapshot_task()).unwrap()
}

fn assert_start_uses_snapshot(disk: &MemoryDisk, network: &TestNetwork, processes: &[ProcessId]) {
    disk.simulate_power_loss();
    let store = open_store(disk, network);
    assert!(store.open_lane(LANE).read_snapshot().unwrap().is_some());
    let state = open_state_machine(&store, network).state;
    assert_equal_states(&state, &replay_blocks(network), processes);
}

#[test]
fn power_loss_at_any_step_of_a_merge_leaves_a_snapshot_with_its_files() {
    for operation_count in 0.. {
        let (mut network, processes) = build_processes(None, 1);
        let disk = build_disk(&network);
        let (store, old_names) =
            (open_store(&disk, &network), disk.list_files("lane-0/rows").unwrap());
        let task =
            prepare_snapshot(&mut open_state_machine(&store, &network), &mut network, processes[0]);
        store.sync().unwrap();
        disk.fail_after_operations(operation_count);
        let is_finished = task().is_ok();
        assert_start_uses_snapshot(&disk, &network, &processes);
        if is_finished {
            assert!(!disk.list_files("lane-0/rows").unwrap().contains(&old_names[0]));
            return;
        }
    }
}

#[test]
fn snapshot_absorbs_the_open_files_that_another_has_removed() {
    let (mut network, processes) = build_processes(None, 200);
    let disk = build_disk(&network);
    let store = open_store(&disk, &network);
    let mut state_machine = open_state_machine(&store, &network);
    store.open_lane(LANE).write_snapshot(network.get_height(LANE), b"of a peer").unwrap();
    let task = prepare_snapshot(&mut state_machine, &mut network, processes[0]);
    store.sync().unwrap();
    task().unwrap();
    assert_start_uses_snapshot(&disk, &network, &processes);
}

#[test]
fn replay_from_height_1_keeps_few_rows_in_memory() {
    let (mut network, mut processes) = build_processes(None, 1);
    for nonce in 0..2_000 {
        network.time += SECOND;
        let spawn = sign_controlled_spawn(&network, nonce);
        processes.push(spawn.target());
        let large =
            build_delivery(spawn.target(), spawn.target(), 1, Body::from_payload(vec![0; 4_000]));
        network.append_messages(vec![spawn, large]);
    }
    let store = open_store(&MemoryDisk::new(0), &network);
    let log = store.open_lane(LANE);
    network.lanes[&LANE].iter().for_each(|block| log.append(block.clone()));
    log.set_committed_height(log.get_last_height());
    let state = open_state_machine(&store, &network).state;
    assert!(state.shards()[0].resident_counts()[0] < 500);
    assert_equal_states(&state, &replay_blocks(&network), &processes);
}

#[test]
fn pinned_rows_stay_in_memory() {
    let (network, _) = build_processes(None, 3);
    let store = open_store(&MemoryDisk::new(0), &network);
    network.lanes[&LANE].iter().for_each(|block| store.open_lane(LANE).append(block.clone()));
    let mut state_machine = open_state_machine(&store, &network);
    state_machine.commit_blocks(network.get_height(LANE)).unwrap();
    let mut pin = Some(state_machine.pin_rows());
    state_machine.advance_time(network.time + SECOND);
    state_machine.begin_snapshot();
    (0..100).find_map(|_| state_machine.take_snapshot_task()).unwrap()().unwrap();
    for expected in [[3, 3], [0, 0]] {
        assert!(state_machine.take_snapshot_task().is_none());
        assert_eq!(state_machine.state.shards()[0].resident_counts(), expected);
        pin.take();
    }
}

#[test]
fn pages_of_processes_merge_stored_and_resident_heads() {
    let (mut network, processes) = build_processes(Some(1), PROCESS_PAGE_SIZE as u64 + 100);
    let mut harness = start_harness(&build_disk(&network), &mut network);
    let messages =
        [3, 1_100].map(|index| sign_body(&network, processes[index], 0, Body::from_payload("")));
    let entries = messages.map(|message| network.build_entry(message)).into();
    harness
        .send_packet(SCHEDULER, Packet::Propose(network.build_proposal(entries).into()))
        .unwrap();
    harness.run_for(5 * MILLISECOND);
    harness.copy_new_blocks(&mut network);
    let state = replay_blocks(&network);
    let get_head = |process: &ProcessId| (*process, state.shards()[0].get_head(*process).unwrap());
    for start in [0, PROCESS_PAGE_SIZE] {
        let request = Request::FindProcesses {
            first: processes[start],
            owner: Some(get_owner()),
            minimum: Default::default(),
        };
        let Ok(Response::Processes(page)) = harness.fetch_response(CLIENT, request) else {
            panic!()
        };
        assert!(
            page.into_iter().eq(processes[start..].iter().take(PROCESS_PAGE_SIZE).map(get_head))
        );
    }
}

fn build_query(network: &TestNetwork, source: ProcessId) -> RowQuery {
    let state = replay_blocks(network);
    let (grant, active) = state.grants().first_key_value().unwrap();
    let keys = vec![(SHARD, RowKey::Channel(source)), (SHARD, RowKey::Channel(ProcessId([9; _])))];
    RowQuery { grant: *grant, certified_count: active.next_sequence, keys }
}

#[test]
fn rows_need_the_committed_grant_and_its_certified_proposals() {
    let (mut network, processes) = build_processes(Some(1), 3);
    let mut harness = start_harness(&build_disk(&network), &mut network);
    let query = build_query(&network, processes[0]);
    let answer = harness.fetch_response(SCHEDULER, Request::GetRows(query.clone()));
    let Ok(Response::Rows(rows)) = answer else { panic!("{answer:?}") };
    assert_eq!(rows, [Some(Row::Channel(processes[0], 1)), None]);
    let later = RowQuery { certified_count: query.certified_count + 1, ..query.clone() };
    for query in [later, RowQuery { grant: Hash::ZERO, ..query.clone() }] {
        let answer = harness.fetch_response(SCHEDULER, Request::GetRows(query));
        assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
    }

    // The leader offers the released shard again, and no fsync completes.
    let heartbeat = Packet::Heartbeat { registry_version: 1, epochs: Vec::new() };
    harness.send_packet(SCHEDULER, heartbeat).unwrap();
    harness.send_packet(SCHEDULER, Packet::ReleaseGrant(query.grant)).unwrap();
    harness.run_for(100 * MILLISECOND);
    assert!(harness.sent_packets.iter().any(|packet| matches!(packet, Packet::Offer(_))));
    harness.stalled_task_kind = Some(veract_state_machine::TaskKind::Sync);
    harness.send_packet(SCHEDULER, Packet::GrantRequest { nonce: 7, shards: vec![SHARD] }).unwrap();
    harness.run_for(5 * MILLISECOND);
    harness.copy_new_blocks(&mut network);
    let uncommitted = build_query(&network, processes[0]);
    assert_ne!(uncommitted.grant, query.grant);
    let answer = harness.fetch_response(SCHEDULER, Request::GetRows(uncommitted));
    assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
}

#[test]
fn unreadable_row_is_no_answer_and_no_refusal_until_the_state_is_rebuilt() {
    let (mut network, processes) = build_processes(Some(1), 3);
    let (disk, process) = (build_disk(&network), processes[0]);
    let mut harness = start_harness(&disk, &mut network);
    let name = format!("lane-0/rows/{}", disk.list_files("lane-0/rows").unwrap()[0]);
    disk.open_file(&name).unwrap().write_at(20, b"damage").unwrap();
    let channels = vec![(process, SHARD)];
    let poll = Request::PollChannels(vec![ChannelQuery { lane: LANE, holder_digest: 0, channels }]);
    let query = ReportQuery { nonce: 0, process: Some(process), message_id: None };
    for request in [
        Request::GetHeads(vec![process]),
        Request::GetReport(query),
        Request::DenySlot(SlotClaim { process, slot: 1, evidence_hash: Hash::ZERO }),
        Request::ListHeads { first: process },
        Request::GetRows(build_query(&network, process)),
        poll.clone(),
    ] {
        // The lane's machine would rebuild the state.
        harness.paused_machines.insert(LANE);
        match harness.fetch_response(SCHEDULER, request) {
            Ok(Response::ChannelAnswers(answers)) => assert!(answers[0].is_none()),
            answer => {
                assert!(answer.as_ref().is_err_and(admission::is_unreadable_row), "{answer:?}")
            }
        }
    }
    harness.paused_machines.clear();
    harness.run_for(300 * MILLISECOND);
    let Ok(Response::ChannelAnswers(answers)) = harness.fetch_response(SCHEDULER, poll) else {
        panic!()
    };
    assert_eq!(answers[0].as_ref().unwrap().sequences, [1]);
    assert_eq!(harness.machines[&LANE].get_status().unready_reason, None);
}

#[test]
fn proposal_with_an_unreadable_row_is_neither_refused_nor_admitted() {
    for (sequence, is_admissible) in [(1, false), (2, true)] {
        let (mut network, processes) = build_processes(Some(1), 3);
        let disk = build_disk(&network);
        let mut harness = start_harness(&disk, &mut network);
        let name = format!("lane-0/rows/{}", disk.list_files("lane-0/rows").unwrap()[0]);
        disk.open_file(&name).unwrap().write_at(20, b"damage").unwrap();
        let mut unchecked = network.clone();
        let mut entry =
            (*unchecked.build_entry(sign_body(&network, processes[1], 0, Body::from_payload(""))))
                .clone();
        entry.message =
            build_delivery(processes[0], processes[1], sequence, Body::from_payload(""));
        let proposal =
            Packet::Propose(network.build_proposal(vec![HashedEntry::new(entry)]).into());
        let mut propose = |duration| {
            harness.send_packet(SCHEDULER, proposal.clone()).unwrap();
            harness.run_for(duration);
            Vec::from_iter(harness.sent_packets.drain(..).filter_map(|packet| match packet {
                Packet::Receipt { .. } => Some(true),
                Packet::Refused { .. } => Some(false),
                _ => None,
            }))
        };
        assert!(propose(300 * MILLISECOND).is_empty());
        assert_eq!(propose(5 * MILLISECOND), [is_admissible]);
    }
}

#[test]
fn scrub_finds_damage_on_the_device_and_a_missing_file_voids_the_snapshot() {
    let (network, processes) = build_processes(None, 3);
    let disk = build_disk(&network);
    let store = open_store(&disk, &network);
    let state_machine = open_state_machine(&store, &network);
    let name = format!("lane-0/rows/{}", disk.list_files("lane-0/rows").unwrap()[0]);
    disk.flip_device_bit(&name, 20);
    assert!(!state_machine.row_files().is_damaged());
    store.run_maintenance().unwrap();
    assert!(state_machine.row_files().is_damaged());
    assert!(store.open_lane(LANE).read_snapshot().unwrap().is_none());
    drop((state_machine, store));
    disk.remove_file(&name).unwrap();
    let state = open_state_machine(&open_store(&disk, &network), &network).state;
    assert_equal_states(&state, &replay_blocks(&network), &processes);
}

#[test]
fn backup_and_outline_carry_the_stored_rows() {
    let (network, processes) = build_processes(None, 200);
    let (disk, backup) = (build_disk(&network), MemoryDisk::new(1));
    copy_store(Arc::new(disk.clone()), Arc::new(backup.clone()), network.registry.network_id())
        .unwrap();
    backup.remove_file(RESTORE_MARKER_NAME).unwrap();
    let outline = open_store(&disk, &network).open_lane(LANE).read_outline().unwrap().unwrap();
    let follower = open_store(&MemoryDisk::new(2), &network);
    follower.open_lane(LANE).install_outline(decode(&encode(&outline)).unwrap()).unwrap();
    for store in [open_store(&backup, &network), follower] {
        let state = open_state_machine(&store, &network).state;
        assert_eq!(state.shards()[0].resident_counts(), [0, 0]);
        assert_equal_states(&state, &replay_blocks(&network), &processes);
    }
}

#[test]
fn backup_omits_a_damaged_snapshot_and_fails_if_no_replay_can_replace_it() {
    let (network, processes) = build_processes(None, 200);
    for (is_row_file, has_loss) in [(true, false), (false, false), (true, true), (false, true)] {
        let (disk, backup) = (Arc::new(build_disk(&network)), MemoryDisk::new(1));
        if has_loss {
            accept_loss(&disk, &network.registry, LANE, 0, true);
        }
        let file_name = match is_row_file {
            true => format!("lane-0/rows/{}", disk.list_files("lane-0/rows").unwrap()[0]),
            false => "lane-0/snapshot".to_owned(),
        };
        disk.open_file(&file_name).unwrap().write_at(20, b"damage").unwrap();
        let result = copy_store(disk, Arc::new(backup.clone()), network.registry.network_id());
        if has_loss {
            assert_eq!(result, Err(StoreError::DamagedSource { file_name }));
            continue;
        }
        result.unwrap();
        assert!(backup.open_file(&file_name).is_err());
        backup.remove_file(RESTORE_MARKER_NAME).unwrap();
        let state = open_state_machine(&open_store(&backup, &network), &network).state;
        assert_equal_states(&state, &replay_blocks(&network), &processes);
    }
}

#[test]
fn snapshots_that_differ_in_a_stored_row_have_no_common_state() {
    let (network, processes) = build_processes(None, 5);
    let store = open_store(&build_disk(&network), &network);
    let (stored, resident) = (open_state_machine(&store, &network), replay_blocks(&network));
    let rows = Vec::from_iter(stored.row_files().scan_rows(0, RowKey::MIN).map(Result::unwrap));
    let find_common = |rows: Vec<admission::LaneRow>| {
        let (first, second): (StoredRows, StoredRows) =
            (Box::new(std::iter::empty()), Box::new(rows.into_iter().map(Ok)));
        let sides = [(resident.export_snapshot(), first), (stored.state.export_snapshot(), second)];
        let mut written = Vec::new();
        let common = LaneSnapshot::find_common(sides, |row| {
            written.push(row);
            Ok(())
        });
        common.unwrap().map(|_| written)
    };
    assert_eq!(find_common(rows.clone()), Some(rows.clone()));
    let mut changed = rows.clone();
    changed[9].1 = Row::Channel(processes[4], 2);
    for rows in [changed, rows[..9].to_vec(), rows[1..].to_vec()] {
        assert_eq!(find_common(rows), None);
    }
}
