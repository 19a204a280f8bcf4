//! Checks the model of a scheduler's rows, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::rows::{LOADED_ROWS_ARE_CURRENT, Mutation, RowModel};
use veract_models::{check_model, find_violation};

const MODEL: RowModel = RowModel {
    max_proposal_count: 3,
    max_request_count: 2,
    max_successor_count: 2,
    mutation: None,
};

#[test]
fn evictions_stale_replicas_and_rollbacks_load_no_old_row() {
    let checker = check_model(MODEL, 2);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn removing_any_rule_loads_an_old_row() {
    for mutation in [
        Mutation::EvictionBeforeCertificate,
        Mutation::NoFilterUpdate,
        Mutation::NoRequestId,
        Mutation::NoGrantCheck,
        Mutation::NoCommitCheck,
        Mutation::NoCountCheck,
    ] {
        let model = RowModel { mutation: Some(mutation), ..MODEL };
        assert!(find_violation(model, LOADED_ROWS_ARE_CURRENT).is_some(), "{mutation:?}");
    }
}
