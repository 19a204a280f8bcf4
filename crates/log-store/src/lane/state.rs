//! A lane's in-memory state. Each change is queued on the write-ahead log under the lane's lock,
//! and recovery replays it through the same code.

use std::sync::Arc;

use bytes::Bytes;
use veract_protocol::merkle::NodeSource;
use veract_protocol::{
    Certificate, Hash, HashedBlock, Height, LaneHead, LaneId, Record, Term, decode, encode,
};

use super::manifest::Manifest;
use super::operation::Operation;
use super::recent_blocks::RecentBlocks;
use super::tail::Tail;
use super::tree::ResidentTree;
use crate::error::{Result, StoreError, create_damage_error};
use crate::segment::IndexedBlock;
use crate::wal::{Wal, WalPosition};

/// Invariant: `manifest.get_last_height() <= committed_height <= get_last_height()`.
pub(crate) struct LaneState {
    pub(super) lane: LaneId,
    pub(super) manifest: Arc<Manifest>,
    pub(super) tail: Tail,
    pub(super) tree: ResidentTree,
    /// The first height and the term of each run of blocks with one term.
    pub(super) term_starts: Vec<(Height, Term)>,
    pub(super) metadata: Option<(Bytes, WalPosition)>,
    pub(super) certificate: Option<(Certificate, WalPosition)>,
    pub(super) committed_height: Height,
    pub(super) recent_blocks: RecentBlocks,
    /// The height that the lane had according to the replayed records, applied or not.
    logged_height: Height,
}

impl LaneState {
    /// Returns the state of a lane that has no files.
    pub fn new(lane: LaneId) -> Self {
        Self::from_manifest(lane, Manifest::default())
    }

    /// Returns the sealed part of a lane, ready for [`Self::replay`].
    pub fn from_manifest(lane: LaneId, manifest: Manifest) -> Self {
        Self {
            lane,
            tail: Tail::default(),
            tree: ResidentTree::new(manifest.get_last_height(), manifest.peaks.clone()),
            term_starts: manifest.term_starts.clone(),
            metadata: None,
            certificate: None,
            committed_height: manifest.get_last_height(),
            recent_blocks: RecentBlocks::default(),
            logged_height: 0,
            manifest: Arc::new(manifest),
        }
    }

    /// Applies a recovered record. Blocks that are sealed, repeated or after a gap are skipped.
    pub fn replay(
        &mut self,
        position: WalPosition,
        operation: Operation,
        body: &[u8],
    ) -> Result<()> {
        match operation {
            Operation::AppendBlock { height, previous_term } => {
                self.logged_height = self.logged_height.max(height);
                if height <= self.committed_height
                    || self.get_term(height - 1) != Some(previous_term)
                {
                    return Ok(());
                }
                let block = HashedBlock::decode(Bytes::copy_from_slice(body));
                let block = Arc::new(block.map_err(create_damage_error)?);
                if self.get_term(height) != Some(block.metadata.term) {
                    // A block of another term is in its place only if a truncation record is lost.
                    if height <= self.get_last_height() {
                        self.apply_truncation(height - 1);
                    }
                    self.apply_block(IndexedBlock::new(&block), Some(block), position);
                    self.evict_cached_blocks(0);
                }
            }
            Operation::TruncateAfter { height } => {
                self.logged_height = height;
                self.apply_truncation(height.clamp(self.committed_height, self.get_last_height()));
            }
            Operation::SetMetadata => {
                self.metadata = Some((Bytes::copy_from_slice(body), position))
            }
            Operation::SetCertificate => {
                let certificate: Certificate = decode(body).map_err(create_damage_error)?;
                self.logged_height = self.logged_height.max(certificate.vote.height);
                if self.accepts_certificate(&certificate) {
                    self.apply_certificate(certificate, position);
                }
            }
        }
        Ok(())
    }

