//! Reads of deleted segments, from an archive whose files have other boundaries.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_log_store::*;
use veract_protocol::{Hash, HashedBlock, Height, LaneId, Slot, Term, decode, encode, hash_object};

use crate::crash::list_seeds;
use crate::faulty_disk::{Failure, FaultyDisk};
use crate::imitation::copy_disk;
use crate::model::{LANE, LaneModel, extend_lane, finish_maintenance, open_store};
use crate::workload::NETWORK_ID;

struct MemoryFile {
    file: ArchiveFile,
    bytes: Vec<u8>,
    request_count: AtomicUsize,
    is_resident: Arc<AtomicBool>,
    /// The bytes that lack fragments.
    lost_range: Mutex<Range<u64>>,
}

impl ArchivedBytes for MemoryFile {
    fn file(&self) -> ArchiveFile {
        self.file
    }

    fn id(&self) -> Hash {
        hash_object(&self.file.root.0)
    }

    fn length(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn request_range(&self, _: Range<u64>) -> bool {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        self.is_resident.load(Ordering::Relaxed)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.is_resident.load(Ordering::Relaxed).then_some(()).ok_or(ErrorKind::WouldBlock)?;
        let lost_range = self.lost_range.lock().clone();
        if offset < lost_range.end && lost_range.start < offset + buffer.len() as u64 {
            return Err(
                IoErrorClass::MissingFragments.create_error(ErrorKind::Other, "lost".to_owned())
            );
        }
        io::Read::read_exact(&mut &self.bytes[offset as usize..], buffer)
    }
}

struct MemoryArchive(Vec<Arc<MemoryFile>>);

impl ArchiveReader for MemoryArchive {
    fn find_file(&self, _: LaneId, height: Height) -> Result<Option<Arc<dyn ArchivedBytes>>> {
        Ok(self.0.iter().find(|file| file.file.last_height >= height).map(|file| file.clone() as _))
    }
}

/// A lane with a snapshot at its end, and an archive of most of it.
struct Scenario {
    disk: MemoryDisk,
    model: LaneModel,
    archive: Arc<MemoryArchive>,
    archived_height: Height,
    is_resident: Arc<AtomicBool>,
}

impl Scenario {
    fn new(file_bytes: usize) -> Self {
        let (disk, mut model) = (MemoryDisk::new(1), LaneModel::new(LANE));
        let store = open_store(&disk);
        extend_lane(&store, &mut model, 120);
        let (log, is_resident) = (store.open_lane(LANE), Arc::new(AtomicBool::new(true)));
        log.write_snapshot(model.get_height(), b"state").unwrap();
        let (mut files, mut archived_height) = (Vec::new(), 0);
        while let Some(file) = log.find_archive_file(archived_height + 1, file_bytes).unwrap() {
            let bytes = log.build_archive_file(&file).unwrap();
            files.push(Arc::new(MemoryFile {
                file,
                bytes,
                request_count: 0.into(),
                is_resident: is_resident.clone(),
                lost_range: Mutex::new(0..0),
            }));
            archived_height = file.last_height;
        }
        Self { disk, model, archive: MemoryArchive(files).into(), archived_height, is_resident }
    }

    fn attach_archive(&self, store: &Store) -> LaneLog {
        store.set_archive_reader(Arc::<MemoryArchive>::downgrade(&self.archive));
        let log = store.open_lane(LANE);
        _ = log.read_snapshot();
        log
    }

