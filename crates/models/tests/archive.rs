//! Checks the archive model, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::archive::{
    ARCHIVE_SETTLES, ArchiveModel, DELETIONS_ARE_SAFE, Disk, FILE_SURVIVES, Mutation,
};
use veract_models::{check_model, find_violation};

const THREAD_COUNT: usize = 2;
const ALL_DISKS: &[Disk] = &[Disk::Empty, Disk::RolledBack, Disk::Restored];
const VERSIONS: ArchiveModel = ArchiveModel {
    member_count: 3,
    max_version_count: 2,
    data_count: None,
    max_addition_count: 0,
    max_departure_count: 0,
    disks: &[Disk::Empty],
    can_exceed_tolerance: false,
    can_recover: false,
    can_lose_sealed_file: false,
    can_miscode: false,
    has_full_disk: false,
    can_discard: false,
    checks_progress: true,
    mutation: None,
};
const FAULTY_PROPOSER: ArchiveModel =
    ArchiveModel { can_lose_sealed_file: true, can_miscode: true, has_full_disk: true, ..VERSIONS };
const EXCESS_LOSSES: ArchiveModel =
    ArchiveModel { can_exceed_tolerance: true, disks: ALL_DISKS, ..VERSIONS };
const RECOVERY: ArchiveModel = ArchiveModel { can_recover: true, disks: ALL_DISKS, ..VERSIONS };
const REPLACEMENT: ArchiveModel = ArchiveModel {
    max_version_count: 1,
    max_addition_count: 1,
    max_departure_count: 1,
    ..VERSIONS
};
const DISCARDS: ArchiveModel =
    ArchiveModel { can_discard: true, checks_progress: false, ..VERSIONS };
const REMOVALS: ArchiveModel =
    ArchiveModel { member_count: 5, max_version_count: 1, max_departure_count: 2, ..VERSIONS };

fn assert_safe(model: ArchiveModel) {
    let checker = check_model(model, THREAD_COUNT);
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violations(model: ArchiveModel, property: &'static str, mutations: &[Mutation]) {
    for &mutation in mutations {
        let checks_progress = property == ARCHIVE_SETTLES;
        let model = ArchiveModel { mutation: Some(mutation), checks_progress, ..model };
        let actions = find_violation(model, property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}

#[test]
fn archive_survives_a_faulty_proposer_and_a_full_disk() {
    assert_safe(FAULTY_PROPOSER);
}

#[test]
fn deletions_are_safe_after_any_disk_losses() {
    assert_safe(EXCESS_LOSSES);
}

#[test]
fn archive_survives_a_recovery() {
    assert_safe(RECOVERY);
}

#[test]
fn archive_survives_a_replacement() {
    assert_safe(REPLACEMENT);
}

#[test]
fn archive_survives_discards_until_a_refill_ends() {
    assert_safe(DISCARDS);
    let mutations = [Mutation::ReadyBeforeRefillEnds, Mutation::ReadyWithoutStartedVersion];
    assert_violations(DISCARDS, FILE_SURVIVES, &mutations);
}

#[test]
fn archive_survives_two_removals() {
    assert_safe(REMOVALS);
}

#[test]
fn removing_a_rule_of_signatures_or_completion_loses_the_file() {
    let mutations = [
        Mutation::SignBeforeFsync,
        Mutation::SignUncertifiedStart,
        Mutation::NoVerification,
        Mutation::MajorityCompletes,
        Mutation::DeleteUnnamedVersions,
        Mutation::DeleteBeforeComplete,
    ];
    assert_violations(ArchiveModel { can_miscode: true, ..VERSIONS }, FILE_SURVIVES, &mutations);
}

#[test]
fn completing_a_superseded_version_loses_the_file() {
    let model =
        ArchiveModel { max_version_count: 3, data_count: Some(2), can_miscode: true, ..VERSIONS };
    assert_violations(model, FILE_SURVIVES, &[Mutation::SupersededVersionCompletes]);
}

#[test]
fn removing_a_rule_of_readiness_loses_the_file() {
    let mutations =
        [Mutation::NoReadiness, Mutation::ReadyWithoutStartedVersion, Mutation::ReadyBeforeGate];
    assert_violations(VERSIONS, FILE_SURVIVES, &mutations);
}

#[test]
fn trusting_the_signers_of_the_record_deletes_the_last_copy() {
    assert_violations(EXCESS_LOSSES, DELETIONS_ARE_SAFE, &[Mutation::NoRedundancyCheck]);
}

#[test]
fn removing_a_rule_of_deletion_leaves_too_few_fragments() {
    let mutations = [
        Mutation::ReadinessWithoutPosition,
        Mutation::NoCertifiedSetCheck,
        Mutation::SharedIndexCountsTwice,
    ];
    assert_violations(REPLACEMENT, DELETIONS_ARE_SAFE, &mutations);
}

#[test]
fn removing_a_rule_of_recoveries_loses_the_file() {
    let mutations = [Mutation::RecoveryDropsFragments, Mutation::FragmentsNamedByNumber];
    assert_violations(RECOVERY, FILE_SURVIVES, &mutations);
}

#[test]
fn removing_a_rule_of_membership_loses_the_file() {
    let mutations = [Mutation::NoRemovalGuard, Mutation::ConcurrentRemovals];
    assert_violations(REMOVALS, FILE_SURVIVES, &mutations);
    // These need a tolerance of two disks after the change.
    let model = ArchiveModel { member_count: 7, data_count: Some(4), ..REMOVALS };
    let mutations = [Mutation::GuardBeforeSetChange, Mutation::FormerMembersComplete];
    assert_violations(model, FILE_SURVIVES, &mutations);
}

#[test]
fn removing_a_rule_of_progress_stalls_the_archive() {
    let mutations = [Mutation::ReachableAreAvailable, Mutation::NoResealing];
    assert_violations(FAULTY_PROPOSER, ARCHIVE_SETTLES, &mutations);
    assert_violations(RECOVERY, ARCHIVE_SETTLES, &[Mutation::DecodeOnlyNamedVersions]);
}
