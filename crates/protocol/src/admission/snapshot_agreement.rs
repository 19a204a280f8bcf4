//! Compares the snapshots that two replicas have of one lane at one height.
//!
//! Equal states have different snapshots: their tables have different orders, they forget expired
//! messages at different times, other rows are on their disks, and one may descend from a version
//! without spawn slots.

use super::{
    Head, HeadRow, LaneRow, Row, ShardSnapshot, get_lane_key, merge_rows,
    named_controllers::{NamedController, NamedControllers},
    shard_state::{OmittedCounts, build_snapshot},
};
use crate::{MessageId, ProcessId, Result, Slot, Timestamp};

/// The ascending rows that a snapshot omits.
pub type StoredRows<'a> = Box<dyn Iterator<Item = Result<LaneRow>> + 'a>;
type ClientMessages = Vec<(MessageId, (Slot, Timestamp))>;

/// Returns the ascending rows of `shards`, and the ascending messages of each that a block at `time`
/// or later can admit. `None` for version 3.
fn sort_items(
    shards: Vec<Vec<ShardSnapshot>>,
    time: Timestamp,
) -> Option<(Vec<LaneRow>, Vec<ClientMessages>)> {
    let (mut rows, mut messages) = (Vec::new(), Vec::new());
    for (shard_index, parts) in (0..=u16::MAX).zip(shards) {
        let (mut heads, mut controllers) = (Vec::new(), NamedControllers::default());
        let messages: &mut ClientMessages = messages.push_mut(Vec::new());
        for part in parts {
            match part {
                ShardSnapshot::Heads(items) => heads.extend(items),
                ShardSnapshot::HeadsV4(items) => {
                    heads.extend(items.into_iter().map(|(id, head)| (id, head.into())))
                }
                ShardSnapshot::Channels(items) => rows.extend(
                    items.into_iter().map(|(id, last)| (shard_index, Row::Channel(id, last))),
                ),
                ShardSnapshot::ClientMessages(items) => messages.extend(items),
                ShardSnapshot::Controllers(items) => controllers.0.extend(items),
                // They follow from the rows.
                ShardSnapshot::OmittedCounts(_) | ShardSnapshot::Filters(_) => {}
                ShardSnapshot::FirstControllerSlots(_) => return None,
            }
        }
        rows.extend(heads.into_iter().map(|(process, head)| {
            let controllers = controllers.list_changes(process);
            (shard_index, Row::Head(process, Box::new(HeadRow { head, controllers })))
        }));
        messages.retain(|(_, (_, expires_at))| *expires_at >= time);
        messages.sort_unstable();
    }
    rows.sort_unstable_by_key(get_lane_key);
    Some((rows, messages))
}

/// Returns a row that is true if either argument is, or `None` if they differ.
fn find_common_row(mut first: LaneRow, mut second: LaneRow) -> Option<LaneRow> {
    if let (Row::Head(_, left), Row::Head(_, right)) = (&mut first.1, &mut second.1)
        && (left.head.spawn_slot, left.head.is_spawn_slot_exact)
            != (right.head.spawn_slot, right.head.is_spawn_slot_exact)
    {
        for HeadRow { head, .. } in [&mut **left, &mut **right] {
            (head.spawn_slot, head.is_spawn_slot_exact) = (head.slot, false);
        }
    }
    (first == second).then_some(first)
}

#[derive(Default)]
struct CommonShard {
    heads: Vec<(ProcessId, Head)>,
    channels: Vec<(ProcessId, u64)>,
    controllers: Vec<NamedController>,
    omitted_counts: OmittedCounts,
}

/// Returns shards that are true if either side's are, or `None` if the sides differ. `time` is that of
/// their last block. The rows that are not resident on the second side go to `store_row` instead.
pub(super) fn find_common_shards(
    sides: [(Vec<Vec<ShardSnapshot>>, StoredRows); 2],
    time: Timestamp,
    mut store_row: impl FnMut(LaneRow) -> Result<()>,
) -> Result<Option<Vec<Vec<ShardSnapshot>>>> {
    let sides = sides.map(|(shards, stored_rows)| {
        let (rows, messages) = sort_items(shards, time)?;
        Some((merge_rows(vec![Box::new(rows.into_iter().map(Ok)), stored_rows]), messages))
    });
    let [Some((mut first_rows, messages)), Some((mut second_rows, second_messages))] = sides else {
        return Ok(None);
    };
    if messages != second_messages {
        return Ok(None);
    }
    let mut shards = Vec::from_iter(messages.iter().map(|_| CommonShard::default()));
    loop {
        let (first, (second, sequence_index)) =
            match (first_rows.next().transpose()?, second_rows.next().transpose()?) {
                (None, None) => break,
                (Some((first, _)), Some(second)) => (first, second),
                _ => return Ok(None),
            };
        let Some((shard_index, row)) = find_common_row(first, second) else { return Ok(None) };
        let Some(shard) = shards.get_mut(usize::from(shard_index)) else { return Ok(None) };
        match row {
            row if sequence_index > 0 => {
                if let Row::Head(_, row) = &row {
                    *shard.omitted_counts.entry(row.head.owner).or_default() += 1;
                }
                store_row((shard_index, row))?;
            }
            Row::Head(process, row) => {
                shard.heads.push((process, row.head));
                let changes = row.controllers.into_iter();
                shard.controllers.extend(changes.map(|(id, slot, at)| ((process, id, slot), at)));
            }
            Row::Channel(source, sequence) => shard.channels.push((source, sequence)),
        }
    }
    let build_shard = |(shard, messages): (CommonShard, ClientMessages)| {
        build_snapshot(
            shard.heads.into_iter(),
            shard.channels.into_iter(),
            messages.into_iter(),
            shard.controllers.into_iter(),
            &shard.omitted_counts,
        )
    };
    Ok(Some(shards.into_iter().zip(messages).map(build_shard).collect()))
}
