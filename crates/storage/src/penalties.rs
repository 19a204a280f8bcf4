//! The schedulers that have ignored messages or falsified proposals in one lane.
//!
//! The leader repeats the list to the other replicas, so that a change of leader does not return the
//! shards to such a scheduler. The list is not stored: it is lost only if all replicas restart together.

use std::collections::BTreeMap;

use veract_packets::{Packet, Penalty};
use veract_protocol::{LaneId, NodeId, SECOND};
use veract_state_machine::Instant;

use crate::Context;

const MIN_EXCLUSION: u64 = 10 * SECOND;
const MAX_DOUBLING_COUNT: u32 = 8;
/// Time after an exclusion during which another fault doubles it.
const PROBATION: u64 = 60 * SECOND;
const ANNOUNCEMENT_INTERVAL: u64 = SECOND;

#[derive(Default)]
pub struct Penalties {
    /// The number of recent faults of each scheduler, and the end of its probation.
    schedulers: BTreeMap<NodeId, (u32, Instant)>,
    next_announcement: Instant,
}

impl Penalties {
    /// Returns the time for which `scheduler` still gets no shards.
    pub fn get_remaining_exclusion(&self, now: Instant, scheduler: NodeId) -> u64 {
        let penalty = self.schedulers.get(&scheduler);
        penalty.map_or(0, |(_, expires_at)| expires_at.saturating_sub(now + PROBATION))
    }

    pub fn add_fault(&mut self, now: Instant, scheduler: NodeId) {
        self.remove_expired(now);
        // A fault during an exclusion continues the same outage, so it does not double the exclusion.
        let is_new = self.get_remaining_exclusion(now, scheduler) == 0;
        let (fault_count, expires_at) = self.schedulers.entry(scheduler).or_default();
        *fault_count = fault_count.saturating_add(is_new.into());
        *expires_at = now + get_lifetime(*fault_count);
        self.next_announcement = now;
    }

    /// Adopts each of another replica's `penalties` that outlasts the known one.
    pub fn merge_penalties(&mut self, now: Instant, penalties: Vec<Penalty>) {
        for Penalty { scheduler, fault_count, remaining_time } in penalties {
            let expires_at = now + remaining_time.min(get_lifetime(fault_count));
            let known = self.schedulers.entry(scheduler).or_default();
            if expires_at > known.1 {
                *known = (fault_count, expires_at);
            }
        }
    }

    /// Sends the penalties to the replicas of `lane`, if there are any and an announcement is due.
    pub fn announce_penalties(&mut self, context: &mut Context, lane: LaneId) {
        let now = context.now;
        self.remove_expired(now);
        if self.schedulers.is_empty() || now < self.next_announcement {
            return;
        }
        self.next_announcement = now + ANNOUNCEMENT_INTERVAL;
        let penalties = self.schedulers.iter().map(|(&scheduler, &(fault_count, expires_at))| {
            Penalty { scheduler, fault_count, remaining_time: expires_at - now }
        });
        let replicas = context.registry.get_replicas(lane).to_vec();
        context.broadcast(replicas, Packet::Penalties(penalties.collect()));
    }

    fn remove_expired(&mut self, now: Instant) {
        self.schedulers.retain(|_, (_, expires_at)| now < *expires_at);
    }
}

/// Returns the length of the exclusion and the probation after `fault_count` faults.
fn get_lifetime(fault_count: u32) -> u64 {
    (MIN_EXCLUSION << fault_count.saturating_sub(1).min(MAX_DOUBLING_COUNT)) + PROBATION
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fault_during_probation_doubles_the_exclusion() {
        let mut penalties = Penalties::default();
        for (second, expected_seconds) in [(0, 10), (5, 10), (15, 20), (94, 40), (194, 10)] {
            penalties.add_fault(second * SECOND, NodeId(1));
            let exclusion = penalties.get_remaining_exclusion(second * SECOND, NodeId(1));
            assert_eq!(exclusion, expected_seconds * SECOND, "fault at {second} s");
        }
    }
}
