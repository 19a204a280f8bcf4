//! The size, parameters and hardware of a simulated network.

use rand::{RngExt, SeedableRng};
use veract_protocol::{MILLISECOND, Parameters};

use crate::Random;

/// One seed in this many has a lane that is wide enough for relays.
const WIDE_LANE_PERIOD: u64 = 200;
const WIDE_LANE_REPLICA_COUNT: usize = 37;

#[derive(Clone, Debug)]
pub struct Layout {
    pub scheduler_count: usize,
    pub compute_count: usize,
    pub storage_count: usize,
    pub parameters: Parameters,
    pub compute_memory_bytes: usize,
    /// Whether leaders send blocks to compute units before they are certified.
    pub is_speculative: bool,
    /// Upper bounds, in microseconds, of a one-way trip, a worker task and the wait for a round.
    pub network_delay: u64,
    pub task_delay: u64,
    pub round_delay: u64,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            scheduler_count: 4,
            compute_count: 6,
            storage_count: 5,
            parameters: Parameters {
                lane_count: 2,
                shard_count: 4,
                checkpoint_slots: 64,
                ..Parameters::default()
            },
            compute_memory_bytes: 64 << 20,
            is_speculative: true,
            network_delay: 300,
            task_delay: MILLISECOND,
            round_delay: 200,
        }
    }
}

impl Layout {
    /// Draws a layout of 8 to 18 nodes, or rarely one with a wide lane.
    pub fn from_seed(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(!seed);
        let (storage_count, lane_count, replication_factor) =
            match seed % WIDE_LANE_PERIOD == WIDE_LANE_PERIOD - 1 {
                true => (WIDE_LANE_REPLICA_COUNT, 1, None),
                false => (
                    choose_value(random, &[3, 3, 4, 5, 5, 5, 7]),
                    choose_value(random, &[1, 2, 2, 3]),
                    choose_value(random, &[None, None, Some(3), Some(5)]),
                ),
            };
        Self {
            scheduler_count: random.random_range(2..=4),
            compute_count: random.random_range(3..=7),
            storage_count,
            parameters: Parameters {
                lane_count,
                shard_count: lane_count * random.random_range(1..=3),
                replication_factor: replication_factor
                    .filter(|factor| usize::from(*factor) <= storage_count),
                checkpoint_slots: choose_value(random, &[16, 64]),
                ..Parameters::default()
            },
            compute_memory_bytes: choose_value(random, &[64 << 10, 512 << 10, 64 << 20]),
            network_delay: choose_value(random, &[300, 2 * MILLISECOND, 10 * MILLISECOND]),
            task_delay: choose_value(random, &[MILLISECOND, 4 * MILLISECOND, 15 * MILLISECOND]),
            round_delay: choose_value(random, &[500, 2 * MILLISECOND, 5 * MILLISECOND]),
            is_speculative: random.random_bool(0.85),
        }
    }

    /// Returns the 1,000-node network, with the lanes and shards that `network init` gives it.
    pub fn create_full_size() -> Self {
        let default = Self::default();
        Self {
            scheduler_count: 400,
            compute_count: 500,
            storage_count: 100,
            parameters: Parameters { lane_count: 20, shard_count: 800, ..default.parameters },
            ..default
        }
    }
}

pub(crate) fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    values[random.random_range(0..values.len())]
}
