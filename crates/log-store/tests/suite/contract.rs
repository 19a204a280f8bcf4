//! One suite that runs on the real disk and on the in-memory disk.

use std::io::ErrorKind;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veract_log_store::*;
use veract_protocol::{Bytes, Hash, LaneId, NetworkId, hash_object};

use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance};
use crate::workload::NETWORK_ID;

macro_rules! test_on_both_disks {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use super::*;

            #[test]
            fn in_memory() {
                $name(Arc::new(MemoryDisk::new(1)));
            }

            #[test]
            fn in_directory() {
                let root = tempfile::tempdir().unwrap();
                let [data_directory, volume] = ["data", "volume"].map(|name| root.path().join(name));
                $name(Arc::new(DirectoryDisk::open(&data_directory, &[volume]).unwrap()));
            }
        }
    )*};
}

test_on_both_disks!(
    files_follow_the_disk_contract,
    reads_match_the_model_across_sealing_and_restart,
    truncation_replaces_uncommitted_blocks,
    only_committed_blocks_are_sealed,
    heights_outside_the_log_are_refused,
    another_network_is_refused_without_changes,
    objects_are_deduplicated_and_survive_restart,
    snapshot_is_returned_only_for_stored_blocks,
    deleted_segment_is_repaired,
);

fn open_store(disk: &Arc<dyn Disk>) -> Arc<Store> {
    Store::open(disk.clone(), NETWORK_ID, StoreOptions::for_simulation()).unwrap()
}

/// Returns `count` distinct objects, each half compressible, and their hashes.
pub fn build_objects(count: usize) -> (Vec<Bytes>, Vec<Hash>) {
    let mut random = StdRng::seed_from_u64(1);
    let objects =
        (0..count).map(|_| Bytes::from([random.random::<[u8; 512]>(), [0; 512]].concat()));
    objects.map(|object| (object.clone(), hash_object(&object))).unzip()
}

fn files_follow_the_disk_contract(disk: Arc<dyn Disk>) {
    assert_eq!(disk.open_file("a/b").err().unwrap().kind(), ErrorKind::NotFound);
    assert!(disk.list_files("a").unwrap().is_empty());
    disk.create_file("a/b", Placement::Primary).unwrap().write_at(0, b"old").unwrap();
    disk.create_file("a/nested/c", Placement::Primary).unwrap();
    disk.create_file("a/new", Placement::AnyVolume).unwrap().write_at(2, b"xy").unwrap();
    disk.rename_file("a/new", "a/b").unwrap();
    assert_eq!(disk.list_files("a").unwrap(), ["b"]);
    let file = disk.open_file("a/b").unwrap();
    disk.remove_file("a/b").unwrap();
    disk.remove_file("a/b").unwrap();
    assert_eq!(file.read_all().unwrap(), b"\0\0xy");
    assert_eq!(file.read_range(3, 2).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

fn reads_match_the_model_across_sealing_and_restart(disk: Arc<dyn Disk>) {
    let mut models = [LANE, LaneId::CONTROL].map(LaneModel::new);
    for block_count in [0, 3, 40, 50, 0] {
        let store = open_store(&disk);
        for model in &mut models {
            let log = store.open_lane(model.lane);
            model.assert_equal(&log);
            model.term.0 += 1;
            log.set_metadata(model.metadata.insert(vec![model.term.0 as u8].into()).clone());
            extend_lane(&store, model, block_count);
            model.assert_equal(&log);
        }
        store.sync().unwrap();
    }
    let statistics = open_store(&disk).get_statistics();
    let entries = models.iter().flat_map(|model| &model.blocks).flat_map(|block| block.entries());
    assert_eq!(statistics.entry_count, entries.count() as u64);
    assert!(
        disk.list_files("lane-0/index").unwrap().contains(&"0000000000-0000000008.index".into())
    );
}

fn truncation_replaces_uncommitted_blocks(disk: Arc<dyn Disk>) {
    let (store, mut model) = (open_store(&disk), LaneModel::new(LANE));
    let log = store.open_lane(LANE);
    extend_lane(&store, &mut model, 20);
    for height in [25, 20, 27] {
        (0..10).for_each(|_| log.append(model.build_block(9)));
        model.assert_equal(&log);
        model.truncate_after(height);
        log.truncate_after(height);
        assert!(log.get_cached_block(height + 1).is_none());
        model.assert_equal(&log);
    }
    store.sync().unwrap();
    model.assert_equal(&open_store(&disk).open_lane(LANE));
}

fn only_committed_blocks_are_sealed(disk: Arc<dyn Disk>) {
    let (store, mut model) = (open_store(&disk), LaneModel::new(LANE));
    let log = store.open_lane(LANE);
    (0..10).for_each(|_| log.append(model.build_block(50)));
    let mut foreign_certificate = model.clone().certify(10);
    foreign_certificate.vote.root.0[0] ^= 1;
    log.set_certificate(foreign_certificate);
    finish_maintenance(&store);
    assert_eq!(store.get_statistics().segment_count, 0);
    log.set_committed_height(10);
    finish_maintenance(&store);
    assert_eq!(store.get_statistics().segment_count, 5);
    assert!(log.get_cached_block(10).is_some() && log.get_cached_block(1).is_none());
    model.assert_equal(&log);
}

fn heights_outside_the_log_are_refused(disk: Arc<dyn Disk>) {
    let store = open_store(&disk);
    extend_lane(&store, &mut LaneModel::new(LANE), 3);
    let log = store.open_lane(LANE);
    for height in [0, 4, u64::MAX] {
        let expected = StoreError::HeightOutOfRange { lane: LANE, height, last_height: 3 };
        assert_eq!(log.read_block(height).unwrap_err(), expected);
        assert_eq!(log.prove_blocks(1..=height, 3).unwrap_err(), expected);
        assert_eq!(log.prove_blocks(1..=1, height).unwrap_err(), expected);
        assert_eq!(log.get_root(height), if height == 0 { Ok(Hash::ZERO) } else { Err(expected) });
    }
}

fn another_network_is_refused_without_changes(disk: Arc<dyn Disk>) {
    let mut model = LaneModel::new(LANE);
    for block_count in [1, 20] {
        extend_lane(&open_store(&disk), &mut model, block_count);
        let result = Store::open(disk.clone(), NetworkId([8; 32]), StoreOptions::default());
        assert!(matches!(result, Err(StoreError::WrongNetwork { .. })));
        model.assert_equal(&open_store(&disk).open_lane(LANE));
    }
}

fn objects_are_deduplicated_and_survive_restart(disk: Arc<dyn Disk>) {
    let measure_packs = || -> u64 {
        let names = disk.list_files("objects/packs").unwrap().into_iter();
        let files = names.map(|name| disk.open_file(&format!("objects/packs/{name}")).unwrap());
        files.map(|file| file.get_length().unwrap()).sum()
    };
    let (store, (mut objects, mut hashes)) = (open_store(&disk), build_objects(500));
    objects.push(Bytes::new());
    hashes.push(hash_object(&[]));
    let put_all = || {
        objects.chunks(20).for_each(|batch| store.put_objects(&[batch, batch].concat()).unwrap())
    };
    std::thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(put_all))));
    finish_maintenance(&store);
    let stored_bytes = measure_packs();
    assert!(stored_bytes < 500 * 650, "{stored_bytes} bytes are stored");

    let store = open_store(&disk);
    store.put_objects(&objects).unwrap();
    assert_eq!(measure_packs(), stored_bytes);
    assert_eq!(store.get_objects(&hashes).unwrap(), Vec::from_iter(objects.into_iter().map(Some)));
    hashes[0].0[31] ^= 1;
    assert_eq!(store.get_objects(&hashes[..1]).unwrap(), [None]);
}

