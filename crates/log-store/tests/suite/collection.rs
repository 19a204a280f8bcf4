//! Freeing objects.

use std::sync::atomic::{AtomicBool, Ordering};

use veract_log_store::{Disk, MemoryDisk, ObjectSet, Store};
use veract_protocol::{Bytes, Hash, ObjectDifference, ObjectPatch, PatchPiece, hash_object};

use crate::contract::build_objects;
use crate::model::{finish_maintenance, open_store};

fn end_protection(store: &Store) {
    (0..4).for_each(|_| store.start_object_period());
}

/// Returns a store with 600 objects, those objects, their hashes, and the set of every fifth.
fn fill_store(disk: &MemoryDisk) -> (std::sync::Arc<Store>, Vec<Bytes>, Vec<Hash>, ObjectSet) {
    let (store, (objects, hashes), mut needed) =
        (open_store(disk), build_objects(600), ObjectSet::default());
    objects.chunks(10).for_each(|batch| store.put_objects(batch).unwrap());
    finish_maintenance(&store);
    hashes.iter().step_by(5).for_each(|hash| needed.insert(hash));
    (store, objects, hashes, needed)
}

fn assert_present(store: &Store, hashes: impl Iterator<Item = Hash>) {
    assert!(store.get_objects(&Vec::from_iter(hashes)).unwrap().iter().all(Option::is_some));
}

#[test]
fn unneeded_objects_are_freed_unless_they_were_put_recently() {
    let disk = MemoryDisk::new(1);
    let (store, objects, hashes, needed) = fill_store(&disk);
    let mut scanned_hashes = Vec::new();
    store.scan_objects(|hash, _| scanned_hashes.push(hash)).unwrap();
    assert_eq!(scanned_hashes, hashes);
    let (used_bytes, stored_bytes) = (disk.get_used_bytes(), store.get_statistics().object_bytes);
    assert_eq!(store.retain_objects(&needed).unwrap().freed_bytes, 0, "no period has ended");

    end_protection(&store);
    store.put_objects(&objects[1..3]).unwrap();
    (0..3).for_each(|_| store.start_object_period());
    let freed_bytes = store.retain_objects(&needed).unwrap().freed_bytes;
    assert!(freed_bytes > stored_bytes * 7 / 10 && disk.get_used_bytes() < used_bytes / 2);
    assert!(store.get_statistics().object_bytes < stored_bytes * 3 / 10);
    assert_eq!(store.get_objects(&hashes[3..4]).unwrap(), [None]);
    assert_present(&store, hashes[1..3].iter().copied());

    store.put_objects(&objects).unwrap();
    assert_present(&open_store(&disk), hashes.into_iter());
}

#[test]
fn patch_stores_its_object_and_protects_an_existing_copy_like_a_put() {
    let disk = MemoryDisk::new(1);
    let (store, objects, hashes, needed) = fill_store(&disk);
    end_protection(&store);
    let hash = hash_object(&[&objects[2][..1], b"new"].concat());
    let pieces =
        vec![PatchPiece::Copied { offset: 0, length: 1 }, PatchPiece::Literal("new".into())];
    let build_patch = |hash, base: Option<Hash>| ObjectPatch {
        hash,
        difference: base.map(|base| ObjectDifference { base, pieces: pieces.clone() }),
    };
    let patches = [
        build_patch(hash, None),
        build_patch(hash, Some(Hash::ZERO)),
        build_patch(Hash::ZERO, Some(hashes[2])),
        build_patch(hash, Some(hashes[2])),
        build_patch(hashes[1], None),
    ];
    assert_eq!(store.patch_objects(&patches).unwrap(), [false, false, false, true, true]);
    store.retain_objects(&needed).unwrap();
    assert_eq!(store.get_objects(&hashes[3..4]).unwrap(), [None]);
    assert_present(&open_store(&disk), [hash, hashes[1]].into_iter());
}

#[test]
fn needed_objects_survive_a_power_loss_at_any_step_of_a_collection() {
    let original = MemoryDisk::new(0);
    let (_, _, hashes, needed) = fill_store(&original);
    for operation_count in 0.. {
        let disk = MemoryDisk::new(operation_count);
        disk.restore_snapshot(&original.take_snapshot());
        let store = open_store(&disk);
        end_protection(&store);
        disk.fail_after_operations(operation_count);
        let result = store.retain_objects(&needed);
        disk.simulate_power_loss();
        let store = open_store(&disk);
        finish_maintenance(&store);
        assert_present(&store, hashes.iter().copied().step_by(5));
        if result.is_ok() {
            return assert!(operation_count > 50);
        }
    }
}

#[test]
fn objects_that_are_read_or_put_during_a_collection_stay_readable() {
    for seed in 0..20 {
        let (store, objects, hashes, needed) = fill_store(&MemoryDisk::new(seed));
        end_protection(&store);
        let is_finished = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                objects
                    .iter()
                    .step_by(7)
                    .try_for_each(|object| store.put_objects(std::slice::from_ref(object)))
            });
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    assert_present(&store, hashes.iter().copied().step_by(5));
                }
            });
            let result = store.retain_objects(&needed);
            is_finished.store(true, Ordering::Relaxed);
            result.unwrap();
        });
        assert_present(&store, hashes.iter().copied().step_by(7));
    }
}

#[test]
fn nothing_is_freed_after_a_read_that_an_incomplete_index_answered() {
    let disk = MemoryDisk::new(1);
    let (_, _, hashes, needed) = fill_store(&disk);
    for name in disk.list_files("objects/index").unwrap() {
        disk.remove_file(&format!("objects/index/{name}")).unwrap();
    }
    let store = open_store(&disk);
    end_protection(&store);
    assert_eq!(store.get_objects(&hashes[..1]).unwrap(), [None]);
    finish_maintenance(&store);
    assert!(store.retain_objects(&ObjectSet::default()).is_err());
    assert_present(&store, hashes.into_iter());
    assert!(store.retain_objects(&needed).unwrap().freed_bytes > 0);
}

#[test]
fn one_damaged_byte_costs_at_most_one_object() {
    // The envelope, and the length, checksum, hash and data of the first record.
    for (offset, is_restarted) in
        (0..120).step_by(4).flat_map(|offset| [(offset, false), (offset, true)])
    {
        let disk = MemoryDisk::new(1);
        let (mut store, _, hashes, needed) = fill_store(&disk);
        let pack = disk.open_file("objects/packs/0000000000.pack").unwrap();
        pack.write_at(offset, &[pack.read_range(offset, 1).unwrap()[0] ^ 1]).unwrap();
        pack.sync_data().unwrap();
        if is_restarted {
            for name in disk.list_files("objects/index").unwrap() {
                disk.remove_file(&format!("objects/index/{name}")).unwrap();
            }
            store = open_store(&disk);
            finish_maintenance(&store);
        }
        assert_present(&store, hashes[1..].iter().copied());
        end_protection(&store);
        store.retain_objects(&needed).unwrap();
        assert!(disk.open_file("objects/packs/0000000000.pack").is_err());
        assert_present(&store, hashes.iter().copied().step_by(5).skip(1));
    }
}
