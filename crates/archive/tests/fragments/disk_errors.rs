//! A failed call loses no acknowledged fragment and no row of the catalog, whether or not it took effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;
use veract_archive::*;
use veract_log_store::MemoryDisk;
use veract_protocol::{LaneId, SECOND};

use crate::faulty_disk::{Failure, FaultyDisk};
use crate::model::open_store;
use crate::support::*;

/// Fails each call of the archive in turn. The node goes on for some calls or to the end, is killed,
/// confirms the fragments that it finds, and loses power.
fn fail_each_call(failure: Failure) {
    let (registry, mut failed_calls) = (create_registry(5), BTreeSet::new());
    let files = [(0, 1), (1, 2), (0, 3), (2, 4)]
        .map(|(number, seed)| build_version(number, seed, LAYOUT, 3_000));
    let ids = files.each_ref().map(|(version, _)| FragmentId::new(version, 4));
    for failed_index in 0_u64.. {
        let disk = FaultyDisk::new(MemoryDisk::new(failed_index));
        let (store, calls) = (disk.open_store().unwrap(), Arc::new(Mutex::new((0, None))));
        let shared_calls = calls.clone();
        disk.set_rule(move |operation, name| {
            let (call_count, failed_call) = &mut *shared_calls.lock();
            *call_count += u64::from(name.starts_with("archive"));
            (name.starts_with("archive") && *call_count == failed_index / 4 + 1).then(|| {
                *failed_call = Some(format!("{operation} {}", name.replace(char::is_numeric, "")));
                failure
            })
        });
        let (fragments, mut acknowledged) =
            (FragmentStore::new(store.get_archive_disk()), Vec::new());
        let (mut catalog, mut expected) = (Catalog::default(), std::collections::BTreeMap::new());
        for ((version, encoded), id) in files.iter().zip(ids) {
            if calls.lock().1.is_some() && failed_index % 2 == 0 {
                break;
            }
            acknowledged.extend(
                fragments.put_fragment(version, &encoded.get_fragment(4).unwrap()).map(|()| id),
            );
            complete_version(&store, &registry, version);
            expected.insert(version.number, version.clone());
            catalog = catalog.update(&store, &registry).map_or(catalog, |update| update.catalog);
        }
        let Some(failed_call) = calls.lock().1.take() else { break };
        disk.end_failures();
        store.sync().unwrap();
        if failed_index % 4 < 2 {
            let fragments = FragmentStore::new(open_store(&disk.inner).get_archive_disk());
            acknowledged.extend(ids.iter().filter(|id| fragments.confirm_fragment(**id).unwrap()));
        }
        disk.inner.simulate_power_loss();
        let store = open_store(&disk.inner);
        let fragments = FragmentStore::new(store.get_archive_disk());
        assert!(
            acknowledged.iter().all(|id| fragments.confirm_fragment(*id).unwrap()),
            "{failed_call}"
        );
        let cuts = store.open_lane(LaneId::CUTS);
        cuts.set_committed_height(cuts.get_last_height());
        let versions = list_complete_versions(&store, &load_catalog(&store, &registry).unwrap());
        assert_eq!(versions, Vec::from_iter(expected.into_values()), "{failed_call}");
        failed_calls.insert(failed_call);
    }
    for call in [
        "sync archive/lane-/-.pack",
        "rename archive/lane-/.fragments.tmp",
        "read archive/lane-/.fragments",
        "rename archive/lane-/.catalog.tmp",
        "rename archive/catalog.tmp",
    ] {
        assert!(failed_calls.contains(call), "{call} is not in {failed_calls:?}");
    }
}

