//! `veract query`.

use anyhow::anyhow;
use veract_gateway::view::QueryView;
use veract_protocol::Status;

use crate::connection::TimeoutArguments;
use crate::display::{format_bytes, format_status};
use crate::failure::{CommandResult, Failure};
use crate::input::{PayloadArguments, StateArguments};
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract query $PROCESS
  veract query $PROCESS --data 'balance alice' --slot 42";

/// Run a process's query handler, and print the output that its committee attests
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    state: StateArguments,
    #[command(flatten)]
    payload: PayloadArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { state, payload, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let payload = payload.read_payload()?;
    timeout.run_client(options, async |client| {
        let answer = client.query(state.process, state.slot, payload).await?;
        options
            .output
            .print_result(&QueryView::from(&answer), || format_bytes(&answer.value.output));
        match answer.value.status {
            Status::Success => Ok(()),
            status => Err(Failure::check_failed(anyhow!(
                "the query ended with status {}",
                format_status(status)
            ))),
        }
    })
}
