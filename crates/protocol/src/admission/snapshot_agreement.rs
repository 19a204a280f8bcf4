//! Compares the snapshots that two replicas have of one lane at one height.
//!
//! Equal states have different snapshots: their tables have different orders, they forget expired
//! messages at different times, and one may descend from a version without spawn slots.

use super::{Head, ShardSnapshot, named_controllers::NamedController};
use crate::{MessageId, ProcessId, Slot, Timestamp};

/// The items of one shard, each list in ascending order.
#[derive(Default, PartialEq, Eq)]
struct SortedShard {
    heads: Vec<(ProcessId, Head)>,
    channels: Vec<(ProcessId, u64)>,
    client_messages: Vec<(MessageId, (Slot, Timestamp))>,
    controllers: Vec<NamedController>,
}

impl SortedShard {
    /// Omits the messages that no block at `time` or later can admit. `None` for version 3.
    fn new(parts: Vec<ShardSnapshot>, time: Timestamp) -> Option<Self> {
        let mut shard = Self::default();
        for part in parts {
            match part {
                ShardSnapshot::Heads(items) => shard.heads.extend(items),
                ShardSnapshot::HeadsV4(items) => {
                    shard.heads.extend(items.into_iter().map(|(id, head)| (id, head.into())))
                }
                ShardSnapshot::Channels(items) => shard.channels.extend(items),
                ShardSnapshot::ClientMessages(items) => shard.client_messages.extend(items),
                ShardSnapshot::Controllers(items) => shard.controllers.extend(items),
                ShardSnapshot::FirstControllerSlots(_) => return None,
            }
        }
        shard.client_messages.retain(|(_, (_, expires_at))| *expires_at >= time);
        shard.heads.sort_unstable_by_key(|(process, _)| *process);
        shard.channels.sort_unstable();
        shard.client_messages.sort_unstable();
        shard.controllers.sort_unstable();
        Some(shard)
    }
}

/// Returns a snapshot that is true if either argument is, or `None` if they differ. `time` is that of
/// their last block.
pub(super) fn find_common_shard(
    first: Vec<ShardSnapshot>,
    second: Vec<ShardSnapshot>,
    time: Timestamp,
) -> Option<Vec<ShardSnapshot>> {
    let (mut first, mut second) = (SortedShard::new(first, time)?, SortedShard::new(second, time)?);
    for ((_, left), (_, right)) in first.heads.iter_mut().zip(&mut second.heads) {
        if (left.spawn_slot, left.is_spawn_slot_exact)
            != (right.spawn_slot, right.is_spawn_slot_exact)
        {
            for head in [left, right] {
                (head.spawn_slot, head.is_spawn_slot_exact) = (head.slot, false);
            }
        }
    }
    (first == second).then(|| {
        vec![
            ShardSnapshot::Heads(first.heads),
            ShardSnapshot::Channels(first.channels),
            ShardSnapshot::ClientMessages(first.client_messages),
            ShardSnapshot::Controllers(first.controllers),
        ]
    })
}
