//! Votes, certificates, and proofs that blocks and records are certified.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockHeader, Domain, Error, Hash, Height, LaneHead, LaneId, NodeId, NodeRole, Record,
    RecordLocation, Registry, Result, Signature, Statement, Term, ensure, get_term_epoch,
    merkle::compute_proven_root, signed::verify_quorum,
};

/// States that the signer durably stores the blocks up to `height`, whose tree has `root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub lane: LaneId,
    pub term: Term,
    pub height: Height,
    pub root: Hash,
    /// Index of the replica set whose majority certifies this block.
    pub membership: u32,
}

impl Statement for Vote {
    const DOMAIN: Domain = Domain::Vote;
    const SIGNER_ROLE: NodeRole = NodeRole::Storage;
}

/// Equal votes of a majority of a lane's replicas. It covers every block up to its height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub vote: Vote,
    /// In ascending signer order.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl Certificate {
    /// Checks the history, the quorum and the signatures. `registry` caches success.
    pub fn verify(&self, registry: &Registry) -> Result<()> {
        let Vote { lane, term, membership, .. } = self.vote;
        let (epoch, known_epoch) = (get_term_epoch(term), registry.recovery_epoch());
        ensure!(
            epoch >= known_epoch,
            InvalidProof,
            "the certificate precedes the recovery of epoch {known_epoch}, which may have lost its blocks"
        );
        // The control lane's later certificates also prove the records before a recovery.
        ensure!(
            epoch == known_epoch || lane == LaneId::CONTROL,
            StaleRegistry,
            "the certificate follows the recovery of epoch {epoch}, which the registry lacks"
        );
        let replicas =
            registry.get_replica_sets(lane).get(membership as usize).ok_or_else(|| {
                Error::StaleRegistry(format!("lane {lane} has no replica set {membership}"))
            })?;
        verify_quorum(registry, &self.vote, &self.signatures, replicas, replicas.len() / 2 + 1)?;
        registry.record_certificate(self);
        Ok(())
    }
}

/// Links the head of a lane to a certificate of the lane of cuts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutPath {
    pub head: LaneHead,
    /// The record of `head` in a cut.
    pub location: RecordLocation,
    /// Proves that cut under the certified root.
    pub path: Vec<Hash>,
}

/// Certifies a prefix of one lane, by votes for that lane or for a cut that covers it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneCertificate {
    pub certificate: Arc<Certificate>,
    /// Present exactly if the votes are for [`LaneId::CUTS`].
    pub cut: Option<CutPath>,
}

impl LaneCertificate {
    /// Returns the certified prefix.
    pub fn head(&self) -> LaneHead {
        let Vote { lane, height, root, .. } = self.certificate.vote;
        self.cut.as_ref().map_or(LaneHead { lane, height, root }, |cut| cut.head)
    }

    pub fn verify(&self, registry: &Registry) -> Result<()> {
        let Vote { lane, height, root, .. } = self.certificate.vote;
        ensure!(
            self.cut.is_some() == (lane == LaneId::CUTS),
            InvalidProof,
            "only votes for the lane of cuts have a cut path"
        );
        if let Some(CutPath { head, location, path }) = &self.cut {
            let cut_hash = location.verify(Record::Head(*head).compute_hash())?;
            LaneHead { lane, height, root }.check_blocks(location.height(), &[cut_hash], path)?;
        }
        self.certificate.verify(registry)
    }
}

impl From<Arc<Certificate>> for LaneCertificate {
    fn from(certificate: Arc<Certificate>) -> Self {
        Self { certificate, cut: None }
    }
}

/// The cut path has no tag, so the encoding of a lane's own certificate is that of [`Certificate`].
impl BorshSerialize for LaneCertificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.certificate.serialize(writer)?;
        self.cut.iter().try_for_each(|cut| cut.serialize(writer))
    }
}

impl BorshDeserialize for LaneCertificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let certificate = Arc::<Certificate>::deserialize_reader(reader)?;
        let has_cut = certificate.vote.lane == LaneId::CUTS;
        let cut = has_cut.then(|| CutPath::deserialize_reader(reader)).transpose()?;
        Ok(Self { certificate, cut })
    }
}

impl LaneHead {
    /// Checks that `path` links `hashes`, those of the blocks from `first_height` on, to this head.
    pub fn check_blocks(&self, first_height: Height, hashes: &[Hash], path: &[Hash]) -> Result<()> {
        let Self { lane, height, root } = *self;
        let leaves: Vec<_> =
            (first_height.wrapping_sub(1)..height).zip(hashes.iter().copied()).collect();
        ensure!(
            leaves.len() == hashes.len(),
            InvalidProof,
            "blocks from height {first_height} are outside the certified height {height}"
        );
        ensure!(
            compute_proven_root(height, &leaves, path)? == root,
            InvalidProof,
            "blocks from height {first_height} are not under the certified root of lane {lane}"
        );
        Ok(())
    }
}

/// Links consecutive blocks to a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneProof {
    pub path: Vec<Hash>,
    pub certificate: Arc<LaneCertificate>,
}

impl LaneProof {
    /// Checks that `headers` are the certified blocks of `lane` from `first_height` on.
    pub fn verify<'a>(
        &self,
        registry: &Registry,
        lane: LaneId,
        first_height: Height,
        headers: impl IntoIterator<Item = &'a BlockHeader>,
    ) -> Result<()> {
        let mut hashes = Vec::new();
        for (offset, header) in (0..).zip(headers) {
            let height = header.metadata.height;
            ensure!(
                height > 0 && height.checked_sub(offset) == Some(first_height),
                InvalidProof,
                "block {height} is at offset {offset} of a range that starts at {first_height}"
            );
            hashes.push(header.compute_hash());
        }
        self.verify_hashes(registry, lane, first_height, &hashes)
    }

    /// Checks that `hashes` are those of the certified blocks of `lane` from `first_height` on.
    pub fn verify_hashes(
        &self,
        registry: &Registry,
        lane: LaneId,
        first_height: Height,
        hashes: &[Hash],
    ) -> Result<()> {
        let head = self.certificate.head();
        ensure!(
            head.lane == lane,
            InvalidProof,
            "certificate is for lane {}, expected {lane}",
            head.lane
        );
        head.check_blocks(first_height, hashes, &self.path)?;
        self.certificate.verify(registry)
    }
}

/// Links one record to a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordProof {
    pub record_count: u16,
    pub record_index: u16,
    pub record_path: Vec<Hash>,
    pub header: BlockHeader,
    pub lane_proof: LaneProof,
}

impl RecordProof {
    /// Checks that the record with `record_hash` is certified in `lane`.
    pub fn verify(&self, registry: &Registry, lane: LaneId, record_hash: Hash) -> Result<()> {
        let Self { record_count, record_index, record_path, header, lane_proof } = self;
        header.check_record(*record_count, *record_index, record_path, record_hash)?;
        lane_proof.verify(registry, lane, header.metadata.height, [header])
    }
}
