//! The admission rules that depend on a shard's log: continuity, time and deduplication.

mod copy;
mod residency;

use std::{collections::BTreeMap, num::NonZeroU64, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

pub(super) use self::copy::ShardCopy;
use self::residency::Sweep;
use super::{
    Row, RowFilter, RowFilters, RowKey, RowSource,
    named_controllers::{NamedController, NamedControllers},
    partitioned_map::PartitionedMap,
};
use crate::{
    ChannelPosition, Controller, Delivery, Error, Hash, HashedEntry, Message, MessageId, NetworkId,
    ProcessId, PublicKey, Result, SECOND, Slot, Timestamp, compute_initial_log_hash, ensure,
    limits::{MAX_TIMESTAMP_SKEW, MAX_TTL, check_limit},
};

/// Items in one [`ShardSnapshot`], which keeps its encoding near 2 MiB.
const SNAPSHOT_PART_ITEMS: usize = 25_000;
/// Partitions in one part of [`ShardState::export_log_part`]: about 6,400 items, or a few milliseconds.
const LOG_PART_PARTITIONS: usize = 16;
/// A [`MessagePage`] ends at the latest with the expiry second in which it reaches this many messages.
const MIN_PAGE_ITEMS: usize = 4_096;
/// The most messages in a [`MessagePage`], which keeps its encoding at 1.5 MiB.
pub const MAX_PAGE_ITEMS: u32 = 32_768;
/// Expired messages that one [`ShardState::remove_expired`] forgets if none was added since the last.
const MIN_EXPIRY_BUDGET: usize = 32;
/// It forgets one more for this many microseconds since the last, up to a second. Otherwise the
/// messages of a burst would stay for minutes under a light load.
const TIME_PER_EXPIRED_MESSAGE: u64 = 200;

/// The end of one process's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub slot: Slot,
    pub log_hash: Hash,
    pub timestamp: Timestamp,
    /// The `source_slot` of the last admitted timer.
    pub timer_slot: Slot,
    pub is_spawned: bool,
    /// The owner in the spawn; `None` unless `is_spawned`.
    pub owner: Option<PublicKey>,
    /// The slot of the log's first spawn, even a failed one, or 0 if it has none.
    pub spawn_slot: Slot,
    /// False if the head descends from a [`HeadV4`]. The first spawn, if any, is then at or before `spawn_slot`.
    pub is_spawn_slot_exact: bool,
}

impl Head {
    fn create_empty(network_id: NetworkId, process: ProcessId) -> Self {
        Self {
            slot: 0,
            log_hash: compute_initial_log_hash(network_id, process),
            timestamp: 0,
            timer_slot: 0,
            is_spawned: false,
            owner: None,
            spawn_slot: 0,
            is_spawn_slot_exact: true,
        }
    }

    /// Returns the slots before `end_slot` that may hold the log's first spawn.
    pub fn get_spawn_slots(&self, end_slot: Slot) -> Range<Slot> {
        match self.spawn_slot {
            1.. if self.is_spawn_slot_exact => self.spawn_slot..end_slot.min(self.spawn_slot + 1),
            _ if self.slot + 1 < end_slot => 1..end_slot,
            _ => 1..end_slot.min(self.spawn_slot + 1),
        }
    }
}

/// A [`Head`] in a stored snapshot of version 3 or 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadV4 {
    slot: Slot,
    log_hash: Hash,
    timestamp: Timestamp,
    timer_slot: Slot,
    is_spawned: bool,
    owner: Option<PublicKey>,
}

impl From<HeadV4> for Head {
    fn from(HeadV4 { slot, log_hash, timestamp, timer_slot, is_spawned, owner }: HeadV4) -> Self {
        let (spawn_slot, is_spawn_slot_exact) = (slot, false);
        Self {
            slot,
            log_hash,
            timestamp,
            timer_slot,
            is_spawned,
            owner,
            spawn_slot,
            is_spawn_slot_exact,
        }
    }
}

