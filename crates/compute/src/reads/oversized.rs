//! The states of reads that exceed their lane's caches. All lanes of a unit share this one.
//!
//! Without them, each retry of a long replay would start again, and each query would restore a checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use veract_protocol::{LaneId, ProcessId, Slot};
use veract_state_machine::Instant;

use super::unfinished::{MAX_LIFETIME, MIN_LIFETIME};
use crate::replay::{ReplayProgress, Snapshot};

/// What the states may occupy beside the largest one.
const MAX_OTHER_BYTES: usize = 384 << 20;
const MAX_STATE_COUNT: usize = 256;
const MAX_FINISHED_COUNT_PER_PROCESS: usize = 2;

/// Why a state is kept. An unfinished replay is not displaced while it has retries.
pub enum Purpose {
    /// A read has ended at it.
    Finished,
    /// A feed's page has failed before its replay ended.
    Page,
    /// A replay towards this slot continues from it.
    Replay(Slot, Box<ReplayProgress>),
}

impl Purpose {
    fn get_target_slot(&self) -> Option<Slot> {
        match self {
            Self::Finished => None,
            Self::Page => Some(Slot::MAX),
            Self::Replay(slot, _) => Some(*slot),
        }
    }
}

struct OversizedState {
    lane: LaneId,
    snapshot: Snapshot,
    purpose: Purpose,
    byte_count: usize,
    used_at: Instant,
}

/// The states of a process are in the order of their insertion.
type States = BTreeMap<ProcessId, Vec<OversizedState>>;

#[derive(Clone, Default)]
pub struct OversizedStates(Arc<Mutex<States>>);

/// Whether `states` and one more of `byte_count` stay within the limits.
fn has_capacity<'a>(states: impl Iterator<Item = &'a OversizedState>, byte_count: usize) -> bool {
    let add_state = |(count, sum, max): (usize, usize, usize), state: &OversizedState| {
        (count + 1, sum + state.byte_count, max.max(state.byte_count))
    };
    let (count, sum, max) = states.fold((1, byte_count, byte_count), add_state);
    count <= MAX_STATE_COUNT && sum - max <= MAX_OTHER_BYTES
}

fn remove_states(
    states: &mut States,
    mut is_removed: impl FnMut(&OversizedState) -> bool,
) -> Vec<Snapshot> {
    let mut removed = Vec::new();
    states.retain(|_, list| {
        removed.extend(list.extract_if(.., |state| is_removed(state)).map(|state| state.snapshot));
        !list.is_empty()
    });
    removed
}

impl OversizedStates {
    pub fn count_bytes(&self, lane: LaneId) -> usize {
        let states = self.0.lock();
        states
            .values()
            .flatten()
            .filter(|state| state.lane == lane)
            .map(|state| state.byte_count)
            .sum()
    }

    /// Returns the latest state of `process` that is after `first_slot` and at or before `last_slot`.
    pub fn find_snapshot(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
    ) -> Option<Snapshot> {
        let states = (first_slot < last_slot).then(|| self.0.lock())?;
        let snapshots = states.get(&process)?.iter().map(|state| &state.snapshot);
        let usable = snapshots.filter(|state| (first_slot + 1..=last_slot).contains(&state.slot()));
        usable.max_by_key(|snapshot| snapshot.slot()).cloned()
    }

    /// Returns where the last replay of `process` towards `slot` has ended.
    pub fn find_progress(
        &self,
        now: Instant,
        process: ProcessId,
        slot: Slot,
    ) -> Option<ReplayProgress> {
        self.0.lock().get_mut(&process)?.iter_mut().find_map(|state| match &state.purpose {
            Purpose::Replay(target_slot, progress) if *target_slot == slot => {
                state.used_at = now;
                Some((**progress).clone())
            }
            _ => None,
        })
    }

    /// Adds `snapshot`, unless unfinished replays leave no room. Returns the states that are no longer kept.
    pub fn insert_state(
        &self,
        now: Instant,
        lane: LaneId,
        snapshot: Snapshot,
        purpose: Purpose,
    ) -> Vec<Snapshot> {
        let byte_count = snapshot.state.resident_bytes();
        self.insert_with_size(OversizedState { lane, snapshot, purpose, byte_count, used_at: now })
    }

