//! Blocks: the unit of replication in a lane.

use std::{ops::Deref, sync::OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Assignment, BlockId, Domain, Error, Hash, HashedEntry, Height, LaneId, LaneProof, Proposal,
    ProposalSlice, Record, RecordProof, RegistryVersion, Result, ShardId, Term, Timestamp,
    compact::{self, Encoding},
    decode, ensure, get_encoded_size, hash_value,
    limits::{MAX_BATCH_ITEMS, check_limit},
    merkle::{Tree, compute_proven_root},
    work::{Operation, record_work},
};

/// The fields that a block and its header share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockMetadata {
    pub lane: LaneId,
    pub height: Height,
    /// The Raft term of the lane's leader, or under cuts the number of its generation.
    pub term: Term,
    /// Never decreases within a lane.
    pub time: Timestamp,
    /// The lowest registry version that a proposal in this block may name. Never decreases.
    pub registry_version: RegistryVersion,
    /// Index of the lane's replica set in the registry.
    pub membership: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub metadata: BlockMetadata,
    pub records: Vec<Record>,
}

impl Block {
    /// The proposals, each with its record index.
    pub fn proposals(&self) -> impl Iterator<Item = (u16, &Proposal)> + Clone {
        (0..=u16::MAX).zip(&self.records).filter_map(|(index, record)| match record {
            Record::Proposal(proposal) => Some((index, proposal)),
            _ => None,
        })
    }

    pub fn entries(&self) -> impl Iterator<Item = &HashedEntry> {
        self.proposals().flat_map(|(_, proposal)| &proposal.entries)
    }
}

/// Commits to a block. Its hash is leaf `height - 1` of the lane's tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockHeader {
    pub metadata: BlockMetadata,
    pub records_root: Hash,
    /// One digest for each shard with entries, so that a subscriber detects an omission.
    pub shard_digests: Vec<(ShardId, Hash)>,
}

impl BlockHeader {
    pub fn compute_hash(&self) -> Hash {
        hash_value(Domain::Block, self)
    }

    /// Checks that `path` links the record with `record_hash` to `records_root`.
    pub(crate) fn check_record(
        &self,
        record_count: u16,
        record_index: u16,
        path: &[Hash],
        record_hash: Hash,
    ) -> Result<()> {
        let leaf = (record_index.into(), record_hash);
        let root = compute_proven_root(record_count.into(), &[leaf], path)?;
        let height = self.metadata.height;
        ensure!(root == self.records_root, InvalidProof, "record is not in block {height}");
        Ok(())
    }
}

/// Returns, in ascending shard order, the hash of each shard's list of log hashes.
pub(crate) fn compute_shard_digests<'a>(
    entries: impl IntoIterator<Item = &'a HashedEntry>,
) -> Vec<(ShardId, Hash)> {
    let mut leaves: Vec<_> =
        entries.into_iter().map(|entry| (entry.process().shard(), entry)).collect();
    leaves.sort_by_key(|(shard, _)| *shard);
    let mut hashes = Vec::with_capacity(leaves.len());
    let hash_shard = |leaves: &[(ShardId, &HashedEntry)]| {
        hashes.clear();
        hashes.extend(leaves.iter().map(|(_, entry)| entry.log_hash()));
        (leaves[0].0, hash_value(Domain::ShardDigest, &hashes))
    };
    leaves.chunk_by(|left, right| left.0 == right.0).map(hash_shard).collect()
}

/// A block with its compact encoding, header and hash.
#[derive(Debug)]
pub struct HashedBlock {
    /// Equal to that of the block, but reading it never restores the evidence.
    pub metadata: BlockMetadata,
    /// Its proposals have no evidence if `released` is set.
    block: Block,
    released: Option<ReleasedEvidence>,
    encoding: Encoding,
    canonical_size: usize,
    header: BlockHeader,
    hash: Hash,
    record_tree: Tree,
}

#[derive(Debug)]
struct ReleasedEvidence {
    premises: Vec<BlockId>,
    /// The whole block, once something has needed it again.
    restored: OnceLock<Box<Block>>,
}

impl HashedBlock {
    pub fn new(block: Block) -> Self {
        let encoding = compact::encode_block(&block);
        Self::from_parts(block, encoding)
    }