    /// Whether the replayed records name a block that neither they nor the manifest supplied.
    pub fn has_missing_blocks(&self) -> bool {
        self.logged_height > self.get_last_height()
    }

    pub fn is_empty(&self) -> bool {
        self.get_last_height() == 0
    }

    /// Whether the lane has the blocks whose root at `height` is `root`.
    pub fn has_root(&self, height: Height, root: Hash) -> bool {
        // A root that is not resident belongs to sealed blocks, which are committed already.
        height <= self.get_last_height()
            && self.tree.get_range_root(0..height).map_or(true, |own_root| own_root == root)
    }

    /// Returns the heads of other lanes in the last unsealed block that has any.
    pub fn list_last_heads(&self) -> Vec<LaneHead> {
        let list_heads = |index| {
            let block = HashedBlock::decode(self.tail.get_block(index).bytes.clone()).ok()?;
            let heads = block.records.iter().filter_map(|record| match record {
                Record::Head(head) => Some(*head),
                _ => None,
            });
            Some(Vec::from_iter(heads)).filter(|heads| !heads.is_empty())
        };
        (0..self.tail.get_block_count()).rev().find_map(list_heads).unwrap_or_default()
    }

    /// Logs the recovered height, so that a later replay, from more sealed blocks, cannot apply
    /// the blocks that this one skipped.
    pub fn finish_replay(&self, wal: &Wal) {
        let height = self.get_last_height();
        Operation::TruncateAfter { height }.append_to(wal, self.lane, Bytes::new());
    }

    pub(super) fn append(
        &mut self,
        wal: &Wal,
        indexed: IndexedBlock,
        block: Option<Arc<HashedBlock>>,
    ) {
        let expected_height = self.get_last_height() + 1;
        assert_eq!(indexed.height, expected_height, "lane {} appends blocks in order", self.lane);
        let position = self.log_block(wal, &indexed);
        self.apply_block(indexed, block, position);
    }

    pub(super) fn truncate_after(&mut self, wal: &Wal, height: Height) {
        let Self { lane, committed_height, .. } = *self;
        assert!(
            height >= committed_height,
            "truncating lane {lane} after height {height} would drop committed height {committed_height}"
        );
        if height < self.get_last_height() {
            Operation::TruncateAfter { height }.append_to(wal, lane, Bytes::new());
            self.apply_truncation(height);
        }
    }

    pub(super) fn set_metadata(&mut self, wal: &Wal, metadata: Bytes) {
        let position = Operation::SetMetadata.append_to(wal, self.lane, metadata.clone());
        self.metadata = Some((metadata, position));
    }

    pub(super) fn set_certificate(&mut self, wal: &Wal, certificate: Certificate) {
        if self.accepts_certificate(&certificate) {
            let body = encode(&certificate).into();
            let position = Operation::SetCertificate.append_to(wal, self.lane, body);
            self.apply_certificate(certificate, position);
        }
    }

    /// Continues with `manifest`, which extends the present one. The tail must be empty.
    pub(super) fn extend_manifest(&mut self, manifest: Manifest) {
        assert_eq!(self.tail.get_block_count(), 0, "lane {} has unsealed blocks", self.lane);
        let (metadata, certificate) = (self.metadata.take(), self.certificate.take());
        *self = Self { metadata, certificate, ..Self::from_manifest(self.lane, manifest) };
    }

    pub(super) fn set_committed_height(&mut self, height: Height) {
        self.committed_height = height.clamp(self.committed_height, self.get_last_height());
    }

    /// Logs the unsealed state again, so that the lane no longer needs older log files.
    pub(super) fn rewrite_records(&mut self, wal: &Wal, before_position: WalPosition) {
        if self.tail.get_first_position().is_some_and(|position| position < before_position) {
            for index in 0..self.tail.get_block_count() {
                let position = self.log_block(wal, self.tail.get_block(index));
                self.tail.set_position(index, position);
            }
        }
        if let Some((metadata, _)) = self.metadata.take() {
            self.set_metadata(wal, metadata);
        }
        if let Some((certificate, _)) = self.certificate.take() {
            self.set_certificate(wal, certificate);
        }
    }

