//! Keeps a child's id from reaching another process before the child's spawn is in the log.
//!
//! Channels are independent, so a message that carries the id could overtake the spawn, and its
//! receiver's message to the child would fail as `NotSpawned`. A message is therefore sent only once
//! storage has confirmed the earlier spawns of its source in all other channels.
//!
//! A spawn that waits, by itself or behind another message, starts a new **stage**. Stages are confirmed
//! one after the other, so a message waits only for the first few, unless its payload may name a later child.

use std::collections::VecDeque;

use foldhash::HashMap;
use veract_protocol::{Delivery, Payload, ProcessId, ShardId, Slot};

use super::{
    channel::ChannelId,
    novelty::{SlotInput, is_novel},
};

/// The unpredictable part of a process id has at least this many bytes.
pub const MIN_ID_BYTES: usize = 20;
/// The stages for which a spawn waits in any case, since its input may have had a derived id.
const SPAWN_STAGE_COUNT: usize = 1;
/// Likewise for any other message. It exceeds `SPAWN_STAGE_COUNT`, and so covers a whole fan-out or chain.
const MESSAGE_STAGE_COUNT: usize = 3;

/// The kinds of payload that a source can alternate without a new stage.
const MAX_REFERENCE_COUNT: usize = 4;

/// Numbers the spawns of all sources from 1, in the order of their addition. 0 is no spawn.
pub type SpawnNumber = u64;

/// The last eight bytes of a process id, in big-endian order.
type IdSuffix = u64;

/// Consecutive unconfirmed spawns of one source into one shard.
struct SpawnRun {
    shard: ShardId,
    /// The number, the channel's sequence number, the source slot and the child of each. It is never empty.
    spawns: VecDeque<(SpawnNumber, u64, Slot, IdSuffix)>,
}

struct UnconfirmedSpawns {
    /// In outbox order. Adjacent runs have different shards.
    runs: VecDeque<SpawnRun>,
    /// The payload of the source's last spawn, and the dependency of that spawn.
    last_spawn: (Payload, SpawnNumber),
    /// The latest novel payloads, each with the last spawn whose child it may name.
    references: VecDeque<(Payload, SpawnNumber)>,
    /// The spawns of `runs`, by child.
    numbers: HashMap<IdSuffix, SpawnNumber>,
    /// The first spawn of each stage.
    stage_starts: VecDeque<SpawnNumber>,
}

impl UnconfirmedSpawns {
    /// Returns the last spawn, up to `last_number`, for which the payload of `delivery` has to wait.
    fn find_dependency(
        &mut self,
        delivery: &Delivery,
        input: &SlotInput,
        last_number: SpawnNumber,
    ) -> SpawnNumber {
        let (is_spawn, payload) = (delivery.body.spawn().is_some(), &delivery.body.payload);
        // An id is a hash of its spawn's payload, so an equal payload cannot contain it.
        if is_spawn && *payload == self.last_spawn.0 {
            return self.last_spawn.1;
        }
        let stage_count = if is_spawn { SPAWN_STAGE_COUNT } else { MESSAGE_STAGE_COUNT };
        let minimum = self.stage_starts.get(stage_count).map_or(last_number, |start| start - 1);
        if minimum == last_number {
            return minimum;
        }
        let encoded = self.find_encodable_spawn(payload, input, last_number);
        self.find_named_spawn(payload).max(encoded).max(minimum)
    }

    /// Returns the last spawn, up to `last_number`, whose child's id the guest may have encoded in `payload`.
    fn find_encodable_spawn(
        &mut self,
        payload: &Payload,
        input: &SlotInput,
        last_number: SpawnNumber,
    ) -> SpawnNumber {
        if payload.len() < MIN_ID_BYTES {
            return 0;
        }
        let are_copied = input.mark_copied_bytes(payload);
        let mut references = self.references.iter();
        if let Some((_, number)) =
            references.find(|(other, _)| !is_novel(payload, &are_copied, other))
        {
            return *number;
        }
        if self.references.len() == MAX_REFERENCE_COUNT {
            self.references.pop_front();
        }
        self.references.push_back((payload.clone(), last_number));
        last_number
    }

    /// Returns the last spawn whose child's id is in `payload`, as bytes or in hexadecimal.
    fn find_named_spawn(&self, payload: &[u8]) -> SpawnNumber {
        let (mut binary, mut hexadecimal, mut last_number): (IdSuffix, IdSuffix, _) = (0, 0, 0);
        for byte in payload {
            binary = binary << 8 | u64::from(*byte);
            hexadecimal = hexadecimal << 4 | u64::from(char::from(*byte).to_digit(16).unwrap_or(0));
            for suffix in [binary, hexadecimal] {
                last_number = last_number.max(self.numbers.get(&suffix).copied().unwrap_or(0));
            }
        }
        last_number
    }

