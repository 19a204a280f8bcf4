//! Turns the entries of a chunk into rows, on a worker.

use std::collections::{BTreeMap, VecDeque};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use veract_packets::{FeedRow, LanePosition, PageQuery};
use veract_protocol::{
    Action, Bytes, ExecutionResult, HashedEntry, ProcessId, PublicKey, Slot, admission::Head,
    get_encoded_size, limits::TARGET_BATCH_BYTES,
};
use veract_vm::{Applied, HostError, Vm};

use super::{
    lookup::{Base, Step},
    page_entries::PositionedEntry,
    slot_code::SlotCode,
    slots::ExecutedSlot,
    states::StateCache,
};
use crate::{
    channel_positions::ReplayedSpawns,
    reads::cheap_replay::apply_cheap_entries,
    replay_gate::{MAX_SMALL_ENTRY_FUEL, MAX_SMALL_REPLAY_BYTES},
};

/// See [`PageQuery::max_bytes`].
const FUEL_PER_BYTE: u64 = 1_024;
/// The fuel after which a worker returns, so that the page's deadline is checked.
const SLICE_FUEL: u64 = 100_000_000;

/// The owner and the last row's slot of each process that has rows in a page.
pub type SelectedSlots = BTreeMap<ProcessId, (PublicKey, Slot)>;

/// Why [`RowWriter::run_steps`] has returned.
pub enum Stop {
    Done,
    /// The page has reached its size with the entry before this point, or the next row is too large.
    Full(LanePosition),
    /// The replays have used [`SLICE_FUEL`].
    Fuel,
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
    /// For slots that directly precede their first spawn in the page, the code of that spawn.
    pub failed_spawns: BTreeMap<ProcessId, Option<SlotCode>>,
    /// The heads that were read to fill `failed_spawns`.
    pub heads: BTreeMap<ProcessId, Head>,
    pub replayed_slot_count: u64,
    pub spawns: ReplayedSpawns,
    pub selected_slots: SelectedSlots,
    /// The slots up to the next step. A retry needs them if the caller does not get this page.
    pub passed_slots: Vec<ExecutedSlot>,
    /// The slots beyond those, which the states have passed too.
    pub later_slots: Vec<ExecutedSlot>,
    max_row_bytes: usize,
    /// Starts with room for `row_count`.
    bytes: Vec<u8>,
    row_count: u32,
    /// What counts towards the query's `max_bytes`.
    cost: u64,
    /// The size by which the states in `bases` have grown.
    grown_bytes: usize,
    /// Whether a step has run on `bases`. Releasing them earlier would only load them again.
    has_replayed_step: bool,
}

impl RowWriter {
    pub fn new(query: PageQuery, shard_count: u16) -> Self {
        let (steps, bases, replayed_slot_count, row_count, cost, grown_bytes) = Default::default();
        Self {
            max_row_bytes: query.get_row_limit(shard_count),
            passed_slots: Vec::new(),
            later_slots: Vec::new(),
            query,
            steps,
            bases,
            failed_spawns: BTreeMap::new(),
            heads: BTreeMap::new(),
            replayed_slot_count,
            spawns: ReplayedSpawns::default(),
            selected_slots: SelectedSlots::new(),
            bytes: vec![0; 4],
            row_count,
            cost,
            grown_bytes,
            has_replayed_step: false,
        }
    }

    pub fn into_rows(mut self) -> (PageQuery, Bytes) {
        self.bytes[..4].copy_from_slice(&self.row_count.to_le_bytes());
        (self.query, self.bytes.into())
    }