/// Part of a [`ShardState`] in transferable form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ShardSnapshot {
    /// Only stored snapshots of versions 3 and 4 have these.
    HeadsV4(Vec<(ProcessId, HeadV4)>),
    Channels(Vec<(ProcessId, u64)>),
    /// Each client message's slot and expiry time.
    ClientMessages(Vec<(MessageId, (Slot, Timestamp))>),
    /// Only stored snapshots of version 3 have these: each controller, with the first slot that names it.
    FirstControllerSlots(Vec<((ProcessId, Controller), Slot)>),
    Controllers(Vec<NamedController>),
    Heads(Vec<(ProcessId, Head)>),
    /// The number of heads with each owner that no part holds.
    OmittedCounts(Vec<(Option<PublicKey>, u64)>),
    /// Only for a scheduler: they contain the keys of the rows that no part holds.
    Filters(Vec<Arc<RowFilter>>),
}

impl ShardSnapshot {
    pub fn item_count(&self) -> usize {
        match self {
            Self::Heads(items) => items.len(),
            Self::HeadsV4(items) => items.len(),
            Self::Channels(items) => items.len(),
            Self::ClientMessages(items) => items.len(),
            Self::FirstControllerSlots(items) => items.len(),
            Self::Controllers(items) => items.len(),
            Self::OmittedCounts(items) => items.len(),
            Self::Filters(items) => items.len(),
        }
    }

    /// Removes and returns the last `max_count` items, or all if there are fewer.
    pub fn take_items(&mut self, max_count: usize) -> Self {
        let start = self.item_count().saturating_sub(max_count);
        match self {
            Self::Heads(items) => Self::Heads(items.split_off(start)),
            Self::HeadsV4(items) => Self::HeadsV4(items.split_off(start)),
            Self::Channels(items) => Self::Channels(items.split_off(start)),
            Self::ClientMessages(items) => Self::ClientMessages(items.split_off(start)),
            Self::FirstControllerSlots(items) => Self::FirstControllerSlots(items.split_off(start)),
            Self::Controllers(items) => Self::Controllers(items.split_off(start)),
            Self::OmittedCounts(items) => Self::OmittedCounts(items.split_off(start)),
            Self::Filters(items) => Self::Filters(items.split_off(start)),
        }
    }
}

/// Orders the client messages of a shard in the same way on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PageKey {
    pub expiry_second: u64,
    pub message_id: MessageId,
}

impl PageKey {
    pub const MIN: Self = Self::from_second(0);

    /// Returns the least key with `expiry_second`.
    pub const fn from_second(expiry_second: u64) -> Self {
        Self { expiry_second, message_id: MessageId([0; 32]) }
    }
}

/// The unexpired client messages of one shard whose keys are in `start..end`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct MessagePage {
    /// [`PageKey::MIN`] in the last page.
    pub start: PageKey,
    pub end: PageKey,
    pub messages: Vec<(MessageId, (Slot, Timestamp))>,
}

#[derive(Clone, Copy, Debug)]
struct Channel {
    /// The last admitted sequence number.
    sequence: u64,
    /// When it was last written or loaded. A nonzero value makes its bucket 40 bytes instead of 48.
    used_at: NonZeroU64,
}

impl Channel {
    fn new(sequence: u64, time: Timestamp) -> Self {
        Self { sequence, used_at: NonZeroU64::new(time).unwrap_or(NonZeroU64::MIN) }
    }

    fn get_idle_time(&self, time: Timestamp) -> u64 {
        time.saturating_sub(self.used_at.get())
    }
}

/// The number of heads with each owner that are not resident. Clones are cheap.
pub(super) type OmittedCounts = imbl::OrdMap<Option<PublicKey>, u64>;

