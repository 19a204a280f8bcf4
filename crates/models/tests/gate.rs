//! Checks the restart gate model, and that it fails without each of its rules.

use std::{collections::HashSet, mem::discriminant};

use stateright::{Checker, Model};
use veract_models::check_model;
use veract_models::gate::{
    Action, CERTIFIED_BLOCKS_SURVIVE, Disk, GateModel, Mutation, ONE_LEADER_PER_TERM,
};

const THREAD_COUNT: usize = 2;
const THREE_MEMBERS: GateModel = GateModel {
    member_count: 3,
    max_rolled_back_count: 1,
    max_restart_count: 1,
    max_campaign_count: 2,
    disks: &[Disk::Empty, Disk::Intact, Disk::OldMetadata, Disk::Truncated],
    can_lose_responses: true,
    mutation: None,
};
const FIVE_MEMBERS: GateModel = GateModel {
    member_count: 5,
    max_rolled_back_count: 2,
    max_restart_count: 1,
    max_campaign_count: 1,
    disks: &[Disk::Empty],
    can_lose_responses: false,
    mutation: None,
};

fn assert_safe(model: GateModel) {
    let checker = check_model(model, THREAD_COUNT);
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violation(model: GateModel, property: &'static str) {
    let checker = check_model(model, THREAD_COUNT);
    let actions = checker.assert_any_discovery(property).into_actions();
    println!(
        "{:?}: {} steps, {} states",
        model.mutation,
        actions.len(),
        checker.unique_state_count()
    );
}

/// Explores every execution whose steps have the variants of `schedule`, with any field values.
fn can_lose_block(model: GateModel, schedule: &[Action]) -> bool {
    let mut states: HashSet<_> = model.init_states().into_iter().collect();
    for expected in schedule {
        let steps = states.iter().flat_map(|state| model.next_steps(state));
        states = steps
            .filter(|(action, _)| discriminant(action) == discriminant(expected))
            .map(|(_, state)| state)
            .collect();
    }
    states.iter().any(|state| !(model.property(CERTIFIED_BLOCKS_SURVIVE).condition)(&model, state))
}

#[test]
fn three_members_are_safe_across_two_elections() {
    assert_safe(THREE_MEMBERS);
}

#[test]
fn three_members_are_safe_across_two_restarts() {
    assert_safe(GateModel { max_restart_count: 2, max_campaign_count: 1, ..THREE_MEMBERS });
}

#[test]
fn five_members_are_safe_with_an_empty_disk() {
    assert_safe(FIVE_MEMBERS);
}

#[test]
fn removing_the_gate_loses_a_certified_block() {
    assert_violation(
        GateModel { mutation: Some(Mutation::NoGate), ..FIVE_MEMBERS },
        CERTIFIED_BLOCKS_SURVIVE,
    );
}

#[test]
fn removing_retraction_loses_a_certified_block() {
    assert_violation(
        GateModel { mutation: Some(Mutation::NoRetraction), ..FIVE_MEMBERS },
        CERTIFIED_BLOCKS_SURVIVE,
    );
}

#[test]
fn removing_the_min_log_position_loses_a_certified_block() {
    assert_violation(
        GateModel { mutation: Some(Mutation::NoMinLogPosition), ..FIVE_MEMBERS },
        CERTIFIED_BLOCKS_SURVIVE,
    );
}

#[test]
fn removing_term_adoption_elects_two_leaders() {
    assert_violation(
        GateModel { mutation: Some(Mutation::NoTermAdoption), ..THREE_MEMBERS },
        ONE_LEADER_PER_TERM,
    );
}

#[test]
fn opening_the_gate_before_catch_up_loses_a_certified_block() {
    // The counterexample has 13 steps, too many for a quick unrestricted search.
    let append = Action::Append { term: 0, to: 0, is_response_lost: false };
    let restart = Action::Restart { member: 0, disk: Disk::Empty, nonce: 0 };
    let poll = Action::Poll { from: 0, to: 0, is_response_lost: false };
    let campaign = Action::Campaign { member: 0 };
    let vote = Action::RequestVote { from: 0, to: 0, is_response_lost: false };
    let schedule = [
        append, append, restart, poll, poll, poll, restart, poll, poll, poll, campaign, vote, vote,
    ];
    let model = GateModel { max_restart_count: 2, ..FIVE_MEMBERS };
    assert!(!can_lose_block(model, &schedule));
    assert!(can_lose_block(
        GateModel { mutation: Some(Mutation::ReadyBeforeCatchUp), ..model },
        &schedule
    ));
}

#[test]
fn exceeding_the_rollback_tolerance_loses_a_certified_block() {
    let disks = &[Disk::Truncated];
    let model = GateModel {
        max_rolled_back_count: 2,
        max_restart_count: 2,
        max_campaign_count: 1,
        disks,
        ..THREE_MEMBERS
    };
    assert_violation(model, CERTIFIED_BLOCKS_SURVIVE);
}
