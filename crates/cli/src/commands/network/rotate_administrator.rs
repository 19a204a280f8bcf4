//! `veract network rotate-administrator`.

use std::path::PathBuf;

use serde_json::json;
use veract_config::read_key_file;
use veract_protocol::MembershipChange;

use super::administrator::{Administrator, AdministratorArguments};
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

const EXAMPLE: &str = "Example:
  veract key generate --out new.key
  veract network rotate-administrator new.key
  mv new.key administrator.key";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Arguments {
    /// The new key's file. A public key is not accepted, because a mistake could not be undone
    #[arg(value_name = "FILE")]
    new_key: PathBuf,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let new_key = read_key_file(&arguments.new_key)?.public_key();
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
        format!(
            "The administrator key is {new_key} as of registry version {registry_version}. Move {} to \
             {}, or pass it with --administrator-key.",
            arguments.new_key.display(),
            administrator.directory.administrator_key_file().display()
        )
    });
    Ok(())
}
