//! `veract interface`.

use std::path::Path;

use veract_interface::Interface;
use veract_protocol::ProcessId;

use crate::connection::TimeoutArguments;
use crate::failure::{Classify, CommandResult};
use crate::json_payload::require_interface;
use crate::module_file::read_module;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract interface example:auction
  veract interface $PROCESS --json";

/// Print the types of the payloads that a process or module accepts as JSON
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A process id, a .wasm, .js or .ts file, or example:NAME
    subject: String,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(Arguments { subject, timeout }: Arguments, options: &GlobalOptions) -> CommandResult {
    let print = |interface| {
        let interface: Interface = require_interface(interface)?;
        options.output.print_result(&interface, || interface.to_string());
        Ok(())
    };
    match subject.parse::<ProcessId>() {
        Ok(process) => timeout
            .run_client(options, async |client| print(client.read_interface(process, None).await?)),
        Err(_) => print(
            Interface::from_module(&read_module(Path::new(""), &subject)?).or_invalid_input()?,
        ),
    }
}
