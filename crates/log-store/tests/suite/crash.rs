//! Seeded power losses and process kills at arbitrary disk operations.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veract_log_store::{MemoryDisk, Result, Store, StoreError, StoreOptions};
use veract_protocol::LaneId;

use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};
use crate::workload::NETWORK_ID;

/// Returns the seeds to run. `VERACT_STORE_SEEDS` raises their number.
pub fn list_seeds() -> impl Iterator<Item = u64> {
    let count = std::env::var("VERACT_STORE_SEEDS").map_or(40, |count| count.parse().unwrap());
    (0..count).inspect(|seed| println!("seed {seed}"))
}

/// Applies one random change to `model` and to the store.
fn change_lane(store: &Store, model: &mut LaneModel, random: &mut StdRng) {
    let log = store.open_lane(model.lane);
    let height = random.random_range(model.get_certified_height()..=model.get_height());
    match random.random_range(0..12) {
        0 => {
            model.truncate_after(height);
            log.truncate_after(height);
        }
        1 => log.set_metadata(model.metadata.insert(vec![random.random(); 40].into()).clone()),
        2..5 => log.set_certificate(model.certify(height)),
        _ => log.append(model.build_block(random.random_range(0..25))),
    }
}

/// Runs random calls until the disk fails. `states` holds every state since the last sync.
fn run_until_failure(
    store: &Store,
    states: &mut Vec<Vec<LaneModel>>,
    random: &mut StdRng,
) -> Result<()> {
    for _ in 0..150 {
        let mut models = states[states.len() - 1].clone();
        // Lane 2 is nearly idle, so it keeps old write-ahead log files in use.
        let lane_index = if random.random_ratio(1, 50) { 2 } else { random.random_range(0..4) / 3 };
        change_lane(store, &mut models[lane_index], random);
        states.push(models);
        if random.random_ratio(1, 4) {
            store.sync()?;
            states.drain(..states.len() - 1);
        }
        if random.random_ratio(1, 4) {
            store.run_maintenance()?;
        }
    }
    Ok(())
}

#[test]
fn recovery_returns_a_prefix_of_the_changes_that_includes_the_last_sync() {
    let (mut segment_count, mut lossy_crash_count) = (0, 0);
    for seed in list_seeds() {
        let (disk, random) = (MemoryDisk::new(seed), &mut StdRng::seed_from_u64(seed));
        let mut states = vec![Vec::from_iter((0..3).map(|lane| LaneModel::new(LaneId(lane))))];
        let mut store = open_store(&disk);
        for _ in 0..12 {
            disk.fail_after_operations(random.random_range(0..300));
            let has_failed = run_until_failure(&store, &mut states, random).is_err();
            if has_failed && random.random() {
                disk.simulate_power_loss();
            }
            // Recovery itself is interrupted too.
            disk.fail_after_operations(random.random_range(0..20));
            drop(Store::open(Arc::new(disk.clone()), NETWORK_ID, StoreOptions::for_simulation()));
            disk.fail_after_operations(u64::MAX);
            store = open_store(&disk);
            assert!(!store.has_lost_records(), "a crash is not damage");
            let is_recovered = |models: &Vec<LaneModel>| {
                models.iter().all(|model| model.matches_state(&store.open_lane(model.lane)))
            };
            let index = states.iter().rposition(is_recovered).expect("a state since the last sync");
            lossy_crash_count += usize::from(index + 1 < states.len());
            states = vec![states.swap_remove(index)];

            // What a restart has reported is durable, even if it had not been synced before.
            disk.simulate_power_loss();
            store = open_store(&disk);
            assert!(
                states[0].iter().all(|model| model.matches_state(&store.open_lane(model.lane)))
            );
        }
        states[0].iter().for_each(|model| model.assert_equal(&store.open_lane(model.lane)));
        segment_count += store.get_statistics().segment_count;
    }
    assert!(segment_count > 500 && lossy_crash_count > 100, "{segment_count}, {lossy_crash_count}");
}

#[test]
fn failed_fsync_poisons_the_store() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let store = open_store(&disk);
    store.open_lane(LANE).append(model.build_block(1));
    disk.set_sync_failure(true);
    assert!(matches!(store.sync(), Err(StoreError::Poisoned { .. })));
    disk.set_sync_failure(false);
    assert!(matches!(store.sync(), Err(StoreError::Poisoned { .. })));
    assert!(matches!(store.run_maintenance(), Err(StoreError::Poisoned { .. })));
}

#[test]
fn rolled_back_disk_recovers_its_old_state_and_refills() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let store = open_store(&disk);
    extend_lane(&store, &mut model, 30);
    let (snapshot, old_model) = (disk.take_snapshot(), model.clone());
    extend_lane(&store, &mut model, 60);
    disk.restore_snapshot(&snapshot);
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    old_model.assert_equal(&log);
    model.blocks[30..].iter().for_each(|block| log.append(block.clone()));
    log.set_certificate(model.certify(90));
    finish_maintenance(&store);
    model.assert_equal(&log);
}
