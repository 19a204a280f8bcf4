//! Flipped bits and truncated files are detected, never served, and repaired.

use std::sync::Arc;

use veract_log_store::{Disk, MemoryDisk, Store, StoreError};
use veract_protocol::{Bytes, LaneId};

use crate::contract::build_objects;
use crate::crash::list_seeds;
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};

/// Returns, for each seed, a disk that holds the same lane, and that lane's model.
fn build_disks() -> impl Iterator<Item = (u64, MemoryDisk, LaneModel)> {
    let (disk, mut model) = (MemoryDisk::new(0), LaneModel::new(LANE));
    extend_lane(&open_store(&disk), &mut model, 100);
    let snapshot = disk.take_snapshot();
    list_seeds().map(move |seed| {
        let disk = MemoryDisk::new(seed);
        disk.restore_snapshot(&snapshot);
        (seed, disk, model.clone())
    })
}

fn damage_files(disk: &MemoryDisk, name_filter: &str, seed: u64) {
    for index in 0..=seed % 7 {
        match (seed + index) % 3 {
            0 => disk.truncate_random_file(name_filter),
            _ => disk.flip_random_bit(name_filter),
        };
    }
}

/// Scrubs and repairs without any read.
fn scrub_and_repair(store: &Store, model: &LaneModel) {
    for _ in 0..40 {
        store.run_maintenance().unwrap();
        store.open_lane(LANE).repair(&model.blocks).unwrap();
    }
}

#[test]
fn damaged_segments_and_indexes_are_never_served() {
    let (mut corrupt_count, mut rebuilding_count) = (0, 0);
    for (seed, disk, model) in build_disks() {
        let running_store = (seed % 2 == 0).then(|| open_store(&disk));
        damage_files(&disk, "lane-0/", seed);
        let store = running_store.unwrap_or_else(|| open_store(&disk));
        let log = store.open_lane(LANE);
        for error in model.compare_reads(&log) {
            match error {
                StoreError::Corrupt { .. } => corrupt_count += 1,
                StoreError::IndexRebuilding { .. } => rebuilding_count += 1,
                error => panic!("unexpected error: {error}"),
            }
        }
        finish_maintenance(&store);
        scrub_and_repair(&store, &model);
        model.assert_equal(&log);
    }
    assert!(corrupt_count > 0 && rebuilding_count > 0);
}

#[test]
fn scrub_finds_damage_that_nobody_reads() {
    for (seed, disk, model) in build_disks() {
        let store = open_store(&disk);
        for _ in 0..3 {
            damage_files(&disk, "lane-0/", seed);
            disk.flip_random_bit("manifests/").unwrap();
            scrub_and_repair(&store, &model);
        }
        disk.simulate_power_loss();
        model.assert_equal(&open_store(&disk).open_lane(LANE));
    }
}

#[test]
fn repair_refuses_a_block_that_is_not_in_the_tree() {
    let (_, disk, model) = build_disks().next().unwrap();
    disk.open_file("lane-0/segments/0000000000.segment").unwrap().write_at(50, b"damage").unwrap();
    let log = open_store(&disk).open_lane(LANE);
    let Err(StoreError::Corrupt { heights, .. }) = log.read_block(1) else {
        panic!("block 1 was served")
    };
    assert!(log.read_block(heights.end() + 1).is_ok(), "only the damaged frame is lost");
    let forged_block = LaneModel::new(LANE).build_block(2);
    let expected = StoreError::RepairMismatch { lane: LANE, heights: 1..=1 };
    assert_eq!(log.repair([forged_block]), Err(expected));
    assert_eq!(log.get_damaged_ranges(), [heights]);
    log.repair(&model.blocks).unwrap();
    model.assert_equal(&log);
}

#[test]
fn damage_to_the_log_or_manifests_leaves_a_prefix_that_can_be_extended() {
    let mut cut_count = 0;
    for (seed, disk, mut model) in build_disks() {
        let store = open_store(&disk);
        for _ in 0..30 {
            store.open_lane(LANE).append(model.build_block(8));
            store.sync().unwrap();
            finish_maintenance(&store);
        }
        damage_files(&disk, if seed % 4 == 0 { "manifests/" } else { "wal/" }, seed);
        let store = open_store(&disk);
        let log = store.open_lane(LANE);
        let height = log.get_last_height();
        cut_count += usize::from(height < model.get_height());
        let mut prefix = model.clone();
        prefix.truncate_after(height);
        assert_eq!(prefix.compare_reads(&log), []);
        assert!(log.get_certificate().is_none_or(|certificate| certificate.vote.height <= height));

        // A new leader has replaced the uncommitted blocks. The dropped ones must not return.
        model.truncate_after(height.max(100));
        model.build_block(1);
        model.blocks[height as usize..].iter().for_each(|block| log.append(block.clone()));
        log.set_certificate(model.certify(100));
        finish_maintenance(&store);
        store.sync().unwrap();
        disk.simulate_power_loss();
        model.assert_equal(&open_store(&disk).open_lane(LANE));
    }
    assert!(cut_count > 10);
}

