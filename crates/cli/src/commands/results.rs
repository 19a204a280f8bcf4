//! `veract results`.

use std::fmt::Display;
use std::str::FromStr;

use anyhow::anyhow;
use veract_client::{
    Client, Cursor, ErrorKind, FeedItem, LogInterfaces, ModuleInterfaces, ProcessFeed,
    ResultFilter, ResultPage,
};
use veract_gateway::view::{FeedItemView, SlotResultView};
use veract_protocol::{ExecutionResult, ProcessId, Slot};

use super::processes::FilterArguments;
use crate::connection::TimeoutArguments;
use crate::display::{format_effects, mark_line};
use crate::failure::{Classify, CommandResult};
use crate::json_payload::{DecodedEffects, build_warning_handler};
use crate::options::GlobalOptions;
use crate::output::Output;
use crate::refutations::print_search_failures;

const EXAMPLES: &str = "Examples:
  veract results $PROCESS --failed
  veract results $PROCESS --after $CURSOR --follow --tag credit --json
  veract results --owner $PUBLIC_KEY --follow --json

To resume, pass the `cursor` of the last JSON line to --after.";

/// Print the attested results and events of a process, an owner or a module, one line per slot
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Id of the process
    #[arg(required_unless_present_any = ["owner", "module"], conflicts_with_all = ["owner", "module"])]
    process: Option<ProcessId>,
    #[command(flatten)]
    processes: FilterArguments,
    /// First slot
    #[arg(long, value_name = "SLOT", default_value_t = 1, conflicts_with_all = ["owner", "module"], value_parser = clap::value_parser!(u64).range(1..))]
    from: Slot,
    /// Continue after the `cursor` of a JSON line, and fail if the history has changed since
    #[arg(long, value_name = "CURSOR", conflicts_with = "from")]
    after: Option<String>,
    /// Last slot [default: the end of the log]
    #[arg(long, value_name = "SLOT", conflicts_with_all = ["owner", "module"])]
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
    Arguments { process, processes, from, after, to, follow, tags, failed, decode, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let filter = ResultFilter { tags, is_failure_only: failed };
    let Some(process) = process else {
        let (processes, after) = (processes.resolve_filter()?, parse_cursor(after)?);
        return timeout.run_client(options, async |client| {
            let feed = client.open_process_feed(processes, filter, after)?;
            print_feed(client, options.output, feed, follow, decode).await
        });
    };
    let after: Option<Cursor> = parse_cursor(after)?;
    timeout.run_client(options, async |client| {
        if let Some(cursor) = after {
            client.check_cursor(process, cursor).await?;
        }
        let head_slot = if follow { Slot::MAX } else { client.get_head(process).await?.slot };
        // A poll may start right after the last slot.
        if from - 1 > head_slot {
            client.pin_slot(process, Some(from - 1)).await?;
        }
        let next_slot = after.map_or(from, |cursor| cursor.slot.saturating_add(1));
        // The output of a filter or of an empty poll would not name the end of a stale prefix.
        let needs_majority =
            !follow && (next_slot > head_slot || filter != ResultFilter::default());
        let end = match to {
            None if needs_majority => client.confirm_feed_end(process, next_slot).await?,
            to => to.unwrap_or(head_slot),
        };
        let mut reader = client.open_results(process, from..=end)?;
        after.inspect(|cursor| reader.seek_after(*cursor));
        let mut decoder =
            decode.then(|| LogInterfaces::new(client, build_warning_handler(options.output)));
        loop {
            match if follow { reader.wait_for_page().await } else { reader.read_page().await } {
                Ok(Some(page)) => {
                    let output = options.output;
                    print_search_failures(output, &page.marks);
                    match &mut decoder {
                        Some(decoder) => {
                            print_decoded_page(output, &page, &filter, decoder, follow).await?
                        }
                        None => print_page(output, &page, &filter),
                    }
                }
                Ok(None) => return Ok(()),
                Err(error) if follow && error.kind() == ErrorKind::Unavailable => {
                    options.output.print_progress(format_args!("retrying: {error}"));
                }
                Err(error) => return Err(error.into()),
            }
        }
    })
}

fn parse_cursor<T: FromStr<Err: Display>>(text: Option<String>) -> CommandResult<Option<T>> {
    let cursor = text.map(|text| text.parse()).transpose();
    cursor.map_err(|error| anyhow!("invalid value for --after: {error}")).or_invalid_input()
}

/// With `decode`, it adds the JSON of outputs and events.
async fn print_feed(
    client: &Client,
    output: Output,
    mut feed: ProcessFeed,
    follow: bool,
    decode: bool,
) -> CommandResult {
    let mut decoder = decode.then(|| ModuleInterfaces::new(client, build_warning_handler(output)));
    loop {
        let items = match if follow {
            feed.wait_for_page().await.map(Some)
        } else {
            feed.read_page().await
        } {
            Ok(Some(items)) => items,
            Ok(None) => return Ok(()),
            Err(error) if follow && error.kind() == ErrorKind::Unavailable => {
                output.print_progress(format_args!("retrying: {error}"));
                continue;
            }
            Err(error) => return Err(error.into()),
        };
        let format_item = |item: &FeedItem, decoded: &DecodedEffects| {
            let result = &item.row.result;
            let line = format!("{}  {}", result.process, format_decoded_result(result, decoded));
            mark_line(item.is_refuted, line)
        };
        let Some(decoder) = &mut decoder else {
            let format_item = |item: &FeedItem| format_item(item, &DecodedEffects::default());
            output.print_lines(&items, |item| FeedItemView::from(item), format_item);
            continue;
        };
        // A few bytes can decode to many values, so only one row's are held.
        for item in &items {
            let interfaces = decoder.describe_row(&item.row).await?;
            let decoded = DecodedEffects::from_slot(&interfaces, &item.row.result);
            output.print_lines(
                &[item],
                |item| decoded.annotate(&FeedItemView::from(*item)),
                |item| format_item(item, &decoded),
            );
        }
    }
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
            |result| SlotResultView::new(result, &page.marks),
            |result| {
                mark_line(page.marks.is_refuted(result.process, result.slot), format_result(result))
            },
        );
    }
}

async fn print_decoded_page(
    output: Output,
    page: &ResultPage,
    filter: &ResultFilter,
    decoder: &mut LogInterfaces,
    follow: bool,
) -> CommandResult {
    let results: Vec<&ExecutionResult> = page.results.iter().map(|result| &**result).collect();
    let mut described = Vec::with_capacity(results.len());
    while let Err(error) = decoder.describe_results(&results, &mut described).await {
        if !follow || error.kind() != ErrorKind::Unavailable {
            return Err(error.into());
        }
        output.print_progress(format_args!("retrying: {error}"));
    }
    for (result, interfaces) in results.into_iter().zip(described) {
        if !filter.is_match(result) {
            continue;
        }
        let decoded = DecodedEffects::from_slot(&interfaces, result);
        let is_refuted = page.marks.is_refuted(result.process, result.slot);
        output.print_lines(
            &[result],
            |result| decoded.annotate(&SlotResultView::new(result, &page.marks)),
            |result| mark_line(is_refuted, format_decoded_result(result, &decoded)),
        );
    }
    Ok(())
}

fn format_result(result: &ExecutionResult) -> String {
    let effects = format_effects(&result.outcome, &result.timers, &result.events);
    format!("{}  {}  {effects}", result.slot, result.message_id)
}

fn format_decoded_result(result: &ExecutionResult, decoded: &DecodedEffects) -> String {
    [format_result(result)].into_iter().chain(decoded.format_lines()).collect::<Vec<_>>().join("  ")
}