/// What admission needs to know about one shard's log.
#[derive(Clone, Debug)]
pub struct ShardState {
    network_id: NetworkId,
    /// The resident heads. Only a scheduler has some at slot 0, which it has found to be absent.
    heads: PartitionedMap<ProcessId, Head>,
    /// The resident channels by source. Only a scheduler has some with sequence number 0.
    channels: PartitionedMap<ProcessId, Channel>,
    /// At a storage node, the other rows, and this shard's index among them.
    source: Option<(Arc<dyn RowSource>, u16)>,
    /// At a scheduler, the keys of the other rows.
    filters: RowFilters,
    omitted_counts: OmittedCounts,
    /// The sum of `omitted_counts`.
    omitted_head_count: u64,
    /// Those of `heads` and of `channels`.
    sweeps: [Sweep; 2],
    /// The latest time that this state has seen. No rule depends on it.
    latest_time: Timestamp,
    /// Slot and expiry time of the client messages that have not expired.
    client_messages: PartitionedMap<MessageId, (Slot, Timestamp)>,
    /// The keys of `client_messages` by expiry second.
    expiry_queue: BTreeMap<u64, Vec<MessageId>>,
    /// Client messages appended since the last [`ShardState::remove_expired`].
    new_message_count: usize,
    /// The argument of that call.
    expiry_time: Timestamp,
    /// The number of `heads` with each owner.
    process_counts: BTreeMap<PublicKey, u64>,
    /// Those of the processes in `heads`.
    controllers: NamedControllers,
    /// `controllers` and `omitted_counts` as of [`ShardState::begin_copy`], until that copy ends.
    copied_maps: (NamedControllers, OmittedCounts),
}

/// Returns the owner of the process that `entry` spawns, if it does so after `head`.
pub fn find_new_owner(entry: &HashedEntry, head: &Head) -> Option<PublicKey> {
    let spawn =
        entry.message.spawn().filter(|_| !head.is_spawned && !entry.flags.is_module_missing())?;
    Some(spawn.owner)
}

fn copy_item<K: Copy, V: Copy>((key, value): (&K, &V)) -> (K, V) {
    (*key, *value)
}

fn export_channel((source, channel): (ProcessId, Channel)) -> (ProcessId, u64) {
    (source, channel.sequence)
}

pub(super) fn build_snapshot(
    heads: impl Iterator<Item = (ProcessId, Head)>,
    channels: impl Iterator<Item = (ProcessId, u64)>,
    client_messages: impl Iterator<Item = (MessageId, (Slot, Timestamp))>,
    controllers: impl Iterator<Item = NamedController>,
    omitted_counts: &OmittedCounts,
) -> Vec<ShardSnapshot> {
    fn split_items<T>(mut items: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
        std::iter::repeat_with(move || Vec::from_iter(items.by_ref().take(SNAPSHOT_PART_ITEMS)))
            .take_while(|part| !part.is_empty())
    }
    (split_items(heads).map(ShardSnapshot::Heads))
        .chain(split_items(channels).map(ShardSnapshot::Channels))
        .chain(split_items(client_messages).map(ShardSnapshot::ClientMessages))
        .chain(split_items(controllers).map(ShardSnapshot::Controllers))
        .chain(split_items(omitted_counts.iter().map(copy_item)).map(ShardSnapshot::OmittedCounts))
        .collect()
}

impl ShardState {
    pub fn new(network_id: NetworkId) -> Self {
        let (heads, channels, client_messages, expiry_queue, process_counts) = Default::default();
        Self {
            network_id,
            heads,
            channels,
            source: None,
            filters: RowFilters::default(),
            omitted_counts: OmittedCounts::new(),
            omitted_head_count: 0,
            sweeps: Default::default(),
            latest_time: 0,
            client_messages,
            expiry_queue,
            new_message_count: 0,
            expiry_time: 0,
            process_counts,
            controllers: NamedControllers::default(),
            copied_maps: Default::default(),
        }
    }

    /// Returns the head of `process`, at slot 0 if its log is empty. Like every lookup, it fails if the
    /// row is unreadable or a scheduler has not loaded it.
    pub fn get_head(&self, process: ProcessId) -> Result<Head> {
        if let Some(head) = self.heads.get(&process) {
            return Ok(*head);
        }
        Ok(match self.read_omitted_row(RowKey::Head(process))? {
            Some(Row::Head(_, row)) => row.head,
            _ => Head::create_empty(self.network_id, process),
        })
    }

