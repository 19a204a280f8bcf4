//! An open loop of ten-hop cascades over all shards, with their latency.

use std::collections::BTreeMap;

use rand::RngExt;
use veract_examples::{PlannedSpawn, chain};
use veract_machine::Instant;
use veract_protocol::{
    Body, CascadeId, ClientMessage, LaneId, MILLISECOND, SECOND, SecretKey, ShardId,
    testing::derive_key,
};

use crate::{World, workload::MESSAGE_TTL};

const HOP_COUNT: usize = 10;
const PROCESSES_PER_SHARD: u64 = 2;

struct Cascade {
    sent_at: Instant,
    certified_count: usize,
    /// When its last message was certified.
    settled_at: Option<Instant>,
}

pub struct CascadeLoad {
    key: SecretKey,
    processes: Vec<PlannedSpawn>,
    cascades: BTreeMap<CascadeId, Cascade>,
    /// The number of each lane's blocks that have been scanned.
    block_counts: BTreeMap<LaneId, usize>,
}

impl CascadeLoad {
    /// Spawns the processes, and waits until they have run.
    pub fn spawn_processes(world: &mut World) -> Self {
        let key = derive_key("cascade-load");
        let shard_count = u64::from(world.layout.parameters.shard_count);
        let plan_process = |index| {
            chain::plan_process(key.public_key(), ShardId((index % shard_count) as u16), index)
        };
        let processes = Vec::from_iter((0..PROCESSES_PER_SHARD * shard_count).map(plan_process));
        let (network_id, expires_at) =
            (world.oracle.registry().network_id(), world.get_time() + MESSAGE_TTL);
        world.submit_messages(
            processes.iter().map(|spawn| spawn.sign(network_id, &key, expires_at)),
        );
        world.wait_until("spawning", 30 * SECOND, |world| world.client.is_idle());
        world.run_for(SECOND);
        Self { key, processes, cascades: BTreeMap::new(), block_counts: BTreeMap::new() }
    }

    /// Runs `world` for `duration`, with cascades of `message_rate` messages per second in all.
    /// Returns the period, for [`Self::get_percentile`].
    pub fn run_load(
        &mut self,
        world: &mut World,
        message_rate: u64,
        duration: u64,
    ) -> std::ops::Range<Instant> {
        let start = world.now();
        let mut sent_count = 0;
        while world.now() < start + duration {
            let due_count = (world.now() - start) * message_rate / SECOND / HOP_COUNT as u64;
            let messages =
                Vec::from_iter((sent_count..due_count).map(|_| self.sign_cascade(world)));
            sent_count = due_count;
            if !messages.is_empty() {
                world.submit_messages(messages);
            }
            world.run_for(MILLISECOND);
            self.scan_blocks(world);
        }
        start..world.now()
    }

    /// Returns a percentile of the milliseconds until the last message of a cascade is certified,
    /// over those sent in `period`. An unsettled cascade counts with its age.
    pub fn get_percentile(
        &self,
        world: &World,
        period: std::ops::Range<Instant>,
        percent: usize,
    ) -> u64 {
        let cascades = self.cascades.values().filter(|cascade| period.contains(&cascade.sent_at));
        let mut latencies = Vec::from_iter(
            cascades.map(|cascade| cascade.settled_at.unwrap_or(world.now()) - cascade.sent_at),
        );
        latencies.sort_unstable();
        latencies[(latencies.len() * percent).div_ceil(100).max(1) - 1] / MILLISECOND
    }

    /// Returns the p99 of each second of `period`.
    pub fn list_p99_by_second(&self, world: &World, period: std::ops::Range<Instant>) -> Vec<u64> {
        let starts = period.step_by(SECOND as usize);
        starts.map(|start| self.get_percentile(world, start..start + SECOND, 99)).collect()
    }

    pub fn count_unsettled(&self) -> usize {
        self.cascades.values().filter(|cascade| cascade.settled_at.is_none()).count()
    }

    fn sign_cascade(&mut self, world: &mut World) -> ClientMessage {
        let route = [(); HOP_COUNT]
            .map(|()| &self.processes[world.random.random_range(0..self.processes.len())]);
        let message = ClientMessage::sign(
            world.oracle.registry().network_id(),
            &self.key,
            route[0].process,
            self.cascades.len() as u64,
            world.get_time() + MESSAGE_TTL,
            Body::from_payload(chain::encode_route(route[1..].iter().copied())),
        );
        self.cascades.insert(
            CascadeId::new(message.target, message.compute_id()),
            Cascade { sent_at: world.now(), certified_count: 0, settled_at: None },
        );
        message
    }

    fn scan_blocks(&mut self, world: &World) {
        for lane in world.layout.parameters.lanes() {
            let blocks = world.oracle.get_lane_blocks(lane);
            let known_count = self.block_counts.insert(lane, blocks.len()).unwrap_or(0);
            for entry in blocks[known_count..].iter().flat_map(|block| block.entries()) {
                let id = entry.message.get_cascade(entry.message_id());
                let Some(cascade) = self.cascades.get_mut(&id) else { continue };
                cascade.certified_count += 1;
                cascade.settled_at = (cascade.certified_count >= HOP_COUNT).then_some(world.now());
            }
        }
    }
}
