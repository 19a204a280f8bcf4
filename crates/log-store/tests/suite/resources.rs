//! Disk space, volumes, locks and format versions.

use std::sync::Arc;

use veract_log_store::*;
use veract_protocol::{Bytes, LaneId};

use crate::crash::list_seeds;
use crate::faulty_disk::FaultyDisk;
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};
use crate::workload::{NETWORK_ID, Workload};

#[test]
fn full_disk_is_reported_early_and_loses_nothing() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    disk.set_capacity(400 << 10);
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    while !store.is_full() {
        extend_lane(&store, &mut model, 1);
    }
    assert_eq!(store.put_objects(&[Bytes::from_static(b"chunk")]), Err(StoreError::Full));

    // A caller that ignores the reserve gets an error that it can retry.
    while store.sync().is_ok() {
        log.append(model.build_block(20));
        log.set_certificate(model.certify(model.get_height()));
    }
    assert_eq!(store.sync(), Err(StoreError::Full));
    assert_eq!(store.run_maintenance(), Err(StoreError::Full));
    assert!(!store.needs_maintenance());
    let full_copy = MemoryDisk::new(2);
    full_copy.restore_snapshot(&disk.take_snapshot());
    full_copy.set_capacity(0);
    assert!(open_store(&full_copy).open_lane(LANE).get_last_height() >= model.get_height() - 1);

    disk.set_capacity(u64::MAX);
    assert!(!store.is_full());
    extend_lane(&store, &mut model, 5);
    disk.simulate_power_loss();
    model.assert_equal(&open_store(&disk).open_lane(LANE));
}

#[test]
fn store_that_starts_on_a_full_disk_can_log_an_election_at_each_start() {
    // With more blocks the log has a spare file.
    for (seed, block_count) in list_seeds().zip([1, 30].into_iter().cycle()) {
        let (disk, mut model) = (MemoryDisk::new(seed), LaneModel::new(LANE));
        let options = StoreOptions { wal_file_bytes: 256 << 10, ..StoreOptions::for_simulation() };
        let open = || Store::open(Arc::new(disk.clone()), NETWORK_ID, options.clone()).unwrap();
        extend_lane(&open(), &mut model, block_count);
        disk.set_capacity(0);
        for term in 0..5 {
            let store = open();
            let log = store.open_lane(LANE);
            assert!(!store.has_lost_records());
            model.assert_equal(&log);
            log.set_metadata(model.metadata.insert(vec![term; 40].into()).clone());
            log.append(model.build_block(0));
            store.sync().unwrap();

            // The next start finds a torn batch.
            (0..20).for_each(|_| store.open_lane(LaneId(1)).set_metadata(vec![term; 40].into()));
            disk.fail_after_operations(1);
            assert!(store.sync().is_err());
            disk.simulate_power_loss();
        }
    }
}

#[test]
fn write_ahead_log_and_index_stay_small_beside_an_idle_lane() {
    let disk = MemoryDisk::new(1);
    let store = open_store(&disk);
    let [mut busy_model, mut idle_model] = [LANE, LaneId::CONTROL].map(LaneModel::new);
    extend_lane(&store, &mut idle_model, 1);
    store.open_lane(LaneId::CONTROL).append(idle_model.build_block(1));
    for _ in 0..70 {
        extend_lane(&store, &mut busy_model, 10);
        assert!(disk.list_files("wal").unwrap().len() <= 16);
    }
    assert!(store.get_statistics().segment_count > 64);
    assert!(disk.list_files("lane-0/index").unwrap().len() <= 15);
    disk.simulate_power_loss();
    let store = open_store(&disk);
    busy_model.assert_equal(&store.open_lane(LANE));
    idle_model.assert_equal(&store.open_lane(LaneId::CONTROL));
}

#[test]
fn options_may_change_between_restarts_but_must_be_in_range() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let mut options = StoreOptions::for_simulation();
    (options.compression, options.frame_bytes) = (Compression::Zstd, 5_000);
    let store = Store::open(Arc::new(disk.clone()), NETWORK_ID, options.clone()).unwrap();
    extend_lane(&store, &mut model, 30);
    model.assert_equal(&open_store(&disk).open_lane(LANE));
    options.frame_bytes = 0;
    let error = Store::open(Arc::new(disk), NETWORK_ID, options).err();
    assert_eq!(error, Some(StoreError::InvalidOption { name: "frame_bytes", value: 0 }));
}

#[test]
fn repeated_restarts_do_not_accumulate_files() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    extend_lane(&open_store(&disk), &mut model, 1);
    for _ in 0..100 {
        let store = open_store(&disk);
        store.sync().unwrap();
        finish_maintenance(&store);
        model.assert_equal(&store.open_lane(LANE));
    }
    assert!(disk.list_files("wal").unwrap().len() <= 35);
}

#[test]
fn one_fsync_covers_all_lanes() {
    let store = open_store(&MemoryDisk::new(1));
    for lane in (0..4).map(LaneId) {
        store.open_lane(lane).append(LaneModel::new(lane).build_block(1));
    }
    (0..4).for_each(|_| store.sync().unwrap());
    assert_eq!(store.get_statistics().sync_count, 1);
}

