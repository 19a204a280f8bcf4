//! Checks the grant model, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::check_model;
use veract_models::grants::{GrantModel, Mutation, NO_HONEST_CONVICTION, SLOTS_ARE_CONSECUTIVE};

const THREAD_COUNT: usize = 2;
const HONEST: GrantModel = GrantModel {
    max_request_count: 3,
    max_proposal_count: 3,
    max_record_count: 5,
    dishonest_scheduler: None,
    mutation: None,
};

fn assert_safe(model: GrantModel) {
    let checker = check_model(model, THREAD_COUNT);
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violation(mutation: Mutation, property: &'static str) {
    let model = GrantModel {
        mutation: Some(mutation),
        max_request_count: 2,
        max_record_count: 3,
        ..HONEST
    };
    check_model(model, 1).assert_any_discovery(property);
}

#[test]
fn crashes_pauses_and_failovers_convict_nobody() {
    assert_safe(HONEST);
}

#[test]
fn dishonest_scheduler_cannot_fork_the_log_or_convict_its_peer() {
    assert_safe(GrantModel {
        dishonest_scheduler: Some(0),
        max_request_count: 2,
        max_proposal_count: 2,
        max_record_count: 4,
        ..HONEST
    });
}

#[test]
fn removing_fencing_convicts_an_honest_scheduler() {
    assert_violation(Mutation::NoFencing, NO_HONEST_CONVICTION);
}

#[test]
fn removing_the_nonce_convicts_an_honest_scheduler() {
    assert_violation(Mutation::NoNonce, NO_HONEST_CONVICTION);
}

#[test]
fn signing_under_an_uncertified_grant_convicts_an_honest_scheduler() {
    assert_violation(Mutation::NoGrantCertificate, NO_HONEST_CONVICTION);
}

#[test]
fn removing_the_continuity_check_breaks_the_slot_sequence() {
    assert_violation(Mutation::NoContinuity, SLOTS_ARE_CONSECUTIVE);
}