#[test]
fn any_call_of_a_compaction_can_fail() {
    let files = [1, 2, 3].map(|seed| build_version(0, seed, LAYOUT, 3_000));
    let ids = files.each_ref().map(|(version, _)| FragmentId::new(version, 4));
    for (failure, failed_index) in [Failure::BeforeEffect, Failure::AfterEffect]
        .into_iter()
        .flat_map(|failure| (1..40).map(move |index| (failure, index)))
    {
        let disk = FaultyDisk::new(MemoryDisk::new(failed_index));
        let fragments = FragmentStore::new(disk.open_store().unwrap().get_archive_disk());
        for (version, encoded) in &files {
            fragments.put_fragment(version, &encoded.get_fragment(4).unwrap()).unwrap();
        }
        let (mut call_count, used_bytes) = (0, disk.inner.get_used_bytes());
        disk.set_rule(move |_, _| {
            call_count += 1;
            (call_count == failed_index).then_some(failure)
        });
        let result = fragments.delete_fragments(ids[0].file.page(), || Ok(vec![ids[0]]));
        if failed_index == 39 {
            assert!(result == Ok(1) && disk.inner.get_used_bytes() < used_bytes - 1_000);
        }
        disk.inner.simulate_power_loss();
        let fragments = FragmentStore::new(open_store(&disk.inner).get_archive_disk());
        assert!(
            ids[1..].iter().all(|id| fragments.confirm_fragment(*id).unwrap()),
            "call {failed_index}"
        );
    }
}

/// No repair replaces the row of an earlier version, so it outlasts its pack.
#[test]
fn lost_pack_does_not_prevent_a_compaction() {
    let files = [1, 2, 3].map(|seed| build_version(0, seed, LAYOUT, 3_000));
    let ids = files.each_ref().map(|(version, _)| FragmentId::new(version, 4));
    let disk = open_store(&MemoryDisk::new(0)).get_archive_disk();
    let fragments = FragmentStore::new(disk.clone());
    for (index, (version, encoded)) in files.iter().enumerate() {
        fragments.put_fragment(version, &encoded.get_fragment(4).unwrap()).unwrap();
        if index == 0 {
            disk.disk().remove_file("archive/lane-0/00000000-0.pack").unwrap();
        }
    }
    assert_eq!(fragments.delete_fragments(ids[1].file.page(), || Ok(vec![ids[1]])), Ok(1));
    assert_eq!(ids.map(|id| fragments.confirm_fragment(id).unwrap()), [false, false, true]);
}

#[test]
fn verification_expires_within_seconds() {
    let ((version, encoded), disk) = (build_version(0, 1, LAYOUT, 3_000), MemoryDisk::new(0));
    let fragments = FragmentStore::new(open_store(&disk).get_archive_disk());
    fragments.put_fragment(&version, &encoded.get_fragment(4).unwrap()).unwrap();
    let row = &fragments.list_fragments(version.id().page()).unwrap()[0];
    assert!(fragments.verify_fragment(row, 0));
    disk.flip_random_bit(".pack").unwrap();
    assert!(!fragments.verify_fragment(row, 2 * SECOND));
}

/// Readiness, spare fragments and the check of a removal count the listed fragments.
#[test]
fn known_damage_outlasts_a_restart() {
    let ((version, encoded), disk) = (build_version(0, 1, LAYOUT, 3_000), MemoryDisk::new(0));
    let (archive_disk, page) = (open_store(&disk).get_archive_disk(), version.id().page());
    let fragments = FragmentStore::new(archive_disk.clone());
    fragments.put_fragment(&version, &encoded.get_fragment(4).unwrap()).unwrap();
    disk.flip_random_bit(".pack").unwrap();
    assert!(!fragments.scrub_fragment(&fragments.list_fragments(page).unwrap()[0]));
    assert!(fragments.list_fragments(page).unwrap().is_empty());
    let rows = FragmentStore::new(archive_disk).list_fragments(page).unwrap();
    assert!(rows.is_empty(), "a damaged fragment is listed after a restart");
}

