//! Puts the slots that precede the first spawn of a process directly before that spawn. In their own
//! blocks they have no owner or module yet, and a follower passes those blocks.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use veract_packets::{LanePosition, PageQuery, ProcessFilter};
use veract_protocol::{Error, HashedEntry, Result, Slot};
use veract_state_machine::TaskKind;

use super::{
    failed_spawns::find_spawn,
    page_entries::{MAX_ENTRY_BYTES, PageEntries},
    slot_code::SlotCode,
    slots::SlotCache,
};
use crate::{storage::read_entries_to_hash, tasks::Io};

const MAX_CONCURRENT_SEARCHES: usize = 16;
/// What the requests for a spawn after slot 1 count towards [`MAX_ENTRY_BYTES`].
const LATE_SPAWN_BYTES: usize = 16 << 10;

/// Returns the code of `entry` if it is a spawn after slot 1 that `filter` selects.
fn get_late_spawn(entry: &HashedEntry, filter: ProcessFilter) -> Option<SlotCode> {
    let code = SlotCode::from_spawn(entry.message.spawn()?);
    (entry.slot > 1 && code.is_match(filter)).then_some(code)
}

/// Returns the number of slots before `spawn`, or 0 if one of them is a spawn.
async fn count_early_slots(io: &Io, cache: &Mutex<SlotCache>, spawn: &HashedEntry) -> Result<Slot> {
    if let Some(count) = cache.lock().find_early_slot_count(spawn) {
        return Ok(count);
    }
    let count = find_spawn(io, spawn.process(), 1..spawn.slot).await?.map_or(spawn.slot - 1, |_| 0);
    cache.lock().insert_early_slot_count(spawn, count);
    Ok(count)
}

/// Adds to `page` those of the `entries` of the block at `page.end` that follow `query.after`, each
/// after its early slots. Returns `false` if the page ends among those slots, and moves `page.end` there.
pub async fn append_block(
    io: &Io,
    cache: &Mutex<SlotCache>,
    query: &PageQuery,
    entries: Vec<HashedEntry>,
    page: &mut PageEntries,
) -> Result<bool> {
    let (&PageQuery { shard, after, processes: filter, .. }, block_end) = (query, page.end);
    let build_position = |entry_count| LanePosition { shard, entry_count, ..block_end };
    if build_position(u32::MAX) <= after {
        return Ok(true);
    }
    let spawns = entries.iter().filter(|entry| get_late_spawn(entry, filter).is_some());
    let searches = Vec::from_iter(spawns.map(|spawn| count_early_slots(io, cache, spawn).boxed()));
    let counts: Vec<Slot> =
        stream::iter(searches).buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
    let (mut counts, mut inserted_count) = (counts.into_iter(), 0);
    // A position below the offset counts only the block's entries, also in an earlier release's cursor.
    let is_plain_cursor = after < build_position(LanePosition::EARLY_SLOT_OFFSET);
    for (entry, index) in entries.into_iter().zip(1u32..) {
        let code = get_late_spawn(&entry, filter);
        let early_count = code.and_then(|_| counts.next()).unwrap_or(0);
        inserted_count += early_count;
        let offset = if inserted_count > 0 { LanePosition::EARLY_SLOT_OFFSET } else { 0 };
        let entry_count =
            u32::try_from(u64::from(offset + index) + inserted_count).map_err(|_| {
                let height = block_end.height;
                Error::Unavailable(format!("the spawns in block {height} follow over 2^31 slots"))
            })?;
        let position = build_position(entry_count);
        if position <= after || (is_plain_cursor && build_position(index) <= after) {
            continue;
        }
        if let Some(code) = code {
            if early_count > 0
                && !append_early_slots(io, after, (position, &entry), code, page).await?
            {
                return Ok(false);
            }
            page.byte_count += LATE_SPAWN_BYTES;
        }
        page.byte_count += entry.message.estimate_size();
        page.entries.push_back((position, entry));
    }
    Ok(true)
}

/// Adds the slots before the first `spawn` whose positions follow `after`. Returns whether all fit.
async fn append_early_slots(
    io: &Io,
    after: LanePosition,
    (position, spawn): (LanePosition, &HashedEntry),
    code: SlotCode,
    page: &mut PageEntries,
) -> Result<bool> {
    let process = spawn.process();
    // The page may also cover the blocks of these slots, and a replay runs each slot once.
    page.entries.retain(|(_, entry)| entry.process() != process);
    page.spawns.insert(process, Some(code));
    let base_count = position.entry_count - spawn.slot as u32;
    let get_position =
        |slot: Slot| LanePosition { entry_count: base_count + slot as u32, ..position };
    let mut slot = match after > get_position(0) {
        true => Slot::from(after.entry_count - base_count) + 1,
        false => 1,
    };
    while slot < spawn.slot {
        let (slots, log_hash) = (slot..=spawn.slot - 1, Some(spawn.previous));
        for entry in read_entries_to_hash(io, TaskKind::Read, process, slots, log_hash).await? {
            if page.byte_count >= MAX_ENTRY_BYTES {
                page.end = get_position(slot - 1);
                return Ok(false);
            }
            page.byte_count += entry.message.estimate_size();
            page.entries.push_back((get_position(slot), entry));
            slot += 1;
        }
    }
    Ok(true)
}
