//! Runs a slice of slow entries on a worker thread.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};

use veract_protocol::{HashedEntry, Slot};
use veract_state_machine::TaskKind;
use veract_vm::{Applied, HostError, Process};

use super::slice::{Slice, SliceEnd, SliceLimits, run_slice};
use crate::{
    replay_gate::{MAX_SMALL_REPLAY_BYTES, OwnerGate},
    replay_permit::ReplayPermit,
    tasks::Io,
};

pub const MAX_WORKER_ENTRIES: usize = 256;
/// A slow message after cheap ones starts a slice of its own, so that they do not wait for it.
const WORKER_SLICE: SliceLimits = SliceLimits {
    first_entry_fuel: u64::MAX,
    entry_fuel: 10_000_000,
    total_fuel: 10_000_000,
    output_bytes: 1 << 20,
    growth_bytes: MAX_SMALL_REPLAY_BYTES,
};

pub struct WorkerSlice {
    /// The state after `executed`.
    pub state: Process,
    /// Each with its cost on this host.
    pub executed: Vec<(HashedEntry, Applied, u64)>,
    pub unexecuted: VecDeque<HashedEntry>,
    pub slice: Slice,
}

impl WorkerSlice {
    fn needs_memory(&self) -> bool {
        matches!(self.slice.end, SliceEnd::Error(HostError::GrowthExceeded))
            && self.executed.is_empty()
    }
}

/// Applies a prefix of `entries` to `state` in the pool for `kind`. No budget covers the memory that a
/// running guest adds, so an entry that adds much runs again once it has a permit.
pub async fn run_worker_slice(
    io: &Io,
    (kind, owner_gate): (TaskKind, OwnerGate),
    state: Process,
    entries: VecDeque<HashedEntry>,
) -> WorkerSlice {
    let mut output = apply_entries(io, kind, state, entries, WORKER_SLICE).await;
    if !output.needs_memory() {
        return output;
    }
    let (mut permit, state_bytes) =
        (ReplayPermit::for_message(owner_gate), output.state.resident_bytes());
    io.replay_gate.pinned_bytes.fetch_add(state_bytes, Relaxed);
    while output.needs_memory() && permit.raise_limit(io, kind).await.is_ok() {
        let limits = SliceLimits { growth_bytes: permit.get_growth_limit(), ..WORKER_SLICE };
        output = apply_entries(io, kind, output.state, output.unexecuted, limits).await;
    }
    io.replay_gate.pinned_bytes.fetch_sub(state_bytes, Relaxed);
    output
}

async fn apply_entries(
    io: &Io,
    kind: TaskKind,
    mut state: Process,
    mut unexecuted: VecDeque<HashedEntry>,
    limits: SliceLimits,
) -> WorkerSlice {
    let work = move |io: &Io| {
        let mut executed = Vec::new();
        let sink = |entry, applied, cost| executed.push((entry, applied, cost));
        let slice = run_slice(io.vm(), &mut state, &mut unexecuted, Slot::MAX, &limits, sink);
        WorkerSlice { state, executed, unexecuted, slice }
    };
    io.run_on_worker(kind, work).await
}
