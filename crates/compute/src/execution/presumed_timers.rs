//! The cascades that count as traffic of an owner's throttled timers, although this unit has not
//! executed their first slot. No delivery says that a timer began its cascade.

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use veract_protocol::{
    CascadeId, PublicKey,
    policy::{Policy, Runaway},
};
use veract_state_machine::Instant;

use super::slot_usage::SlotUsage;

/// What a cascade from before a restart sends before it is presumed to be a timer's. Few cascades of
/// clients are larger.
const MAX_RECOVERED_BYTES: u64 = 16 << 10;
/// The most cascades that a lane keeps beyond a sweep.
const MAX_ITEM_COUNT: usize = 1 << 16;

#[derive(Default)]
pub struct PresumedTimers {
    /// The time of each one's last slot, and the bytes that the owner may still send in it at full speed.
    cascades: IndexMap<(PublicKey, CascadeId), (Instant, u64), RandomState>,
}

impl PresumedTimers {
    /// Whether `cascade`, in the processes of `owner`, is presumed to be a timer's.
    pub fn includes_cascade(&self, owner: PublicKey, cascade: CascadeId) -> bool {
        matches!(self.cascades.get(&(owner, cascade)), Some((_, 0)))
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
        if is_recovered {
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
        let items = &mut self.cascades;
        items.retain(|(owner, _), (used_at, _)| {
            *used_at >= min_time || has_throttled_timers(policy, owner)
        });
        if items.len() > MAX_ITEM_COUNT {
            items.sort_by(|_, (left, _), _, (right, _)| right.cmp(left));
            items.truncate(MAX_ITEM_COUNT);
        }
    }
}

pub fn has_throttled_timers(policy: &Policy, owner: &PublicKey) -> bool {
    policy.has_restrictions()
        && policy.find_owner(owner).is_some_and(|rules| rules.runaways.contains(&Runaway::Timers))
}
