//! Process memory, against its own limit and against a compute unit's budget.

use futures::future::join_all;
use veract_protocol::Status;

use crate::capped_cluster::{COMPUTE_MEMORY_MIB, CappedCluster, get_root_status, spawn_stress};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs 12 GiB of memory"]
async fn process_with_nearly_the_largest_memory_runs_and_is_read() {
    let cluster = CappedCluster::start(4_000).await;
    for (command, expected) in [
        ("grow 1000000", Status::Success),
        ("dirty 1000", Status::Success),
        ("grow 100000", Status::Aborted),
    ] {
        assert_eq!(get_root_status(&cluster.settle_command(command).await), expected, "{command}");
    }
    assert_eq!(cluster.client.read_state(cluster.process, None).await.unwrap().slot, 4);
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs 15 GiB of memory"]
async fn states_far_above_the_budget_use_bounded_memory() {
    let cluster = CappedCluster::start(COMPUTE_MEMORY_MIB + 4_500).await;
    let CappedCluster { client, key, .. } = &cluster;
    let client = &client.with_timeout(std::time::Duration::from_secs(120));
    let command = format!("grow {}", COMPUTE_MEMORY_MIB * 1024 / 4);
    let processes = join_all((0..64).map(|_| spawn_stress(client, key, &command))).await;
    for answer in join_all(processes.iter().map(|process| client.query(*process, None, ""))).await {
        assert_eq!(answer.unwrap().value.status, Status::Success);
    }
    let settle_message = |process: &_| client.settle(client.sign_message(key, *process, "dirty 1"));
    for settled in join_all(processes.iter().map(settle_message)).await {
        assert_eq!(get_root_status(&settled.unwrap().1), Status::Success);
    }
    cluster.assert_healthy().await;
}

/// jemalloc silently uses its defaults if the binary's symbol does not have the expected name.
#[test]
fn allocator_accepts_the_options_of_the_binary() {
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_veract"));
    let output = command.arg("--version").env("_RJEM_MALLOC_CONF", "confirm_conf:true").output();
    let report = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(report.contains("Set conf value: cache_oblivious:false"), "{report}");
    assert!(!report.contains("Invalid conf"), "{report}");
}
