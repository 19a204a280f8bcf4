//! Signature checks on execution results, and the rule for counting their signers.

use std::ops::Deref;
use std::sync::Arc;

use smallvec::SmallVec;
use veract_protocol::{
    Attestable, Attested, ExecutionResult, Hash, NetworkId, NodeId, NodeRole, NodeStatus,
    PublicKey, Registry, RegistryVersion, Result, ShardId, Signature, SignatureBatch,
};

use crate::budget::Reservation;
use crate::pruning::prune_batches;

/// A unit signs one batch for the cascades of all lanes, so each lane receives the same signature.
const SIGNATURE_CACHE_CAPACITY: usize = 4_096;

type SignedDigest = (PublicKey, Hash, Signature);

/// Results under one verified signature.
#[derive(Debug)]
pub(crate) struct ResultBatch {
    attested: Attested<ExecutionResult>,
    /// The leaf hash of each item.
    leaves: Vec<Hash>,
    /// Counts this batch against a memory budget until its last result is dropped.
    _reservation: Reservation,
}

impl ResultBatch {
    /// Wraps `attested`, whose signature the caller has verified.
    pub fn new(
        attested: Attested<ExecutionResult>,
        leaves: Vec<Hash>,
        reservation: Reservation,
    ) -> Arc<Self> {
        Arc::new(Self { attested, leaves, _reservation: reservation })
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &ExecutionResult> {
        self.attested.batch.values()
    }

    pub fn results(self: &Arc<Self>) -> impl Iterator<Item = AttestedResult> {
        let signer = self.attested.signer;
        (0..=u16::MAX).zip(&self.leaves).map(move |(index, leaf)| AttestedResult {
            batch: self.clone(),
            index,
            signer,
            leaf: *leaf,
        })
    }
}

/// A result with one compute unit's verified signature. It keeps its whole batch in memory.
#[derive(Clone)]
pub struct AttestedResult {
    batch: Arc<ResultBatch>,
    index: u16,
    /// Like `leaf`, a copy: counting signers then reads no batch that has left the CPU cache.
    signer: NodeId,
    leaf: Hash,
}

impl AttestedResult {
    pub fn signer(&self) -> NodeId {
        self.signer
    }

    /// Whether both state the same result.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        self.leaf == other.leaf
    }

    /// Returns the signed batches of `results`, each pruned to the items among `results`.
    pub fn build_proofs<'a>(
        results: impl IntoIterator<Item = &'a Self>,
    ) -> Vec<Attested<ExecutionResult>> {
        let items = results.into_iter().map(|result| (&result.batch.attested, result.index.into()));
        prune_batches(
            items,
            |attested| &attested.batch,
            |attested, keep| attested.filter_map(Attestable::compute_leaf, keep),
        )
    }
}

impl Deref for AttestedResult {
    type Target = ExecutionResult;

    fn deref(&self) -> &ExecutionResult {
        &self.batch.attested.batch.items[usize::from(self.index)].1
    }
}

impl std::fmt::Debug for AttestedResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} signed by node {}", **self, self.signer())
    }
}

/// Verifies the signatures of result batches together, and each distinct signature once.
pub(crate) struct ResultVerifier {
    verified: quick_cache::sync::Cache<(NetworkId, SignedDigest), ()>,
}

impl ResultVerifier {
    pub fn new() -> Self {
        Self { verified: quick_cache::sync::Cache::new(SIGNATURE_CACHE_CAPACITY) }
    }

    /// Returns, for each of `batches`, its leaf hashes or the reason why it is invalid.
    pub fn verify_batches<'a>(
        &self,
        registry: &Registry,
        batches: impl Iterator<Item = &'a Attested<ExecutionResult>>,
    ) -> Vec<Result<Vec<Hash>>> {
        let history_id = registry.history_id();
        let mut signatures = SignatureBatch::new(history_id);
        let queue_signature = |attested| {
            let (leaves, signed) = hash_batch(registry, attested)?;
            let unverified = (!self.verified.contains_key(&(history_id, signed))).then_some(signed);
            Ok((
                leaves,
                unverified
                    .inspect(|&(key, digest, signature)| signatures.push(key, digest, signature)),
            ))
        };
        let queued: Vec<_> = batches.map(queue_signature).collect();
        let are_all_valid = signatures.verify().is_ok();
        let get_verdict = |queued: Result<(Vec<Hash>, Option<SignedDigest>)>| {
            let (leaves, unverified) = queued?;
            if let Some(signed @ (key, digest, signature)) = unverified {
                if !are_all_valid {
                    key.verify(history_id, digest, &signature)?;
                }
                self.verified.insert((history_id, signed), ());
            }
            Ok(leaves)
        };
        queued.into_iter().map(get_verdict).collect()
    }
}

