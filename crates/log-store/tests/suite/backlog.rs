//! Blocks that arrive faster than they are sealed delay no commit, and take bounded memory.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use veract_log_store::{MemoryDisk, Store, StoreOptions};
use veract_protocol::{LaneId, Record, Term};

use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance};
use crate::workload::{NETWORK_ID, Workload};

const MIB: usize = 1 << 20;

#[test]
fn sync_never_seals_and_the_fullest_lane_is_told_before_the_store_is_full() {
    let options = StoreOptions { max_backlog_bytes: 64 << 10, ..StoreOptions::for_simulation() };
    let store = Store::open(Arc::new(MemoryDisk::new(1)), NETWORK_ID, options.clone()).unwrap();
    let (log, quiet_log) = (store.open_lane(LANE), store.open_lane(LaneId(1)));
    let (mut model, mut has_warned_early) = (LaneModel::new(LANE), false);
    while !store.is_full() {
        has_warned_early |= log.is_sealing_behind();
        assert!(!quiet_log.is_sealing_behind());
        assert!(store.get_statistics().unsealed_bytes <= options.max_backlog_bytes);
        log.append(model.build_block(30));
        log.set_committed_height(model.get_height());
        store.sync().unwrap();
        assert_eq!(store.get_statistics().segment_count, 0);
    }
    assert!(has_warned_early && store.needs_maintenance());
    let problem = store.get_health().describe_problem().unwrap();
    assert!(problem.contains("slower than the load"), "{problem}");
    finish_maintenance(&store);
    assert!(!store.is_full() && !log.is_sealing_behind());
    model.assert_equal(&log);
}

/// With 20 ms per fsync, 100 MB/s leave one fsync for 2 MB.
#[test]
fn sealing_needs_fewer_fsyncs_per_byte_when_it_is_behind() {
    let (disk, random) = (MemoryDisk::new(1), &mut StdRng::seed_from_u64(1));
    let options = StoreOptions { wal_file_bytes: MIB, ..StoreOptions::default() };
    let store = Store::open(Arc::new(disk.clone()), NETWORK_ID, options).unwrap();
    let (log, mut workload) = (store.open_lane(LANE), Workload::new(LANE, 1));
    let mut payload = vec![0; MIB];
    random.fill_bytes(&mut payload);
    for height in 1..=95 {
        log.append(workload.build_block(Term(1), 0, vec![Record::Blob(payload.clone().into())]));
        log.set_committed_height(height);
    }
    store.sync().unwrap();
    // Each step is a write and an fsync. Steps of 256 KiB would take 256 operations for one segment.
    disk.fail_after_operations(60);
    store.run_maintenance().unwrap();
    assert_eq!(store.get_statistics().segment_count, 1);
}

#[test]
fn only_a_leader_keeps_committed_blocks_decoded() {
    let store =
        Store::open(Arc::new(MemoryDisk::new(1)), NETWORK_ID, StoreOptions::default()).unwrap();
    let (log, mut model) = (store.open_lane(LANE), LaneModel::new(LANE));
    let list_cached_heights =
        || Vec::from_iter((1..=8).filter(|height| log.get_cached_block(*height).is_some()));
    (0..4).for_each(|_| log.append_as_follower(model.build_block(1)));
    log.set_committed_height(2);
    assert_eq!(list_cached_heights(), [3, 4]);
    (0..4).for_each(|_| log.append(model.build_block(1)));
    log.set_committed_height(7);
    assert_eq!(list_cached_heights(), [3, 4, 5, 6, 7, 8]);
    model.assert_equal(&log);
}

#[test]
fn many_lanes_are_sealed_before_any_has_a_full_segment() {
    let options = StoreOptions { max_backlog_bytes: 64 << 10, ..StoreOptions::for_simulation() };
    let store = Store::open(Arc::new(MemoryDisk::new(1)), NETWORK_ID, options).unwrap();
    let mut models = Vec::from_iter((0..40).map(|lane| LaneModel::new(LaneId(lane))));
    for _ in 0..8 {
        for model in &mut models {
            extend_lane(&store, model, 1);
            assert!(!store.is_full() && !store.open_lane(model.lane).is_sealing_behind());
        }
    }
    models.iter().for_each(|model| model.assert_equal(&store.open_lane(model.lane)));
}
