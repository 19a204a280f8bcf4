//! Appends, syncs, reads and maintenance on separate threads.

use std::thread;

use veract_log_store::{LaneLog, MemoryDisk, Store};
use veract_protocol::{Entry, LaneId};

use crate::model::{LaneModel, open_store};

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
