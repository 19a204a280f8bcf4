//! A failed call loses nothing, whether or not it took effect.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use veract_log_store::{Disk, MemoryDisk, ObjectSet, Store, StoreError};
use veract_protocol::{Bytes, Hash, Height, LaneId};

use crate::contract::build_objects;
use crate::faulty_disk::{Failure, FaultyDisk};
use crate::imitation::copy_disk;
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};

const FAILURES: [Failure; 2] = [Failure::BeforeEffect, Failure::AfterEffect];
const QUIET_LANE: LaneId = LaneId(1);
const STEP_COUNT: usize = 18;

/// A disk whose log is about to reach its limit, and the blocks and objects that follow.
struct Scenario {
    disk: MemoryDisk,
    models: [LaneModel; 2],
    objects: Vec<Bytes>,
    hashes: Vec<Hash>,
}

/// What a store has acknowledged.
#[derive(Default)]
struct Acknowledged {
    heights: [Height; 2],
    hashes: Vec<Hash>,
}

impl Scenario {
    fn new() -> Self {
        let (disk, mut models) = (MemoryDisk::new(1), [LANE, QUIET_LANE].map(LaneModel::new));
        let (store, (objects, hashes)) = (open_store(&disk), build_objects(4 * STEP_COUNT));
        extend_lane(&store, &mut models[1], 3);
        extend_lane(&store, &mut models[0], 55);
        for _ in 0..STEP_COUNT {
            models[0].build_block(20);
            models[1].build_block(1);
        }
        Self { disk, models, objects, hashes }
    }

    /// Appends, seals, recycles, puts, collects and restarts, as a node does: it retries a failed
    /// start, and restarts without a power loss after a failed commit. Ends once `is_finished`.
    fn run_steps(&self, disk: &FaultyDisk, is_finished: impl Fn() -> bool) -> Acknowledged {
        let (mut acknowledged, mut running_store) = (Acknowledged::default(), None);
        for step in (0..STEP_COUNT).take_while(|_| !is_finished()) {
            let store = running_store.take().filter(|_| step % 12 > 0);
            let store =
                store.unwrap_or_else(|| disk.open_store().or_else(|_| disk.open_store()).unwrap());
            let logs = self.models.each_ref().map(|model| store.open_lane(model.lane));
            for (index, (log, model)) in logs.iter().zip(&self.models).enumerate() {
                assert!(log.get_last_height() >= acknowledged.heights[index]);
                log.append(model.blocks[log.get_last_height() as usize].clone());
                log.set_committed_height(log.get_last_height());
            }
            if store.sync().is_err() {
                continue;
            }
            acknowledged.heights = logs.map(|log| log.get_last_height());
            if store.put_objects(&self.objects[4 * step..][..4]).is_ok() {
                acknowledged.hashes.push(self.hashes[4 * step]);
            }
            if step == 11 {
                let mut needed = ObjectSet::default();
                self.hashes.iter().step_by(4).for_each(|hash| needed.insert(hash));
                (0..4).for_each(|_| store.start_object_period());
                _ = store.retain_objects(&needed);
            }
            _ = store.run_maintenance();
            running_store = Some(store);
        }
        acknowledged
    }

    fn assert_recovered(&self, disk: &MemoryDisk, acknowledged: &Acknowledged) {
        let store = open_store(disk);
        finish_maintenance(&store);
        assert!(!store.has_lost_records() && store.get_statistics().damaged_segment_count == 0);
        for (model, min_height) in self.models.iter().zip(acknowledged.heights) {
            let log = store.open_lane(model.lane);
            assert!(log.get_last_height() >= min_height);
            for block in &model.blocks[..log.get_last_height() as usize] {
                assert_eq!(log.read_block_bytes(block.height()).as_ref(), Ok(block.bytes()));
                if let Some(entry) = block.entries().last() {
                    let locations = log.find_slots(&[(entry.process(), entry.message_id())]);
                    assert_eq!(locations, Ok(vec![Some((block.height(), entry.slot))]));
                }
            }
        }
        assert!(store.get_objects(&acknowledged.hashes).unwrap().iter().all(Option::is_some));
    }
}

