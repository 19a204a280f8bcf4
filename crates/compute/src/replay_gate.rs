//! Bounds the memory of the replays in progress, which no eviction can free.
//!
//! A replay is small until it needs more than [`MAX_SMALL_REPLAY_BYTES`] or meets an entry above
//! [`MAX_SMALL_ENTRY_FUEL`]. It then waits for a permit, which it keeps until it ends.

use std::sync::Arc;

use async_lock::{Semaphore, SemaphoreGuardArc};
use veract_machine::TaskKind;

pub const MAX_SMALL_REPLAY_BYTES: usize = 16 << 20;
/// Enough to fill 32 MB.
pub const MAX_SMALL_ENTRY_FUEL: u64 = 4_000_000;
const MAX_LARGE_REPLAYS: usize = 2;

/// The permits of one lane. Each kind of work has its own, so that readers cannot delay a load.
pub struct ReplayGate([Arc<Semaphore>; 4]);

impl Default for ReplayGate {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Arc::new(Semaphore::new(MAX_LARGE_REPLAYS))))
    }
}

/// One replay's permit, once it has needed it.
#[derive(Default)]
pub struct ReplayPermit(Option<SemaphoreGuardArc>);

impl ReplayPermit {
    pub fn is_acquired(&self) -> bool {
        self.0.is_some()
    }

    pub async fn acquire(&mut self, ReplayGate(semaphores): &ReplayGate, kind: TaskKind) {
        let index = match kind {
            TaskKind::Compute => 0,
            TaskKind::Read => 1,
            TaskKind::ExpensiveRead => 2,
            _ => 3,
        };
        if !self.is_acquired() {
            self.0 = Some(semaphores[index].acquire_arc().await);
        }
    }
}
