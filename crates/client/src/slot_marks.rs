//! Which slots hold refuted messages.

use std::collections::BTreeMap;

use veract_protocol::{ProcessId, Slot};

/// The verdicts on the messages of some slots, under the convictions that were known when they were read.
#[derive(Clone, Debug, Default)]
pub struct SlotMarks {
    /// A true message has no item.
    pub(crate) verdicts: BTreeMap<(ProcessId, Slot), Option<bool>>,
    /// Why a search has left its slots without a verdict.
    pub failures: Vec<String>,
}

impl SlotMarks {
    /// Returns `None` if the message has no verdict, which [`crate::Requester::find_refuted_messages`] gives
    /// at the level `Full`.
    pub fn is_refuted(&self, process: ProcessId, slot: Slot) -> Option<bool> {
        self.verdicts.get(&(process, slot)).copied().unwrap_or(Some(false))
    }
}
