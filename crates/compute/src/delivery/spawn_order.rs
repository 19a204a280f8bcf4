//! Keeps a child's id from reaching another process before the child's spawn is in the log.
//!
//! Channels are independent, so a message that carries the id could overtake the spawn, and its
//! receiver's message to the child would fail as `NotSpawned`. A message is therefore sent only once
//! storage has confirmed the earlier spawns of its source in all other channels.

use std::collections::VecDeque;

use foldhash::HashMap;
use veract_protocol::{Delivery, Payload, ProcessId, ShardId};

use super::channel::ChannelId;

/// The unpredictable part of a process id has at least this many bytes.
const MIN_ID_BYTES: usize = 20;

/// Numbers the spawns of all sources from 1, in the order of their addition. 0 is no spawn.
pub type SpawnNumber = u64;

/// Consecutive unconfirmed spawns of one source into one shard.
struct SpawnRun {
    shard: ShardId,
    /// The number and the channel's sequence number of each. It is never empty.
    spawns: VecDeque<(SpawnNumber, u64)>,
}

struct UnconfirmedSpawns {
    /// In outbox order. Adjacent runs have different shards.
    runs: VecDeque<SpawnRun>,
    /// The payload of the source's last spawn, and the dependency of that spawn.
    last_spawn: (Payload, SpawnNumber),
}

#[derive(Default)]
pub struct SpawnOrder {
    sources: HashMap<ProcessId, UnconfirmedSpawns>,
    last_number: SpawnNumber,
}

/// Whether `delivery` could carry the id of a child. Spawns into several shards would otherwise take
/// one confirmation time each, even with an empty payload.
fn may_carry_id(delivery: &Delivery) -> bool {
    delivery.body.spawn().is_none() || delivery.body.payload.len() >= MIN_ID_BYTES
}

impl SpawnOrder {
    /// Adds the next outbox message of its source, and returns its dependency: the message waits for
    /// the source's spawns up to that number.
    pub fn add_delivery(&mut self, delivery: &Delivery) -> SpawnNumber {
        let (is_spawn, payload) = (delivery.body.spawn().is_some(), &delivery.body.payload);
        let dependency = match self.sources.get(&delivery.source).map(|source| &source.last_spawn) {
            // An id is a hash of its spawn's payload, so an equal payload cannot contain it.
            Some((last_payload, dependency)) if is_spawn && payload == last_payload => *dependency,
            Some(_) if may_carry_id(delivery) => self.last_number,
            _ => 0,
        };
        if is_spawn {
            self.add_spawn(delivery, dependency);
        }
        dependency
    }

    /// Returns the lowest dependency with which a message of the channel has to wait.
    pub fn find_barrier(&self, (source, shard): ChannelId) -> SpawnNumber {
        let mut runs = self.sources.get(&source).into_iter().flat_map(|source| &source.runs);
        runs.find(|run| run.shard != shard).map_or(SpawnNumber::MAX, |run| run.spawns[0].0)
    }

    /// Whether none of `deliveries`, the next outbox of one source, may have to wait.
    pub fn is_outbox_independent<'a>(
        &self,
        mut deliveries: impl Iterator<Item = &'a Delivery>,
    ) -> bool {
        // The last two distinct shards into which the outbox has spawned.
        let mut spawn_shards: [Option<ShardId>; 2] = [None; 2];
        deliveries.all(|delivery| {
            let shard = delivery.target.shard();
            let follows_spawn = spawn_shards.iter().flatten().any(|other| *other != shard)
                || self.find_barrier((delivery.source, shard)) != SpawnNumber::MAX;
            if delivery.body.spawn().is_some() && spawn_shards[0] != Some(shard) {
                spawn_shards = [Some(shard), spawn_shards[0]];
            }
            !(follows_spawn && may_carry_id(delivery))
        })
    }

    /// Forgets the leading spawns of `source` that are confirmed. `find_first_sequence` returns the
    /// first unconfirmed sequence number of the source's channel to a shard, if that channel is open.
    pub fn remove_confirmed(
        &mut self,
        source: ProcessId,
        find_first_sequence: impl Fn(ShardId) -> Option<u64>,
    ) {
        let Some(UnconfirmedSpawns { runs, .. }) = self.sources.get_mut(&source) else { return };
        while let Some(SpawnRun { shard, spawns }) = runs.front_mut() {
            let first_sequence = find_first_sequence(*shard).unwrap_or(u64::MAX);
            spawns.drain(..spawns.partition_point(|(_, sequence)| *sequence < first_sequence));
            if !spawns.is_empty() {
                return;
            }
            runs.pop_front();
        }
        self.sources.remove(&source);
    }

    pub fn remove_sources(&mut self, is_source: impl Fn(ProcessId) -> bool) {
        self.sources.retain(|source, _| !is_source(*source));
    }

    fn add_spawn(&mut self, delivery: &Delivery, dependency: SpawnNumber) {
        self.last_number += 1;
        let last_spawn = (delivery.body.payload.clone(), dependency);
        let source = self.sources.entry(delivery.source).or_insert_with(|| UnconfirmedSpawns {
            runs: VecDeque::with_capacity(1),
            last_spawn: last_spawn.clone(),
        });
        source.last_spawn = last_spawn;
        let (shard, spawn) = (delivery.target.shard(), (self.last_number, delivery.sequence));
        match source.runs.back_mut().filter(|run| run.shard == shard) {
            Some(run) => run.spawns.push_back(spawn),
            None => source.runs.push_back(SpawnRun { shard, spawns: [spawn].into() }),
        }
    }
}
