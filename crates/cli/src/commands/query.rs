//! `veract query`.

use anyhow::anyhow;
use veract_gateway::view::QueryView;
use veract_protocol::{ProcessId, Slot, Status};

use crate::connection::TimeoutArguments;
use crate::display::{format_bytes, format_status};
use crate::failure::{CommandResult, Failure};
use crate::input::PayloadArguments;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract query $PROCESS
  veract query $PROCESS --data 'balance alice' --slot 42";

/// Run a process's query handler, and print the output that its committee attests
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Id of the process
    process: ProcessId,
    #[command(flatten)]
    payload: PayloadArguments,
    /// Query the state after this slot [default: the last]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    slot: Option<Slot>,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { process, payload, slot, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let payload = payload.read_payload()?;
    timeout.run_client(options, async |client| {
        let answer = client.query(process, slot, payload).await?;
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
