//! Spawns whose process id is known before they are signed.

use veract_example_messages::{FUEL_LIMIT, MEMORY_LIMIT_PAGES};
use veract_protocol::{
    Body, ClientMessage, Creator, NetworkId, ProcessId, ProcessLimits, PublicKey, SecretKey,
    ShardId, Spawn, Timestamp,
};

use crate::ExampleModule;

/// An unsigned spawn message. Guests derive `process` from the other fields, so none may change.
#[derive(Clone, Debug)]
pub struct PlannedSpawn {
    pub process: ProcessId,
    pub nonce: u64,
    pub body: Body,
}

impl PlannedSpawn {
    /// Plans a spawn of `module` by `creator`, with the limits that market and chain processes require.
    pub fn new(
        module: &ExampleModule,
        creator: PublicKey,
        shard: ShardId,
        nonce: u64,
        payload: Vec<u8>,
    ) -> Self {
        let limits =
            ProcessLimits { memory_pages: MEMORY_LIMIT_PAGES, fuel_per_message: FUEL_LIMIT };
        let spawn = Spawn { limits, ..Spawn::new(module.hash(), creator) };
        Self::with_parameters(spawn, shard, nonce, payload)
    }

    /// Plans `spawn`, whose owner is the creator.
    pub fn with_parameters(spawn: Spawn, shard: ShardId, nonce: u64, payload: Vec<u8>) -> Self {
        let process =
            spawn.derive_process_id(shard, Creator::Key { key: spawn.owner, nonce }, &payload);
        Self { process, nonce, body: Body::from_spawn(spawn, payload) }
    }

    /// Signs the spawn with the key of its creator.
    pub fn sign(
        &self,
        network_id: NetworkId,
        creator: &SecretKey,
        expires_at: Timestamp,
    ) -> ClientMessage {
        ClientMessage::sign(
            network_id,
            creator,
            self.process,
            self.nonce,
            expires_at,
            self.body.clone(),
        )
    }
}
