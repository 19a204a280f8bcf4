//! The commands about a process or an owner, which that owner or the administrator signs.

use serde_json::json;
use veract_protocol::policy::{PolicyAction, Scope};
use veract_protocol::{ProcessId, PublicKey};

use super::{SignerArguments, print_held_owners};
use crate::commands::network::administrator::save_policy_command;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Args)]
pub struct ScopeArguments {
    /// Id of the process
    #[arg(required_unless_present = "owner", conflicts_with = "owner")]
    process: Option<ProcessId>,
    /// Apply to every present and future process of this public key
    #[arg(long, value_name = "KEY")]
    owner: Option<PublicKey>,
    #[command(flatten)]
    pub(super) signer: SignerArguments,
}

impl ScopeArguments {
    pub(super) fn get_scope(&self) -> Scope {
        let scope = self.process.map(Scope::Process).or(self.owner.map(Scope::Owner));
        scope.expect("the parser requires a process or an owner")
    }

    /// Applies the action that `build_action` returns, and prints whether the scope is then paused.
    pub fn change_pause(
        self,
        options: &GlobalOptions,
        build_action: fn(Scope) -> PolicyAction,
    ) -> CommandResult {
        let (scope, key) = (self.get_scope(), self.signer.key.read_key()?);
        self.signer.timeout.run_client(options, async |client| {
            let version = client.change_policy(&key, build_action(scope)).await?;
            save_policy_command(client, options, &key, version).await;
            self.owner.into_iter().for_each(|holder| print_held_owners(client, options, holder));
            let registry = client.registry();
            let pause = match scope {
                Scope::Process(process) => {
                    registry.policy().find_pause(process, client.get_head(process).await?.owner)
                }
                Scope::Owner(owner) => (registry.policy().list_held_owners(owner))
                    .find_map(|owner| registry.policy().find_owner_pause(owner)),
            };
            let result = json!({
                "process": self.process,
                "owner": self.owner,
                "paused": pause.is_some(),
                "registry_version": version,
            });
            options.output.print_result(&result, || {
                pause.map_or_else(|| format!("{scope} is not paused"), |pause| pause.to_string())
            });
            Ok(())
        })
    }
}
