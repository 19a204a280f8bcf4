//! The root object, whose hash is the state root.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::limits::MAX_FUEL_PER_MESSAGE;
use veract_protocol::{Hash, Spawn, Timer, Timestamp, Upgrade, decode, encode};

use super::objects::{ROOT_TAG, get_group_hashes};
use crate::Process;
use crate::arrival_queue::ArrivalQueue;
use crate::legacy::copy_scan::CopyScan;
use crate::legacy::early_messages::{EarlyMessages, MessagePage};
use crate::legacy::progress::TimerProgress;
use crate::legacy::sender_queues::DeferredQueues;
use crate::limits::{MAX_GLOBAL_COUNT, MAX_LISTED_UPGRADE_COUNT, MAX_PAGE_COUNT};
use crate::memory::{CHUNKS_PER_GROUP, CHUNKS_PER_PAGE, SparseMemory};
use crate::process::{Channels, GuestState, HostRecord};
use crate::timers::{TimerPage, TimerQueue, Timers};

pub struct RootObject {
    record: HostRecord,
    guest: Option<GuestRecord>,
    extension: Extension,
    /// What version 3 adds. In a root of that version it is not empty.
    deferred: DeferredQueues,
    /// What version 4 adds. In a root of that version it is present.
    arrival_queue: Option<ArrivalQueue>,
    backlog: Backlog,
    /// What version 6 adds. A root has that version exactly if its last entry has.
    past_slot_count: Option<u8>,
}

/// What version 5 adds. An earlier entry's root has that version unless this has the default value.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Backlog {
    early_pages: Vec<Hash>,
    has_failed_spawn: bool,
    timer_progress: Option<TimerProgress>,
    copy_scan: Option<CopyScan>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct GuestRecord {
    spawn: Spawn,
    page_count: u32,
    globals: Vec<u64>,
    timer: Option<Timer>,
    channels: Channels,
    /// The index and hash of each non-empty group, in ascending order.
    groups: Vec<(u16, Hash)>,
}

/// What version 2 adds. A root with the default value is encoded as version 1.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Extension {
    /// The channels of a process that is not spawned.
    unspawned_channels: Channels,
    is_retired: bool,
    upgrades: Vec<Upgrade>,
    timers: Option<TimersRecord>,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct TimersRecord {
    default_wake_time: Option<Timestamp>,
    last_sequence: u64,
    pages: Vec<Hash>,
}

impl RootObject {
    pub fn from_process(process: &Process) -> Self {
        let (record, channels) = (process.record, process.channels.clone());
        let past_slot_count = (process.is_version_6)
            .then(|| process.guest.as_ref().map_or(0, |guest| guest.timers.past_slot_count));
        let Some(guest) = &process.guest else {
            let extension = Extension { unspawned_channels: channels, ..Extension::default() };
            return Self {
                record,
                guest: None,
                extension,
                deferred: DeferredQueues::default(),
                arrival_queue: None,
                backlog: Backlog {
                    early_pages: process.early_pages().iter().map(|page| page.get_hash()).collect(),
                    has_failed_spawn: process.has_failed_spawn,
                    ..Backlog::default()
                },
                past_slot_count,
            };
        };
        let extension = Extension {
            unspawned_channels: Channels::default(),
            is_retired: guest.is_retired,
            upgrades: process.upgrades().to_vec(),
            timers: process.timer_queue().map(|queue| TimersRecord {
                default_wake_time: guest.timers.default_wake_time,
                last_sequence: queue.last_sequence(),
                pages: queue.pages().iter().map(|page| page.get_hash()).collect(),
            }),
        };
        let deferred = guest.deferred.as_deref().cloned().unwrap_or_default();
        let arrival_queue = guest.arrival_queue.as_deref().cloned();
        let backlog = Backlog {
            timer_progress: guest.timers.progress.as_deref().copied(),
            copy_scan: guest.copy_scan.as_deref().cloned(),
            ..Backlog::default()
        };
        let tree = guest.memory.to_tree();
        let groups = tree.iterate_groups();
        let guest = GuestRecord {
            spawn: guest.spawn.clone(),
            page_count: guest.page_count,
            globals: guest.globals.to_vec(),
            timer: guest.timers.wakeup,
            channels,
            groups: groups
                .map(|(index, group)| (index as u16, get_group_hashes(group).hash))
                .collect(),
        };
        Self {
            record,
            guest: Some(guest),
            extension,
            deferred,
            arrival_queue,
            backlog,
            past_slot_count,
        }
    }

