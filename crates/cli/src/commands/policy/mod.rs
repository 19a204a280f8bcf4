//! `veract policy`.

mod bound;
mod scope;
mod show;
mod transfer;

use clap::value_parser;
pub use scope::ScopeArguments;
use serde_json::json;
use veract_client::Client;
use veract_protocol::policy::{OwnerLimits, PolicyAction, Scope};
use veract_protocol::{ProcessId, PublicKey};

use crate::commands::network::administrator::save_policy_command;
use crate::connection::TimeoutArguments;
use crate::failure::CommandResult;
use crate::input::KeyArguments;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract policy admit KEY --key network/administrator.key
  veract policy limit KEY --bytes-per-second 1000000 --processes 5000 --key network/administrator.key
  veract policy bound PROCESS --payload-bytes 256 --messages-per-second 1000
  veract policy transfer-owner OLD_KEY NEW_KEY --key old.key --new-key new.key
  veract policy show";

/// Show or change admission, the limits of owners, and their bounds on strangers
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the pauses, throttles, limits, bounds and admitted keys
    Show(show::Arguments),
    /// Bound what all keys but the owner's send to a process; omitted bounds are kept (owner or administrator)
    Bound(bound::Arguments),
    /// Let an owner's throttled runaways run until they pass the limit again (owner or administrator)
    Unthrottle(OwnerArguments),
    /// Give all rights of an owner to another key, such as after a leak (owner or administrator)
    TransferOwner(transfer::Arguments),
    /// Change the limits of an owner; omitted ones are kept (administrator)
    Limit(LimitArguments),
    /// Let a key upload and spawn in a closed network (administrator)
    Admit(OwnerArguments),
    /// Leave a key only the rights of a stranger; its processes keep running (administrator)
    Revoke(OwnerArguments),
    /// Let only admitted keys upload and spawn (administrator)
    Close(SignerArguments),
    /// Let every key upload and spawn (administrator)
    Open(SignerArguments),
}

#[derive(clap::Args)]
struct SignerArguments {
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

#[derive(clap::Args)]
struct OwnerArguments {
    /// The owner's public key
    #[arg(value_name = "KEY")]
    owner: PublicKey,
    #[command(flatten)]
    signer: SignerArguments,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
struct LimitArguments {
    /// Stored bytes per second; a message counts as its payload and 256 bytes
    #[arg(long, value_name = "RATE", group = "limits", value_parser = value_parser!(u64).range(1..))]
    bytes_per_second: Option<u64>,
    /// Processes, those that guests spawn included
    #[arg(long, value_name = "COUNT", group = "limits")]
    processes: Option<u64>,
    /// Modules that the owner is the first to upload
    #[arg(long, value_name = "COUNT", group = "limits")]
    modules: Option<u64>,
    /// Size from which a cascade is throttled, instead of 160 MiB
    #[arg(long, value_name = "BYTES", group = "limits", value_parser = value_parser!(u64).range(1..))]
    cascade_bytes: Option<u64>,
    /// Remove the omitted limits
    #[arg(long, group = "limits")]
    reset: bool,
    #[command(flatten)]
    owner: OwnerArguments,
}

impl LimitArguments {
    fn build_action(&self) -> PolicyAction {
        let limits = OwnerLimits {
            bytes_per_second: self.bytes_per_second,
            max_processes: self.processes,
            max_modules: self.modules,
            max_cascade_bytes: self.cascade_bytes,
        };
        let build = if self.reset { PolicyAction::SetLimits } else { PolicyAction::UpdateLimits };
        build(self.owner.owner, limits)
    }
}

impl SignerArguments {
    fn apply_action(&self, options: &GlobalOptions, action: PolicyAction) -> CommandResult {
        let key = self.key.read_key()?;
        self.timeout.run_client(options, async |client| {
            let version = client.change_policy(&key, action).await?;
            save_policy_command(client, options, &key, version).await;
            if let PolicyAction::SetAdmitted(owner, true) = action
                && let Some(successor) = client.registry().policy().find_successor(&owner)
            {
                options.output.print_progress(format_args!(
                    "warning: this admits only the processes of {owner}; that key was replaced by \
                     {successor}, and never regains a right"
                ));
            }
            if let Some(Scope::Owner(holder)) = action.get_scope() {
                print_held_owners(client, options, holder);
            } else if let PolicyAction::SetAdmitted(holder, _)
            | PolicyAction::SetLimits(holder, _)
            | PolicyAction::UpdateLimits(holder, _) = action
            {
                print_held_owners(client, options, holder);
            }
            options.output.print_result(&json!({ "registry_version": version }), || {
                format!("applied in registry version {version}")
            });
            Ok(())
        })
    }
}

/// Names the owners to which a command about `holder` has applied too.
fn print_held_owners(client: &Client, options: &GlobalOptions, holder: PublicKey) {
    for owner in client.registry().policy().list_held_owners(holder).skip(1) {
        options.output.print_progress(format_args!(
            "this also applies to owner {owner}, which was transferred to {holder}"
        ));
    }
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let (signer, action) = match arguments.command {
        Command::Show(arguments) => return show::run(arguments, options),
        Command::Bound(arguments) => return bound::run(arguments, options),
        Command::TransferOwner(arguments) => return transfer::run(arguments, options),
        Command::Limit(limits) => {
            let action = limits.build_action();
            (limits.owner.signer, action)
        }
        Command::Unthrottle(OwnerArguments { owner, signer }) => {
            (signer, PolicyAction::Unthrottle(owner))
        }
        Command::Admit(OwnerArguments { owner, signer }) => {
            (signer, PolicyAction::SetAdmitted(owner, true))
        }
        Command::Revoke(OwnerArguments { owner, signer }) => {
            (signer, PolicyAction::SetAdmitted(owner, false))
        }
        Command::Close(signer) => (signer, PolicyAction::SetClosed(true)),
        Command::Open(signer) => (signer, PolicyAction::SetClosed(false)),
    };
    signer.apply_action(options, action)
}

/// Warns if the policy may hold what `process` sends. A failure to find out is not reported.
pub async fn warn_of_hold(client: &Client, process: ProcessId, options: &GlobalOptions) {
    if let Ok(Some(hold)) = client.describe_hold(process).await {
        options.output.print_progress(format_args!("warning: {hold}"));
    }
}
