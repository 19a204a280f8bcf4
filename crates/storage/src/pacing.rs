//! How a lane of a large tier spaces its proposals, blocks and pushes under load (journal/decisions/forwarders.md).
//!
//! After each block a unit sends to most schedulers, so fewer blocks mean fewer packets and signatures.
//! The intervals are per replica, because a larger network has more receivers.

use veract_protocol::{LaneId, Registry};

/// The entries per second of one lane at which the intervals reach their maximum.
const FULL_ENTRY_RATE: u64 = 15_000;

/// The least and the greatest microseconds per replica. Between them, an interval is proportional to the load.
pub struct Pacing(u64, u64);

impl Pacing {
    /// Of one scheduler. Its committees then get a block at most this often.
    pub const PROPOSALS: Self = Self(0, 150);
    /// It binds under load only if a lane has more than two schedulers.
    pub const BLOCKS: Self = Self(35, 70);
    /// Packets, not bytes, limit a large tier.
    pub const PUSHES: Self = Self(200, 300);

    /// Returns the least average time between batches in a lane with `entry_rate`.
    pub fn compute_interval(self, registry: &Registry, entry_rate: u64) -> u64 {
        let Self(minimum, maximum) = self;
        let per_replica = (maximum * entry_rate / FULL_ENTRY_RATE).clamp(minimum, maximum);
        per_replica * registry.get_replicas(LaneId::CUTS).len() as u64
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::{Parameters, testing::build_genesis};

    use super::*;

    #[test]
    fn intervals_grow_with_the_load_and_the_tier_up_to_a_limit() {
        for (storage_count, entry_rate, expected) in [
            (100, 3_000, [3_000, 3_500, 20_000]),
            (100, 11_000, [11_000, 5_100, 22_000]),
            (100, 15_000, [15_000, 7_000, 30_000]),
            (100, 60_000, [15_000, 7_000, 30_000]),
            (5, 200_000, [750, 350, 1_500]),
        ] {
            let genesis = build_genesis(Parameters::default(), 4, 5, storage_count);
            let registry = Registry::new(genesis).unwrap();
            let intervals = [Pacing::PROPOSALS, Pacing::BLOCKS, Pacing::PUSHES]
                .map(|pacing| pacing.compute_interval(&registry, entry_rate));
            assert_eq!(intervals, expected);
        }
    }
}