    /// Returns a few hundred of the resident heads; `None` after the last `index`. An
    /// ascending scan misses none even if entries are appended meanwhile, but may visit one twice.
    pub fn get_head_partition(
        &self,
        index: usize,
    ) -> Option<impl Iterator<Item = &(ProcessId, Head)>> {
        self.heads.get_partition(index)
    }

    /// The number of processes with entries.
    pub fn process_count(&self) -> usize {
        self.heads.len() + self.omitted_head_count as usize
    }

    /// Returns the number of spawned processes of `owner`.
    pub fn get_process_count(&self, owner: &PublicKey) -> u64 {
        let counts = [self.process_counts.get(owner), self.omitted_counts.get(&Some(*owner))];
        counts.into_iter().flatten().sum()
    }

    /// Whether the log has ever given `key` control of `process`, or tried to.
    pub fn is_named_controller(&self, process: ProcessId, key: PublicKey) -> Result<bool> {
        let mut stored = NamedControllers::default();
        if self.heads.get(&process).is_none()
            && let Some(Row::Head(_, row)) = self.read_omitted_row(RowKey::Head(process))?
        {
            stored.add_changes(process, row.controllers);
        }
        let controller = Controller::Key(key);
        Ok(self.controllers.contains(process, controller) || stored.contains(process, controller))
    }

    /// The number of heads, channels and client messages in memory.
    pub fn item_count(&self) -> usize {
        self.heads.len() + self.channels.len() + self.client_messages.len()
    }

    /// Returns the last admitted sequence number from `source`, or 0.
    pub fn get_sequence(&self, source: ProcessId) -> Result<u64> {
        match self.channels.get(&source) {
            Some(channel) => Ok(channel.sequence),
            None => {
                Ok(self.read_omitted_row(RowKey::Channel(source))?.map_or(0, |row| row.version()))
            }
        }
    }

    fn set_sequence(&mut self, source: ProcessId, sequence: u64) {
        match sequence {
            0 => self.channels.remove(&source),
            _ => self.channels.insert(source, Channel::new(sequence, self.latest_time)),
        };
    }

    /// Starts loading into the CPU cache what the admission of `message` reads.
    pub fn prefetch_message(&self, message: &Message, message_id: MessageId) {
        self.heads.prefetch_key(&message.target());
        match message {
            Message::Client(_) => self.client_messages.prefetch_key(&message_id),
            Message::Delivery(delivery) => self.prefetch_channel(delivery.source),
            Message::Timer(_) => {}
        }
    }

    /// Starts loading into the CPU cache what [`ShardState::get_sequence`] reads.
    pub fn prefetch_channel(&self, source: ProcessId) {
        self.channels.prefetch_key(&source);
    }

    /// Whether the log has filled or passed `position`.
    pub fn has_passed(&self, position: &ChannelPosition) -> Result<bool> {
        Ok(match position.is_timer {
            true => position.sequence <= self.get_head(position.source)?.timer_slot,
            false => position.sequence <= self.get_sequence(position.source)?,
        })
    }

    /// Checks that `message` may take its target's next slot in every block whose time is within
    /// `margin` of `time`, and returns the target's head.
    pub fn check_message(
        &self,
        message: &Message,
        message_id: MessageId,
        time: Timestamp,
        margin: u64,
    ) -> Result<Head> {
        let target = message.target();
        let head = self.get_head(target)?;
        match message {
            Message::Client(message) => {
                if let Some((slot, _)) = self.client_messages.get(&message_id) {
                    return Err(Error::DuplicateMessage { slot: *slot });
                }
                let (expires_at, minimum) = (message.expires_at, time.saturating_add(margin));
                if expires_at < minimum {
                    return Err(Error::Expired { expires_at, minimum });
                }
                check_limit("time to expiry in microseconds", expires_at - time, MAX_TTL - margin)?;
                match (message.body.spawn().is_some(), head.is_spawned) {
                    (true, true) => return Err(Error::ProcessExists(target)),
                    (false, false) => return Err(Error::UnknownProcess(target)),
                    _ => {}
                }
            }
            Message::Delivery(delivery) => {
                let (source, sequence) = (delivery.source, delivery.sequence);
                let expected = self.get_sequence(source)? + 1;
                ensure!(
                    sequence == expected,
                    Inadmissible,
                    "delivery from {source} has sequence {sequence}, expected {expected}"
                );
            }
            Message::Timer(timer) => ensure!(
                timer.source_slot > head.timer_slot && timer.source_slot <= head.slot,
                Inadmissible,
                "timer of process {target} from slot {} is repeated or beyond the head",
                timer.source_slot
            ),
        }
        Ok(head)
    }

