//! Appends, syncs, reads and maintenance on separate threads.

use std::{sync::Arc, thread};

use veract_log_store::{DirectoryDisk, Format, LaneLog, MemoryDisk, Store, StoreOptions};
use veract_protocol::{Entry, LaneId};

use crate::model::{LaneModel, open_store};
use crate::workload::NETWORK_ID;

#[test]
fn concurrent_writers_of_one_name_each_leave_a_whole_file() {
    const FORMAT: Format = Format { magic: *b"VRCT-TST", version: 1 };
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(DirectoryDisk::open(directory.path(), &[]).unwrap());
    let store = Store::open(disk, NETWORK_ID, StoreOptions::for_simulation()).unwrap();
    let write_values = || {
        let disk = store.get_archive_disk();
        for value in 0..20_u8 {
            disk.write_value("marker", FORMAT, value).unwrap();
            assert!(disk.read_value::<u8>("marker", FORMAT).unwrap().is_some());
        }
    };
    thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(write_values))));
}

#[test]
fn readers_see_complete_prefixes_while_lanes_are_written_and_sealed() {
    let disk = MemoryDisk::new(1);
    let store = &*open_store(&disk);
    let mut models = [0, 1, 2].map(|lane| LaneModel::new(LaneId(lane)));
    for model in &mut models {
        (0..1_000).for_each(|_| drop(model.build_block(8)));
    }
    thread::scope(|scope| {
        let writers = models.each_ref().map(|model| scope.spawn(|| write_lane(store, model)));
        let is_writing = || writers.iter().any(|writer| !writer.is_finished());
        thread::scope(|scope| {
            for model in &models {
                scope.spawn(|| {
                    while is_writing() {
                        store.run_maintenance().unwrap();
                    }
                });
                scope.spawn(|| {
                    while is_writing() {
                        check_prefix(&store.open_lane(model.lane), model);
                    }
                });
            }
        });
    });
    disk.simulate_power_loss();
    let store = open_store(&disk);
    models.iter().for_each(|model| model.assert_equal(&store.open_lane(model.lane)));
}

fn write_lane(store: &Store, model: &LaneModel) {
    let log = store.open_lane(model.lane);
    for block in &model.blocks {
        log.append(block.clone());
        store.sync().unwrap();
        log.set_committed_height(block.height());
        if block.height().is_multiple_of(10) {
            check_prefix(&log, model);
        }
    }
}

fn check_prefix(log: &LaneLog, model: &LaneModel) {
    let blocks = &model.blocks[..log.get_last_height() as usize];
    let Some(block) = blocks.get(blocks.len().saturating_sub(5)) else { return };
    let entry = block.entries().next().unwrap();
    assert_eq!(log.find_message(entry.message_id(), None), Ok(Some(block.height())));
    let expected: Vec<Entry> = (blocks.iter().flat_map(|block| block.entries()))
        .filter(|other| other.process() == entry.process())
        .map(|entry| Entry::clone(entry))
        .collect();
    let actual = log.read_entries(entry.process(), 1, u64::MAX, usize::MAX).unwrap();
    assert!(actual.starts_with(&expected));
    assert!(actual.iter().zip(1..).all(|(entry, slot)| entry.slot == slot));
}
