//! `veract policy bound`.

use serde_json::json;
use veract_protocol::policy::{PolicyAction, Scope, StrangerBounds};

use super::ScopeArguments;
use super::show::format_bounds;
use crate::commands::network::administrator::save_policy_command;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("bounds").required(true).multiple(true))]
pub struct Arguments {
    /// Largest payload
    #[arg(long, value_name = "BYTES", group = "bounds")]
    payload_bytes: Option<u32>,
    /// Rate of all strangers together, for each process; 0 admits only the owner
    #[arg(long, value_name = "RATE", group = "bounds")]
    messages_per_second: Option<u32>,
    /// Lift the signer's omitted bounds, and their defaults in a closed network
    #[arg(long, group = "bounds", conflicts_with = "reset")]
    unlimited: bool,
    /// Remove the signer's bounds; the administrator also removes the owner's
    #[arg(long, group = "bounds", conflicts_with_all = ["payload_bytes", "messages_per_second"])]
    reset: bool,
    #[command(flatten)]
    scope: ScopeArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let Arguments { payload_bytes, messages_per_second, unlimited, reset, scope } = arguments;
    let (scope, signer) = (scope.get_scope(), scope.signer);
    let values = StrangerBounds { max_payload_bytes: payload_bytes, messages_per_second };
    let action = match (reset, unlimited) {
        (true, _) => PolicyAction::ResetStrangerBounds(scope),
        (_, true) => PolicyAction::SetStrangerBounds(scope, Some(values)),
        _ => PolicyAction::UpdateStrangerBounds(scope, values),
    };
    let key = signer.key.read_key()?;
    signer.timeout.run_client(options, async |client| {
        let (process, owner) = match scope {
            Scope::Process(process) => (Some(process), client.get_owner(process).await?),
            Scope::Owner(owner) => (None, owner),
        };
        let version = client.change_policy(&key, action).await?;
        save_policy_command(client, options, &key, version).await;
        let registry = client.registry();
        let bounds = registry.policy().get_stranger_bounds(process, owner);
        let own_count = (registry.policy().processes())
            .filter(|(_, signer, rules)| *signer == owner && rules.stranger_bounds.is_set())
            .count();
        if process.is_none() && own_count > 0 {
            options.output.print_progress(format_args!(
                "warning: the owner has separate bounds for {own_count} of its processes; `veract policy show --owner {owner}` lists them"
            ));
        }
        let result = json!({ "registry_version": version, "stranger_bounds": bounds });
        options.output.print_result(&result, || {
            let bounds = format_bounds(bounds, "default");
            format!("applied in registry version {version}; {scope} now accepts from {bounds}")
        });
        Ok(())
    })
}