    /// Returns the position of the oldest record that recovery needs.
    pub(super) fn get_required_position(&self) -> WalPosition {
        let metadata_position = self.metadata.as_ref().map(|(_, position)| *position);
        let certificate_position = self.certificate.as_ref().map(|(_, position)| *position);
        let positions = [self.tail.get_first_position(), metadata_position, certificate_position];
        positions.into_iter().flatten().min().unwrap_or(WalPosition::MAX)
    }

    pub(super) fn get_last_height(&self) -> Height {
        self.manifest.get_last_height() + self.tail.get_block_count() as u64
    }

    pub(super) fn check_height(&self, height: Height) -> Result<()> {
        let last_height = self.get_last_height();
        if (1..=last_height).contains(&height) {
            return Ok(());
        }
        Err(StoreError::HeightOutOfRange { lane: self.lane, height, last_height })
    }

    pub(super) fn get_term(&self, height: Height) -> Option<Term> {
        let term = self.get_term_starts(height).last().map_or(Term(0), |(_, term)| *term);
        (height <= self.get_last_height()).then_some(term)
    }

    /// Returns the term runs that start at or before `height`.
    pub(super) fn get_term_starts(&self, height: Height) -> &[(Height, Term)] {
        &self.term_starts[..self.term_starts.partition_point(|(start, _)| *start <= height)]
    }

    /// Fails while the tail has an opaque block, whose contents a lookup would report as absent.
    pub(super) fn get_indexed_tail(&self) -> Result<&Tail> {
        match self.tail.has_opaque_blocks(self.tail.get_block_count()) {
            true => Err(StoreError::IndexRebuilding { lane: self.lane }),
            false => Ok(&self.tail),
        }
    }

    /// Returns the number of committed blocks in the tail.
    pub(super) fn count_sealable_blocks(&self) -> usize {
        (self.committed_height - self.manifest.get_last_height()) as usize
    }

    /// See [`RecentBlocks::evict_blocks`].
    pub(super) fn evict_cached_blocks(&mut self, max_bytes: usize) -> Vec<Arc<HashedBlock>> {
        self.recent_blocks.evict_blocks(max_bytes, self.committed_height)
    }

    fn log_block(&self, wal: &Wal, block: &IndexedBlock) -> WalPosition {
        let previous_term = self.get_term(block.height - 1).expect("the parent is in the log");
        let operation = Operation::AppendBlock { height: block.height, previous_term };
        operation.append_to(wal, self.lane, block.bytes.clone())
    }

    fn apply_block(
        &mut self,
        indexed: IndexedBlock,
        block: Option<Arc<HashedBlock>>,
        position: WalPosition,
    ) {
        if self.term_starts.last().is_none_or(|(_, term)| *term != indexed.term) {
            self.term_starts.push((indexed.height, indexed.term));
        }
        self.tree.append(indexed.hash);
        self.tail.push(indexed, position);
        match block {
            Some(block) => self.recent_blocks.push_block(block),
            None => self.recent_blocks.truncate_after(0),
        }
    }

    fn apply_truncation(&mut self, height: Height) {
        self.tail.truncate((height - self.manifest.get_last_height()) as usize);
        self.tree.truncate_after(height);
        self.term_starts.truncate(self.get_term_starts(height).len());
        self.recent_blocks.truncate_after(height);
    }

    fn accepts_certificate(&self, Certificate { vote, .. }: &Certificate) -> bool {
        self.certificate.as_ref().is_none_or(|(held, _)| held.vote.height <= vote.height)
            && self.has_root(vote.height, vote.root)
    }

    fn apply_certificate(&mut self, certificate: Certificate, position: WalPosition) {
        self.set_committed_height(certificate.vote.height);
        self.certificate = Some((certificate, position));
    }
}
