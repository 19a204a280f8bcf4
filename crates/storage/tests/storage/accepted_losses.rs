//! Lookups and refills after an operator has accepted the loss of every copy of a segment.

use std::{ops::Range, sync::Arc};

use veract_log_store::{Disk, MemoryDisk, Store, StoreOptions};
use veract_packets::{Request, Response};
use veract_protocol::testing::{TestNetwork, derive_key};
use veract_protocol::*;
use veract_state_machine::Machine;
use veract_storage::LaneStateMachine;

use crate::cluster::Cluster;
use crate::harness::{CLIENT, Harness, LANE, build_network};
use crate::node::Node;

/// Nodes of different `index` seal at different heights.
fn open_store(disk: &Arc<MemoryDisk>, registry: &Registry, index: usize) -> Arc<Store> {
    let options =
        StoreOptions { segment_bytes: (16 + index) << 10, ..StoreOptions::for_simulation() };
    Store::open(disk.clone(), registry.network_id(), options).unwrap()
}

fn fill_store(store: Arc<Store>, network: &TestNetwork) -> Arc<Store> {
    for (lane, blocks) in &network.lanes {
        blocks.iter().for_each(|block| store.open_lane(*lane).append(block.clone()));
    }
    store
}

fn finish_maintenance(store: &Store) {
    store.sync().unwrap();
    while store.needs_maintenance() {
        store.run_maintenance().unwrap();
    }
}

/// Commits all blocks of [`LANE`], and writes their snapshot.
fn write_snapshot(store: &Store, registry: &Registry) {
    let log = store.open_lane(LANE);
    log.set_committed_height(log.get_last_height());
    let mut state_machine = LaneStateMachine::open(log, registry, LANE, NodeId(0)).unwrap();
    state_machine.replay_log().unwrap();
    state_machine.begin_snapshot();
    std::iter::repeat_with(|| state_machine.take_snapshot_task()).flatten().next().unwrap()()
        .unwrap();
    finish_maintenance(store);
}

/// Removes the segment `number` of `lane`, and unless it `has_index` all runs, and accepts that loss.
pub fn accept_loss(
    disk: &Arc<MemoryDisk>,
    registry: &Registry,
    lane: LaneId,
    number: u32,
    has_index: bool,
) {
    disk.remove_file(&format!("lane-{lane}/segments/{number:010}.segment")).unwrap();
    for name in
        disk.list_files(&format!("lane-{lane}/index")).unwrap().iter().filter(|_| !has_index)
    {
        disk.remove_file(&format!("lane-{lane}/index/{name}")).unwrap();
    }
    let store = open_store(disk, registry, 0);
    assert_eq!(store.open_lane(lane).count_lost_segments(), 1);
    // Peers fetch the blocks at both edges before the acceptance, and only once.
    let (log, lost) = (store.open_lane(lane), store.open_lane(lane).get_damaged_ranges().remove(0));
    let read_edge_nodes = || {
        [lost.start() - 1, lost.end() + 1].map(|height| log.read_spanning_nodes(height..=height))
    };
    let edge_nodes = read_edge_nodes();
    log.accept_lost_segments();
    finish_maintenance(&store);
    assert_eq!(edge_nodes, read_edge_nodes());
}

/// Returns a disk with the blocks of `network`, but without the first segment of [`LANE`].
pub fn build_disk_with_loss(network: &TestNetwork, has_index: bool) -> Arc<MemoryDisk> {
    let (disk, registry) = (Arc::new(MemoryDisk::new(0)), &network.registry);
    write_snapshot(&fill_store(open_store(&disk, registry, 0), network), registry);
    accept_loss(&disk, registry, LANE, 0, has_index);
    disk
}

fn append_messages(network: &mut TestNetwork, process: ProcessId, count: usize) -> MessageId {
    let mut append_message = |_| {
        let message =
            Message::from(network.sign_message(&derive_key("client"), process, &[0; 500]));
        network.append_messages(vec![message.clone()]);
        message.compute_id()
    };
    Vec::from_iter((0..count).map(&mut append_message))[0]
}

fn append_checkpoint(network: &mut TestNetwork, process: ProcessId) {
    let checkpoint =
        Checkpoint { process, slot: 1, log_hash: Hash::ZERO, state_root: Hash::ZERO, parent: None };
    let counted = CountedCheckpoint { checkpoint, registry_version: 0, signatures: Vec::new() };
    network.append_block(LANE, vec![Record::Checkpoint(counted)]);
}

