//! `veract network rotate-administrator`.

use std::path::PathBuf;

use serde_json::json;
use veract_config::read_key_file;
use veract_protocol::{Hash, MembershipChange, NetworkId};

use super::administrator::{Administrator, AdministratorArguments};
use crate::failure::CommandResult;
use crate::options::GlobalOptions;
use crate::signing_key::SigningKey;

const EXAMPLE: &str = "Example:
  veract key generate --out new.key
  veract network rotate-administrator new.key
  mv new.key administrator.key";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Arguments {
    /// The new key's file. A public key is not accepted, because a mistake could not be undone
    #[arg(value_name = "FILE", required_unless_present = "new_signer_command")]
    new_key: Option<PathBuf>,
    /// Instead of a file, the --signer-command of the new key
    #[arg(long, value_name = "COMMAND", conflicts_with = "new_key")]
    new_signer_command: Option<String>,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let signer = match &arguments.new_key {
        Some(path) => SigningKey::File(read_key_file(path)?),
        None => SigningKey::from_command(&arguments.new_signer_command.unwrap_or_default())?,
    };
    // No network has this id, so the signature only proves that the new key can sign.
    signer.sign_blocking(NetworkId([0; 32]), Hash::ZERO)?;
    let new_key = signer.public_key();
    // The command can be repeated after a timeout, when the old key may no longer be valid.
    let administrator = Administrator::connect_unchecked(&arguments.administrator, options).await?;
    let registry = administrator.client.registry();
    let registry_version = if registry.administrator() == new_key {
        administrator.save_registry(registry.version()).await;
        registry.version()
    } else {
        administrator.check_key()?;
        let command = administrator.sign_change(MembershipChange::SetAdministrator(new_key))?;
        administrator.apply_command(command).await?
    };
    let result = json!({ "administrator": new_key, "registry_version": registry_version });
    options.output.print_result(&result, || {
        let next_step = match &arguments.new_key {
            Some(path) => format!(
                "Move {} to {}, or pass it with --administrator-key",
                path.display(),
                administrator.directory.administrator_key_file().display()
            ),
            None => "Pass its command with --signer-command".to_owned(),
        };
        format!("The administrator key is {new_key} as of registry version {registry_version}. {next_step}.")
    });
    Ok(())
}
