//! The size, parameters and hardware of a simulated network.

use rand::{RngExt, SeedableRng};
use veract_archive::ArchiveOptions;
use veract_log_store::StoreOptions;
use veract_protocol::{MILLISECOND, NodeId, Parameters, SiteAssignment, admission::CacheLimits};
use veract_state_machine::Peer;

use crate::{Costs, Random};

/// One seed in this many has a lane that is wide enough for relays.
const WIDE_LANE_PERIOD: u64 = 200;
/// One seed in this many has three regions.
const REGION_PERIOD: u64 = 20;
const WIDE_LANE_REPLICA_COUNT: usize = 37;
/// Proposals per second at which the costs give the latency and CPU time that 1,000 real nodes have at
/// 60,000 messages/s (journal/decisions/simulator.md). A simulated proposal has about one message.
const BUSY_RECORD_RATE: f64 = 36_000.0;
/// It gives 36 storage nodes and 10 lanes the p50 and CPU time of today's 1,000 nodes.
const BUSY_NETWORK_COST_FACTOR: f64 = 0.75;
const FULL_SIZE_MESSAGE_RATE: u64 = 60_000;

#[derive(Clone, Debug)]
pub struct Layout {
    pub scheduler_count: usize,
    pub compute_count: usize,
    pub storage_count: usize,
    pub parameters: Parameters,
    pub compute_memory_bytes: usize,
    /// Which rows of the admission state schedulers and storage nodes keep in memory.
    pub cache_limits: CacheLimits,
    /// Whether leaders send blocks to compute units before they are certified.
    pub is_speculative: bool,
    /// A Raft log with more replicas has relays.
    pub max_fan_out: usize,
    /// Upper bounds, in microseconds, of a one-way trip, a worker task and the wait for a round.
    pub network_delay: u64,
    pub task_delay: u64,
    pub round_delay: u64,
    /// Round trips between sites, in microseconds, on top of `network_delay`. It is empty for one
    /// site. Nodes take the sites in turn by id, and the client is in the first.
    pub site_round_trips: Vec<Vec<u64>>,
    /// Whether the administrator records each node's site in the registry.
    pub has_registered_sites: bool,
    /// Whether a connection takes a handshake, and closes when its peer is silent.
    pub has_connections: bool,
    /// Without costs, work takes no CPU time.
    pub costs: Option<Costs>,
    pub store_options: StoreOptions,
    /// Without these, the storage nodes run no archive.
    pub archive: Option<ArchiveOptions>,
    /// The validators per lane, if the administrator sets them.
    pub validator_count: Option<u16>,
    /// Whether compute units keep states on their disks. Otherwise each load replays from a checkpoint.
    pub has_local_states: bool,
    /// Whether a random run also has the faults of `fault/added_faults.rs`.
    pub has_added_faults: bool,
    /// Whether those include full and hung disks of leaders and validators.
    pub has_disk_faults: bool,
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
            cache_limits: CacheLimits::default(),
            is_speculative: true,
            max_fan_out: veract_storage::DEFAULT_MAX_FAN_OUT,
            network_delay: 300,
            task_delay: MILLISECOND,
            round_delay: 200,
            site_round_trips: Vec::new(),
            has_registered_sites: false,
            has_connections: false,
            costs: None,
            store_options: StoreOptions::for_simulation(),
            archive: None,
            validator_count: None,
            has_local_states: false,
            has_added_faults: false,
            has_disk_faults: false,
        }
    }
}