    /// Returns the process, given the children of this root; `None` if its timers or messages are invalid.
    pub fn into_process(
        self,
        memory: SparseMemory,
        timer_pages: Vec<Arc<TimerPage>>,
        early_pages: Vec<Arc<MessagePage>>,
    ) -> Option<Process> {
        let Self { record, guest, extension, deferred, arrival_queue, backlog, past_slot_count } =
            self;
        let (is_version_6, past_slot_count) =
            (past_slot_count.is_some(), past_slot_count.unwrap_or(0));
        let Some(GuestRecord { spawn, page_count, globals, timer: wakeup, channels, .. }) = guest
        else {
            let early_messages = match early_pages.is_empty() {
                true => None,
                false => Some(EarlyMessages::from_pages(early_pages)?.into()),
            };
            return Some(Process {
                record,
                guest: None,
                channels: extension.unspawned_channels,
                early_messages,
                has_failed_spawn: backlog.has_failed_spawn,
                is_version_6,
            });
        };
        let wake_time = wakeup.map(|wakeup| wakeup.wake_time);
        let progress = backlog.timer_progress.map(Box::new);
        let timers = match extension.timers {
            None => Timers {
                wakeup,
                default_wake_time: wake_time,
                queue: None,
                past_slot_count,
                progress,
            },
            Some(TimersRecord { default_wake_time, last_sequence, .. }) => {
                let queue = TimerQueue::from_pages(timer_pages, last_sequence)?;
                Timers {
                    wakeup,
                    default_wake_time,
                    queue: Some(queue.into()),
                    past_slot_count,
                    progress,
                }
            }
        };
        let mut guest = GuestState {
            timers,
            upgrades: (!extension.upgrades.is_empty()).then(|| extension.upgrades.into()),
            deferred: (!deferred.is_empty()).then(|| deferred.into()),
            arrival_queue: arrival_queue.map(Box::new),
            copy_scan: backlog.copy_scan.map(Box::new),
            is_retired: extension.is_retired,
            memory: memory.into(),
            ..GuestState::new(spawn, page_count, globals.into())
        };
        guest.update_residence();
        (guest.timers.find_earliest_wake_time() == wake_time).then_some(Process {
            record,
            guest: Some(guest),
            channels,
            early_messages: None,
            has_failed_spawn: false,
            is_version_6,
        })
    }

    pub fn get_early_pages(&self) -> &[Hash] {
        &self.backlog.early_pages
    }

    pub fn get_timer_pages(&self) -> &[Hash] {
        self.extension.timers.as_ref().map_or(&[], |timers| &timers.pages)
    }

    pub fn get_groups(&self) -> &[(u16, Hash)] {
        self.guest.as_ref().map_or(&[], |guest| &guest.groups)
    }

    /// Returns the size of the linear memory in chunks.
    pub fn get_chunk_bound(&self) -> usize {
        self.guest.as_ref().map_or(0, |guest| guest.page_count as usize * CHUNKS_PER_PAGE)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let Self { record, guest, extension, deferred, arrival_queue, backlog, past_slot_count } =
            self;
        let fields = (record, guest, extension, deferred, arrival_queue, backlog);
        if let Some(count) = past_slot_count {
            encode(&(ROOT_TAG, 6_u8, fields, count))
        } else if *backlog != Backlog::default() {
            encode(&(ROOT_TAG, 5_u8, fields))
        } else if let Some(queue) = arrival_queue {
            encode(&(ROOT_TAG, 4_u8, record, guest, extension, deferred, queue))
        } else if !deferred.is_empty() {
            encode(&(ROOT_TAG, 3_u8, record, guest, extension, deferred))
        } else if *extension == Extension::default() {
            encode(&(ROOT_TAG, 1_u8, record, guest))
        } else {
            encode(&(ROOT_TAG, 2_u8, record, guest, extension))
        }
    }

