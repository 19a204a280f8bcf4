//! The root object, whose hash is the state root.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::limits::MAX_FUEL_PER_MESSAGE;
use veract_protocol::{Hash, Spawn, Timer, VM_VERSION, decode, encode};

use super::objects::{ROOT_TAG, get_group_hashes};
use crate::Process;
use crate::limits::{MAX_GLOBAL_COUNT, MAX_PAGE_COUNT};
use crate::memory::{CHUNKS_PER_GROUP, CHUNKS_PER_PAGE, SparseMemory};
use crate::process::{Channels, GuestState, HostRecord};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct RootObject {
    record: HostRecord,
    guest: Option<GuestRecord>,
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

impl RootObject {
    pub fn from_process(process: &Process) -> Self {
        let guest = process.guest.as_ref().map(|guest| {
            let tree = guest.memory.to_tree();
            let groups = tree.iterate_groups();
            GuestRecord {
                spawn: guest.spawn.clone(),
                page_count: guest.page_count,
                globals: guest.globals.to_vec(),
                timer: guest.timer,
                channels: guest.channels.clone(),
                groups: groups
                    .map(|(index, group)| (index as u16, get_group_hashes(group).hash))
                    .collect(),
            }
        });
        Self { record: process.record, guest }
    }

    /// Returns the process, given the `memory` that this root's groups describe.
    pub fn into_process(self, memory: SparseMemory) -> Process {
        let guest = self.guest.map(
            |GuestRecord { spawn, page_count, globals, timer, channels, .. }| {
                let globals = globals.into();
                let mut guest = GuestState {
                    spawn,
                    page_count,
                    globals,
                    timer,
                    channels,
                    memory: memory.into(),
                    residence: None,
                };
                guest.update_residence();
                guest
            },
        );
        Process { record: self.record, guest }
    }

    pub fn get_groups(&self) -> &[(u16, Hash)] {
        self.guest.as_ref().map_or(&[], |guest| &guest.groups)
    }

    /// Returns the size of the linear memory in chunks.
    pub fn get_chunk_bound(&self) -> usize {
        self.guest.as_ref().map_or(0, |guest| guest.page_count as usize * CHUNKS_PER_PAGE)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(ROOT_TAG, VM_VERSION, self))
    }

    /// Decodes an untrusted object. The error describes the first violated rule.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, String> {
        let body = bytes.strip_prefix(&[ROOT_TAG, VM_VERSION]);
        let body =
            body.ok_or_else(|| format!("expected a root object of VM version {VM_VERSION}"))?;
        let root: Self = decode(body).map_err(|error| error.to_string())?;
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
        let GuestRecord { spawn, page_count, globals, timer, channels, groups } =
            self.guest.as_ref()?;
        let group_bound = self.get_chunk_bound().div_ceil(CHUNKS_PER_GROUP);
        let shards = channels.0.iter().map(|channel| channel.0.0);
        let checks = [
            ("vm_version", spawn.vm_version == VM_VERSION),
            ("fuel_per_message", spawn.limits.fuel_per_message <= MAX_FUEL_PER_MESSAGE),
            ("memory_pages", spawn.limits.memory_pages <= MAX_PAGE_COUNT),
            ("page_count", *page_count <= spawn.limits.memory_pages),
            ("globals", globals.len() as u64 <= MAX_GLOBAL_COUNT),
            ("timer", timer.is_none_or(|timer| timer.process == record.process)),
            ("channels", is_ascending_below(shards, record.shard_count.into())),
            ("groups", is_ascending_below(groups.iter().map(|group| group.0), group_bound)),
        ];
        checks.into_iter().find_map(|(field, is_valid)| (!is_valid).then_some(field))
    }
}

fn is_ascending_below(indexes: impl Iterator<Item = u16>, bound: usize) -> bool {
    indexes.map(usize::from).chain([bound]).is_sorted_by(|left, right| left < right)
}
