//! `veract log`.

use serde::Serialize;
use serde_json::Value;
use veract_client::{Cursor, ErrorKind, LogEntries, LogInterfaces};
use veract_gateway::view::EntryView;
use veract_gateway::view::decode_text;
use veract_protocol::{Action, Body, HashedEntry, Message, ProcessId, Slot};

use crate::connection::TimeoutArguments;
use crate::display::{format_excerpt, format_quoted_excerpt, format_status, mark_line};
use crate::failure::CommandResult;
use crate::json_payload::{build_warning_handler, decode_payloads};
use crate::options::GlobalOptions;
use crate::output::Output;
use crate::refutations::print_search_failures;

const EXAMPLES: &str = "Examples:
  veract log $PROCESS --from 100 --to 200
  veract log $PROCESS --after $CURSOR --follow --json";

/// Print a process's certified log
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
    /// Wait for new entries at the end of the log
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    entry: EntryView,
    last_slot: Slot,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_json: Option<Value>,
}

pub fn run(
    Arguments { process, from, after, to, follow, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    timeout.run_client(options, async |client| {
        let end = client.find_feed_end(process, from, after, follow).await?;
        let mut reader = client.open_log(process, from..=to.unwrap_or(end));
        after.inspect(|cursor| reader.seek_after(*cursor));
        let mut interfaces = LogInterfaces::new(client, build_warning_handler(options.output));
        loop {
            match if follow { reader.wait_for_page().await } else { reader.read_page().await } {
                Ok(Some(page)) => {
                    print_search_failures(options.output, &page.marks);
                    let values = decode_payloads(&mut interfaces, &page.entries).await?;
                    print_page(options.output, &page, values)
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

fn print_page(output: Output, page: &LogEntries, values: Vec<Option<Value>>) {
    let (last_slot, marks) = (page.last_slot, &page.marks);
    output.print_lines(
        &Vec::from_iter(page.entries.iter().zip(values)),
        |(entry, value)| Line {
            entry: EntryView::new(entry, marks),
            last_slot,
            payload_json: value.clone(),
        },
        |(entry, value)| {
            mark_line(
                marks.is_refuted(entry.process(), entry.slot),
                format_entry(entry, last_slot, value.as_ref()),
            )
        },
    );
}

fn format_entry(entry: &HashedEntry, last_slot: Slot, value: Option<&Value>) -> String {
    let sender = match &entry.message {
        Message::Client(message) => format!("key {:.8}", message.sender),
        Message::Delivery(delivery) => match delivery.body.deferral() {
            Some(deferral) => format!("{:.12}, deferred", deferral.sender),
            None if entry.flags.is_correction() => {
                format!("process {:.12}, as a correction", delivery.source)
            }
            None => format!("process {:.12}", delivery.source),
        },
        Message::Timer(_) => "timer".to_owned(),
    };
    let action = match entry.message.body().map_or(&Action::Message, Body::action) {
        Action::Message => "from".to_owned(),
        Action::Spawn(_) => "spawn by".to_owned(),
        Action::Upgrade(module) => format!("upgrade to module {module:.12} by"),
        Action::SetController(Some(controller)) => format!("set controller {controller:.12} by"),
        Action::SetController(None) => "set controller none by".to_owned(),
        Action::Retire => "retire by".to_owned(),
        Action::Reply { status, .. } => format!("reply {} from", format_status(*status)),
    };
    let payload = value.map_or_else(
        || format_raw_payload(entry.message.payload()),
        |value| format_quoted_excerpt(&value.to_string()),
    );
    format!("{}/{last_slot}  {}  {action} {sender}  {payload}", entry.slot, entry.message_id())
        .trim_end()
        .to_owned()
}

/// Marks text that could pass for a decoded value or for other bytes.
fn format_raw_payload(payload: &[u8]) -> String {
    let is_ambiguous = |text: &&str| {
        text.trim() != *text
            || ["0x", "text \""].iter().any(|prefix| text.starts_with(prefix))
            || serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok()
    };
    match decode_text(payload).filter(is_ambiguous) {
        Some(text) => format_quoted_excerpt(&format!("text {}", serde_json::Value::from(text))),
        None => format_excerpt(payload),
    }
}

#[cfg(test)]
mod tests {
    use super::format_raw_payload;

    #[test]
    fn different_payloads_are_shown_differently() {
        assert_eq!(format_raw_payload(b"echo a"), "echo a");
        assert_eq!(format_raw_payload(b"echo a "), r#"text "echo a ""#);
        assert_eq!(format_raw_payload(&[0, 0xff]), "0x00ff");
        assert_eq!(format_raw_payload(b"0x00ff"), r#"text "0x00ff""#);
        assert_eq!(format_raw_payload(br#"{"Bid":5}"#), r#"text "{\"Bid\":5}""#);
    }
}
