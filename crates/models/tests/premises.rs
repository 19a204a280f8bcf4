//! Checks the premise model, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::premises::{
    ADMITTED_BLOCKS_CLOSE, CONFIRMED_MESSAGES_ARE_DELIVERED, DELIVERIES_HAVE_SOURCES, Mutation,
    PremiseModel, REPLICAS_ACCEPT_CUTS, ROLLBACKS_DO_NOT_REPEAT,
};
use veract_models::{check_model, find_violation};

const THREAD_COUNT: usize = 2;
const MODEL: PremiseModel =
    PremiseModel { max_block_count: 4, max_start_count: 2, kept_hash_count: None, mutation: None };
const EXPIRY: PremiseModel = PremiseModel { max_start_count: 1, kept_hash_count: Some(1), ..MODEL };

#[test]
fn dishonest_scheduler_and_unit_neither_stall_cuts_nor_deliver_void_messages() {
    let checker = check_model(MODEL, THREAD_COUNT);
    println!("{MODEL:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn removing_any_rule_violates_its_property() {
    for (mutation, property) in [
        (Mutation::NoEqualPremises, ADMITTED_BLOCKS_CLOSE),
        (Mutation::NoPremiseGeneration, ADMITTED_BLOCKS_CLOSE),
        (Mutation::NoSenderCheck, ADMITTED_BLOCKS_CLOSE),
        (Mutation::OpenBlocks, ADMITTED_BLOCKS_CLOSE),
        (Mutation::NoClosure, DELIVERIES_HAVE_SOURCES),
        (Mutation::NoUnitUndo, DELIVERIES_HAVE_SOURCES),
        (Mutation::TentativeConfirmation, CONFIRMED_MESSAGES_ARE_DELIVERED),
    ] {
        let actions = find_violation(PremiseModel { mutation: Some(mutation), ..MODEL }, property);
        println!("{mutation:?}: {:?} steps", actions.as_ref().map(Vec::len));
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}

#[test]
fn expired_premises_cause_at_most_one_rollback_each() {
    let checker = check_model(EXPIRY, THREAD_COUNT);
    println!("{EXPIRY:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn removing_any_rule_of_expired_premises_violates_its_property() {
    for (mutation, property) in [
        (Mutation::ExpiredPremiseHolds, DELIVERIES_HAVE_SOURCES),
        (Mutation::ExpiredPremiseIsAdmitted, ROLLBACKS_DO_NOT_REPEAT),
        (Mutation::HashesFollowOwnHeads, REPLICAS_ACCEPT_CUTS),
    ] {
        let actions = find_violation(PremiseModel { mutation: Some(mutation), ..EXPIRY }, property);
        println!("{mutation:?}: {:?} steps", actions.as_ref().map(Vec::len));
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}
