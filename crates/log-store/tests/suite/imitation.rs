//! Bytes that a client chose never parse as the store's own, also in the files of release 0.1.

use std::path::Path;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veract_log_store::{Disk, MemoryDisk, Placement, Store, StoreOptions};
use veract_protocol::{Bytes, HashedBlock, LaneId, NetworkId, Record, Term, encode, hash_object};

use crate::model::{LANE, finish_maintenance, open_store};
use crate::workload::{NETWORK_ID, Workload};

const SET_METADATA: u8 = 2;
const VERSION_FILE_NAME: &str = "wal/0000000000000000.wal";

fn encode_record(salt: u64, payload: &[u8]) -> Vec<u8> {
    let checksum = crc32fast::hash(&[&salt.to_le_bytes(), payload].concat());
    [&encode(&(payload.len() as u32, checksum)), payload].concat()
}

fn encode_metadata_record(sequence: u64, nonce: &[u8], metadata: &[u8]) -> Vec<u8> {
    encode_record(sequence, &[nonce, &encode(&(LANE, SET_METADATA)), metadata].concat())
}

pub fn write_file(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    let file = disk.create_file("file.tmp", Placement::Primary).unwrap();
    file.write_at(0, bytes).and_then(|()| file.sync_data()).unwrap();
    disk.rename_file("file.tmp", name).unwrap();
}

pub fn copy_disk(disk: &MemoryDisk, seed: u64) -> MemoryDisk {
    let copy = MemoryDisk::new(seed);
    copy.restore_snapshot(&disk.take_snapshot());
    copy
}

fn commit_blob(store: &Store, workload: &mut Workload, blob: Vec<u8>) -> Arc<HashedBlock> {
    let (log, block) =
        (store.open_lane(LANE), workload.build_block(Term(1), 0, vec![Record::Blob(blob.into())]));
    log.append(block.clone());
    log.set_committed_height(block.height());
    store.sync().unwrap();
    finish_maintenance(store);
    block
}

/// Returns the format version in the envelope at the start of file `name`.
fn read_version(disk: &MemoryDisk, name: &str) -> Option<u8> {
    disk.open_file(name).and_then(|file| file.read_range(16, 1)).ok().map(|bytes| bytes[0])
}

#[test]
fn payload_in_a_recycled_file_is_never_replayed() {
    for nonce in [&[][..], &[0; 16]] {
        let (disk, workload) = (MemoryDisk::new(1), &mut Workload::new(LANE, 1));
        let store = open_store(&disk);
        store.open_lane(LANE).set_metadata(Bytes::from_static(b"true"));
        let imitations = (5..25).flat_map(|sequence| encode_metadata_record(sequence, nonce, b"x"));
        let payload = Vec::from_iter(imitations).repeat(8);
        (0..40).for_each(|_| drop(commit_blob(&store, workload, payload.clone())));
        for index in 0..1_200 {
            let height = commit_blob(&store, workload, vec![0; index % 7]).height();
            let log = open_store(&copy_disk(&disk, 2)).open_lane(LANE);
            assert_eq!(log.get_metadata().unwrap(), &b"true"[..], "after block {height}");
            assert_eq!(log.get_last_height(), height);
        }
    }
}

#[test]
fn imitations_after_the_end_of_a_version_1_log_are_ignored() {
    let unparsable = encode_record(9, &[0xff; 5]);
    check_version_1_log(&[encode_metadata_record(9, &[], b"false").repeat(3), unparsable].concat());
}

#[test]
fn imitations_with_equal_checksums_are_all_ignored() {
    // Adding the CRC-32 polynomial leaves the checksum unchanged.
    let [first, second] = [[0; 5], [0x41, 0x06, 0x71, 0xdb, 0x01]]
        .map(|metadata| encode_metadata_record(9, &[], &metadata));
    assert!(first[..8] == second[..8] && first != second);
    check_version_1_log(&[first, second].concat());
}

/// Opens a version 1 log that ends in `imitations`, which are also a part of a block.
fn check_version_1_log(imitations: &[u8]) {
    for block_bytes in [1_000, 20_000] {
        let (disk, workload) = (MemoryDisk::new(1), &mut Workload::new(LANE, 1));
        let blob = [imitations.to_vec(), vec![1; block_bytes]].concat();
        // Only the larger block is sealed.
        let block = commit_blob(&open_store(&disk), workload, blob);
        for name in disk.list_files("wal").unwrap() {
            disk.remove_file(&format!("wal/{name}")).unwrap();
        }
        let header = encode(&(*b"VRCT-WAL", 1u32, NETWORK_ID, 9u64, 0u64, 0u64));
        let mut file = encode_record(0, &header);
        if block_bytes < StoreOptions::for_simulation().segment_bytes {
            let operation = encode(&(LANE, 0u8, 1u64, 0u64));
            file.extend(encode_record(9, &[&operation, &encode(&**block)[..]].concat()));
        }
        file.extend(encode_metadata_record(9, &[], b"true"));
        file.extend(imitations);
        write_file(&disk, "wal/0000000000000009.wal", &file);
        for _ in 0..3 {
            let store = open_store(&disk);
            let log = store.open_lane(LANE);
            assert_eq!(log.get_metadata().unwrap(), &b"true"[..]);
            assert_eq!(log.read_block_bytes(1).unwrap(), block.bytes());
            store.sync().unwrap();
        }
    }
}