/// Opens a store in which an idle lane keeps the new write-ahead log file from being released.
fn open_store_with_idle_lane(disk: &MemoryDisk) -> Arc<Store> {
    let store = open_store(disk);
    store.open_lane(LaneId::CONTROL).set_metadata(Bytes::new());
    store
}

/// Appends and seals the model's first block, which fills a segment.
fn seal_first_block(store: &Store, model: &LaneModel) {
    let log = store.open_lane(LANE);
    log.append(model.blocks[0].clone());
    log.set_committed_height(1);
    finish_maintenance(store);
    assert_eq!(store.get_statistics().segment_count, 1);
}

#[test]
fn replaced_block_does_not_return_when_its_truncation_record_is_damaged() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let store = open_store_with_idle_lane(&disk);
    let log = store.open_lane(LANE);
    (0..2).for_each(|_| log.append(model.build_block(3)));
    store.sync().unwrap();
    let file = disk.open_file("wal/0000000000000001.wal").unwrap();
    let truncation_offset = file.get_length().unwrap();
    log.truncate_after(0);
    model.truncate_after(0);
    model.build_block(100);
    store.sync().unwrap();
    seal_first_block(&store, &model);
    file.write_at(truncation_offset, b"damage").unwrap();
    model.assert_equal(&open_store(&disk).open_lane(LANE));
}

#[test]
fn block_after_a_gap_does_not_return_when_the_gap_is_refilled() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    model.build_block(100);
    seal_first_block(&open_store(&disk), &model);
    let store = open_store_with_idle_lane(&disk);
    store.open_lane(LANE).append(model.build_block(1));
    store.sync().unwrap();
    finish_maintenance(&store);
    disk.remove_file("manifests/0.manifest").unwrap();
    disk.remove_file("manifests/0.manifest-copy").unwrap();

    let store = open_store(&disk);
    assert_eq!(store.open_lane(LANE).get_last_height(), 0);
    seal_first_block(&store, &model);
    model.truncate_after(1);
    store.open_lane(LANE).append(model.build_block(1));
    store.sync().unwrap();
    model.assert_equal(&open_store(&disk).open_lane(LANE));
}

#[test]
fn damaged_objects_read_as_missing_until_they_are_put_again() {
    let (objects, hashes) = build_objects(300);
    let mut missing_count = 0;
    for seed in list_seeds() {
        let disk = MemoryDisk::new(seed);
        let store = open_store(&disk);
        objects.chunks(10).for_each(|batch| store.put_objects(batch).unwrap());
        damage_files(&disk, "objects/", seed);
        let store = if seed % 2 == 0 { open_store(&disk) } else { store };
        finish_maintenance(&store);
        for (actual, expected) in store.get_objects(&hashes).unwrap().iter().zip(&objects) {
            assert!(actual.as_ref().is_none_or(|actual| actual == expected));
            missing_count += usize::from(actual.is_none());
        }
        store.put_objects(&objects).unwrap();
        finish_maintenance(&store);
        assert!(store.get_objects(&hashes).unwrap().iter().flatten().eq(&objects));
    }
    assert!(missing_count > 0);
}

#[test]
fn damage_count_includes_repaired_files_of_every_kind() {
    let (objects, hashes) = build_objects(10);
    for (directory, reopens) in [
        ("lane-0/segments", false),
        ("lane-0/index", false),
        ("objects/packs", false),
        ("manifests", false),
        ("manifests", true),
        ("wal", false),
        ("wal", true),
    ] {
        let (_, disk, mut model) = build_disks().next().unwrap();
        let store = open_store_with_idle_lane(&disk);
        store.put_objects(&objects).unwrap();
        scrub_and_repair(&store, &model);
        for _ in 0..3 {
            store.open_lane(LANE).append(model.build_block(8));
            store.sync().unwrap();
        }
        assert_eq!(store.get_damage_count(), 0);
        for name in disk.list_files(directory).unwrap() {
            let file = disk.open_file(&format!("{directory}/{name}")).unwrap();
            file.write_at(150, b"damage").unwrap();
        }
        let store = if reopens { open_store(&disk) } else { store };
        scrub_and_repair(&store, &model);
        store.get_objects(&hashes).unwrap();
        assert_eq!(store.open_lane(LANE).get_damaged_ranges(), []);
        assert!(store.get_damage_count() > 0, "directory {directory}, reopens {reopens}");
    }
}

#[test]
fn damage_count_includes_an_index_or_snapshot_that_a_start_cannot_read() {
    for is_index in [true, false] {
        let (_, disk, _) = build_disks().next().unwrap();
        let store = open_store(&disk);
        assert_eq!(store.open_lane(LANE).read_snapshot(), Ok(None));
        assert_eq!(store.get_damage_count(), 0);
        drop(store);
        let index_name = format!("lane-0/index/{}", disk.list_files("lane-0/index").unwrap()[0]);
        let name = if is_index { &index_name } else { "lane-0/snapshot" };
        let file = disk.create_file(name, veract_log_store::Placement::Primary).unwrap();
        file.write_at(0, b"damage").unwrap();
        let store = open_store(&disk);
        assert_eq!(store.open_lane(LANE).read_snapshot(), Ok(None));
        assert_eq!(store.get_damage_count(), 1, "file {name}");
    }
}
