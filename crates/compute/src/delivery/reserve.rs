//! Keeps the attestations of a committee's reserve members back while those of the others suffice.

use veract_protocol::{NodeId, Registry, SECOND, ShardId};
use veract_state_machine::Instant;

/// The time for which a reserve member attests everything, after a message had to be resent.
const ACTIVE_PERIOD: u64 = 2 * SECOND;

#[derive(Default)]
pub struct Reserve {
    /// Indexed by shard: whether this unit is a reserve member of its committee.
    memberships: Vec<bool>,
    active_until: Instant,
}

impl Reserve {
    /// All committees of a lane rank the units alike, so that whole packets are saved.
    pub fn apply_registry(&mut self, registry: &Registry, unit: NodeId) {
        let is_reserve = |shard: ShardId| {
            let (committee, threshold) = (registry.get_committee(shard), registry.threshold());
            let reserves = match registry.get_lane(shard).0 % 2 {
                0 => &committee[threshold.min(committee.len())..],
                _ => &committee[..committee.len().saturating_sub(threshold)],
            };
            reserves.contains(&unit)
        };
        self.memberships =
            (0..registry.parameters().shard_count).map(ShardId).map(is_reserve).collect();
    }

    pub fn is_silent(&self, now: Instant, shard: ShardId) -> bool {
        now >= self.active_until && self.memberships.get(usize::from(shard.0)) == Some(&true)
    }

    pub fn start_active_period(&mut self, now: Instant) {
        self.active_until = now + ACTIVE_PERIOD;
    }
}
