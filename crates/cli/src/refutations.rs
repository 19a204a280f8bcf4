//! How commands show refuted messages.

use std::ops::RangeInclusive;

use serde::Serialize;
use veract_client::{Client, RefutedMessages};
use veract_protocol::{ProcessId, Registry, Slot};
use veract_verifier::Level;

use crate::display::format_count;
use crate::output::Output;
use crate::verification::format_nodes;

/// Text lists no more messages than this.
const MAX_LISTED_MESSAGES: usize = 20;

/// A JSON object with the fields of `details` and of `refuted`.
#[derive(Serialize)]
pub struct WithRefuted<'a, T> {
    #[serde(flatten)]
    pub details: T,
    #[serde(flatten)]
    pub refuted: &'a RefutedMessages,
}

/// A line of `log` or `results`.
#[derive(Serialize)]
pub struct MarkedLine<T> {
    #[serde(flatten)]
    line: T,
    /// `None` if it is unknown.
    #[serde(skip_serializing_if = "is_unmarked")]
    is_refuted: Option<bool>,
}

fn is_unmarked(is_refuted: &Option<bool>) -> bool {
    *is_refuted == Some(false)
}

/// The refuted slots of one printed page; `None` if their search has failed.
pub struct PageMarks(Option<RefutedMessages>);

impl PageMarks {
    /// Only warns if it cannot tell, so that no other process's log keeps this one from being read.
    pub async fn find(
        client: &Client,
        output: Output,
        process: ProcessId,
        slots: impl IntoIterator<Item = Slot, IntoIter: DoubleEndedIterator>,
    ) -> Self {
        let mut slots = slots.into_iter();
        let Some(first) = slots.next() else { return Self(None) };
        let slots = first..=slots.next_back().unwrap_or(first);
        Self(find_or_warn(client, output, process, slots).await)
    }

    fn is_refuted(&self, slot: Slot) -> Option<bool> {
        self.0.as_ref()?.is_refuted(slot)
    }

    pub fn mark_json<T>(&self, slot: Slot, line: T) -> MarkedLine<T> {
        MarkedLine { line, is_refuted: self.is_refuted(slot) }
    }

    /// The mark precedes the line, where no payload or output can imitate it.
    pub fn mark_text(&self, slot: Slot, line: String) -> String {
        match self.is_refuted(slot) {
            Some(false) => line,
            Some(true) => format!("refuted  {line}"),
            None => format!("undecided  {line}"),
        }
    }
}

pub async fn find_or_warn(
    client: &Client,
    output: Output,
    process: ProcessId,
    slots: RangeInclusive<Slot>,
) -> Option<RefutedMessages> {
    let (first, last) = slots.clone().into_inner();
    let refuted = client.find_refuted_messages(process, slots, Level::Segment).await;
    let warn = |error: &_| {
        output.print_progress(format_args!(
            "warning: slots {first} to {last} were not checked for refuted messages: {error}"
        ))
    };
    refuted.inspect_err(warn).ok()
}

/// Returns the lines of a report, each after a line break. There are none for a clean log.
pub fn format_refuted(registry: &Registry, refuted: &RefutedMessages) -> String {
    let RefutedMessages { refuted_messages, trusted_source_states, disputed_slots, .. } = refuted;
    let mut text = String::new();
    for message in refuted_messages.iter().take(MAX_LISTED_MESSAGES) {
        if let Some(original_slot) = message.original_slot {
            text += &format!(
                "\nrefuted     slot {}: message {} is a deferred copy of the refuted one in slot {original_slot}",
                message.slot, message.message_id,
            );
            continue;
        }
        text += &format!(
            "\nrefuted     slot {}: {} attested message {} of cascade {}, which slot {} of process {} did not send",
            message.slot,
            format_nodes(registry, &message.attesters),
            message.message_id,
            message.cascade,
            message.source_slot,
            message.source,
        );
    }
    if let count @ 1.. = refuted_messages.len() {
        text += &format!(
            "\n            refuted messages keep their effects, which `veract trace MESSAGE` shows; --json lists all {count}"
        );
    }
    if let [first, ..] = disputed_slots[..] {
        text += &format!(
            "\ndisputed    no verdict on {}, the first in slot {first}, until `veract verify PROCESS` replays each sender from slot 1",
            format_count(disputed_slots.len(), "message")
        );
    }
    for state in trusted_source_states.iter().take(MAX_LISTED_MESSAGES) {
        text += &format!(
            "\n            they follow from the state of process {} at slot {}, which {} signed",
            state.process,
            state.slot,
            format_nodes(registry, &state.signers)
        );
    }
    text
}
