//! Directories that stop taking writes. Tests may run as root, whom permissions do not restrict,
//! so a file in the place of a directory causes the failures.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use veract_store::{DirectoryDisk, Disk, Placement, Store, StoreOptions};

use crate::model::{LANE, LaneModel, extend_lane};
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