    /// Like [`Self::check_message`], for a correction. This state cannot tell which message has taken
    /// the delivery's sequence number, so storage also looks `message_id` up in the log.
    pub fn check_correction(&self, message: &Message, message_id: MessageId) -> Result<Head> {
        let Message::Delivery(Delivery { source, sequence, target, .. }) = *message else {
            return Err(Error::Inadmissible(format!("correction {message_id} is no delivery")));
        };
        ensure!(
            sequence <= self.get_sequence(source)?,
            Inadmissible,
            "correction {message_id} has sequence {sequence}, which its channel has not reached"
        );
        ensure!(
            !self.has_passed(&ChannelPosition::for_correction(target.shard(), message_id))?,
            Inadmissible,
            "correction {message_id} is repeated"
        );
        self.get_head(target)
    }

    /// Checks `entry` for a block with `block_time`, appends it, and returns the head that it replaced.
    pub fn admit_entry(&mut self, entry: &HashedEntry, block_time: Timestamp) -> Result<Head> {
        self.load_stored_head(RowKey::Head(entry.process()))?;
        let head = match entry.flags.is_correction() {
            true => self.check_correction(&entry.message, entry.message_id())?,
            false => self.check_message(&entry.message, entry.message_id(), block_time, 0)?,
        };
        let (process, slot, timestamp) = (entry.process(), entry.slot, entry.timestamp);
        ensure!(
            slot == head.slot + 1,
            Inadmissible,
            "process {process} has slot {slot} after slot {}",
            head.slot
        );
        ensure!(
            entry.previous == head.log_hash,
            Inadmissible,
            "hash chain of process {process} breaks before slot {slot}"
        );
        let minimum = head.timestamp.max(entry.message.minimum_timestamp());
        ensure!(
            timestamp >= minimum && timestamp.abs_diff(block_time) <= MAX_TIMESTAMP_SKEW,
            Inadmissible,
            "timestamp {timestamp} of process {process} slot {slot} is below {minimum} or too far from block time {block_time}"
        );
        self.append_entry(entry, head);
        Ok(head)
    }

    /// Appends an `entry` built on `head`, which [`ShardState::check_message`] returned for its message.
    pub fn append_entry(&mut self, entry: &HashedEntry, mut head: Head) {
        self.advance_time(entry.timestamp);
        match &entry.message {
            Message::Client(message) => {
                self.new_message_count += 1;
                self.insert_client_message(entry.message_id(), (entry.slot, message.expires_at))
            }
            Message::Delivery(_) => {
                let position = entry.get_filled_position().expect("a delivery has a position");
                self.set_sequence(position.source, position.sequence)
            }
            Message::Timer(timer) => head.timer_slot = timer.source_slot,
        }
        self.controllers.append_entry(entry);
        if entry.message.spawn().is_some() && (head.spawn_slot == 0 || !head.is_spawn_slot_exact) {
            head.spawn_slot = entry.slot;
        }
        if let Some(owner) = find_new_owner(entry, &head) {
            (head.is_spawned, head.owner) = (true, Some(owner));
            *self.process_counts.entry(owner).or_default() += 1;
        }
        (head.slot, head.log_hash, head.timestamp) =
            (entry.slot, entry.log_hash(), entry.timestamp);
        self.heads.insert(entry.process(), head);
    }

