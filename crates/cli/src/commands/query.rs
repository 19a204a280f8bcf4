//! `veract query`.

use anyhow::anyhow;
use veract_gateway::view::QueryView;
use veract_interface::Role;
use veract_protocol::Status;

use crate::connection::TimeoutArguments;
use crate::display::{format_bytes, format_status};
use crate::failure::{CommandResult, Failure};
use crate::input::{PayloadArguments, StateArguments};
use crate::json_payload::DecodedEffects;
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
    let input = payload.read_input()?;
    timeout.run_client(options, async |client| {
        let slot = Some(client.pin_slot(state.process, state.slot).await?);
        let (payload, interface) =
            input.encode_for_process(client, state.process, slot, Role::Query).await?;
        let answer = client.query(state.process, slot, payload.clone()).await?;
        let decoded =
            DecodedEffects::new(interface.as_ref(), Role::Answer(&payload), &answer.value, &[]);
        options.output.print_result(&decoded.annotate(&QueryView::from(&answer)), || {
            decoded
                .output
                .as_ref()
                .map_or_else(|| format_bytes(&answer.value.output), ToString::to_string)
        });
        match answer.value.status {
            Status::Success => Ok(()),
            status => Err(Failure::check_failed(anyhow!(
                "the query ended with status {}",
                format_status(status)
            ))),
        }
    })
}