    /// Whether a spawn into `shard` with `dependency` waits for a spawn of the last stage.
    fn needs_new_stage(&self, shard: ShardId, dependency: SpawnNumber) -> bool {
        let other_run = self.runs.iter().rfind(|run| run.shard != shard);
        let other_number = other_run.and_then(|run| run.spawns.back()).map_or(0, |spawn| spawn.0);
        self.stage_starts.back().is_none_or(|start| *start <= dependency.min(other_number))
    }
}

#[derive(Default)]
pub struct SpawnOrder {
    sources: HashMap<ProcessId, UnconfirmedSpawns>,
    last_number: SpawnNumber,
}

/// Whether `delivery` could carry the id of a child to another process.
fn may_carry_id(delivery: &Delivery) -> bool {
    delivery.target != delivery.source
        && (delivery.body.spawn().is_none() || delivery.body.payload.len() >= MIN_ID_BYTES)
}

impl SpawnOrder {
    /// Adds the next outbox message of its source, and returns its dependency: the message waits for
    /// the source's spawns up to that number. `channel_dependency` is that of the one before it in its channel.
    pub fn add_delivery(
        &mut self,
        delivery: &Delivery,
        input: &SlotInput,
        channel_dependency: SpawnNumber,
    ) -> SpawnNumber {
        let source = self.sources.get_mut(&delivery.source).filter(|_| may_carry_id(delivery));
        let dependency =
            source.map_or(0, |source| source.find_dependency(delivery, input, self.last_number));
        if delivery.body.spawn().is_some() {
            self.add_spawn(delivery, dependency, channel_dependency);
        }
        dependency.max(channel_dependency)
    }

    /// Returns the lowest dependency with which a message of the channel has to wait.
    pub fn find_barrier(&self, (source, shard): ChannelId) -> SpawnNumber {
        let mut runs = self.sources.get(&source).into_iter().flat_map(|source| &source.runs);
        runs.find(|run| run.shard != shard).map_or(SpawnNumber::MAX, |run| run.spawns[0].0)
    }

    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    /// Whether `source` has an unconfirmed spawn from `last_slot` or an earlier slot.
    pub fn has_unconfirmed_spawn(&self, source: ProcessId, last_slot: Slot) -> bool {
        self.sources.get(&source).is_some_and(|source| source.runs[0].spawns[0].2 <= last_slot)
    }

    /// Whether `bytes` hold the id of a child of `source` whose spawn is unconfirmed, also in hexadecimal.
    pub fn names_unconfirmed_child(&self, source: ProcessId, bytes: &[u8]) -> bool {
        self.sources.get(&source).is_some_and(|source| source.find_named_spawn(bytes) > 0)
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
        let Some(UnconfirmedSpawns { runs, numbers, stage_starts, .. }) =
            self.sources.get_mut(&source)
        else {
            return;
        };
        while let Some(SpawnRun { shard, spawns }) = runs.front_mut() {
            let first_sequence = find_first_sequence(*shard).unwrap_or(u64::MAX);
            let confirmed_count =
                spawns.partition_point(|(_, sequence, ..)| *sequence < first_sequence);
            for (.., suffix) in spawns.drain(..confirmed_count) {
                numbers.remove(&suffix);
            }
            if let Some((first_number, ..)) = spawns.front() {
                stage_starts
                    .drain(..stage_starts.partition_point(|start| start <= first_number) - 1);
                return;
            }
            runs.pop_front();
        }
        self.sources.remove(&source);
    }

    pub fn remove_sources(&mut self, is_source: impl Fn(ProcessId) -> bool) {
        self.sources.retain(|source, _| !is_source(*source));
    }

    fn add_spawn(
        &mut self,
        delivery: &Delivery,
        dependency: SpawnNumber,
        channel_dependency: SpawnNumber,
    ) {
        self.last_number += 1;
        let last_spawn = (delivery.body.payload.clone(), dependency);
        let source = self.sources.entry(delivery.source).or_insert_with(|| UnconfirmedSpawns {
            runs: VecDeque::with_capacity(1),
            last_spawn: last_spawn.clone(),
            references: VecDeque::new(),
            numbers: HashMap::default(),
            stage_starts: VecDeque::new(),
        });
        source.last_spawn = last_spawn;
        let suffix =
            IdSuffix::from_be_bytes(*delivery.target.0.last_chunk().expect("an id has 24 bytes"));
        let (shard, spawn) = (
            delivery.target.shard(),
            (self.last_number, delivery.sequence, delivery.source_slot, suffix),
        );
        source.numbers.insert(suffix, self.last_number);
        if source.needs_new_stage(shard, dependency.max(channel_dependency)) {
            source.stage_starts.push_back(self.last_number);
        }
        match source.runs.back_mut().filter(|run| run.shard == shard) {
            Some(run) => run.spawns.push_back(spawn),
            None => source.runs.push_back(SpawnRun { shard, spawns: [spawn].into() }),
        }
    }
}
