//! Identifiers. Their text form is hexadecimal, as on the command line.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Result, bail, ensure};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
        pub struct $name(pub [u8; $length]);

        impl From<[u8; $length]> for $name {
            fn from(bytes: [u8; $length]) -> Self {
                Self(bytes)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self> {
                let mut bytes = [0; $length];
                decode_hex(text, &mut bytes, stringify!($name))?;
                Ok(Self(bytes))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

define_id!(
    /// The address of a process: a big-endian shard number followed by 22 hash bytes.
    ProcessId,
    24
);
define_id!(
    /// A client's Ed25519 public key.
    PublicKey,
    32
);
define_id!(
    /// The content hash of an uploaded module.
    ModuleHash,
    32
);

define_id!(
    /// A timer of [`crate::Context::start_timer`].
    TimerId,
    16
);

impl ProcessId {
    /// The shard that the process belongs to.
    pub fn shard(&self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }

    /// Whether the id proves that the process's code never changes. The id of a process that was
    /// spawned with a controller never does, and neither does one immutable id in 65,536.
    pub fn is_immutable(&self) -> bool {
        self.0[2..4] != [0xc0, 0xde]
    }
}

/// The origin of an entry. The network authenticates it before the entry gets a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub enum Sender {
    /// A timer or a query.
    None,
    /// The client that signed the message.
    Key(PublicKey),
    /// The process whose outbox held the message.
    Process(ProcessId),
}

impl Sender {
    /// Returns the signing key, or an error if no client sent the entry.
    pub fn require_key(self) -> Result<PublicKey> {
        match self {
            Self::Key(key) => Ok(key),
            other => bail!("sender must be a client key, found {other:?}"),
        }
    }

    /// Returns the sending process, or an error if no process sent the entry.
    pub fn require_process(self) -> Result<ProcessId> {
        match self {
            Self::Process(process) => Ok(process),
            other => bail!("sender must be a process, found {other:?}"),
        }
    }
}

fn decode_hex(text: &str, output: &mut [u8], type_name: &str) -> Result {
    let digit_count = 2 * output.len();
    ensure!(
        text.len() == digit_count,
        "a {type_name} has {digit_count} hexadecimal digits, found {}",
        text.len()
    );
    for (index, character) in text.chars().enumerate() {
        let Some(digit) = character.to_digit(16) else {
            bail!("invalid hexadecimal digit at index {index} of a {type_name}");
        };
        output[index / 2] = output[index / 2] << 4 | digit as u8;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_id_round_trips_through_hex() {
        let id = ProcessId(std::array::from_fn(|index| (index * 11 + 1) as u8));
        assert_eq!(id.to_string().parse(), Ok(id));
        assert_eq!(id.shard(), 0x010c);
    }

    #[test]
    fn malformed_hex_is_refused() {
        for text in ["", "00", &"g".repeat(48), &"é".repeat(24), &"+1".repeat(24)] {
            assert!(text.parse::<ProcessId>().is_err(), "accepted {text:?}");
        }
    }
}
