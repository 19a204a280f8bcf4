//! Faults under load on a local cluster.

use std::time::Duration;

use veract_blackbox::check::{Promise, check_history};
use veract_blackbox::collect::collect_final_state;
use veract_blackbox::load::{Load, LoadOptions};
use veract_blackbox::local::{Fault, FaultInjector, FaultPlan, disks};
use veract_blackbox::run::{connect_client, evaluate_run, record_local_run};
use veract_blackbox::workload::MIN_PROCESS_COUNT;
use veract_client::ErrorKind;
use veract_examples::COUNTER;
use veract_protocol::{LaneId, NodeRole, SecretKey};

use crate::{LOAD, start_cluster};

fn start_audited_cluster() -> FaultInjector {
    let mut injector = start_cluster();
    injector.start_auditor().unwrap();
    injector
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn promises_hold_under_every_kind_of_fault() {
    check_every_kind_of_fault(start_cluster()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn auditor_accuses_no_honest_unit_under_every_kind_of_fault() {
    check_every_kind_of_fault(start_audited_cluster()).await;
}

async fn check_every_kind_of_fault(mut injector: FaultInjector) {
    let client = connect_client(&injector.cluster.network_file()).await.unwrap();
    let plan = FaultPlan::generate(LOAD.seed, FaultPlan::FULL_LENGTH, Duration::from_secs(2));
    let history = record_local_run(&client, LOAD, &mut injector, &plan).await.unwrap();
    let report = evaluate_run(&history, Some(&client)).await.unwrap();
    assert!(report.passed, "{report:#?}");

    let evidence_counts = [
        report.delivery_count,
        report.timer_entry_count,
        report.settlement_count,
        report.abandoned_cascade_count,
        report.outage_message_count,
        report.convicted_nodes.len(),
        history.refusals.len(),
        report.upgrade_count,
        report.feed_result_count,
    ];
    assert!(!evidence_counts.contains(&0), "{report:#?}");
    for kind in ["resubmission", "log_page", "head", "final_head", "state", "query"] {
        assert!(report.answer_counts.contains_key(kind), "no {kind} in {report:#?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn promises_hold_when_executed_blocks_are_lost() {
    check_lost_blocks(start_cluster()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn auditor_accuses_no_honest_unit_when_executed_blocks_are_lost() {
    check_lost_blocks(start_audited_cluster()).await;
}

async fn check_lost_blocks(mut injector: FaultInjector) {
    let client = connect_client(&injector.cluster.network_file()).await.unwrap();
    let plan = FaultPlan::generate_leader_faults(10, Duration::from_secs(1));
    // A lost slot gets another entry only if several messages compete for its process.
    let load = LoadOptions { rate: 9_000, hot_rate: 200, process_count: MIN_PROCESS_COUNT, ..LOAD };
    let history = record_local_run(&client, load, &mut injector, &plan).await.unwrap();
    let report = evaluate_run(&history, Some(&client)).await.unwrap();
    assert!(report.passed, "{report:#?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn promises_hold_while_lanes_are_added() {
    let mut injector = start_audited_cluster();
    let client = connect_client(&injector.cluster.network_file()).await.unwrap();
    let faults = vec![
        Fault::AddLanes,
        Fault::KillAllAndLoseDisks,
        Fault::KillLeader,
        Fault::OldDisk,
        Fault::Kill(NodeRole::Compute),
        Fault::LoseUncertifiedProposals,
        Fault::KillAll,
    ];
    let plan = FaultPlan { faults, interval: Duration::from_secs(2) };
    let history = record_local_run(&client, LOAD, &mut injector, &plan).await.unwrap();
    let report = evaluate_run(&history, Some(&client)).await.unwrap();
    assert!(report.passed, "{report:#?}");
    let added_logs = &history.processes[LOAD.process_count..];
    assert!(added_logs.iter().map(|log| log.entries.len()).sum::<usize>() > 2 * added_logs.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn promises_hold_when_disks_of_leaders_and_validators_are_full_or_hung() {
    crate::cluster_permits::acquire_cluster_permit();
    let executable = std::path::Path::new(env!("CARGO_BIN_EXE_veract-blackbox"));
    let (directory, layout) = (std::env::temp_dir(), veract_cluster::Layout::default());
    let mut injector = tokio::task::block_in_place(|| {
        FaultInjector::start_with_disk_faults(
            executable, executable, &directory, &layout, LOAD.seed,
        )
    })
    .unwrap();
    let client = connect_client(&injector.cluster.network_file()).await.unwrap();
    let faults = vec![Fault::Kill(NodeRole::Scheduler)];
    let plan = FaultPlan { faults, interval: Duration::from_secs(2) }.with_disk_faults(LOAD.seed);
    let history = record_local_run(&client, LOAD, &mut injector, &plan).await.unwrap();
    let report = evaluate_run(&history, Some(&client)).await.unwrap();
    assert!(report.passed, "{report:#?}");
}

/// Extends a fault to the file beside a node's key that would reveal it, if the node has written one.
fn remove_log_positions(config_file: &std::path::Path) {
    _ = std::fs::remove_file(config_file.with_file_name("node.key.positions"));
}

/// No protocol survives the loss of every disk, so this run must fail the check.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn loss_of_every_disk_is_reported() {
    let cluster = &start_cluster().cluster;
    let client = connect_client(&cluster.network_file()).await.unwrap();
    let load = Load::start(&client, LOAD).await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    let mut history = load.finish().await;

    cluster.kill_all_nodes().unwrap();
    for node in cluster.nodes() {
        remove_log_positions(&node.config);
        _ = std::fs::remove_file(node.config.with_file_name("network.registry"));
        std::fs::remove_dir_all(node.data_directory).unwrap();
    }
    cluster.start_all_nodes().unwrap();
    let client = connect_client(&cluster.network_file()).await.unwrap();
    collect_final_state(&client, &mut history).await.unwrap();
    let verdict = check_history(&history).unwrap();
    assert!(verdict[&Promise::P1].count >= history.submissions.len(), "{verdict:#?}");
}

/// Compute units that keep running hold states of the lost log, whose slots storage binds again once
/// the operator has accepted the loss.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn state_of_a_lost_log_is_refused_after_every_disk_is_rolled_back() {
    let cluster = &start_cluster().cluster;
    let client = connect_client(&cluster.network_file()).await.unwrap();
    let (key, module) = (SecretKey::generate(), client.upload_module(COUNTER.bytes).await.unwrap());
    let process = client.spawn(&key, module, None, "").await.unwrap();
    let restart_storage = |change_disk: fn(&_) -> std::io::Result<()>| {
        let mut nodes = cluster.nodes();
        nodes.retain(|node| node.role == NodeRole::Storage);
        cluster.stop_nodes(&nodes).unwrap();
        nodes.iter().try_for_each(change_disk).unwrap();
        nodes.iter().for_each(|node| remove_log_positions(&node.config));
        cluster.start_all_nodes().unwrap();
    };

    restart_storage(disks::copy_disk);
    client.settle(client.sign_message(&key, process, "lost")).await.unwrap();
    restart_storage(disks::restore_disk);
    let deadline = std::time::Instant::now() + Duration::from_secs(90);
    while client.registry().recovery_epoch() == 0
        || cluster.wait_until_ready(Duration::from_secs(5)).is_err()
    {
        assert!(std::time::Instant::now() < deadline, "the network has not recovered");
        for node in cluster.nodes().iter().filter(|node| node.role == NodeRole::Storage) {
            let config = veract_config::NodeConfig::read(&node.config).unwrap();
            _ = veract_node::accept_data_loss(&config, &[LaneId::CONTROL, LaneId(0)]).await;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        _ = client.with_timeout(Duration::from_secs(1)).refresh_registry().await;
    }

    // Slot 2 is first the head, and then an earlier slot.
    for expected_slot in [2, 3] {
        assert_eq!(client.send(&key, process, "new").await.unwrap().slot(), expected_slot);
        let log_hash = client.read_log(process, 2..=2, false).await.unwrap().entries[0].log_hash();
        match client.with_timeout(Duration::from_secs(5)).read_state(process, Some(2)).await {
            Ok(answer) => assert_eq!(answer.log_hash, log_hash),
            Err(error) => assert_ne!(error.kind(), ErrorKind::InvalidInput, "{error}"),
        }
    }
}
