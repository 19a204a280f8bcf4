//! What a follower keeps on disk. All of it can be recomputed, and no proof is built from it.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{MessageId, ProcessId, PublicKey, Slot, Timestamp, decode};

use crate::audit::audited_process::AuditedProcess;

pub(super) const POSITION_KEY: &[u8] = &[0];
const STATE_TAG: u8 = 1;
pub(super) const MESSAGE_TAG: u8 = 2;
pub(super) const TIMER_TAG: u8 = 3;
pub(super) const HOLDS_KEY: &[u8] = &[4];
pub(super) const LIMITS_KEY: &[u8] = &[5];
/// The deliveries whose source slots are in backlogs.
const DELIVERY_TAG: u8 = 6;
pub(super) const CHECKPOINT_TAG: u8 = 7;
pub(super) const GAPS_KEY: &[u8] = &[8];

/// A key, and its new value or `None` to remove it.
pub type StoreChange = (Vec<u8>, Option<Vec<u8>>);

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// The content is of no further use.
    #[error("the saved audit is damaged: {0}")]
    Damaged(String),
    /// A later call may succeed, as after a full disk.
    #[error("the saved audit is not accessible: {0}")]
    Unavailable(String),
}

/// An ordered key-value store that detects corruption.
pub trait AuditStore: Send + Sync {
    fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Calls `visit` with the rows from `first_key` on, in ascending order, until it returns false.
    fn scan_rows(
        &self,
        first_key: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError>;

    /// Applies `changes`, whose keys ascend, atomically. A power loss may undo the latest calls.
    fn write_changes(
        &self,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> Result<(), StoreError>;
}

pub(super) fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, StoreError> {
    decode(bytes).map_err(|error| StoreError::Damaged(error.to_string()))
}

/// A message that replay has sent or a timer that it has set, and that has no slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Undelivered {
    pub source: ProcessId,
    /// For a timer, the last slot of `source`.
    pub source_slot: Slot,
    /// The target and the id; `None` for a timer.
    pub message: Option<(ProcessId, MessageId)>,
    pub due_time: Timestamp,
    pub owner: Option<PublicKey>,
}

impl Undelivered {
    pub(super) fn from_timer(audited: &AuditedProcess) -> Option<Self> {
        let AuditedProcess { state, owner, .. } = audited;
        // A unit sends a timer only once it has executed the last slot.
        let due_time = state.timer()?.wake_time.max(state.timestamp());
        let (source, source_slot) = (state.id(), state.slot());
        Some(Self { source, source_slot, message: None, due_time, owner: *owner })
    }

    pub(super) fn target(&self) -> ProcessId {
        self.message.map_or(self.source, |(target, _)| target)
    }

    pub(super) fn build_key(&self) -> Vec<u8> {
        match self.message {
            Some((_, message_id)) => build_message_key(self.source, self.source_slot, message_id),
            None => build_timer_key(self.due_time, self.source),
        }
    }
}

pub(super) fn build_message_key(source: ProcessId, slot: Slot, message_id: MessageId) -> Vec<u8> {
    [&[MESSAGE_TAG][..], &source.0, &slot.to_be_bytes(), &message_id.0].concat()
}

pub(super) fn build_delivery_key(source: ProcessId, slot: Slot, message_id: MessageId) -> Vec<u8> {
    [&[DELIVERY_TAG][..], &source.0, &slot.to_be_bytes(), &message_id.0].concat()
}

pub(super) fn build_timer_key(due_time: Timestamp, process: ProcessId) -> Vec<u8> {
    [&[TIMER_TAG][..], &due_time.to_be_bytes(), &process.0].concat()
}

pub(super) fn build_state_key(process: ProcessId) -> Vec<u8> {
    [&[STATE_TAG][..], &process.0].concat()
}
