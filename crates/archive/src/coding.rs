//! The Reed-Solomon code, and the hashes that authenticate any range of a fragment.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use veract_protocol::{
    Bytes, Hash, hash_object,
    merkle::{NodeSource, Tree, compute_proven_root, compute_root},
};

use crate::{
    error::{ArchiveError, Result},
    version::{Layout, Version},
};

/// Encoding in stripes of this width keeps the transform's working set in the L2 cache.
const STRIPE_BYTES: usize = 4 << 10;
/// Each call of the decoder has a fixed cost of about 1 ms, so its stripes are wider.
const DECODING_STRIPE_BYTES: usize = 256 << 10;
const VALID_LAYOUT: &str = "the layout is valid for the file";

/// One fragment, with the hashes that link it to the root of its version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fragment {
    pub index: u16,
    pub bytes: Bytes,
    pub chunk_hashes: Vec<Hash>,
    /// From the root of `chunk_hashes` to `Version::fragments_root`.
    pub path: Vec<Hash>,
}

/// Consecutive chunks of a fragment.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProvenChunks {
    pub bytes: Bytes,
    pub chunk_path: Vec<Hash>,
    pub fragment_path: Vec<Hash>,
}

/// All fragments of one version.
pub struct EncodedFile {
    /// The fragments in index order, so it starts with the file.
    bytes: Bytes,
    fragment_bytes: usize,
    chunk_hashes: Vec<Vec<Hash>>,
    tree: Tree,
}

pub fn hash_chunks(layout: &Layout, bytes: &[u8]) -> Vec<Hash> {
    bytes.chunks(layout.chunk_bytes as usize).map(hash_object).collect()
}

impl EncodedFile {
    /// # Panics
    /// Unless `layout` is valid for `file`.
    pub fn new(layout: &Layout, mut file: Vec<u8>) -> Self {
        assert!(layout.is_valid_for(file.len()), "{layout:?} cannot encode {} bytes", file.len());
        let fragment_bytes = layout.get_fragment_bytes(file.len());
        let [data_count, count] = [layout.data_count, layout.fragment_count].map(usize::from);
        file.resize(count * fragment_bytes, 0);
        let (data, parity) = file.split_at_mut(data_count * fragment_bytes);
        let mut encoder = ReedSolomonEncoder::new(data_count, count - data_count, STRIPE_BYTES)
            .expect(VALID_LAYOUT);
        for stripe in list_stripes(fragment_bytes, STRIPE_BYTES) {
            encoder.reset(data_count, count - data_count, stripe.len()).expect(VALID_LAYOUT);
            for fragment in data.chunks(fragment_bytes) {
                encoder.add_original_shard(&fragment[stripe.clone()]).expect(VALID_LAYOUT);
            }
            let result = encoder.encode().expect(VALID_LAYOUT);
            for (fragment, bytes) in parity.chunks_mut(fragment_bytes).zip(result.recovery_iter()) {
                fragment[stripe.clone()].copy_from_slice(bytes);
            }
        }
        let chunk_hashes =
            Vec::from_iter(file.chunks(fragment_bytes).map(|bytes| hash_chunks(layout, bytes)));
        let tree = Tree::new(chunk_hashes.iter().map(|hashes| compute_root(hashes)).collect());
        Self { bytes: file.into(), fragment_bytes, chunk_hashes, tree }
    }

    /// Decodes `version` from `data_count` of its whole `fragments`, and encodes it again.
    pub fn reconstruct(version: &Version, fragments: &BTreeMap<u16, Vec<u8>>) -> Result<Self> {
        let mut file = decode_data(&version.layout, fragments);
        file.truncate(version.file_bytes as usize);
        let encoded = Self::new(&version.layout, file);
        let is_consistent = encoded.root() == version.fragments_root;
        is_consistent.then_some(encoded).ok_or(ArchiveError::InconsistentFragments)
    }

    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    pub fn get_file(&self, version: &Version) -> Bytes {
        self.bytes.slice(..version.file_bytes as usize)
    }

