//! Finds the owner and module of a process whose spawn has failed. Its state has neither.

use std::collections::BTreeMap;

use veract_machine::TaskKind;
use veract_protocol::{
    ProcessId, Result, Slot,
    wire::{Request, Response},
};

use super::{rows::RowWriter, slot_code::SlotCode};
use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

/// Adds `process` to the `failed_spawns` of `writer`, as it is before `slot`. One request also settles
/// all other processes of the remaining steps that have no spawn, or another owner's.
pub async fn load_failed_spawn(
    io: &Io,
    writer: &mut RowWriter,
    process: ProcessId,
    slot: Slot,
) -> Result<()> {
    let slots = BTreeMap::from_iter(
        writer.steps.iter().map(|((_, entry), _)| (entry.process(), entry.slot)),
    );
    let request = Request::GetHeads(slots.keys().copied().collect());
    let response = storage::request_from_replicas(io, io.lane, request).await?;
    let heads = unpack_response!(response, Response::Heads(heads) => heads)?;
    let owner = writer.query.processes.owner;
    for ((process, slot), head) in slots.into_iter().zip(heads) {
        if head.owner.map_or(head.slot >= slot, |actual| owner.is_some_and(|owner| owner != actual))
        {
            // A replica that lags may lack a spawn that the page has.
            writer.failed_spawns.entry(process).or_insert(None);
        }
    }
    if !writer.failed_spawns.contains_key(&process) {
        let code = find_spawn(io, process, slot).await?;
        writer.failed_spawns.extend([(process, code)]);
    }
    Ok(())
}

/// Returns the code of the first spawn before `end_slot`. The id of `process` covers its owner and module.
pub async fn find_spawn(io: &Io, process: ProcessId, end_slot: Slot) -> Result<Option<SlotCode>> {
    let mut slot = 1;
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
