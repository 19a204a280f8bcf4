//! `veract policy transfer-owner`.

use std::path::PathBuf;

use anyhow::anyhow;
use serde_json::json;
use veract_client::OwnerTransfer;
use veract_protocol::PublicKey;

use super::SignerArguments;
use crate::commands::network::administrator::save_registry_or_warn;
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::signing_key::SigningKey;

#[derive(clap::Args)]
pub struct Arguments {
    /// The public key to replace. It keeps only the rights of a stranger, for ever
    old: PublicKey,
    /// The public key that gets its rights
    new: PublicKey,
    /// Key file of NEW, which accepts the transfer. Only the administrator needs no such signature
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
    /// Instead of --new-key, the --signer-command of NEW
    #[arg(long, value_name = "COMMAND", conflicts_with = "new_key")]
    new_signer_command: Option<String>,
    #[command(flatten)]
    signer: SignerArguments,
}

impl Arguments {
    fn read_new_key(&self) -> CommandResult<Option<SigningKey>> {
        let key = match (&self.new_key, &self.new_signer_command) {
            (Some(path), _) => SigningKey::File(veract_config::read_key_file(path)?),
            (None, Some(command)) => SigningKey::from_command(command)?,
            (None, None) => return Ok(None),
        };
        if key.public_key() != self.new {
            let (actual, expected) = (key.public_key(), self.new);
            return Err(Failure::invalid_input(anyhow!(
                "--new-key or --new-signer-command has the public key {actual}, expected NEW, {expected}"
            )));
        }
        Ok(Some(key))
    }
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let new_key = arguments.read_new_key()?;
    let Arguments { old, new, signer, .. } = arguments;
    let key = signer.key.read_key()?;
    signer.timeout.run_client(options, async |client| {
        let OwnerTransfer { registry_version, passed, remaining, other_controllers, other_holders } =
            match &new_key {
                Some(new_key) => client.transfer_owner_to_signer(&key, old, new_key).await?,
                None => client.transfer_owner(&key, old, new).await?,
            };
        // A restore that lost the transfer would return the rights to the old key.
        save_registry_or_warn(client, options, registry_version).await;
        let registry = client.registry();
        let is_admitted = registry.policy().is_admitted(&new);
        let remaining_items = remaining.iter().map(|(process, cause)| json!({ "process": process, "cause": cause }));
        let controller_items = other_controllers.iter().map(|(process, controller)| {
            json!({ "process": process, "controller": controller.as_ref().map(ToString::to_string) })
        });
        let holder_items =
            other_holders.iter().map(|(owner, holder)| json!({ "owner": owner, "holder": holder }));
        let held_owners = Vec::from_iter(registry.policy().list_held_owners(new).skip(1));
        let result = json!({
            "registry_version": registry_version, "old": old, "new": new, "admitted": is_admitted,
            "passed": passed, "remaining": Vec::from_iter(remaining_items),
            "other_controllers": Vec::from_iter(controller_items),
            "held_owners": held_owners, "other_holders": Vec::from_iter(holder_items),
        });
        options.output.print_result(&result, || {
            let mut lines = vec![format!(
                "key {new} has the rights of owner {old} as of registry version {registry_version}"
            )];
            let further_owners = held_owners.iter().filter(|owner| **owner != old);
            lines.extend(further_owners.map(|owner| format!("it also has the rights of owner {owner}")));
            lines.extend(other_holders.iter().map(|(owner, holder)| match owner == holder {
                true => format!(
                    "key {holder} has held some of these rights; if that is a thief's key, the \
                     administrator stops it with `veract policy revoke {holder}`"
                ),
                false => format!(
                    "key {holder} keeps the rights of the related owner {owner}; if it has stolen them, the \
                     administrator runs `veract policy transfer-owner {owner} {new}`"
                ),
            }));
            lines.extend(passed.iter().map(|process| format!("it now controls process {process}")));
            lines.extend(remaining.iter().map(|(process, cause)| {
                format!("it does not control process {process}: {cause}")
            }));
            lines.extend((!is_admitted).then(|| {
                format!("to upload and spawn, it needs the administrator's `veract policy admit {new}`")
            }));
            let waiting_owners = held_owners.iter().filter(|owner| !registry.policy().is_admitted(owner));
            lines.extend(waiting_owners.map(|owner| format!(
                "the processes of owner {owner} spawn and upgrade only after the administrator's \
                 `veract policy admit {owner}`"
            )));
            lines.join("\n")
        });
        // Another controller may be intended, and repeating the command does not replace it.
        let pending_count = remaining.len() - other_controllers.len();
        // The administrator has done all that its key can.
        if pending_count == 0 || registry.policy().find_successor(&key.public_key()).is_none() {
            return Ok(());
        }
        Err(anyhow!(
            "the transfer is applied, but the control of {} processes is not passed on; repeat the \
             command with the key that controls them. That key is now a stranger, so first have the new \
             key lift any `veract policy bound` that refuses it",
            pending_count
        ))
        .or_unavailable()
    })
}
