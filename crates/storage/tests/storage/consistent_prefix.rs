//! The prefix of all lanes that a restore keeps.

use std::sync::Arc;

use veract_log_store::{MemoryDisk, Store, StoreImage, StoreOptions};
use veract_protocol::testing::{TestNetwork, build_genesis, derive_key};
use veract_protocol::*;
use veract_storage::Prefix;

const HOUR: u64 = 3_600 * SECOND;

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

    let (disk, network_id) = (Arc::new(MemoryDisk::new(0)), network.registry.network_id());
    let store = Store::open(disk.clone(), network_id, StoreOptions::default()).unwrap();
    for (lane, blocks) in &network.lanes {
        blocks.iter().for_each(|block| store.open_lane(*lane).append(block.clone()));
    }
    store.sync().unwrap();
    let image = StoreImage::open(disk, network_id).unwrap();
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
