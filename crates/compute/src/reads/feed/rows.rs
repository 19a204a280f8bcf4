//! Turns the entries of a chunk into rows, on a worker.

use std::collections::{BTreeMap, VecDeque};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use veract_protocol::{
    Action, Bytes, ExecutionResult, HashedEntry, ProcessId, Slot, Status, get_encoded_size,
    wire::{FeedRow, LanePosition, PageQuery},
};
use veract_vm::{HostError, Vm};

use super::{
    blocks::PositionedEntry,
    lookup::{Base, SlotCode, Step},
    states::StateCache,
};
use crate::{
    reads::cheap_replay::apply_cheap_entries,
    replay_gate::{MAX_SMALL_ENTRY_FUEL, MAX_SMALL_REPLAY_BYTES},
};

/// See [`PageQuery::max_bytes`].
const FUEL_PER_BYTE: u64 = 1_024;

/// Why [`RowWriter::run_steps`] has returned.
pub enum Stop {
    Done,
    /// The page has reached its size with the entry before this point.
    Full(LanePosition),
    /// The states have grown too large to be held together.
    Memory,
    /// The base of the next step has to be replayed outside this worker.
    NeedsBase(ProcessId),
    /// The log before this slot of the next step has to be searched for a failed spawn.
    NeedsSpawn(ProcessId, Slot),
    Failed(HostError),
}

pub struct RowWriter {
    pub query: PageQuery,
    pub steps: VecDeque<(PositionedEntry, Step)>,
    pub bases: BTreeMap<ProcessId, Base>,
    /// For processes that are not spawned, the code of any earlier spawn that the query may select.
    pub failed_spawns: BTreeMap<ProcessId, Option<SlotCode>>,
    pub replayed_slot_count: u64,
    /// Starts with room for `row_count`.
    bytes: Vec<u8>,
    row_count: u32,
    /// What counts towards the query's `max_bytes`.
    cost: u64,
    /// The size by which the states in `bases` have grown.
    grown_bytes: usize,
}

impl RowWriter {
    pub fn new(query: PageQuery) -> Self {
        let (steps, bases, replayed_slot_count, row_count, cost, grown_bytes) = Default::default();
        Self {
            query,
            steps,
            bases,
            failed_spawns: BTreeMap::new(),
            replayed_slot_count,
            bytes: vec![0; 4],
            row_count,
            cost,
            grown_bytes,
        }
    }

    pub fn into_rows(mut self) -> (PageQuery, Bytes) {
        self.bytes[..4].copy_from_slice(&self.row_count.to_le_bytes());
        (self.query, self.bytes.into())
    }

    /// Consumes `steps` in order. No replayed slot adds more than `max_growth_bytes`.
    pub fn run_steps(&mut self, vm: &Vm, max_growth_bytes: usize) -> Stop {
        while let Some(((position, entry), step)) = self.steps.pop_front() {
            let (mut code, result) = match step {
                Step::Executed(executed) => *executed,
                Step::Replay => match self.replay_entry(vm, &entry, max_growth_bytes) {
                    Ok(replayed) => replayed,
                    Err(stop) => {
                        self.steps.push_front(((position, entry), Step::Replay));
                        return stop;
                    }
                },
            };
            let (process, status) = (entry.process(), result.outcome.status);
            if entry.message.spawn().is_some() && status.is_failure() {
                self.failed_spawns.insert(process, code);
            } else if status == Status::NotSpawned {
                let Some(spawn_code) = self.failed_spawns.get(&process) else {
                    let stop = Stop::NeedsSpawn(process, entry.slot);
                    self.steps
                        .push_front(((position, entry), Step::Executed((None, result).into())));
                    return stop;
                };
                code = *spawn_code;
            }
            let Some(code) = code.filter(|code| code.is_match(self.query.processes)) else {
                continue;
            };
            let SlotCode { module, previous_module, .. } = code;
            let is_message =
                entry.message.body().is_some_and(|body| *body.action() == Action::Message);
            self.add_row(FeedRow { position, module, previous_module, is_message, result });
            if self.cost >= self.query.max_bytes.into() {
                return Stop::Full(position);
            }
        }
        Stop::Done
    }

    /// Moves the states of `bases` to `cache`.
    pub fn release_states(&mut self, cache: &Mutex<StateCache>) {
        self.grown_bytes = 0;
        for base in std::mem::take(&mut self.bases).into_values() {
            let snapshot = match base {
                Base::Ready(snapshot) => snapshot,
                Base::Behind { replay, slot, .. } if replay.snapshot.slot() == slot => {
                    replay.snapshot.into()
                }
                Base::Behind { .. } => continue,
            };
            let displaced = cache.lock().insert_state(snapshot);
            drop(displaced);
        }
    }

    fn add_row(&mut self, row: FeedRow) {
        let fuel: u64 = row.result.outcomes().map(|outcome| outcome.fuel_used).sum();
        self.cost += get_encoded_size(&row) as u64 + fuel / FUEL_PER_BYTE;
        if self.query.results.is_match(&row.result) {
            row.serialize(&mut self.bytes).expect("writing to a vector cannot fail");
            self.row_count += 1;
        }
    }

    fn replay_entry(
        &mut self,
        vm: &Vm,
        entry: &HashedEntry,
        max_growth_bytes: usize,
    ) -> Result<(Option<SlotCode>, ExecutionResult), Stop> {
        if self.grown_bytes > MAX_SMALL_REPLAY_BYTES {
            return Err(Stop::Memory);
        }
        let process = entry.process();
        let base = self.bases.get_mut(&process).expect("a look-up adds the base of each replay");
        if let Base::Behind { replay, slot, .. } = base {
            let (base_slot, mut fuel) = (replay.snapshot.slot(), MAX_SMALL_ENTRY_FUEL);
            let outcome = apply_cheap_entries(vm, replay, *slot, &mut fuel);
            self.replayed_slot_count += replay.snapshot.slot() - base_slot;
            match outcome {
                Ok(()) if replay.snapshot.slot() == *slot => {}
                Ok(()) | Err(HostError::BudgetExceeded | HostError::GrowthExceeded) => {
                    return Err(Stop::NeedsBase(process));
                }
                Err(error) => return Err(Stop::Failed(error)),
            }
            self.grown_bytes += replay.snapshot.state.resident_bytes();
            *base = Base::Ready(replay.snapshot.clone().into());
        }
        let Base::Ready(snapshot) = base else { unreachable!("the base was just made ready") };
        let initial_bytes = snapshot.state.resident_bytes();
        let output = vm.apply_with_limits(&mut snapshot.state, entry, u64::MAX, max_growth_bytes);
        let result = output.map_err(Stop::Failed)?.0.result;
        self.grown_bytes += snapshot.state.resident_bytes().saturating_sub(initial_bytes);
        self.replayed_slot_count += 1;
        Ok((SlotCode::find(entry, result.outcome.status, &snapshot.state), result))
    }
}
