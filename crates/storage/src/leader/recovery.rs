//! The first records of the control lane in a new recovery epoch.
//!
//! A node's registry can be ahead of a control lane that has lost blocks. Those records return
//! unchanged, so that removals, revocations and rotations stay in force and registry files stay valid.

use veract_protocol::{
    Hash, LaneId, Recovery, Registry, RegistryChange, get_term_epoch, limits::MAX_BATCH_ITEMS,
};

use crate::ledger::Ledger;

/// Whether the leader of `term` has yet to record its epoch in `ledger`.
pub fn is_recovery_due(ledger: &Ledger, term: u64) -> bool {
    ledger.lane() == LaneId::CONTROL
        && get_term_epoch(term) > ledger.registry_log.registry().recovery_epoch()
}

/// Returns the changes of the next block: those that only the `known` registry has, and once they
/// all fit, the recovery.
pub fn list_recovery_changes(ledger: &Ledger, known: &Registry, term: u64) -> Vec<RegistryChange> {
    let (stored, epoch) = (ledger.registry_log.registry(), get_term_epoch(term));
    let mut lost = known.get_records_after(stored.version()).peekable();
    let is_continuation = known.recovery_epoch() < epoch
        && lost.peek().is_some_and(|first| **first == stored.build_record(first.change.clone()));
    let lost = lost.take(if is_continuation { MAX_BATCH_ITEMS } else { 0 });
    let mut changes = Vec::from_iter(lost.map(|record| record.change.clone()));
    if changes.len() < MAX_BATCH_ITEMS {
        let committed = ledger.registry_log.get_records_after(0).iter().rev();
        let restored = committed.take_while(|located| {
            let term = ledger.log.get_term(located.location.height());
            term.is_some_and(|term| get_term_epoch(term) > stored.recovery_epoch())
        });
        let restored = restored.map(|located| &located.record.change).chain(&changes);
        let missing_modules = restored.filter_map(get_added_module).collect();
        let recovery = Recovery { epoch, missing_modules };
        // Only the first recovery after a restore says so, because lanes go on after it.
        let is_restore = ledger.restored_epoch >= Some(stored.recovery_epoch());
        changes.push(if is_restore {
            RegistryChange::Restore(recovery)
        } else {
            RegistryChange::Recovery(recovery)
        });
    }
    changes
}

fn get_added_module(change: &RegistryChange) -> Option<Hash> {
    match change {
        RegistryChange::Module(hash) | RegistryChange::OwnedModule(hash, _) => Some(*hash),
        _ => None,
    }
}
