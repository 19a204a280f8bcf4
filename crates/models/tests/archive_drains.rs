//! Checks the model of drains, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::archive_drains::{Mutation::*, *};
use veract_models::{check_model, find_violation};

const THREAD_COUNT: usize = 2;
const FAULTS: DrainModel = DrainModel {
    member_count: 5,
    max_drain_count: 2,
    max_fault_count: 3,
    max_silent_count: 1,
    max_remote_count: 0,
    can_restore: false,
    mutation: None,
};
const RESTORE: DrainModel = DrainModel {
    member_count: 7,
    max_drain_count: 4,
    max_fault_count: 1,
    max_silent_count: 0,
    can_restore: true,
    ..FAULTS
};
const SITES: DrainModel = DrainModel {
    member_count: 10,
    max_fault_count: 1,
    max_silent_count: 0,
    max_remote_count: 3,
    ..FAULTS
};

fn assert_safe_only_with_rules(model: DrainModel, violations: &[(Mutation, &'static str)]) {
    let checker = check_model(model, THREAD_COUNT);
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
    for &(mutation, property) in violations {
        let actions = find_violation(DrainModel { mutation: Some(mutation), ..model }, property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}

#[test]
fn drains_survive_damage_silence_and_lost_disks() {
    let mutations =
        [SilenceConsents, InventoryCounts, OneFileSuffices, AnswerOutlastsDisk, CheckOutlastsDrain];
    assert_safe_only_with_rules(FAULTS, &mutations.map(|mutation| (mutation, RELEASE_IS_SAFE)));
}

#[test]
fn drains_survive_a_restore() {
    assert_safe_only_with_rules(RESTORE, &[(RestoreExemptsLayout, RELEASE_IS_SAFE)]);
}

#[test]
fn any_sites_leave_a_layout_with_slack() {
    let violations = [
        (NoSlack, FILES_HAVE_SLACK),
        (SiteAlwaysLimits, TIER_HAS_LAYOUT),
        (SiteNeverLimits, FILES_SURVIVE_SITE),
    ];
    assert_safe_only_with_rules(SITES, &violations);
}
