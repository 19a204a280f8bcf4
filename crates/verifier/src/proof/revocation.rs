//! Whether a fraud proof has revoked the state from which a replay starts.
//!
//! A revocation spares the checkpoints that were counted after it. No compute unit signs when that
//! was, so a segment that depends on such a checkpoint holds its certified record.

use veract_protocol::{
    self as protocol, BlockMetadata, Bytes, CertifiedCheckpoint, Checkpoint, Conviction,
    CountedCheckpoint, Height, NodeId, NodeStatus, Parent, ProcessId, Record, Registry,
    RegistryVersion, Slot, decode, encode, ensure,
};

use super::{
    Compressed, ComputeStatement, Context, FraudProof, MAX_EXPANDED_BYTES, ProofFile, Segment,
};
use crate::{Error, Result, Verifier, error::build_inconclusive, execution::get_checkpoint_state};

/// The tag and version of a segment's object that holds a [`CertifiedCheckpoint`].
const RECORD_PREFIX: [u8; 2] = [b'C', 1];

/// Returns the last conviction that revoked the checkpoints of `process` at `slot`, and its version.
fn find_last_revocation(
    registry: &Registry,
    process: ProcessId,
    slot: Slot,
) -> Option<&(RegistryVersion, Conviction)> {
    registry.convictions().iter().rfind(|(_, conviction)| {
        conviction
            .revoked_checkpoint
            .is_some_and(|revoked| revoked.0 == process && revoked.1 <= slot)
    })
}

/// Whether the signatures alone show that `counted` descends from no checkpoint that the conviction
/// at `version` revoked. Only a threshold of signers includes an honest one.
///
/// An honest signer names its true parent. It also signs only as a member, so it knew `version` if
/// it first joined the committee then or later.
fn has_unaffected_quorum(
    registry: &Registry,
    CountedCheckpoint { checkpoint, signatures, .. }: &CountedCheckpoint,
    (version, conviction): &(RegistryVersion, Conviction),
) -> bool {
    let has_unrevoked_parent = (checkpoint.parent).is_none_or(|parent| {
        find_last_revocation(registry, checkpoint.process, parent.slot).is_none()
    });
    let committees = registry.get_committees(checkpoint.process.shard());
    let unaffected = signatures.iter().filter(|(signer, _)| {
        let first = committees.iter().find(|committee| committee.members.contains(signer));
        let is_later = first.is_some_and(|committee| committee.version >= *version);
        (has_unrevoked_parent || is_later) && !conviction.culprits.contains(signer)
    });
    unaffected.count() >= registry.get_threshold(checkpoint.process.shard())
}

/// Whether no honest unit's word supports what `signers` have signed.
pub(crate) fn are_all_convicted(registry: &Registry, signers: &[NodeId]) -> bool {
    signers.iter().all(|signer| {
        registry.get_node(*signer).is_ok_and(|node| node.status == NodeStatus::Convicted)
    })
}

/// Returns the checkpoint of `statement` if all its signers are convicted.
fn find_convicted_checkpoint<'a>(
    registry: &Registry,
    statement: &'a ComputeStatement,
) -> Option<&'a CountedCheckpoint> {
    let ComputeStatement::Checkpoint(counted) = statement else { return None };
    are_all_convicted(registry, &statement.list_signers()).then_some(counted)
}

fn encode_record(certified: CertifiedCheckpoint) -> Bytes {
    encode(&(RECORD_PREFIX, certified)).into()
}

impl FraudProof {
    /// Checks that this valid proof may revoke its checkpoint. Convicted units can sign any number of
    /// false ones at no cost, so theirs must be in a lane, and not yet revoked.
    pub(super) fn check_revocation(
        &self,
        registry: &Registry,
        max_expanded_bytes: u64,
    ) -> Result<()> {
        let (statement, segment) = match self {
            Self::FalseLogHash { statement, .. } => (statement, None),
            Self::FalseExecution { statement, segment, .. } => (statement, Some(segment)),
            _ => return Ok(()),
        };
        let Some(counted) = find_convicted_checkpoint(registry, statement) else { return Ok(()) };
        let (process, parent) = (counted.checkpoint.process, get_checkpoint_state(counted));
        let segment =
            segment.map(|segment| segment.expand_fraud_segment(max_expanded_bytes)).transpose()?;
        let record =
            segment.map(|segment| segment.find_checkpoint_record(registry, process, parent));
        ensure!(
            record
                .transpose()?
                .flatten()
                .is_some_and(|record| record.checkpoint == counted.checkpoint
                    && !registry.is_revoked(&record)),
            Unauthorized,
            "the signers are already convicted, and the proof does not show that their checkpoint at \
             slot {} is recorded and unrevoked; `veract dispute check` writes such a proof",
            parent.slot
        );
        Ok(())
    }
}

impl Segment {
    /// Returns the verified record of the checkpoint `parent`, if this segment holds it.
    fn find_checkpoint_record(
        &self,
        registry: &Registry,
        process: ProcessId,
        parent: Parent,
    ) -> Result<Option<CountedCheckpoint>> {
        let prefix = encode(&(RECORD_PREFIX, process, parent.slot));
        let Some(object) = self.objects.iter().find(|object| object.starts_with(&prefix)) else {
            return Ok(None);
        };
        let certified: CertifiedCheckpoint = decode(&object[RECORD_PREFIX.len()..])?;
        certified.verify(registry)?;
        Ok(Some(certified.counted).filter(|counted| get_checkpoint_state(counted) == parent))
    }

