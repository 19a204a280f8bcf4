//! What a report says about the code of a replayed process.

use serde::Serialize;
use veract_protocol::{Controller, Upgrade};
use veract_vm::Process;

/// It is empty for a process that was spawned without a controller.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CodeHistory {
    /// Who can change the code after the replayed slot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub controller: Option<Controller>,
    /// They are part of the state, so they include those before a trusted checkpoint.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub upgrades: Vec<Upgrade>,
    #[serde(rename = "retired", skip_serializing_if = "std::ops::Not::not")]
    pub is_retired: bool,
}

impl From<&Process> for CodeHistory {
    fn from(state: &Process) -> Self {
        Self {
            controller: state.controller(),
            upgrades: state.upgrades().to_vec(),
            is_retired: state.is_retired(),
        }
    }
}
