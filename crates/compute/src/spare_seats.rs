//! The new seats that no committee needs for its threshold, when others do.
//!
//! A suspension gives a substitute to every committee of the failed units, but only those that have lost
//! their threshold are stalled. Loading the other shards at the same time would prolong that.

use std::collections::VecDeque;

use veract_machine::Instant;
use veract_protocol::{NodeId, Registry, RegistryVersion, SECOND, ShardId};

/// The head start of the needed seats, most of which are on other machines.
const MIN_DELAY: u64 = 2 * SECOND;
/// Well below the time after which the other members report a missing cursor.
const MAX_DELAY: u64 = 10 * SECOND;

#[derive(Default)]
pub struct SpareSeats {
    /// Each shard with the version of its committee, and when the unit got the seat.
    shards: VecDeque<(ShardId, RegistryVersion, Instant)>,
    /// As of the last [`SpareSeats::pop_due_shard`].
    deadline: Option<Instant>,
}

/// Returns the members that the last change of the committee of `shard` has added, and how many of
/// them its threshold needs, if only those count that are `is_counted`. `None` unless that change is
/// after `version`.
fn list_new_members(
    registry: &Registry,
    shard: ShardId,
    version: RegistryVersion,
    is_counted: impl Fn(&NodeId) -> bool,
) -> Option<(Vec<NodeId>, usize)> {
    let [.., previous, current] = registry.get_committees(shard) else { return None };
    let members = (current.version > version).then_some(&current.members)?;
    let (kept, new_members): (Vec<_>, Vec<_>) =
        members.iter().copied().filter(is_counted).partition(|id| previous.members.contains(id));
    let needed_count = registry.threshold().saturating_sub(kept.len());
    Some((new_members, needed_count))
}

impl SpareSeats {
    /// Returns those of the `new_shards` of `unit` that it joins now, and keeps the others. It has last
    /// seen the registry at `previous_version`.
    pub fn select_needed_shards(
        &mut self,
        now: Instant,
        (registry, previous_version): (&Registry, RegistryVersion),
        unit: NodeId,
        mut new_shards: Vec<ShardId>,
    ) -> Vec<ShardId> {
        let get_version = |shard| registry.get_committees(shard).last().map(|last| last.version);
        // After a further change, the members that were to suffice may be gone.
        let waited = Vec::from_iter(self.shards.iter().map(|(shard, ..)| *shard));
        self.shards.retain(|(shard, version, _)| get_version(*shard) == Some(*version));
        let has_stalled_committee = !new_shards.is_empty()
            && (0..registry.parameters().shard_count).any(|shard| {
                list_new_members(registry, ShardId(shard), previous_version, |_| true)
                    .is_some_and(|(_, needed_count)| needed_count > 0)
            });
        // A threshold that needs a member in another site would lengthen every hop.
        let is_local = |member: &NodeId| registry.get_site(*member) == registry.get_site(unit);
        for &shard in new_shards.iter().filter(|shard| !waited.contains(shard)) {
            if let Some((members, needed_count)) =
                list_new_members(registry, shard, previous_version, is_local)
                && has_stalled_committee
                && members.iter().skip(needed_count).any(|member| *member == unit)
            {
                self.shards.extend(get_version(shard).map(|version| (shard, version, now)));
            }
        }
        new_shards.retain(|shard| self.shards.iter().all(|(other, ..)| other != shard));
        new_shards
    }

    /// Returns the next shard to join. The lane `is_loading` while it recovers or preloads another.
    pub fn pop_due_shard(&mut self, now: Instant, is_loading: bool) -> Option<ShardId> {
        let delay = if is_loading { MAX_DELAY } else { MIN_DELAY };
        let due = self.shards.pop_front_if(|(.., seated_at)| *seated_at + delay <= now);
        self.deadline = self.shards.front().map(|(.., seated_at)| seated_at + delay);
        due.map(|(shard, ..)| shard)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }
}
