//! A lane with so many segments that its manifest has pages.

use std::sync::Arc;

use veract_log_store::*;

use crate::faulty_disk::{Failure, FaultyDisk};
use crate::imitation::copy_disk;
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};
use crate::workload::NETWORK_ID;

const FIRST_PAGE: &str = "lane-0/manifest-pages/00000000.page";

/// Returns a lane of `segment_count` segments with one block each.
fn build_lane(segment_count: u64) -> (MemoryDisk, LaneModel) {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let options = StoreOptions { segment_bytes: 1 << 10, ..StoreOptions::for_simulation() };
    let store = Store::open(Arc::new(disk.clone()), NETWORK_ID, options).unwrap();
    let log = store.open_lane(LANE);
    while store.get_statistics().segment_count < segment_count {
        log.append(model.build_block(8));
        log.set_certificate(model.certify(model.get_height()));
        store.sync().unwrap();
        finish_maintenance(&store);
    }
    (disk, model)
}

#[test]
fn long_manifest_is_not_rewritten_and_outlasts_a_damaged_page() {
    let (disk, model) = build_lane(520);
    assert!(disk.open_file("manifests/0.manifest").unwrap().get_length().unwrap() < 1_000);
    let backup = MemoryDisk::new(2);
    copy_store(Arc::new(disk.clone()), Arc::new(backup.clone()), NETWORK_ID).unwrap();
    model.assert_equal(
        &StoreImage::open(Arc::new(backup), NETWORK_ID).unwrap().store().open_lane(LANE),
    );

    // The scrub must repair one copy before the other is lost.
    for name in ["00000001.page", "00000001.page-copy"] {
        disk.remove_file(&format!("lane-0/manifest-pages/{name}")).unwrap();
        let store = open_store(&disk);
        assert_eq!(store.open_lane(LANE).get_last_height(), model.get_height(), "{name}");
        (0..200).for_each(|_| store.run_maintenance().unwrap());
        assert_eq!(store.get_damage_count(), 1, "{name}");
    }
    [FIRST_PAGE.to_owned(), format!("{FIRST_PAGE}-copy")]
        .iter()
        .for_each(|name| disk.remove_file(name).unwrap());
    assert!(open_store(&disk).has_lost_records());
}

#[test]
fn any_call_for_the_first_page_can_fail() {
    let (original, original_model) = build_lane(256);
    for failure in [Failure::BeforeEffect, Failure::AfterEffect] {
        for failed_index in 1..24 {
            let (disk, mut model) =
                (FaultyDisk::new(copy_disk(&original, failed_index)), original_model.clone());
            let (store, mut call_count) = (disk.open_store().unwrap(), 0);
            disk.set_rule(move |_, name| {
                call_count += u64::from(name.contains("manifest"));
                (name.contains("manifest") && call_count >= failed_index).then_some(failure)
            });
            let log = store.open_lane(LANE);
            (0..6).for_each(|_| log.append(model.build_block(30)));
            log.set_certificate(model.certify(model.get_height()));
            store.sync().unwrap();
            _ = store.run_maintenance();
            disk.inner.simulate_power_loss();

            let store = open_store(&disk.inner);
            extend_lane(&store, &mut model, 5);
            drop(store);
            let store = open_store(&disk.inner);
            let log = store.open_lane(LANE);
            assert!(
                disk.inner.open_file(FIRST_PAGE).is_ok() && !store.has_lost_records(),
                "call {failed_index}"
            );
            assert_eq!(
                (log.get_last_height(), log.count_lost_segments()),
                (model.get_height(), 0),
                "call {failed_index}"
            );
        }
    }
}
