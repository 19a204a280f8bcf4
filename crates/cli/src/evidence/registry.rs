//! Compares the registry in a proof file with what its reader trusts.
//!
//! A registry names the storage nodes that certify it. So an administrator key, also one that was
//! replaced, can write another history with storage nodes of its own.

use std::cmp::Ordering;
use std::path::Path;

use anyhow::anyhow;
use veract_protocol::{Registry, RegistryUpdate};

use crate::failure::{CommandResult, Failure};

/// Refuses `file_registry`, which `update` derives from genesis, if it contradicts the `local` one
/// beside `network_file`, or the `latest` one that the network has supplied. Returns what the verdict
/// also trusts if no storage node of `local` or `latest` vouches for it.
pub fn check_registry(
    file_registry: &Registry,
    update: Option<&RegistryUpdate>,
    local: &Registry,
    latest: &Registry,
    network_file: &Path,
) -> CommandResult<Option<&'static str>> {
    let Some(update) = update else { return Ok(None) };
    // One known signer is not enough: it may have been removed since, and its key leaked.
    let certificate = &update.proof.lane_proof.certificate.certificate;
    let has_majority = |known: &Registry| {
        let replicas = known.get_replicas(certificate.vote.lane);
        let known_signers = certificate.signatures.iter().filter(|(signer, _)| {
            let get_key =
                |registry: &Registry| registry.get_node(*signer).map(|node| node.public_key);
            replicas.contains(signer) && get_key(known) == get_key(file_registry)
        });
        known_signers.count() * 2 > replicas.len()
    };
    let registry_file = veract_config::get_registry_path(network_file).display().to_string();
    for (known, name) in [(local, &*registry_file), (latest, "the network's registry")] {
        if file_registry.is_compatible_with(known) {
            continue;
        }
        match file_registry.recovery_epoch().cmp(&known.recovery_epoch()) {
            Ordering::Less if has_majority(known) => {}
            Ordering::Greater if has_majority(known) => {
                return Err(Failure::unavailable(anyhow!(
                    "no verdict: the file follows a restore that has lost records of {name}; rename \
                     that registry file to go on without it"
                )));
            }
            _ => {
                return Err(Failure::check_failed(anyhow!(
                    "the file's registry contradicts {name}: it was forged with an administrator key, \
                     or a restore has lost its records"
                )));
            }
        }
    }
    let is_confirmed =
        |known: &Registry| file_registry.version() <= known.version() || has_majority(known);
    Ok((!is_confirmed(local) && !is_confirmed(latest)).then_some(
        "every past administrator key, because no majority of the storage nodes that you know has \
         certified the file's registry; a current network.registry beside the genesis file avoids that",
    ))
}
