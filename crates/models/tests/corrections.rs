//! Checks the model of corrections, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::corrections::{
    CorrectionModel, FORWARDING_IS_SAFE, Mutation, NO_FALSE_MARK, NO_NEEDLESS_REPAIR,
    NO_REPETITION, REPAIR_COMPLETES,
};
use veract_models::{check_model, find_violation};

const THREAD_COUNT: usize = 2;

fn build_model(colluder_count: u8, mutation: Option<Mutation>) -> CorrectionModel {
    CorrectionModel { max_sequence: 4, max_collusion_count: 3, colluder_count, mutation }
}

#[test]
fn each_true_message_arrives_once_with_any_number_of_colluders() {
    for model in [1, 2, 3].map(|colluder_count| build_model(colluder_count, None)) {
        let checker = check_model(model, THREAD_COUNT);
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn removing_any_rule_repeats_loses_or_marks_a_true_message() {
    for (mutation, colluder_count, property) in [
        (Mutation::NoLookup, 1, NO_REPETITION),
        (Mutation::NoCorrectionChannel, 2, NO_REPETITION),
        (Mutation::EarlyCorrection, 1, NO_REPETITION),
        (Mutation::UncertifiedLookup, 2, FORWARDING_IS_SAFE),
        (Mutation::SingleRequest, 2, REPAIR_COMPLETES),
        (Mutation::CorrectionsOnly, 2, REPAIR_COMPLETES),
        (Mutation::DisputeMarksMessage, 2, NO_FALSE_MARK),
        (Mutation::ProofMarksMessage, 1, NO_FALSE_MARK),
        (Mutation::NumberMarksMessages, 2, NO_FALSE_MARK),
        (Mutation::MarksPrecedeFence, 2, REPAIR_COMPLETES),
        (Mutation::ConfirmByNumber, 2, REPAIR_COMPLETES),
        (Mutation::RepairSkipsCursor, 2, REPAIR_COMPLETES),
        (Mutation::NoRepeatedRequest, 2, REPAIR_COMPLETES),
        (Mutation::NoFence, 2, NO_NEEDLESS_REPAIR),
        (Mutation::ConvictedCursor, 3, NO_NEEDLESS_REPAIR),
        (Mutation::SingleCursor, 1, NO_NEEDLESS_REPAIR),
        (Mutation::UncertifiedCursor, 1, NO_NEEDLESS_REPAIR),
    ] {
        let actions = find_violation(build_model(colluder_count, Some(mutation)), property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}
