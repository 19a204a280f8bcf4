//! Grants, and the batches of entries that a scheduler signs under them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::{
    Domain, Evidence, Hash, HashedEntry, Height, Identity, LaneId, NodeId, NodeRole, Record,
    Registry, RegistryVersion, Result, ShardId, Signature,
    encoding::{define_byte_array, deserialize_batch},
    hash_value,
    merkle::{self, Pruned, Tree},
};

/// Gives one scheduler the exclusive right to extend the logs of `shards`, until a later grant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub lane: LaneId,
    /// The height of the block that holds this grant.
    pub epoch: Height,
    pub scheduler: NodeId,
    /// Copied from the scheduler's request, so that a restarted scheduler never adopts an old grant.
    pub nonce: u128,
    pub shards: Vec<ShardId>,
}

impl Grant {
    /// Set in the nonce of every successor, and in none that a scheduler requests.
    pub const DERIVED_NONCE_BIT: u128 = 1 << 127;

    /// Returns the hash by which proposals name this grant: that of its record.
    pub fn compute_hash(&self) -> Hash {
        Record::Grant(self.clone()).compute_hash()
    }

    /// Returns the grant that replaces this one at `epoch`, when a new generation keeps its first
    /// `proposal_count` proposals. A derived nonce identifies the state from which its grant starts,
    /// so a scheduler that missed one successor recognizes the next. A requested nonce does not,
    /// because a duplicated request can be granted twice.
    pub fn derive_successor(&self, proposal_count: u64, epoch: Height) -> Self {
        let mut successor = Self { epoch, ..self.clone() };
        if proposal_count > 0 || self.nonce & Self::DERIVED_NONCE_BIT == 0 {
            let digest = hash_value(Domain::Record, &(Record::Grant(self.clone()), proposal_count));
            successor.nonce =
                u128::from_le_bytes(digest.0.as_chunks().0[0]) | Self::DERIVED_NONCE_BIT;
        }
        successor
    }
}

define_byte_array!(
    /// The first 16 bytes of a proposal's record hash. Only a second preimage would help a forger,
    /// so it is as strong as the signature that covers it (journal/decisions/chained-proposals.md).
    ProposalLink, 16, "a proposal link"
);

impl ProposalLink {
    pub fn from_record_hash(record_hash: &Hash) -> Self {
        Self(record_hash.0.as_chunks().0[0])
    }
}

/// Starts a header that has a link, where one without has its scheduler. No node has this id.
const LINKED_HEADER_TAG: NodeId = NodeId(u16::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProposalHeader {
    pub scheduler: NodeId,
    pub grant: Hash,
    /// Position among the proposals of `grant`, from 0.
    pub sequence: u64,
    /// Decides committees and the presence of modules for these entries.
    pub registry_version: RegistryVersion,
    /// Names the proposal at `sequence - 1`, whose signature a replica then need not verify. `None`
    /// is format version 1, which the first proposal of a grant has. Admission does not depend on it.
    pub previous: Option<ProposalLink>,
}

impl BorshSerialize for ProposalHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(link) = &self.previous {
            (LINKED_HEADER_TAG, link).serialize(writer)?;
        }
        (self.scheduler, &self.grant, self.sequence, self.registry_version).serialize(writer)
    }
}

impl BorshDeserialize for ProposalHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (previous, scheduler) = match NodeId::deserialize_reader(reader)? {
            LINKED_HEADER_TAG => {
                let (link, scheduler) = BorshDeserialize::deserialize_reader(reader)?;
                (Some(link), scheduler)
            }
            scheduler => (None, scheduler),
        };
        let (grant, sequence, registry_version) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { scheduler, grant, sequence, registry_version, previous })
    }
}

impl ProposalHeader {
    /// Returns the header of the first proposal under `grant`.
    pub fn for_grant(grant: &Grant, registry_version: RegistryVersion) -> Self {
        let (scheduler, grant) = (grant.scheduler, grant.compute_hash());
        Self { scheduler, grant, sequence: 0, registry_version, previous: None }
    }

    /// Returns the header that follows the proposal with this header and `record_hash`.
    pub fn derive_successor(&self, record_hash: &Hash) -> Self {
        let previous = Some(ProposalLink::from_record_hash(record_hash));
        Self { sequence: self.sequence.wrapping_add(1), previous, ..*self }
    }

