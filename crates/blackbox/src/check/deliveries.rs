//! P4: the deliveries in the logs are exactly those that the model sends.

use foldhash::HashMap;
use rayon::prelude::*;
use veract_protocol::{Delivery, Message, MessageId, Slot};

use super::model::Model;
use super::replay::Replay;
use super::{Promise, Violations, require};
use crate::history::{History, ProcessIndex, ProcessLog};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Sent,
    Scheduled,
}

/// Whether the logs read so far leave a timer pending or a sent message unscheduled.
pub(crate) fn has_pending_work(history: &History) -> bool {
    // Logs are read at different times, so equal counts alone would not show equal sets.
    let summarize_log = |log: &ProcessLog| {
        let mut model = Model::new(&history.processes, log.guest);
        let mut unmatched_ids = 0;
        for entry in &log.entries {
            let sent = model.apply_entry(entry).deliveries.into_iter().map(Message::Delivery);
            unmatched_ids ^= sent.fold(0, |ids, message| ids ^ compute_id_prefix(&message));
            if matches!(entry.message, Message::Delivery(_)) {
                unmatched_ids ^= compute_id_prefix(&entry.message);
            }
        }
        (unmatched_ids, model.get_timer().is_some())
    };
    let summaries = history.processes.par_iter().with_max_len(1).map(summarize_log);
    summaries.reduce(|| (0, false), |left, right| (left.0 ^ right.0, left.1 || right.1))
        != (0, false)
}

fn compute_id_prefix(message: &Message) -> u128 {
    let id = super::hashes::compute_message_id(message).0;
    u128::from_le_bytes(*id.first_chunk().expect("a message id has 32 bytes"))
}

pub(super) fn check_deliveries(history: &History, replays: &[Replay], violations: &Violations) {
    let logs = history.processes.par_iter().zip(replays).enumerate();
    let mut events: Vec<(MessageId, Event, ProcessIndex, Slot)> = logs
        .flat_map_iter(|(index, (log, replay))| {
            let sent = replay.sent_messages.iter();
            let sent = sent.map(move |&(id, slot)| (id, Event::Sent, index, slot));
            let scheduled = (log.entries.iter().zip(&replay.slots))
                .filter(|(entry, _)| matches!(entry.message, Message::Delivery(_)))
                .map(move |(entry, slot)| {
                    (slot.entry.message_id, Event::Scheduled, index, entry.slot)
                });
            sent.chain(scheduled)
        })
        .collect();
    events.par_sort_unstable();
    for events in events.chunk_by(|left, right| left.0 == right.0) {
        if !matches!(events, [(_, Event::Sent, ..), (_, Event::Scheduled, ..)]) {
            let descriptions = Vec::from_iter(events.iter().map(|(_, event, process, slot)| {
                format!("{event:?} at process {} slot {slot}", history.processes[*process].id)
            }));
            let (id, descriptions) = (events[0].0, descriptions.join(", "));
            let description =
                format!("delivery {id} is not sent once and scheduled once: {descriptions}");
            violations.add(Promise::P4, description);
        }
    }
    history.processes.par_iter().for_each(|log| check_channel_order(history, log, violations));
}

/// Whether another message has the sequence number of `correction` in an ordinary slot of its
/// channel. In the target's own log, that slot must precede `slot`.
fn is_displaced(history: &History, correction: &Delivery, slot: Slot) -> bool {
    let logs = history.processes.iter().filter(|log| log.id.shard() == correction.target.shard());
    logs.flat_map(|log| &log.entries).any(|entry| {
        matches!(&entry.message, Message::Delivery(other)
            if (other.source, other.sequence) == (correction.source, correction.sequence)
                && other != correction
                && !entry.flags.is_correction()
                && (other.target != correction.target || entry.slot < slot))
    })
}

fn check_channel_order(history: &History, log: &ProcessLog, violations: &Violations) {
    let mut sequences = HashMap::default();
    for entry in &log.entries {
        let Message::Delivery(delivery) = &entry.message else { continue };
        if entry.flags.is_correction() {
            require!(
                violations,
                P4,
                is_displaced(history, delivery, entry.slot),
                "process {} slot {} is a correction, but no message has displaced sequence {} from {}",
                log.id,
                entry.slot,
                delivery.sequence,
                delivery.source
            );
            continue;
        }
        let previous = sequences.insert(delivery.source, delivery.sequence).unwrap_or(0);
        require!(
            violations,
            P4,
            previous < delivery.sequence,
            "process {} slot {} has sequence {} from {} after sequence {previous}",
            log.id,
            entry.slot,
            delivery.sequence,
            delivery.source
        );
    }
}
