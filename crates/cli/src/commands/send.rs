//! `veract send`.

use anyhow::anyhow;
use veract_protocol::{Body, ProcessId};

use crate::connection::TimeoutArguments;
use crate::failure::{Classify, CommandResult};
use crate::input::{KeyArguments, PayloadArguments};
use crate::json_payload::PayloadInput;
use crate::message_template::MessageTemplate;
use crate::module_file::parse_module_hash;
use crate::options::GlobalOptions;
use crate::submission::SubmissionArguments;

const EXAMPLES: &str = "Examples:
  veract send $PROCESS --data hello --wait
  veract send $PROCESS --data-file bid.bin --out bid.assignment";

/// Sign and send a message, and verify the slot that it gets
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Id of the target process
    process: ProcessId,
    #[command(flatten)]
    payload: PayloadArguments,
    /// The uploaded module whose interface encodes --data-json: a hash, a .wasm file or example:NAME.
    /// A --nonce of your own needs it if the process has a controller [default: the current module]
    #[arg(long, value_name = "MODULE", requires = "data_json")]
    interface: Option<String>,
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { process, payload, interface, submission, key, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let (input, key) = (payload.read_input()?, key.read_key()?);
    let module = interface.as_deref().map(parse_module_hash).transpose()?;
    let template = match input {
        PayloadInput::Json(value) => MessageTemplate::Json { process, value, module },
        PayloadInput::Bytes(bytes) if module.is_none() => {
            MessageTemplate::Body(process, Body::from_payload(bytes))
        }
        PayloadInput::Bytes(_) => {
            return Err(anyhow!("--interface needs --data-json")).or_invalid_input();
        }
    };
    timeout.run_client_for(options, Some(process), async |client| {
        if let Some(module) = module
            && !client.registry().has_module(module)
            && !client.get_current_registry().await?.has_module(module)
        {
            return Err(anyhow!("--interface: module {module} was never uploaded"))
                .or_invalid_input();
        }
        let receipt = submission.submit_message(client, &key, &template, async || Ok(())).await?;
        super::policy::warn_of_hold(client, process, options).await;
        let entry = receipt.assigned.entry();
        receipt.print(
            options.output,
            format!("message {} has slot {}", entry.message_id(), entry.slot),
        );
        Ok(())
    })
}
