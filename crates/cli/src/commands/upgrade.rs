//! `veract upgrade`.

use std::path::Path;

use veract_protocol::{Action, Body, ProcessId, hash_object};

use crate::control::{ControlArguments, check_upgradable, suggest_override};
use crate::failure::CommandResult;
use crate::input::PayloadArguments;
use crate::module_file::read_module;
use crate::options::GlobalOptions;

/// A state of 1 GiB can take minutes.
const TIMEOUT_SECONDS: &str = "300";

const EXAMPLES: &str = "Example:
  PROCESS=$(veract spawn ledger.wasm --controller self)
  veract upgrade $PROCESS fixed-ledger.wasm

The command waits for the result. The payload is the argument of the new module's migration.";

/// Replace a process's code, and keep its id, state, channels and timers
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, mut_arg("timeout", |timeout| timeout.default_value(TIMEOUT_SECONDS)))]
pub struct Arguments {
    /// Id of a process whose controller is the signing key
    process: ProcessId,
    /// A .wasm, .js or .ts file, or example:NAME
    module: String,
    /// Upgrade also if the new module's interface changes the meaning of a payload
    #[arg(long)]
    allow_incompatible: bool,
    /// Upgrade also to a module that cannot export its state, and so can never be replaced
    #[arg(long)]
    allow_final: bool,
    #[command(flatten)]
    payload: PayloadArguments,
    #[command(flatten)]
    control: ControlArguments,
}

pub fn run(
    Arguments { process, module, allow_incompatible, allow_final, payload, control }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let (module, payload) = (read_module(Path::new(""), &module)?, payload.read_payload()?);
    let body = Body::new(Action::Upgrade(hash_object(&module)), payload);
    control.run_operation(
        options,
        "the upgrade",
        process,
        |_| body,
        async |client, key| {
            if !allow_incompatible {
                let check = client.check_upgrade(process, &module).await;
                suggest_override(check, "--allow-incompatible upgrades nevertheless")?;
            }
            client.check_state_transfer(process, &module).await?;
            if !allow_final && veract_interface::can_migrate(&module) {
                check_upgradable(&module)?;
            }
            client.upload_module_as(key, module).await?;
            Ok(())
        },
    )
}
