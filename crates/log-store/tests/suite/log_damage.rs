//! Damage to the write-ahead log is repaired while the store runs. A start that finds it says so,
//! and deletes no record.

use std::sync::Arc;

use veract_log_store::{Disk, MemoryDisk, Store};
use veract_protocol::{Bytes, LaneHead, LaneId, Record, Term};

use crate::crash::list_seeds;
use crate::faulty_disk::{Failure, FaultyDisk};
use crate::imitation::{copy_disk, write_file};
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};
use crate::workload::Workload;

/// Returns a store whose idle lane keeps all files of the log in use, and the model of another lane.
fn fill_log(disk: &MemoryDisk) -> (Arc<Store>, LaneModel) {
    let (store, mut model) = (open_store(disk), LaneModel::new(LANE));
    store.open_lane(LaneId::CONTROL).set_metadata(Bytes::from_static(b"idle"));
    extend_lane(&store, &mut model, 27);
    (store, model)
}

fn list_log_files(disk: &MemoryDisk, suffix: &str) -> Vec<(String, Vec<u8>)> {
    let names = disk.list_files("wal").unwrap().into_iter().skip(1);
    let paths = names.filter(|name| name.ends_with(suffix)).map(|name| format!("wal/{name}"));
    paths.map(|path| (path.clone(), disk.open_file(&path).unwrap().read_all().unwrap())).collect()
}

/// Flips a bit in each copy of `pattern` in the log.
pub fn damage_record(disk: &MemoryDisk, pattern: &[u8]) {
    for (name, mut bytes) in list_log_files(disk, ".wal") {
        for offset in Vec::from_iter(memchr::memmem::find_iter(&bytes, pattern)) {
            bytes[offset] ^= 1;
            let file = disk.open_file(&name).unwrap();
            file.write_at(0, &bytes).and_then(|()| file.sync_data()).unwrap();
        }
    }
}

#[test]
fn scrub_repairs_the_log_from_memory() {
    for seed in list_seeds() {
        let disk = MemoryDisk::new(seed);
        let (store, mut model) = fill_log(&disk);
        for round in 0..3 {
            let files = list_log_files(&disk, ".wal");
            let mut used_files = files.iter().filter(|(_, bytes)| bytes[0] != 0).cycle();
            let name = &used_files.nth(seed as usize).unwrap().0;
            match (seed + round) % 4 {
                0 => disk.remove_file(name).unwrap(),
                1 => _ = disk.truncate_random_file(name),
                _ => _ = disk.flip_random_bit(name),
            }
            extend_lane(&store, &mut model, 5);
            (0..20).for_each(|_| store.run_maintenance().unwrap());
        }
        disk.simulate_power_loss();
        let store = open_store(&disk);
        model.assert_equal(&store.open_lane(LANE));
        assert_eq!(store.open_lane(LaneId::CONTROL).get_metadata().unwrap(), &b"idle"[..]);
    }
}

#[test]
fn scrub_replaces_the_active_file_of_an_idle_store() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let store = open_store(&disk);
    store.open_lane(LANE).append(model.build_block(1));
    store.sync().unwrap();
    damage_record(&disk, model.blocks[0].bytes());
    store.run_maintenance().unwrap();
    disk.simulate_power_loss();
    let store = open_store(&disk);
    assert!(!store.has_lost_records());
    model.assert_equal(&store.open_lane(LANE));
}

#[test]
fn damage_that_cannot_be_repaired_is_a_problem_of_health() {
    let disk = FaultyDisk::new(MemoryDisk::new(1));
    let (store, mut model) = (disk.open_store().unwrap(), LaneModel::new(LANE));
    extend_lane(&store, &mut model, 3);
    damage_record(&disk.inner, model.blocks[0].bytes());
    disk.fail_calls("remove", "wal/", Failure::BeforeEffect);
    assert!(store.run_maintenance().is_err());
    let problem = store.get_health().describe_problem().unwrap();
    assert!(problem.contains("write-ahead log file 1 is damaged"), "{problem}");
    disk.end_failures();
    store.run_maintenance().unwrap();
    assert_eq!(store.get_health().describe_problem(), None);
}

