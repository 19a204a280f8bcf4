//! The account of a verified message for a reader who is no programmer: who signed what, when, in
//! which position, with what outcome, what the verdict trusts, and what it does not cover.

mod auction;
mod content;
pub mod registry;

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use serde_json::Value;
use veract_examples::{AUCTION, find_module_by_hash};
use veract_gateway::view::Base64;
use veract_protocol::{
    Action, Delivery, Hash, HashedEntry, Message, MessageId, ProcessId, Registry, Slot, Status,
    Timestamp,
};
use veract_verifier::{
    BundleVerdict, CascadeReport, Evidence, Excerpt, Level, Neighbor, TrustedState, Verdict,
    VerifiedMessage, Verifier,
};

use self::auction::{explain_bid, is_bid, is_rejected_bid, read_standing};
use self::content::Decoder;
use crate::display::{
    format_bytes, format_count, format_quoted_excerpt, format_status, format_time,
};
use crate::output::{escape_invisible_text, format_table};
use crate::verification::format_nodes;

/// Further outcomes and trusted states are only counted.
const MAX_LISTED_ITEMS: usize = 10;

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
    /// The slots of the signed messages that are no rivals, because the process rejected them.
    rejected_slots: Vec<Slot>,
    /// The first and last slot in which rivals were sought.
    searched_slots: [Slot; 2],
    /// The slots of `process` in the message's cascade.
    #[serde(skip)]
    cascade_slots: Vec<Slot>,
    outcomes: Vec<String>,
    /// For a bid and with access to the network: what has become of it since. No file proves this.
    #[serde(skip_serializing_if = "Option::is_none")]
    standing: Option<String>,
    trusts: Vec<String>,
    /// What the verdict does not cover.
    omissions: Vec<String>,
}

#[derive(Serialize)]
struct MessageAccount {
    message_id: MessageId,
    slot: Slot,
    timestamp: Timestamp,
    sender: String,
    content: String,
    payload_base64: Base64,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_json: Option<Value>,
    /// Only for a rival: the process's first output in its cascade.
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<String>,
}

impl MessageAccount {
    fn new(entry: &HashedEntry, module: Option<Hash>, decoder: &Decoder) -> Self {
        let sender = match &entry.message {
            Message::Client(message) => format!("key {}", message.sender),
            Message::Delivery(Delivery { source, source_slot, body, .. }) => {
                match body.deferral() {
                    Some(deferral) => {
                        format!("{}, and it was deferred in slot {source_slot}", deferral.sender)
                    }
                    None => format!("process {source}, in its slot {source_slot}"),
                }
            }
            Message::Timer(timer) => {
                format!("a timer, which claims that slot {} set it", timer.source_slot)
            }
        };
        Self {
            message_id: entry.message_id(),
            slot: entry.slot,
            timestamp: entry.timestamp,
            sender,
            content: decoder.describe_message(&entry.message, module),
            payload_base64: Base64(entry.message.payload().to_vec().into()),
            payload_json: decoder.decode_payload(&entry.message, module),
            outcome: None,
        }
    }

    fn from_rival(rival: &Neighbor, decoder: &Decoder) -> Self {
        let outcome = match &rival.answer {
            Some((slot, output)) => {
                let module = get_output_module(rival, rival.module, *slot);
                decoder.describe_outcome(module, *slot, Status::Success, output)
            }
            None if is_bid(&rival.message, rival.module) => {
                "undecided here, so it may not count".to_owned()
            }
            None => "no output in the replayed slots".to_owned(),
        };
        Self { outcome: Some(outcome), ..Self::new(rival, rival.module, decoder) }
    }
}

/// Returns `module`, that of `entry`, if its description certainly applies to the output of `slot`.
fn get_output_module(entry: &HashedEntry, module: Option<Hash>, slot: Slot) -> Option<Hash> {
    let is_message = entry.message.body().is_some_and(|body| *body.action() == Action::Message);
    module.filter(|_| if slot == entry.slot { is_message } else { entry.process().is_immutable() })
}

/// Returns the outcomes of the first process that have an output, and all failures.
fn list_outcomes(message: &VerifiedMessage, evidence: &Evidence, decoder: &Decoder) -> Vec<String> {
    let VerifiedMessage { process, slot, status, raw_output, effects, .. } = message;
    let is_first = *process == evidence.entry.process();
    let timers = effects.timers.iter().filter(|timer| timer.status.is_failure());
    let timers = timers.map(|timer| {
        format!(
            "had a timer fail in slot {slot} ({}) {}",
            format_status(timer.status),
            timer.output
        )
    });
    let module = get_output_module(&evidence.entry, evidence.module, *slot);
    let outcome = (*status != Status::Success || (is_first && raw_output.size > 0))
        .then(|| decoder.describe_outcome(module, *slot, *status, raw_output));
    let add_subject = |text| if is_first { text } else { format!("process {process} {text}") };
    timers.chain(outcome).map(add_subject).collect()
}

