//! Checks the models of freed checkpoints, row files and standbys, and that they fail without each rule.

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, Model};
use veract_models::retention::{self, RetentionModel};
use veract_models::row_files::{self, RowFileModel};
use veract_models::standbys::{self, StandbyModel};
use veract_models::{check_model, find_violation};

const RETENTION: RetentionModel =
    RetentionModel { slot_count: 3, is_false_root_retired: true, mutation: None };
const ROW_FILES: RowFileModel = RowFileModel {
    max_height: 3,
    max_snapshot_count: 3,
    max_fault_count: 1,
    has_backup: false,
    mutation: None,
};
const BACKUP: RowFileModel = RowFileModel { max_height: 2, has_backup: true, ..ROW_FILES };
const STANDBYS: StandbyModel =
    StandbyModel { node_count: 3, max_height: 3, has_accepted_loss: false, mutation: None };
const STANDBYS_AFTER_LOSS: StandbyModel = StandbyModel { has_accepted_loss: true, ..STANDBYS };

fn assert_safe<M>(model: M)
where
    M: Model + Copy + Debug + Send + Sync + 'static,
    M::State: Hash + Clone + Debug + PartialEq + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = check_model(model, 2);
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violation<M>(model: M, property: &'static str)
where
    M: Model + Copy + Debug + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let actions = find_violation(model, property);
    println!("{model:?}: {actions:?}");
    assert!(actions.is_some(), "{model:?} has no counterexample");
}

#[test]
fn freed_checkpoints_can_be_recomputed() {
    assert_safe(RETENTION);
    assert_safe(RetentionModel { is_false_root_retired: false, ..RETENTION });
}

#[test]
fn removing_a_rule_of_retention_has_a_counterexample() {
    use retention::{Mutation::*, *};
    for (mutation, property) in [
        (UncountedRootSupersedes, RESTARTS_KEEP_THEIR_START),
        (RevokedRootSupersedes, RESTARTS_KEEP_THEIR_START),
        (PartialStateSupersedes, SLOTS_STAY_REPLAYABLE),
        (PendingRootIsFreed, RESTARTS_KEEP_THEIR_START),
        (RecentPutIsFreed, RESTARTS_KEEP_THEIR_START),
        (CollectionIgnoresLoss, SLOTS_STAY_REPLAYABLE),
        (CopyIgnoresLoss, SLOTS_STAY_REPLAYABLE),
        (RefillAwaitsRetiredParent, AWAITED_CHECKPOINTS_ARE_KEPT),
    ] {
        assert_violation(RetentionModel { mutation: Some(mutation), ..RETENTION }, property);
    }
}

#[test]
fn merging_and_removing_row_files_loses_no_row() {
    assert_safe(ROW_FILES);
    assert_safe(BACKUP);
}

#[test]
fn removing_a_rule_of_row_files_has_a_counterexample() {
    use row_files::{Mutation::*, *};
    for (model, mutation, property) in [
        (ROW_FILES, UncommittedSnapshot, LOOKUPS_ARE_CURRENT),
        (ROW_FILES, OlderRowWins, LOOKUPS_ARE_CURRENT),
        (ROW_FILES, RemovedFileIsKept, SNAPSHOT_HAS_ITS_FILES),
        (ROW_FILES, RemovalBeforeSnapshot, SNAPSHOT_HAS_ITS_FILES),
        (ROW_FILES, ChangedRowIsEvicted, LOOKUPS_ARE_CURRENT),
        (ROW_FILES, NoRootCheck, LOOKUPS_ARE_CURRENT),
        (BACKUP, BackupSkipsMissingFile, BACKUP_HAS_ITS_FILES),
        (BACKUP, BackupCopiesDamage, BACKUP_HAS_ITS_FILES),
    ] {
        assert_violation(RowFileModel { mutation: Some(mutation), ..model }, property);
    }
}

#[test]
fn standbys_store_only_true_snapshots() {
    assert_safe(STANDBYS);
    assert_safe(STANDBYS_AFTER_LOSS);
}

#[test]
fn removing_a_rule_of_standbys_has_a_counterexample() {
    use standbys::{Mutation::*, *};
    for (model, mutation, property) in [
        (STANDBYS, NoSecondSource, VALIDATORS_HAVE_TRUE_STATES),
        (STANDBYS, NoComparison, VALIDATORS_HAVE_TRUE_STATES),
        (STANDBYS, NoRootCheckOfSources, VALIDATORS_HAVE_TRUE_STATES),
        (STANDBYS, NoRootCheckAtStart, VALIDATORS_HAVE_TRUE_STATES),
        (STANDBYS_AFTER_LOSS, EarlierSnapshotReplacesLater, REFRESH_KEEPS_START),
    ] {
        assert_violation(StandbyModel { mutation: Some(mutation), ..model }, property);
    }
}
