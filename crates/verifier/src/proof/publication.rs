//! Fraud proofs as blobs of the control lane.
//!
//! A blob has a size limit, and the registry has none. So a file that is too large is **abridged**:
//! it omits its older registry records, which its first one identifies by hash. Each `records` argument
//! supplies the registry's records from version 1 on, and needs no verification.

use veract_protocol::{
    self as protocol, Bytes, Conviction, Genesis, Hash, NetworkId, ProcessId, Record, Registry,
    RegistryRecord, RegistryUpdate, Slot, ensure, hash_object,
    limits::{MAX_BATCH_ITEMS, MAX_BLOB_BYTES, check_limit},
};
use veract_vm::Vm;

use super::{Context, FraudProof, MAX_EXPANDED_BYTES, Proof, ProofFile};

/// The last records stay in an abridged file, for a replica that has not committed them yet.
const KEPT_RECORD_COUNT: usize = MAX_BATCH_ITEMS;
const MAX_SUBMITTED_EXPANDED_BYTES: u64 = 512 << 20;

impl ProofFile {
    /// Verifies this fraud proof, whose object hash is `hash`.
    fn derive_conviction(
        &self,
        registry: &Registry,
        vm: &Vm,
        hash: Hash,
        (max_fuel, max_expanded_bytes): (u64, u64),
    ) -> protocol::Result<Conviction> {
        let Proof::Fraud(proof) = &self.proof else {
            return Err(protocol::Error::Malformed("the file is not a fraud proof".into()));
        };
        let verdict = proof.verify(Context {
            registry,
            known_registry: registry,
            vm,
            max_fuel,
            max_expanded_bytes,
        })?;
        let revoked_checkpoint =
            verdict.revokes_checkpoint.then_some((verdict.process, verdict.slot));
        Ok(Conviction {
            proof: hash,
            culprits: verdict.culprits,
            revoked_checkpoint,
            requires_records: verdict.revokes_checkpoint,
        })
    }

    fn check_revocation(
        &self,
        registry: &Registry,
        conviction: &Conviction,
        max_expanded_bytes: u64,
    ) -> protocol::Result<()> {
        // A repeated submission succeeds without a second record.
        let is_repeated = registry
            .convictions()
            .iter()
            .any(|(_, earlier)| earlier.revoked_checkpoint == conviction.revoked_checkpoint);
        if let (Proof::Fraud(proof), Some(_), false) =
            (&self.proof, conviction.revoked_checkpoint, is_repeated)
        {
            proof.check_revocation(registry, max_expanded_bytes)?;
        }
        Ok(())
    }

    /// Names the last recovery of `registry` as the cause of `error` if the file precedes it. The
    /// signatures and registry versions of an ended history do not count in the current one.
    fn explain_refusal(&self, registry: &Registry, error: protocol::Error) -> protocol::Error {
        let update = self.registry_update.as_ref();
        let mut records = update.into_iter().flat_map(|update| &update.records).rev();
        let precedes_recovery = match records.find_map(|record| record.change.as_recovery()) {
            Some(recovery) => recovery.epoch < registry.recovery_epoch(),
            None => update.map_or(0, |update| update.base_version) < registry.recovery_version(),
        };
        match error {
            protocol::Error::InvalidSignature(_) | protocol::Error::StaleRegistry(_)
                if precedes_recovery =>
            {
                protocol::Error::InvalidProof(format!(
                    "the file precedes the network's recovery of epoch {}, after which its evidence \
                     convicts nobody; run `veract dispute check` on the current history",
                    registry.recovery_epoch()
                ))
            }
            error => error,
        }
    }

    /// Adds the records that an abridged file omits, if `records` has them. Those that do not continue
    /// the hash chain are skipped, so it may repeat some.
    fn restore_registry<'a>(&mut self, records: impl IntoIterator<Item = &'a RegistryRecord>) {
        let Some(update) = &mut self.registry_update else { return };
        let mut last_hash = Hash(self.network_id.0);
        let chain = records.into_iter().filter(|record| {
            let is_next = record.previous == last_hash;
            if is_next {
                last_hash = Record::Registry((*record).clone()).compute_hash();
            }
            is_next
        });
        let omitted = Vec::from_iter(chain.take(update.base_version as usize).cloned());
        if omitted.len() as u64 == update.base_version {
            update.records.splice(..0, omitted);
            update.base_version = 0;
        }
    }
}

/// Returns the fuel and the expanded bytes that a published proof may need.
fn get_publication_limits(registry: &Registry) -> (u64, u64) {
    (registry.parameters().checkpoint_fuel.saturating_mul(2), MAX_SUBMITTED_EXPANDED_BYTES)
}