/// Lists what lies outside any replay of the first message's process.
fn list_omissions(evidence: &Evidence) -> Vec<String> {
    let last_slot = evidence.replayed_slots.end();
    let example = match is_bid(&evidence.entry.message, evidence.module) {
        true => ", such as later bids, the auction's close and its winner",
        false => "",
    };
    let origin = match &evidence.entry.message {
        Message::Delivery(delivery) => Some(format!(
            "the start of the cascade: this is only a part of it, and lacks what made process {} \
             send this message; `veract dispute export --message {}` exports all of it",
            delivery.source,
            evidence.entry.message_id()
        )),
        _ => None,
    };
    origin
        .into_iter()
        .chain([format!("the slots of this process after {last_slot}{example}")])
        .collect()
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
        let (mut account, level) = match verdict {
            Verdict::Bundle(bundle) => (Self::from_bundle(registry, bundle), bundle.level),
            Verdict::Cascade(cascade) => {
                let (report, states) = (&cascade.report, &cascade.trusted_states);
                (Self::from_cascade(registry, report, &cascade.evidence, states), report.level)
            }
            _ => return None,
        };
        account.omissions.extend((level == Level::Segment).then(|| {
            "fraud proofs against the trusted states that the file omits, which may precede the export"
                .to_owned()
        }));
        Some(account)
    }

    fn from_bundle(registry: &Registry, bundle: &BundleVerdict) -> Self {
        let BundleVerdict { evidence, slot, status, raw_output, sent_count, .. } = bundle;
        let decoder = Decoder::new(&evidence.modules);
        let mut account = Self::new(registry, evidence, &decoder);
        let module = get_output_module(&evidence.entry, evidence.module, *slot);
        let output = Excerpt { bytes: raw_output.clone(), size: raw_output.len() };
        account.outcomes.push(decoder.describe_outcome(module, *slot, *status, &output));
        account.trusts = list_trusts(registry, bundle.level, bundle.trusted_state.as_slice());
        account.omissions.extend((*sent_count > 0).then(|| format!(
            "what became of the messages that this slot sent ({sent_count}), which may decide its \
             outcome; `veract dispute export --message {}` covers them",
            bundle.message_id
        )));
        account
    }

    /// The outcome of a cascade is what its first process says in any of its slots, and any failure.
    pub fn from_cascade(
        registry: &Registry,
        report: &CascadeReport,
        evidence: &Evidence,
        trusted_states: &[TrustedState],
    ) -> Self {
        let (first, messages) = (&evidence.entry, &report.messages);
        let decoder = Decoder::new(&evidence.modules);
        let mut account = Self::new(registry, evidence, &decoder);
        let early_senders = report.find_early_senders();
        let outcomes = messages.iter().flat_map(|message| {
            let cause = early_senders.get(&message.message_id).map_or(String::new(), |sender| {
                format!("caused by a message that {sender} sent before its target's spawn: ")
            });
            let outcomes = list_outcomes(message, evidence, &decoder).into_iter();
            outcomes.map(move |text| format!("{cause}{text}"))
        });
        account.outcomes = shorten_list(outcomes.collect());
        account.outcomes.extend(explain_bid(report, evidence));
        let own_messages = messages.iter().filter(|message| message.process == first.process());
        account.cascade_slots = own_messages.map(|message| message.slot).collect();
        let last_time = messages.iter().map(|message| message.timestamp).max().unwrap_or(0);
        let subject = if let Message::Delivery(_) = first.message { "this part is " } else { "" };
        account.outcomes.push(match report.is_settled() {
            true => format!(
                "{subject}settled: {}, the last scheduled {} after the first",
                format_count(messages.len(), "message"),
                format_duration(last_time.saturating_sub(first.timestamp))
            ),
            false => format!(
                "not settled: no slot yet for {}",
                format_count(report.pending.len(), "message")
            ),
        });
        account.trusts = list_trusts(registry, report.level, trusted_states);
        if let (Level::Full, start_slot @ 1..) = (report.level, evidence.replayed_slots.start() - 1)
        {
            account.trusts.push(format!(
                "the checkpoint at slot {start_slot}, only for the rivals' outcomes"
            ));
        }
        account
            .omissions
            .push("the later effects of any timers that these messages set".to_owned());
        account
    }

    pub fn add_omission(&mut self, text: &str) {
        self.omissions.push(text.to_owned());
    }

    /// Adds what has become of a bid since, which only the network knows.
    pub fn add_standing(&mut self, verifier: &Verifier, evidence: &Evidence) {
        self.standing =
            read_standing(verifier, evidence, &self.cascade_slots).unwrap_or_else(|error| {
                Some(format!("unknown, because the auction's replay failed: {error}"))
            });
    }

    fn new(registry: &Registry, evidence: &Evidence, decoder: &Decoder) -> Self {
        let Evidence { entry, scheduler, module, neighbors, searched_slots, .. } = evidence;
        let is_counted = |other: &Neighbor| !other.status.is_failure() && !is_rejected_bid(other);
        let rivals = evidence.select_rivals(is_counted);
        let rejected = neighbors.iter().filter(|other| !is_counted(other));
        Self {
            process: entry.process(),
            module_name: module.and_then(find_module_by_hash).map(|module| module.name),
            message: MessageAccount::new(entry, *module, decoder),
            scheduler: format_nodes(registry, &[*scheduler]),
            rivals: rivals.iter().map(|rival| MessageAccount::from_rival(rival, decoder)).collect(),
            rejected_slots: rejected.map(|other| other.slot).collect(),
            searched_slots: [*searched_slots.start(), *searched_slots.end()],
            cascade_slots: Vec::new(),
            outcomes: Vec::new(),
            standing: None,
            trusts: Vec::new(),
            omissions: list_omissions(evidence),
        }
    }

    fn format_rivals(&self) -> String {
        let [first_slot, last_slot] = self.searched_slots;
        let rejections = match &self.rejected_slots[..] {
            [] => String::new(),
            slots => {
                let slots = Vec::from_iter(slots.iter().map(Slot::to_string)).join(", ");
                format!(
                    "\nThe signed messages in these slots were rejected, and are no rivals: {slots}."
                )
            }
        };
        if self.rivals.is_empty() {
            return format!("No rival is in slots {first_slot} to {last_slot}.{rejections}");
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
            let content = format_quoted_excerpt(&message.content);
            let outcome = message.outcome.clone().unwrap_or_default();
            [message.slot.to_string(), order, message.sender.clone(), content, outcome]
        };
        let table = format_table(
            ["SLOT", "ORDER", "SENDER", "CONTENT", "OUTCOME"],
            &Vec::from_iter(messages.into_iter().map(build_row)),
        );
        format!(
            "The nearest signed messages to this process, in slots {first_slot} to {last_slot}:\n{table}{rejections}"
        )
    }
}

