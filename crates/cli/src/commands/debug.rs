//! `veract debug`.

use anyhow::anyhow;
use veract_interface::Role;
use veract_protocol::{self as protocol, MessageId, ProcessId, Slot};
use veract_verifier::{DebugReport, Error, Verifier};

use super::block_on;
use crate::connection::connect_verifying_client;
use crate::display::{format_replayed_effects, format_status};
use crate::failure::{CommandResult, Failure};
use crate::input::PayloadArguments;
use crate::json_payload::PayloadInput;
use crate::options::GlobalOptions;
use crate::output::escape_text;
use crate::trace_display::{format_calls, format_functions};

const EXAMPLES: &str = "Examples:
  veract debug $PROCESS --slot 42
  veract debug --message $MESSAGE
  veract debug $PROCESS --query --data 'balance alice'";

/// Replay one slot locally, with the guest's log lines, a backtrace and its fuel by function
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group = clap::ArgGroup::new("subject").required(true))]
pub struct Arguments {
    /// Id of the process
    #[arg(group = "subject")]
    process: Option<ProcessId>,
    /// Replay the slot of this message
    #[arg(long, group = "subject")]
    message: Option<MessageId>,
    /// The slot to replay [default: the last]
    #[arg(long, conflicts_with = "message", value_parser = clap::value_parser!(u64).range(1..))]
    slot: Option<Slot>,
    /// Run the query handler on the state after the slot instead
    #[arg(long)]
    query: bool,
    #[command(flatten)]
    payload: PayloadArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let input = arguments.payload.read_input()?;
    if !arguments.query && !matches!(&input, PayloadInput::Bytes(bytes) if bytes.is_empty()) {
        return Err(Failure::invalid_input(anyhow!("a payload needs --query")));
    }
    block_on(async {
        let client = connect_verifying_client(options).await?;
        let is_query = arguments.query;
        let (process, slot) =
            client.run_verifier(move |verifier| locate_slot(verifier, &arguments)).await?;
        let (payload, _) = input.encode_for_process(&client, process, slot, Role::Query).await?;
        let replay = client.run_verifier(move |verifier| {
            if is_query {
                verifier.debug_query(process, slot, &payload)
            } else {
                verifier.debug_slot(process, slot)
            }
        });
        let report = replay.await?;
        options.output.print_result(&report, || format_report(&report));
        Ok(())
    })
}

fn locate_slot(
    verifier: &Verifier,
    arguments: &Arguments,
) -> Result<(ProcessId, Option<Slot>), Error> {
    let Some(message_id) = arguments.message else {
        return Ok((arguments.process.expect("clap requires a subject"), arguments.slot));
    };
    let assignment = verifier.find_message(message_id, None)?;
    let entry = assignment.as_ref().and_then(|assignment| assignment.entries().next());
    let not_found = || Error::Source(protocol::Error::NotFound(format!("message {message_id}")));
    entry.map(|entry| (entry.process(), Some(entry.slot))).ok_or_else(not_found)
}

fn format_report(report: &DebugReport) -> String {
    let summary = format!(
        "process     {}\nslot        {}\nstatus      {}\nfuel        {}\noutput      {}{}",
        report.process,
        report.slot,
        format_status(report.status),
        report.fuel_used,
        escape_text(&report.output),
        format_replayed_effects(&report.effects),
    );
    let mut paragraphs = vec![summary];
    paragraphs.extend(format_calls(&report.trace.calls, report.trace.is_truncated));
    paragraphs.extend(format_functions(&report.trace.functions));
    paragraphs.join("\n\n")
}