fn snapshot_is_returned_only_for_stored_blocks(disk: Arc<dyn Disk>) {
    let (log, mut model) = (open_store(&disk).open_lane(LANE), LaneModel::new(LANE));
    assert_eq!(log.read_snapshot(), Ok(None));
    log.append(model.build_block(1));
    log.write_snapshot(1, b"state").unwrap();
    let log = open_store(&disk).open_lane(LANE);
    assert_eq!(log.read_snapshot(), Ok(Some((1, Bytes::from_static(b"state")))));
    model.truncate_after(0);
    log.truncate_after(0);
    assert_eq!(log.read_snapshot(), Ok(None));
    log.append(model.build_block(1));
    assert_eq!(log.read_snapshot(), Ok(None));
}

fn deleted_segment_is_repaired(disk: Arc<dyn Disk>) {
    let mut model = LaneModel::new(LANE);
    extend_lane(&open_store(&disk), &mut model, 40);
    disk.remove_file("lane-0/segments/0000000001.segment").unwrap();
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    (0..3).for_each(|_| store.run_maintenance().unwrap());
    let [heights] = log.get_damaged_ranges().try_into().expect("the scrub finds one range");
    let expected = StoreError::Corrupt { lane: LANE, heights: heights.clone() };
    assert_eq!(log.read_block_bytes(*heights.start()), Err(expected));

    // The leaf hashes were lost with the file, so only the segment's root exposes a false block.
    let mut forged = model.clone();
    forged.truncate_after(heights.end() - 1);
    forged.build_block(3);
    let expected = StoreError::RepairMismatch { lane: LANE, heights: heights.clone() };
    assert_eq!(log.repair(&forged.blocks), Err(expected));
    assert_eq!(log.get_damaged_ranges(), [heights]);

    model.blocks.chunks(2).for_each(|blocks| log.repair(blocks).unwrap());
    assert_eq!(log.get_damaged_ranges(), []);
    model.assert_equal(&log);
}