    /// Undoes the admission of `entry`, the last one, which replaced `previous_head`.
    pub fn revert_entry(&mut self, entry: &HashedEntry, previous_head: Head) {
        match &entry.message {
            Message::Client(_) => _ = self.client_messages.remove(&entry.message_id()),
            Message::Delivery(_) => {
                let position = entry.get_filled_position().expect("a delivery has a position");
                self.set_sequence(position.source, position.sequence - 1)
            }
            Message::Timer(_) => {}
        }
        self.controllers.revert_entry(entry);
        if let Some(owner) = find_new_owner(entry, &previous_head) {
            self.process_counts.entry(owner).and_modify(|count| *count -= 1);
        }
        match previous_head.slot {
            0 => self.heads.remove(&entry.process()),
            _ => self.heads.insert(entry.process(), previous_head),
        };
    }

    /// Forgets client messages that no block after one with `certified_time` can admit.
    ///
    /// One call forgets a limited number, which exceeds that of the messages added since the last.
    /// A remaining one is refused as a duplicate instead of as expired.
    pub fn remove_expired(&mut self, certified_time: Timestamp) {
        self.advance_time(certified_time);
        let previous_time = std::mem::replace(&mut self.expiry_time, certified_time);
        let elapsed = certified_time.saturating_sub(previous_time).min(SECOND);
        let mut budget = MIN_EXPIRY_BUDGET
            + 2 * std::mem::take(&mut self.new_message_count)
            + (elapsed / TIME_PER_EXPIRED_MESSAGE) as usize;
        while budget > 0
            && let Some(mut bucket) = self.expiry_queue.first_entry()
            && *bucket.key() < certified_time / SECOND
        {
            match bucket.get_mut().pop() {
                Some(message_id) => _ = self.client_messages.remove(&message_id),
                None => _ = bucket.remove(),
            }
            budget -= 1;
        }
    }

    /// Makes the channels that are imported or written from now on count as used at `time` or later.
    pub fn advance_time(&mut self, time: Timestamp) {
        self.latest_time = self.latest_time.max(time);
    }

    /// Returns parts from which [`ShardState::import_snapshot`] rebuilds the resident state.
    pub fn export_snapshot(&self) -> Vec<ShardSnapshot> {
        build_snapshot(
            self.heads.iter().map(copy_item),
            self.channels.iter().map(copy_item).map(export_channel),
            self.client_messages.iter().map(copy_item),
            self.controllers.0.iter().map(copy_item),
            &self.omitted_counts,
        )
    }

    /// Returns the part that counts the heads which are not resident.
    pub fn export_omitted_counts(&self) -> ShardSnapshot {
        ShardSnapshot::OmittedCounts(self.omitted_counts.iter().map(copy_item).collect())
    }

    /// Returns the number of parts that hold the resident heads, channels and controllers.
    pub fn count_log_parts(&self) -> usize {
        self.heads.count_chunks(LOG_PART_PARTITIONS)
            + self.channels.count_chunks(LOG_PART_PARTITIONS)
            + self.controllers.0.len().div_ceil(SNAPSHOT_PART_ITEMS)
    }

    /// Returns the item count of each of those parts.
    pub fn list_log_part_sizes(&self) -> impl Iterator<Item = usize> {
        let controller_count = self.controllers.0.len();
        let controller_sizes = (0..controller_count)
            .step_by(SNAPSHOT_PART_ITEMS)
            .map(move |start| SNAPSHOT_PART_ITEMS.min(controller_count - start));
        (self.heads.list_chunk_sizes(LOG_PART_PARTITIONS))
            .chain(self.channels.list_chunk_sizes(LOG_PART_PARTITIONS))
            .chain(controller_sizes)
    }

