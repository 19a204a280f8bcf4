//! The owner and module by which a feed selects a slot.

use veract_packets::ProcessFilter;
use veract_protocol::{Hash, HashedEntry, PublicKey, Status};
use veract_vm::Process;

/// Whose slot it is, and which code ran it.
#[derive(Clone, Copy)]
pub struct SlotCode {
    pub owner: PublicKey,
    pub module: Hash,
    pub previous_module: Option<Hash>,
}

impl SlotCode {
    pub fn from_spawn(spawn: &veract_protocol::Spawn) -> Self {
        Self { owner: spawn.owner, module: spawn.module, previous_module: None }
    }

    /// Returns `None` for any other slot before a successful spawn. `state` is at the slot or later, and lists its upgrades since.
    pub fn find(entry: &HashedEntry, status: Status, state: &Process) -> Option<Self> {
        if let Some(spawn) = entry.message.spawn().filter(|_| status != Status::AlreadySpawned) {
            return Some(Self::from_spawn(spawn));
        }
        let spawn = state.spawn().filter(|_| !status.is_not_spawned())?;
        let (module, previous_module) =
            match state.upgrades().iter().find(|upgrade| upgrade.slot >= entry.slot) {
                None => (spawn.module, None),
                Some(later) if later.slot > entry.slot => (later.previous_module, None),
                Some(upgrade) => (upgrade.module, Some(upgrade.previous_module)),
            };
        Some(Self { owner: spawn.owner, module, previous_module })
    }

    pub fn is_match(&self, filter: ProcessFilter) -> bool {
        filter.owner.is_none_or(|owner| owner == self.owner)
            && (filter.module)
                .is_none_or(|module| module == self.module || Some(module) == self.previous_module)
    }
}
