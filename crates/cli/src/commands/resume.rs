//! `veract resume`.

use veract_protocol::policy::PolicyAction;

use super::policy::ScopeArguments;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

/// Lift the pause of a process or an owner; only the administrator lifts the administrator's
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scope: ScopeArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    arguments.scope.change_pause(options, PolicyAction::Resume)
}
