//! Bounds the memory of the replays and slow messages in progress, which no eviction can free.
//!
//! A replay is small until it needs more than [`MAX_SMALL_REPLAY_BYTES`] or meets an entry above
//! [`MAX_SMALL_ENTRY_FUEL`]. It then waits for a permit, which it keeps until it ends. So does a
//! message, query or dry run that may add that much memory.

use std::sync::{Arc, atomic::AtomicUsize};

use async_lock::{Semaphore, SemaphoreGuardArc};
use veract_state_machine::TaskKind;

use crate::memory_pool::{MemoryPool, PoolShare};

pub const MAX_SMALL_REPLAY_BYTES: usize = 16 << 20;
/// Enough to fill 32 MB.
pub const MAX_SMALL_ENTRY_FUEL: u64 = 4_000_000;
const MAX_LARGE_REPLAYS: usize = 2;
const MESSAGE_INDEX: usize = 0;
const LOAD_INDEX: usize = 1;

/// The memory for the permits of all lanes of a unit.
#[derive(Default)]
pub struct UnitMemory {
    execution: MemoryPool,
    /// It does not grow with the lanes, because any client can read.
    reads: MemoryPool,
}

/// The permits of one lane. Each kind of work has its own, so that readers cannot delay a load.
pub struct ReplayGate {
    semaphores: [Arc<Semaphore>; 5],
    pub execution_memory: PoolShare,
    pub read_memory: MemoryPool,
    /// The size of the lane's states beyond their budget.
    pub excess_bytes: AtomicUsize,
    /// The `excess_bytes` that states in use can sustain.
    pub tolerated_bytes: AtomicUsize,
    /// The size of the states whose messages have or await a permit. They cannot be evicted.
    pub pinned_bytes: AtomicUsize,
}

/// The lane's guard and the owner's. They are released in this order, so that the owner's next
/// replay finds those of other owners ahead of it.
pub type GateGuards = (SemaphoreGuardArc, Option<SemaphoreGuardArc>);

fn create_semaphores<const N: usize>() -> [Arc<Semaphore>; N] {
    std::array::from_fn(|_| Arc::new(Semaphore::new(MAX_LARGE_REPLAYS)))
}

impl ReplayGate {
    pub fn new(memory: &UnitMemory) -> Self {
        let semaphores = create_semaphores();
        // A cheap message or load may need a permit too, so one owner's slow ones must not hold all.
        semaphores[MESSAGE_INDEX].add_permits(1);
        semaphores[LOAD_INDEX].add_permits(1);
        let (execution_memory, read_memory) = (memory.execution.add_share(), memory.reads.clone());
        let (excess_bytes, tolerated_bytes, pinned_bytes) = Default::default();
        Self {
            semaphores,
            execution_memory,
            read_memory,
            excess_bytes,
            tolerated_bytes,
            pinned_bytes,
        }
    }

    pub async fn acquire_guards(
        &self,
        kind: TaskKind,
        is_message: bool,
        owner_gate: Option<&OwnerGate>,
    ) -> GateGuards {
        let owner_index = if is_message { MESSAGE_INDEX } else { LOAD_INDEX };
        let index = match kind {
            TaskKind::Execution(_) => owner_index,
            TaskKind::Read => 2,
            TaskKind::ExpensiveRead => 3,
            _ => 4,
        };
        let owner_guard = match owner_gate {
            Some(OwnerGate(semaphores)) => Some(semaphores[owner_index].acquire_arc().await),
            None => None,
        };
        (self.semaphores[index].acquire_arc().await, owner_guard)
    }
}

/// Admits to the [`ReplayGate`] only as many replays of one owner as can run, so that another owner's
/// waits for one of them and not for all. Messages have a queue of their own: behind the loads, they
/// would keep every loaded state in memory.
#[derive(Clone)]
pub struct OwnerGate([Arc<Semaphore>; 2]);

impl Default for OwnerGate {
    fn default() -> Self {
        Self(create_semaphores())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn messages_of_one_owner_leave_a_permit_for_another() {
        let (gate, busy_owner) = (ReplayGate::new(&UnitMemory::default()), OwnerGate::default());
        let try_acquire = |owner: &OwnerGate| {
            gate.acquire_guards(TaskKind::Execution(0), true, Some(owner)).now_or_never()
        };
        let permits = [(); 3].map(|()| try_acquire(&busy_owner));
        assert_eq!(permits.iter().flatten().count(), MAX_LARGE_REPLAYS);
        assert!(try_acquire(&OwnerGate::default()).is_some());
    }
}
