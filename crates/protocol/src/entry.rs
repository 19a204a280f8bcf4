//! Log entries and the per-process hash chain.

use std::{io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Body, ChannelPosition, Domain, Hash, Message, MessageId, NetworkId, ProcessId, Slot, Timestamp,
    hash_value,
};

/// Returns the log hash of `process` at slot 0.
pub fn compute_initial_log_hash(network_id: NetworkId, process: ProcessId) -> Hash {
    hash_value(Domain::LogStart, &(network_id, process))
}

/// What an entry's result depends on besides its message and time. A replay reads it from the log.
///
/// The low byte holds the flags. With [`EntryFlags::VERSION_6`], a byte of marks and the shard count
/// follow. Decoding refuses an unknown mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EntryFlags(u32);

impl EntryFlags {
    /// A guest's spawn or upgrade whose module the proposal's registry version lacks. It fails on
    /// every replay, even after the module is uploaded.
    pub const MODULE_MISSING: Self = Self(1);
    /// The process was paused. The slot fires no timer, and defers a message instead of handling it.
    pub const PAUSED: Self = Self(2);
    /// An upgrade's limits grow with the state.
    pub const SCALED_LIMITS: Self = Self(4);
    /// A process's upgrade fails if the two modules' interfaces are incompatible.
    pub const CHECKED_INTERFACE: Self = Self(8);
    /// Messages and timers run in the order of their arrival and wake times.
    pub const ARRIVAL_ORDER: Self = Self(16);
    /// With `ARRIVAL_ORDER`, the slot follows version 5 of the VM's rules.
    pub const VERSION_5: Self = Self(32);
    /// The slot follows the VM's current rules. Every entry has it, except in older logs.
    pub const VERSION_6: Self = Self(64);
    /// The entry holds a delivery whose sequence number another message has taken. Execution ignores it.
    pub const CORRECTION: Self = Self(1 << 8);
    /// A guest's spawn that names no shard goes to any of the entry's shards, instead of the guest's own.
    pub const SPREAD_SPAWNS: Self = Self(1 << 9);
    /// An upgrade fails if the JavaScript export of release `e4fe83b4` could omit state. Every upgrade
    /// has it, except in older logs.
    pub const CHECKED_EXPORT: Self = Self(1 << 10);

    /// The four flags from `SCALED_LIMITS` to `VERSION_5`. `VERSION_6` implies them, and excludes their bits.
    const LEGACY_BITS: u32 = 0b11_1100;
    /// The bits of the flags and marks that may accompany a shard count.
    const CURRENT_BITS: u32 = Self::MODULE_MISSING.0
        | Self::PAUSED.0
        | Self::VERSION_6.0
        | Self::CORRECTION.0
        | Self::SPREAD_SPAWNS.0
        | Self::CHECKED_EXPORT.0;

    /// Returns the flags of a new entry in a network with `shard_count` shards.
    pub fn new(shard_count: u16, is_module_missing: bool, is_paused: bool) -> Self {
        Self(Self::VERSION_6.0 | u32::from(shard_count) << u16::BITS)
            .with_flag(Self::MODULE_MISSING, is_module_missing)
            .with_flag(Self::PAUSED, is_paused)
    }

    /// Returns these flags of version 6, with `flag` if `is_set`.
    pub fn with_flag(self, flag: Self, is_set: bool) -> Self {
        assert!(self.contains(Self::VERSION_6), "an entry before version 6 gets no further flags");
        Self(self.0 | (flag.0 * u32::from(is_set)))
    }

    /// Returns these flags of version 6, with the mark of a correction if `is_correction`.
    pub fn with_correction(self, is_correction: bool) -> Self {
        self.with_flag(Self::CORRECTION, is_correction)
    }

    /// Returns these flags of version 6, with the marks that a new entry of `message` must have.
    pub fn with_message_marks(self, message: &Message) -> Self {
        self.with_flag(Self::CHECKED_EXPORT, message.body().is_some_and(Body::is_upgrade))
    }

    pub fn is_correction(self) -> bool {
        self.contains(Self::CORRECTION)
    }

    /// Whether these flags have or imply `flag`.
    pub fn contains(self, flag: Self) -> bool {
        let implied_bits = if self.0 & Self::VERSION_6.0 == 0 { 0 } else { Self::LEGACY_BITS };
        (self.0 | implied_bits) & flag.0 != 0
    }

    pub fn is_module_missing(self) -> bool {
        self.contains(Self::MODULE_MISSING)
    }

    /// The version of the VM's rules, from 3 to 6. Those of version 3 also serve the earlier ones.
    pub fn version(self) -> u8 {
        let flags = [Self::ARRIVAL_ORDER, Self::VERSION_5, Self::VERSION_6];
        3 + flags.into_iter().take_while(|flag| self.contains(*flag)).count() as u8
    }

    /// The number of shards over which the slot spreads its spawns, if it does.
    pub fn spread_shard_count(self) -> Option<u16> {
        self.shard_count().filter(|count| *count > 0 && self.contains(Self::SPREAD_SPAWNS))
    }

    /// The network's shard count when the entry was signed; `None` before version 6.
    pub fn shard_count(self) -> Option<u16> {
        self.contains(Self::VERSION_6).then_some((self.0 >> u16::BITS) as u16)
    }
}

impl BorshSerialize for EntryFlags {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.contains(Self::VERSION_6) {
            true => self.0.serialize(writer),
            false => (self.0 as u8).serialize(writer),
        }
    }
}

impl BorshDeserialize for EntryFlags {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = u8::deserialize_reader(reader)?;
        if u32::from(first_byte) < Self::VERSION_6.0 {
            return Ok(Self(first_byte.into()));
        }
        let (marks, shard_count) = <(u8, u16)>::deserialize_reader(reader)?;
        let bits = u32::from(u16::from_le_bytes([first_byte, marks]));
        if bits & !Self::CURRENT_BITS != 0 {
            let text = format!("an entry has the unknown flags {first_byte} or marks {marks}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, text));
        }
        Ok(Self(bits | u32::from(shard_count) << u16::BITS))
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

    /// Returns the position that this entry fills; `None` for a client message.
    pub fn get_filled_position(&self) -> Option<ChannelPosition> {
        self.message.get_filled_position(self.message_id, self.flags.is_correction())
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