    /// Consumes `steps` in order. No replayed slot adds more than `max_growth_bytes`.
    pub fn run_steps(&mut self, vm: &Vm, max_growth_bytes: usize) -> Stop {
        let (filter, mut fuel) = (self.query.processes, SLICE_FUEL);
        while let Some(((position, entry), step)) = self.steps.pop_front() {
            let (mut code, result) = match step {
                Step::Executed(executed) => *executed,
                Step::Replay => match self.replay_entry(vm, &entry, max_growth_bytes, &mut fuel) {
                    Ok(replayed) => replayed,
                    Err(stop) => {
                        self.steps.push_front(((position, entry), Step::Replay));
                        if matches!(stop, Stop::Memory) {
                            self.replay_later_slots(vm, max_growth_bytes);
                        }
                        return stop;
                    }
                },
            };
            let (process, status) = (entry.process(), result.outcome.status);
            if entry.message.spawn().is_some() && status.is_failure() {
                self.failed_spawns.insert(process, code);
            } else if status.is_not_spawned() {
                let Some(spawn_code) = self.failed_spawns.get(&process) else {
                    let stop = Stop::NeedsSpawn(process, entry.slot);
                    self.steps
                        .push_front(((position, entry), Step::Executed((None, result).into())));
                    return stop;
                };
                code = *spawn_code;
            }
            let Some(code) = code.filter(|code| code.is_match(filter)) else {
                self.passed_slots.push(ExecutedSlot::new(code, result, filter));
                continue;
            };
            let SlotCode { module, previous_module, .. } = code;
            let is_message =
                entry.message.body().is_some_and(|body| *body.action() == Action::Message);
            let row = FeedRow { position, module, previous_module, is_message, result };
            let is_added = self.add_row(&row, code.owner);
            let slot = ExecutedSlot::new(Some(code), row.result, filter);
            if !is_added {
                self.later_slots.push(slot);
                return Stop::Full(LanePosition {
                    entry_count: position.entry_count - 1,
                    ..position
                });
            }
            self.passed_slots.push(slot);
            if self.cost >= self.query.max_bytes.into() {
                return Stop::Full(position);
            }
        }
        Stop::Done
    }

    /// Runs the remaining steps of the loaded states before these are released. Large states whose
    /// slots alternate would otherwise be loaded once for each slot.
    fn replay_later_slots(&mut self, vm: &Vm, max_growth_bytes: usize) {
        let (mut fuel, mut byte_count) = (SLICE_FUEL, 0);
        for ((_, entry), step) in &self.steps {
            let (Step::Replay, Some(Base::Ready(snapshot))) =
                (step, self.bases.get_mut(&entry.process()))
            else {
                continue;
            };
            let (initial_bytes, state) = (snapshot.state.resident_bytes(), &mut snapshot.state);
            let Ok((applied, cost)) = vm.apply_with_limits(state, entry, fuel, max_growth_bytes)
            else {
                return;
            };
            let code = SlotCode::find(entry, applied.result.outcome.status, state);
            let slot = ExecutedSlot::new(code, applied.result, self.query.processes);
            fuel = fuel.saturating_sub(cost);
            byte_count +=
                slot.estimate_size() + state.resident_bytes().saturating_sub(initial_bytes);
            self.replayed_slot_count += 1;
            self.later_slots.push(slot);
            if byte_count >= TARGET_BATCH_BYTES {
                return;
            }
        }
    }

    /// Moves the states of `bases` to `cache`.
    pub fn release_states(&mut self, cache: &Mutex<StateCache>) {
        (self.grown_bytes, self.has_replayed_step) = (0, false);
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

    /// Returns `false`, and adds nothing, if `row` is selected and exceeds `max_row_bytes`.
    fn add_row(&mut self, row: &FeedRow, owner: PublicKey) -> bool {
        let (size, is_selected) = (get_encoded_size(row), self.query.results.is_match(&row.result));
        if is_selected && size > self.max_row_bytes {
            return false;
        }
        let fuel: u64 = row.result.outcomes().map(|outcome| outcome.fuel_used).sum();
        self.cost += size as u64 + fuel / FUEL_PER_BYTE;
        if is_selected {
            row.serialize(&mut self.bytes).expect("writing to a vector cannot fail");
            self.row_count += 1;
            self.selected_slots.insert(row.result.process, (owner, row.result.slot));
        }
        true
    }

    fn replay_entry(
        &mut self,
        vm: &Vm,
        entry: &HashedEntry,
        max_growth_bytes: usize,
        slice_fuel: &mut u64,
    ) -> Result<(Option<SlotCode>, ExecutionResult), Stop> {
        if self.has_replayed_step && self.grown_bytes > MAX_SMALL_REPLAY_BYTES {
            return Err(Stop::Memory);
        }
        if *slice_fuel == 0 {
            return Err(Stop::Fuel);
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
        let (applied, cost) = output.map_err(Stop::Failed)?;
        self.has_replayed_step = true;
        self.spawns.add_slot(&applied);
        let Applied { result, .. } = applied;
        *slice_fuel = slice_fuel.saturating_sub(cost);
        self.grown_bytes += snapshot.state.resident_bytes().saturating_sub(initial_bytes);
        self.replayed_slot_count += 1;
        Ok((SlotCode::find(entry, result.outcome.status, &snapshot.state), result))
    }
}
