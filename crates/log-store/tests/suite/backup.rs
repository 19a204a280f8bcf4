//! Copies of a store that changes between any two reads of the copier.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veract_log_store::*;
use veract_protocol::{LaneId, NetworkId};

use crate::contract::build_objects;
use crate::crash::list_seeds;
use crate::log_damage::damage_record;
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};
use crate::workload::NETWORK_ID;

/// Appends one block to each lane in turn, so lane 0 is never behind and at most one ahead.
struct Writer {
    store: Arc<Store>,
    models: [LaneModel; 2],
    random: StdRng,
}

impl Writer {
    fn append_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            let index = (self.models[0].get_height() - self.models[1].get_height()) as usize;
            let model = &mut self.models[index];
            let log = self.store.open_lane(model.lane);
            log.append(model.build_block(self.random.random_range(0..30)));
            log.set_committed_height(model.get_height());
            self.store.sync().unwrap();
            finish_maintenance(&self.store);
        }
    }
}

/// Lets the writer run before some of the calls.
#[derive(Clone)]
struct BusyDisk(MemoryDisk, Arc<Mutex<Writer>>);

struct BusyFile(BusyDisk, Arc<dyn DiskFile>);

impl BusyDisk {
    fn run_writer(&self) {
        let mut writer = self.1.lock();
        if writer.random.random_ratio(1, 12) {
            let block_count = writer.random.random_range(1..12);
            writer.append_blocks(block_count);
        }
    }
}

impl Disk for BusyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.run_writer();
        Ok(Arc::new(BusyFile(self.clone(), self.0.open_file(name)?)))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.run_writer();
        self.0.list_files(directory)
    }

    fn create_file(&self, name: &str, _: Placement) -> io::Result<Arc<dyn DiskFile>> {
        panic!("the copier creates {name} in its source")
    }

    fn rename_file(&self, name: &str, _: &str) -> io::Result<()> {
        panic!("the copier renames {name} in its source")
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        panic!("the copier removes {name} from its source")
    }

    fn get_available_bytes(&self, placement: Placement) -> io::Result<u64> {
        self.0.get_available_bytes(placement)
    }

    fn check_volumes(&self) -> Vec<VolumeStatus> {
        self.0.check_volumes()
    }
}

impl DiskFile for BusyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (first_half, second_half) = buffer.split_at_mut(buffer.len() / 2);
        self.1.read_at(offset, first_half)?;
        self.0.run_writer();
        self.1.read_at(offset + first_half.len() as u64, second_half)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.1.get_length()
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        panic!("the copier writes to its source")
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        panic!("the copier truncates a file of its source")
    }
}

fn copy_disk(source: &(impl Disk + Clone + 'static), copy: &MemoryDisk) -> Result<CopySummary> {
    copy_store(Arc::new(source.clone()), Arc::new(copy.clone()), NETWORK_ID)
}

#[test]
fn copy_of_a_running_store_is_one_prefix_of_all_lanes() {
    let mut concurrent_block_count = 0;
    for seed in list_seeds() {
        let (disk, copy) = (MemoryDisk::new(seed), MemoryDisk::new(seed));
        let (store, models) = (open_store(&disk), [LANE, LaneId(1)].map(LaneModel::new));
        let mut writer = Writer { store, models, random: StdRng::seed_from_u64(seed) };
        writer.append_blocks(60);
        let source = BusyDisk(disk, Arc::new(writer.into()));
        let heights = Vec::from_iter(copy_disk(&source, &copy).unwrap().heights.into_values());
        assert!(
            heights[1] >= 30 && [heights[1], heights[1] + 1].contains(&heights[0]),
            "{heights:?}"
        );
        concurrent_block_count += heights[1] - 30;

        copy.simulate_power_loss();
        copy.remove_file(RESTORE_MARKER_NAME).unwrap();
        let store = open_store(&copy);
        finish_maintenance(&store);
        for (model, height) in source.1.lock().models.iter_mut().zip(heights) {
            model.truncate_after(height);
            model.assert_equal(&store.open_lane(model.lane));
        }
    }
    assert!(concurrent_block_count > 100);
}

#[test]
fn copy_keeps_objects_and_existing_segments_and_opens_only_without_its_marker() {
    let (disk, copy, mut model) = (MemoryDisk::new(1), MemoryDisk::new(1), LaneModel::new(LANE));
    let (store, (objects, hashes)) = (open_store(&disk), build_objects(100));
    extend_lane(&store, &mut model, 200);
    objects.chunks(10).for_each(|batch| store.put_objects(batch).unwrap());
    let full_bytes = copy_disk(&disk, &copy).unwrap().written_bytes;
    let open = Store::open(Arc::new(copy.clone()), NETWORK_ID, StoreOptions::for_simulation());
    assert_eq!(open.err(), Some(StoreError::Restored));

    copy.flip_random_bit("segments").unwrap();
    let reused_bytes = full_bytes - copy_disk(&disk, &copy).unwrap().written_bytes;
    assert!(reused_bytes > store.get_statistics().segment_bytes * 8 / 10);
    copy.remove_file(RESTORE_MARKER_NAME).unwrap();
    let store = open_store(&copy);
    model.assert_equal(&store.open_lane(LANE));
    assert!(store.get_objects(&hashes).unwrap().iter().flatten().eq(&objects));
}

#[test]
fn damaged_or_foreign_source_is_refused() {
    let (disk, copy) = (MemoryDisk::new(1), MemoryDisk::new(1));
    extend_lane(&open_store(&disk), &mut LaneModel::new(LANE), 50);
    let result = copy_store(Arc::new(disk.clone()), Arc::new(copy.clone()), NetworkId([8; 32]));
    assert!(matches!(result, Err(StoreError::WrongNetwork { .. })) && copy.get_used_bytes() == 0);
    let file_name = disk.flip_random_bit("segments").unwrap();
    assert_eq!(copy_disk(&disk, &copy), Err(StoreError::DamagedSource { file_name }));
}

#[test]
fn source_with_a_damaged_or_incomplete_log_is_refused() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    // Without maintenance, each start writes one file.
    for _ in 0..2 {
        let store = open_store(&disk);
        for _ in 0..3 {
            store.open_lane(LANE).append(model.build_block(1));
            store.sync().unwrap();
        }
    }
    let faults: [&dyn Fn(&MemoryDisk); 3] = [
        &|disk| damage_record(disk, model.blocks[3].bytes()),
        &|disk| damage_record(disk, model.blocks[0].bytes()),
        &|disk| disk.remove_file("wal/0000000000000001.wal").unwrap(),
    ];
    for inject_fault in faults {
        let source = crate::imitation::copy_disk(&disk, 1);
        assert_eq!(copy_disk(&source, &MemoryDisk::new(1)).unwrap().heights[&LANE], 6);
        inject_fault(&source);
        let result = copy_disk(&source, &MemoryDisk::new(1));
        assert!(matches!(result, Err(StoreError::DamagedSource { .. })), "{result:?}");
    }
}