/// Fails each call of the scenario in turn. The store then runs for some more calls or to the end,
/// is killed, starts again, and loses power.
fn fail_each_call(failure: Failure) {
    let (scenario, mut failed_calls) = (Scenario::new(), BTreeSet::new());
    for failed_index in 0_u64.. {
        let disk = FaultyDisk::new(copy_disk(&scenario.disk, failed_index));
        let calls = Arc::new(Mutex::new((0, None)));
        let shared_calls = calls.clone();
        disk.set_rule(move |operation, name| {
            let (call_count, failed_call) = &mut *shared_calls.lock();
            *call_count += 1;
            (*call_count == failed_index + 1).then(|| {
                *failed_call = Some(format!("{operation} {}", name.replace(char::is_numeric, "")));
                println!("call {failed_index} fails: {operation} {name}");
                failure
            })
        });
        let last_index = failed_index + [1, 50, 100_000][failed_index as usize % 3];
        let acknowledged = scenario.run_steps(&disk, || calls.lock().0 >= last_index);
        let Some(failed_call) = calls.lock().1.take() else { break };
        failed_calls.insert(failed_call);
        if failed_index % 2 == 0 {
            open_store(&disk.inner).sync().unwrap();
        }
        disk.inner.simulate_power_loss();
        scenario.assert_recovered(&disk.inner, &acknowledged);
    }
    for call in [
        "read wal/.wal",
        "sync wal/.wal",
        "rename wal/.wal",
        "remove wal/.wal",
        "read manifests/.manifest",
        "rename manifests/.manifest-copy.tmp",
        "rename lane-/segments/.segment.tmp",
        "remove lane-/index/-.index",
        "read objects/packs/.pack",
        "remove objects/packs/.pack",
    ] {
        assert!(failed_calls.contains(call), "{call} is not in {failed_calls:?}");
    }
}

#[test]
fn any_call_can_fail_without_effect() {
    fail_each_call(Failure::BeforeEffect);
}

#[test]
fn any_call_can_fail_after_its_effect() {
    fail_each_call(Failure::AfterEffect);
}

#[test]
fn unreadable_log_or_manifest_stops_the_start_and_changes_nothing() {
    for name_filter in ["wal/0000000000000001", "wal/0000000000000002", ".manifest"] {
        let (disk, mut model) = (FaultyDisk::new(MemoryDisk::new(1)), LaneModel::new(LANE));
        let store = disk.open_store().unwrap();
        store.open_lane(QUIET_LANE).set_metadata(Bytes::new());
        extend_lane(&store, &mut model, 20);
        let names = disk.list_files("wal").unwrap();
        disk.fail_calls("read", name_filter, Failure::BeforeEffect);
        let error = disk.open_store().err().unwrap().to_string();
        assert!(error.contains(name_filter), "{error}");
        assert_eq!(disk.list_files("wal").unwrap(), names);
        model.assert_equal(&open_store(&disk.inner).open_lane(LANE));
    }
}

#[test]
fn failed_recycling_leaves_no_gap_in_the_log() {
    for failure in FAILURES {
        let (disk, mut model) = (FaultyDisk::new(MemoryDisk::new(1)), LaneModel::new(LANE));
        let store = disk.open_store().unwrap();
        let mut failures = Some(failure);
        disk.set_rule(move |operation, name| {
            failures.take_if(|_| operation == "rename" && name.ends_with(".wal"))
        });
        extend_lane(&store, &mut model, 100);
        let store = open_store(&disk.inner);
        assert!(!store.has_lost_records());
        model.assert_equal(&store.open_lane(LANE));
    }
}

#[test]
fn pages_of_a_failed_fsync_are_not_recovered_from_the_cache() {
    // After a restart the failed write is the first of its file, and includes the header.
    for is_first_write in [false, true] {
        let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
        let mut store = open_store(&disk);
        extend_lane(&store, &mut model, 3);
        if is_first_write {
            store = open_store(&disk);
        }
        store.open_lane(LANE).append(model.build_block(1));
        disk.set_sync_failure(true);
        assert!(store.sync().is_err());
        disk.set_sync_failure(false);

        let store = open_store(&disk);
        assert_eq!(store.open_lane(LANE).get_last_height(), 3);
        model.truncate_after(3);
        extend_lane(&store, &mut model, 2);
        disk.simulate_power_loss();
        model.assert_equal(&open_store(&disk).open_lane(LANE));
    }
}

