//! Export, restore and comparison of states.

use std::collections::BTreeMap;

use rand::prelude::*;
use veract_protocol::{Bytes, Hash, hash_object};
use veract_vm::{
    HostError, MemoryDifference, PatchBase, Process, RestoreError, StateRestore, restore_process,
};

use crate::harness::{SHARED_VM, TestProcess};
use crate::script::Command::*;
use crate::script::*;

type Objects = BTreeMap<Hash, Bytes>;

pub fn restore_from_objects(process: &Process) -> Process {
    let objects: Objects = process.export_objects(None).collect();
    restore_process(process.get_state_root(), |hash| objects.get(&hash)).unwrap()
}

/// Returns a process with two groups, a channel and a timer.
fn build_sample_process() -> TestProcess {
    let mut process = TestProcess::spawn_script();
    let send = Send { address: 16, length: 0, count: 2 };
    process.run_script(&[Grow(20), Store { address: 20 * PAGE, value: 1 }, send, SetTimer(9_999)]);
    process
}

#[test]
fn differences_rebuild_their_objects_as_chunks_appear_change_and_disappear() {
    let (mut process, mut random) = (TestProcess::spawn_script(), StdRng::seed_from_u64(1));
    process.run_script(&[Grow(20)]);
    let (mut base, mut objects, mut patch_count) = (PatchBase::default(), Objects::new(), 0);
    for _ in 0..50 {
        let build_store = |_| Store {
            address: 15 * PAGE + 1_024 * random.random_range(0..128),
            value: random.random_range(0..3),
        };
        process.run_script(&Vec::from_iter((0..20).map(build_store)));
        for object in process.process.iterate_objects(Some(&base.manifest)) {
            assert_eq!(object.count_bytes(), object.to_bytes().len());
            if let Some(difference) = base.build_difference(&object) {
                let rebuilt = difference.build_object(&objects[&difference.base], object.hash);
                assert_eq!(rebuilt, Some(object.to_bytes()));
                patch_count += 1;
            }
            objects.insert(object.hash, object.to_bytes());
        }
        base = PatchBase::new(&process.process, &base);
    }
    assert!(patch_count > 300, "only {patch_count} objects had a difference");
}

#[test]
fn checkpoint_of_256_mebibytes_exports_only_the_changed_leaves() {
    let mut process = TestProcess::spawn_large_script();
    process.run_script(&[Grow(4_096), Fill { address: PAGE, value: 1, length: 4_096 * PAGE }]);
    let mut objects: Objects = process.process.export_objects(None).collect();
    let manifest = process.process.get_manifest();
    assert_eq!(process.process.export_objects(Some(&manifest)).count(), 1);

    process.run_script(&[
        Store { address: 100 << 20, value: 2 },
        Store { address: 200 << 20, value: 3 },
    ]);
    let changes: Vec<_> = process.process.export_objects(Some(&manifest)).collect();
    // The two stores and the payload each change a leaf and its group.
    assert_eq!(changes.len(), 7);
    let state_root = changes[6].0;
    assert_eq!(state_root, process.process.get_state_root());
    objects.extend(changes);
    let mut restored = restore_process(state_root, |hash| objects.get(&hash)).unwrap();
    assert!(SHARED_VM.diff_states(&restored, &process.process).unwrap().is_empty());

    // Loading the restored copy exceeds a budget that is enough for the resident original.
    let entry = process.build_script_entry(&[]);
    assert_eq!(
        SHARED_VM.apply_with_budget(&mut restored, &entry, 1_000_000),
        Err(HostError::BudgetExceeded)
    );
    assert!(SHARED_VM.apply_with_budget(&mut process.process, &entry, 1_000_000).is_ok());
}

#[test]
fn restore_takes_three_rounds_and_ignores_damaged_objects() {
    let mut process = build_sample_process();
    let objects: Objects = process.process.export_objects(None).collect();
    let mut restore = StateRestore::new(process.process.get_state_root());
    for expected_count in [1, 2, 2] {
        let hashes = restore.list_missing_hashes();
        assert_eq!(hashes.len(), expected_count);
        for hash in hashes {
            assert_eq!(restore.insert_object(&objects[&hash][1..]), Ok(false));
            assert_eq!(restore.insert_object(&objects[&hash]), Ok(true));
            assert_eq!(restore.insert_object(&objects[&hash]), Ok(false));
        }
    }
    assert!(restore.is_complete());
    process.process = restore.finish().unwrap();
    let applied = process.send_payload(encode_script(&[Send { address: 16, length: 0, count: 1 }]));
    assert_eq!(applied.deliveries[0].1.sequence, 3);
}

#[test]
fn restore_names_a_missing_object() {
    let process = build_sample_process().process;
    let objects: Objects = process.export_objects(None).collect();
    for missing in objects.keys() {
        let result = restore_process(process.get_state_root(), |hash| {
            objects.get(&hash).filter(|_| hash != *missing)
        });
        assert_eq!(result.unwrap_err(), RestoreError::MissingObject(*missing));
    }
    assert_eq!(
        StateRestore::new(Hash::ZERO).finish().unwrap_err(),
        RestoreError::MissingObject(Hash::ZERO)
    );
}

