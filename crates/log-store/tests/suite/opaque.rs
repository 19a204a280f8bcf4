//! Lanes whose blocks are stored without decoding, and indexed later.

use std::sync::Arc;

use parking_lot::Mutex;
use veract_log_store::{
    Disk, LaneLog, MemoryDisk, Placement, RESTORE_MARKER_NAME, Store, StoreError, copy_store,
};
use veract_protocol::BlockSummary;

use crate::faulty_disk::{Failure, FaultyDisk};
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};
use crate::workload::NETWORK_ID;

const FIRST_SEGMENT_NAME: &str = "lane-0/segments/0000000000.segment";

/// Like [`extend_lane`], with opaque blocks.
fn extend_opaque_lane(store: &Store, model: &mut LaneModel, block_count: usize) {
    let log = store.open_lane(LANE);
    log.set_indexed(false);
    for index in 0..block_count {
        let block = model.build_block([5, 0, 1, 30, 2][index % 5]);
        log.append_opaque(&BlockSummary::new(&block), block.bytes().clone());
        log.set_certificate(model.certify(model.get_height()));
        store.sync().unwrap();
        finish_maintenance(store);
    }
}

/// `compare_reads` itself fails on a lookup that reports stored data as absent.
#[track_caller]
fn assert_only_lookups_fail(model: &LaneModel, log: &LaneLog) {
    let errors = model.compare_reads(log);
    assert!(model.matches_state(log) && !errors.is_empty() && !log.is_index_complete());
    assert!(errors.iter().all(|error| *error == StoreError::IndexRebuilding { lane: LANE }));
}

#[test]
fn opaque_blocks_are_never_reported_as_absent_and_can_be_indexed() {
    // Opaque blocks in the tail alone, in segments alone, and between indexed segments.
    for (indexed_count, opaque_count, later_count) in
        [(0, 1, 0), (20, 1, 0), (0, 40, 0), (20, 40, 20)]
    {
        let (store, mut model) = (open_store(&MemoryDisk::new(0)), LaneModel::new(LANE));
        let log = store.open_lane(LANE);
        extend_lane(&store, &mut model, indexed_count);
        let index_bytes = store.get_statistics().index_bytes;
        extend_opaque_lane(&store, &mut model, opaque_count);
        assert_eq!(store.get_statistics().index_bytes, index_bytes);
        extend_lane(&store, &mut model, later_count);
        assert_only_lookups_fail(&model, &log);
        log.set_indexed(true);
        finish_maintenance(&store);
        assert!(log.is_index_complete());
        model.assert_equal(&log);
        assert_eq!(store.get_damage_count(), 0, "indexing has counted as a repair");
    }
}

#[test]
fn truncation_of_the_only_opaque_block_restores_lookups() {
    let (store, mut model) = (open_store(&MemoryDisk::new(0)), LaneModel::new(LANE));
    let log = store.open_lane(LANE);
    extend_lane(&store, &mut model, 10);
    let block = model.build_block(3);
    log.append_opaque(&BlockSummary::new(&block), block.bytes().clone());
    assert_only_lookups_fail(&model, &log);
    model.truncate_after(10);
    log.truncate_after(10);
    model.assert_equal(&log);
}

#[test]
fn any_call_of_sealing_and_indexing_opaque_blocks_can_fail() {
    for failure in [Failure::BeforeEffect, Failure::AfterEffect] {
        for failed_index in 1_u64.. {
            let disk = FaultyDisk::new(MemoryDisk::new(failed_index));
            let (store, mut model) = (disk.open_store().unwrap(), LaneModel::new(LANE));
            extend_opaque_lane(&store, &mut model, 14);
            let (log, call_count) = (store.open_lane(LANE), Arc::new(Mutex::new(0)));
            let shared_count = call_count.clone();
            disk.set_rule(move |_, name| {
                *shared_count.lock() += u64::from(!name.starts_with("wal"));
                (*shared_count.lock() == failed_index && !name.starts_with("wal"))
                    .then_some(failure)
            });
            // The mode changes between a failed call and its retry.
            for is_indexed in [true, true, false, true, true] {
                log.set_indexed(is_indexed);
                _ = store.run_maintenance();
            }
            let has_failed = *call_count.lock() >= failed_index;
            disk.end_failures();
            model.compare_reads(&log);
            disk.inner.simulate_power_loss();
            let store = open_store(&disk.inner);
            finish_maintenance(&store);
            model.assert_equal(&store.open_lane(LANE));
            if !has_failed {
                assert!(failed_index > 20);
                break;
            }
        }
    }
}

