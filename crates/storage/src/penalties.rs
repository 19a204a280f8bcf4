//! The schedulers that have ignored messages or falsified proposals in one lane.
//!
//! The leader repeats the list to the other replicas, so that a change of leader does not return the
//! shards to such a scheduler. The list is not stored: it is lost only if all replicas restart together.

use std::collections::BTreeMap;

use veract_packets::{Packet, Penalty};
use veract_protocol::{Backoff, LaneId, NodeId, SECOND};
use veract_state_machine::Instant;

use crate::{
    Context,
    exclusion::{Exclusion, create_periods, get_lifetime},
};

const EXCLUSION_BACKOFF: Backoff = create_periods(10 * SECOND);
const ANNOUNCEMENT_INTERVAL: u64 = SECOND;

#[derive(Default)]
pub struct Penalties {
    schedulers: BTreeMap<NodeId, Exclusion>,
    next_announcement: Instant,
}

impl Penalties {
    /// Returns the time for which `scheduler` still gets no shards.
    pub fn get_remaining_exclusion(&self, now: Instant, scheduler: NodeId) -> u64 {
        self.schedulers.get(&scheduler).map_or(0, |exclusion| exclusion.get_remaining_time(now))
    }

    pub fn add_fault(&mut self, now: Instant, scheduler: NodeId) {
        self.remove_expired(now);
        self.schedulers.entry(scheduler).or_default().add_fault(now, EXCLUSION_BACKOFF);
        self.next_announcement = now;
    }

    /// Adopts each of another replica's `penalties` that outlasts the known one.
    pub fn merge_penalties(&mut self, now: Instant, penalties: Vec<Penalty>) {
        for Penalty { scheduler, fault_count, remaining_time } in penalties {
            let expires_at = now + remaining_time.min(get_lifetime(EXCLUSION_BACKOFF, fault_count));
            let known = self.schedulers.entry(scheduler).or_default();
            if expires_at > known.expires_at {
                *known = Exclusion { fault_count, expires_at };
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
        let penalties =
            self.schedulers.iter().map(|(&scheduler, &Exclusion { fault_count, expires_at })| {
                Penalty { scheduler, fault_count, remaining_time: expires_at - now }
            });
        let replicas = context.registry.get_replicas(lane).to_vec();
        context.broadcast(replicas, Packet::Penalties(penalties.collect()));
    }

    fn remove_expired(&mut self, now: Instant) {
        self.schedulers.retain(|_, exclusion| now < exclusion.expires_at);
    }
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
