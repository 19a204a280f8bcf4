//! Finds the owner and module of a process whose spawn has failed. Its state has neither.

use std::collections::BTreeMap;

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
    if !writer.ownerless_processes.contains(&process) {
        load_owners(io, writer).await?;
    }
    if !writer.failed_spawns.contains_key(&process) && !writer.has_no_spawn(process) {
        let code = find_spawn(io, process, slot).await?;
        writer.failed_spawns.extend([(process, code)]);
    }
    Ok(())
}

/// Finds with one request the processes of the remaining steps that have no owner, or another one.
async fn load_owners(io: &Io, writer: &mut RowWriter) -> Result<()> {
    let slots = BTreeMap::from_iter(
        writer.steps.iter().map(|((_, entry), _)| (entry.process(), entry.slot)),
    );
    let request = Request::GetHeads(slots.keys().copied().collect());
    let response = storage::request_from_replicas(io, io.lane, request).await?;
    let heads = unpack_response!(response, Response::Heads(heads) => heads)?;
    let owner = writer.query.processes.owner;
    for ((process, slot), head) in slots.into_iter().zip(heads) {
        if head.owner.is_none() && head.slot >= slot {
            writer.ownerless_processes.insert(process);
        } else if head.owner.zip(owner).is_some_and(|(actual, expected)| actual != expected) {
            writer.failed_spawns.insert(process, None);
        }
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
