//! Directories that stop taking writes. Tests may run as root, whom permissions do not restrict,
//! so a file in the place of a directory causes the failures.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use veract_log_store::{
    DirectoryDisk, Disk, MemoryDisk, Placement, Store, StoreError, StoreOptions,
};

use crate::contract::build_objects;
use crate::imitation::write_file;
use crate::model::{self, LANE, LaneModel, extend_lane, finish_maintenance};
use crate::workload::NETWORK_ID;

fn open_store(data_directory: &Path, volumes: &[PathBuf]) -> Arc<Store> {
    let disk = Arc::new(DirectoryDisk::open(data_directory, volumes).unwrap());
    let options = StoreOptions { max_backlog_bytes: 64 << 10, ..StoreOptions::for_simulation() };
    Store::open(disk, NETWORK_ID, options).unwrap()
}

#[test]
fn sealing_continues_beside_a_failed_volume_and_reports_it() {
    let root = tempfile::tempdir().unwrap();
    let (data_directory, volumes) = (root.path().join("data"), [root.path().join("volume")]);
    let (store, mut model) = (open_store(&data_directory, &volumes), LaneModel::new(LANE));
    assert_eq!(store.get_health().describe_problem(), None);
    fs::write(volumes[0].join("lane-0"), "").unwrap();
    extend_lane(&store, &mut model, 80);
    assert!(store.get_statistics().segment_count >= 8 && !store.is_full());
    let problem = store.get_health().describe_problem().unwrap();
    assert!(problem.contains(&format!("{} takes no writes", volumes[0].display())), "{problem}");
    drop(store);
    model.assert_equal(&open_store(&data_directory, &volumes).open_lane(LANE));
}

#[test]
fn blocks_are_refused_while_no_volume_takes_segments() {
    let root = tempfile::tempdir().unwrap();
    let (store, mut model) = (open_store(root.path(), &[]), LaneModel::new(LANE));
    let log = store.open_lane(LANE);
    fs::write(root.path().join("lane-0"), "").unwrap();
    while !store.is_full() {
        assert!(model.get_height() < 20, "the backlog has no bound");
        log.append(model.build_block(30));
        log.set_committed_height(model.get_height());
        store.sync().unwrap();
    }
    assert!(store.run_maintenance().is_err() && store.is_full());
    assert!(store.get_health().describe_problem().unwrap().contains("until sealing"));

    fs::remove_file(root.path().join("lane-0")).unwrap();
    store.run_maintenance().unwrap();
    assert!(!store.is_full());
    model.assert_equal(&log);
}

#[test]
fn file_that_a_volume_refuses_to_delete_stays_removed() {
    let root = tempfile::tempdir().unwrap();
    let (data_directory, volumes) = (root.path().join("data"), [root.path().join("volume")]);
    let stale_path = volumes[0].join("runs/stale");
    fs::create_dir_all(&stale_path).unwrap();
    DirectoryDisk::open(&data_directory, &volumes).unwrap().remove_file("runs/stale").unwrap();
    fs::remove_dir(&stale_path).and_then(|()| fs::write(&stale_path, "old")).unwrap();

    let disk = DirectoryDisk::open(&data_directory, &volumes).unwrap();
    assert!(disk.list_files("runs").unwrap().is_empty() && disk.open_file("runs/stale").is_err());
    disk.create_file("runs/new", Placement::AnyVolume).unwrap().write_at(0, b"new").unwrap();
    disk.rename_file("runs/new", "runs/stale").unwrap();
    assert_eq!(disk.open_file("runs/stale").unwrap().read_all().unwrap(), b"new");
}

/// A link to itself makes every call on the paths below it fail, as on a volume that is offline.
#[test]
fn failed_lookup_is_not_a_missing_file() {
    let root = tempfile::tempdir().unwrap();
    let (data_directory, volumes) = (root.path().join("data"), [root.path().join("volume")]);
    let disk = DirectoryDisk::open(&data_directory, &volumes).unwrap();
    symlink("wal", data_directory.join("wal")).unwrap();
    symlink("packs", volumes[0].join("packs")).unwrap();
    assert!(disk.remove_file("wal/file").is_err() && disk.list_files("packs").is_err());
    for name in ["wal/file", "packs/file"] {
        assert_ne!(disk.open_file(name).err().unwrap().kind(), ErrorKind::NotFound);
    }
    disk.create_file("packs/file", Placement::Primary).unwrap().write_at(0, b"new").unwrap();
    assert_eq!(disk.open_file("packs/file").unwrap().read_all().unwrap(), b"new");
}

#[test]
fn segments_of_an_empty_volume_count_as_lost_until_they_are_repaired_or_return() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    extend_lane(&model::open_store(&disk), &mut model, 60);
    let (original, names) =
        (crate::imitation::copy_disk(&disk, 1), list_paths(&disk, "lane-0/segments"));
    names.iter().for_each(|name| disk.remove_file(name).unwrap());
    let store = model::open_store(&disk);
    let log = store.open_lane(LANE);
    assert!(names.len() > 3 && log.count_lost_segments() == names.len());

    write_file(&disk, &names[0], &original.open_file(&names[0]).unwrap().read_all().unwrap());
    store.run_maintenance().unwrap();
    assert_eq!(log.count_lost_segments(), names.len() - 1);
    log.repair(&model.blocks).unwrap();
    assert_eq!(log.count_lost_segments(), 0);
    model.assert_equal(&log);
}

