//! Exhaustive models of the two protocols whose safety is not inherited from Raft.
//!
//! Each model has a `Mutation` type that removes one rule. The tests require a counterexample for
//! every mutation, which shows both that the rule is necessary and that the properties can fail.

pub mod gate;
pub mod grants;

use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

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
