//! The scrub reads the device, and so finds damage while the page cache has an intact copy.

use std::io::ErrorKind;

use veract_log_store::{DirectoryDisk, Disk, MemoryDisk, Placement};
use veract_protocol::LaneId;

use crate::model::{LANE, LaneModel, extend_lane, open_store};

fn list_paths(disk: &MemoryDisk, directory: &str) -> Vec<String> {
    let names = disk.list_files(directory).unwrap();
    assert!(!names.is_empty(), "{directory} is empty");
    names.iter().map(|name| format!("{directory}/{name}")).collect()
}

fn read_file(disk: &MemoryDisk, path: &str) -> Vec<u8> {
    disk.open_file(path).unwrap().read_all().unwrap()
}

/// Flips the device's bit that `select_byte` names by path and offset. Without any peer, the store
/// must repair it before the page cache is lost.
fn check_repair(select_byte: impl Fn(&MemoryDisk, &LaneModel) -> (String, usize)) {
    let (disk, mut model) = (MemoryDisk::new(0), LaneModel::new(LANE));
    let store = open_store(&disk);
    extend_lane(&store, &mut model, 101);
    let (path, offset) = select_byte(&disk, &model);
    disk.flip_device_bit(&path, offset);
    (0..40).for_each(|_| store.run_maintenance().unwrap());
    assert_eq!(store.get_damage_count(), 1, "offset {offset} of {path}");

    disk.simulate_power_loss();
    let store = open_store(&disk);
    model.assert_equal(&store.open_lane(LANE));
    (0..40).for_each(|_| store.run_maintenance().unwrap());
    assert_eq!(store.get_damage_count(), 0, "offset {offset} of {path}");
}

#[test]
fn scrub_repairs_sealed_files_below_the_page_cache() {
    for directory in ["lane-0/segments", "lane-0/index", "manifests"] {
        for (file_index, percent) in [(0, 0), (1, 50), (1, 100)] {
            check_repair(|disk, _| {
                let path = list_paths(disk, directory).swap_remove(file_index);
                let offset = (read_file(disk, &path).len() - 1) * percent / 100;
                (path, offset)
            });
        }
    }
}

#[test]
fn scrub_repairs_the_last_log_record_below_the_page_cache() {
    check_repair(|disk, model| {
        let block = model.blocks.last().unwrap().bytes();
        let find_block = |path: String| {
            let offset = memchr::memmem::find(&read_file(disk, &path), block)?;
            Some((path, offset + block.len() - 1))
        };
        list_paths(disk, "wal").into_iter().find_map(find_block).unwrap()
    });
}

#[test]
fn scrub_reaches_each_of_many_lanes() {
    let (disk, lanes) = (MemoryDisk::new(0), (0..11).map(LaneId));
    let store = open_store(&disk);
    lanes.clone().for_each(|lane| extend_lane(&store, &mut LaneModel::new(lane), 20));
    for lane in lanes {
        disk.flip_device_bit(&list_paths(&disk, &format!("lane-{lane}/segments"))[0], 20);
    }
    (0..20).for_each(|_| store.run_maintenance().unwrap());
    assert_eq!(store.get_damage_count(), 11);
}

/// Returns the bytes that this thread has read from block devices.
fn count_device_bytes() -> usize {
    let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
}

#[test]
fn uncached_file_returns_any_range_from_the_device() {
    // The system's temporary directory may be in memory.
    let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = DirectoryDisk::open(root.path(), &[]).unwrap();
    let bytes = Vec::from_iter((0..300_001_u32).map(|index| (index % 251) as u8));
    let file = disk.create_file("file", Placement::Primary).unwrap();
    file.write_at(0, &bytes).and_then(|()| file.sync_data()).unwrap();

    let uncached = disk.open_uncached_file("file").unwrap();
    for range in [299_990..300_001, 1..2, 4_095..131_073, 200_000..200_000, 0..300_001] {
        let read_bytes = uncached.read_range(range.start as u64, range.len()).unwrap();
        assert!(read_bytes == bytes[range.clone()], "{range:?}");
    }
    for offset in [300_000, 300_001, 1 << 20] {
        assert_eq!(uncached.read_range(offset, 2).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
    let uncached = disk.open_uncached_file("file").unwrap();
    assert!(file.read_all().unwrap() == bytes);
    let earlier_count = count_device_bytes();
    uncached.read_all().unwrap();
    assert!(count_device_bytes() - earlier_count >= bytes.len());
}

#[test]
fn verification_of_a_segment_fails_until_its_damage_on_the_device_is_repaired() {
    let (disk, mut model) = (MemoryDisk::new(0), LaneModel::new(LANE));
    let store = open_store(&disk);
    extend_lane(&store, &mut model, 101);
    let log = store.open_lane(LANE);
    let second_height = log.verify_segment(1).unwrap() + 1;
    let path = list_paths(&disk, "lane-0/segments").swap_remove(1);
    disk.flip_device_bit(&path, read_file(&disk, &path).len() / 2);
    assert!(log.verify_segment(second_height).is_err());
    store.run_maintenance().unwrap();
    assert!(log.verify_segment(second_height).unwrap() >= second_height);
    assert_eq!(log.verify_segment(1_000).unwrap(), log.get_committed_height());
}