    /// Decodes an untrusted object. The error describes the first violated rule.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, String> {
        let (mut arrival_queue, mut backlog, mut past_slot_count) =
            (None, Backlog::default(), None);
        let fields = match bytes {
            [ROOT_TAG, 1, body @ ..] => decode(body).map(|common| (common, Default::default())),
            [ROOT_TAG, 2, body @ ..] => {
                decode(body).map(|(common, extension)| (common, (extension, Default::default())))
            }
            [ROOT_TAG, 3, body @ ..] => decode(body),
            [ROOT_TAG, 4, body @ ..] => decode(body).map(|(fields, queue)| {
                arrival_queue = Some(queue);
                fields
            }),
            [ROOT_TAG, 5, body @ ..] => decode(body).map(|(fields, additions)| {
                (arrival_queue, backlog) = additions;
                fields
            }),
            [ROOT_TAG, 6, body @ ..] => decode(body).map(|(fields, additions, count)| {
                ((arrival_queue, backlog), past_slot_count) = (additions, Some(count));
                fields
            }),
            _ => return Err("expected a root object of VM version 1 to 6".to_owned()),
        };
        let ((record, guest), (extension, deferred)) = fields.map_err(|error| error.to_string())?;
        let root =
            Self { record, guest, extension, deferred, arrival_queue, backlog, past_slot_count };
        if (bytes[1] == 2 && root.extension == Extension::default())
            || (bytes[1] == 3 && root.deferred.is_empty())
            || (bytes[1] == 5 && root.backlog == Backlog::default())
        {
            return Err(format!("root object of version {} has an empty extension", bytes[1]));
        }
        match root.find_invalid_field() {
            Some(field) => Err(format!("root object has an invalid {field} field")),
            None => Ok(root),
        }
    }

    fn find_invalid_field(&self) -> Option<&'static str> {
        let record = &self.record;
        if record.checkpoint_slot > record.slot {
            return Some("checkpoint_slot");
        }
        let has_timer = self.guest.as_ref().is_some_and(|guest| guest.timer.is_some());
        if self.past_slot_count > Some(0) && !has_timer {
            return Some("past_slot_count");
        }
        let are_channels_valid = |channels: &Channels| {
            is_ascending_below(
                channels.0.iter().map(|channel| channel.0.0),
                record.shard_count.into(),
            )
        };
        let Backlog { early_pages, has_failed_spawn, timer_progress, copy_scan } = &self.backlog;
        let Extension { unspawned_channels, is_retired, upgrades, timers } = &self.extension;
        let Some(GuestRecord { spawn, page_count, globals, timer, channels, groups }) = &self.guest
        else {
            let is_valid = are_channels_valid(unspawned_channels)
                && !is_retired
                && upgrades.is_empty()
                && timers.is_none()
                && self.arrival_queue.is_none()
                && self.deferred.is_empty()
                && (early_pages.is_empty() || !has_failed_spawn)
                && timer_progress.is_none()
                && copy_scan.is_none();
            return (!is_valid).then_some("extension");
        };
        let is_empty = *page_count == 0
            && globals.is_empty()
            && timer.is_none()
            && timers.is_none()
            && self.arrival_queue.is_none()
            && self.deferred.is_empty()
            && timer_progress.is_none()
            && spawn.controller.is_none();
        let group_bound = self.get_chunk_bound().div_ceil(CHUNKS_PER_GROUP);
        let checks = [
            ("unspawned_channels", unspawned_channels.0.is_empty()),
            ("is_retired", !is_retired || is_empty),
            ("upgrades", upgrades.len() <= MAX_LISTED_UPGRADE_COUNT),
            ("deferred", self.deferred.is_valid()),
            ("arrival_queue", self.arrival_queue.as_ref().is_none_or(ArrivalQueue::is_valid)),
            ("early_pages", early_pages.is_empty()),
            ("has_failed_spawn", !has_failed_spawn),
            (
                "copy_scan",
                copy_scan.iter().all(|scan| scan.is_valid() && !self.deferred.is_empty()),
            ),
            ("fuel_per_message", spawn.limits.fuel_per_message <= MAX_FUEL_PER_MESSAGE),
            ("memory_pages", spawn.limits.memory_pages <= MAX_PAGE_COUNT),
            ("page_count", *page_count <= spawn.limits.memory_pages),
            ("globals", globals.len() as u64 <= MAX_GLOBAL_COUNT),
            ("timer", timer.is_none_or(|timer| timer.process == record.process)),
            // A unit attests the timer of a restored state, and so vouches that its slot exists.
            ("timer", timer.is_none_or(|timer| (1..=record.slot).contains(&timer.source_slot))),
            ("channels", are_channels_valid(channels)),
            ("groups", is_ascending_below(groups.iter().map(|group| group.0), group_bound)),
        ];
        checks.into_iter().find_map(|(field, is_valid)| (!is_valid).then_some(field))
    }
}

/// Returns the process and slot of `object` if it is a root object.
pub fn parse_root_position(
    object: &[u8],
) -> Option<(veract_protocol::ProcessId, veract_protocol::Slot)> {
    let root = object.starts_with(&[ROOT_TAG]).then(|| RootObject::from_bytes(object).ok())??;
    Some((root.record.process, root.record.slot))
}

/// Returns the latest upgrades of the process whose root object is `object`; none for another object.
pub fn parse_root_upgrades(object: &[u8]) -> Vec<Upgrade> {
    RootObject::from_bytes(object).map_or(Vec::new(), |root| root.extension.upgrades)
}

/// Whether `object` is the root object of a retired process.
pub fn is_retired_root(object: &[u8]) -> bool {
    RootObject::from_bytes(object).is_ok_and(|root| root.extension.is_retired)
}

fn is_ascending_below(indexes: impl Iterator<Item = u16>, bound: usize) -> bool {
    indexes.map(usize::from).chain([bound]).is_sorted_by(|left, right| left < right)
}
