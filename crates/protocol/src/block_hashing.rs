//! Hashes several blocks stage by stage. A wide tier's block has about ten entries, and its proposals
//! one or two, so only the inputs of a whole push fill the passes of [`hash_values`].

use smallvec::SmallVec;

use crate::{
    Block, BlockHeader, Domain, Hash, HashedEntry, Proposal, Record, ShardId, hash_values,
    merkle::{self, Tree},
    work::{Operation, record_work},
};

/// Computes the hashes that the compact decoder leaves out of the entries of `blocks`.
pub(crate) fn hash_entries<'a>(blocks: impl Iterator<Item = &'a mut Block>) {
    let mut entries = Vec::with_capacity(256);
    for record in blocks.flat_map(|block| &mut block.records) {
        if let Record::Proposal(proposal) = record {
            entries.extend(&mut proposal.entries);
        }
    }
    HashedEntry::compute_hashes(&mut entries);
}

/// Returns the header and the tree of record hashes of each of `blocks`.
pub(crate) fn build_headers(blocks: &[&Block]) -> Vec<(BlockHeader, Tree)> {
    let record_count = blocks.iter().map(|block| block.records.len()).sum();
    record_work(Operation::RecordHashing, record_count);
    let mut proposals = Vec::with_capacity(record_count);
    proposals
        .extend(blocks.iter().flat_map(|block| block.proposals()).map(|(_, proposal)| proposal));
    let mut proposal_hashes = compute_record_hashes(&proposals).into_iter();
    let mut get_record_hash = |record: &Record| match record {
        Record::Proposal(_) => proposal_hashes.next().expect("each proposal has a hash"),
        _ => record.compute_hash(),
    };
    let leaves =
        blocks.iter().map(|block| block.records.iter().map(&mut get_record_hash).collect());
    let trees = Tree::build_all(leaves);
    let shard_digests = compute_shard_digests(blocks.iter().map(|block| block.entries()));
    let build_header = |((block, tree), shard_digests): ((&&Block, Tree), _)| {
        (BlockHeader { metadata: block.metadata, records_root: tree.root(), shard_digests }, tree)
    };
    blocks.iter().zip(trees).zip(shard_digests).map(build_header).collect()
}

/// Returns [`Proposal::compute_record_hash`] of each of `proposals`.
fn compute_record_hashes(proposals: &[&Proposal]) -> Vec<Hash> {
    let digests = hash_values(proposals.iter().map(|Proposal { header, entries, .. }| {
        let leaves = SmallVec::<[Hash; 4]>::from_iter(entries.iter().map(HashedEntry::log_hash));
        (Domain::Proposal, (header, entries.len() as u32, merkle::compute_root(&leaves)))
    }));
    let evidence_hashes =
        hash_values(proposals.iter().map(|proposal| (Domain::Evidence, &proposal.evidence)));
    let parts = proposals.iter().zip(digests.iter().zip(&evidence_hashes));
    hash_values(parts.map(|(proposal, (digest, evidence_hash))| {
        (Domain::ProposalRecord, (digest, &proposal.signature, evidence_hash))
    }))
}

/// For each of `entry_lists`, returns the hash of each shard's log hashes, in ascending shard order.
pub(crate) fn compute_shard_digests<'a>(
    entry_lists: impl ExactSizeIterator<Item = impl IntoIterator<Item = &'a HashedEntry>>,
) -> Vec<Vec<(ShardId, Hash)>> {
    let mut digest_lists = vec![Vec::new(); entry_lists.len()];
    let mut leaves = Vec::with_capacity(256);
    for (list_index, entries) in entry_lists.enumerate() {
        let start = leaves.len();
        leaves
            .extend(entries.into_iter().map(|entry| (list_index, entry.process().shard(), entry)));
        leaves[start..].sort_by_key(|(_, shard, _)| *shard);
    }
    let hashes = Vec::from_iter(leaves.iter().map(|(.., entry)| entry.log_hash()));
    let (mut groups, mut remaining) = (Vec::with_capacity(leaves.len()), hashes.as_slice());
    for group in leaves.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
        let hashes = remaining.split_off(..group.len()).expect("each leaf has a hash");
        groups.push((group[0].0, group[0].1, hashes));
    }
    let digests = hash_values(groups.iter().map(|(.., hashes)| (Domain::ShardDigest, *hashes)));
    let mut digests = digests.into_iter();
    for list in groups.chunk_by(|left, right| left.0 == right.0) {
        digest_lists[list[0].0] =
            list.iter().map(|(_, shard, _)| *shard).zip(&mut digests).collect();
    }
    digest_lists
}
