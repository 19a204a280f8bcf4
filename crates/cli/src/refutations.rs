//! How commands show refuted messages.

use std::ops::RangeInclusive;

use serde::Serialize;
use veract_client::{Client, RefutedMessages, SlotMarks};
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

/// Warns of each search that has left slots without a verdict.
pub fn print_search_failures(output: Output, marks: &SlotMarks) {
    marks.failures.iter().for_each(|cause| output.print_progress(format_args!("warning: {cause}")));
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
