//! `veract query`.

use std::path::PathBuf;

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
use crate::output_file::{check_output, write_file};

const EXAMPLES: &str = "Examples:
  veract query $PROCESS
  veract query $PROCESS --data 'balance alice' --slot 42 --out balance.answer";

/// Run a process's query handler, and print the output that its committee attests
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    state: StateArguments,
    #[command(flatten)]
    payload: PayloadArguments,
    /// Save the signed answer, which `veract verify --file` checks offline
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { state, payload, out, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let input = payload.read_input()?;
    timeout.run_client(options, async |client| {
        out.as_deref().map(check_output).transpose()?;
        let slot = Some(client.pin_slot(state.process, state.slot).await?);
        let (payload, interface) =
            input.encode_for_process(client, state.process, slot, Role::Query).await?;
        let answer = client.query(state.process, slot, payload.clone()).await?;
        if let Some(path) = &out {
            write_file(path, &client.export_answer(payload.clone(), &answer).await?)?;
        }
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
