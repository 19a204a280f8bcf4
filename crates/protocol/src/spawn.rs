//! The parameters of a process, and the id that commits to them.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    Domain, Error, Hash, ProcessId, PublicKey, Result, ShardId, Slot, hash_value,
    limits::MAX_MEMORY_PAGES,
};

/// Bytes 2 and 3 of the id of a process that is spawned with a controller.
const CONTROLLER_MARKER: [u8; 2] = [0xc0, 0xde];

/// Resource limits of a process, fixed at spawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessLimits {
    /// In WebAssembly pages of 64 KiB.
    pub memory_pages: u32,
    pub fuel_per_message: u64,
}

impl Default for ProcessLimits {
    fn default() -> Self {
        Self { memory_pages: MAX_MEMORY_PAGES, fuel_per_message: 2_000_000_000 }
    }
}

/// Who spawns a process, with the values that make the spawn unique.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum Creator {
    Key { key: PublicKey, nonce: u64 },
    Process { process: ProcessId, slot: Slot, outbox_index: u16 },
}

/// The only sender that may upgrade or retire a process, or replace its controller.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(untagged)]
pub enum Controller {
    Key(PublicKey),
    Process(ProcessId),
}

impl fmt::Display for Controller {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Key(key) => key.fmt(formatter),
            Self::Process(process) => process.fmt(formatter),
        }
    }
}

impl FromStr for Controller {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.parse().map(Self::Key).or_else(|_| text.parse().map(Self::Process)).map_err(|_| {
            Error::Malformed(
                "a controller is a public key (64 hexadecimal digits) or a process id (48)".into(),
            )
        })
    }
}

/// A successful replacement of a process's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Upgrade {
    pub slot: Slot,
    pub previous_module: Hash,
    pub module: Hash,
}

/// The parameters of a new process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spawn {
    pub module: Hash,
    pub limits: ProcessLimits,
    /// The client key that spawned this process or its first ancestor. Fairness is per owner.
    pub owner: PublicKey,
    /// Without one, the code never changes and the encoding is that of version 1.
    pub controller: Option<Controller>,
}

impl Spawn {
    /// Returns the parameters of an immutable process with the default limits.
    pub fn new(module: Hash, owner: PublicKey) -> Self {
        Self { module, limits: ProcessLimits::default(), owner, controller: None }
    }

    pub fn derive_process_id(&self, shard: ShardId, creator: Creator, payload: &[u8]) -> ProcessId {
        let mut hash = hash_value(Domain::ProcessId, &(creator, self, payload));
        if self.controller.is_some() {
            hash.0[..2].copy_from_slice(&CONTROLLER_MARKER);
        }
        ProcessId::new(shard, hash)
    }
}

impl ProcessId {
    /// Whether the id proves that the code never changes. One immutable id in 65,536 does not.
    pub fn is_immutable(&self) -> bool {
        self.0[2..4] != CONTROLLER_MARKER
    }
}

impl BorshSerialize for Spawn {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let version: u8 = if self.controller.is_some() { 2 } else { 1 };
        BorshSerialize::serialize(&(&self.module, version, &self.limits, &self.owner), writer)?;
        self.controller.iter().try_for_each(|value| BorshSerialize::serialize(value, writer))
    }
}

impl BorshDeserialize for Spawn {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (module, version, limits, owner) = BorshDeserialize::deserialize_reader(reader)?;
        let controller = match version {
            1_u8 => None,
            2 => Some(Controller::deserialize_reader(reader)?),
            _ => {
                let cause = format!("unknown vm_version {version}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
            }
        };
        Ok(Self { module, limits, owner, controller })
    }
}