    /// Checks that the checkpoint `parent` is not revoked. `counted` is the proof's own copy of it.
    pub(super) fn check_unrevoked(
        &self,
        Context { registry, known_registry, .. }: Context,
        process: ProcessId,
        parent: Parent,
        counted: Option<&CountedCheckpoint>,
    ) -> Result<()> {
        let slot = parent.slot;
        let Some(revocation @ &(version, Conviction { requires_records, .. })) =
            find_last_revocation(known_registry, process, slot)
        else {
            return Ok(());
        };
        let record = self.find_checkpoint_record(registry, process, parent)?;
        let mut versions = record.iter().chain(counted).map(|counted| counted.registry_version);
        ensure!(
            registry.version() >= version && versions.all(|counted_at| counted_at >= version),
            InvalidProof,
            "the checkpoint at slot {slot} is revoked"
        );
        if record.is_some()
            || !requires_records
                && counted
                    .is_some_and(|counted| has_unaffected_quorum(registry, counted, revocation))
        {
            return Ok(());
        }
        Err(build_inconclusive(format!(
            "registry version {version} revoked the checkpoints of process {process} at slot {slot}, \
             and the file does not prove that its start was counted later; export it again"
        )))
    }
}

impl Verifier<'_> {
    /// Returns the object that a segment needs to depend on the checkpoint `parent`, if it needs one.
    pub(crate) fn prove_unrevoked(
        &self,
        process: ProcessId,
        parent: Parent,
    ) -> Result<Option<Bytes>> {
        let (registry, slot) = (self.get_registry(), parent.slot);
        if find_last_revocation(&registry, process, slot).is_none() {
            return Ok(None);
        }
        let certified = self.source.prove_checkpoint(process, slot).map_err(Error::Source)?;
        if get_checkpoint_state(&certified.counted) != parent
            || registry.is_revoked(&certified.counted)
        {
            let cause =
                format!("the checkpoint of process {process} at slot {slot} is not rebuilt yet");
            return Err(Error::Source(protocol::Error::Unavailable(cause)));
        }
        Ok(Some(encode_record(certified)))
    }

    /// Returns `file` with the records of its start checkpoints, which an earlier release did not add, and
    /// with the network's registry. The signatures alone may not show that a start follows a revocation.
    pub fn add_checkpoint_records(&self, file: &[u8]) -> Result<Vec<u8>> {
        let mut proof = ProofFile::decode(file, self.refresh_registry()?.network_id())?.proof;
        for bundle in proof.get_bundles_mut() {
            let mut records = Vec::new();
            for parent in bundle.start.list_checkpoints() {
                records.extend(self.prove_unrevoked(bundle.process, parent)?);
            }
            if !records.is_empty() {
                let mut segment = bundle.segment.expand(MAX_EXPANDED_BYTES)?;
                segment.objects.extend(records);
                bundle.segment = Compressed::new(&segment).map_err(Error::Source)?;
            }
        }
        self.encode_proof(proof)
    }

    /// Returns the record that the publication of a proof against `statement` needs, if it needs one.
    pub(crate) fn prove_accused(&self, statement: &ComputeStatement) -> Option<Bytes> {
        let counted = find_convicted_checkpoint(&self.get_registry(), statement)?;
        let Checkpoint { process, slot, .. } = counted.checkpoint;
        let last = self.source.prove_checkpoint(process, slot).ok()?;
        // Honest units may have recorded the same slot since.
        if last.counted.checkpoint != counted.checkpoint
            && let Ok(Some(earlier)) =
                self.find_earlier_record(&counted.checkpoint, last.proof.header.metadata.height)
        {
            return Some(encode_record(earlier));
        }
        Some(encode_record(last))
    }

    /// Returns an unrevoked record of `checkpoint` in the blocks up to `last_height`.
    fn find_earlier_record(
        &self,
        checkpoint: &Checkpoint,
        last_height: Height,
    ) -> Result<Option<CertifiedCheckpoint>> {
        let Checkpoint { process, slot, .. } = *checkpoint;
        let listed = self.list_checkpoints(process, slot..slot + 1)?;
        let Some(counted) = listed.into_iter().find(|other| other.checkpoint == *checkpoint) else {
            return Ok(None);
        };
        let message_id = self.read_entry(process, slot)?.message_id();
        let BlockMetadata { lane, height: slot_height, .. } =
            self.require_message(message_id, Some(process))?.proof.header.metadata;
        let read_blocks = |first, last| {
            let range = self.source.read_blocks(lane, first, last).map_err(Error::Source)?;
            let blocks =
                self.with_registry(|registry| Ok(range.clone().verify(registry, lane, first)?))?;
            Ok::<_, Error>((blocks, range.proof))
        };
        let is_match =
            |record: &Record| matches!(record, Record::Checkpoint(other) if *other == counted);
        // The record normally follows the block of its slot closely.
        for (mut height, end) in [(slot_height, last_height), (1, slot_height.saturating_sub(1))] {
            while height <= end {
                let (blocks, _) = read_blocks(height, end)?;
                for block in &blocks {
                    if let Some(index) = block.records.iter().position(is_match) {
                        let (_, lane_proof) = read_blocks(block.height(), block.height())?;
                        let proof = block.prove_record(index as u16, lane_proof);
                        return Ok(Some(CertifiedCheckpoint { counted, proof }));
                    }
                }
                let Some(block) = blocks.last() else { break };
                height = block.height() + 1;
            }
        }
        Ok(None)
    }
}
