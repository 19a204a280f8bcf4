//! Reads the registry from a storage node's own control lane.

use std::sync::Arc;

use veract_log_store::Store;
use veract_protocol::{LaneId, NodeId, Registry, Result};

use crate::LaneStateMachine;

/// Returns the registry that the committed blocks in `store` produce, up to the first damaged one.
/// `registry` supplies the genesis. Blocking.
pub fn read_stored_registry(store: &Store, registry: &Registry) -> Result<Arc<Registry>> {
    // The node id only selects when snapshots are due.
    let log = store.open_lane(LaneId::CONTROL);
    let mut state_machine = LaneStateMachine::open(log, registry, LaneId::CONTROL, NodeId(0))?;
    if let Err(error) = state_machine.replay_log() {
        tracing::warn!(%error, "the stored registry may be incomplete");
    }
    Ok(state_machine.registry_log.registry().clone())
}
