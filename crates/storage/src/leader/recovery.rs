//! The first records of the control lane in a new recovery epoch.
//!
//! A node's registry can be ahead of a control lane that has lost blocks. Those records return
//! unchanged, so that removals, revocations and rotations stay in force and registry files stay valid.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    Hash, LaneId, RecordKey, Recovery, Registry, RegistryChange, Term, get_term_epoch,
    limits::MAX_BATCH_ITEMS,
};

use crate::state_machine::LaneStateMachine;

/// Whether the leader of `term` has yet to record its epoch in `state_machine`.
pub fn is_recovery_due(state_machine: &LaneStateMachine, term: Term) -> bool {
    state_machine.lane() == LaneId::CONTROL
        && get_term_epoch(term) > state_machine.registry_log.registry().recovery_epoch()
}

/// Returns the changes of the next block: those that only the `known` registry has, and once they
/// all fit, the recovery.
pub fn list_recovery_changes(
    state_machine: &LaneStateMachine,
    known: &Registry,
    term: Term,
) -> Vec<RegistryChange> {
    let (stored, epoch) = (state_machine.registry_log.registry(), get_term_epoch(term));
    let mut lost = known.get_records_after(stored.version()).peekable();
    let is_continuation = known.recovery_epoch() < epoch
        && lost.peek().is_some_and(|first| **first == stored.build_record(first.change.clone()));
    let lost = lost.take(if is_continuation { MAX_BATCH_ITEMS } else { 0 });
    let mut changes = Vec::from_iter(lost.map(|record| record.change.clone()));
    if changes.len() < MAX_BATCH_ITEMS {
        let restored = list_restored_changes(state_machine).chain(&changes);
        let missing_modules = restored.filter_map(get_added_module);
        let missing_modules = missing_modules.chain(list_lost_modules(state_machine)).collect();
        let recovery = Recovery { epoch, missing_modules };
        // Only the first recovery after a restore says so, because lanes go on after it.
        let is_restore = state_machine.restored_epoch >= Some(stored.recovery_epoch());
        changes.push(if is_restore {
            RegistryChange::Restore(recovery)
        } else {
            RegistryChange::Recovery(recovery)
        });
    }
    changes
}

/// Returns the last upload of each module whose blob is in `state_machine`, and which a recovery among
/// `changes` declares missing, because it followed the restore of an earlier backup.
pub fn list_surviving_uploads(
    state_machine: &LaneStateMachine,
    changes: &[RegistryChange],
) -> Vec<RegistryChange> {
    // A full block continues in the next one, whose records must keep their versions.
    if changes.is_empty() || changes.len() >= MAX_BATCH_ITEMS {
        return Vec::new();
    }
    let stored = state_machine.registry_log.registry();
    let recoveries = changes.iter().filter_map(RegistryChange::as_recovery);
    let mut modules =
        BTreeSet::from_iter(recoveries.flat_map(|recovery| &recovery.missing_modules));
    let restored = list_restored_changes(state_machine).filter_map(get_added_module);
    for module in restored.chain(list_lost_modules(state_machine)) {
        modules.remove(&module);
    }
    let uploads = stored.get_records_after(0).filter_map(|record| {
        let module = get_added_module(&record.change)?;
        (modules.contains(&module) && stored.has_module(module)).then_some((module, &record.change))
    });
    BTreeMap::from_iter(uploads).into_values().cloned().collect()
}

/// Returns the registry's modules whose blobs were in accepted losses. Blocking, if there are any.
fn list_lost_modules(state_machine: &LaneStateMachine) -> BTreeSet<Hash> {
    let (log, registry) = (&state_machine.log, state_machine.registry_log.registry());
    if log.list_lost_ranges().is_empty() {
        return BTreeSet::new();
    }
    let is_lost = |module: &Hash| {
        let key = RecordKey::for_blob(*module);
        let last_record = log.find_last_record(key..=key);
        last_record.is_ok_and(|last| last.is_none_or(|(_, height)| log.is_block_lost(height)))
    };
    let modules =
        registry.get_records_after(0).filter_map(|record| get_added_module(&record.change));
    modules.filter(|module| registry.has_module(*module) && is_lost(module)).collect()
}

/// Returns, latest first, the changes that earlier blocks of the unfinished recovery have restored.
fn list_restored_changes(
    state_machine: &LaneStateMachine,
) -> impl Iterator<Item = &RegistryChange> {
    let stored_epoch = state_machine.registry_log.registry().recovery_epoch();
    let committed = state_machine.registry_log.get_records_after(0).iter().rev();
    let restored = committed.take_while(move |located| {
        let term = state_machine.log.get_term(located.location.height());
        term.is_some_and(|term| get_term_epoch(term) > stored_epoch)
    });
    restored.map(|located| &located.record.change)
}

pub fn get_added_module(change: &RegistryChange) -> Option<Hash> {
    match change {
        RegistryChange::Module(hash) | RegistryChange::OwnedModule(hash, _) => Some(*hash),
        _ => None,
    }
}
