//! Checks the model of bases, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::bases::{BaseModel, HISTORY_SURVIVES, Mutation, VOTERS_HOLD_BLOCKS};
use veract_models::{check_model, find_violation};

const MODEL: BaseModel = BaseModel { member_count: 3, max_height: 3, mutation: None };

#[test]
fn bases_lose_no_cut_and_no_block() {
    for model in [MODEL, BaseModel { member_count: 5, max_height: 2, ..MODEL }] {
        let checker = check_model(model, 2);
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn removing_a_rule_of_bases_has_a_counterexample() {
    for (mutation, property) in [
        (Mutation::BaseAboveArchive, HISTORY_SURVIVES),
        (Mutation::VoteBeforeBlocks, VOTERS_HOLD_BLOCKS),
        (Mutation::ReadyBeforeCuts, HISTORY_SURVIVES),
        (Mutation::ReadyBeforeFragments, HISTORY_SURVIVES),
        (Mutation::LaggingMemberTakesBase, HISTORY_SURVIVES),
    ] {
        let actions = find_violation(BaseModel { mutation: Some(mutation), ..MODEL }, property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}
