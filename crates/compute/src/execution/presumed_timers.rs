//! The cascades that count as traffic of an owner's throttled timers, although this unit has not
//! executed their first slot. No delivery says that a timer began its cascade.

use std::hash::Hash;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use veract_protocol::{
    CascadeId, ProcessId, PublicKey,
    policy::{Policy, Runaway},
};
use veract_state_machine::Instant;

use super::slot_usage::SlotUsage;

/// What a cascade from before a restart sends before it is presumed to be a timer's. Few cascades of
/// clients are larger.
const MAX_RECOVERED_BYTES: u64 = 16 << 10;
/// The most items of each kind that a lane keeps beyond a sweep.
const MAX_ITEM_COUNT: usize = 1 << 16;

/// Each item has the time of its last use.
type Items<K, V> = IndexMap<(PublicKey, K), (Instant, V), RandomState>;

#[derive(Default)]
pub struct PresumedTimers {
    /// The bytes that the owner may still send in each at full speed.
    cascades: Items<CascadeId, u64>,
    /// The processes of others whose timers have made an owner send more than its allowance.
    sources: Items<ProcessId, ()>,
}

impl PresumedTimers {
    pub fn add_source(&mut self, now: Instant, owner: PublicKey, source: ProcessId) {
        self.sources.insert((owner, source), (now, ()));
    }

    /// Whether the message of `cascade` from `source` to a process of `owner` is presumed to be a timer's.
    pub fn includes_message(
        &self,
        owner: PublicKey,
        cascade: CascadeId,
        source: Option<ProcessId>,
    ) -> bool {
        source.is_some_and(|source| self.sources.contains_key(&(owner, source)))
            || matches!(self.cascades.get(&(owner, cascade)), Some((_, 0)))
    }

    /// Records a slot of `owner`, whose timers are throttled. Returns whether it counts as their traffic.
    pub fn add_slot(
        &mut self,
        now: Instant,
        owner: PublicKey,
        slot: &SlotUsage,
        is_recovered: bool,
    ) -> bool {
        let key = (owner, slot.cascade);
        if let Some((used_at, _)) = slot.source.and_then(|id| self.sources.get_mut(&(owner, id))) {
            *used_at = now;
            self.cascades.insert(key, (now, 0));
        } else if is_recovered {
            // A first slot that is no timer's is a client's.
            let remaining_bytes = slot.source.map_or(u64::MAX, |_| MAX_RECOVERED_BYTES);
            self.cascades.entry(key).or_insert((now, remaining_bytes));
        }
        let Some((used_at, remaining_bytes)) = self.cascades.get_mut(&key) else { return false };
        *used_at = now;
        *remaining_bytes = remaining_bytes.saturating_sub(slot.byte_count);
        *remaining_bytes == 0
    }

    /// Keeps the items that were used since `min_time`, and the latest ones of throttled timers.
    pub fn remove_idle_items(&mut self, min_time: Instant, policy: &Policy) {
        retain_items(&mut self.cascades, min_time, policy);
        retain_items(&mut self.sources, min_time, policy);
    }
}

pub fn has_throttled_timers(policy: &Policy, owner: &PublicKey) -> bool {
    policy.has_restrictions()
        && policy.find_owner(owner).is_some_and(|rules| rules.runaways.contains(&Runaway::Timers))
}

fn retain_items<K: Eq + Hash, V>(items: &mut Items<K, V>, min_time: Instant, policy: &Policy) {
    items.retain(|(owner, _), (used_at, _)| {
        *used_at >= min_time || has_throttled_timers(policy, owner)
    });
    if items.len() > MAX_ITEM_COUNT {
        items.sort_by(|_, (left, _), _, (right, _)| right.cmp(left));
        items.truncate(MAX_ITEM_COUNT);
    }
}
