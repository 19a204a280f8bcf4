//! Reads the registry from a storage node's own control lane.

use std::sync::Arc;

use veract_protocol::{LaneId, NodeId, Registry, Result};
use veract_store::Store;

use crate::Ledger;

/// Returns the registry that the committed blocks in `store` produce, up to the first damaged one.
/// `registry` supplies the genesis. Blocking.
pub fn read_stored_registry(store: &Store, registry: &Registry) -> Result<Arc<Registry>> {
    // The node id only selects when snapshots are due.
    let log = store.open_lane(LaneId::CONTROL);
    let mut ledger = Ledger::open(log, registry, LaneId::CONTROL, NodeId(0))?;
    if let Err(error) = ledger.replay_log() {
        tracing::warn!(%error, "the stored registry may be incomplete");
    }
    Ok(ledger.registry_log.registry().clone())
}
