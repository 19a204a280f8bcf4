//! Bounds the memory of the replays and slow messages in progress, which no eviction can free.
//!
//! A replay is small until it needs more than [`MAX_SMALL_REPLAY_BYTES`] or meets an entry above
//! [`MAX_SMALL_ENTRY_FUEL`]. It then waits for a permit, which it keeps until it ends. So does a
//! message, query or dry run that may add that much memory.

use std::sync::Arc;

use async_lock::{Semaphore, SemaphoreGuardArc};
use veract_machine::TaskKind;

pub const MAX_SMALL_REPLAY_BYTES: usize = 16 << 20;
/// Enough to fill 32 MB.
pub const MAX_SMALL_ENTRY_FUEL: u64 = 4_000_000;
const MAX_LARGE_REPLAYS: usize = 2;
const EXECUTION_INDEX: usize = 0;

/// The permits of one lane. Each kind of work has its own, so that readers cannot delay a load.
pub struct ReplayGate([Arc<Semaphore>; 4]);

impl Default for ReplayGate {
    fn default() -> Self {
        let semaphores = std::array::from_fn(|_| Arc::new(Semaphore::new(MAX_LARGE_REPLAYS)));
        // A cheap message may need a permit too, so one owner's slow ones must not hold all.
        semaphores[EXECUTION_INDEX].add_permits(1);
        Self(semaphores)
    }
}

/// Admits to the [`ReplayGate`] only as many replays of one owner as can run, so that another owner's
/// waits for one of them and not for all.
#[derive(Clone)]
pub struct OwnerGate(Arc<Semaphore>);

impl Default for OwnerGate {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_LARGE_REPLAYS)))
    }
}

/// One replay's permit, once it has needed it.
pub struct ReplayPermit {
    owner_gate: Option<OwnerGate>,
    /// The lane's guard and the owner's. They are released in this order, so that the owner's next
    /// replay finds those of other owners ahead of it.
    guards: Option<(SemaphoreGuardArc, Option<SemaphoreGuardArc>)>,
}

impl ReplayPermit {
    pub fn new(owner_gate: Option<OwnerGate>) -> Self {
        Self { owner_gate, guards: None }
    }

    pub fn is_acquired(&self) -> bool {
        self.guards.is_some()
    }

    /// Returns the memory in bytes that a guest may add.
    pub fn get_growth_limit(&self) -> usize {
        if self.is_acquired() { usize::MAX } else { MAX_SMALL_REPLAY_BYTES }
    }

    pub async fn acquire(&mut self, ReplayGate(semaphores): &ReplayGate, kind: TaskKind) {
        let index = match kind {
            TaskKind::Execution(_) => EXECUTION_INDEX,
            TaskKind::Read => 1,
            TaskKind::ExpensiveRead => 2,
            _ => 3,
        };
        if !self.is_acquired() {
            let owner_guard = match &self.owner_gate {
                Some(OwnerGate(semaphore)) => Some(semaphore.acquire_arc().await),
                None => None,
            };
            self.guards = Some((semaphores[index].acquire_arc().await, owner_guard));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn messages_of_one_owner_leave_a_permit_for_another() {
        let (gate, busy_owner) = (ReplayGate::default(), OwnerGate::default());
        let try_acquire = |owner: &OwnerGate| {
            let mut permit = ReplayPermit::new(Some(owner.clone()));
            permit.acquire(&gate, TaskKind::Execution(0)).now_or_never().map(|()| permit)
        };
        let permits = [(); 3].map(|()| try_acquire(&busy_owner));
        assert_eq!(permits.iter().flatten().count(), MAX_LARGE_REPLAYS);
        assert!(try_acquire(&OwnerGate::default()).is_some());
    }
}
