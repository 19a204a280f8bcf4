//! The code's output, its decoding from any fragments, and the files that it encodes.

use std::collections::BTreeMap;

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use veract_archive::*;
use veract_log_store::{ArchiveFile, MemoryDisk};
use veract_protocol::{Hash, Term};

use crate::model::{LANE, LaneModel, extend_lane, open_store};
use crate::support::{LAYOUT, build_version};

fn create_layout(data_count: u16, fragment_count: u16) -> Layout {
    Layout { data_count, fragment_count, ..LAYOUT }
}

/// Stored fragments outlive any release of the library, so these roots must never change.
#[test]
fn encoding_matches_its_vectors() {
    let file = Vec::from_iter(
        (0..300_001_u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8),
    );
    let roots = [(1, 5), (6, 13), (15, 112), (48, 112), (9, 12)].map(|(data_count, count)| {
        EncodedFile::new(&create_layout(data_count, count), file.clone()).root().to_string()
    });
    assert_eq!(
        roots,
        [
            "dafc9d37bdde1baea61f169dfdd56a03e8b1401d75444ba700e494e8808513bf",
            "8f5114f9cb08b6ae09d818516cc355da7f7cf17408259448d2d47619da58cbd7",
            "15a9d4f198b3160e1b8dccb908ab04625aa1e79338075ba13d43079a548253e9",
            "0b1e693155608399c1136d240870e63376455dd540471e05cde502d4ba344e40",
            "d414825fb268f4465510b095388595b3c2fff8288e7def7f540acdb417836177"
        ]
    );
}

#[test]
fn any_fragments_of_the_data_count_decode_any_range() {
    let random = &mut StdRng::seed_from_u64(1);
    for (data_count, count, file_bytes) in
        [(1, 3, 1), (3, 7, 900_001), (6, 13, 4_097), (48, 112, 250_000)]
    {
        let (version, encoded) = build_version(0, 1, create_layout(data_count, count), file_bytes);
        let mut indexes = Vec::from_iter(0..count);
        for _ in 0..8 {
            indexes.shuffle(random);
            let read_parts = |indexes: &[u16], start: usize| {
                let read_part = |index: &u16| {
                    (*index, encoded.get_fragment(*index).unwrap().bytes[start..].to_vec())
                };
                BTreeMap::from_iter(indexes.iter().map(read_part))
            };
            let survivors = &indexes[..data_count.into()];
            let decoded = EncodedFile::reconstruct(&version, &read_parts(survivors, 0)).unwrap();
            assert_eq!(decoded.get_file(&version), encoded.get_file(&version));
            let start = version.fragment_bytes() - 64;
            let expected =
                read_parts(&Vec::from_iter(0..data_count), start).into_values().flatten();
            assert_eq!(
                decode_data(&version.layout, &read_parts(survivors, start)),
                Vec::from_iter(expected)
            );
        }
    }
}

#[test]
fn fragments_that_encode_no_single_file_are_refused() {
    let (version, encoded) = build_version(0, 1, LAYOUT, 5_000);
    let mut fragments = BTreeMap::from(
        [1, 4, 6].map(|index| (index, encoded.get_fragment(index).unwrap().bytes.to_vec())),
    );
    fragments.get_mut(&4).unwrap()[7] ^= 1;
    assert_eq!(
        EncodedFile::reconstruct(&version, &fragments).err(),
        Some(ArchiveError::InconsistentFragments)
    );
}

#[test]
fn chunks_verify_only_as_their_own_range_of_their_own_fragment() {
    let (version, encoded) = build_version(0, 1, LAYOUT, 5_000);
    let fragments = FragmentStore::new(open_store(&MemoryDisk::new(1)).get_archive_disk());
    fragments.put_fragment(&version, &encoded.get_fragment(4).unwrap()).unwrap();
    let mut chunks = fragments.read_chunks(FragmentId::new(&version, 4), 2..5).unwrap().unwrap();
    assert!(chunks.verify(&version, 4, 2..5).is_some());
    assert!(
        chunks.verify(&version, 5, 2..5).is_none() && chunks.verify(&version, 4, 3..6).is_none()
    );
    chunks.bytes = vec![0; chunks.bytes.len()].into();
    assert!(chunks.verify(&version, 4, 2..5).is_none());
    assert!(fragments.read_chunks(FragmentId::new(&version, 4), 2..500).unwrap().is_none());
}

#[test]
fn file_verifies_only_with_the_blocks_of_the_lane() {
    let [log, forked_log] = [1, 2].map(|term| {
        let (store, mut model) = (open_store(&MemoryDisk::new(1)), LaneModel::new(LANE));
        model.term = Term(term);
        extend_lane(&store, &mut model, 40);
        store.open_lane(LANE)
    });
    let [file, forked_file] =
        [&log, &forked_log].map(|log| log.find_archive_file(3, 20 << 10).unwrap().unwrap());
    let bytes = log.build_archive_file(&file).unwrap();
    assert_eq!(log.verify_archive_file(&file, bytes.clone().into()), Ok(()));
    assert!(log.build_archive_file(&ArchiveFile { root: Hash::ZERO, ..file }).is_err());
    let forked_bytes = forked_log.build_archive_file(&forked_file).unwrap();
    assert!(log.verify_archive_file(&forked_file, forked_bytes.into()).is_err());
    for offset in (0..bytes.len()).step_by(97) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1;
        assert!(log.verify_archive_file(&file, damaged.into()).is_err(), "offset {offset}");
    }
}
