//! `veract network set-validator-count`.

use serde_json::json;
use veract_protocol::{LaneId, MIN_VALIDATOR_COUNT, MembershipChange, RegistryVersion};

use super::administrator::{Administrator, AdministratorArguments};
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  veract network set-validator-count 7")]
pub struct Arguments {
    /// Validators per lane. With at least the number of storage nodes, every node validates
    #[arg(value_name = "N", value_parser = build_count_parser())]
    count: u16,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub fn build_count_parser() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(i64::from(MIN_VALIDATOR_COUNT)..=i64::from(u16::MAX))
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    let registry_version = apply_count(&administrator, arguments.count).await?;
    let result =
        json!({ "registry_version": registry_version, "validator_count": arguments.count });
    options.output.print_result(&result, || {
        let node_count = administrator.client.registry().get_replicas(LaneId::CONTROL).len();
        format!(
            "Each lane has {} validators among {node_count} storage nodes at registry version \
             {registry_version}. `veract network status` shows when they are ready.",
            node_count.min(arguments.count.into())
        )
    });
    Ok(())
}

/// Returns a registry version that has `count`. It records no command if the current one does.
pub async fn apply_count(
    administrator: &Administrator,
    count: u16,
) -> CommandResult<RegistryVersion> {
    let command = administrator.sign_change(MembershipChange::SetValidatorCount(count))?;
    match administrator.client.registry() {
        registry if registry.validator_count() == Some(count) => Ok(registry.version()),
        _ => administrator.apply_command(command).await,
    }
}
