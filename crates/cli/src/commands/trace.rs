//! `veract trace`.

use std::time::Instant;

use veract_client::ClientError;
use veract_protocol::MessageId;

use crate::connection::TimeoutArguments;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;
use crate::submission::Receipt;

const EXAMPLES: &str = "Examples:
  veract trace $MESSAGE
  veract trace $MESSAGE --wait --json

Each line starts with the message's depth in the cascade. `veract verify --message` replays the
cascade instead of trusting the committees.";

/// Print a message and everything that it caused as a tree, with attested results
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Id of the message
    message: MessageId,
    /// Wait until the cascade is settled
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { message, wait, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    timeout.run_client(options, async |client| {
        let assigned = client.find_message(message, None).await?;
        super::policy::warn_of_hold(client, assigned.entry().process(), options).await;
        let started_at = Instant::now();
        let cascade = if wait {
            client.wait_for_settlement(&assigned).await?
        } else {
            client.trace(&assigned).await?
        };
        // A trace ends earlier if every message with a slot has its result.
        let timeout = client.timeout();
        let has_timed_out = !cascade.is_settled() && started_at.elapsed() >= timeout;
        Receipt { assigned, cascade: Some(cascade), interface: None }
            .print(options.output, format!("message {message}"));
        if has_timed_out {
            let cause = "the trace lacks results of stored messages, which may have run".to_owned();
            return Err(ClientError::Timeout { timeout, cause }.into());
        }
        Ok(())
    })
}
