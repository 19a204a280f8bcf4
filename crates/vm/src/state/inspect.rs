//! Raw memory export and state comparison, for people who investigate a dispute.

use std::borrow::Cow;
use std::sync::Arc;

use veract_protocol::{encode, hash_object};

use crate::engine::CompiledModule;
use crate::memory::{CHUNK_BYTES, Chunk, SparseMemory};
use crate::{HostError, Process, Vm};

const MAX_REPORTED_RANGE_COUNT: usize = 64;
const MAX_RANGE_BYTES: usize = 32;

/// A field of the root object whose values differ, each in its `Debug` form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FieldDifference {
    pub name: &'static str,
    pub left: String,
    pub right: String,
}

/// Up to 32 consecutive bytes of linear memory that all differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemoryDifference {
    pub address: usize,
    pub left: Vec<u8>,
    pub right: Vec<u8>,
}

/// The differences between two states. Bytes beyond the end of a memory compare as zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateDiff {
    pub fields: Vec<FieldDifference>,
    /// The first 64 differing ranges, in ascending order of address.
    pub memory: Vec<MemoryDifference>,
    /// All differing bytes, including those beyond the reported ranges.
    pub differing_byte_count: usize,
}

impl StateDiff {
    pub fn is_empty(&self) -> bool {
        self.fields.is_empty() && self.differing_byte_count == 0
    }

    fn record_byte(&mut self, address: usize, left: u8, right: u8) {
        self.differing_byte_count += 1;
        if let Some(range) = self.memory.last_mut()
            && range.address + range.left.len() == address
            && range.left.len() < MAX_RANGE_BYTES
        {
            range.left.push(left);
            range.right.push(right);
        } else if self.memory.len() < MAX_REPORTED_RANGE_COUNT {
            self.memory.push(MemoryDifference { address, left: vec![left], right: vec![right] });
        }
    }
}

/// The full linear memory of a process: its chunks over its module's image.
struct MemoryReader<'a>(Option<(Cow<'a, SparseMemory>, Arc<CompiledModule>)>);

impl<'a> MemoryReader<'a> {
    fn new(vm: &Vm, process: &'a Process) -> Result<Self, HostError> {
        match process.guest.as_ref().filter(|guest| !guest.is_retired) {
            Some(guest) => {
                Ok(Self(Some((guest.memory.to_tree(), vm.get_module(guest.spawn.module)?))))
            }
            None => Ok(Self(None)),
        }
    }

    fn get_chunk(&self, index: usize) -> &Chunk {
        let Some((tree, module)) = &self.0 else { return &[0; CHUNK_BYTES] };
        tree.get_chunk(index).unwrap_or_else(|| module.image.get_chunk(index))
    }
}

impl Vm {
    /// Checks that the page count and globals of a restored `process` fit its module, which must be loaded.
    pub fn check_state(&self, process: &Process) -> Result<(), HostError> {
        let Some(guest) = process.guest.as_ref().filter(|guest| !guest.is_retired) else {
            return Ok(());
        };
        guest.check_against_module(&*self.get_module(guest.spawn.module)?)
    }

    /// Returns the linear memory of `process`. Its module must be loaded.
    pub fn export_memory(&self, process: &Process) -> Result<Vec<u8>, HostError> {
        let reader = MemoryReader::new(self, process)?;
        let mut bytes = Vec::with_capacity(process.memory_bytes());
        for index in 0..process.memory_bytes() / CHUNK_BYTES {
            bytes.extend_from_slice(reader.get_chunk(index));
        }
        Ok(bytes)
    }

    /// Compares two states. Their modules must be loaded.
    pub fn diff_states(&self, left: &Process, right: &Process) -> Result<StateDiff, HostError> {
        let mut diff = StateDiff::default();
        for ((name, left), (_, right)) in format_fields(left).into_iter().zip(format_fields(right))
        {
            if left != right {
                diff.fields.push(FieldDifference { name, left, right });
            }
        }
        let readers = [MemoryReader::new(self, left)?, MemoryReader::new(self, right)?];
        for index in 0..left.memory_bytes().max(right.memory_bytes()) / CHUNK_BYTES {
            let [left, right] = readers.each_ref().map(|reader| reader.get_chunk(index));
            if left != right {
                for offset in (0..CHUNK_BYTES).filter(|offset| left[*offset] != right[*offset]) {
                    diff.record_byte(index * CHUNK_BYTES + offset, left[offset], right[offset]);
                }
            }
        }
        Ok(diff)
    }
}

fn format_fields(process: &Process) -> [(&'static str, String); 18] {
    let (record, guest) = (&process.record, process.guest.as_ref());
    let timers = process.timer_queue().map(|queue| {
        let page_hashes: Vec<_> = queue.pages().iter().map(|page| page.get_hash()).collect();
        (queue.timer_count(), queue.last_sequence(), hash_object(&encode(&page_hashes)))
    });
    let fields: [(_, &dyn std::fmt::Debug); 18] = [
        ("process", &record.process),
        ("shard_count", &record.shard_count),
        ("slot", &record.slot),
        ("log_hash", &record.log_hash),
        ("timestamp", &record.timestamp),
        ("checkpoint_slot", &record.checkpoint_slot),
        ("fuel_since_checkpoint", &record.fuel_since_checkpoint),
        ("spawn", &process.spawn()),
        ("page_count", &guest.map_or(0, |guest| guest.page_count)),
        ("globals", &guest.map_or(&[][..], |guest| &guest.globals)),
        ("timer", &process.timer()),
        ("channels", &process.channels.0),
        ("started_timers", &timers),
        ("past_slot_count", &guest.map_or(0, |guest| guest.timers.past_slot_count)),
        ("early_pages", &Vec::from_iter(process.early_pages().iter().map(|page| page.get_hash()))),
        ("has_failed_spawn", &process.has_failed_spawn),
        ("upgrades", &process.upgrades()),
        ("is_retired", &process.is_retired()),
    ];
    fields.map(|(name, value)| (name, format!("{value:?}")))
}