#[test]
fn malformed_groups_and_leaves_are_refused() {
    let process = build_sample_process().process;
    let mut objects: Objects = process.export_objects(None).collect();
    let root = objects[&process.get_state_root()].clone();
    let mut insert_object = |parts: &[&[u8]]| {
        let bytes = parts.concat();
        objects.entry(hash_object(&bytes)).insert_entry(bytes.into()).key().0
    };
    let valid_leaf = insert_object(&[b"L\x01\0", &[1; 1_024]]);
    let invalid_groups = [
        (1u64, insert_object(&[b"L\0\0"])),
        (1, insert_object(&[b"L\x03\0", &[1; 1_024]])),
        (1, insert_object(&[b"G\x01\0", &[1; 1_024]])),
        (3, valid_leaf),
        // The memory has 21 pages, so the second group has 20 leaves.
        (1 << 20, valid_leaf),
    ];
    let state_roots = invalid_groups.map(|(mask, leaf)| {
        let group = insert_object(&[b"G", &mask.to_le_bytes(), &leaf]);
        Hash(insert_object(&[&root[..root.len() - 32], &group]))
    });
    for state_root in state_roots {
        let result = restore_process(state_root, |hash| objects.get(&hash));
        assert!(matches!(result, Err(RestoreError::MalformedObject { .. })), "{result:?}");
    }
}

#[test]
fn altered_root_object_is_refused_or_restores_to_exactly_that_root() {
    let mut process = build_sample_process();
    let mut objects: Objects = process.process.export_objects(None).collect();
    let root = objects[&process.process.get_state_root()].clone();
    let mut random = StdRng::seed_from_u64(1);
    let (mut malformed_count, mut inconsistent_count) = (0, 0);
    for _ in 0..5_000 {
        let mut altered = root.to_vec();
        let start = random.random_range(0..root.len());
        let end = root.len().min(start + random.random_range(1..=8));
        altered[start..end].fill(*[0, 1, 0x7f, 0xff].choose(&mut random).unwrap());
        let state_root = hash_object(&altered);
        objects.insert(state_root, altered.into());
        let Ok(restored) = restore_process(state_root, |hash| objects.get(&hash)) else {
            malformed_count += 1;
            continue;
        };
        assert_eq!(restored.get_state_root(), state_root);
        if restored.slot() < u64::MAX {
            process.process = restored;
            let entry =
                process.build_script_entry(&[Grow(1), Send { address: 16, length: 0, count: 1 }]);
            inconsistent_count +=
                usize::from(SHARED_VM.apply(&mut process.process, &entry).is_err());
        }
    }
    assert!(malformed_count > 0 && inconsistent_count > 0);
}

#[test]
fn diff_reports_fields_and_memory_ranges() {
    let mut process = TestProcess::spawn_script();
    let before = process.process.fork();
    process.run_script(&[Fill { address: IMAGE_ADDRESS, value: b'x', length: 6 }, Grow(1)]);
    let diff = SHARED_VM.diff_states(&before, &process.process).unwrap();
    let names: Vec<_> = diff.fields.iter().map(|field| field.name).collect();
    assert_eq!(
        names,
        ["slot", "log_hash", "timestamp", "fuel_since_checkpoint", "page_count", "globals"]
    );
    let address = IMAGE_ADDRESS as usize;
    assert_eq!(
        diff.memory.last(),
        Some(&MemoryDifference { address, left: b"module".into(), right: b"xxxxxx".into() })
    );

    let memory = SHARED_VM.export_memory(&process.process).unwrap();
    assert_eq!((memory.len(), &memory[address..][..12]), (2 << 16, &b"xxxxxx image"[..]));
}

#[test]
fn state_with_a_timer_of_a_slot_that_its_log_lacks_is_refused() {
    let mut process = TestProcess::spawn_script();
    process.send_payload(encode_timer_script(2_000, &[]));
    let (timer, slot) = (process.process.timer().unwrap(), process.process.slot());
    let mut objects: Objects = process.process.export_objects(None).collect();
    let (root, encoded) =
        (objects[&process.process.get_state_root()].to_vec(), veract_protocol::encode(&timer));
    let offset = root.windows(encoded.len()).position(|window| window == encoded).unwrap();
    for (source_slot, is_valid) in [(0, false), (1, true), (slot, true), (slot + 1, false)] {
        let mut altered = root.clone();
        let timer = veract_protocol::encode(&veract_protocol::Timer { source_slot, ..timer });
        altered[offset..][..timer.len()].copy_from_slice(&timer);
        let state_root = hash_object(&altered);
        objects.insert(state_root, altered.into());
        let restored = restore_process(state_root, |hash| objects.get(&hash));
        assert_eq!(restored.is_ok(), is_valid, "source slot {source_slot}");
    }
}
