//! The prefix of all lanes that a restore keeps.

use std::sync::Arc;

use veract_log_store::{MemoryDisk, Store, StoreImage, StoreOptions};
use veract_protocol::testing::{TestNetwork, build_genesis, derive_key};
use veract_protocol::*;
use veract_storage::Prefix;

const HOUR: u64 = 3_600 * SECOND;

fn build_image(network: &TestNetwork) -> StoreImage {
    let (disk, network_id) = (Arc::new(MemoryDisk::new(0)), network.registry.network_id());
    let store = Store::open(disk.clone(), network_id, StoreOptions::default()).unwrap();
    for (lane, blocks) in &network.lanes {
        blocks.iter().for_each(|block| store.open_lane(*lane).append(block.clone()));
    }
    store.sync().unwrap();
    StoreImage::open(disk, network_id).unwrap()
}

#[test]
fn uncertified_generation_of_a_partitioned_leader_replaces_no_certified_block() {
    let parameters = Parameters { lane_count: 1, shard_count: 1, ..Parameters::default() };
    let (lane, mut majority) = (LaneId(0), TestNetwork::new(parameters));
    majority.generation = Generation::MIN_NUMBER;
    majority.append_block(lane, Vec::from([Record::Blob("shared".into())]));
    majority.append_cut();
    let mut partitioned = majority.clone();
    partitioned.generation += 1;
    partitioned.append_block(lane, Vec::from([Record::Blob("uncertified".into())]));
    partitioned.append_cut();
    for _ in 0..2 {
        majority.append_block(lane, Vec::from([Record::Blob("certified".into())]));
        majority.append_cut();
    }
    for is_committed in [false, true] {
        let images = [&majority, &partitioned].map(build_image);
        let majority_log = images[0].store().open_lane(lane);
        majority_log.set_committed_height(if is_committed { 3 } else { 1 });
        let mut copies = Vec::from_iter(
            images.iter().flat_map(|image| [lane, LaneId::CUTS].map(|lane| (image, lane, None))),
        );
        for _ in 0..2 {
            copies.reverse();
            let prefix = Prefix::select(&copies, &majority.registry).unwrap();
            assert_eq!(prefix.get_effective_height(lane), Ok(3));
            assert_eq!(prefix.lanes[&lane].log.get_root(3), majority_log.get_root(3));
            assert_eq!(prefix.count_excluded_blocks(), 0);
        }
    }
}

/// Returns how many blocks a restore excludes if lane 1 has a delivery from `source_slot` of a process
/// with one slot in lane 0, and one block an hour later. Lane 0 is two hours ahead.
fn count_excluded_blocks(source_slot: Slot, is_from_earlier_release: bool) -> u64 {
    let parameters = Parameters {
        lane_count: 2,
        shard_count: 2,
        replication_factor: Some(1),
        ..Parameters::default()
    };
    let mut network = TestNetwork::from_genesis(build_genesis(parameters, 2, 3, 1));
    let (module, start_time) = (network.upload_module(b"module"), network.time);
    let [source, target] = [(0, 2 * HOUR), (1, 0)].map(|(shard, clock_offset)| {
        network.time = start_time + clock_offset;
        let spawn = network.sign_spawn(&derive_key("client"), ShardId(shard), module, b"");
        network.append_messages(vec![spawn.clone().into()]);
        spawn.target
    });
    let entry = network.build_entry(Message::Delivery(Delivery {
        source,
        source_slot,
        outbox_index: 0,
        target,
        sequence: 1,
        cascade: CascadeId([0; _]),
        body: Body::from_payload(""),
    }));
    let flags = if is_from_earlier_release { EntryFlags::default() } else { entry.flags };
    let proposal =
        network.build_proposal(vec![HashedEntry::new(Entry { flags, ..Entry::clone(&entry) })]);
    network.append_proposal(proposal);
    network.time += HOUR;
    network.grant_lane(LaneId(1), NodeId(0));

    let image = build_image(&network);
    let copies = Vec::from_iter(network.lanes.keys().map(|lane| (&image, *lane, None)));
    let mut prefix = Prefix::select(&copies, &network.registry).unwrap();
    prefix.exclude_orphaned_deliveries().unwrap();
    prefix.count_excluded_blocks()
}

#[test]
fn delivery_from_a_lost_slot_is_excluded_although_its_source_lane_is_hours_ahead() {
    assert_eq!(count_excluded_blocks(1, false), 0);
    assert_eq!(count_excluded_blocks(2, false), 2);
}

/// That release continued after a loss without excluding such deliveries.
#[test]
fn old_orphaned_delivery_of_an_earlier_release_costs_no_later_block() {
    assert_eq!(count_excluded_blocks(2, true), 0);
}

/// Here it is the backup that lacks the source slot. Its blocks equal those of the test above, so a fix
/// needs another input that distinguishes the two cases.
#[test]
fn old_delivery_of_an_earlier_release_is_excluded_if_the_backup_lacks_its_source_slot() {
    assert_eq!(count_excluded_blocks(1, true), 0);
    expect_failure!(assert_eq!(count_excluded_blocks(2, true), 2));
}
