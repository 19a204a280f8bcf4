//! Process id derivation, which lets a process check what code a peer runs.

use sha2::{Digest, Sha256};

use crate::{ModuleHash, ProcessId, PublicKey};

const PROCESS_ID_DOMAIN: u8 = 3;
const CREATOR_KEY_TAG: u8 = 0;
const VM_VERSION: u8 = 1;

/// Everything that the id of a client-spawned, immutable process commits to.
#[derive(Debug, Clone, Copy)]
pub struct SpawnParameters<'a> {
    pub shard: u16,
    /// The key that signed the spawn.
    pub creator: PublicKey,
    pub nonce: u64,
    pub module: ModuleHash,
    pub memory_limit_pages: u32,
    pub fuel_limit: u64,
    pub init_payload: &'a [u8],
}

impl SpawnParameters<'_> {
    /// Returns the id of the process. A sender with this id was spawned with exactly these parameters.
    pub fn derive_process_id(&self) -> ProcessId {
        let hash = Sha256::new_with_prefix([PROCESS_ID_DOMAIN, CREATOR_KEY_TAG])
            .chain_update(self.creator.0)
            .chain_update(self.nonce.to_le_bytes())
            .chain_update(self.module.0)
            .chain_update([VM_VERSION])
            .chain_update(self.memory_limit_pages.to_le_bytes())
            .chain_update(self.fuel_limit.to_le_bytes())
            // The owner, which for a client's spawn is the creator.
            .chain_update(self.creator.0)
            .chain_update((self.init_payload.len() as u32).to_le_bytes())
            .chain_update(self.init_payload)
            .finalize();
        let mut id = [0; 24];
        id[..2].copy_from_slice(&self.shard.to_be_bytes());
        id[2..].copy_from_slice(&hash[..22]);
        ProcessId(id)
    }
}