#[test]
fn source_without_the_manifests_of_a_lane_is_refused() {
    let disk = MemoryDisk::new(1);
    extend_lane(&open_store(&disk), &mut LaneModel::new(LANE), 100);
    disk.remove_file("manifests/0.manifest").unwrap();
    disk.remove_file("manifests/0.manifest-copy").unwrap();
    let result = copy_disk(&disk, &MemoryDisk::new(1));
    assert!(matches!(result, Err(StoreError::DamagedSource { .. })), "{result:?}");
}

#[test]
fn existing_segment_that_starts_at_another_block_is_replaced() {
    let (copy, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    let sizes = [20, 10, 200].map(|entry_count| model.build_block(entry_count).bytes().len());
    // The second segment ends at block 3 on both disks, and starts at block 3 or at block 2.
    let lengths = [sizes[0] + sizes[1], sizes[0]].map(|segment_bytes| {
        let disk = MemoryDisk::new(1);
        let options = StoreOptions { segment_bytes, ..StoreOptions::for_simulation() };
        let store = Store::open(Arc::new(disk.clone()), NETWORK_ID, options).unwrap();
        let log = store.open_lane(LANE);
        model.blocks.iter().for_each(|block| log.append(block.clone()));
        log.set_certificate(model.certify(3));
        store.sync().unwrap();
        finish_maintenance(&store);
        assert_eq!(disk.list_files("lane-0/segments").unwrap().len(), 2);
        copy_disk(&disk, &copy).unwrap();
        disk.open_file("lane-0/segments/0000000001.segment").unwrap().get_length().unwrap()
    });
    assert!(lengths[0] < lengths[1], "{lengths:?}");
    copy.remove_file(RESTORE_MARKER_NAME).unwrap();
    model.assert_equal(&open_store(&copy).open_lane(LANE));
}

#[test]
fn copy_of_lanes_ends_at_any_sealed_or_unsealed_height() {
    let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
    extend_lane(&open_store(&disk), &mut model, 30);
    let image = StoreImage::open(Arc::new(disk), NETWORK_ID).unwrap();
    for height in (0..=30).rev() {
        let copy = MemoryDisk::new(1);
        copy_lanes(&[(&image, LANE, height)], &image, Arc::new(copy.clone())).unwrap();
        copy.simulate_power_loss();
        copy.remove_file(RESTORE_MARKER_NAME).unwrap();
        let (store, mut prefix) = (open_store(&copy), model.clone());
        prefix.certificate.take_if(|_| height < 30);
        prefix.truncate_after(height);
        finish_maintenance(&store);
        prefix.assert_equal(&store.open_lane(LANE));
        extend_lane(&store, &mut prefix, 10);
        prefix.assert_equal(&open_store(&copy).open_lane(LANE));
    }
}
