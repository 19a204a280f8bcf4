//! Checks the grant model, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::grants::{
    GRANTS_CONTINUE_THE_LOG, GRANTS_END_WITH_THEIR_GENERATION, GrantModel, Mutation,
    NO_HONEST_CONVICTION, SLOTS_ARE_CONSECUTIVE,
};
use veract_models::{check_model, find_violation};

const THREAD_COUNT: usize = 2;
const HONEST: GrantModel = GrantModel {
    max_request_count: 3,
    max_proposal_count: 3,
    max_successor_count: 0,
    max_empty_block_count: 0,
    max_record_count: 5,
    dishonest_scheduler: None,
    mutation: None,
};
const GENERATIONS: GrantModel =
    GrantModel { max_request_count: 2, max_proposal_count: 2, max_successor_count: 2, ..HONEST };
const VALIDATORS: GrantModel = GrantModel {
    max_request_count: 1,
    max_empty_block_count: 2,
    max_record_count: 6,
    ..GENERATIONS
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
    assert!(find_violation(model, property).is_some());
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

#[test]
fn rollbacks_restarts_and_failovers_convict_nobody() {
    assert_safe(GENERATIONS);
}

#[test]
fn repeated_rollbacks_of_one_sequencer_convict_nobody() {
    assert_safe(GrantModel {
        max_request_count: 1,
        max_proposal_count: 3,
        max_successor_count: 3,
        ..GENERATIONS
    });
}

#[test]
fn dishonest_scheduler_cannot_fork_the_log_across_a_rollback() {
    assert_safe(GrantModel {
        dishonest_scheduler: Some(0),
        max_request_count: 1,
        max_record_count: 4,
        ..GENERATIONS
    });
}

#[test]
fn removing_any_rule_of_successors_convicts_an_honest_scheduler() {
    for (mutation, max_request_count) in [
        (Mutation::NoSuccessor, 1),
        (Mutation::NoEpochOrder, 1),
        (Mutation::SuccessorAfterRestart, 2),
        (Mutation::RequestedNonceIsKept, 1),
    ] {
        let model = GrantModel {
            mutation: Some(mutation),
            max_request_count,
            max_record_count: 4,
            ..GENERATIONS
        };
        let actions = find_violation(model, NO_HONEST_CONVICTION);
        println!("{mutation:?}: {:?} steps", actions.as_ref().map(Vec::len));
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}

#[test]
fn adopting_a_successor_without_an_undo_leaves_the_log() {
    let model = GrantModel { mutation: Some(Mutation::NoUndo), ..GENERATIONS };
    assert!(find_violation(model, GRANTS_CONTINUE_THE_LOG).is_some());
}

#[test]
fn successors_after_empty_first_blocks_convict_nobody() {
    assert_safe(VALIDATORS);
}

#[test]
fn removing_any_rule_of_due_successors_convicts_a_scheduler_or_keeps_its_grant() {
    for (mutation, property) in [
        (Mutation::SuccessorIsNotFirst, NO_HONEST_CONVICTION),
        (Mutation::UncheckedSuccessor, NO_HONEST_CONVICTION),
        (Mutation::SnapshotOmitsDueSuccessor, GRANTS_END_WITH_THEIR_GENERATION),
    ] {
        let actions =
            find_violation(GrantModel { mutation: Some(mutation), ..VALIDATORS }, property);
        println!("{mutation:?}: {:?} steps", actions.as_ref().map(Vec::len));
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}
