//! The account of a verified message for a reader who is no programmer: who signed what, when, in
//! which position, with what outcome, and what the verdict trusts.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use veract_examples::messages::auction::AuctionMessage;
use veract_examples::messages::decode_payload;
use veract_examples::{AUCTION, find_module_by_hash};
use veract_protocol::{
    Hash, HashedEntry, Message, MessageId, ProcessId, Registry, Slot, Status, Timestamp,
};
use veract_verifier::{CascadeReport, Evidence, Level, TrustedState, Verdict};

use crate::display::{format_excerpt, format_status};
use crate::output::{escape_text, format_table};
use crate::verification::format_nodes;

/// Further outcomes and trusted states are only counted.
const MAX_LISTED_ITEMS: usize = 10;
/// The last second of the year 9999, beyond which a time has no date.
const MAX_TIMESTAMP: Timestamp = 253_402_300_799_000_000;

/// A JSON object with the fields of `details` and `evidence`.
#[derive(Serialize)]
pub struct WithEvidence<'a, T> {
    #[serde(flatten)]
    pub details: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evidence: Option<&'a Account>,
}

#[derive(Serialize)]
pub struct Account {
    process: ProcessId,
    /// The name of the example that the process runs, if it is one.
    module_name: Option<&'static str>,
    #[serde(flatten)]
    message: MessageAccount,
    /// The name of the scheduler that signed the slot and its time.
    scheduler: String,
    rivals: Vec<MessageAccount>,
    /// The first and last slot in which rivals were sought.
    searched_slots: [Slot; 2],
    outcomes: Vec<String>,
    trusts: Vec<String>,
}

#[derive(Serialize)]
struct MessageAccount {
    message_id: MessageId,
    slot: Slot,
    timestamp: Timestamp,
    sender: String,
    content: String,
}

impl MessageAccount {
    fn new(entry: &HashedEntry, module: Option<Hash>) -> Self {
        let sender = match &entry.message {
            Message::Client(message) => format!("key {}", message.sender),
            Message::Delivery(delivery) => {
                format!("process {}, in its slot {}", delivery.source, delivery.source_slot)
            }
            Message::Timer(timer) => format!("a timer that slot {} set", timer.source_slot),
        };
        let (message_id, content) = (entry.message_id(), describe_content(&entry.message, module));
        Self { message_id, slot: entry.slot, timestamp: entry.timestamp, sender, content }
    }
}

fn describe_content(message: &Message, module: Option<Hash>) -> String {
    let payload = message.payload();
    if let Some(spawn) = message.spawn() {
        return format!("a spawn of module {}", spawn.module);
    }
    let is_auction =
        module.and_then(find_module_by_hash).is_some_and(|module| module.name == AUCTION.name);
    match decode_payload(payload).ok().filter(|_| is_auction) {
        Some(AuctionMessage::Bid { amount, .. }) => format!("a bid of {amount}"),
        Some(reply) => format!("{reply:?}"),
        None if payload.is_empty() => "no payload".to_owned(),
        None if veract_gateway::view::decode_text(payload).is_some() => {
            format!("the text \"{}\"", format_excerpt(payload))
        }
        None => format!("the bytes {}", format_excerpt(payload)),
    }
}

fn describe_outcome(slot: Slot, status: Status, output: &str) -> String {
    match (status, format_excerpt(output.as_bytes())) {
        (Status::Success, output) if output.is_empty() => {
            format!("executed in slot {slot}, without output")
        }
        (Status::Success, output) => format!("\"{output}\", in slot {slot}"),
        (status, output) => format!("failed in slot {slot} ({}) {output}", format_status(status)),
    }
}

fn shorten_list(mut items: Vec<String>) -> Vec<String> {
    if let Some(omitted_count @ 1..) = items.len().checked_sub(MAX_LISTED_ITEMS) {
        items.truncate(MAX_LISTED_ITEMS);
        items.push(format!("and {omitted_count} more"));
    }
    items
}

fn list_trusts(registry: &Registry, level: Level, states: &[TrustedState]) -> Vec<String> {
    let describe_state = |TrustedState { process, slot, signers, .. }: &TrustedState| {
        format!(
            "{}, for the state of process {process} at slot {slot}",
            format_nodes(registry, signers)
        )
    };
    let state_trusts = match (level, states) {
        (Level::Full, _) => {
            vec!["no compute unit for any state: the replay starts at slot 1".to_owned()]
        }
        (Level::Segment, []) => {
            vec!["the committees that signed the previous checkpoints".to_owned()]
        }
        (Level::Segment, _) => shorten_list(states.iter().map(describe_state).collect()),
    };
    let storage_trust = "a majority of storage nodes, for the order of each log";
    let delivery_trust = "the senders' committees, for messages from slots that were not replayed";
    [vec![storage_trust.to_owned()], state_trusts, vec![delivery_trust.to_owned()]].concat()
}

