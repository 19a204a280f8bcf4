//! The processes of a run, and the seeded messages that clients send to them.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::RngExt;
use veract_examples::{COUNTER, PlannedSpawn, STRESS, chain};
use veract_protocol::{SECOND, SecretKey, ShardId, Spawn};

use crate::Random;
use crate::history::{Guest, ProcessIndex, Traffic};

/// Messages in a cascade, the client's included.
pub const CASCADE_LENGTH: usize = 10;
/// The counter that receives the hot traffic.
pub const HOT_PROCESS: ProcessIndex = 0;
/// A counter that receives the messages of timers.
pub(crate) const TIMER_TARGET: ProcessIndex = 1;
pub(crate) const STRESS_PROCESSES: Range<ProcessIndex> = 2..22;
const TIMER_PROCESSES: Range<ProcessIndex> = 22..222;
/// The fewest processes that leave some for both kinds of cascade.
pub const MIN_PROCESS_COUNT: usize = 300;

const PROCESSES_PER_ADDED_SHARD: usize = 10;
const ZIPF_EXPONENT: f64 = 0.9;
/// A handler with this many loop iterations runs on a worker thread.
const SLOW_SPIN_COUNT: u64 = 300_000;
const MAX_TIMER_DELAY: u64 = 3 * SECOND;

pub struct Workload {
    /// New in each run, so that runs can share a network.
    pub key: SecretKey,
    pub processes: Vec<(Guest, PlannedSpawn)>,
    abandoned_chains: Range<ProcessIndex>,
    watched_chains: Range<ProcessIndex>,
    /// The processes of the shards that are added during the run. They come last.
    pub(crate) added_chains: Range<ProcessIndex>,
    /// Whether `added_chains` are spawned, so that watched cascades pass through them.
    pub(crate) has_grown: AtomicBool,
}

impl Workload {
    /// Plans `process_count` processes, at least [`MIN_PROCESS_COUNT`], spread over all shards, and
    /// further ones for the `added_shard_count` shards that follow.
    pub fn new(process_count: usize, shard_count: u16, added_shard_count: u16) -> Self {
        let key = SecretKey::generate();
        let creator = key.public_key();
        let plan_process = |index: ProcessIndex| {
            let (shard, nonce) = (ShardId((index % usize::from(shard_count)) as u16), index as u64);
            let plan_spawn = |module, payload: &str| {
                PlannedSpawn::with_parameters(
                    Spawn::new(module, creator),
                    shard,
                    nonce,
                    payload.into(),
                )
            };
            match index {
                HOT_PROCESS | TIMER_TARGET => (Guest::Counter, plan_spawn(COUNTER.hash(), "")),
                _ if index < TIMER_PROCESSES.end => (Guest::Stress, plan_spawn(STRESS.hash(), "")),
                _ => (Guest::Chain, chain::plan_process(creator, shard, nonce)),
            }
        };
        let added_chains = process_count
            ..process_count + PROCESSES_PER_ADDED_SHARD * usize::from(added_shard_count);
        let plan_added = |index: ProcessIndex| {
            let shard = ShardId(shard_count + (index % usize::from(added_shard_count)) as u16);
            (Guest::Chain, chain::plan_process(creator, shard, index as u64))
        };
        let processes = (0..process_count)
            .map(plan_process)
            .chain(added_chains.clone().map(plan_added))
            .collect();
        let first_watched = TIMER_PROCESSES.end + process_count / 10;
        Self {
            key,
            processes,
            abandoned_chains: TIMER_PROCESSES.end..first_watched,
            watched_chains: first_watched..process_count,
            added_chains,
            has_grown: AtomicBool::new(false),
        }
    }

    pub fn get_spawn(&self, process: ProcessIndex) -> &PlannedSpawn {
        &self.processes[process].1
    }

    /// Returns the target and payload of the next message of `traffic`, which is not a spawn.
    pub(crate) fn generate_message(
        &self,
        traffic: Traffic,
        random: &mut Random,
    ) -> (ProcessIndex, Vec<u8>) {
        match traffic {
            Traffic::Spawn => unreachable!("spawns are planned, not generated"),
            Traffic::Hot => (HOT_PROCESS, random.random::<[u8; 16]>().to_vec()),
            Traffic::Cascade => self.generate_cascade(&self.watched_chains, random),
            Traffic::AbandonedCascade => self.generate_cascade(&self.abandoned_chains, random),
            Traffic::Stress => {
                let target = self.get_spawn(random.random_range(STRESS_PROCESSES)).process;
                let (count, text) = (random.random_range(1..8), random.random::<u32>());
                let suffix = if random.random_bool(0.25) { ";trap" } else { "" };
                let spin_count = if random.random_bool(0.25) { SLOW_SPIN_COUNT } else { 0 };
                let command =
                    format!("spin {spin_count};fanout {count} {target} echo {text}{suffix}");
                (random.random_range(STRESS_PROCESSES), command.into())
            }
            Traffic::Timer => {
                let target = self.get_spawn(TIMER_TARGET).process;
                let delay = random.random_range(1..MAX_TIMER_DELAY);
                let command = format!("timer {delay} send {target} {delay}");
                (random.random_range(TIMER_PROCESSES), command.into())
            }
        }
    }

    /// Returns a process whose state may be read. A read would execute an abandoned one.
    pub(crate) fn choose_readable_process(&self, random: &mut Random) -> ProcessIndex {
        match random.random_range(0..4) {
            0 => HOT_PROCESS,
            1 => random.random_range(STRESS_PROCESSES),
            _ => self.draw_chain(&self.watched_chains, random),
        }
    }

    /// Returns one of `chains`. After the growth, half of the watched ones are in the added shards.
    fn draw_chain(&self, chains: &Range<ProcessIndex>, random: &mut Random) -> ProcessIndex {
        let is_added = *chains == self.watched_chains
            && self.has_grown.load(Ordering::Relaxed)
            && random.random();
        draw_zipf_index(if is_added { &self.added_chains } else { chains }, random)
    }

    fn generate_cascade(
        &self,
        chains: &Range<ProcessIndex>,
        random: &mut Random,
    ) -> (ProcessIndex, Vec<u8>) {
        let target = self.draw_chain(chains, random);
        let route = (1..CASCADE_LENGTH).map(|_| self.get_spawn(self.draw_chain(chains, random)));
        (target, chain::encode_route(route))
    }
}

/// Inverts the continuous approximation of the Zipf distribution over `range`.
fn draw_zipf_index(range: &Range<ProcessIndex>, random: &mut Random) -> ProcessIndex {
    let power = 1.0 - ZIPF_EXPONENT;
    let total = ((range.len() + 1) as f64).powf(power) - 1.0;
    let rank = (random.random::<f64>() * total + 1.0).powf(power.recip()) as usize;
    range.start + rank.clamp(1, range.len()) - 1
}
