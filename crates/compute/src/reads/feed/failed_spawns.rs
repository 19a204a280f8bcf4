//! Finds the owner and module of a process whose spawn has failed. Its state has neither.

use std::collections::BTreeMap;
use std::ops::Range;

use veract_packets::{Request, Response};
use veract_protocol::{ProcessId, Result, Slot};
use veract_state_machine::TaskKind;

use super::{rows::RowWriter, slot_code::SlotCode};
use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

/// Adds `process` to the `failed_spawns` of `writer`, as it is before `slot`, unless it has no spawn.
pub async fn load_failed_spawn(
    io: &Io,
    writer: &mut RowWriter,
    process: ProcessId,
    slot: Slot,
) -> Result<()> {
    if writer.heads.get(&process).is_none_or(|head| head.slot < slot) {
        load_heads(io, writer).await?;
    }
    if !writer.failed_spawns.contains_key(&process) {
        let slots = writer.heads.get(&process).map_or(1..slot, |head| head.get_spawn_slots(slot));
        writer.failed_spawns.insert(process, find_spawn(io, process, slots).await?);
    }
    Ok(())
}

/// Reads the heads of the remaining steps with one request, and notes the processes that need no search.
async fn load_heads(io: &Io, writer: &mut RowWriter) -> Result<()> {
    let slots = BTreeMap::from_iter(
        writer.steps.iter().map(|((_, entry), _)| (entry.process(), entry.slot)),
    );
    let request = Request::GetHeads(slots.keys().copied().collect());
    let response = storage::request_from_replicas(io, io.lane, request).await?;
    let heads = unpack_response!(response, Response::Heads(heads) => heads)?;
    let owner = writer.query.processes.owner;
    for ((process, slot), head) in slots.into_iter().zip(heads) {
        if head.get_spawn_slots(slot).is_empty()
            || head.owner.zip(owner).is_some_and(|(actual, expected)| actual != expected)
        {
            writer.failed_spawns.entry(process).or_insert(None);
        }
        writer.heads.insert(process, head);
    }
    Ok(())
}

/// Returns the code of the first spawn in `slots`. The id of `process` covers its owner and module.
pub async fn find_spawn(
    io: &Io,
    process: ProcessId,
    slots: Range<Slot>,
) -> Result<Option<SlotCode>> {
    let Range { start: mut slot, end: end_slot } = slots;
    while slot < end_slot {
        // The ranges double, since a spawn is mostly in the first slot.
        let slots = slot..=(2 * slot).min(end_slot) - 1;
        let entries = storage::read_entries(io, TaskKind::Read, process, slots).await?;
        if let Some(spawn) = entries.iter().find_map(|entry| entry.message.spawn()) {
            return Ok(Some(SlotCode::from_spawn(spawn)));
        }
        slot += entries.len() as Slot;
    }
    Ok(None)
}
