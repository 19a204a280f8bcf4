//! Limits the resends to a scheduler that confirms nothing (journal/decisions/takeover-under-load.md).
//!
//! Such a scheduler is loading its shards, or has a backlog. Resending every channel would multiply that
//! backlog. So a poll resends a few channels, and more in proportion to those that it confirms.

use std::collections::BTreeMap;

use veract_protocol::Height;
use veract_state_machine::Instant;

use super::channel::ChannelId;

/// The channels from one shard to another that each poll may resend.
const MIN_CHANNEL_COUNT: usize = 8;
/// The further ones for each channel in which the poll has confirmed a message.
const GROWTH_FACTOR: usize = 2;

/// A channel whose retry is due. The order is nearly the same on all members of a committee, so that
/// their attestations meet at the scheduler.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct DueChannel {
    pub retry_at: Instant,
    /// That of its first message.
    pub height: Height,
    pub id: ChannelId,
}

/// Returns each of the `due_channels` of one poll, and whether it may be resent. One that may not stays
/// due, and so comes earlier next time. Each pair of shards has its own budget, because the channels of a
/// committee without its threshold must not delay those of another.
pub fn allot_retries(
    mut due_channels: Vec<DueChannel>,
    confirmed_channels: &[ChannelId],
) -> impl Iterator<Item = (ChannelId, bool)> {
    let get_shards = |(source, target_shard): &ChannelId| (source.shard(), *target_shard);
    let shard_pairs = due_channels.iter().map(|channel| get_shards(&channel.id));
    let mut budgets = BTreeMap::from_iter(shard_pairs.map(|pair| (pair, MIN_CHANNEL_COUNT)));
    for id in confirmed_channels {
        budgets.entry(get_shards(id)).and_modify(|budget| *budget += GROWTH_FACTOR);
    }
    due_channels.sort_unstable();
    due_channels.into_iter().map(move |DueChannel { id, .. }| {
        let budget = budgets.entry(get_shards(&id)).or_default();
        (id, std::mem::replace(budget, budget.saturating_sub(1)) > 0)
    })
}