    fn delete_segments(&self) -> (Arc<Store>, LaneLog) {
        let store = open_store(&self.disk);
        let log = self.attach_archive(&store);
        for height in [self.archived_height / 2, self.archived_height] {
            assert!(log.delete_segments(1..=height).unwrap() > 2);
        }
        (store, log)
    }
}

fn count_segment_files(disk: &MemoryDisk) -> usize {
    disk.list_files("lane-0/segments").unwrap().len()
}

#[test]
fn every_read_of_deleted_segments_equals_the_model() {
    for file_bytes in [9 << 10, 50 << 10] {
        let scenario = Scenario::new(file_bytes);
        let file_count = count_segment_files(&scenario.disk);
        let (_store, log) = scenario.delete_segments();
        assert!(count_segment_files(&scenario.disk) < file_count / 3);
        scenario.model.assert_equal(&log);

        // A start opens no deleted segment, and the archive supplies a lost index.
        for directory in ["lane-0/index", "lane-0/upper-nodes"] {
            for name in scenario.disk.list_files(directory).unwrap() {
                scenario.disk.remove_file(&format!("{directory}/{name}")).unwrap();
            }
        }
        let store = open_store(&scenario.disk);
        let log = scenario.attach_archive(&store);
        finish_maintenance(&store);
        scenario.model.assert_equal(&log);
        assert_eq!((log.count_lost_segments(), store.get_damage_count()), (0, 0));
    }
}

#[test]
fn absent_bytes_fail_a_read_and_never_answer_that_a_slot_is_absent() {
    let scenario = Scenario::new(30 << 10);
    drop(scenario.delete_segments());
    scenario.is_resident.store(false, Ordering::Relaxed);
    let store = open_store(&scenario.disk);
    let log = scenario.attach_archive(&store);
    let errors = scenario.model.compare_reads(&log);
    assert!(
        !errors.is_empty() && errors.iter().all(|error| *error == StoreError::Fetching),
        "{errors:?}"
    );
    assert!(log.count_archive_misses() > 0 && log.get_damaged_ranges().is_empty());

    // What a start, a vote and the check of a premise need is on the disk.
    let (deleted_height, height) = (log.get_deleted_height(), log.get_last_height());
    log.prove_blocks(deleted_height + 1..=deleted_height + 1, height).unwrap();
    for block in &scenario.model.blocks[deleted_height as usize - 64..] {
        assert_eq!(log.read_block_hash(block.height()), Ok(block.hash()));
    }
}

#[test]
fn deletion_closes_the_segments_that_reads_have_opened() {
    let scenario = Scenario::new(9 << 10);
    let store = open_store(&scenario.disk);
    let log = scenario.attach_archive(&store);
    scenario.model.assert_equal(&log);
    let handle_count = scenario.disk.count_handles();
    let deleted_count = log.delete_segments(1..=scenario.archived_height).unwrap() as usize;
    assert!(deleted_count > 4);
    let closed_count = handle_count.saturating_sub(scenario.disk.count_handles());
    assert!(closed_count >= deleted_count, "{closed_count} of {deleted_count} segments are closed");
}

/// Concurrent reads would otherwise evict each other's chunks, however small their pages become.
#[test]
fn smallest_read_prefetches_no_entry() {
    let scenario = Scenario::new(50 << 10);
    let (_store, log) = scenario.delete_segments();
    let process =
        scenario.model.blocks.iter().find_map(|block| Some(block.entries().next()?.process()));
    let count_requests = |max_bytes| {
        log.read_entries(process.unwrap(), 1, u64::MAX, max_bytes).unwrap();
        scenario.archive.0[0].request_count.swap(0, Ordering::Relaxed)
    };
    assert!(count_requests(usize::MAX) > 1);
    assert_eq!(count_requests(1), 1, "only the postings");
}

#[test]
fn blocks_after_the_snapshot_are_not_deleted() {
    let scenario = Scenario::new(30 << 10);
    let store = open_store(&scenario.disk);
    let log = scenario.attach_archive(&store);
    log.write_snapshot(40, b"state").unwrap();
    log.delete_segments(1..=scenario.archived_height).unwrap();
    assert!((20..=40).contains(&log.get_deleted_height()));
}

/// A start that has lost the write-ahead log cannot use the snapshot, and has no catalog of the archive.
#[test]
fn last_sealed_block_is_readable_without_the_archive() {
    let scenario = Scenario::new(30 << 10);
    let store = open_store(&scenario.disk);
    let log = scenario.attach_archive(&store);
    let sealed_height = log.get_sealed_height();
    while log.delete_segments(1..=sealed_height).unwrap() > 0 {}
    assert_eq!(count_segment_files(&scenario.disk), 1);

    let log = open_store(&scenario.disk).open_lane(LANE);
    assert_eq!(log.read_block(sealed_height).unwrap().height(), sealed_height);
}

#[test]
fn any_call_of_a_deletion_can_fail() {
    let scenario = Scenario::new(30 << 10);
    for failure in [Failure::BeforeEffect, Failure::AfterEffect] {
        for failed_index in 1_u64.. {
            let disk = FaultyDisk::new(copy_disk(&scenario.disk, failed_index));
            let store = disk.open_store().unwrap();
            let (log, call_count) = (scenario.attach_archive(&store), Arc::new(Mutex::new(0)));
            let shared_count = call_count.clone();
            disk.set_rule(move |_, _| {
                *shared_count.lock() += 1;
                (*shared_count.lock() == failed_index).then_some(failure)
            });
            _ = log.delete_segments(1..=25);
            if *call_count.lock() < failed_index {
                assert!(failed_index > 20);
                break;
            }
            disk.inner.simulate_power_loss();
            let store = open_store(&disk.inner);
            let log = scenario.attach_archive(&store);
            assert_eq!(log.count_lost_segments(), 0, "call {failed_index}");
            for block in &scenario.model.blocks[..30] {
                assert_eq!(log.read_block_bytes(block.height()).as_ref(), Ok(block.bytes()));
            }
            log.delete_segments(1..=25).unwrap();
            assert!(
                disk.open_file("lane-0/segments/0000000000.segment").is_err(),
                "call {failed_index}"
            );
        }
    }
}

#[test]
fn backup_has_the_deleted_segments_or_fails() {
    let (scenario, backup) = (Scenario::new(30 << 10), MemoryDisk::new(2));
    let file_count = count_segment_files(&scenario.disk);
    drop(scenario.delete_segments());
    let copy_from = |model: &LaneModel| {
        let mut fetch_blocks = |_, heights: std::ops::RangeInclusive<Height>| {
            let bytes =
                heights.take(3).map(|height| model.blocks[height as usize - 1].bytes().clone());
            Ok(HashedBlock::decode_all(bytes.collect()).unwrap())
        };
        let (source, destination) = (Arc::new(scenario.disk.clone()), Arc::new(backup.clone()));
        copy_store_with_optional_lanes(source, destination, NETWORK_ID, &[], &mut fetch_blocks)
    };
    let mut fork = LaneModel::new(LANE);
    fork.term = Term(2);
    (0..120).for_each(|_| drop(fork.build_block(1)));
    assert!(matches!(copy_from(&fork), Err(StoreError::UnfetchedSegment { .. })));
    copy_from(&scenario.model).unwrap();
    assert_eq!(count_segment_files(&backup), file_count);
    backup.remove_file(RESTORE_MARKER_NAME).unwrap();
    scenario.model.assert_equal(&open_store(&backup).open_lane(LANE));
}

#[test]
fn image_detects_a_later_deletion() {
    let scenario = Scenario::new(9 << 10);
    let open_image = || StoreImage::open(Arc::new(scenario.disk.clone()), NETWORK_ID).unwrap();
    let image = open_image();
    assert_eq!(image.has_later_deletion(), Ok(false));
    scenario.delete_segments();
    assert_eq!(
        [image, open_image()].map(|image| image.has_later_deletion()),
        [Ok(true), Ok(false)]
    );
}

#[test]
fn deleted_segments_that_were_given_up_are_accepted_losses_until_their_repair() {
    let scenario = Scenario::new(9 << 10);
    let (store, log) = scenario.delete_segments();
    let (deleted_height, last_height) = (log.get_deleted_height(), log.get_last_height());
    let files = Vec::from_iter(scenario.archive.0.iter().map(|file| file.file));
    let lose_bytes = |range: Range<u64>| {
        scenario.archive.0.iter().for_each(|file| *file.lost_range.lock() = range.clone());
    };
    lose_bytes(0..u64::MAX);
    log.give_up_deleted_segments(&mut ArchiveLoss::new(&files, None)).unwrap();
    lose_bytes(0..0);
    assert_eq!(log.get_deleted_height(), 0);
    let ranges = log.list_lost_ranges();
    assert_eq!([*ranges[0].start(), *ranges.last().unwrap().end()], [1, deleted_height]);
    drop((store, log));
    scenario.disk.simulate_power_loss();

    let store = open_store(&scenario.disk);
    let log = scenario.attach_archive(&store);
    assert_eq!((log.list_lost_ranges(), log.count_lost_segments()), (ranges, 0));
    assert_eq!(log.read_outline().unwrap().unwrap().get_height(), last_height);
    while !log.get_damaged_ranges().is_empty() {
        log.repair_from_archive(0).unwrap();
    }
    scenario.model.assert_equal(&log);
}

#[test]
fn lost_file_takes_no_other_block_from_the_log_its_backup_or_its_outline() {
    for (file_bytes, index) in [(9 << 10, 0), (9 << 10, 3), (9 << 10, 6), (30 << 10, 1)] {
        let scenario = Scenario::new(file_bytes);
        let deleted_heights = scenario.delete_segments().1.get_deleted_heights();
        *scenario.archive.0[index].lost_range.lock() = 0..u64::MAX;
        let lost_file = scenario.archive.0[index].file;
        let lost_heights = lost_file.first_height..=lost_file.last_height;
        assert_eq!(deleted_heights.gaps(&lost_heights).next(), None);
        let assert_loss = |log: &LaneLog| {
            let damaged = HeightSet::from_iter(log.get_damaged_ranges());
            assert_eq!(damaged, HeightSet::from_iter([lost_heights.clone()]));
            for file in scenario.archive.0.iter().map(|file| file.file) {
                assert_eq!(log.is_file_given_up(&file), file == lost_file);
            }
            for block in &scenario.model.blocks {
                if !lost_heights.contains(&block.height()) {
                    assert_eq!(log.read_block_bytes(block.height()).as_ref(), Ok(block.bytes()));
                }
            }
        };

        let store = open_store(&scenario.disk);
        let log = scenario.attach_archive(&store);
        let loss = &mut ArchiveLoss::new(&[lost_file], None);
        scenario.is_resident.store(false, Ordering::Relaxed);
        let result = log.give_up_deleted_segments(loss);
        assert_eq!((result, log.list_lost_ranges()), (Err(StoreError::Fetching), vec![]));
        scenario.is_resident.store(true, Ordering::Relaxed);
        log.give_up_deleted_segments(loss).unwrap();
        assert_loss(&log);
        assert!(log.list_lost_ranges().iter().all(|heights| {
            *heights.start() <= lost_file.last_height && lost_file.first_height <= *heights.end()
        }));
        drop((store, log));
        scenario.disk.simulate_power_loss();
        let store = open_store(&scenario.disk);
        let log = scenario.attach_archive(&store);
        assert_loss(&log);
        for height in 1..=scenario.model.get_height() {
            if !log.is_block_lost(height) {
                let proof = log.prove_blocks(height..=height, scenario.model.get_height());
                assert_eq!(proof, Ok(scenario.model.prove_block(height)));
            }
        }

        let backup = MemoryDisk::new(2);
        let mut fetch_blocks = |_, heights: std::ops::RangeInclusive<Height>| {
            let read_block = |height| HashedBlock::decode(log.read_block_bytes(height).unwrap());
            Ok(heights.map(|height| read_block(height).unwrap()).collect())
        };
        let (source, destination) = (Arc::new(scenario.disk.clone()), Arc::new(backup.clone()));
        copy_store_with_optional_lanes(source, destination, NETWORK_ID, &[], &mut fetch_blocks)
            .unwrap();
        backup.remove_file(RESTORE_MARKER_NAME).unwrap();
        assert_loss(&open_store(&backup).open_lane(LANE));

        let (disk, outline) = (MemoryDisk::new(3), log.read_outline().unwrap().unwrap());
        open_store(&disk).open_lane(LANE).install_outline(outline).unwrap();
        disk.simulate_power_loss();
        let store = open_store(&disk);
        let follower = store.open_lane(LANE);
        // Its gate waits only for these.
        while let Some(heights) = follower.find_unaccepted_damage() {
            let blocks = heights.map(|height| scenario.model.blocks[height as usize - 1].clone());
            follower.repair(Vec::from_iter(blocks)).unwrap();
        }
        assert_loss(&follower);
    }
}

#[test]
fn blocks_of_a_lost_file_that_were_readable_stay_readable_and_provable() {
    let scenario = Scenario::new(30 << 10);
    let (_store, log) = scenario.delete_segments();
    let file = &scenario.archive.0[1];
    *file.lost_range.lock() = file.length() / 3..file.length() / 3 + 1;
    let heights = file.file.first_height..=file.file.last_height;
    let (readable, lost): (Vec<_>, Vec<_>) =
        heights.partition(|height| log.read_block_bytes(*height).is_ok());
    assert!(!lost.is_empty() && readable.last() > lost.last() && readable[0] < lost[0]);
    log.give_up_deleted_segments(&mut ArchiveLoss::new(&[file.file], None)).unwrap();
    scenario.disk.simulate_power_loss();

    let store = open_store(&scenario.disk);
    let log = scenario.attach_archive(&store);
    finish_maintenance(&store);
    assert_eq!(Vec::from_iter(log.get_damaged_ranges().into_iter().flatten()), lost);
    for height in readable {
        let block = &scenario.model.blocks[height as usize - 1];
        assert_eq!(log.read_block_bytes(height).as_ref(), Ok(block.bytes()));
        let proof = log.prove_blocks(height..=height, scenario.model.get_height());
        assert_eq!(proof, Ok(scenario.model.prove_block(height)));
    }
}

#[test]
fn segments_are_deleted_in_any_order_and_only_within_the_given_heights() {
    for seed in list_seeds().take(8) {
        let (scenario, random) = (Scenario::new(9 << 10), &mut StdRng::seed_from_u64(seed));
        let (file_count, mut allowed) = (count_segment_files(&scenario.disk), HeightSet::new());
        let mut deleted_count = 0;
        for _ in 0..6 {
            let first_height = random.random_range(1..=scenario.archived_height);
            let heights = first_height..=(first_height + 25).min(scenario.archived_height);
            allowed.insert(heights.clone());
            let store = open_store(&scenario.disk);
            let log = scenario.attach_archive(&store);
            deleted_count += log.delete_segments(heights).unwrap() as usize;
            scenario.model.assert_equal(&log);
            scenario.disk.simulate_power_loss();

            let store = open_store(&scenario.disk);
            let (log, deleted) = (scenario.attach_archive(&store), log.get_deleted_heights());
            assert_eq!(log.get_deleted_heights(), deleted);
            assert!(deleted.iter().all(|heights| allowed.gaps(heights).next().is_none()));
            assert_eq!(count_segment_files(&scenario.disk), file_count - deleted_count);
            (0..20).for_each(|_| store.run_maintenance().unwrap());
            assert_eq!(log.get_damaged_ranges(), []);
            scenario.model.assert_equal(&log);
        }
        assert!(deleted_count > 2);
    }
}

#[test]
fn deletion_and_backup_pass_an_accepted_loss_and_keep_its_neighbors() {
    let (scenario, backup) = (Scenario::new(30 << 10), MemoryDisk::new(2));
    scenario.disk.remove_file("lane-0/segments/0000000002.segment").unwrap();
    let store = open_store(&scenario.disk);
    let log = scenario.attach_archive(&store);
    log.accept_lost_segments();
    finish_maintenance(&store);
    let lost = log.list_lost_ranges().remove(0);
    let assert_other_blocks = |log: &LaneLog| {
        for block in scenario.model.blocks.iter().filter(|block| !lost.contains(&block.height())) {
            let height = block.height();
            assert_eq!(log.read_block_bytes(height).as_ref(), Ok(block.bytes()));
            let proof = log.prove_blocks(height..=height, scenario.model.get_height());
            assert_eq!(proof, Ok(scenario.model.prove_block(height)));
            for entry in block.entries() {
                let entries =
                    log.read_entries(entry.process(), entry.slot, Slot::MAX, 4 << 10).unwrap();
                assert_eq!(entries[0], veract_protocol::Entry::clone(entry));
                assert!(entries.iter().zip(entry.slot..).all(|(entry, slot)| entry.slot == slot));
            }
        }
        assert!(log.read_block(*lost.start()).is_err_and(|error| log.is_accepted_loss(&error)));
    };
    let file = log.find_archive_file(*lost.start() - 1, 30 << 10).unwrap().unwrap();
    assert_eq!(file.first_height, lost.end() + 1);
    assert!(log.build_archive_file(&file).is_ok() && !log.depends_on_accepted_loss(&file));

    // The segment after the loss begins before these heights.
    while log.delete_segments(lost.end() + 2..=scenario.archived_height).unwrap() > 0 {}
    assert_eq!(log.delete_segments(1..=*lost.end()), Ok(2));
    let deleted = log.get_deleted_heights();
    assert!(
        deleted.len() == 2 && !deleted.overlaps(&(*lost.start()..=lost.end() + 1)),
        "{deleted:?}"
    );
    // A drain reads the kept segment.
    assert!(log.verify_segment(1).unwrap() < *lost.start());
    let restarted = open_store(&copy_disk(&scenario.disk, 3));
    for log in [log, scenario.attach_archive(&restarted)] {
        assert_eq!((log.list_lost_ranges(), log.count_lost_segments()), (vec![lost.clone()], 0));
        assert_other_blocks(&log);
    }

    let mut fetch_blocks = |_, heights: std::ops::RangeInclusive<Height>| {
        let bytes =
            heights.map(|height| scenario.model.blocks[height as usize - 1].bytes().clone());
        Ok(HashedBlock::decode_all(bytes.collect()).unwrap())
    };
    let (source, destination) = (Arc::new(scenario.disk.clone()), Arc::new(backup.clone()));
    copy_store_with_optional_lanes(source, destination, NETWORK_ID, &[], &mut fetch_blocks)
        .unwrap();
    backup.remove_file(RESTORE_MARKER_NAME).unwrap();
    assert_other_blocks(&open_store(&backup).open_lane(LANE));
}

/// Returns the base that skips the archived blocks, after the source has deleted half of them.
fn read_base(scenario: &Scenario, skipped_blocks: SkippedBlocks) -> Vec<u8> {
    let store = open_store(&scenario.disk);
    let (log, height) = (scenario.attach_archive(&store), scenario.archived_height + 1);
    log.delete_segments(1..=scenario.archived_height / 2).unwrap();
    encode(&log.read_base(height..=height, skipped_blocks).unwrap())
}

fn append_later_blocks(store: &Store, model: &LaneModel) {
    let log = store.open_lane(LANE);
    let later_blocks = &model.blocks[log.get_last_height() as usize..];
    later_blocks.iter().for_each(|block| log.append(block.clone()));
    log.set_certificate(model.certificate.clone().unwrap());
    store.sync().unwrap();
}

#[test]
fn log_with_a_base_has_its_roots_and_last_hashes_and_reads_the_rest_from_the_archive() {
    let (scenario, disk) = (Scenario::new(30 << 10), MemoryDisk::new(2));
    let (store, height) = (open_store(&disk), scenario.archived_height);
    let base = decode(&read_base(&scenario, SkippedBlocks::Archived)).unwrap();
    store.open_lane(LANE).install_base(base).unwrap();
    append_later_blocks(&store, &scenario.model);
    for store in [store, open_store(&copy_disk(&disk, 3))] {
        let log = store.open_lane(LANE);
        assert!(scenario.model.matches_state(&log) && log.count_lost_segments() == 0);
        for block in &scenario.model.blocks[(height - store.get_kept_hash_count()) as usize..] {
            assert_eq!(log.read_block_hash(block.height()), Ok(block.hash()));
        }
        scenario.attach_archive(&store);
        finish_maintenance(&store);
        scenario.model.assert_equal(&log);
    }
}

#[test]
fn skipped_segments_are_repaired_and_count_as_lost_only_after_a_restart() {
    let (scenario, disk) = (Scenario::new(30 << 10), MemoryDisk::new(2));
    let store = open_store(&disk);
    let base = decode(&read_base(&scenario, SkippedBlocks::Backfilled)).unwrap();
    store.open_lane(LANE).install_base(base).unwrap();
    append_later_blocks(&store, &scenario.model);
    for (store, is_restarted) in [(store, false), (open_store(&copy_disk(&disk, 3)), true)] {
        let log = store.open_lane(LANE);
        assert!(
            !scenario.model.compare_reads(&log).is_empty() && scenario.model.matches_state(&log)
        );
        assert_eq!(log.count_lost_segments() > 0, is_restarted);
        assert_eq!(log.count_damaged_ranges() > 0, is_restarted);
        log.repair(&scenario.model.blocks).unwrap();
        finish_maintenance(&store);
        scenario.model.assert_equal(&log);
    }
}

#[test]
fn any_call_of_the_installation_of_a_base_can_fail() {
    let scenario = Scenario::new(30 << 10);
    for skipped_blocks in [SkippedBlocks::Archived, SkippedBlocks::Backfilled] {
        let base = read_base(&scenario, skipped_blocks);
        for failure in [Failure::BeforeEffect, Failure::AfterEffect] {
            for failed_index in 1_u64.. {
                let disk = FaultyDisk::new(MemoryDisk::new(failed_index));
                let (log, call_count) =
                    (disk.open_store().unwrap().open_lane(LANE), Arc::new(Mutex::new(0)));
                let shared_count = call_count.clone();
                log.set_metadata("opaque".into());
                disk.set_rule(move |_, _| {
                    *shared_count.lock() += 1;
                    (*shared_count.lock() == failed_index).then_some(failure)
                });
                let is_installed = log.install_base(decode(&base).unwrap()).is_ok();
                if *call_count.lock() < failed_index {
                    assert!(failed_index > 20);
                    break;
                }
                disk.inner.simulate_power_loss();
                let store = open_store(&disk.inner);
                let log = scenario.attach_archive(&store);
                let has_base = log.get_last_height() == scenario.archived_height + 1;
                assert!(
                    has_base || !is_installed && log.get_last_height() == 0,
                    "call {failed_index}"
                );
                assert!(!has_base || log.get_metadata().is_some(), "call {failed_index}: metadata");
                append_later_blocks(&store, &scenario.model);
                log.repair(&scenario.model.blocks).unwrap();
                for block in scenario.model.blocks.iter().step_by(9) {
                    assert_eq!(log.read_block_bytes(block.height()).as_ref(), Ok(block.bytes()));
                }
            }
        }
    }
}
