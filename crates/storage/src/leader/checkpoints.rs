//! Collects committee members' signatures until a checkpoint counts.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{
    Checkpoint, CountedCheckpoint, Hash, NodeId, Registry, Result, Signature, Signed, Statement,
    ensure,
};

/// A unit's oldest signatures are dropped beyond this count; it submits them again.
const MAX_SIGNATURES_PER_UNIT: usize = 1_024;

#[derive(Default)]
pub struct CheckpointCollector {
    /// Each unit's checkpoint digests and signatures, latest first.
    signatures: BTreeMap<NodeId, VecDeque<(Hash, Signature)>>,
}

impl CheckpointCollector {
    /// Adds a verified signature, and returns the checkpoint if it now has the threshold.
    pub fn add_signature(
        &mut self,
        registry: &Registry,
        signed: Signed<Checkpoint>,
    ) -> Result<Option<CountedCheckpoint>> {
        let Signed { statement: checkpoint, signer, signature } = signed;
        let committee = registry.get_committee(checkpoint.process.shard());
        ensure!(
            committee.contains(&signer),
            StaleRegistry,
            "node {signer} is not in the committee of {}",
            checkpoint.process
        );
        let digest = checkpoint.compute_digest();
        let own = self.signatures.entry(signer).or_default();
        own.retain(|(other, _)| *other != digest);
        own.push_front((digest, signature));
        own.truncate(MAX_SIGNATURES_PER_UNIT);

        let find_signature = |member: &NodeId| {
            let (_, signature) =
                self.signatures.get(member)?.iter().find(|(other, _)| *other == digest)?;
            Some((*member, *signature))
        };
        let signatures: Vec<_> = committee.iter().filter_map(find_signature).collect();
        if signatures.len() < registry.get_threshold(checkpoint.process.shard()) {
            return Ok(None);
        }
        for (member, _) in &signatures {
            self.signatures.entry(*member).or_default().retain(|(other, _)| *other != digest);
        }
        let counted =
            CountedCheckpoint { checkpoint, registry_version: registry.version(), signatures };
        // A signature may have been verified before the registry had the recovery.
        if registry.recovery_epoch() > 0 {
            counted.verify(registry)?;
        }
        Ok(Some(counted))
    }
}
