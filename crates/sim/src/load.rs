//! An open loop of ten-hop cascades over all shards, with their latency.

use std::collections::BTreeMap;

use rand::RngExt;
use veract_examples::{PlannedSpawn, chain};
use veract_protocol::{
    Body, CascadeId, ClientMessage, LaneId, MILLISECOND, SECOND, SecretKey, ShardId,
    testing::derive_key,
};
use veract_state_machine::Instant;

use crate::{Tracer, World, workload::MESSAGE_TTL};

pub(crate) const HOP_COUNT: usize = 10;
/// The hops of a hot cascade at the hot process, as in a bid.
const HOT_HOPS: [usize; 4] = [0, 2, 5, 8];
const PROCESSES_PER_SHARD: u64 = 2;
/// The period over which a p99 is compared with the normal one.
const LATENCY_WINDOW: u64 = 3 * SECOND;
const WINDOW_STEP: u64 = SECOND;
const SPAWN_BATCH_SIZE: usize = 500;

/// The load of [`CascadeLoad::spawn_traced_processes`].
#[derive(Clone, Copy)]
pub struct LoadShape {
    pub process_count: u64,
    /// The share of cascades that start at the hot process, which is in shard 0.
    pub hot_fraction: f64,
}

struct Cascade {
    sent_at: Instant,
    certified_count: usize,
    /// When its last message was certified or, with a tracer, the client had all results.
    settled_at: Option<Instant>,
}

pub struct CascadeLoad {
    key: SecretKey,
    processes: Vec<PlannedSpawn>,
    cascades: BTreeMap<CascadeId, Cascade>,
    /// The number of each lane's blocks that have been scanned.
    block_counts: BTreeMap<LaneId, usize>,
    signed_count: u64,
    hot_fraction: f64,
    pub tracer: Option<Tracer>,
}

impl CascadeLoad {
    /// Spawns the processes, and waits until they have run.
    pub fn spawn_processes(world: &mut World) -> Self {
        Self::spawn(world, PROCESSES_PER_SHARD * u64::from(world.layout.parameters.shard_count))
    }

    /// Like [`Self::spawn_processes`], but a cascade ends when the client holds two results of each
    /// hop. It takes over [`World::recorded_packets`].
    pub fn spawn_traced_processes(world: &mut World, shape: LoadShape) -> Self {
        let load = Self::spawn(world, shape.process_count);
        (world.client.is_watching, world.recorded_packets) = (true, Some(Vec::new()));
        Self { hot_fraction: shape.hot_fraction, tracer: Some(Tracer::default()), ..load }
    }

    /// Makes the client of a traced load react to new holders, like the client library.
    pub fn follow_holders(&mut self) {
        self.tracer.as_mut().expect("the load is traced").holders = Some(BTreeMap::new());
    }

