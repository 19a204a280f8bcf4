//! `veract send`.

use veract_protocol::ProcessId;

use crate::connection::TimeoutArguments;
use crate::failure::CommandResult;
use crate::input::{KeyArguments, PayloadArguments};
use crate::message_template::MessageTemplate;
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
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { process, payload, submission, key, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let (input, key) = (payload.read_input()?, key.read_key()?);
    timeout.run_client_for(options, Some(process), async |client| {
        let template = MessageTemplate::from_input(process, input);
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