/// A backup with a base keeps the base's segments, and copies the node's index.
#[test]
fn segment_without_postings_under_an_index_run_is_rewritten() {
    let disk = MemoryDisk::new(0);
    let (store, mut model) = (open_store(&disk), LaneModel::new(LANE));
    extend_opaque_lane(&store, &mut model, 20);
    let opaque_bytes = disk.open_file(FIRST_SEGMENT_NAME).unwrap().read_all().unwrap();
    store.open_lane(LANE).set_indexed(true);
    finish_maintenance(&store);
    drop(store);
    disk.remove_file(FIRST_SEGMENT_NAME).unwrap();
    let file = disk.create_file(FIRST_SEGMENT_NAME, Placement::Primary).unwrap();
    file.write_at(0, &opaque_bytes).unwrap();
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    assert!(!model.compare_reads(&log).is_empty());
    finish_maintenance(&store);
    model.assert_equal(&log);
}

#[test]
fn opaque_lane_may_delete_all_but_its_last_segment_without_a_snapshot() {
    let (store, mut model) = (open_store(&MemoryDisk::new(0)), LaneModel::new(LANE));
    extend_opaque_lane(&store, &mut model, 40);
    let log = store.open_lane(LANE);
    let height = *log.find_deletable_heights(1..=model.get_height()).unwrap().end();
    assert!(0 < height && height < log.get_sealed_height(), "deletable height {height}");
    log.set_indexed(true);
    assert_eq!(log.find_deletable_heights(1..=model.get_height()), None);
}

/// The node has written it while it validated the lane.
#[test]
fn snapshot_within_an_accepted_loss_prevents_no_outline() {
    let disk = MemoryDisk::new(0);
    let (store, mut model) = (open_store(&disk), LaneModel::new(LANE));
    extend_lane(&store, &mut model, 3);
    store.open_lane(LANE).write_snapshot(3, b"state").unwrap();
    extend_opaque_lane(&store, &mut model, 60);
    drop(store);
    disk.remove_file(FIRST_SEGMENT_NAME).unwrap();
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    log.set_indexed(false);
    log.accept_lost_segments();
    finish_maintenance(&store);
    assert_eq!(log.read_snapshot(), Ok(None));
    let outline = log.read_outline().unwrap().unwrap();
    assert_eq!((outline.get_height(), outline.has_snapshot()), (model.get_height(), false));
}

#[test]
fn backup_has_no_index_of_an_opaque_segment_that_it_keeps_from_its_base() {
    let (disk, backup) = (MemoryDisk::new(0), MemoryDisk::new(1));
    let (store, mut model) = (open_store(&disk), LaneModel::new(LANE));
    extend_opaque_lane(&store, &mut model, 40);
    let base_segment = disk.open_file(FIRST_SEGMENT_NAME).unwrap().read_all().unwrap();
    let file = backup.create_file(FIRST_SEGMENT_NAME, Placement::AnyVolume).unwrap();
    file.write_at(0, &base_segment).unwrap();
    store.open_lane(LANE).set_indexed(true);
    finish_maintenance(&store);
    assert!(store.open_lane(LANE).is_index_complete());

    copy_store(Arc::new(disk), Arc::new(backup.clone()), NETWORK_ID).unwrap();
    backup.remove_file(RESTORE_MARKER_NAME).unwrap();
    let restored = open_store(&backup);
    assert_only_lookups_fail(&model, &restored.open_lane(LANE));
    finish_maintenance(&restored);
    model.assert_equal(&restored.open_lane(LANE));
    assert_eq!(restored.get_damage_count(), 0);
}
