//! Checks the model of cuts, and that it fails without each of its rules.

use stateright::Checker;
use veract_models::cuts::{
    ARCHIVE_BASES_STAY, BASES_ARE_FINAL, BLOCKS_ARE_UNIQUE, CERTIFIED_BLOCKS_ARE_STORED,
    CERTIFIED_BLOCKS_SURVIVE, CutModel, Disk, Mutation,
};
use veract_models::gate::{self, ONE_LEADER_PER_TERM};
use veract_models::{check_model, find_violation};

const THREAD_COUNT: usize = 2;

/// Returns a model of three members. The counts are of blocks, Starts, campaigns and restarts.
fn build_model(
    [block_count, start_count, max_campaign_count, max_restart_count]: [u8; 4],
) -> CutModel {
    CutModel {
        member_count: 3,
        first_lane_leader: 1,
        max_block_count: block_count.into(),
        max_start_count: start_count.into(),
        max_campaign_count,
        max_restart_count,
        max_archive_base_count: 0,
        disks: &[Disk::Empty, Disk::Unsynced, Disk::Truncated, Disk::Intact],
        mutation: None,
    }
}

fn assert_safe(model: CutModel) {
    let checker = check_model(model, THREAD_COUNT);
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violation(mutation: Mutation, counts: [u8; 4], property: &'static str) {
    let actions =
        find_violation(CutModel { mutation: Some(mutation), ..build_model(counts) }, property);
    println!("{mutation:?}: {actions:?}");
    assert!(actions.is_some(), "{mutation:?} has no counterexample");
}

#[test]
fn rollback_is_safe_across_an_election() {
    assert_safe(build_model([2, 1, 1, 0]));
}

#[test]
fn rollback_is_safe_across_a_restart() {
    assert_safe(CutModel { disks: &[Disk::Empty, Disk::Unsynced], ..build_model([2, 1, 0, 1]) });
}

#[test]
fn generation_continues_safely_across_a_restart_and_an_election() {
    assert_safe(build_model([1, 0, 1, 1]));
}

#[test]
fn starting_from_the_last_known_certificate_voids_a_certified_block() {
    assert_violation(Mutation::BaseIsLastCertificate, [1, 1, 1, 0], CERTIFIED_BLOCKS_SURVIVE);
}

#[test]
fn working_before_the_start_is_certified_reverses_a_rollback() {
    assert_violation(Mutation::NoStartCertificate, [2, 1, 1, 0], BASES_ARE_FINAL);
}

#[test]
fn voting_for_a_cut_of_an_earlier_term_voids_a_certified_block() {
    assert_violation(Mutation::VoteForEarlierTerm, [1, 0, 3, 0], CERTIFIED_BLOCKS_SURVIVE);
}

#[test]
fn appending_a_cut_before_its_blocks_certifies_missing_blocks() {
    let mutation = Some(Mutation::CutBeforeBlocks);
    let model = CutModel { first_lane_leader: 0, mutation, ..build_model([1, 0, 0, 0]) };
    assert!(find_violation(model, CERTIFIED_BLOCKS_ARE_STORED).is_some());
}

#[test]
fn truncating_for_a_pushed_block_overwrites_certified_blocks() {
    assert_violation(Mutation::PushTruncates, [1, 1, 0, 0], CERTIFIED_BLOCKS_ARE_STORED);
}

#[test]
fn selecting_a_node_without_its_incarnation_rebuilds_a_block() {
    assert_violation(Mutation::NoIncarnation, [2, 0, 0, 1], BLOCKS_ARE_UNIQUE);
}

#[test]
fn resuming_a_generation_after_a_lost_start_rebuilds_a_block() {
    assert_violation(Mutation::NoRetirement, [3, 1, 1, 0], BLOCKS_ARE_UNIQUE);
}

#[test]
fn numbering_generations_without_the_term_repeats_a_number() {
    assert_violation(Mutation::NumberWithoutTerm, [0, 2, 1, 0], BLOCKS_ARE_UNIQUE);
}

#[test]
fn removing_the_gate_loses_a_certified_cut() {
    assert_violation(Mutation::NoGate, [1, 0, 1, 1], CERTIFIED_BLOCKS_SURVIVE);
}

#[test]
fn removing_the_min_log_position_loses_a_certified_cut() {
    assert_violation(
        Mutation::Gate(gate::Mutation::NoMinLogPosition),
        [1, 0, 1, 1],
        CERTIFIED_BLOCKS_SURVIVE,
    );
}

#[test]
fn removing_term_adoption_elects_two_cut_leaders() {
    assert_violation(
        Mutation::Gate(gate::Mutation::NoTermAdoption),
        [0, 0, 2, 1],
        ONE_LEADER_PER_TERM,
    );
}

fn build_archive_model(counts: [u8; 4], mutation: Option<Mutation>) -> CutModel {
    CutModel { max_archive_base_count: 1, disks: &[Disk::Empty], mutation, ..build_model(counts) }
}

#[test]
fn archive_base_is_safe_across_an_empty_disk_and_an_election() {
    assert_safe(build_archive_model([1, 0, 1, 1], None));
}

#[test]
fn archive_base_is_safe_across_a_rollback_and_an_election() {
    assert_safe(build_archive_model([1, 1, 1, 0], None));
}

#[test]
fn removing_any_rule_of_archive_bases_loses_certified_blocks() {
    for (mutation, counts, property) in [
        (Mutation::CutTruncatesArchiveBase, [0, 2, 1, 1], ARCHIVE_BASES_STAY),
        (Mutation::LeaderTakesArchiveBase, [1, 1, 1, 0], ARCHIVE_BASES_STAY),
        (Mutation::AbandonedArchiveBaseVotes, [1, 1, 1, 0], CERTIFIED_BLOCKS_ARE_STORED),
    ] {
        let actions = find_violation(build_archive_model(counts, Some(mutation)), property);
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} has no counterexample");
    }
}