    fn spawn(world: &mut World, process_count: u64) -> Self {
        let key = derive_key("cascade-load");
        let shard_count = u64::from(world.layout.parameters.shard_count);
        let plan_process = |index| {
            chain::plan_process(key.public_key(), ShardId((index % shard_count) as u16), index)
        };
        let processes = Vec::from_iter((0..process_count).map(plan_process));
        let (network_id, expires_at) =
            (world.oracle.registry().network_id(), world.get_time() + MESSAGE_TTL);
        for spawns in processes.chunks(SPAWN_BATCH_SIZE) {
            world.submit_messages(
                spawns.iter().map(|spawn| spawn.sign(network_id, &key, expires_at)),
            );
            world.wait_until("spawning", 30 * SECOND, |world| world.client.is_idle());
        }
        world.run_for(SECOND);
        Self {
            key,
            processes,
            cascades: BTreeMap::new(),
            block_counts: BTreeMap::new(),
            signed_count: 0,
            hot_fraction: 0.0,
            tracer: None,
        }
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
            let settled = self.tracer.iter_mut().flat_map(|tracer| tracer.observe_packets(world));
            for id in Vec::from_iter(settled) {
                self.cascades
                    .entry(id)
                    .and_modify(|cascade| cascade.settled_at = Some(world.now()));
            }
        }
        start..world.now()
    }

    /// Sends cascades of `message_count` messages in all at once. No figure includes them.
    pub fn send_unmeasured_burst(&mut self, world: &mut World, message_count: u64) {
        let messages = (0..message_count / HOP_COUNT as u64).map(|_| self.sign_message(world));
        let messages = Vec::from_iter(messages);
        world.submit_messages(messages);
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

    /// Runs the load for a window, and until that window's cascades have settled or are a window
    /// old. Returns their p99.
    pub fn measure_p99(&mut self, world: &mut World, message_rate: u64) -> u64 {
        let period = self.run_load(world, message_rate, LATENCY_WINDOW);
        while self.has_unsettled(&period) && world.now() < period.end + LATENCY_WINDOW {
            self.run_load(world, message_rate, WINDOW_STEP);
        }
        self.get_percentile(world, period, 99)
    }

    /// Runs the load until the cascades of a whole window have settled with a p99 of at most 1.5
    /// times `normal_p99` milliseconds. Returns the time until the start of that window.
    ///
    /// # Panics
    /// If no such window starts within `timeout`. The message names `cause`.
    pub fn wait_for_normal_p99(
        &mut self,
        world: &mut World,
        message_rate: u64,
        normal_p99: u64,
        timeout: u64,
        cause: &str,
    ) -> u64 {
        let (start, max_p99) = (world.now(), normal_p99 * 3 / 2);
        for delay in (0..=timeout).step_by(WINDOW_STEP as usize) {
            let window = start + delay..start + delay + LATENCY_WINDOW;
            while world.now() < window.end
                || self.has_unsettled(&window)
                    && world.now() <= window.end + (max_p99 + 1) * MILLISECOND
            {
                self.run_load(world, message_rate, WINDOW_STEP);
            }
            if self.get_percentile(world, window, 99) <= max_p99 {
                return delay;
            }
        }
        let last_period = start + timeout..start + timeout + LATENCY_WINDOW;
        panic!(
            "latency: the p99 by second from time {start} is {:?} ms, expected at most {max_p99} ms after {cause}\n{}{}",
            self.list_p99_by_second(world, start..last_period.end),
            self.tracer
                .as_ref()
                .map_or(String::new(), |tracer| tracer.describe_waits(world, last_period)),
            world.describe_nodes()
        );
    }

    fn has_unsettled(&self, period: &std::ops::Range<Instant>) -> bool {
        self.cascades
            .values()
            .any(|cascade| cascade.settled_at.is_none() && period.contains(&cascade.sent_at))
    }

    /// Returns the p99 of each second of `period`.
    pub fn list_p99_by_second(&self, world: &World, period: std::ops::Range<Instant>) -> Vec<u64> {
        let starts = period.step_by(SECOND as usize);
        starts.map(|start| self.get_percentile(world, start..start + SECOND, 99)).collect()
    }

    pub fn count_unsettled(&self) -> usize {
        self.cascades.values().filter(|cascade| cascade.settled_at.is_none()).count()
    }

    fn sign_message(&mut self, world: &mut World) -> ClientMessage {
        let mut route = [(); HOP_COUNT]
            .map(|()| &self.processes[world.random.random_range(0..self.processes.len())]);
        if self.hot_fraction > 0.0 && world.random.random_bool(self.hot_fraction) {
            HOT_HOPS.into_iter().for_each(|hop| route[hop] = &self.processes[0]);
        }
        self.signed_count += 1;
        ClientMessage::sign(
            world.oracle.registry().network_id(),
            &self.key,
            route[0].process,
            self.signed_count - 1,
            world.get_time() + MESSAGE_TTL,
            Body::from_payload(chain::encode_route(route[1..].iter().copied())),
        )
    }

    fn sign_cascade(&mut self, world: &mut World) -> ClientMessage {
        let message = self.sign_message(world);
        let id = CascadeId::new(message.target, message.compute_id());
        self.cascades
            .insert(id, Cascade { sent_at: world.now(), certified_count: 0, settled_at: None });
        self.tracer.iter_mut().for_each(|tracer| tracer.add_cascade(id, world.now()));
        message
    }

    fn scan_blocks(&mut self, world: &World) {
        for lane in world.layout.parameters.lanes() {
            let blocks = world.oracle.get_lane_blocks(lane);
            let known_count = self.block_counts.insert(lane, blocks.len()).unwrap_or(0);
            for entry in blocks[known_count..].iter().flat_map(|block| block.entries()) {
                let id = entry.message.get_cascade(entry.message_id());
                let Some(cascade) = self.cascades.get_mut(&id) else { continue };
                if let Some(tracer) = &mut self.tracer {
                    tracer.observe_certification(world, entry);
                    continue;
                }
                cascade.certified_count += 1;
                cascade.settled_at = (cascade.certified_count >= HOP_COUNT).then_some(world.now());
            }
        }
    }
}
