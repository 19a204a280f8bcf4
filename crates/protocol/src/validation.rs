//! What two validators of a lane sign, so that the other replicas need not decode its blocks.
//! See docs/validators.md.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    BlockId, BlockMetadata, Domain, GenerationNumber, Hash, HashedBlock, Height, LaneId, NodeId,
    NodeRole, Registry, Result, Signature, SignatureBatch, Signed, Statement, ensure, hash_value,
    work::{Operation, record_work},
};

/// The validators of each lane in one generation. By default every replica validates every lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneValidators(Arc<Vec<Vec<NodeId>>>);

impl LaneValidators {
    /// Whether the lanes have lists of validators, whose signatures their blocks then need.
    pub fn is_named(&self) -> bool {
        !self.0.is_empty()
    }

    /// Returns `None` if every replica validates `lane`.
    pub fn get_lane(&self, lane: LaneId) -> Option<&[NodeId]> {
        self.0.get(usize::from(lane.0)).map(Vec::as_slice)
    }

    pub(crate) fn lane_count(&self) -> usize {
        self.0.len()
    }
}

/// Takes the lists in the order of the lanes.
impl FromIterator<Vec<NodeId>> for LaneValidators {
    fn from_iter<T: IntoIterator<Item = Vec<NodeId>>>(lists: T) -> Self {
        Self(Arc::new(Vec::from_iter(lists)))
    }
}

/// What a replica needs from a block to store it and to check a cut.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    pub metadata: BlockMetadata,
    pub hash: Hash,
    pub premises: Vec<BlockId>,
}

impl BlockSummary {
    pub fn new(block: &HashedBlock) -> Self {
        Self { metadata: block.metadata, hash: block.hash(), premises: block.list_premises() }
    }
}

/// Consecutive blocks of one lane and generation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchContent {
    pub summaries: Vec<BlockSummary>,
    pub encodings: Vec<Bytes>,
}

impl BatchContent {
    pub fn new(blocks: &[Arc<HashedBlock>]) -> Self {
        Self {
            summaries: blocks.iter().map(|block| BlockSummary::new(block)).collect(),
            encodings: blocks.iter().map(|block| block.bytes().clone()).collect(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.encodings.iter().map(Bytes::len).sum()
    }

    pub fn compute_hash(&self) -> Hash {
        hash_value(Domain::BatchContent, self)
    }
}

/// States that the signer has admitted every block under each of `roots`, and that the summaries of
/// the content with `content_hash` are those of its encodings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    pub lane: LaneId,
    pub generation: GenerationNumber,
    pub first_height: Height,
    /// The lane's root after each block, so a cut may end at any of them.
    pub roots: Vec<Hash>,
    pub content_hash: Hash,
}

impl Statement for BatchHeader {
    const DOMAIN: Domain = Domain::BatchHeader;
    const SIGNER_ROLE: NodeRole = NodeRole::Storage;
}

impl BatchHeader {
    pub fn last_height(&self) -> Height {
        self.first_height.saturating_add(self.roots.len() as Height).saturating_sub(1)
    }

    /// Returns `None` for a `height` outside the batch.
    pub fn get_root(&self, height: Height) -> Option<Hash> {
        self.roots.get(usize::try_from(height.checked_sub(self.first_height)?).ok()?).copied()
    }

    /// Adds to `batch` the `signatures` of storage nodes for this header.
    pub fn queue_signatures(
        &self,
        registry: &Registry,
        signatures: impl IntoIterator<Item = (NodeId, Signature)>,
        batch: &mut SignatureBatch,
    ) -> Result<()> {
        let digest = self.compute_digest();
        for (signer, signature) in signatures {
            batch.push(registry.get_key(signer, NodeRole::Storage)?, digest, signature);
            record_work(Operation::HeaderSignatureCheck, 1);
        }
        Ok(())
    }

    /// Checks that `content` has the blocks that this header names.
    pub fn check_content(&self, content: &BatchContent) -> Result<()> {
        let positions = content
            .summaries
            .iter()
            .map(|summary| (summary.metadata.lane, summary.metadata.term, summary.metadata.height));
        let heights = self.first_height..=self.last_height();
        ensure!(
            !self.roots.is_empty()
                && content.encodings.len() == self.roots.len()
                && positions.eq(heights.map(|height| (
                    self.lane,
                    self.generation.to_term(),
                    height
                )))
                && content.compute_hash() == self.content_hash,
            InvalidProof,
            "the blocks from height {} of lane {} do not match their batch header",
            self.first_height,
            self.lane
        );
        Ok(())
    }
}

/// A batch header with the signatures of the lane's leader and of a second validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatedBatch {
    pub header: BatchHeader,
    pub signers: BatchSigners,
    pub signatures: [Signature; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchSigners(pub [NodeId; 2]);

impl BatchSigners {
    /// Whether these are two different members of `validators`.
    pub fn are_among(&self, validators: &[NodeId]) -> bool {
        let [leader, validator] = self.0;
        leader != validator && validators.contains(&leader) && validators.contains(&validator)
    }
}

impl ValidatedBatch {
    /// Adds the `signature` of `validator` to the header that the `leader` has signed.
    pub fn new(leader: Signed<BatchHeader>, validator: NodeId, signature: Signature) -> Self {
        Self {
            header: leader.statement,
            signers: BatchSigners([leader.signer, validator]),
            signatures: [leader.signature, signature],
        }
    }

    /// Adds both signatures to `batch`. Only the generation tells whether the signers are validators.
    pub fn queue_signatures(&self, registry: &Registry, batch: &mut SignatureBatch) -> Result<()> {
        self.header.queue_signatures(
            registry,
            self.signers.0.into_iter().zip(self.signatures),
            batch,
        )
    }
}
