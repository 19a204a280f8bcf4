//! The prefix of all lanes that a restore keeps.

use std::sync::Arc;

use veract_log_store::{Disk, MemoryDisk, Store, StoreImage, StoreOptions, copy_lanes};
use veract_protocol::testing::{TestNetwork, build_genesis, derive_key};
use veract_protocol::*;
use veract_storage::Prefix;

use crate::accepted_losses::build_disk_with_loss;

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
    majority.generation = GenerationNumber::MIN;
    majority.append_block(lane, Vec::from([Record::Blob("shared".into())]));
    majority.append_cut();
    let mut partitioned = majority.clone();
    partitioned.generation.0 += 1;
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

/// Returns a network in which lane 1 has a delivery from `source_slot` of a process with one slot in
/// lane 0, and one block an hour later. Lane 0 is two hours ahead.
fn build_delivery(source_slot: Slot, is_from_earlier_release: bool) -> TestNetwork {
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
    network
}

/// Returns the numbers of the blocks that a restore of `image` excludes, and of its ambiguous orphans.
fn count_orphans(
    network: &TestNetwork,
    image: &StoreImage,
    excludes_ambiguous: bool,
) -> (u64, usize) {
    let copies = Vec::from_iter(network.lanes.keys().map(|lane| (image, *lane, None)));
    let mut prefix = Prefix::select(&copies, &network.registry).unwrap();
    let ambiguous = prefix.exclude_orphaned_deliveries(excludes_ambiguous).unwrap();
    (prefix.count_excluded_blocks(), ambiguous.len())
}

#[test]
fn delivery_from_a_lost_slot_is_excluded_although_its_source_lane_is_hours_ahead() {
    for (source_slot, expected) in [(1, (0, 0)), (2, (2, 0))] {
        let network = build_delivery(source_slot, false);
        assert_eq!(count_orphans(&network, &build_image(&network), false), expected);
    }
}

/// That release continued after a loss without excluding such deliveries, and an old backup of the
/// source lane gives the same blocks.
#[test]
fn operator_decides_on_an_old_orphan_of_an_earlier_release() {
    for (source_slot, excludes_ambiguous, expected) in
        [(1, false, (0, 0)), (1, true, (0, 0)), (2, false, (0, 1)), (2, true, (2, 0))]
    {
        let network = build_delivery(source_slot, true);
        assert_eq!(count_orphans(&network, &build_image(&network), excludes_ambiguous), expected);
    }
}

#[test]
fn heads_show_whether_a_source_slot_is_in_an_accepted_loss() {
    for (source_slot, has_index, has_snapshot, expected) in [
        (1, true, true, (0, 0)),
        (1, false, true, (0, 0)),
        (2, true, true, (2, 0)),
        (2, false, true, (2, 0)),
        (2, false, false, (0, 1)),
    ] {
        let mut network = build_delivery(source_slot, false);
        append_spawns(&mut network);
        let disk = build_disk_with_loss(&network, has_index);
        if !has_snapshot {
            disk.remove_file("lane-0/snapshot").unwrap();
        }
        let image = StoreImage::open(disk, network.registry.network_id()).unwrap();
        assert_eq!(count_orphans(&network, &image, false), expected);
    }
}

#[test]
fn lane_with_an_accepted_loss_continues_an_earlier_copy_and_needs_its_snapshot() {
    let mut network = build_delivery(1, false);
    let earlier = build_image(&network);
    earlier.store().open_lane(LaneId(0)).set_committed_height(Height::MAX);
    append_spawns(&mut network);
    let disk = build_disk_with_loss(&network, true);
    let later = StoreImage::open(disk, network.registry.network_id()).unwrap();
    let copies =
        [(&earlier, LaneId(0), None), (&later, LaneId(0), None), (&later, LaneId::CONTROL, None)];
    let mut prefix = Prefix::select(&copies, &network.registry).unwrap();
    assert_eq!(prefix.list_unreplayable_lanes(), Ok(Vec::new()));
    prefix.lanes.get_mut(&LaneId(0)).unwrap().height -= 1;
    assert_eq!(prefix.list_unreplayable_lanes(), Ok(vec![LaneId(0)]));
}

#[test]
fn lane_with_an_accepted_loss_comes_from_a_copy_that_has_its_snapshot() {
    let parameters = Parameters { lane_count: 1, shard_count: 1, ..Parameters::default() };
    let mut network = TestNetwork::new(parameters);
    network.generation = GenerationNumber::MIN;
    append_spawns(&mut network);
    network.append_cut();
    let [validator, other] = [true, false].map(|has_snapshot| {
        let disk = build_disk_with_loss(&network, true);
        if !has_snapshot {
            disk.remove_file("lane-0/snapshot").unwrap();
        }
        StoreImage::open(disk, network.registry.network_id()).unwrap()
    });
    let mut copies = vec![(&other, LaneId::CUTS, None), (&other, LaneId(0), None)];
    for expected in [vec![LaneId(0)], Vec::new()] {
        let prefix = Prefix::select(&copies, &network.registry).unwrap();
        assert_eq!(prefix.list_unreplayable_lanes(), Ok(expected));
        copies.push((&validator, LaneId(0), None));
    }
}

#[test]
fn accepted_loss_may_hold_an_orphan_if_the_lane_of_a_source_ends_before_it() {
    for (has_delivery, is_source_current) in [(true, false), (true, true), (false, false)] {
        let mut network = build_delivery(1, false);
        let [target, source] = [0, 1].map(|lane| {
            let mut entries = network.lanes[&LaneId(lane)].iter().flat_map(|block| block.entries());
            entries.next().unwrap().process()
        });
        network.time += 2 * HOUR;
        if has_delivery {
            let entry = network.build_entry(Message::Delivery(Delivery {
                source,
                source_slot: 3,
                outbox_index: 0,
                target,
                sequence: 1,
                cascade: CascadeId([0; _]),
                body: Body::from_payload(""),
            }));
            let proposal = network.build_proposal(vec![entry]);
            network.append_proposal(proposal);
        }
        append_spawns(&mut network);
        if is_source_current {
            network.time += HOUR;
            network.grant_lane(LaneId(1), NodeId(0));
        }
        let network_id = network.registry.network_id();
        let image = StoreImage::open(build_disk_with_loss(&network, true), network_id).unwrap();
        let is_ambiguous = has_delivery && !is_source_current;
        assert_eq!(count_orphans(&network, &image, false), (0, is_ambiguous.into()));
        let excluded_count = count_orphans(&network, &image, true).0;
        assert_eq!(excluded_count as usize >= network.lanes[&LaneId(0)].len(), is_ambiguous);
    }
}

#[test]
fn lane_can_end_before_its_accepted_loss() {
    let mut network = build_delivery(1, false);
    append_spawns(&mut network);
    let network_id = network.registry.network_id();
    let image = StoreImage::open(build_disk_with_loss(&network, true), network_id).unwrap();
    let lanes = [(&image, LaneId(0), 0), (&image, LaneId(1), 1)];
    let summary = copy_lanes(&lanes, &image, Arc::new(MemoryDisk::new(0))).unwrap();
    assert_eq!(summary.heights.values().sum::<Height>(), 1);
}

/// Fills more than one segment of lane 0.
fn append_spawns(network: &mut TestNetwork) {
    network.time += 2 * HOUR;
    let (module, key) = (hash_object(b"module"), derive_key("client"));
    for _ in 0..40 {
        let spawn = network.sign_spawn(&key, ShardId(0), module, &[0; 1_000]);
        network.append_messages(vec![spawn.into()]);
    }
}