#[test]
fn objects_that_follow_a_failed_fsync_survive_a_power_loss() {
    let (disk, (objects, hashes)) = (MemoryDisk::new(1), build_objects(6));
    let store = open_store(&disk);
    store.put_objects(&objects[..2]).unwrap();
    disk.set_sync_failure(true);
    assert!(store.put_objects(&objects[2..4]).is_err());
    disk.set_sync_failure(false);
    open_store(&disk).put_objects(&objects).unwrap();
    disk.simulate_power_loss();
    assert!(open_store(&disk).get_objects(&hashes).unwrap().iter().flatten().eq(&objects));
}

/// Appends a block, and returns the result of the maintenance that follows.
fn append_block(
    store: &Store,
    model: &mut LaneModel,
    entry_count: usize,
) -> Result<(), StoreError> {
    let log = store.open_lane(model.lane);
    log.append(model.build_block(entry_count));
    log.set_certificate(model.certify(model.get_height()));
    store.sync().unwrap();
    store.run_maintenance()
}

#[test]
fn retry_of_a_seal_keeps_the_segment_that_a_manifest_names() {
    let disk = FaultyDisk::new(MemoryDisk::new(1));
    let (store, mut models) = (disk.open_store().unwrap(), [LANE, QUIET_LANE].map(LaneModel::new));
    append_block(&store, &mut models[1], 15).unwrap();
    // The quiet lane seals less than a segment, once the log is at its limit.
    disk.fail_calls("rename", "manifests/1.manifest", Failure::AfterEffect);
    while append_block(&store, &mut models[0], 20).is_ok() {}
    disk.fail_calls("rename", "manifests/1.manifest", Failure::BeforeEffect);
    assert!(append_block(&store, &mut models[1], 5).is_err());

    let restarted_store = open_store(&copy_disk(&disk.inner, 1));
    models.iter().for_each(|model| model.assert_equal(&restarted_store.open_lane(model.lane)));
    disk.end_failures();
    finish_maintenance(&store);
    models.iter().for_each(|model| model.assert_equal(&store.open_lane(model.lane)));
}

#[test]
fn start_completes_the_manifest_copies_of_an_interrupted_seal() {
    let (disk, mut model) = (FaultyDisk::new(MemoryDisk::new(1)), LaneModel::new(LANE));
    disk.fail_calls("rename", "manifest-copy", Failure::BeforeEffect);
    let store = disk.open_store().unwrap();
    while append_block(&store, &mut model, 20).is_ok() {}
    drop(open_store(&disk.inner));
    let [first, second] = ["manifests/0.manifest", "manifests/0.manifest-copy"]
        .map(|name| disk.open_file(name).unwrap().read_all().unwrap());
    assert_eq!(first, second);
}

#[test]
fn failed_creations_of_log_files_leave_at_most_one_file() {
    let (disk, mut model) = (FaultyDisk::new(MemoryDisk::new(1)), LaneModel::new(LANE));
    let store = disk.open_store().unwrap();
    let file_count = disk.list_files("wal").unwrap().len();
    disk.fail_calls("rename", "wal/", Failure::AfterEffect);
    (0..20).for_each(|_| assert!(append_block(&store, &mut model, 2).is_err()));
    assert_eq!(disk.list_files("wal").unwrap().len(), file_count + 1);
}

#[test]
fn pack_on_a_failed_volume_prevents_no_start_and_is_kept() {
    for operation in ["sync", "read", "open"] {
        let (disk, (objects, hashes)) = (FaultyDisk::new(MemoryDisk::new(1)), build_objects(8));
        disk.open_store().unwrap().put_objects(&objects[..4]).unwrap();
        disk.fail_calls(operation, "0000000000.pack", Failure::BeforeEffect);
        let store = disk.open_store().unwrap();
        store.put_objects(&objects[4..]).unwrap();
        disk.end_failures();
        finish_maintenance(&store);
        assert!(store.get_objects(&hashes).unwrap().iter().flatten().eq(&objects), "{operation}");
    }
}

