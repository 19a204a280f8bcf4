//! Compares the registry in a proof file with what its reader trusts.
//!
//! A registry names the storage nodes that certify it. So an administrator key, also one that was
//! replaced, can write another history with storage nodes of its own.

use std::path::Path;

use anyhow::anyhow;
use veract_protocol::RegistryUpdate;

use crate::failure::{Classify, CommandResult, Failure};

/// Refuses `update`, which is valid from genesis, if the registry file beside `network_file`
/// contradicts it. Returns what the verdict also trusts if no known storage node has certified it,
/// or if it precedes a known recovery.
pub fn check_registry(
    network_file: &Path,
    update: Option<&RegistryUpdate>,
) -> CommandResult<Option<&'static str>> {
    // A damaged registry file is an error, like a damaged genesis file.
    let known = veract_config::read_registry(network_file).or_invalid_input()?;
    let version = update.map_or(0, |update| update.records.len() as u64);
    let lost_history = (version < known.recovery_version()).then_some(
        "a history that has ended: the network has recovered from a loss of data since this file was \
         written, and may have bound its slots to other messages",
    );
    let Some(update) = update else { return Ok(lost_history) };
    let registry_file = veract_config::get_registry_path(network_file);
    // One known signer is not enough: it may have been removed since, and its key leaked.
    let certificate = &update.proof.lane_proof.certificate.certificate;
    let replicas = known.get_replicas(certificate.vote.lane);
    let known_signers =
        certificate.signatures.iter().filter(|(signer, _)| replicas.contains(signer));
    let has_known_majority = known_signers.count() * 2 > replicas.len();
    let last_recovery = update.records.iter().rev().find_map(|record| record.change.as_recovery());
    let is_later_history = last_recovery.is_some_and(|last| last.epoch > known.recovery_epoch());
    for known_update in veract_config::read_registry_updates(&registry_file).or_invalid_input()? {
        let records = update.records.iter().skip(known_update.base_version as usize);
        if records.zip(&known_update.records).any(|(record, expected)| record != expected) {
            if is_later_history && has_known_majority {
                return Err(Failure::unavailable(anyhow!(
                    "no verdict: the file follows a restore that has lost records of {}; rename that \
                     registry file to go on without it",
                    registry_file.display()
                )));
            }
            return Err(Failure::check_failed(anyhow!(
                "the file's registry contradicts {}: it was forged with an administrator key, or a \
                 restore has lost its records",
                registry_file.display()
            )));
        }
    }
    let is_confirmed = version <= known.version() || has_known_majority;
    Ok((!is_confirmed).then_some(
        "every past administrator key, because no majority of the storage nodes that you know has \
         certified the file's registry; a current network.registry beside the genesis file avoids that",
    ).or(lost_history))
}
