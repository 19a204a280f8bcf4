//! `veract set-controller`.

use veract_protocol::{Action, Body, ProcessId};

use crate::control::{ControlArguments, ControllerArgument, suggest_override};
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract set-controller $PROCESS $PUBLIC_KEY
  veract set-controller $PROCESS none

Only the new controller can undo the change, so `none` is permanent.";

/// Pass control of a process to another key or process, or renounce it
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Id of a process whose controller is the signing key
    process: ProcessId,
    /// A public key, a process id, or `none` to make the process immutable
    controller: ControllerArgument,
    /// Pass control also to a process that does not exist yet
    #[arg(long)]
    allow_missing: bool,
    #[command(flatten)]
    control: ControlArguments,
}

pub fn run(
    Arguments { process, controller, allow_missing, control }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let build_body = |signer| Body::new(Action::SetController(controller.resolve(signer)), "");
    control.run_operation(
        options,
        "the change of controller",
        process,
        build_body,
        async |client, signer| {
            if !allow_missing {
                let check = client.check_controller(controller.resolve(signer.public_key())).await;
                suggest_override(check, "--allow-missing passes it nevertheless")?;
            }
            Ok(())
        },
    )
}
