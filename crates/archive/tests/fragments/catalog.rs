//! A record that breaks a rule has no effect.

use std::sync::Arc;

use veract_archive::*;
use veract_log_store::{ArchiveFile, Disk, MemoryDisk, Placement, Store};
use veract_protocol::{testing::build_identity, *};

use crate::model::open_store;
use crate::support::*;

fn create_network() -> (Arc<Store>, Registry, Version) {
    (open_store(&MemoryDisk::new(1)), create_registry(5), build_version(0, 1, LAYOUT, 500).0)
}

/// Commits `proof`, and returns whether it has completed its file.
fn is_accepted(store: &Store, registry: &Registry, proof: CompletionProof) -> bool {
    let id = proof.id;
    commit_record(store, &ArchiveRecord::Complete(proof));
    !load_catalog(store, registry).unwrap().open_versions.contains_key(&id)
}

#[test]
fn completion_needs_the_data_count_and_half_of_the_members() {
    let (store, registry, version) = create_network();
    let proof = build_proof(&registry, &start_version(&store, &version));
    let mut short_proof = proof.clone();
    short_proof.signatures[4] = proof.signatures[3];
    assert!(!is_accepted(&store, &registry, short_proof));
    assert!(is_accepted(&store, &registry, proof));
}

#[test]
fn completion_needs_valid_signatures_and_a_verifier_other_than_the_sealer() {
    let (store, registry, version) = create_network();
    let started = start_version(&store, &version);
    let proof = build_proof(&registry, &started);
    let mut forged = proof.clone();
    forged.signatures[1].1 = proof.signatures[2].1;
    assert!(!is_accepted(&store, &registry, forged));
    let own_signature = build_identity(&registry, version.sealer)
        .sign(started.compute_digest(ArchiveClaim::Verified));
    for verification in [(version.sealer, own_signature), proof.signatures[4]] {
        assert!(!is_accepted(&store, &registry, CompletionProof { verification, ..proof.clone() }));
    }
    assert!(is_accepted(&store, &registry, proof));
}

/// A signer may have lost its disk, and become ready with only the later version.
#[test]
fn signatures_count_only_for_the_latest_start() {
    let (store, registry, version) = create_network();
    let proof = build_proof(&registry, &start_version(&store, &version));
    start_version(&store, &build_version(0, 2, LAYOUT, 500).0);
    assert!(!is_accepted(&store, &registry, proof.clone()));
    let started = start_version(&store, &version);
    assert!(!is_accepted(&store, &registry, proof));
    assert!(is_accepted(&store, &registry, build_proof(&registry, &started)));
}

#[test]
fn files_continue_their_lane_and_complete_in_order() {
    let (store, registry, version) = create_network();
    let next = build_version(1, 2, LAYOUT, 500).0;
    let proof = build_proof(&registry, &start_version(&store, &version));
    for invalid in [
        Version { number: 2, ..next.clone() },
        Version { file: ArchiveFile { first_height: 12, ..next.file }, ..next.clone() },
        Version { file: ArchiveFile { last_height: 100_001, ..next.file }, ..next.clone() },
        Version { file: ArchiveFile { last_height: 9, ..version.file }, ..version.clone() },
        Version { layout: Layout { data_count: 7, ..LAYOUT }, ..next.clone() },
        Version { layout: Layout { membership: 1, ..LAYOUT }, ..next.clone() },
    ] {
        start_version(&store, &invalid);
        let catalog = load_catalog(&store, &registry).unwrap();
        assert_eq!(
            Vec::from_iter(catalog.open_versions.values().map(|open| &open.version)),
            [&version],
            "{invalid:?}"
        );
    }
    let next_proof = build_proof(&registry, &start_version(&store, &next));
    assert!(!is_accepted(&store, &registry, next_proof.clone()));
    assert!(is_accepted(&store, &registry, proof) && is_accepted(&store, &registry, next_proof));
}