pub fn load_directory(disk: &MemoryDisk, root: &Path, directory: &Path) {
    for path in std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        match std::fs::read(&path) {
            Ok(bytes) => {
                write_file(disk, path.strip_prefix(root).unwrap().to_str().unwrap(), &bytes)
            }
            Err(_) => load_directory(disk, root, &path),
        }
    }
}

#[test]
fn release_directory_opens_whole_after_a_power_loss_at_any_step_of_its_upgrade() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/fixtures/v1");
    let (original, root) = (MemoryDisk::new(0), fixture.join("data/storage-0"));
    load_directory(&original, &root, &root);
    let last_file = original.open_file("wal/0000000000000007.wal").unwrap();
    let network_id = NetworkId(last_file.read_range(20, 32).unwrap().try_into().unwrap());
    let open = |disk: &MemoryDisk| {
        Store::open(Arc::new(disk.clone()), network_id, StoreOptions::for_simulation())
    };
    let read_lanes = |store: &Store| {
        [LaneId(0), LaneId(1), LaneId::CONTROL].map(|lane| {
            let log = store.open_lane(lane);
            let heights = 1..=log.get_last_height();
            let blocks =
                Vec::from_iter(heights.map(|height| log.read_block_bytes(height).unwrap()));
            (blocks, log.get_metadata().unwrap(), log.get_certificate().unwrap())
        })
    };
    let store = open(&copy_disk(&original, 0)).unwrap();
    let expected = read_lanes(&store);
    assert!(store.get_statistics().unsealed_bytes > 0, "the fixture's log holds blocks");

    let list_files = |disk: &MemoryDisk| {
        let mut names = disk.list_files("wal").unwrap();
        names.retain(|name| name.ends_with(".wal"));
        names
    };
    for operation_count in 0.. {
        let disk = copy_disk(&original, operation_count);
        disk.fail_after_operations(operation_count);
        let upgrade = open(&disk).and_then(|store| {
            // Enough writes to retire the version 1 files.
            for _ in 0..20 {
                store.open_lane(LaneId(9)).set_metadata(vec![0; 16 << 10].into());
                store.sync()?;
                store.run_maintenance()?;
            }
            Ok(())
        });
        disk.simulate_power_loss();
        if read_version(&disk, VERSION_FILE_NAME) != Some(5) {
            assert_eq!(list_files(&disk), list_files(&original), "release 0.1 would still start");
        }
        let has_version_1_file = (list_files(&disk).iter()).any(|name| {
            name.starts_with("0000000000000006") || name.starts_with("0000000000000007")
        });
        assert!(read_lanes(&open(&disk).unwrap()) == expected, "operation {operation_count}");
        if upgrade.is_ok() {
            assert!(!has_version_1_file && operation_count > 50);
            break;
        }
    }
}

#[test]
fn first_start_closes_the_directory_to_the_last_release() {
    let root =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/fixtures/v6/data/storage-0");
    let disk = MemoryDisk::new(0);
    load_directory(&disk, &root, &root);
    assert_eq!(read_version(&disk, VERSION_FILE_NAME), Some(4));
    let version_file = disk.open_file(VERSION_FILE_NAME).unwrap();
    let network_id = NetworkId(version_file.read_range(20, 32).unwrap().try_into().unwrap());
    Store::open(Arc::new(disk.clone()), network_id, StoreOptions::for_simulation()).unwrap();
    disk.simulate_power_loss();
    assert_eq!(read_version(&disk, VERSION_FILE_NAME), Some(5));
}

#[test]
fn part_of_a_torn_object_is_never_read_as_another_object() {
    let (victim, random) = (Bytes::from_static(b"victim"), &mut StdRng::seed_from_u64(1));
    let uncompressed_header = encode(&(0u8, 6u32));
    let imitation =
        encode_record(0, &[&hash_object(&victim).0[..], &uncompressed_header, b"forged"].concat());
    let mut generate_bytes = |length| Vec::from_iter((0..length).map(|_| random.random::<u8>()));
    let carrier = [generate_bytes(100), imitation, generate_bytes(2_000)].concat();

    let disk = MemoryDisk::new(1);
    open_store(&disk).put_objects(&[carrier.into()]).unwrap();
    let pack = disk.open_file("objects/packs/0000000000.pack").unwrap();
    pack.write_at(pack.get_length().unwrap() - 8, &[0; 8]).unwrap();
    // Written over the torn record, this one would end where the imitation starts.
    open_store(&disk).put_objects(&[generate_bytes(100).into()]).unwrap();

    let (store, hashes) = (open_store(&disk), [hash_object(&victim)]);
    assert_eq!(store.get_objects(&hashes).unwrap(), [None]);
    store.put_objects(std::slice::from_ref(&victim)).unwrap();
    assert_eq!(open_store(&disk).get_objects(&hashes).unwrap(), [Some(victim)]);
}