#[test]
fn lookup_answers_found_absent_or_unknown() {
    for has_index in [true, false] {
        let (mut network, old) = build_network();
        append_checkpoint(&mut network, old);
        let lost_id = append_messages(&mut network, old, 60);
        let disk = build_disk_with_loss(&network, has_index);

        // The tree's peaks of that time are merged, and the new slots sealed, before the next start.
        let first_index = network.lanes[&LANE].len();
        let spawn =
            network.sign_spawn(&derive_key("client"), ShardId(0), hash_object(b"module"), b"");
        let new = spawn.target;
        network.append_messages(vec![spawn.into()]);
        let new_id = append_messages(&mut network, new, 1);
        append_checkpoint(&mut network, new);
        append_messages(&mut network, old, 200);
        let store = open_store(&disk, &network.registry, 0);
        let blocks = &network.lanes[&LANE][first_index..];
        blocks.iter().for_each(|block| store.open_lane(LANE).append(block.clone()));
        write_snapshot(&store, &network.registry);
        drop(store);
        let store = open_store(&disk, &network.registry, 0);
        let mut harness = Harness::start_leader(store, &network.registry, LANE);
        let mut fetch = |request| harness.fetch_response(CLIENT, request);

        let read_log = |process, first_slot| Request::ReadLog {
            process,
            first_slot,
            last_slot: Slot::MAX,
            with_provenance: false,
        };
        let Ok(Response::Log(page)) = fetch(read_log(new, 1)) else { panic!("no log of {new}") };
        assert_eq!(page.entries.len(), 2);
        assert!(matches!(fetch(read_log(old, 100)), Ok(Response::Log(_))));
        assert!(matches!(fetch(read_log(old, 1)), Err(Error::Unavailable(_))));
        let [new_slot, old_slot] =
            [new, old].map(|process| match fetch(Request::FindLostSlot(process)) {
                Ok(Response::Slots(slots)) => slots[0],
                answer => panic!("{answer:?}"),
            });
        let lost_slot =
            old_slot.filter(|slot| (2..=61).contains(slot) && new_slot.is_none()).unwrap();
        assert!(matches!(fetch(read_log(old, lost_slot)), Err(Error::Unavailable(_))));
        assert!(matches!(fetch(read_log(old, lost_slot + 1)), Ok(Response::Log(_))));
        let found = fetch(Request::FindCheckpoint { process: new, slot: 2 });
        assert!(matches!(found, Ok(Response::Checkpoints(found)) if found.len() == 1));
        let found = fetch(Request::FindCheckpoint { process: old, slot: 2 });
        assert!(matches!(found, Ok(Response::Checkpoints(found)) if found.is_empty()));

        let absent_id = MessageId([1; _]);
        for (process, message_id, expected) in [
            (new, new_id, Ok(Some(2))),
            (new, absent_id, Ok(None)),
            (old, lost_id, Err(())),
            (old, absent_id, if has_index { Ok(None) } else { Err(()) }),
        ] {
            let query = ReportQuery {
                nonce: Default::default(),
                process: Some(process),
                message_id: Some(message_id),
            };
            let slot = match fetch(Request::GetReport(query)) {
                Ok(Response::Report(report)) => Ok(report.statement.message_slot),
                Err(Error::Unavailable(_)) => Err(()),
                response => panic!("{response:?}"),
            };
            assert_eq!(slot, expected);
            let is_found = match fetch(Request::FindMessage { message_id, process: Some(process) })
            {
                Err(Error::Unavailable(_)) => Err(()),
                response => Ok(response.is_ok()),
            };
            assert_eq!(is_found, expected.map(|slot| slot.is_some()));
            let slots = match fetch(Request::FindSlots(vec![(process, message_id)])) {
                Ok(Response::Slots(slots)) => Ok(slots),
                Err(Error::Unavailable(_)) => Err(()),
                response => panic!("{response:?}"),
            };
            assert_eq!(slots, expected.map(|slot| vec![slot]));
        }

        // A denial of the lost checkpoint would convict the units that started from it.
        for (process, slot, is_denied) in
            [(old, 1, false), (new, 1, false), (new, 2, true), (old, 999, true)]
        {
            let origin = Parent { slot, state_root: Hash::ZERO };
            let claim = OriginClaim { process, origin, signatures_hash: Hash::ZERO };
            assert_eq!(fetch(Request::DenyOrigin(claim)).is_ok(), is_denied, "{claim:?}");
        }
    }
}