impl Layout {
    /// Draws a layout of 8 to 18 nodes, or rarely one with a wide lane or three regions.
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
        let layout = Self {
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
            max_fan_out: choose_value(random, &[2, veract_storage::DEFAULT_MAX_FAN_OUT]),
            ..Self::default()
        };
        if seed % REGION_PERIOD == REGION_PERIOD - 2 {
            layout.with_random_regions(random)
        } else {
            layout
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

    /// Returns the 14-node network, with the lanes and shards that `network init` gives it.
    pub fn create_standard_size() -> Self {
        let default = Self::default();
        Self {
            scheduler_count: 4,
            compute_count: 5,
            storage_count: 5,
            parameters: Parameters { lane_count: 4, shard_count: 20, ..default.parameters },
            ..default
        }
    }

    /// Returns a network whose storage nodes are as busy at `message_rate` messages per second as
    /// those of the 1,000-node network at 60,000.
    pub fn create_busy_tier(storage_count: usize, lane_count: u16, message_rate: u64) -> Self {
        let default = Self::default();
        let scheduler_count = 4 * usize::from(lane_count);
        Self {
            scheduler_count,
            compute_count: 5 * usize::from(lane_count),
            storage_count,
            parameters: Parameters {
                lane_count,
                shard_count: scheduler_count as u16,
                ..Parameters::default()
            },
            network_delay: 3 * MILLISECOND / 2,
            round_delay: 50,
            costs: Some(Costs {
                core_count: 4,
                storage_scale: BUSY_RECORD_RATE / message_rate as f64,
                execution_scale: 0.0,
            }),
            ..default
        }
    }

    /// Returns a [busy tier](Self::create_busy_tier) whose executions, replays and connections also
    /// take as long as those of the 1,000-node network.
    pub fn create_busy_network(storage_count: usize, lane_count: u16, message_rate: u64) -> Self {
        let mut layout = Self::create_busy_tier(storage_count, lane_count, message_rate);
        let scale = FULL_SIZE_MESSAGE_RATE.div_ceil(message_rate);
        if let Some(costs) = &mut layout.costs {
            costs.execution_scale = scale as f64;
            costs.storage_scale *= BUSY_NETWORK_COST_FACTOR;
        }
        layout.parameters.checkpoint_slots /= scale;
        Self { has_connections: true, ..layout }
    }

    pub fn with_local_states(self) -> Self {
        Self { has_local_states: true, ..self }
    }

    /// Returns this layout, and its extended variant, which has local states and the added faults.
    pub fn list_variants(self) -> [Self; 2] {
        [self.clone(), Self { has_added_faults: true, ..self.with_local_states() }]
    }

    /// Gives each lane `count` validators, among at least two more storage nodes. That needs cuts.
    pub fn with_validators(mut self, count: u16) -> Self {
        self.parameters.replication_factor = None;
        let storage_count = self.storage_count.max(usize::from(count) + 2);
        Self { storage_count, validator_count: Some(count), ..self }
    }

    /// Archives files of a few blocks, on a tier of any size. That needs cuts.
    pub fn with_archive(mut self) -> Self {
        self.parameters.replication_factor = None;
        Self { archive: Some(ArchiveOptions::for_simulation()), ..self }
    }

    pub fn with_disk_faults(self) -> Self {
        Self { has_added_faults: true, has_disk_faults: true, ..self }
    }

    /// Makes each shard keep one head and one channel in memory.
    pub fn with_one_row(self) -> Self {
        Self { cache_limits: CacheLimits::ONE_ROW, ..self }
    }

    /// Like [`Self::with_archive`], and nodes delete what has been archived for `delay`.
    pub fn with_deletion(self, delay: u64) -> Self {
        let archive =
            Some(ArchiveOptions { delay: Some(delay), ..ArchiveOptions::for_simulation() });
        Self { archive, ..self.with_archive() }
    }

    /// Puts a third of the nodes into each of three registered sites, with round trips of 60, 80
    /// and 140 ms.
    pub fn with_three_regions(self) -> Self {
        self.with_regions([60, 80, 140])
    }

    /// Like [`Self::with_three_regions`], with round trips of 50 to 150 ms.
    pub(crate) fn with_random_regions(self, random: &mut Random) -> Self {
        self.with_regions([(); 3].map(|()| random.random_range(50..=150)))
    }

    fn with_regions(self, [first, second, third]: [u64; 3]) -> Self {
        let round_trips = [[0, first, second], [first, 0, third], [second, third, 0]];
        let site_round_trips = round_trips.map(|row| row.map(|time| time * MILLISECOND).into());
        Self { site_round_trips: site_round_trips.into(), has_registered_sites: true, ..self }
    }

    /// Returns the index in `site_round_trips` of the site of `node`.
    pub fn get_site_index(&self, node: NodeId) -> usize {
        usize::from(node.0) % self.site_round_trips.len().max(1)
    }

    /// Returns the genesis nodes in the site with `index`.
    pub fn list_site_nodes(&self, index: usize) -> Vec<NodeId> {
        let node_count = self.scheduler_count + self.compute_count + self.storage_count;
        (0..node_count as u16).map(NodeId).filter(|id| self.get_site_index(*id) == index).collect()
    }

    /// Returns the one-way time between the sites of `from` and `to`.
    pub fn get_site_delay(&self, from: Peer, to: Peer) -> u64 {
        let [from, to] = [from, to].map(|peer| match peer {
            Peer::Node(node) => self.get_site_index(node),
            _ => 0,
        });
        self.site_round_trips.get(from).map_or(0, |row| row[to] / 2)
    }

    pub(crate) fn list_site_assignments(&self) -> Vec<SiteAssignment> {
        let build_assignment = |index| SiteAssignment {
            site: Some(format!("site-{index}")),
            nodes: self.list_site_nodes(index),
        };
        (0..self.site_round_trips.len()).map(build_assignment).collect()
    }
}

pub(crate) fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    values[random.random_range(0..values.len())]
}