fn list_paths(disk: &MemoryDisk, directory: &str) -> Vec<String> {
    disk.list_files(directory).unwrap().iter().map(|name| format!("{directory}/{name}")).collect()
}

fn replace_files(source: &MemoryDisk, destination: &MemoryDisk, directory: &str) {
    list_paths(destination, directory)
        .iter()
        .for_each(|name| destination.remove_file(name).unwrap());
    for name in list_paths(source, directory) {
        write_file(destination, &name, &source.open_file(&name).unwrap().read_all().unwrap());
    }
}

#[test]
fn indexes_of_another_nodes_volume_are_rebuilt() {
    let (objects, hashes) = build_objects(300);
    let [(other_disk, _), (disk, model)] = [12, 16].map(|segment_kib| {
        let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
        let options =
            StoreOptions { segment_bytes: segment_kib << 10, ..StoreOptions::for_simulation() };
        let store = Store::open(Arc::new(disk.clone()), NETWORK_ID, options).unwrap();
        objects.chunks(10).for_each(|batch| store.put_objects(batch).unwrap());
        extend_lane(&store, &mut model, 100);
        (disk, model)
    });
    for directory in ["lane-0/segments", "lane-0/index", "objects/index"] {
        replace_files(&other_disk, &disk, directory);
    }
    let store = model::open_store(&disk);
    let log = store.open_lane(LANE);
    for _ in 0..3 {
        store.run_maintenance().unwrap();
        log.repair(&model.blocks).unwrap();
        let errors = model.compare_reads(&log);
        let is_expected = |error: &StoreError| {
            matches!(error, StoreError::IndexRebuilding { .. } | StoreError::Corrupt { .. })
        };
        assert!(errors.iter().all(is_expected), "{errors:?}");
    }
    finish_maintenance(&store);
    model.assert_equal(&log);
    assert!(store.get_objects(&hashes).unwrap().iter().flatten().eq(&objects));
}

#[test]
fn accepted_loss_of_a_segment_outlasts_a_restart_and_ends_with_its_repair() {
    let (disk, mut model) = (veract_log_store::MemoryDisk::new(1), LaneModel::new(LANE));
    let open_store = || crate::model::open_store(&disk);
    let remove_segment =
        |number: u32| disk.remove_file(&format!("lane-0/segments/{number:010}.segment")).unwrap();
    extend_lane(&open_store(), &mut model, 100);
    remove_segment(0);
    let store = open_store();
    store.open_lane(LANE).accept_lost_segments();
    finish_maintenance(&store);
    assert_eq!(open_store().open_lane(LANE).count_lost_segments(), 0);

    remove_segment(1);
    let store = open_store();
    assert_eq!(store.open_lane(LANE).count_lost_segments(), 1);
    store.open_lane(LANE).repair(&model.blocks).unwrap();
    finish_maintenance(&store);
    remove_segment(0);
    assert_eq!(open_store().open_lane(LANE).count_lost_segments(), 1);
}

#[test]
fn loss_of_a_segment_and_its_index_gives_no_wrong_entry_and_spares_later_blocks() {
    // Earlier releases wrote no boundary nodes. One of the segments has a peak of the first 60 blocks.
    let mut has_lost_peak = false;
    for (number, has_boundaries) in (0..5).flat_map(|number| [(number, false), (number, true)]) {
        let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
        extend_lane(&model::open_store(&disk), &mut model, 60);
        disk.remove_file(&format!("lane-0/segments/{number:010}.segment")).unwrap();
        list_paths(&disk, "lane-0/index").iter().for_each(|name| disk.remove_file(name).unwrap());
        for name in list_paths(&disk, "lane-0/boundaries").iter().filter(|_| !has_boundaries) {
            disk.remove_file(name).unwrap();
        }
        let (store, first_height) = (model::open_store(&disk), model.get_height() + 1);
        store.open_lane(LANE).accept_lost_segments();
        extend_lane(&store, &mut model, 240);
        drop(store);
        let log = model::open_store(&disk).open_lane(LANE);
        let [lost_heights] = log.list_unindexed_losses().unwrap().try_into().unwrap();
        has_lost_peak |= lost_heights.contains(&32);
        for block in &model.blocks {
            let (height, is_lost) = (block.height(), lost_heights.contains(&block.height()));
            if !is_lost && (has_boundaries || height >= first_height) {
                assert_eq!(log.prove_blocks(height..=height, 300), Ok(model.prove_block(height)));
            }
            for entry in block.entries() {
                let (process, slot) = (entry.process(), entry.slot);
                match log.read_entries(process, slot, slot + 20, usize::MAX) {
                    Ok(entries) => {
                        assert_eq!(&entries[0], &**entry);
                        assert!(entries.iter().zip(slot..).all(|(entry, slot)| entry.slot == slot));
                    }
                    Err(error) => assert!(is_lost && log.is_accepted_loss(&error), "{error}"),
                }
                let found = log.find_message(entry.message_id(), None).unwrap();
                assert_eq!(found, Some(height).filter(|_| !is_lost));
                assert!(!is_lost || log.check_slots_indexed(process, slot).is_err());
            }
        }
    }
    assert!(has_lost_peak);
}