    fn insert_with_size(&self, added: OversizedState) -> Vec<Snapshot> {
        let (process, slot) = (added.snapshot.state.id(), added.snapshot.slot());
        let (target_slot, byte_count, now) =
            (added.purpose.get_target_slot(), added.byte_count, added.used_at);
        let states = &mut *self.0.lock();
        let is_superseded = |state: &OversizedState| {
            let is_continued = match state.purpose {
                Purpose::Finished => state.snapshot.slot() == slot,
                Purpose::Page => state.snapshot.slot() <= slot,
                Purpose::Replay(old_slot, _) => Some(old_slot) == target_slot,
            };
            state.snapshot.state.id() == process && is_continued
        };
        let mut removed = remove_states(states, is_superseded);
        let is_protected = |state: &&OversizedState| {
            state.purpose.get_target_slot().is_some() && now <= state.used_at + MIN_LIFETIME
        };
        let own_states = states.get(&process).map_or(&[][..], Vec::as_slice);
        let is_duplicate =
            target_slot.is_none() && own_states.iter().any(|state| state.snapshot.slot() == slot);
        if is_duplicate || !has_capacity(states.values().flatten().filter(is_protected), byte_count)
        {
            removed.push(added.snapshot);
            return removed;
        }
        if let Some(list) = states.get_mut(&process) {
            let is_finished = |state: &OversizedState| matches!(state.purpose, Purpose::Finished);
            if list.iter().filter(|state| is_finished(state)).count()
                >= MAX_FINISHED_COUNT_PER_PROCESS
            {
                removed.extend(
                    list.iter().position(is_finished).map(|index| list.remove(index).snapshot),
                );
            }
        }
        while !has_capacity(states.values().flatten(), byte_count) {
            let displaceable = states.values().flatten().filter(|state| !is_protected(state));
            let oldest = displaceable.map(|state| state.used_at).min();
            removed.extend(remove_states(states, |state| {
                Some(state.used_at) == oldest && !is_protected(&state)
            }));
        }
        states.entry(process).or_default().push(added);
        removed
    }

    /// Returns the states that have expired, and when the next one does.
    pub fn remove_expired(&self, now: Instant) -> (Vec<Snapshot>, Option<Instant>) {
        let states = &mut *self.0.lock();
        let removed = remove_states(states, |state| state.used_at + MAX_LIFETIME <= now);
        (removed, states.values().flatten().map(|state| state.used_at + MAX_LIFETIME).min())
    }

    /// Removes the progress of a replay that has reached `slot`.
    pub fn remove_replay(&self, process: ProcessId, slot: Slot) -> Vec<Snapshot> {
        remove_states(&mut self.0.lock(), |state| {
            state.purpose.get_target_slot() == Some(slot) && state.snapshot.state.id() == process
        })
    }

    pub fn remove_process(&self, process: ProcessId) -> Vec<Snapshot> {
        let states = self.0.lock().remove(&process);
        states.into_iter().flatten().map(|state| state.snapshot).collect()
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::NetworkId;
    use veract_vm::Process;

    use super::*;

    #[test]
    fn all_lanes_keep_one_largest_state_and_unfinished_replays_keep_theirs() {
        let states = OversizedStates::default();
        let insert_state = |used_at, lane: u8, size_mib: usize, purpose| {
            let state = Process::new(NetworkId([0; 32]), 1, ProcessId([lane; 24]));
            let (snapshot, byte_count) = (Snapshot { state, parent: None }, size_mib << 20);
            let lane = LaneId(lane.into());
            states.insert_with_size(OversizedState {
                lane,
                snapshot,
                purpose,
                byte_count,
                used_at,
            });
            [0, 1, 2].map(|lane| states.count_bytes(LaneId(lane)) >> 20)
        };
        assert_eq!(insert_state(0, 0, 2_000, Purpose::Finished), [2_000, 0, 0]);
        assert_eq!(insert_state(1, 1, 1_000, Purpose::Page), [0, 1_000, 0]);
        assert_eq!(insert_state(2, 2, 384, Purpose::Finished), [0, 1_000, 384]);
        assert_eq!(insert_state(3, 0, 2_000, Purpose::Page), [0, 1_000, 384]);
        // Its own progress replaces it, and another's does once it has no retries.
        assert_eq!(insert_state(4, 1, 1_500, Purpose::Page), [0, 1_500, 384]);
        assert_eq!(insert_state(5 + MIN_LIFETIME, 0, 2_000, Purpose::Page), [2_000, 0, 0]);
        assert_eq!(states.remove_expired(5 + MIN_LIFETIME + MAX_LIFETIME).0.len(), 1);
    }
}
