//! Log entries and the per-process hash chain.

use std::{io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Body, Domain, Hash, Message, MessageId, NetworkId, ProcessId, Slot, Timestamp, hash_value,
};

/// Returns the log hash of `process` at slot 0.
pub fn compute_initial_log_hash(network_id: NetworkId, process: ProcessId) -> Hash {
    hash_value(Domain::LogStart, &(network_id, process))
}

/// What an entry's result depends on besides its message and time. A replay reads it from the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct EntryFlags(u8);

impl EntryFlags {
    /// A guest's spawn or upgrade whose module the proposal's registry version lacks. It fails on
    /// every replay, even after the module is uploaded.
    pub const MODULE_MISSING: Self = Self(1);
    /// The process was paused. The slot fires no timer, and defers a message instead of handling it.
    pub const PAUSED: Self = Self(2);
    /// An upgrade whose limits grow with the state. Every upgrade has it, except in older logs.
    pub const SCALED_LIMITS: Self = Self(4);
    /// A delivered upgrade, which fails if a process has sent it and the two modules' interfaces are
    /// incompatible. Every delivered upgrade has it, except in older logs.
    pub const CHECKED_INTERFACE: Self = Self(8);
    /// Messages and timers run in the order of their arrival and wake times. Every entry has it, except in older logs.
    pub const ARRIVAL_ORDER: Self = Self(16);
    /// The slot follows version 5 of the VM's rules. Every entry has it, except in older logs.
    pub const VERSION_5: Self = Self(32);

    pub fn new(message: &Message, is_module_missing: bool, is_paused: bool) -> Self {
        let select = |flag: Self, is_set| flag.0 * u8::from(is_set);
        let is_upgrade = message.body().is_some_and(Body::is_upgrade);
        Self(
            Self::ARRIVAL_ORDER.0
                | Self::VERSION_5.0
                | select(Self::MODULE_MISSING, is_module_missing)
                | select(Self::PAUSED, is_paused)
                | select(Self::SCALED_LIMITS, is_upgrade)
                | select(Self::CHECKED_INTERFACE, is_upgrade && message.source().is_some()),
        )
    }

    pub fn contains(self, flag: Self) -> bool {
        self.0 & flag.0 != 0
    }

    pub fn is_module_missing(self) -> bool {
        self.contains(Self::MODULE_MISSING)
    }
}

impl BorshDeserialize for EntryFlags {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            bits @ 0..64 => Ok(Self(bits)),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "an entry has an unknown flag")),
        }
    }
}

/// A message bound to a slot of its target.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The log hash at `slot - 1`.
    pub previous: Hash,
    pub slot: Slot,
    pub timestamp: Timestamp,
    pub flags: EntryFlags,
    pub message: Message,
}

impl Entry {
    pub fn process(&self) -> ProcessId {
        self.message.target()
    }
}

/// An entry with its hashes. It is encoded as the entry alone; decoding recomputes the hashes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HashedEntry {
    entry: Entry,
    message_id: MessageId,
    log_hash: Hash,
}

impl HashedEntry {
    pub fn new(entry: Entry) -> Self {
        let message_id = entry.message.compute_id();
        Self::with_message_id(entry, message_id)
    }

    /// Like [`HashedEntry::new`], for a caller that has computed `message_id` itself.
    pub fn with_message_id(entry: Entry, message_id: MessageId) -> Self {
        let link = (&entry.previous, entry.slot, entry.timestamp, entry.flags, message_id);
        let log_hash = hash_value(Domain::LogLink, &link);
        Self { log_hash, message_id, entry }
    }

    pub fn message_id(&self) -> MessageId {
        self.message_id
    }

    /// The log hash at this slot. It is also the entry's leaf in its proposal.
    pub fn log_hash(&self) -> Hash {
        self.log_hash
    }

    pub fn into_entry(self) -> Entry {
        self.entry
    }
}

impl Deref for HashedEntry {
    type Target = Entry;

    fn deref(&self) -> &Entry {
        &self.entry
    }
}

impl BorshSerialize for HashedEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entry.serialize(writer)
    }
}

impl BorshDeserialize for HashedEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Entry::deserialize_reader(reader).map(Self::new)
    }
}
