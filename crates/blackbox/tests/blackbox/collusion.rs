//! Committees that lie about an idle process, against the auditor.

use veract_blackbox::dishonest::Behavior;
use veract_blackbox::local::collusion::COLLUSION_UNIT_COUNT;
use veract_blackbox::run::connect_client;
use veract_cluster::Layout;

use crate::start_with_layout;

async fn assert_repaired(behavior: Behavior, colluder_count: usize) {
    let (scheduler_count, compute_count, storage_count) = (2, COLLUSION_UNIT_COUNT, 1);
    let mut injector = start_with_layout(&Layout {
        scheduler_count,
        compute_count,
        storage_count,
        ..Layout::default()
    });
    let client = connect_client(&injector.cluster.network_file()).await.unwrap();
    let report =
        tokio::task::block_in_place(|| injector.run_collusion(&client, behavior, colluder_count))
            .unwrap();
    let log = std::fs::read_to_string(injector.cluster.get_auditor_state().log_file).unwrap();
    assert!(
        report.passed && log.contains("convicts") != report.convicted_nodes.is_empty(),
        "{report:#?}\n{log}"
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