#[test]
fn newer_format_version_is_refused() {
    let disk = MemoryDisk::new(1);
    extend_lane(&open_store(&disk), &mut LaneModel::new(LANE), 20);
    let file = disk.open_file("manifests/0.manifest").unwrap();
    let mut bytes = file.read_all().unwrap();
    bytes[16] = 3;
    let checksum = crc32fast::hash(&[&[0; 8], &bytes[8..]].concat());
    bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
    file.write_at(0, &bytes).unwrap();
    let result = Store::open(Arc::new(disk), NETWORK_ID, StoreOptions::default());
    assert!(matches!(result, Err(StoreError::UnsupportedVersion { found: 3, expected: 2, .. })));
}

#[test]
fn directory_is_locked_while_it_is_open() {
    let root = tempfile::tempdir().unwrap();
    let disk = DirectoryDisk::open(root.path(), &[]).unwrap();
    let error = DirectoryDisk::open(root.path(), &[]).err().unwrap();
    assert!(error.to_string().contains("another storage node"), "{error}");
    drop(disk);
    assert!(DirectoryDisk::open(root.path(), &[]).is_ok());
}

#[test]
fn added_volume_holds_segments_and_outlives_the_data_directory() {
    let root = tempfile::tempdir().unwrap();
    let (data_directory, volumes) = (root.path().join("data"), [root.path().join("volume")]);
    let open_with_volumes = |volumes| {
        let disk = Arc::new(DirectoryDisk::open(&data_directory, volumes).unwrap());
        Store::open(disk, NETWORK_ID, StoreOptions::for_simulation()).unwrap()
    };
    let mut model = LaneModel::new(LANE);
    extend_lane(&open_with_volumes(&[]), &mut model, 80);
    std::fs::create_dir(&volumes[0]).unwrap();
    std::fs::rename(data_directory.join("lane-0"), volumes[0].join("lane-0")).unwrap();
    model.assert_equal(&open_with_volumes(&volumes).open_lane(LANE));

    // The stale files on the volume must not be mistaken for those of the new log.
    std::fs::remove_dir_all(&data_directory).unwrap();
    model.truncate_after(0);
    extend_lane(&open_with_volumes(&volumes), &mut model, 30);
    model.assert_equal(&open_with_volumes(&volumes).open_lane(LANE));
}

#[test]
fn read_of_one_old_slot_skips_the_later_unsealed_entries_of_its_process() {
    let store = Store::open(Arc::new(MemoryDisk::new(1)), NETWORK_ID, StoreOptions::default());
    let (log, mut workload) = (store.unwrap().open_lane(LANE), Workload::new(LANE, 2));
    (0..8_000).for_each(|_| log.append(workload.build_block(Default::default(), 2, Vec::new())));
    let process = workload.processes[0];
    let measure_search = |last_slot| {
        let measure_once = |_| {
            let start = std::time::Instant::now();
            assert_eq!(log.find_heights(process, 1, last_slot, 1).unwrap().len(), 1);
            start.elapsed()
        };
        (0..50).map(measure_once).min().unwrap()
    };
    let (first_time, all_time) = (measure_search(1), measure_search(u64::MAX));
    assert!(4 * first_time < all_time, "{first_time:?} for the first slot, {all_time:?} for all");
}

/// Returns the files that a restarted store keeps open, with a few segments in each lane.
fn count_open_files(lane_count: u16) -> usize {
    let disk = FaultyDisk::new(MemoryDisk::new(1));
    let lanes = || (0..lane_count).map(LaneId);
    let store = disk.open_store().unwrap();
    lanes().for_each(|lane| extend_lane(&store, &mut LaneModel::new(lane), 25));
    drop(store);
    // Each open file holds one clone of `disk`.
    assert_eq!(Arc::strong_count(&disk.is_stalled), 1);
    let store = disk.open_store().unwrap();
    lanes().for_each(|lane| assert_eq!(store.open_lane(lane).get_last_height(), 25));
    Arc::strong_count(&disk.is_stalled) - 2
}

/// A node starts with an open-file limit of 512, whatever its lane count.
#[test]
fn store_with_many_lanes_stays_within_the_minimum_open_file_limit() {
    const OPEN_FILE_LIMIT: usize = 512;
    assert!(count_open_files(8) < OPEN_FILE_LIMIT);
    let file_count = count_open_files(256);
    assert!(file_count < OPEN_FILE_LIMIT, "{file_count} files are open");
}

#[test]
fn store_seals_merges_and_reads_with_fewer_descriptors_than_files() {
    let disk = FaultyDisk::new(MemoryDisk::new(1));
    let open_file_limits = OpenFileLimits::from_total(8);
    let options = StoreOptions { open_file_limits, ..StoreOptions::for_simulation() };
    let store = Store::open(Arc::new(disk.clone()), NETWORK_ID, options).unwrap();
    let mut models = Vec::from_iter((0..6).map(|lane| LaneModel::new(LaneId(lane))));
    for _ in 0..4 {
        models.iter_mut().for_each(|model| extend_lane(&store, model, 25));
        models.iter().for_each(|model| model.assert_equal(&store.open_lane(model.lane)));
        // The others are the files of the write-ahead log.
        let file_count = Arc::strong_count(&disk.is_stalled) - 2;
        assert!(file_count <= 12, "{file_count} files are open");
    }
    let statistics = store.get_statistics();
    assert!(statistics.segment_count > 6 * 8, "{statistics:?}");
}
