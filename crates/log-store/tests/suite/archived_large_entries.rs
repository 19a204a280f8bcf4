//! Reads of deleted segments whose entries span several frames.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use veract_log_store::*;
use veract_protocol::{Hash, Height, LaneId, Term};

use crate::model::{LANE, finish_maintenance, open_store};
use crate::workload::Workload;

/// A file of which only the bytes that were requested before the last fetch are in memory.
struct RemoteFile {
    file: ArchiveFile,
    bytes: Vec<u8>,
    are_resident: Mutex<Vec<bool>>,
    requests: Mutex<Vec<Range<usize>>>,
    is_busy: AtomicBool,
}

impl ArchivedBytes for RemoteFile {
    fn file(&self) -> ArchiveFile {
        self.file
    }

    fn id(&self) -> Hash {
        self.file.root
    }

    fn length(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn is_cache_busy(&self) -> bool {
        self.is_busy.load(Ordering::Relaxed)
    }

    fn request_range(&self, range: Range<u64>) -> bool {
        let range = range.start as usize..range.end as usize;
        self.requests.lock().push(range.clone());
        !self.are_resident.lock()[range].contains(&false)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let is_resident = self.request_range(offset..offset + buffer.len() as u64);
        is_resident.then_some(()).ok_or(ErrorKind::WouldBlock)?;
        io::Read::read_exact(&mut &self.bytes[offset as usize..], buffer)
    }
}

impl RemoteFile {
    fn fetch_requests(&self) {
        for range in self.requests.lock().drain(..) {
            self.are_resident.lock()[range].fill(true);
        }
    }
}

struct RemoteArchive(Arc<RemoteFile>);

impl ArchiveReader for RemoteArchive {
    fn find_file(&self, _: LaneId, _: Height) -> Result<Option<Arc<dyn ArchivedBytes>>> {
        Ok(Some(self.0.clone()))
    }
}

fn delete_first_file(store: &Store, file_bytes: usize) -> Arc<RemoteArchive> {
    let log = store.open_lane(LANE);
    let file = log.find_archive_file(1, file_bytes).unwrap().unwrap();
    let bytes = log.build_archive_file(&file).unwrap();
    let (are_resident, requests) = (vec![false; bytes.len()].into(), Mutex::default());
    let remote =
        Arc::new(RemoteFile { file, bytes, are_resident, requests, is_busy: false.into() });
    let archive = Arc::new(RemoteArchive(remote));
    store.set_archive_reader(Arc::<RemoteArchive>::downgrade(&archive));
    assert!(log.delete_segments(1..=file.last_height).unwrap() > 0);
    archive
}

#[test]
fn page_of_large_entries_takes_few_fetches_and_is_shorter_in_a_busy_cache() {
    let (disk, mut workload) = (MemoryDisk::new(1), Workload::new(LANE, 4));
    workload.padding_bytes = 10_000;
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    (0..40).for_each(|_| log.append(workload.build_block(Term(1), 3, Vec::new())));
    log.set_committed_height(40);
    store.sync().unwrap();
    finish_maintenance(&store);
    log.write_snapshot(40, b"state").unwrap();
    let process = workload.processes[0];
    let expected = log.read_entries(process, 1, 20, 2 << 20).unwrap();
    assert_eq!(expected.len(), 20);

    let archive = delete_first_file(&store, 900_000);
    let remote = &archive.0;

    let mut fetch_count = 0;
    while log.read_entries(process, 1, 20, 2 << 20) == Err(StoreError::Fetching) {
        remote.fetch_requests();
        fetch_count += 1;
    }
    let entries = log.read_entries(process, 1, 20, 2 << 20).unwrap();
    assert!(entries.len() >= 10 && expected.starts_with(&entries), "{} entries", entries.len());
    assert!((1..=10).contains(&fetch_count), "{fetch_count} fetches");

    remote.is_busy.store(true, Ordering::Relaxed);
    let prefix = log.read_entries(process, 1, 20, 2 << 20).unwrap();
    assert!((1..entries.len()).contains(&prefix.len()) && entries.starts_with(&prefix));
}

#[test]
fn nodes_of_a_proof_arrive_with_its_blocks() {
    let (disk, mut workload) = (MemoryDisk::new(1), Workload::new(LANE, 4));
    let store = open_store(&disk);
    let log = store.open_lane(LANE);
    (0..1_000).for_each(|_| log.append(workload.build_block(Term(1), 2, Vec::new())));
    log.set_committed_height(1_000);
    store.sync().unwrap();
    finish_maintenance(&store);
    log.write_snapshot(1_000, b"state").unwrap();
    let (expected, archive) = (log.prove_blocks(2..=3, 1_000), delete_first_file(&store, 150_000));
    assert_eq!(log.prove_blocks(2..=3, 1_000), Err(StoreError::Fetching));

    while log.read_block_run(2..=3, usize::MAX) == Err(StoreError::Fetching) {
        archive.0.fetch_requests();
    }
    assert_eq!(log.prove_blocks(2..=3, 1_000), expected);
}
