//! Identifiers and counters.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, encoding::define_byte_array};

/// Position in a process's log, from 1. Slot 0 is the empty state.
pub type Slot = u64;
/// Position of a block in its lane, from 1. It equals the Raft log index.
pub type Height = u64;
/// Microseconds since the Unix epoch.
pub type Timestamp = u64;
/// Number of registry records applied since genesis.
pub type RegistryVersion = u64;

/// One millisecond in the unit of [`Timestamp`].
pub const MILLISECOND: u64 = 1_000;
/// One second in the unit of [`Timestamp`].
pub const SECOND: u64 = 1_000_000;

macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}
pub(crate) use define_integer;

define_integer!(
    /// Index of a node in the registry. It is never reused.
    NodeId(u16)
);
define_integer!(
    /// A group of processes that share a scheduler and a committee.
    ShardId(u16)
);
define_integer!(
    /// One replicated log of the storage tier.
    LaneId(u16)
);

impl LaneId {
    /// The lane that holds the registry, modules and fraud proofs.
    pub const CONTROL: Self = Self(u16::MAX);
    /// The lane whose blocks are cuts.
    pub const CUTS: Self = Self(u16::MAX - 1);
    /// The machines of a storage node that serve requests for all lanes. No packet names them.
    pub const NODE_REQUESTS: Self = Self(u16::MAX - 2);
    pub const CLIENT_REQUESTS: Self = Self(u16::MAX - 3);
    /// The machine of a storage node that keeps and serves its fragments of the archive.
    pub const ARCHIVE: Self = Self(u16::MAX - 4);

    pub fn is_request_machine(self) -> bool {
        matches!(self, Self::NODE_REQUESTS | Self::CLIENT_REQUESTS | Self::ARCHIVE)
    }
}

define_byte_array!(
    /// Hash of the genesis file. Every signature covers it.
    NetworkId, 32, "a network id"
);
define_byte_array!(
    /// A big-endian shard number, then 22 bytes of the hash of the spawn parameters.
    ProcessId, 24, "a process id"
);
define_byte_array!(
    /// Hash of a message's content, without any signature.
    MessageId, 32, "a message id"
);
define_byte_array!(
    /// Shard and id prefix of a cascade's first message. It routes results and proves nothing.
    CascadeId, 16, "a cascade id"
);

fn prefix_with_shard<const LENGTH: usize>(shard: ShardId, hash: &[u8; 32]) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes[..2].copy_from_slice(&shard.0.to_be_bytes());
    bytes[2..].copy_from_slice(&hash[..LENGTH - 2]);
    bytes
}

impl ProcessId {
    pub fn new(shard: ShardId, spawn_hash: Hash) -> Self {
        Self(prefix_with_shard(shard, &spawn_hash.0))
    }

    pub fn shard(&self) -> ShardId {
        ShardId(u16::from_be_bytes([self.0[0], self.0[1]]))
    }
}

impl CascadeId {
    /// Returns the id of the cascade that starts with `message_id`, sent to `target`.
    pub fn new(target: ProcessId, message_id: MessageId) -> Self {
        Self::from_shard(target.shard(), message_id)
    }

    /// Like [`CascadeId::new`], for any target in `shard`.
    pub fn from_shard(shard: ShardId, message_id: MessageId) -> Self {
        Self(prefix_with_shard(shard, &message_id.0))
    }

    /// The shard whose scheduler relays this cascade's results.
    pub fn shard(&self) -> ShardId {
        ShardId(u16::from_be_bytes([self.0[0], self.0[1]]))
    }
}

impl From<MessageId> for Hash {
    fn from(message_id: MessageId) -> Self {
        Self(message_id.0)
    }
}