    /// Decodes [`HashedBlock::bytes`], or the canonical encoding that earlier releases stored.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        if compact::is_compact(&bytes) {
            let (block, encoding) = compact::decode_block(bytes)
                .map_err(|error| Error::Malformed(error.to_string()))?;
            return Ok(Self::from_parts(block, encoding));
        }
        let block: Block = decode(&bytes)?;
        check_limit("record count", block.records.len(), MAX_BATCH_ITEMS)?;
        Ok(Self::new(block))
    }

    pub fn decode_all(encodings: Vec<Bytes>) -> Result<Vec<Self>> {
        encodings.into_iter().map(Self::decode).collect()
    }

    fn from_parts(block: Block, encoding: Encoding) -> Self {
        record_work(Operation::RecordHashing, block.records.len());
        let record_tree = Tree::new(block.records.iter().map(Record::compute_hash).collect());
        let header = BlockHeader {
            metadata: block.metadata,
            records_root: record_tree.root(),
            shard_digests: compute_shard_digests(block.entries()),
        };
        Self {
            canonical_size: get_encoded_size(&block),
            hash: header.compute_hash(),
            metadata: block.metadata,
            block,
            released: None,
            encoding,
            header,
            record_tree,
        }
    }

    /// Frees the decoded evidence, which is half of a block's allocations and of which a follower
    /// needs only the premises. The next dereference decodes the block again.
    pub fn release_evidence(&mut self) {
        let premises = self.list_premises();
        self.released = Some(ReleasedEvidence { premises, restored: OnceLock::new() });
        for record in &mut self.block.records {
            if let Record::Proposal(proposal) = record {
                proposal.evidence = Vec::new();
            }
        }
    }

    /// The block without decoding anything, so its proposals may lack their evidence.
    pub fn without_evidence(&self) -> &Block {
        &self.block
    }

    pub fn entries(&self) -> impl Iterator<Item = &HashedEntry> {
        self.block.entries()
    }

    /// See [`Block::list_premises`].
    pub fn list_premises(&self) -> Vec<BlockId> {
        let released = self.released.as_ref();
        released.map_or_else(|| self.block.list_premises(), |released| released.premises.clone())
    }

    /// The compact encoding. Equal blocks may have different ones.
    pub fn bytes(&self) -> &Bytes {
        &self.encoding.bytes
    }

    /// The offset in [`HashedBlock::bytes`] of each entry, where [`crate::CompactEntry`] decodes it.
    pub fn entry_offsets(&self) -> &[u32] {
        &self.encoding.entry_offsets
    }

    /// The length of the canonical encoding.
    pub fn canonical_size(&self) -> usize {
        self.canonical_size
    }

    pub fn header(&self) -> &BlockHeader {
        &self.header
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn record_hashes(&self) -> &[Hash] {
        self.record_tree.leaves()
    }

    pub fn height(&self) -> Height {
        self.block.metadata.height
    }

    /// Returns the assignment of the first entry that matches; `lane_proof` proves this block alone.
    pub fn prove_entry(
        &self,
        is_match: impl Fn(&HashedEntry) -> bool,
        lane_proof: LaneProof,
    ) -> Option<Assignment> {
        let (record_index, proposal, entry_index) =
            self.proposals().find_map(|(index, proposal)| {
                Some((index, proposal, proposal.entries.iter().position(&is_match)? as u16))
            })?;
        let slice = slice_proposal(proposal, &[entry_index]);
        Some(Assignment { slice, proof: self.prove_record(record_index, lane_proof) })
    }

    /// Returns the matching entries of each proposal that has some, with its record index.
    pub fn slice_proposals(
        &self,
        is_match: impl Fn(&HashedEntry) -> bool,
    ) -> impl Iterator<Item = (u16, ProposalSlice)> {
        self.proposals().filter_map(move |(record_index, proposal)| {
            let matches = proposal.entries.iter().enumerate().filter(|(_, entry)| is_match(entry));
            let indexes = Vec::from_iter(matches.map(|(index, _)| index as u16));
            (!indexes.is_empty()).then(|| (record_index, slice_proposal(proposal, &indexes)))
        })
    }

    /// Extends `lane_proof`, which proves this block alone, to the record at `record_index`.
    pub fn prove_record(&self, record_index: u16, lane_proof: LaneProof) -> RecordProof {
        self.locate_record(record_index).into_proof(lane_proof)
    }

    pub fn locate_record(&self, record_index: u16) -> RecordLocation {
        let record = self.record_tree.prune(vec![(record_index, ())]);
        RecordLocation {
            record_count: record.leaf_count,
            record_index,
            record_path: record.proof,
            header: self.header.clone(),
        }
    }
}

fn slice_proposal(proposal: &Proposal, indexes: &[u16]) -> ProposalSlice {
    proposal.build_slice(&proposal.build_tree(), proposal.compute_evidence_hash(), indexes)
}

/// The part of a [`RecordProof`] that does not depend on a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordLocation {
    record_count: u16,
    record_index: u16,
    record_path: Vec<Hash>,
    header: BlockHeader,
}

impl RecordLocation {
    pub fn height(&self) -> Height {
        self.header.metadata.height
    }

    /// Returns the hash of the block, after checking that it has the record with `record_hash`.
    pub(crate) fn verify(&self, record_hash: Hash) -> Result<Hash> {
        let Self { record_count, record_index, record_path, header } = self;
        header.check_record(*record_count, *record_index, record_path, record_hash)?;
        Ok(header.compute_hash())
    }

    /// Adds `lane_proof`, which proves the record's block alone.
    pub fn into_proof(self, lane_proof: LaneProof) -> RecordProof {
        let Self { record_count, record_index, record_path, header } = self;
        RecordProof { record_count, record_index, record_path, header, lane_proof }
    }
}

impl Deref for HashedBlock {
    type Target = Block;

    fn deref(&self) -> &Block {
        let Some(released) = &self.released else { return &self.block };
        released.restored.get_or_init(|| {
            Box::new(
                Self::decode(self.bytes().clone()).expect("these bytes were decoded before").block,
            )
        })
    }
}
