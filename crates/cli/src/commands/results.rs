//! `veract results`.

use veract_client::{Cursor, ErrorKind, ResultFilter, ResultPage};
use veract_gateway::view::SlotResultView;
use veract_protocol::{ExecutionResult, ProcessId, Slot};

use crate::connection::TimeoutArguments;
use crate::display::format_effects;
use crate::failure::CommandResult;
use crate::json_payload::{DecodedEffects, LogDecoder};
use crate::options::GlobalOptions;
use crate::output::Output;

const EXAMPLES: &str = "Examples:
  veract results $PROCESS --failed
  veract results $PROCESS --after $CURSOR --follow --tag credit --json

To resume, pass the `cursor` of the last JSON line to --after.";

/// Print a process's attested results and events, one line per slot
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Id of the process
    process: ProcessId,
    /// First slot
    #[arg(long, value_name = "SLOT", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from: Slot,
    /// Continue after the `cursor` of a JSON line, and fail if the history has changed since
    #[arg(long, value_name = "CURSOR", conflicts_with = "from")]
    after: Option<Cursor>,
    /// Last slot [default: the end of the log]
    #[arg(long, value_name = "SLOT")]
    to: Option<Slot>,
    /// Wait for new results at the end of the log
    #[arg(long)]
    follow: bool,
    /// Print only the slots with an event that has this tag; repeat it for several
    #[arg(long = "tag", value_name = "TAG")]
    tags: Vec<String>,
    /// Print only the slots in which the message or a timer failed
    #[arg(long)]
    failed: bool,
    /// Add the JSON of outputs and events that the module's interface describes
    #[arg(long)]
    decode: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { process, from, after, to, follow, tags, failed, decode, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let filter = ResultFilter { tags, is_failure_only: failed };
    timeout.run_client(options, async |client| {
        if let Some(cursor) = after {
            client.check_cursor(process, cursor).await?;
        }
        let default_end =
            if follow { Slot::MAX } else { client.get_head(process).await?.slot.max(from) };
        let mut reader = client.open_results(process, from..=to.unwrap_or(default_end))?;
        after.inspect(|cursor| reader.seek_after(*cursor));
        let mut decoder = decode.then(|| LogDecoder::new(client, options.output));
        loop {
            match if follow { reader.wait_for_page().await } else { reader.read_page().await } {
                Ok(Some(page)) => match &mut decoder {
                    Some(decoder) => {
                        print_decoded_page(options.output, &page, &filter, decoder).await?
                    }
                    None => print_page(options.output, &page, &filter),
                },
                Ok(None) => return Ok(()),
                Err(error) if follow && error.kind() == ErrorKind::Unavailable => {
                    options.output.print_progress(format_args!("retrying: {error}"));
                }
                Err(error) => return Err(error.into()),
            }
        }
    })
}

fn print_page(output: Output, page: &ResultPage, filter: &ResultFilter) {
    let results: Vec<&ExecutionResult> = page
        .results
        .iter()
        .map(|result| &**result)
        .filter(|result| filter.is_match(result))
        .collect();
    if !results.is_empty() {
        output.print_lines(
            &results,
            |result| SlotResultView::from(*result),
            |result| format_result(result),
        );
    }
}

async fn print_decoded_page(
    output: Output,
    page: &ResultPage,
    filter: &ResultFilter,
    decoder: &mut LogDecoder<'_>,
) -> CommandResult {
    let results: Vec<&ExecutionResult> = page.results.iter().map(|result| &**result).collect();
    let decoded = decoder.decode_results(&results).await?;
    let rows: Vec<_> =
        results.into_iter().zip(decoded).filter(|(result, _)| filter.is_match(result)).collect();
    let format_line = |(result, decoded): &(&ExecutionResult, DecodedEffects)| {
        [format_result(result)]
            .into_iter()
            .chain(decoded.format_lines())
            .collect::<Vec<_>>()
            .join("  ")
    };
    if !rows.is_empty() {
        output.print_lines(
            &rows,
            |(result, decoded)| decoded.annotate(&SlotResultView::from(*result)),
            format_line,
        );
    }
    Ok(())
}

fn format_result(result: &ExecutionResult) -> String {
    let effects = format_effects(&result.outcome, &result.timers, &result.events);
    format!("{}  {}  {effects}", result.slot, result.message_id)
}