#[test]
fn every_disk_is_refilled_after_a_loss_in_a_lane_and_in_the_log_of_cuts() {
    for (lanes, number) in
        [(&[LANE][..], 0), (&[LaneId::CUTS], 0), (&[LANE, LaneId::CUTS], 0), (&[LANE], 1)]
    {
        let disks = [(); 5].map(|()| Arc::new(MemoryDisk::new(0)));
        let mut cluster = Cluster::start_on(|network, index| {
            fill_store(open_store(&disks[index], &network.registry, index), network)
        });
        for _ in 0..120 {
            cluster.send_message(&[0; 200]);
            cluster.run_for(10 * MILLISECOND, |_| true);
            let log = cluster.open_log(cluster.leader_index);
            cluster.network.time = log.read_block(log.get_last_height()).unwrap().metadata.time;
        }
        cluster.run_for(SECOND, |_| true);
        let (registry, height) =
            (cluster.network.registry.clone(), cluster.open_log(0).get_last_height());
        assert!(height > 100, "{height} blocks");
        let later_height = if number == 0 { height / 2 } else { height };
        let expected = cluster.open_log(0).read_block_bytes(later_height).unwrap();
        cluster.stores.iter().for_each(|store| write_snapshot(store, &registry));
        let read_surviving = |cluster: &Cluster, index, heights: Range<Height>| {
            let log = cluster.open_log(index);
            let read_block = |block_height| {
                let block = log.read_block(block_height).unwrap();
                for entry in block.entries() {
                    let (process, id, slot) = (entry.process(), entry.message_id(), entry.slot);
                    assert_eq!(log.find_message(id, None), Ok(Some(block_height)));
                    assert_eq!(
                        log.find_slots(&[(process, id)]),
                        Ok(vec![Some((block_height, slot))])
                    );
                    assert_eq!(
                        log.read_entries(process, slot, Slot::MAX, 1).unwrap()[0].slot,
                        slot
                    );
                }
                for key in block.records.iter().filter_map(|record| record.get_key(block_height)) {
                    assert_eq!(log.find_records(key..=key, 2), Ok(vec![(key, block_height)]));
                    assert_eq!(log.find_last_record(key..=key), Ok(Some((key, block_height))));
                }
                (block.hash(), log.prove_blocks(block_height..=block_height, height).unwrap())
            };
            Vec::from_iter(heights.map(read_block))
        };
        let surviving = read_surviving(&cluster, 0, 1..height + 1);
        let restart_node = |cluster: &mut Cluster, index: usize, disk: &Arc<MemoryDisk>, seed| {
            cluster.stores[index] = open_store(disk, &registry, index);
            let (store, old) = (cluster.stores[index].clone(), &cluster.nodes[index]);
            let mut node = Node::start(store, &registry, old.id, LANE, seed);
            node.context.now = old.context.now;
            cluster.nodes[index] = node;
        };
        let wait_until_ready = |cluster: &mut Cluster| {
            let get_reason = |node: &Node| node.machines[&LaneId::CUTS].get_status().unready_reason;
            for _ in 0..100 {
                cluster.run_for(100 * MILLISECOND, |_| true);
                if cluster.nodes.iter().all(|node| get_reason(node).is_none()) {
                    return;
                }
            }
            panic!("{lanes:?}: {:?}", Vec::from_iter(cluster.nodes.iter().map(get_reason)));
        };
        for (index, disk) in disks.iter().enumerate() {
            lanes.iter().for_each(|lane| accept_loss(disk, &registry, *lane, number, false));
            restart_node(&mut cluster, index, disk, 10 + index as u64);
        }
        // Node 0 has the shortest segments and node 4 the longest, so each alone has one edge of the loss.
        let [first_loss, last_loss] =
            [0, 4].map(|index| cluster.open_log(index).list_lost_ranges().pop().unwrap_or(0..=0));
        assert_eq!(first_loss.end() < last_loss.end(), lanes.contains(&LANE));
        wait_until_ready(&mut cluster);
        cluster.run_for(5 * SECOND, |_| true);
        for index in 0..5 {
            restart_node(&mut cluster, index, &Arc::new(MemoryDisk::new(0)), 20 + index as u64);
            wait_until_ready(&mut cluster);
            assert_eq!(
                cluster.open_log(index).read_block_bytes(later_height).as_ref(),
                Ok(&expected)
            );
            cluster.run_for(2 * SECOND, |_| true);
        }
        for index in 0..5 {
            finish_maintenance(&cluster.stores[index]);
            for heights in [1..*last_loss.start().max(&1), first_loss.end() + 1..height + 1] {
                let expected = &surviving[heights.start as usize - 1..heights.end as usize - 1];
                assert_eq!(read_surviving(&cluster, index, heights), expected);
            }
        }
    }
}

#[test]
fn only_the_list_of_heads_has_ids_without_a_spawn() {
    let (mut network, source) = build_network();
    let target = ProcessId::new(ShardId(0), hash_object(b"never spawned"));
    network.append_messages(vec![Message::Delivery(Delivery {
        source,
        source_slot: 1,
        outbox_index: 0,
        target,
        sequence: 1,
        cascade: CascadeId([0; _]),
        body: Body::from_payload(""),
    })]);
    let (mut harness, first) = (Harness::new(&mut network, LANE), ProcessId([0; _]));
    for (request, count) in [
        (Request::FindProcesses { first, owner: None, minimum: Default::default() }, 1),
        (Request::ListHeads { first }, 2),
    ] {
        let response = harness.fetch_response(CLIENT, request);
        assert!(matches!(response, Ok(Response::Processes(heads)) if heads.len() == count));
    }
}