    /// Returns one of those parts. They fit together only if no entry is appended or reverted meanwhile.
    pub fn export_log_part(&self, index: usize) -> ShardSnapshot {
        let Some(index) = index.checked_sub(self.heads.count_chunks(LOG_PART_PARTITIONS)) else {
            return ShardSnapshot::Heads(self.heads.copy_chunk(LOG_PART_PARTITIONS, index));
        };
        let Some(index) = index.checked_sub(self.channels.count_chunks(LOG_PART_PARTITIONS)) else {
            let channels = self.channels.copy_chunk(LOG_PART_PARTITIONS, index);
            return ShardSnapshot::Channels(channels.into_iter().map(export_channel).collect());
        };
        let controllers = self.controllers.0.iter().skip(index * SNAPSHOT_PART_ITEMS);
        ShardSnapshot::Controllers(controllers.take(SNAPSHOT_PART_ITEMS).map(copy_item).collect())
    }

    /// Returns the client messages, except for those that expire before the returned time.
    /// [`ShardState::export_page`] supplies those.
    pub fn export_recent_messages(&self) -> (ShardSnapshot, Timestamp) {
        let page = self.export_page(PageKey::from_second(u64::MAX), usize::MAX);
        (ShardSnapshot::ClientMessages(page.messages), page.start.expiry_second * SECOND)
    }

    /// Returns the page that precedes the one which starts at `end`. It has at most `max_count`
    /// messages, which must be positive.
    pub fn export_page(&self, end: PageKey, max_count: usize) -> MessagePage {
        let mut page = MessagePage { start: PageKey::MIN, end, messages: Vec::new() };
        for (&expiry_second, ids) in self.expiry_queue.range(..=end.expiry_second).rev() {
            if page.messages.len() >= MIN_PAGE_ITEMS.min(max_count) {
                page.start = PageKey::from_second(expiry_second + 1);
                break;
            }
            let keys = ids.iter().map(|&message_id| PageKey { expiry_second, message_id });
            let mut keys = Vec::from_iter(keys.filter(|key| *key < end));
            let omitted_count = keys.len().saturating_sub(max_count - page.messages.len());
            if omitted_count > 0 {
                page.start = *keys.select_nth_unstable(omitted_count).1;
            }
            let ids = keys[omitted_count..].iter().map(|key| key.message_id);
            page.messages.extend(ids.filter_map(|id| Some((id, *self.client_messages.get(&id)?))));
            if omitted_count > 0 {
                break;
            }
        }
        page
    }

    pub fn import_snapshot(&mut self, part: ShardSnapshot) {
        match part {
            ShardSnapshot::Heads(heads) => {
                for owner in heads.iter().filter_map(|(_, head)| head.owner) {
                    *self.process_counts.entry(owner).or_default() += 1;
                }
                self.heads.extend(heads);
            }
            ShardSnapshot::HeadsV4(heads) => self.import_snapshot(ShardSnapshot::Heads(
                heads.into_iter().map(|(process, head)| (process, head.into())).collect(),
            )),
            ShardSnapshot::Channels(channels) => channels
                .into_iter()
                .for_each(|(source, sequence)| self.set_sequence(source, sequence)),
            ShardSnapshot::ClientMessages(messages) => {
                messages.into_iter().for_each(|(id, value)| self.insert_client_message(id, value));
            }
            ShardSnapshot::FirstControllerSlots(items) => {
                self.controllers.import_first_slots(items)
            }
            ShardSnapshot::Controllers(controllers) => self.controllers.0.extend(controllers),
            ShardSnapshot::OmittedCounts(counts) => {
                for (owner, count) in counts {
                    self.omitted_counts.insert(owner, count);
                    self.omitted_head_count = self.omitted_head_count.saturating_add(count);
                }
            }
            ShardSnapshot::Filters(filters) => self.filters.extend(filters),
        }
    }

    fn insert_client_message(
        &mut self,
        message_id: MessageId,
        (slot, expires_at): (Slot, Timestamp),
    ) {
        self.client_messages.insert(message_id, (slot, expires_at));
        self.expiry_queue.entry(expires_at / SECOND).or_default().push(message_id);
    }
}