#[test]
fn fragment_is_listed_again_once_its_read_errors_have_ended() {
    let ((version, encoded), disk) =
        (build_version(0, 1, LAYOUT, 3_000), FaultyDisk::new(MemoryDisk::new(0)));
    let (archive_disk, page) = (disk.open_store().unwrap().get_archive_disk(), version.id().page());
    let fragments = FragmentStore::new(archive_disk.clone());
    fragments.put_fragment(&version, &encoded.get_fragment(4).unwrap()).unwrap();
    let row = fragments.list_fragments(page).unwrap().remove(0);
    disk.set_rule(|_, name| name.ends_with(".pack").then_some(Failure::BeforeEffect));
    assert!(!fragments.scrub_fragment(&row));
    disk.end_failures();
    assert!(fragments.confirm_fragment(row.id()).unwrap());
    for fragments in [fragments, FragmentStore::new(archive_disk)] {
        assert_eq!(fragments.list_fragments(page).unwrap().len(), 1);
    }
}

#[test]
fn any_call_of_the_archive_can_fail_without_effect() {
    fail_each_call(Failure::BeforeEffect);
}

#[test]
fn any_call_of_the_archive_can_fail_after_its_effect() {
    fail_each_call(Failure::AfterEffect);
}

/// Fails each call of the reads in turn, and of the repair and the deletion that follow.
#[test]
fn local_error_is_neither_damage_nor_an_absent_fragment() {
    let files = [0, 1].map(|number| build_version(number, number.into(), LAYOUT, 3_000));
    let ((version, _), page) = (&files[0], files[0].0.id().page());
    let (id, chunks) = (FragmentId::new(version, 4), 0..version.chunk_count());
    for errno in [Errno::MFILE, Errno::NOMEM, Errno::INVAL, Errno::IO] {
        for failed_index in 1.. {
            let disk = FaultyDisk::new(MemoryDisk::new(failed_index));
            let store = disk.open_store().unwrap();
            let fragments = FragmentStore::new(store.get_archive_disk());
            for (version, encoded) in &files {
                fragments.put_fragment(version, &encoded.get_fragment(4).unwrap()).unwrap();
            }
            let row = fragments.list_fragments(page).unwrap().remove(0);
            let call_count = Arc::new(Mutex::new(0));
            let shared_count = call_count.clone();
            disk.set_rule(move |_, _| {
                *shared_count.lock() += 1;
                (*shared_count.lock() == failed_index).then_some(Failure::Refused(errno))
            });
            let context = format!("{errno} at call {failed_index}");
            assert!(!matches!(fragments.read_chunks(id, chunks.clone()), Ok(None)), "{context}");
            fragments.scrub_fragment(&row);
            let listed_count = fragments.list_fragments(page).map_or(2, |rows| rows.len());
            let is_confirmed = fragments.confirm_fragment(id).unwrap_or(true);
            let other_id = FragmentId::new(&files[1].0, 4);
            _ = fragments.delete_fragments(page, || Ok(vec![other_id]));
            disk.end_failures();
            // A fragment that the device fails to supply is repaired.
            if errno != Errno::IO {
                assert!(listed_count == 2 && is_confirmed, "{context}");
                assert_eq!(store.get_damage_count(), 0, "{context}");
            }
            assert_eq!(fragments.confirm_fragment(id), Ok(true), "{context}");
            if *call_count.lock() < failed_index {
                assert!(failed_index > 15);
                break;
            }
        }
    }
}

#[test]
fn full_disk_frees_replaced_fragments() {
    let disk = MemoryDisk::new(0);
    let fragments = FragmentStore::new(open_store(&disk).get_archive_disk());
    let ids = [(0, 1), (1, 2), (0, 3), (1, 4)].map(|(number, seed)| {
        let (version, encoded) = build_version(number, seed, LAYOUT, 30_000);
        fragments.put_fragment(&version, &encoded.get_fragment(4).unwrap()).unwrap();
        FragmentId::new(&version, 4)
    });
    let used_bytes = disk.get_used_bytes();
    disk.set_capacity(used_bytes + 5_000);
    for id in &ids[..2] {
        assert_eq!(fragments.delete_fragments(id.file.page(), || Ok(vec![*id])), Ok(1));
    }
    assert!(disk.get_used_bytes() < used_bytes - 20_000);
    assert_eq!(ids.map(|id| fragments.confirm_fragment(id).unwrap()), [false, false, true, true]);
}