#[test]
fn abandonment_drops_only_incomplete_files_and_a_gap_ends_the_gapless_height() {
    let (store, registry, first) = create_network();
    let (disk, lane) = (store.get_archive_disk(), first.file.lane);
    let started = start_version(&store, &first);
    assert!(is_accepted(&store, &registry, build_proof(&registry, &started)));
    let open = [1, 2].map(|number| start_version(&store, &build_version(number, 2, LAYOUT, 500).0));
    let replacement = start_version(&store, &build_version(0, 3, LAYOUT, 500).0);
    for (start_hash, open_count) in [&started, &replacement, &open[1], &open[0]]
        .map(|started| started.start_hash)
        .into_iter()
        .zip([3, 3, 3, 1])
    {
        commit_record(&store, &ArchiveRecord::Abandon { lane, start_hash });
        assert_eq!(load_catalog(&store, &registry).unwrap().open_versions.len(), open_count);
    }
    commit_record(&store, &ArchiveRecord::Complete(build_proof(&registry, &open[0])));
    assert_eq!(load_catalog(&store, &registry).unwrap().count_complete_files(), 1);

    let later = Version { number: 1, ..build_version(5, 4, LAYOUT, 500).0 };
    let overlapping = ArchiveFile { first_height: first.file.last_height, ..later.file };
    commit_record(
        &store,
        &ArchiveRecord::StartAfterGap(Version { file: overlapping, ..later.clone() }),
    );
    commit_record(&store, &ArchiveRecord::StartAfterGap(later.clone()));
    let started = load_catalog(&store, &registry).unwrap().open_versions[&later.id()].clone();
    assert!(is_accepted(&store, &registry, build_proof(&registry, &started)));
    let (catalog, height) = (load_catalog(&store, &registry).unwrap(), later.file.first_height);
    assert_eq!(catalog.find_gapless_height(&disk, lane), Ok(first.file.last_height));
    let found =
        [height - 1, height].map(|height| catalog.find_version(&disk, lane, height).unwrap());
    assert_eq!(found, [None, Some(later)]);
}

/// A node that signed for it could lose its disk, and pass its gate before the record is certified.
#[test]
fn uncommitted_start_opens_no_version() {
    let (store, registry, version) = create_network();
    append_record(&store, &ArchiveRecord::Start(version));
    assert!(load_catalog(&store, &registry).unwrap().open_versions.is_empty());
}

#[test]
fn catalog_of_an_abandoned_log_is_rebuilt_and_its_fragments_stay() {
    let (disks, registry) = ([1, 2].map(MemoryDisk::new), create_registry(5));
    let versions = [1, 2].map(|seed| build_version(0, seed, LAYOUT, 500));
    for (disk, (version, encoded)) in disks.iter().zip(&versions) {
        let store = open_store(disk);
        complete_version(&store, &registry, version);
        load_catalog(&store, &registry).unwrap();
        FragmentStore::new(store.get_archive_disk())
            .put_fragment(version, &encoded.get_fragment(1).unwrap())
            .unwrap();
    }
    for directory in ["archive", "archive/lane-0"] {
        for name in disks[0].list_files(directory).unwrap() {
            let name = format!("{directory}/{name}");
            let bytes = disks[0].open_file(&name).unwrap().read_all().unwrap();
            disks[1].create_file(&name, Placement::Primary).unwrap().write_at(0, &bytes).unwrap();
        }
    }
    let store = open_store(&disks[1]);
    store.open_lane(LaneId::CUTS).set_committed_height(2);
    assert_eq!(
        list_complete_versions(&store, &load_catalog(&store, &registry).unwrap()),
        [versions[1].0.clone()]
    );
    let fragments = FragmentStore::new(store.get_archive_disk());
    let ids = versions.each_ref().map(|(version, _)| FragmentId::new(version, 1));
    assert_eq!(ids.map(|id| fragments.confirm_fragment(id).unwrap()), [true, false]);
    fragments.put_fragment(&versions[1].0, &versions[1].1.get_fragment(1).unwrap()).unwrap();
    assert_eq!(ids.map(|id| fragments.confirm_fragment(id).unwrap()), [true, true]);
}

#[test]
fn only_an_earlier_version_of_the_same_blocks_is_replaced() {
    let (store, registry, complete) = create_network();
    let [earlier, open] = [2, 3].map(|seed| build_version(0, seed, LAYOUT, 500).0);
    let abandoned =
        Version { file: ArchiveFile { root: Hash([1; 32]), ..earlier.file }, ..earlier.clone() };
    complete_version(&store, &registry, &complete);
    start_version(&store, &open);
    let catalog = load_catalog(&store, &registry).unwrap();
    let are_replaced = [&earlier, &open, &abandoned, &complete]
        .map(|version| catalog.is_replaced_by(version, &complete));
    assert_eq!(are_replaced, [true, false, false, false]);
}

#[test]
fn pages_hold_many_files_and_their_later_versions() {
    let (store, registry, _) = create_network();
    let mut versions = Vec::from_iter((0..300).map(|number| build_version(number, 1, LAYOUT, 1).0));
    versions.iter().for_each(|version| complete_version(&store, &registry, version));
    load_catalog(&store, &registry).unwrap();
    versions[130] = build_version(130, 2, LAYOUT, 100).0;
    complete_version(&store, &registry, &versions[130]);
    let catalog = load_catalog(&store, &registry).unwrap();
    let (disk, lane) = (store.get_archive_disk(), versions[0].file.lane);
    for height in [1, 10, 11, 1280, 1281, 1305, 2561, 3000, 3001] {
        let version = catalog.find_version(&disk, lane, height).unwrap();
        assert_eq!(version.as_ref(), versions.get((height as usize - 1) / 10));
    }
    assert_eq!(
        (catalog.list_pages().count(), list_complete_versions(&store, &catalog)),
        (3, versions)
    );
}