fn hash_batch(
    registry: &Registry,
    attested: &Attested<ExecutionResult>,
) -> Result<(Vec<Hash>, SignedDigest)> {
    let leaves = ExecutionResult::compute_leaves(attested.batch.values());
    let digest = attested.compute_digest(&leaves)?;
    Ok((
        leaves,
        (registry.get_key(attested.signer, NodeRole::Compute)?, digest, attested.signature),
    ))
}

/// Returns threshold or more members of one committee of `shard` for which `has_signed` holds.
///
/// Only committees that were current at `since_version` or later count, so that Byzantine nodes from
/// different committees never add up. Convicted units never count.
pub(crate) fn find_quorum(
    registry: &Registry,
    shard: ShardId,
    since_version: RegistryVersion,
    has_signed: impl Fn(NodeId) -> bool,
) -> Option<SmallVec<[NodeId; 8]>> {
    let committees = registry.get_committees(shard);
    // A shard may have been added since.
    let first_index =
        committees.iter().rposition(|committee| committee.version <= since_version).unwrap_or(0);
    let is_counted = |member: &NodeId| {
        has_signed(*member)
            && registry.get_node(*member).is_ok_and(|node| node.status != NodeStatus::Convicted)
    };
    (committees[first_index..].iter().rev())
        .map(|committee| {
            committee.members.iter().copied().filter(is_counted).collect::<SmallVec<_>>()
        })
        .find(|signers| signers.len() >= registry.get_threshold(shard))
}

#[cfg(test)]
mod tests {
    use veract_protocol::testing::TestNetwork;
    use veract_protocol::{
        CascadeId, Conviction, MessageId, Outcome, Parameters, ProcessId, RegistryChange, Status,
    };

    use super::*;

    const SHARD: ShardId = ShardId(0);

    fn has_quorum(
        network: &TestNetwork,
        since_version: RegistryVersion,
        signers: [NodeId; 2],
    ) -> bool {
        find_quorum(&network.registry, SHARD, since_version, |unit| signers.contains(&unit))
            .is_some()
    }

    #[test]
    fn quorum_is_within_one_committee_that_was_current_since_submission() {
        let mut network = TestNetwork::new(Parameters::default());
        let old = network.registry.get_committee(SHARD).to_vec();
        network.change_registry(
            RegistryChange::Liveness { suspended: vec![old[0]], resumed: Vec::new() },
            None,
        );
        let substitute =
            *network.registry.get_committee(SHARD).iter().find(|unit| !old.contains(unit)).unwrap();
        assert!(!has_quorum(&network, 0, [old[0], substitute]));
        assert!(has_quorum(&network, 0, [old[1], substitute]));
        assert!(has_quorum(&network, 0, [old[0], old[1]]));
        assert!(!has_quorum(&network, 1, [old[0], old[1]]));
    }

    #[test]
    fn convicted_unit_never_counts() {
        let mut network = TestNetwork::new(Parameters::default());
        let old = network.registry.get_committee(SHARD).to_vec();
        let conviction = Conviction {
            proof: Hash::ZERO,
            culprits: vec![old[0]],
            revoked_checkpoint: None,
            requires_records: false,
        };
        network.change_registry(RegistryChange::Conviction(conviction), None);
        assert!(!has_quorum(&network, 0, [old[0], old[1]]));
    }

    #[test]
    fn altered_batch_fails_alone_even_when_its_signature_is_cached() {
        let network = TestNetwork::new(Parameters::default());
        let result = ExecutionResult {
            process: ProcessId([0; 24]),
            slot: 1,
            log_hash: Hash::ZERO,
            message_id: MessageId([0; 32]),
            cascade: CascadeId([0; 16]),
            outcome: Outcome { status: Status::Success, fuel_used: 0, output: "output".into() },
            outbox: Default::default(),
            timers: Vec::new(),
            events: Vec::new(),
        };
        let valid = Attested::sign(
            &network.get_identity(network.registry.get_committee(SHARD)[0]),
            vec![result],
        );
        let mut altered = valid.clone();
        altered.batch.items[0].1.slot = 2;
        let verifier = ResultVerifier::new();
        for _ in 0..2 {
            let verdicts =
                verifier.verify_batches(&network.registry, [&valid, &altered].into_iter());
            assert_eq!(verdicts.iter().map(Result::is_ok).collect::<Vec<_>>(), [true, false]);
        }
    }
}