fn format_duration(microseconds: u64) -> String {
    match microseconds {
        ..10_000_000 => format!("{:.1} ms", microseconds as f64 / 1e3),
        _ => humantime::format_duration(Duration::from_secs(microseconds / 1_000_000)).to_string(),
    }
}

impl fmt::Display for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { process, message, scheduler, .. } = self;
        let join_lines = |lines: &[String]| {
            Vec::from_iter(lines.iter().map(|line| escape_invisible_text(line)))
                .join("\n            ")
        };
        writeln!(formatter, "who         {}", message.sender)?;
        let content = escape_invisible_text(&message.content);
        writeln!(formatter, "sent        {content}, as message {}", message.message_id)?;
        // The words for a message that a module describes need not hold all of its bytes.
        if message.payload_json.is_some() || self.module_name == Some(AUCTION.name) {
            let mut forms = Vec::from_iter(message.payload_json.iter().map(Value::to_string));
            forms.retain(|json| !message.content.contains(json));
            forms.push(format_bytes(&message.payload_base64.0));
            writeln!(formatter, "payload     {}", join_lines(&forms))?;
        }
        writeln!(formatter, "to          {} {process}", self.module_name.unwrap_or("process"))?;
        writeln!(formatter, "when        {}", format_time(message.timestamp))?;
        writeln!(
            formatter,
            "position    slot {}; {scheduler} signed the slot and its time",
            message.slot
        )?;
        writeln!(formatter, "outcome     {}", join_lines(&self.outcomes))?;
        if let Some(standing) = &self.standing {
            writeln!(
                formatter,
                "since then  {}; no bundle of the bid proves this",
                escape_invisible_text(standing)
            )?;
        }
        writeln!(formatter, "trusts      {}", join_lines(&self.trusts))?;
        writeln!(formatter, "not covered {}", join_lines(&self.omissions))?;
        write!(formatter, "\n{}", self.format_rivals())
    }
}
