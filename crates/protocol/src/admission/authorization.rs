//! The admission rules that need only the registry: formats, signatures and attestations.

use crate::{
    Error, Evidence, Hash, HashedEntry, Message, NodeRole, Proposal, Registry, RegistryVersion,
    Result, SignatureBatch, ensure, get_encoded_size,
    limits::{MAX_BATCH_ITEMS, MAX_PROPOSAL_BYTES, check_limit},
};

/// Checks the size of `proposal` and every signature in it.
pub fn verify_proposal(registry: &Registry, proposal: &Proposal) -> Result<()> {
    let mut batch = SignatureBatch::new(registry.network_id());
    check_proposal(registry, proposal, &mut batch)?;
    // The proposals of a lane's schedulers contain parts of the same attestations.
    batch.verify_unless_recent()
}

/// Like [`verify_proposal`], but leaves the signatures in `batch` for the caller to verify.
pub fn check_proposal(
    registry: &Registry,
    proposal: &Proposal,
    batch: &mut SignatureBatch,
) -> Result<()> {
    let Proposal { header, signature, entries, evidence } = proposal;
    ensure!(!entries.is_empty(), Inadmissible, "proposal has no entries");
    check_limit("proposal entry count", entries.len(), MAX_BATCH_ITEMS)?;
    check_limit("proposal size in bytes", get_encoded_size(proposal), MAX_PROPOSAL_BYTES)?;
    let key = registry.get_key(header.scheduler, NodeRole::Scheduler)?;
    batch.push(key, proposal.compute_digest(), *signature);
    check_authorization(registry, header.registry_version, entries, evidence, batch)
}

/// Returns an entry's `is_module_missing` at `version`, and refuses a client's use of a missing module.
pub fn check_module(
    registry: &Registry,
    version: RegistryVersion,
    message: &Message,
) -> Result<bool> {
    match message.module().filter(|module| !registry.has_module_at(*module, version)) {
        Some(module) if message.source().is_none() => Err(Error::UnknownModule(module)),
        missing => Ok(missing.is_some()),
    }
}

/// Checks that a client or the committee at `version` authorized each of `entries`, provided that
/// the signatures added to `batch` verify.
pub fn check_authorization(
    registry: &Registry,
    version: RegistryVersion,
    entries: &[HashedEntry],
    evidence: &[Evidence],
    batch: &mut SignatureBatch,
) -> Result<()> {
    registry.check_version(version)?;
    // Bit `k` of an entry's mask is set once member `k` of its source's committee has attested it.
    let mut member_masks = vec![0_u8; entries.len()];
    for attestation in evidence {
        let leaves = count_attestation(registry, version, entries, attestation, &mut member_masks)?;
        let digest = attestation.compute_digest(&leaves)?;
        batch.push_in_history(
            registry.get_history_id_at(version),
            registry.get_key(attestation.signer, NodeRole::Compute)?,
            digest,
            attestation.signature,
        );
    }
    let shard_count = registry.parameters().get_last_range_at(version).end_shard();
    for (entry, member_mask) in entries.iter().zip(member_masks) {
        let message_id = entry.message_id();
        entry.message.validate(shard_count)?;
        let entry_count = entry.flags.shard_count().unwrap_or(shard_count);
        ensure!(
            entry_count == shard_count,
            Inadmissible,
            "the entry of message {message_id} has the shard count {entry_count}, expected {shard_count}"
        );
        let expected_flags = registry.get_entry_flags(entry.process().shard(), version);
        ensure!(
            entry.flags.spread_shard_count() == expected_flags.spread_shard_count(),
            Inadmissible,
            "the mark spread_spawns of message {message_id} contradicts registry version {version}"
        );
        ensure!(
            entry.flags.is_module_missing() == check_module(registry, version, &entry.message)?,
            Inadmissible,
            "is_module_missing of message {message_id} contradicts registry version {version}"
        );
        ensure!(
            !entry.flags.is_correction() || matches!(entry.message, Message::Delivery(_)),
            Inadmissible,
            "correction {message_id} is no delivery"
        );
        if let Message::Client(message) = &entry.message {
            batch.push(message.sender, message_id.into(), message.signature);
        } else if let Some(source) = entry.message.source() {
            let (count, threshold) =
                (member_mask.count_ones() as usize, registry.get_threshold(source.shard()));
            ensure!(
                count >= threshold,
                Inadmissible,
                "message {message_id} has {count} attestations, expected {threshold}"
            );
        }
    }
    Ok(())
}

/// Marks the signer in the mask of each entry that `attestation` covers, and returns their leaves.
fn count_attestation(
    registry: &Registry,
    version: RegistryVersion,
    entries: &[HashedEntry],
    attestation: &Evidence,
    member_masks: &mut [u8],
) -> Result<Vec<Hash>> {
    let signer = attestation.signer;
    let count_item = |index: &u16| {
        let entry = entries.get(usize::from(*index))?;
        let committee = registry.get_committee_at(entry.message.source()?.shard(), version).ok()?;
        let member_bit = 1 << committee.members.iter().position(|member| *member == signer)?;
        let member_mask = &mut member_masks[usize::from(*index)];
        let is_first = *member_mask & member_bit == 0;
        *member_mask |= member_bit;
        is_first.then(|| entry.message_id().into())
    };
    attestation.batch.values().map(count_item).collect::<Option<_>>().ok_or_else(|| {
        Error::Inadmissible(format!(
            "an attestation of node {signer} is repeated or outside its committees at registry version {version}"
        ))
    })
}
