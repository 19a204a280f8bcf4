//! `veract retire`.

use veract_protocol::{Action, Body, ProcessId};

use crate::control::ControlArguments;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Example:
  veract retire $PROCESS

This is permanent. The log and every earlier state stay readable and verifiable.";

/// Discard a process's memory and timers, so that every later message fails
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Id of a process whose controller is the signing key
    process: ProcessId,
    #[command(flatten)]
    control: ControlArguments,
}

pub fn run(Arguments { process, control }: Arguments, options: &GlobalOptions) -> CommandResult {
    let build_body = |_| Body::new(Action::Retire, "");
    control.run_operation(options, "the retirement", process, build_body, async |_, _| Ok(()))
}
