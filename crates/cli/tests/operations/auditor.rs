//! The auditor of a local cluster: its life cycle, its status, and damage to its directory.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;
use veract_client::get_wall_time;

use crate::support::{ClusterDirectory, assert_failure, build_command, run_json, wait_until};

fn start_cluster(path: &Path) -> Value {
    let mut command =
        build_command(path, "cluster up --dir . --schedulers 1 --compute 3 --storage 1 --json");
    let output = command.env_remove("VERACT_NO_AUDITOR").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn read_audit(path: &Path) -> Value {
    let output = build_command(path, "network status --json").output().unwrap();
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["audit"].take()
}

/// Runs a short load, and returns the auditor's log once it has audited and saved that.
fn audit_load(path: &Path) -> String {
    run_json(path, "bench chain --rate 200 --duration 1 --processes 20 --skip-audit");
    // A save follows within a second.
    let time = get_wall_time() + 1_500_000;
    wait_until("the audit", || read_audit(path)["audited_time"].as_u64() > Some(time));
    fs::read_to_string(path.join("auditor.log")).unwrap()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[test]
fn auditor_follows_the_cluster_through_restarts_damage_and_a_rollback() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let first_pid = start_cluster(path)["auditor"]["pid"].as_u64().unwrap();
    audit_load(path);
    assert_failure(path, "audit --follow --state-directory auditor", 2, "another auditor uses it");
    let second_pid =
        run_json(path, "cluster restart auditor --dir .")["auditor"]["pid"].as_u64().unwrap();
    assert_ne!(first_pid, second_pid);
    assert!(!audit_load(path).contains("again"));

    run_json(path, "cluster down --dir .");
    assert!(run_json(path, "cluster status --dir .")["auditor"]["pid"].is_null());
    let command = "audit --follow --state-directory auditor --partition 0/2";
    assert_failure(path, command, 2, "it holds the audit of partition 0/1");
    let run_shell = |script| {
        assert!(
            std::process::Command::new("sh")
                .args(["-ec", script])
                .current_dir(path)
                .status()
                .unwrap()
                .success()
        )
    };
    run_shell("mkdir old; cp -a data nodes network.toml old");
    list_files(&path.join("auditor")).iter().for_each(|file| fs::write(file, [0xa5; 100]).unwrap());
    start_cluster(path);
    assert!(audit_load(path).contains("the saved audit is damaged"));

    run_json(path, "cluster down --dir .");
    run_shell("rm -rf data nodes network.registry; mv old/data old/nodes .");
    start_cluster(path);
    let log = audit_load(path);
    assert!(log.contains("the network has lost audited blocks") && !log.contains("proof"), "{log}");

    run_json(path, "cluster up --dir . --no-auditor");
    wait_until("the last report to expire", || read_audit(path).is_null());
    let status = build_command(path, "network status").output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("no auditor runs"), "{status:?}");
}

#[test]
fn shipped_inventory_has_an_auditor_for_the_shipped_service() {
    let (directory, deploy) =
        (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy"));
    fs::copy(deploy.join("inventory.toml"), directory.path().join("inventory.toml")).unwrap();
    let network = run_json(directory.path(), "network init inventory.toml");
    assert_eq!(network["auditors"][0]["http_url"], "http://a1.example:7399");
    let environment =
        fs::read_to_string(directory.path().join("network/auditors/auditor-0.env")).unwrap();
    let service = fs::read_to_string(deploy.join("veract-auditor@.service")).unwrap();
    let variables =
        Vec::from_iter(service.split("${").skip(1).map(|rest| rest.split('}').next().unwrap()));
    assert_eq!(variables.len(), 3);
    assert!(
        variables.iter().all(|name| environment.contains(&format!("\n{name}="))),
        "{environment}"
    );
}
