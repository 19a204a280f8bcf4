//! Finds what the unit's memory contributes to a chunk of a page.

use std::{collections::BTreeMap, sync::Arc};

use futures::channel::oneshot;
use parking_lot::Mutex;
use veract_packets::ProcessFilter;
use veract_protocol::{ExecutionResult, Hash, HashedEntry, ProcessId, Slot};
use veract_vm::{Process, limits::MAX_LISTED_UPGRADE_COUNT};

use super::{
    page_entries::PositionedEntry,
    slot_code::SlotCode,
    slots::{ExecutedSlot, SlotCache},
    states::StateCache,
};
use crate::{
    execution::BacklogStatus,
    reads::plan::ReadSources,
    replay::{Replay, Snapshot},
};

/// Whether `state` shows the code of the earlier or equal `slot`.
fn lists_upgrades_since(state: &Process, slot: Slot) -> bool {
    let upgrades = state.upgrades();
    state.slot() >= slot && (upgrades.len() < MAX_LISTED_UPGRADE_COUNT || upgrades[0].slot <= slot)
}

/// Whether no slot of the process of `entry` can match `filter`.
fn is_excluded(entry: &HashedEntry, live: Option<&Process>, filter: ProcessFilter) -> bool {
    live.and_then(Process::spawn).or(entry.message.spawn()).is_some_and(|spawn| {
        filter.owner.is_some_and(|owner| owner != spawn.owner)
            || (entry.process().is_immutable()
                && filter.module.is_some_and(|module| module != spawn.module))
    })
}

pub enum Step {
    /// The result is cached.
    Executed(Box<(Option<SlotCode>, ExecutionResult)>),
    /// The entry runs on the [`Base`] of its process.
    Replay,
}

/// The state from which a chunk executes the entries of one process.
pub enum Base {
    Ready(Box<Snapshot>),
    /// It has yet to reach `slot`, at which the log hash is `log_hash`.
    Behind {
        replay: Box<Replay>,
        slot: Slot,
        log_hash: Hash,
        is_owner_known: bool,
    },
}

/// The entries that may be selected.
#[derive(Default)]
pub struct Chunk {
    pub steps: Vec<(PositionedEntry, Step)>,
    pub bases: BTreeMap<ProcessId, Base>,
    /// The last entries, from the first one on that this unit is about to execute.
    pub postponed: Vec<PositionedEntry>,
    /// The slots that only an earlier execution has excluded.
    pub excluded: Vec<ExecutedSlot>,
}

/// A task's request to its machine.
pub struct Lookup {
    pub entries: Vec<PositionedEntry>,
    pub filter: ProcessFilter,
    pub may_postpone: bool,
    pub states: Arc<Mutex<StateCache>>,
    pub slots: Arc<Mutex<SlotCache>>,
    pub sender: oneshot::Sender<Chunk>,
}

impl Lookup {
    /// Returns whether the chunk needs replays.
    pub fn answer(self, sources: &ReadSources) -> bool {
        let (mut chunk, mut entries) = (Chunk::default(), self.entries.into_iter());
        while let Some((position, entry)) = entries.next() {
            let (process, slot) = (entry.process(), entry.slot);
            if chunk.bases.contains_key(&process) {
                chunk.steps.push(((position, entry), Step::Replay));
                continue;
            }
            let live = sources.executor.get_snapshot(process).map(|snapshot| &snapshot.state);
            let has_other_module = self.filter.module.is_some_and(|module| {
                let actual = sources.executor.find_backlog_module(process, slot);
                actual.is_some_and(|actual| actual != module)
            });
            if has_other_module || is_excluded(&entry, live, self.filter) {
                continue;
            }
            if let Some(state) = live.filter(|state| lists_upgrades_since(state, slot))
                && let Some((result, _)) = sources.recent.get_result(process, slot)
                && result.log_hash == entry.log_hash()
            {
                let code = SlotCode::find(&entry, result.outcome.status, state);
                chunk.steps.push(((position, entry), Step::Executed((code, result).into())));
                continue;
            }
            match self.slots.lock().find_slot(&entry) {
                Some(ExecutedSlot { code, result: Some(result), .. }) => {
                    let step = Step::Executed((*code, result.clone()).into());
                    chunk.steps.push(((position, entry), step));
                    continue;
                }
                Some(slot) if slot.code.is_some_and(|code| !code.is_match(self.filter)) => {
                    chunk.excluded.push(slot.clone());
                    continue;
                }
                _ => {}
            }
            let is_pending = match sources.executor.get_backlog_status(process, slot) {
                Some(status) => status == BacklogStatus::Progressing,
                None => live.is_some_and(|state| state.slot() < slot),
            };
            if is_pending && self.may_postpone {
                chunk.postponed = [(position, entry)].into_iter().chain(entries).collect();
                break;
            }
            let cached = self.states.lock().take_state(process, slot - 1);
            let plan_replay = || Base::Behind {
                replay: sources.plan_replay(process, slot - 1, slot - 1).into(),
                slot: slot - 1,
                log_hash: entry.previous,
                is_owner_known: live.is_some() || entry.message.spawn().is_some(),
            };
            chunk.bases.insert(process, cached.map_or_else(plan_replay, Base::Ready));
            chunk.steps.push(((position, entry), Step::Replay));
        }
        let has_replays = !chunk.bases.is_empty();
        // The task ends only with its machine.
        _ = self.sender.send(chunk);
        has_replays
    }
}