    /// Whether a signature over this header vouches for the proposal with `header` and `record_hash`.
    /// Equal schedulers keep one scheduler from vouching for another, and consecutive sequences
    /// give each attempt at a second preimage a single target.
    pub fn is_successor_of(&self, header: &Self, record_hash: &Hash) -> bool {
        Self { registry_version: header.registry_version, ..*self }
            == header.derive_successor(record_hash)
    }

    /// Returns the digest that the scheduler signs; `root` is over the entries' log hashes.
    pub fn compute_digest(&self, entry_count: usize, root: Hash) -> Hash {
        hash_value(Domain::Proposal, &(self, entry_count as u32, root))
    }
}

/// Entries under one scheduler signature, with the attestations of their process messages.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub header: ProposalHeader,
    pub signature: Signature,
    #[borsh(deserialize_with = "deserialize_batch")]
    pub entries: Vec<HashedEntry>,
    pub evidence: Vec<Evidence>,
}

pub(crate) fn collect_log_hashes<'a>(
    entries: impl IntoIterator<Item = &'a HashedEntry>,
) -> Vec<Hash> {
    entries.into_iter().map(HashedEntry::log_hash).collect()
}

fn compute_record_hash(digest: Hash, signature: &Signature, evidence_hash: Hash) -> Hash {
    hash_value(Domain::ProposalRecord, &(digest, signature, evidence_hash))
}

impl Proposal {
    /// Signs `entries` and also returns their tree, for [`Proposal::build_slice`].
    pub fn sign(
        identity: &Identity,
        header: ProposalHeader,
        entries: Vec<HashedEntry>,
        evidence: Vec<Evidence>,
    ) -> (Self, Tree) {
        let tree = Tree::new(collect_log_hashes(&entries));
        let signature = identity.sign(header.compute_digest(entries.len(), tree.root()));
        (Self { header, signature, entries, evidence }, tree)
    }

    pub fn build_tree(&self) -> Tree {
        Tree::new(collect_log_hashes(&self.entries))
    }

    /// Computes the signed digest from exactly the entries present, so no leaf can be hidden.
    pub fn compute_digest(&self) -> Hash {
        let leaves =
            SmallVec::<[Hash; 4]>::from_iter(self.entries.iter().map(HashedEntry::log_hash));
        let root = merkle::compute_root(&leaves);
        self.header.compute_digest(self.entries.len(), root)
    }

    pub fn compute_evidence_hash(&self) -> Hash {
        hash_value(Domain::Evidence, &self.evidence)
    }

    pub fn compute_record_hash(&self) -> Hash {
        compute_record_hash(self.compute_digest(), &self.signature, self.compute_evidence_hash())
    }

    /// Returns the link to this proposal, whose entries have `tree`.
    pub fn compute_link(&self, tree: &Tree) -> ProposalLink {
        let digest = self.header.compute_digest(self.entries.len(), tree.root());
        let hash = compute_record_hash(digest, &self.signature, self.compute_evidence_hash());
        ProposalLink::from_record_hash(&hash)
    }

    /// Returns the entries at the ascending `indexes`, with their proof.
    pub fn build_slice(&self, tree: &Tree, evidence_hash: Hash, indexes: &[u16]) -> ProposalSlice {
        let items = indexes.iter().map(|index| (*index, self.entries[usize::from(*index)].clone()));
        let entries = tree.prune(items.collect());
        ProposalSlice { header: self.header, signature: self.signature, evidence_hash, entries }
    }
}

/// Some entries of a proposal, with the proof that its scheduler signed them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalSlice {
    pub header: ProposalHeader,
    pub signature: Signature,
    pub evidence_hash: Hash,
    pub entries: Pruned<HashedEntry>,
}

impl ProposalSlice {
    /// Checks the scheduler's signature and returns the hash of the proposal's record.
    pub fn verify(&self, registry: &Registry) -> Result<Hash> {
        let root = self.entries.compute_root(&collect_log_hashes(self.entries.values()))?;
        let digest = self.header.compute_digest(self.entries.leaf_count.into(), root);
        let key = registry.get_key(self.header.scheduler, NodeRole::Scheduler)?;
        key.verify(registry.network_id(), digest, &self.signature)?;
        Ok(compute_record_hash(digest, &self.signature, self.evidence_hash))
    }
}
