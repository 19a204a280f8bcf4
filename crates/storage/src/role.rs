//! The state that a storage node's lanes share.

use std::sync::Arc;

use veract_machine::Role;
use veract_protocol::{Identity, LaneId, Registry, Result};
use veract_store::Store;

use crate::StorageMachine;

pub struct StorageRole {
    identity: Identity,
    store: Arc<Store>,
    is_speculative: bool,
}

impl StorageRole {
    pub fn new(identity: Identity, store: Arc<Store>) -> Self {
        Self { identity, store, is_speculative: true }
    }

    /// Sets whether this node, as a lane's leader, sends blocks to compute units before they are
    /// certified. That is the default (journal/speculation.md).
    pub fn with_speculation(self, is_speculative: bool) -> Self {
        Self { is_speculative, ..self }
    }
}

impl Role for StorageRole {
    type Machine = StorageMachine;

    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId> {
        let lanes = [LaneId::CONTROL].into_iter().chain(registry.parameters().lanes());
        let lanes =
            lanes.filter(|lane| registry.get_replicas(*lane).contains(&self.identity.node_id));
        let mut machine_lanes =
            Vec::from_iter(lanes.map(|lane| self.get_machine_lane(registry, lane)));
        machine_lanes.dedup();
        machine_lanes
    }

    fn get_machine_lane(&self, registry: &Registry, lane: LaneId) -> LaneId {
        registry.parameters().get_committing_lane(lane)
    }

    fn create_machine(
        &self,
        lane: LaneId,
        registry: &Registry,
        seed: u64,
    ) -> Result<StorageMachine> {
        StorageMachine::new(
            self.identity.clone(),
            self.store.clone(),
            registry,
            lane,
            seed,
            self.is_speculative,
        )
    }
}
