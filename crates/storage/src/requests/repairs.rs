//! Finds which of the messages that a unit has attested again lack a slot, and why.

use foldhash::HashSet;
use veract_protocol::{Attested, Message, Result};

use crate::{
    corrections::{Repair, build_index_error, find_scheduled},
    state_reader::StateReader,
    step::{Append, Step},
};

/// The look-up follows the certificate of the sequence numbers. A message that it does not find is
/// thus displaced for good, whatever the lane admits or voids until the scheduler gets it.
pub fn plan_repairs(attested: Attested<Message>, state: &mut StateReader) -> Result<Step> {
    let messages = Vec::from_iter(attested.batch.values());
    let are_passed = state.read_items(&messages, |state_machine, _, message| {
        let shard = state_machine.state.get_shard(message.target().shard())?;
        message.get_channel_position().map_or(Ok(false), |position| shard.has_passed(&position))
    })?;
    state.defer_step(Step::Read(Box::new(move |reader| {
        let messages = Vec::from_iter(attested.batch.values());
        let keys = messages.iter().map(|message| (message.target(), message.compute_id()));
        let keys = Vec::from_iter(keys);
        let are_scheduled = find_scheduled(&reader.log, &keys)?.ok_or_else(build_index_error)?;
        // Corrections have no order, so a message that may reach a child waits for the next request.
        let mut spawners = HashSet::default();
        let are_waiting = Vec::from_iter(messages.iter().enumerate().map(|(index, message)| {
            let is_spawn = message.spawn().is_some();
            if is_spawn && are_passed[index] && !are_scheduled[index] {
                spawners.insert(message.source());
            }
            !is_spawn && spawners.contains(&message.source())
        }));
        let indexed = attested.to_item_indexes();
        let select_repair = |are_corrections: bool| {
            // A timer entry sets the timer again, so a displaced timer needs no correction.
            let select_message = |&index: &usize| {
                let is_timer = matches!(messages[index], Message::Timer(_));
                let is_due = !are_scheduled[index] && !are_waiting[index];
                (is_due && are_passed[index] == are_corrections && !(are_corrections && is_timer))
                    .then(|| messages[index].clone())
            };
            let messages = indexed.filter_map(|index| keys[*index].1.into(), select_message)?;
            Some(Repair { messages, are_corrections })
        };
        Ok(Append::Repairs([true, false].into_iter().filter_map(select_repair).collect()).into())
    })))
}
