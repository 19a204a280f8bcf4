//! Segments of earlier releases hold canonical blocks.

use std::path::Path;
use std::sync::Arc;

use veract_log_store::{Disk, LaneLog, MemoryDisk, Store, StoreOptions};
use veract_protocol::{Entry, LaneId, NetworkId};

use crate::imitation::load_directory;
use crate::model::finish_maintenance;

/// Reads each entry of the lane through its index, and returns their number.
fn check_entries(log: &LaneLog) -> usize {
    let blocks = (1..=log.get_last_height()).map(|height| log.read_block(height).unwrap());
    let blocks = Vec::from_iter(blocks);
    for (block, entry) in
        blocks.iter().flat_map(|block| block.entries().map(move |entry| (block, entry)))
    {
        let (process, slot) = (entry.process(), entry.slot);
        assert_eq!(log.read_entries(process, slot, slot, 1).unwrap(), [Entry::clone(entry)]);
        let location = log.find_slots(&[(process, entry.message_id())]).unwrap();
        assert_eq!(location, [Some((block.height(), slot))]);
    }
    blocks.iter().flat_map(|block| block.entries()).count()
}

#[test]
fn index_of_a_released_segment_stays_valid_when_a_repair_makes_the_segment_compact() {
    let root =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/fixtures/v1/data/storage-0");
    let disk = MemoryDisk::new(0);
    load_directory(&disk, &root, &root);
    let wal_file = disk.open_file("wal/0000000000000007.wal").unwrap();
    let network_id = NetworkId(wal_file.read_range(20, 32).unwrap().try_into().unwrap());
    let open_store =
        || Store::open(Arc::new(disk.clone()), network_id, StoreOptions::for_simulation()).unwrap();
    // Runs of version 1 name no segments, so they are rebuilt. No later start may rebuild any.
    finish_maintenance(&open_store());
    let open_log = || open_store().open_lane(LaneId(0));
    let log = open_log();
    let entry_count = check_entries(&log);
    let blocks = (1..=log.get_last_height()).map(|height| log.read_block(height).unwrap());
    let blocks = Vec::from_iter(blocks);
    assert_ne!(log.read_block_bytes(1).unwrap(), blocks[0].bytes());

    let segment_names = disk.list_files("lane-0/segments").unwrap();
    for name in &segment_names {
        disk.remove_file(&format!("lane-0/segments/{name}")).unwrap();
    }
    let log = open_log();
    let is_lost = |block: &&Arc<_>| {
        log.read_block_bytes(veract_protocol::HashedBlock::height(block)).is_err()
    };
    assert!(blocks.iter().filter(is_lost).flat_map(|block| block.entries()).count() > 0);
    log.repair(&blocks).unwrap();
    assert_eq!(log.read_block_bytes(1).unwrap(), blocks[0].bytes());
    assert_eq!(check_entries(&open_log()), entry_count);
}
