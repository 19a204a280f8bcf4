//! Checks the models of validators and of their denials, and that they fail without each rule.

use stateright::Checker;
use veract_models::denials::{self, DenialModel, EXPIRY_IS_FINAL, STORED_MESSAGES_ARE_REPORTED};
use veract_models::validators::{
    CERTIFIED_BLOCKS_ARE_VALID, LANE_RECOVERS, Mutation, ROLLBACKS_NEED_FAULTS, ValidatorModel,
};
use veract_models::{check_model, find_violation};

const THREAD_COUNT: usize = 2;
const ONE_BYZANTINE_NODE: ValidatorModel = ValidatorModel {
    validator_count: 3,
    byzantine_count: 1,
    max_height: 2,
    max_start_count: 1,
    max_failure_count: 2,
    mutation: None,
};
const ALL_FIVE_FAIL: ValidatorModel = ValidatorModel {
    validator_count: 5,
    byzantine_count: 0,
    max_height: 1,
    max_start_count: 1,
    max_failure_count: 5,
    mutation: None,
};
const DENIALS: DenialModel = DenialModel { node_count: 3, max_height: 2, mutation: None };

fn assert_safe(model: ValidatorModel) {
    let checker = check_model(model, THREAD_COUNT);
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violations(model: ValidatorModel, property: &'static str, mutations: &[Mutation]) {
    for &mutation in mutations {
        let actions =
            find_violation(ValidatorModel { mutation: Some(mutation), ..model }, property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}

#[test]
fn one_byzantine_validator_gets_no_invalid_block_certified() {
    assert_safe(ONE_BYZANTINE_NODE);
}

#[test]
fn two_byzantine_validators_get_an_invalid_block_certified() {
    let model = ValidatorModel { validator_count: 5, byzantine_count: 2, ..ONE_BYZANTINE_NODE };
    assert!(find_violation(model, CERTIFIED_BLOCKS_ARE_VALID).is_some());
}

#[test]
fn lane_recovers_from_the_loss_of_all_five_validators() {
    assert_safe(ALL_FIVE_FAIL);
}

#[test]
fn removing_a_rule_of_signatures_certifies_an_invalid_block() {
    let mutations = [
        Mutation::NoSecondSignature,
        Mutation::NoHeaderCheck,
        Mutation::NoParentRoot,
        Mutation::StaleState,
        Mutation::UnconfirmedSnapshot,
    ];
    assert_violations(ONE_BYZANTINE_NODE, CERTIFIED_BLOCKS_ARE_VALID, &mutations);
}

#[test]
fn removing_a_rule_of_recovery_stalls_the_lane_or_the_cuts() {
    let mutations = [
        Mutation::CutLeaderTrustsItself,
        Mutation::SignaturesNotStored,
        Mutation::ValidatorsFromRegistry,
        Mutation::SnapshotsNotArchived,
        Mutation::NoSubstitutes,
    ];
    assert_violations(ALL_FIVE_FAIL, LANE_RECOVERS, &mutations);
}

#[test]
fn selecting_a_leader_without_a_second_validator_repeats_the_rollback() {
    let mutations = [Mutation::LeaderWithoutSecondValidator];
    assert_violations(ALL_FIVE_FAIL, ROLLBACKS_NEED_FAULTS, &mutations);
}

#[test]
fn one_byzantine_validator_gets_no_stored_message_denied() {
    let checker = check_model(DENIALS, THREAD_COUNT);
    println!("{DENIALS:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn removing_a_rule_of_reports_denies_a_message_that_has_a_slot() {
    use denials::Mutation;
    for (mutation, property) in [
        (Mutation::NoSecondValidator, STORED_MESSAGES_ARE_REPORTED),
        (Mutation::LaggingValidator, STORED_MESSAGES_ARE_REPORTED),
        (Mutation::IncompleteIndex, STORED_MESSAGES_ARE_REPORTED),
        (Mutation::LastCertifiedBlock, STORED_MESSAGES_ARE_REPORTED),
        (Mutation::NoMajority, STORED_MESSAGES_ARE_REPORTED),
        (Mutation::NoRoot, EXPIRY_IS_FINAL),
        (Mutation::UncertifiedAnswer, EXPIRY_IS_FINAL),
        (Mutation::TimeAtSigning, EXPIRY_IS_FINAL),
    ] {
        let actions = find_violation(DenialModel { mutation: Some(mutation), ..DENIALS }, property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}
