//! Replays a few cheap entries within a worker's task, without a round trip through the machine.

use veract_protocol::Slot;
use veract_vm::{HostError, Vm};

use crate::{replay::Replay, replay_gate::MAX_SMALL_REPLAY_BYTES};

/// Applies the buffered entries of `replay` up to `last_slot`, and deducts their cost from `fuel`.
pub fn apply_cheap_entries(
    vm: &Vm,
    replay: &mut Replay,
    last_slot: Slot,
    fuel: &mut u64,
) -> Result<(), HostError> {
    while let Some(entry) = replay.entries.front().filter(|entry| entry.slot <= last_slot) {
        let (_, cost) =
            vm.apply_with_limits(&mut replay.snapshot.state, entry, *fuel, MAX_SMALL_REPLAY_BYTES)?;
        *fuel = fuel.saturating_sub(cost);
        replay.entries.pop_front();
    }
    Ok(())
}
