//! `veract policy transfer-owner`.

use anyhow::anyhow;
use serde_json::json;
use veract_client::OwnerTransfer;
use veract_protocol::PublicKey;

use super::SignerArguments;
use crate::commands::network::administrator::save_registry_or_warn;
use crate::failure::{Classify, CommandResult};
use crate::options::GlobalOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// The public key to replace. It keeps only the rights of a stranger, for ever
    old: PublicKey,
    /// The public key that gets its rights
    new: PublicKey,
    #[command(flatten)]
    signer: SignerArguments,
}

pub fn run(Arguments { old, new, signer }: Arguments, options: &GlobalOptions) -> CommandResult {
    let key = signer.key.read_key()?;
    signer.timeout.run_client(options, async |client| {
        let OwnerTransfer { registry_version, passed, remaining, other_controllers } =
            client.transfer_owner(&key, old, new).await?;
        // A restore that lost the transfer would return the rights to the old key.
        save_registry_or_warn(client, options, registry_version).await;
        let registry = client.registry();
        let is_admitted = registry.policy().is_admitted(&new);
        let remaining_items = remaining.iter().map(|(process, cause)| json!({ "process": process, "cause": cause }));
        let controller_items = other_controllers.iter().map(|(process, controller)| {
            json!({ "process": process, "controller": controller.as_ref().map(ToString::to_string) })
        });
        let result = json!({
            "registry_version": registry_version, "old": old, "new": new, "admitted": is_admitted,
            "passed": passed, "remaining": Vec::from_iter(remaining_items),
            "other_controllers": Vec::from_iter(controller_items),
        });
        options.output.print_result(&result, || {
            let mut lines = vec![format!(
                "key {new} has the rights of owner {old} as of registry version {registry_version}"
            )];
            lines.extend(passed.iter().map(|process| format!("it now controls process {process}")));
            lines.extend(remaining.iter().map(|(process, cause)| {
                format!("it does not control process {process}: {cause}")
            }));
            lines.extend((!is_admitted).then(|| {
                format!("to upload and spawn, it needs the administrator's `veract policy admit {new}`")
            }));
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
