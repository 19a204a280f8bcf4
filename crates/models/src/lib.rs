//! Exhaustive models of the protocols whose safety is not inherited from Raft.
//!
//! Each model has a `Mutation` type that removes one rule. The tests require a counterexample for
//! every mutation, which shows both that the rule is necessary and that the properties can fail.

pub mod archive;
pub mod archive_drains;
pub mod archive_gaps;
pub mod bases;
pub mod corrections;
pub mod cuts;
pub mod denials;
pub mod gate;
pub mod grants;
pub mod premises;
pub mod retention;
pub mod row_files;
pub mod rows;
pub mod standbys;
pub mod validators;

use std::{fmt::Debug, hash::Hash, process::ExitCode};

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Explores `model` breadth first until its state space is exhausted or a safety property fails.
pub fn check_model<M>(model: M, thread_count: usize) -> impl Checker<M>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync + 'static,
    M::Action: Clone + PartialEq + Send + Sync,
{
    model
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join()
}

/// Returns an execution of `model` that violates `property`, whatever the others do.
pub fn find_violation<M>(model: M, property: &'static str) -> Option<Vec<M::Action>>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync + 'static,
    M::Action: Clone + PartialEq + Send + Sync,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    checker.spawn_bfs().join().discovery(property).map(|path| path.into_actions())
}

/// Checks `model`, and prints its state count and any counterexample to a safety property.
pub fn report_check<M>(model: M) -> ExitCode
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    const THREAD_COUNT: usize = 4;

    let checker = check_model(model, THREAD_COUNT);
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
    for property in checker.model().properties() {
        if property.expectation == Expectation::Always
            && let Some(path) = checker.discovery(property.name)
        {
            println!("counterexample to \"{}\":", property.name);
            path.into_actions().iter().for_each(|action| println!("  {action:?}"));
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
