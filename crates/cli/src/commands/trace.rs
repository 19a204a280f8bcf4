//! `veract trace`.

use veract_client::ErrorKind;
use veract_protocol::MessageId;

use crate::connection::TimeoutArguments;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;
use crate::submission::Receipt;

const EXAMPLES: &str = "Examples:
  veract trace $MESSAGE
  veract trace $MESSAGE --wait --json

Each line starts with the message's depth in the cascade. Times are the schedulers', relative to the
first message. `veract verify --message` replays the cascade instead of trusting the committees.";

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
        let (mut cascade, timeout_error) = if wait {
            (client.wait_for_settlement(&assigned).await?, None)
        } else {
            client.trace_partially(&assigned).await?
        };
        // In an outage, the results that have arrived are still worth printing.
        if let Err(error) = client.add_timestamps(&mut cascade).await {
            if error.kind() != ErrorKind::Unavailable {
                return Err(error.into());
            }
            options.output.print_progress(format_args!("warning: the times are unknown: {error}"));
        }
        Receipt { assigned, cascade: Some(cascade), interface: None }
            .print(options.output, format!("message {message}"));
        timeout_error.map_or(Ok(()), |error| Err(error.into()))
    })
}
