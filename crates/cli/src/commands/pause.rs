//! `veract pause`.

use veract_protocol::policy::PolicyAction;

use super::policy::ScopeArguments;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

const EXAMPLES: &str =
    "Nothing is lost: outboxes and timers wait for `veract resume`, and new client \
messages are refused.

Examples:
  veract pause PROCESS
  veract pause --owner KEY --key network/administrator.key";

/// Hold a process, or every process of an owner
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    scope: ScopeArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    arguments.scope.change_pause(options, PolicyAction::Pause)
}