#[test]
fn unreadable_segment_is_repaired_although_other_maintenance_fails() {
    let (disk, mut model) = (FaultyDisk::new(MemoryDisk::new(1)), LaneModel::new(LANE));
    let store = disk.open_store().unwrap();
    extend_lane(&store, &mut model, 30);
    disk.set_rule(|operation, name| {
        let is_failing =
            operation == "create" || (operation == "read" && name.ends_with("1.segment"));
        is_failing.then_some(Failure::BeforeEffect)
    });
    assert!(append_block(&store, &mut model, 100).is_err());
    (0..20).for_each(|_| assert!(store.run_maintenance().is_err()));
    let log = store.open_lane(LANE);
    assert_eq!(log.count_lost_segments(), 1);
    disk.end_failures();
    log.repair(&model.blocks).unwrap();
    assert_eq!(log.get_damaged_ranges(), []);
}

/// The second fsync, which the later puts share, fails once. Each of them then repeats its own write.
#[test]
fn puts_that_wait_for_an_fsync_share_the_next_one() {
    for has_failure in [false, true] {
        let (disk, (objects, hashes)) = (FaultyDisk::new(MemoryDisk::new(1)), build_objects(9));
        let store = disk.open_store().unwrap();
        store.put_objects(&objects[..1]).unwrap();
        let (sync_sender, sync_receiver) = mpsc::channel();
        let mut sync_count = 0;
        disk.set_rule(move |operation, name| {
            (operation == "sync" && name.ends_with(".pack")).then_some(())?;
            sync_count += 1;
            sync_sender.send(()).unwrap();
            std::thread::sleep(Duration::from_millis(if sync_count == 1 { 500 } else { 0 }));
            (has_failure && sync_count == 2).then_some(Failure::BeforeEffect)
        });
        let results = std::thread::scope(|scope| {
            let start_put = |index: usize| {
                let (store, objects) = (&store, &objects);
                scope.spawn(move || store.put_objects(&objects[index..=index]))
            };
            let first = start_put(1);
            sync_receiver.recv().unwrap();
            let puts = Vec::from_iter([first].into_iter().chain((2..9).map(start_put)));
            Vec::from_iter(puts.into_iter().map(|put| put.join().unwrap()))
        });
        assert!(has_failure || sync_receiver.try_iter().count() <= 3);
        assert_eq!(
            results.iter().filter(|result| result.is_err()).count(),
            usize::from(has_failure)
        );
        for (result, object) in results.iter().zip(store.get_objects(&hashes[1..]).unwrap()) {
            assert_eq!(result.is_ok(), object.is_some());
        }
    }
}

#[test]
fn put_does_not_wait_behind_one_that_hangs() {
    let (disk, (objects, _)) = (FaultyDisk::new(MemoryDisk::new(1)), build_objects(2));
    let store = disk.open_store().unwrap();
    let ((hang_sender, hang_receiver), (resume_sender, resume_receiver)) =
        (mpsc::channel(), mpsc::channel::<()>());
    disk.set_rule(move |_, _| {
        _ = hang_sender.send(());
        _ = resume_receiver.recv_timeout(Duration::from_secs(10));
        None
    });
    std::thread::scope(|scope| {
        let hung_put = scope.spawn(|| store.put_objects(&objects[..1]));
        hang_receiver.recv().unwrap();
        disk.is_stalled.store(true, Ordering::Relaxed);
        let (sender, receiver) = mpsc::channel();
        let (store, objects) = (&store, &objects);
        scope.spawn(move || sender.send(store.put_objects(&objects[1..])));
        let result = receiver.recv_timeout(Duration::from_secs(10));
        drop(resume_sender);
        assert!(matches!(result, Ok(Err(StoreError::Io { .. }))), "{result:?}");
        assert_eq!(hung_put.join().unwrap(), Ok(()));
    });
}
