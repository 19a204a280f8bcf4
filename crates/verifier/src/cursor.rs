//! Positions in a log that also name the history before them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use veract_protocol::{Error, ExecutionResult, Hash, HashedEntry, ProcessId, Slot};

/// The last slot that a reader has consumed. Its log hash covers the network, the process and every
/// earlier entry. The text form is `SLOT-LOG_HASH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub slot: Slot,
    pub log_hash: Hash,
}

impl From<&HashedEntry> for Cursor {
    fn from(entry: &HashedEntry) -> Self {
        Self { slot: entry.slot, log_hash: entry.log_hash() }
    }
}

impl From<&ExecutionResult> for Cursor {
    fn from(result: &ExecutionResult) -> Self {
        Self { slot: result.slot, log_hash: result.log_hash }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.slot, self.log_hash)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse_fields = || {
            let (slot, log_hash) = text.split_once('-')?;
            let slot = slot.parse().ok().filter(|slot| (1..Slot::MAX).contains(slot))?;
            Some(Self { slot, log_hash: log_hash.parse().ok()? })
        };
        parse_fields().ok_or_else(|| {
            Error::Malformed(
                "a cursor must be SLOT-LOG_HASH: a slot from 1, and 64 hexadecimal digits".into(),
            )
        })
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// The certified log of `process` does not contain the history that `cursor` names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "history changed: cursor {cursor} is not in the log of process {process}, which {divergence}. \
     The network was restored from a backup, or the cursor belongs to another process or network. \
     Discard what was read, and start again from slot 1"
)]
pub struct HistoryChange {
    pub process: ProcessId,
    pub cursor: Cursor,
    pub divergence: LogDivergence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogDivergence {
    /// The last slot by the reports of a storage majority. It precedes the cursor's.
    #[error("ends at slot {0}")]
    LastSlot(Slot),
    /// The certified log hash at the cursor's slot.
    #[error("has log hash {0} at that slot")]
    LogHash(Hash),
}

impl LogDivergence {
    /// Converts the proven refusal of a cursor's slot.
    pub fn from_refusal(error: &Error) -> Option<Self> {
        match *error {
            Error::UnknownProcess(_) => Some(Self::LastSlot(0)),
            Error::SlotBeyondHead { last_slot, .. } => Some(Self::LastSlot(last_slot)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_round_trips_and_malformed_text_is_refused() {
        let (cursor, hash) = (Cursor { slot: 7, log_hash: Hash([0xab; 32]) }, "ab".repeat(32));
        assert_eq!(cursor.to_string(), format!("7-{hash}"));
        assert_eq!(cursor.to_string().parse(), Ok(cursor));
        for text in ["", "7", "7-ab", &format!("0-{hash}"), &format!("{}-{hash}", Slot::MAX)] {
            assert!(text.parse::<Cursor>().is_err(), "{text}");
        }
    }
}