impl Account {
    /// Returns `None` for a verdict that replayed no message.
    pub fn from_verdict(registry: &Registry, verdict: &Verdict) -> Option<Self> {
        match verdict {
            Verdict::Bundle(bundle) => {
                let outcome = describe_outcome(bundle.slot, bundle.status, &bundle.output);
                let trusts = list_trusts(registry, bundle.level, bundle.trusted_state.as_slice());
                Some(Self::new(registry, &bundle.evidence, vec![outcome], trusts))
            }
            Verdict::Cascade(cascade) => Some(Self::from_cascade(
                registry,
                &cascade.report,
                &cascade.evidence,
                &cascade.trusted_states,
            )),
            _ => None,
        }
    }

    /// The outcome of a cascade is what its first process says in any of its slots, and any failure.
    pub fn from_cascade(
        registry: &Registry,
        report: &CascadeReport,
        evidence: &Evidence,
        trusted_states: &[TrustedState],
    ) -> Self {
        let (first, messages) = (&evidence.entry, &report.messages);
        let notable = messages.iter().filter(|message| {
            message.status != Status::Success
                || (message.process == first.process() && !message.output.is_empty())
        });
        let mut outcomes = shorten_list(
            notable
                .map(|message| {
                    let outcome = describe_outcome(message.slot, message.status, &message.output);
                    match message.process == first.process() {
                        true => outcome,
                        false => format!("process {} {outcome}", message.process),
                    }
                })
                .collect(),
        );
        let last_time = messages.iter().map(|message| message.timestamp).max().unwrap_or(0);
        outcomes.push(match report.is_settled() {
            true => format!(
                "settled: {} messages, the last scheduled {} after the first",
                messages.len(),
                format_duration(last_time.saturating_sub(first.timestamp))
            ),
            false => format!("not settled: {} messages have no slot yet", report.pending.len()),
        });
        Self::new(registry, evidence, outcomes, list_trusts(registry, report.level, trusted_states))
    }

    fn new(
        registry: &Registry,
        evidence: &Evidence,
        outcomes: Vec<String>,
        trusts: Vec<String>,
    ) -> Self {
        let Evidence { entry, scheduler, module, rivals, searched_slots } = evidence;
        Self {
            process: entry.process(),
            module_name: module.and_then(find_module_by_hash).map(|module| module.name),
            message: MessageAccount::new(entry, *module),
            scheduler: format_nodes(registry, &[*scheduler]),
            rivals: rivals.iter().map(|rival| MessageAccount::new(rival, *module)).collect(),
            searched_slots: [*searched_slots.start(), *searched_slots.end()],
            outcomes,
            trusts,
        }
    }

    fn format_rivals(&self) -> String {
        let [first_slot, last_slot] = self.searched_slots;
        if self.rivals.is_empty() {
            return format!("No other signed message is in slots {first_slot} to {last_slot}.");
        }
        let mut messages = Vec::from_iter(self.rivals.iter().chain([&self.message]));
        messages.sort_by_key(|message| message.slot);
        let build_row = |message: &MessageAccount| {
            let distance = format_duration(message.timestamp.abs_diff(self.message.timestamp));
            let order = match message.slot.cmp(&self.message.slot) {
                std::cmp::Ordering::Less => format!("{distance} before"),
                std::cmp::Ordering::Equal => "this message".to_owned(),
                std::cmp::Ordering::Greater => format!("{distance} after"),
            };
            [message.slot.to_string(), order, message.sender.clone(), message.content.clone()]
        };
        let table = format_table(
            ["SLOT", "ORDER", "SENDER", "CONTENT"],
            &Vec::from_iter(messages.into_iter().map(build_row)),
        );
        format!(
            "The nearest signed messages to this process, in slots {first_slot} to {last_slot}:\n{table}"
        )
    }
}

fn format_duration(microseconds: u64) -> String {
    match microseconds {
        ..10_000_000 => format!("{:.1} ms", microseconds as f64 / 1e3),
        _ => humantime::format_duration(Duration::from_secs(microseconds / 1_000_000)).to_string(),
    }
}

fn format_time(timestamp: Timestamp) -> String {
    if timestamp > MAX_TIMESTAMP {
        return format!("{timestamp} microseconds after 1970");
    }
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(timestamp));
    time.to_string().replace('T', " ").replace('Z', " UTC")
}

impl fmt::Display for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { process, message, scheduler, .. } = self;
        let join_lines = |lines: &[String]| {
            Vec::from_iter(lines.iter().map(|line| escape_text(line))).join("\n            ")
        };
        writeln!(formatter, "who         {}", message.sender)?;
        writeln!(formatter, "sent        {}, as message {}", message.content, message.message_id)?;
        writeln!(formatter, "to          {} {process}", self.module_name.unwrap_or("process"))?;
        writeln!(formatter, "when        {}", format_time(message.timestamp))?;
        writeln!(
            formatter,
            "position    slot {}; {scheduler} signed the slot and its time",
            message.slot
        )?;
        writeln!(formatter, "outcome     {}", join_lines(&self.outcomes))?;
        writeln!(formatter, "trusts      {}", join_lines(&self.trusts))?;
        write!(formatter, "\n{}", self.format_rivals())
    }
}
