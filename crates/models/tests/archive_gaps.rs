//! Checks the model of deletions after accepted losses, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::archive_gaps::{Mutation::*, *};
use veract_models::{check_model, find_violation};

const MODEL: GapModel = GapModel { max_loss_count: 2, mutation: None };

#[test]
fn deletions_pass_losses_and_remove_only_archived_blocks() {
    let checker = check_model(MODEL, 2);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
    let unsafe_mutations = [
        DeletePrefix,
        DeleteOverlapping,
        QueryCrossesGap,
        LostFileCounts,
        AbandonCompleteFile,
        DiscardPrefix,
        BaseSkipsGap,
    ];
    let violations = unsafe_mutations.map(|mutation| (mutation, DELETIONS_ARE_COVERED));
    for (mutation, property) in violations.into_iter().chain([(DeleteInOrder, DELETION_CONTINUES)])
    {
        let actions = find_violation(GapModel { mutation: Some(mutation), ..MODEL }, property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}
