//! The admission rule that needs the log's index: a correction repeats no message.

use foldhash::HashSet;
use veract_log_store::{LaneLog, StoreError};
use veract_protocol::{
    Attested, Error, HashedEntry, Message, MessageId, ProcessId, Result, ensure,
};

use crate::reader::convert_store_error;

/// The messages of one unit's attestation that the log lacks.
pub struct Repair {
    pub messages: Attested<Message>,
    /// Certified messages have taken their sequence numbers.
    pub are_corrections: bool,
}

/// Returns whether each of `messages` is in `log`, or `None` while its index is incomplete. Blocking.
pub fn find_scheduled(
    log: &LaneLog,
    messages: &[(ProcessId, MessageId)],
) -> Result<Option<Vec<bool>>> {
    let look_up = || Ok((log.find_slots(messages)?, log.list_unindexed_losses()?));
    match look_up() {
        Ok((slots, losses)) => {
            Ok(losses.is_empty().then(|| slots.iter().map(Option::is_some).collect()))
        }
        Err(StoreError::IndexRebuilding { .. }) => Ok(None),
        Err(error) => Err(convert_store_error(error)),
    }
}

/// Refuses a correction among `entries` whose message is in `log`, or in another entry of `block`,
/// which continues `log` and includes `entries`. Returns false if the index cannot tell. It blocks
/// only if there is a correction.
pub fn check_corrections<'a>(
    log: &LaneLog,
    block: impl Iterator<Item = &'a HashedEntry>,
    entries: impl Iterator<Item = &'a HashedEntry>,
) -> Result<bool> {
    let corrections = entries.filter(|entry| entry.flags.is_correction());
    let corrections =
        Vec::from_iter(corrections.map(|entry| (entry.process(), entry.message_id())));
    if corrections.is_empty() {
        return Ok(true);
    }
    let ordinary = block.filter(|entry| !entry.flags.is_correction());
    let ordinary_ids = HashSet::from_iter(ordinary.map(HashedEntry::message_id));
    let scheduled = find_scheduled(log, &corrections)?;
    for (index, (_, message_id)) in corrections.iter().enumerate() {
        let is_in_log = scheduled.as_ref().is_some_and(|scheduled| scheduled[index]);
        ensure!(
            !is_in_log && !ordinary_ids.contains(message_id),
            Inadmissible,
            "correction {message_id} repeats a scheduled message"
        );
    }
    Ok(scheduled.is_some())
}

pub fn build_index_error() -> Error {
    Error::Unavailable("the lane's index of messages is incomplete".to_owned())
}
