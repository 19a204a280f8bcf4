//! Versions of synthetic files, and a log of cuts with chosen records.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use veract_archive::*;
use veract_log_store::{ArchiveFile, Store};
use veract_protocol::{testing::*, *};

pub const LAYOUT: Layout =
    Layout { membership: 0, data_count: 3, fragment_count: 7, chunk_bytes: 128 };
const BLOCKS_PER_FILE: Height = 10;

pub fn create_registry(storage_count: usize) -> Registry {
    Registry::new(build_genesis(Parameters::default(), 1, 3, storage_count)).unwrap()
}

/// Returns a version of the file `number` of lane 0, whose bytes follow from `seed`.
pub fn build_version(
    number: u32,
    seed: u64,
    layout: Layout,
    file_bytes: usize,
) -> (Version, EncodedFile) {
    let mut bytes = vec![0; file_bytes];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    let (encoded, last_height) =
        (EncodedFile::new(&layout, bytes), Height::from(number + 1) * BLOCKS_PER_FILE);
    let file = ArchiveFile {
        lane: LaneId(0),
        first_height: last_height - BLOCKS_PER_FILE + 1,
        last_height,
        root: Hash::ZERO,
    };
    let (file_bytes, fragments_root) = (file_bytes as u32, encoded.root());
    (Version { number, file, file_bytes, layout, fragments_root, sealer: NodeId(4) }, encoded)
}

/// Appends a cut with `record`, whose lane 0 has 100,000 blocks.
pub fn append_record(store: &Store, record: &ArchiveRecord) -> Arc<HashedBlock> {
    let log = store.open_lane(LaneId::CUTS);
    let height = log.get_last_height() + 1;
    let metadata = BlockMetadata {
        lane: LaneId::CUTS,
        height,
        term: Term(1),
        time: height,
        registry_version: 0,
        membership: 0,
    };
    let head = LaneHead { lane: LaneId(0), height: 100_000, root: Hash::ZERO };
    let records = vec![Record::Head(head), Record::Archive(record.to_bytes())];
    let block = Arc::new(HashedBlock::new(Block { metadata, records }));
    log.append(block.clone());
    block
}

pub fn commit_record(store: &Store, record: &ArchiveRecord) -> Arc<HashedBlock> {
    let block = append_record(store, record);
    store.open_lane(LaneId::CUTS).set_committed_height(block.height());
    block
}

pub fn start_version(store: &Store, version: &Version) -> StartedVersion {
    let block = commit_record(store, &ArchiveRecord::Start(version.clone()));
    StartedVersion {
        version: version.clone(),
        start_height: block.height(),
        start_hash: block.hash(),
    }
}

/// Returns the signatures of all members of the first replica set. Its last one verifies.
pub fn build_proof(registry: &Registry, started: &StartedVersion) -> CompletionProof {
    let (members, version) = (&registry.get_replica_sets(LaneId::CUTS)[0], &started.version);
    let sign =
        |node, claim| (node, build_identity(registry, node).sign(started.compute_digest(claim)));
    let holders = Holders::from_registry(registry, version.layout);
    let sign_storage = |node: &NodeId| {
        sign(*node, ArchiveClaim::Stored(holders.get_index(*node, version.number).unwrap()))
    };
    CompletionProof {
        id: version.id(),
        verification: sign(*members.last().unwrap(), ArchiveClaim::Verified),
        signatures: members.iter().map(sign_storage).collect(),
    }
}

pub fn complete_version(store: &Store, registry: &Registry, version: &Version) {
    let proof = build_proof(registry, &start_version(store, version));
    commit_record(store, &ArchiveRecord::Complete(proof));
}

pub fn load_catalog(store: &Store, registry: &Registry) -> veract_archive::Result<Catalog> {
    let mut catalog = Catalog::load(store)?;
    loop {
        let update = catalog.update(store, registry)?;
        catalog = update.catalog;
        if update.is_current {
            return Ok(catalog);
        }
    }
}

pub fn list_complete_versions(store: &Store, catalog: &Catalog) -> Vec<Version> {
    let rows = catalog
        .list_pages()
        .flat_map(|page| catalog.read_page(&store.get_archive_disk(), page).unwrap());
    rows.map(|row| row.version).collect()
}
