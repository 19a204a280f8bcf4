//! Committees that lie about an idle process, against the auditor.

use veract_blackbox::dishonest::Behavior;
use veract_blackbox::local::collusion::{COLLUSION_UNIT_COUNT, CollusionReport};
use veract_blackbox::run::connect_client;
use veract_cluster::Layout;

use crate::start_with_layout;

/// Also returns the auditor's log.
async fn run_collusion(
    behavior: Behavior,
    colluder_count: usize,
    state_kib: u32,
) -> (CollusionReport, String) {
    let mut injector = start_with_layout(&Layout {
        scheduler_count: 2,
        compute_count: COLLUSION_UNIT_COUNT,
        storage_count: 1,
        checkpoint_slots: Some(4),
        ..Layout::default()
    });
    injector.start_auditor().unwrap();
    let client = connect_client(&injector.cluster.network_file()).await.unwrap();
    let run = || injector.run_collusion(&client, behavior, colluder_count, state_kib);
    let report = tokio::task::block_in_place(run).unwrap();
    (report, std::fs::read_to_string(injector.cluster.get_auditor_state().log_file).unwrap())
}

async fn assert_repaired(behavior: Behavior, colluder_count: usize) {
    let (report, log) = run_collusion(behavior, colluder_count, 0).await;
    assert!(
        report.passed && log.contains("convicts") != report.convicted_nodes.is_empty(),
        "{report:#?}
{log}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_committee_that_forges_a_message_is_convicted() {
    assert_repaired(Behavior::FalseExecution, 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_committee_that_hides_an_outbox_is_convicted() {
    assert_repaired(Behavior::HideOutbox, 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_alter_a_message_under_true_results_are_convicted() {
    assert_repaired(Behavior::AlterMessages, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_invent_a_sender_are_convicted() {
    assert_repaired(Behavior::InventMessages, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_that_is_only_withheld_arrives() {
    assert_repaired(Behavior::WithholdMessages, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proof_above_the_size_limit_is_reported_as_unpublished() {
    let (report, log) = run_collusion(Behavior::AlterMessages, 2, 28 << 10).await;
    assert_eq!((report.unpublished_proof_count, report.convicted_nodes.len()), (1, 0), "{log}");
    assert!(log.contains("--as-administrator"), "{log}");
}