#[test]
fn start_keeps_the_records_after_a_damaged_one_that_is_sealed() {
    let disk = MemoryDisk::new(1);
    let (_, model) = fill_log(&disk);
    damage_record(&disk, model.blocks[3].bytes());
    for _ in 0..3 {
        let store = open_store(&disk);
        assert!(store.has_lost_records(), "nothing shows that the record was superseded");
        model.assert_equal(&store.open_lane(LANE));
        finish_maintenance(&store);
    }
}

/// An earlier release left such a file if the rename that recycles it failed.
#[test]
fn start_keeps_the_records_after_a_stale_file() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    (0..3).for_each(|_| log.append(model.build_block(1)));
    store.sync().unwrap();
    let (name, bytes) = list_log_files(&disk, ".wal").remove(0);
    log.truncate_after(0);
    model.truncate_after(0);
    // The replacements stay uncommitted, so they are logged again and never sealed.
    (0..3).for_each(|_| log.append(model.build_block(1)));
    extend_lane(&store, &mut LaneModel::new(LaneId(1)), 200);
    write_file(&disk, &name, &bytes);
    model.assert_equal(&open_store(&disk).open_lane(LANE));
}

#[test]
fn start_keeps_every_file_that_it_cannot_replay_and_remembers_the_loss() {
    let (original, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    for _ in 0..3 {
        let store = open_store(&original);
        for _ in 0..2 {
            store.open_lane(LANE).append(model.build_block(1));
            store.sync().unwrap();
        }
    }
    // The first record of each file, the newest included, and each header.
    let patterns = [0, 2, 4].map(|index| (model.blocks[index].bytes().to_vec(), index));
    let headers =
        list_log_files(&original, ".wal").into_iter().map(|(_, bytes)| bytes[..60].to_vec());
    for (pattern, height) in patterns.into_iter().chain(headers.zip([0, 2, 4])) {
        let disk = copy_disk(&original, 1);
        damage_record(&disk, &pattern);
        let later_files = list_log_files(&disk, ".wal").split_off(height / 2);
        for _ in 0..2 {
            let store = open_store(&disk);
            assert_eq!(store.open_lane(LANE).get_last_height(), height as u64);
            store.record_refill(LANE, [LANE, LaneId::CONTROL].into_iter());
            store.sync().unwrap();
            finish_maintenance(&store);
            assert!(store.has_lost_records());
        }
        let kept_files = list_log_files(&disk, ".damaged");
        assert!(kept_files.iter().map(|file| &file.1).eq(later_files.iter().map(|file| &file.1)));

        let store = open_store(&disk);
        store.record_refill(LANE, [LANE].into_iter());
        finish_maintenance(&store);
        assert!(!store.has_lost_records() && !open_store(&disk).has_lost_records());
    }
}

#[test]
fn start_drops_a_cut_whose_block_is_lost() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let store = open_store(&disk);
    store.open_lane(LANE).append(model.build_block(1));
    store.sync().unwrap();
    let head = LaneHead { lane: LANE, height: 1, root: model.certify(1).vote.root };
    let cut = Workload::new(LaneId::CUTS, 1).build_block(Term(1), 0, vec![Record::Head(head)]);
    store.open_lane(LaneId::CUTS).append(cut);
    store.sync().unwrap();
    damage_record(&disk, model.blocks[0].bytes());
    assert_eq!(open_store(&disk).open_lane(LaneId::CUTS).get_last_height(), 0);
}

#[test]
fn loss_of_the_oldest_file_or_of_both_manifests_is_remembered() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    (0..2).for_each(|_| extend_lane(&open_store(&disk), &mut model, 1));
    let copy = copy_disk(&disk, 1);
    copy.remove_file(&list_log_files(&copy, ".wal")[0].0).unwrap();
    assert!(open_store(&copy).has_lost_records());

    extend_lane(&open_store(&disk), &mut model, 100);
    disk.remove_file("manifests/0.manifest").unwrap();
    disk.remove_file("manifests/0.manifest-copy").unwrap();
    assert!(open_store(&disk).has_lost_records());
}

#[test]
fn damage_to_the_last_batch_is_remembered() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let store = open_store(&disk);
    for _ in 0..2 {
        store.open_lane(LANE).append(model.build_block(1));
        store.sync().unwrap();
    }
    drop(store);
    damage_record(&disk, model.blocks[1].bytes());
    let store = open_store(&disk);
    assert_eq!(store.open_lane(LANE).get_last_height(), 1);
    assert!(store.has_lost_records());
}
