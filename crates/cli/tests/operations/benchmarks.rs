//! `veract bench`, at sizes that check its accounting and not its speed.

use std::thread;
use std::time::SystemTime;

use serde_json::{Value, json};

use crate::cluster_permits::acquire_cluster_permit;
use crate::support::{SMALL_LAYOUT, assert_failure, build_command, run_json, start_cluster};

/// Runs a benchmark that starts its own cluster, and checks that it deletes that cluster.
fn run_standalone(arguments: &str) -> Value {
    acquire_cluster_permit();
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(directory.path(), arguments);
    let output =
        command.env_remove("VERACT_NETWORK").args(["--json", "--dir", "."]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    serde_json::from_slice(&output.stdout).unwrap()
}

#[track_caller]
fn assert_fields(report: &Value, expected: Value) {
    for (key, value) in expected.as_object().unwrap() {
        assert_eq!(&report[key], value, "{key} in {report}");
    }
}

#[test]
fn market_settles_every_bid_despite_a_fault() {
    let report = run_standalone(
        "bench market --processes 200 --rate 600 --duration 2 --query-rate 20 --fault kill-scheduler",
    );
    assert_fields(
        &report,
        json!({"bid_count": 100, "unsettled_count": 0, "median_cascade_depth": 10, "audit": "passed"}),
    );
    assert_fields(&report["queries"], json!({"count": 40, "failed_count": 0}));
    assert!(report["fault_node"].as_str().unwrap().starts_with("scheduler"));
    assert!(report["cpu_us_per_message"].as_f64().unwrap() > 0.0);
}

#[test]
fn market_measures_the_end_of_a_fault() {
    let report = run_standalone(
        "bench market --processes 200 --rate 600 --duration 3 --fault kill-committee --fault-at 1 --fault-duration 1",
    );
    assert_fields(&report, json!({"bid_count": 150, "unsettled_count": 0, "audit": "passed"}));
    let period = &report["fault_period"];
    assert_fields(period, json!({"start_s": 1.0, "end_s": 2.0}));
    assert_eq!(period["nodes"].as_array().unwrap().len(), 2);
    assert_eq!(period["after"]["worst_second_p99_ms"], report["seconds"][2]["settlement_p99_ms"]);
}

#[test]
fn cold_auctions_are_reported_beside_the_phases() {
    run_cold_auctions("");
}

#[test]
fn dormant_and_retiring_processes_pass_the_audit() {
    let report = run_standalone(
        "bench chain --processes 20 --rate 100 --duration 1 --dormant-processes 50 --dormant-wait 0 --churn-rate 40",
    );
    assert_fields(&report, json!({"unsettled_count": 0, "audit": "passed"}));
    assert_fields(&report["churn"], json!({"count": 40, "failed_count": 0}));
    assert!(report["role_memory_bytes"]["storage"].as_u64().unwrap() > 0);
}

fn run_cold_auctions(options: &str) -> Value {
    let report = run_standalone(&format!(
        "bench market --processes 200 --rate 600 --phases 600:1,1200:1 --cold-auctions 30 --cold-duration 1{options}",
    ));
    assert_fields(&report, json!({"bid_count": 150, "message_count": 1800, "audit": "passed"}));
    assert_fields(&report["cold_auctions"], json!({"count": 30, "failed_count": 0}));
    report
}

#[test]
fn cold_auctions_with_histories_and_old_results_are_reported() {
    let report = run_cold_auctions(" --cold-at 0 --cold-history 3 --old-results 20");
    assert_fields(&report["old_results"], json!({"count": 20, "failed_count": 0}));
}

#[test]
fn bids_that_expire_in_an_outage_are_unsettled_but_no_violation() {
    acquire_cluster_permit();
    let directory = tempfile::tempdir().unwrap();
    let arguments = "bench market --processes 200 --rate 120 --duration 15 --timeout 10 --json --dir . \
        --fault kill-all --fault-at 1 --fault-duration 14";
    let output =
        build_command(directory.path(), arguments).env_remove("VERACT_NETWORK").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_fields(&report, json!({"bid_count": 150, "audit": "passed"}));
    let absent_count = report["absent_nonces"].as_array().unwrap().len() as u64;
    assert!((1..=report["unsettled_count"].as_u64().unwrap()).contains(&absent_count), "{report}");
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn generators_share_one_chain_run() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let directory = &cluster.directory().0;
    // Also compiles the module, so that the set-up of the shared run is short.
    let report = run_json(
        directory,
        "bench chain --processes 20 --rate 10 --duration 0.1 --seed 1 --skip-audit",
    );
    assert_fields(&report, json!({"message_count": 10, "audit": "skipped"}));
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let run_generator = |index| {
        let arguments =
            "bench chain --processes 20 --rate 1000 --duration 1 --seed 1 --generator-count 2";
        run_json(directory, &format!("{arguments} --generator-index {index} --start-at {start_at}"))
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            assert_fields(&run_generator(1), json!({"message_count": 500, "audit": "skipped"}))
        });
        assert_fields(&run_generator(0), json!({"message_count": 500, "audit": "passed"}));
    });
}

#[test]
fn trace_and_single_run_on_an_existing_network() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let directory = &cluster.directory().0;
    let rows = "time_us,bidder,auction,amount\n9,ann,vase,1.5\n9,ann,vase,1.5\n5,bob,lamp,3\n7,bob,rug,0\n";
    std::fs::write(directory.join("bids.csv"), rows).unwrap();
    let report = run_json(directory, "bench market --trace bids.csv");
    assert_fields(
        &report,
        json!({"bid_count": 4, "accepted_bid_count": 2, "message_count": 37, "audit": "passed"}),
    );
    let report = run_json(directory, "bench state --state-mib 64 --duration 1");
    assert_eq!((&report["audit"], &report["accepted_bid_count"]), (&"passed".into(), &10.into()));
    let report = run_json(directory, "bench single --rate 200 --duration 0.5 --neighbor trapping");
    assert_fields(&report, json!({"message_count": 100, "audit": "passed"}));
    assert_fields(&report["neighbor"], json!({"count": 500, "failed_count": 0}));
    assert_failure(
        directory,
        "bench market --rate 1e8 --duration 86400",
        2,
        "not enough free space",
    );
    assert_failure(directory, "bench market --fault kill-storage", 2, "omit --network");
    assert_failure(directory, "bench market --rate 0", 2, "positive number");
}

#[test]
fn replay_builds_the_exact_slot_count() {
    assert_fields(
        &run_standalone("bench replay --slots 1003"),
        json!({"slot_count": 1003, "violations": []}),
    );
}