/// Verifies a fraud proof file that may exceed the limits for publication, under the current `registry`.
pub fn verify_unpublished_proof(
    registry: &Registry,
    vm: &Vm,
    bytes: &[u8],
    max_fuel: u64,
) -> protocol::Result<Conviction> {
    let file = ProofFile::decode(bytes, registry.network_id())?;
    let limits = (max_fuel, MAX_EXPANDED_BYTES);
    let conviction = file
        .derive_conviction(registry, vm, hash_object(bytes), limits)
        .map_err(|error| file.explain_refusal(registry, error))?;
    file.check_revocation(registry, &conviction, MAX_EXPANDED_BYTES)?;
    Ok(conviction)
}

/// Returns the process and slot of the compute statement that the fraud proof file `bytes` accuses.
/// It verifies nothing.
pub fn find_accused_slot(bytes: &[u8], network_id: NetworkId) -> Option<(ProcessId, Slot)> {
    let Proof::Fraud(proof) = ProofFile::decode(bytes, network_id).ok()?.proof else { return None };
    let (FraudProof::FalseLogHash { statement, .. }
    | FraudProof::FalseExecution { statement, .. }
    | FraudProof::FalseOrigin { statement, .. }
    | FraudProof::FalseSlot { statement, .. }) = *proof
    else {
        return None;
    };
    statement.get_subject().ok().map(|subject| (subject.process, subject.slot))
}

/// Returns the blob that publishes the fraud proof file `bytes`. It is the file itself if that fits.
pub fn abridge_proof(bytes: Bytes, network_id: NetworkId) -> protocol::Result<Bytes> {
    if bytes.len() <= MAX_BLOB_BYTES {
        return Ok(bytes);
    }
    let mut file = ProofFile::decode(&bytes, network_id)?;
    if let Some(update) = &mut file.registry_update {
        let omitted_count = update.records.len().saturating_sub(KEPT_RECORD_COUNT);
        update.records.drain(..omitted_count);
        update.base_version = update.base_version.saturating_add(omitted_count as u64);
    }
    let blob = file.encode();
    check_limit("fraud proof size in bytes", blob.len(), MAX_BLOB_BYTES)?;
    Ok(blob.into())
}

/// Reverses [`abridge_proof`].
pub fn restore_proof<'a>(
    blob: &[u8],
    network_id: NetworkId,
    records: impl IntoIterator<Item = &'a RegistryRecord>,
) -> protocol::Result<Vec<u8>> {
    let mut file = ProofFile::decode(blob, network_id)?;
    file.restore_registry(records);
    Ok(file.encode())
}

/// Verifies an anonymous fraud proof file for publication under the network's current `registry`.
///
/// Signatures are checked before anything is decompressed, and the replay is limited to two
/// checkpoint intervals of fuel. A file that passes also passes [`crate::verify_file`] after
/// [`restore_proof`] with the same `records`.
pub fn verify_fraud_proof<'a>(
    registry: &Registry,
    records: impl IntoIterator<Item = &'a RegistryRecord>,
    vm: &Vm,
    bytes: &[u8],
) -> protocol::Result<Conviction> {
    check_limit("fraud proof size in bytes", bytes.len(), MAX_BLOB_BYTES)?;
    let mut file = ProofFile::decode(bytes, registry.network_id())?;
    let get_version =
        |update: &RegistryUpdate| update.base_version.saturating_add(update.records.len() as u64);
    let limits = get_publication_limits(registry);
    let conviction = registry
        .check_version(file.registry_update.as_ref().map_or(0, get_version))
        .and_then(|()| file.derive_conviction(registry, vm, hash_object(bytes), limits))
        .map_err(|error| file.explain_refusal(registry, error))?;
    file.check_revocation(registry, &conviction, MAX_SUBMITTED_EXPANDED_BYTES)?;
    // Rebuilding a registry is costly, so only a valid proof gets this far.
    file.restore_registry(records);
    let file_registry = &file.build_registry(registry.genesis())?;
    if file_registry.version() < registry.version() {
        let offline = file.derive_conviction(file_registry, vm, conviction.proof, limits).map_err(
            |error| {
                protocol::Error::InvalidProof(format!(
                    "the file's registry update does not support it: {error}"
                ))
            },
        )?;
        ensure!(
            offline == conviction,
            InvalidProof,
            "the file's registry update gives another verdict"
        );
    }
    Ok(conviction)
}

/// Returns the conviction that [`verify_fraud_proof`] returned for `bytes`, at whatever registry version.
/// Only `requires_records` may differ, if an earlier release published it.
pub fn verify_published_proof<'a>(
    genesis: &Genesis,
    records: impl IntoIterator<Item = &'a RegistryRecord>,
    vm: &Vm,
    bytes: &[u8],
) -> protocol::Result<Conviction> {
    let mut file = ProofFile::decode(bytes, genesis.compute_network_id())?;
    file.restore_registry(records);
    let registry = &file.build_registry(genesis)?;
    file.derive_conviction(registry, vm, hash_object(bytes), get_publication_limits(registry))
}