    pub fn get_fragment(&self, index: u16) -> Option<Fragment> {
        let chunk_hashes = self.chunk_hashes.get(usize::from(index))?.clone();
        let start = usize::from(index) * self.fragment_bytes;
        let Ok(path) = self.tree.prove_leaves(self.chunk_hashes.len() as u64, &[index.into()]);
        let bytes = self.bytes.slice(start..start + self.fragment_bytes);
        Some(Fragment { index, bytes, chunk_hashes, path })
    }
}

impl Fragment {
    /// Returns `None` unless the fragment has `chunks`.
    pub(crate) fn prove_chunks(
        self,
        version: &Version,
        chunks: Range<u32>,
    ) -> Option<ProvenChunks> {
        let bytes = self.bytes.slice(version.locate_chunks(&chunks)?);
        Some(ProvenChunks::new(bytes, chunks, self.chunk_hashes, self.path))
    }
}

impl ProvenChunks {
    /// `chunk_hashes` are those of the whole fragment, which has `chunks`.
    pub fn new(
        bytes: Bytes,
        chunks: Range<u32>,
        chunk_hashes: Vec<Hash>,
        fragment_path: Vec<Hash>,
    ) -> Self {
        let (chunk_count, indexes) = (chunk_hashes.len(), Vec::from_iter(chunks.map(u64::from)));
        let Ok(chunk_path) = Tree::new(chunk_hashes).prove_leaves(chunk_count as u64, &indexes);
        Self { bytes, chunk_path, fragment_path }
    }

    /// Returns the hashes of `chunks`, if these are those chunks of the fragment `index` of `version`.
    pub fn verify(&self, version: &Version, index: u16, chunks: Range<u32>) -> Option<Vec<Hash>> {
        version.locate_chunks(&chunks).filter(|range| range.len() == self.bytes.len())?;
        let hashes = hash_chunks(&version.layout, &self.bytes);
        let leaves = Vec::from_iter(chunks.map(u64::from).zip(hashes.iter().copied()));
        let root = compute_proven_root(version.chunk_count().into(), &leaves, &self.chunk_path);
        let leaf = [(index.into(), root.ok()?)];
        let count = version.layout.fragment_count.into();
        let root = compute_proven_root(count, &leaf, &self.fragment_path).ok()?;
        (root == version.fragments_root).then_some(hashes)
    }
}

/// Returns one range of each data fragment, in index order. `parts` has that range of at least
/// `data_count` fragments, by index. The range starts and ends at multiples of 64 bytes.
pub fn decode_data(layout: &Layout, parts: &BTreeMap<u16, Vec<u8>>) -> Vec<u8> {
    let [data_count, count] = [layout.data_count, layout.fragment_count].map(usize::from);
    assert!(parts.len() >= data_count, "{} fragments cannot decode {layout:?}", parts.len());
    let part_bytes = parts.values().next().map_or(0, Vec::len);
    let mut data = vec![0; data_count * part_bytes];
    for (index, part) in parts.range(..layout.data_count) {
        data[usize::from(*index) * part_bytes..][..part_bytes].copy_from_slice(part);
    }
    let mut decoder =
        ReedSolomonDecoder::new(data_count, count - data_count, 64).expect(VALID_LAYOUT);
    for stripe in list_stripes(part_bytes, DECODING_STRIPE_BYTES) {
        decoder.reset(data_count, count - data_count, stripe.len()).expect(VALID_LAYOUT);
        for (index, part) in parts.iter().take(data_count) {
            let (index, bytes) = (usize::from(*index), &part[stripe.clone()]);
            match index.checked_sub(data_count) {
                None => decoder.add_original_shard(index, bytes),
                Some(parity_index) => decoder.add_recovery_shard(parity_index, bytes),
            }
            .expect(VALID_LAYOUT);
        }
        for (index, bytes) in decoder.decode().expect(VALID_LAYOUT).restored_original_iter() {
            data[index * part_bytes..][stripe.clone()].copy_from_slice(bytes);
        }
    }
    data
}

fn list_stripes(length: usize, width: usize) -> impl Iterator<Item = Range<usize>> {
    (0..length).step_by(width).map(move |start| start..length.min(start + width))
}
