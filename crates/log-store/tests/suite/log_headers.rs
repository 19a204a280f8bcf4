//! The records in a write-ahead log file, and not its first bytes, decide whether it was used.

use std::sync::Arc;

use veract_log_store::{Disk, MemoryDisk, Store, StoreError, copy_store};

use crate::imitation::copy_disk;
use crate::model::{LANE, LaneModel, extend_lane, open_store};
use crate::workload::NETWORK_ID;

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    disk.open_file(name).unwrap().read_all().unwrap()
}

fn overwrite_bytes(disk: &MemoryDisk, name: &str, offset: usize, bytes: &[u8]) {
    let file = disk.open_file(name).unwrap();
    file.write_at(offset as u64, bytes).and_then(|()| file.sync_data()).unwrap();
}

fn get_backup_height(disk: &MemoryDisk) -> Result<u64, StoreError> {
    let summary = copy_store(Arc::new(disk.clone()), Arc::new(MemoryDisk::new(1)), NETWORK_ID)?;
    Ok(summary.heights[&LANE])
}

/// Returns a disk whose first file has one batch, and whose second has `batch_count`.
fn write_two_files(batch_count: usize) -> MemoryDisk {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    for batch_count in [1, batch_count] {
        let store = open_store(&disk);
        for _ in 0..batch_count {
            store.open_lane(LANE).append(model.build_block(10));
            store.open_lane(LANE).set_metadata(b"metadata"[..].into());
            store.sync().unwrap();
        }
    }
    disk
}

/// Extends the lane until the newest file is a spare one that `is_recycled` or new. Returns its name.
fn create_spare_file(disk: &MemoryDisk, is_recycled: bool) -> (Arc<Store>, LaneModel, String) {
    let (store, mut model) = (open_store(disk), LaneModel::new(LANE));
    for _ in 0..1000 {
        extend_lane(&store, &mut model, 1);
        let name = format!("wal/{}", disk.list_files("wal").unwrap().pop().unwrap());
        let stored_sequence =
            u64::from_le_bytes(*read_file(disk, &name)[52..].first_chunk().unwrap());
        if name != format!("wal/{stored_sequence:016}.wal") && (stored_sequence > 0) == is_recycled
        {
            return (store, model, name);
        }
    }
    panic!("no spare file with is_recycled = {is_recycled}")
}

#[test]
fn newest_file_without_its_first_sector_is_kept_and_counts_as_damaged() {
    // One batch without its first sector is what a crash can leave, until a marker follows its fsync.
    for (batch_count, byte, has_last_marker, is_damaged) in
        [(3, 0, false, true), (1, 0xff, false, true), (1, 0, true, true), (1, 0, false, false)]
    {
        let (disk, name) = (write_two_files(batch_count), "wal/0000000000000002.wal");
        if !has_last_marker {
            let end = read_file(&disk, name).iter().rposition(|byte| *byte != 0).unwrap() + 1;
            overwrite_bytes(&disk, name, (end - 16) as _, &[0; 16]);
        }
        overwrite_bytes(&disk, name, 0, &[byte; 512]);
        let bytes = read_file(&disk, name);
        let result = get_backup_height(&disk);
        assert_eq!(matches!(result, Err(StoreError::DamagedSource { .. })), is_damaged);
        assert_eq!(open_store(&disk).has_lost_records(), is_damaged);
        assert!(read_file(&disk, &name.replace(".wal", ".damaged")) == bytes);
    }
}

#[test]
fn newest_file_whose_records_are_all_overwritten_counts_as_damaged() {
    let (disk, name) = (write_two_files(3), "wal/0000000000000002.wal");
    overwrite_bytes(&disk, name, 0, &vec![0xff; read_file(&disk, name).len()]);
    assert!(open_store(&disk).has_lost_records());
}

#[test]
fn flipped_bit_in_a_spare_file_is_no_loss() {
    for is_recycled in [false, true] {
        let original = MemoryDisk::new(1);
        let (_, model, name) = create_spare_file(&original, is_recycled);
        for (offset, byte) in read_file(&original, &name).into_iter().enumerate().take(150) {
            let disk = copy_disk(&original, 1);
            overwrite_bytes(&disk, &name, offset, &[byte ^ 0x80]);
            assert_eq!(get_backup_height(&disk), Ok(model.get_height()), "offset {offset}");
            let store = open_store(&disk);
            assert!(!store.has_lost_records(), "offset {offset}");
            assert_eq!(store.open_lane(LANE).get_last_height(), model.get_height());
        }
    }
}

#[test]
fn scrub_repairs_an_overwritten_sector_of_a_spare_file() {
    for is_recycled in [false, true] {
        let disk = MemoryDisk::new(1);
        let (store, model, name) = create_spare_file(&disk, is_recycled);
        overwrite_bytes(&disk, &name, 0, &[0xff; 512]);
        (0..20).for_each(|_| store.run_maintenance().unwrap());
        disk.simulate_power_loss();
        assert_eq!(get_backup_height(&disk), Ok(model.get_height()));
        assert!(!open_store(&disk).has_lost_records());
    }
}
