//! A network that has recovered from a loss of data, beside what is left of its abandoned history.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use veract_client::{Client, ClientError};
use veract_cluster::Cluster;
use veract_protocol::policy::{PolicyAction, PolicyCommand};
use veract_protocol::{Hash, Height, LaneId, NodeRole, SecretKey, decode};

use crate::local_states::{copy_directory, get_counter};
use crate::restore_inputs::remove_registry_files;
use crate::support::*;

const ALL_STORAGE: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

fn start_network(options: &str) -> (ClusterDirectory, Cluster) {
    let directory = ClusterDirectory::new();
    let layout = "--schedulers 2 --compute 3 --storage 3";
    run_json(directory.path(), &format!("cluster up --dir . {layout}{options}"));
    run_json(directory.path(), "key generate --out user.key");
    let cluster = directory.open_cluster().unwrap();
    (directory, cluster)
}

fn spawn_process(directory: &Path) -> String {
    let spawned = run_json(directory, "spawn example:stress --key user.key --wait");
    spawned["process"].as_str().unwrap().to_owned()
}

/// Sends `command` to a stress process, waits for its cascade, and returns its slot.
fn settle_command(directory: &Path, process: &str, command: &str) -> u64 {
    let payload = hex::encode(command);
    let arguments = format!("send {process} --key user.key --wait --data-hex {payload}");
    run_json(directory, &arguments)["slot"].as_u64().unwrap()
}

/// Returns the message ids that a listing command prints, and whether it succeeds.
fn list_message_ids(directory: &Path, arguments: &str) -> (Vec<Value>, bool) {
    let output = build_command(directory, arguments).arg("--json").output().unwrap();
    let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let ids = rows.filter_map(|row| row.unwrap().get("message_id").cloned());
    (ids.collect(), output.status.success())
}

/// Restarts storage-0, so that it has every block, and backs it up to `name`.
fn create_backup(directory: &Path, name: &str) {
    run_json(directory, "cluster restart --dir . storage-0");
    run_json(directory, &format!("backup --config nodes/storage-0/node.toml --out {name}"));
}

fn accept_data_loss(directory: &Path, name: &str) {
    run_json(directory, &format!("network accept-data-loss --config nodes/{name}/node.toml --yes"));
}

/// Fills the disks of `names` from `backup`, in a stopped network. Other storage nodes keep theirs.
fn restore_network(directory: &Path, backup: &str, names: &[&str], keeps_registry: bool) {
    run_json(directory, "cluster down --dir .");
    let nodes = Cluster::open(Path::new(EXECUTABLE), directory).unwrap().nodes();
    if !keeps_registry {
        remove_registry_files(directory);
    }
    for node in nodes {
        let name = node.name.as_str();
        if node.role != NodeRole::Storage || names.contains(&name) {
            fs::remove_dir_all(&node.data_directory).unwrap();
        }
        if names.contains(&name) {
            run_json(directory, &format!("restore {backup} --config nodes/{name}/node.toml"));
            accept_data_loss(directory, name);
        }
    }
}

/// Stops the storage nodes, and replaces their directories in `to` with those in `from`.
fn copy_data_directories(cluster: &Cluster, from: &str, to: &str) {
    let path = &cluster.directory().0;
    fs::create_dir_all(path.join(to)).unwrap();
    for name in ALL_STORAGE {
        cluster.kill_node(name).unwrap();
        _ = fs::remove_dir_all(path.join(to).join(name));
        let mut command = Command::new("cp");
        command.arg("-a").arg(path.join(from).join(name)).arg(path.join(to));
        assert!(command.status().unwrap().success());
    }
}

fn read_status(directory: &Path) -> String {
    let output = build_command(directory, "network status").output().unwrap();
    String::from_utf8_lossy(&output.stdout).into_owned()
}

#[test]
fn running_workers_start_over_after_accepted_data_loss() {
    for options in ["", " --replication-factor 3"] {
        let (directory, cluster) = start_network(options);
        let path = directory.path();
        let (source, target) = (spawn_process(path), spawn_process(path));
        run_json(path, "cluster restart --dir . storage-0");
        cluster.kill_node("storage-0").unwrap();
        // The workers see slots, deliveries and a registry record that storage then loses.
        run_json(path, "spawn example:counter --key user.key --wait");
        for _ in 0..8 {
            settle_command(path, &source, &format!("send {target} echo lost"));
        }
        let list_pids = || {
            let workers = cluster.nodes().into_iter().filter(|node| node.role != NodeRole::Storage);
            Vec::from_iter(workers.map(|node| node.find_pid().unwrap()))
        };
        let pids = list_pids();
        ALL_STORAGE.iter().for_each(|name| cluster.kill_node(name).unwrap());
        fs::remove_dir_all(path.join("data/storage-1")).unwrap();
        // Without cuts, only a restore makes the survivor's lanes fit each other.
        if !cluster.registry().parameters().has_cuts() {
            run_json(
                path,
                "backup --config nodes/storage-0/node.toml --out saved --allow-incomplete",
            );
            fs::remove_dir_all(path.join("data/storage-0")).unwrap();
            for name in &ALL_STORAGE[..2] {
                run_json(path, &format!("restore saved --config nodes/{name}/node.toml"));
            }
        }
        for name in &ALL_STORAGE[..2] {
            cluster.start_node(name).unwrap();
            let command = format!("network accept-data-loss --config nodes/{name}/node.toml --yes");
            wait_until("the node takes the command", || {
                let report = veract_cluster::fetch_report(
                    &cluster.find_node(name).unwrap().http_url,
                    cluster.registry().network_id(),
                );
                report.is_ok() && build_command(path, &command).output().unwrap().status.success()
            });
        }
        cluster.wait_until_ready(TEST_TIMEOUT).unwrap();

        for slot in 2..5 {
            assert_eq!(settle_command(path, &source, &format!("send {target} echo kept")), slot);
        }
        for process in [&source, &target] {
            let log = list_message_ids(path, &format!("log {process}"));
            assert_eq!(log.0.len(), 4);
            assert_eq!(list_message_ids(path, &format!("results {process}")), log);
        }
        run_json(path, "spawn example:counter --key user.key --wait");
        assert_eq!(run_json(path, "audit")["violations"], Value::Array(Vec::new()));
        assert_eq!(run_json(path, "dispute list"), Value::Array(Vec::new()));
        assert_eq!(list_pids(), pids);
    }
}

#[test]
fn backup_of_an_abandoned_history_does_not_take_over() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    create_backup(path, "monday");
    for _ in 0..4 {
        cluster.restart_all_nodes().unwrap();
        settle_command(path, &process, "echo abandoned");
    }
    create_backup(path, "tuesday");
    restore_network(path, "monday", &ALL_STORAGE, true);
    run_json(path, "cluster up --dir .");
    assert_eq!(settle_command(path, &process, "echo kept"), 2);

    cluster.kill_node("storage-0").unwrap();
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    run_json(path, "restore tuesday --config nodes/storage-0/node.toml");
    cluster.start_node("storage-0").unwrap();
    wait_until("the status names the abandoned log", || {
        read_status(path).contains("storage-0 is not ready: lane")
            && read_status(path).contains("a recovery has abandoned this log")
    });
    assert_eq!(settle_command(path, &process, "echo kept"), 3);
    assert_eq!(read_status(path).matches(" is not ready: ").count(), 1);

    cluster.kill_node("storage-0").unwrap();
    fs::rename(path.join("data/storage-0"), path.join("abandoned")).unwrap();
    run_json(path, "cluster up --dir .");
    assert_eq!(settle_command(path, &process, "echo kept"), 4);
}

#[test]
fn added_host_of_an_abandoned_history_changes_no_registry() {
    let (directory, _) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    create_backup(path, "saved");
    run_json(path, "network add-node --role storage --host 127.0.0.1 --name storage-3");
    run_json(path, "cluster up --dir .");
    let grown = directory.open_cluster().unwrap();
    let cache_file = path.join("data/storage-3/network.registry");
    wait_until("the added node caches the registry", || cache_file.exists());
    let lost_registry = fs::read(path.join("network.registry")).unwrap();
    restore_network(path, "saved", &ALL_STORAGE, false);
    run_json(path, "cluster up --dir .");

    grown.start_node("storage-3").unwrap();
    // It offers its registry every two seconds.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(settle_command(path, &process, "echo kept"), 2);
    assert_eq!(wait_for_healthy_status(path)["nodes"].as_array().unwrap().len(), 8);
    grown.kill_node("storage-3").unwrap();

    // Nor does that registry win from any node's own files.
    run_json(path, "cluster down --dir .");
    for name in ["storage-0", "storage-1", "compute-0", "compute-1", "scheduler-0"] {
        for parent in ["data", "nodes"] {
            fs::write(path.join(format!("{parent}/{name}/network.registry")), &lost_registry)
                .unwrap();
        }
    }
    run_json(path, "cluster up --dir .");
    assert_eq!(settle_command(path, &process, "echo kept"), 3);
    assert_eq!(wait_for_healthy_status(path)["nodes"].as_array().unwrap().len(), 8);

    fs::write(path.join("network.registry"), lost_registry).unwrap();
    assert_failure(path, "policy show", 1, "rename network.registry");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_was_signed_or_seen_before_a_restore_counts_after_it() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    create_backup(path, "saved");
    let old_client = Client::new(cluster.registry().clone());
    let administrator = veract_config::read_key_file(&path.join("administrator.key")).unwrap();
    let action = PolicyAction::SetAdmitted(SecretKey::generate().public_key(), true);
    let command = PolicyCommand::sign(cluster.registry().history_id(), &administrator, 0, action);
    old_client.submit_policy_command(command.clone()).await.unwrap();
    old_client.upload_module(veract_examples::COUNTER.bytes).await.unwrap();
    run_json(path, &format!("send {process} --key user.key --data lost --out lost.assignment"));
    restore_network(path, "saved", &ALL_STORAGE, false);
    run_json(path, "cluster up --dir .");

    let client = Client::new(cluster.registry().clone());
    assert!(client.submit_policy_command(command).await.is_err());
    let registry = client.refresh_registry().await.unwrap();
    assert_eq!(registry.policy().get_next_sequence(&administrator.public_key()), 0);
    client.change_policy(&administrator, action).await.unwrap();
    let upload = old_client.upload_module(veract_examples::COUNTER.bytes).await;
    assert!(matches!(upload, Err(ClientError::InvalidAnswer(_))), "{upload:?}");

    // The administrator's command writes the registry file, with the recovery.
    run_json(path, "network drain-node scheduler-1");
    assert_failure(path, "verify --file lost.assignment", 1, "a restore has lost its records");
}

/// On a busy machine, suspensions add records to either history.
#[tokio::test(flavor = "multi_thread")]
async fn client_of_a_lost_history_is_refused_whichever_registry_is_longer() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    create_backup(path, "saved");
    let administrator = veract_config::read_key_file(&path.join("administrator.key")).unwrap();
    let add_record = async |client: &Client| {
        let action = PolicyAction::SetAdmitted(SecretKey::generate().public_key(), true);
        client.change_policy(&administrator, action).await.unwrap();
    };
    let old_client = Client::new(cluster.registry().clone());
    old_client.upload_module(veract_examples::COUNTER.bytes).await.unwrap();
    let mut lost_registries = Vec::new();
    for _ in 0..6 {
        lost_registries.push(old_client.refresh_registry().await.unwrap());
        add_record(&old_client).await;
    }
    restore_network(path, "saved", &ALL_STORAGE, false);
    run_json(path, "cluster up --dir .");

    let client = Client::new(cluster.registry().clone());
    for _ in 0..3 {
        let version = client.refresh_registry().await.unwrap().version();
        for registry in &lost_registries {
            let upload =
                Client::new(registry.clone()).upload_module(veract_examples::COUNTER.bytes).await;
            let is_refused = matches!(upload, Err(ClientError::InvalidAnswer(_)));
            assert!(is_refused, "version {} against {version}: {upload:?}", registry.version());
        }
        add_record(&client).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn command_that_a_recovery_has_kept_is_recognized_when_it_is_repeated() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let administrator = veract_config::read_key_file(&path.join("administrator.key")).unwrap();
    let action = PolicyAction::SetAdmitted(SecretKey::generate().public_key(), true);
    let command = PolicyCommand::sign(cluster.registry().history_id(), &administrator, 0, action);
    let submit_command = async || {
        Client::new(cluster.registry().clone()).submit_policy_command(command.clone()).await
    };
    let version = submit_command().await.unwrap();
    create_backup(path, "saved");
    restore_network(path, "saved", &ALL_STORAGE, false);
    run_json(path, "cluster up --dir .");
    assert_eq!(submit_command().await.unwrap(), version);
}

#[test]
fn restore_keeps_the_changes_in_registry_files() {
    let (directory, _) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    run_json(path, &format!("send {process} --key user.key --data kept --out old.assignment"));
    create_backup(path, "saved");
    run_json(path, "spawn example:counter --key user.key --wait");
    // Two of the backup's three storage nodes are replaced, and the administrator's key too.
    for (added, removed) in [("storage-3", "storage-0"), ("storage-4", "storage-1")] {
        run_json(path, &format!("network add-node --role storage --host 127.0.0.1 --name {added}"));
        run_json(path, "cluster up --dir .");
        run_json(path, &format!("network remove-node {removed}"));
    }
    run_json(path, "key generate --out new.key");
    run_json(path, "network rotate-administrator new.key");
    fs::rename(path.join("new.key"), path.join("administrator.key")).unwrap();
    restore_network(path, "saved", &["storage-2", "storage-3", "storage-4"], true);
    run_json(path, "cluster up --dir .");

    assert_eq!(settle_command(path, &process, "echo kept"), 3);
    // The module's record has survived without its blob, so this uploads it again.
    run_json(path, "spawn example:counter --key user.key --wait");
    run_json(path, "network drain-node scheduler-1");
    assert_eq!(run_json(path, "audit")["violations"], Value::Array(Vec::new()));
    let verdict = run_json(path, "verify --file old.assignment");
    assert!(verdict["also_trusts"].as_str().unwrap().contains("a history that has ended"));
}

#[test]
fn file_whose_slot_a_restore_has_erased_is_not_valid() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    let export_files = |name: &str| {
        let send = format!("send {process} --key user.key --wait --out {name}.assignment");
        let message_id = run_json(path, &send)["message_id"].as_str().unwrap().to_owned();
        run_json(path, &format!("dispute export {process} --out {name}.bundle"));
        run_json(path, &format!("dispute export --message {message_id} --out {name}.cascade"));
    };
    let assert_verdicts =
        |name: &str, option: &str, code: i32, valid: Option<bool>, history: &str| {
            for kind in ["assignment", "bundle", "cascade"] {
                let arguments = format!("verify --file {name}.{kind}{option}");
                let output = build_command(path, &arguments).arg("--json").output().unwrap();
                let verdict: Value = serde_json::from_slice(&output.stdout).unwrap();
                let actual =
                    (output.status.code(), verdict["valid"].as_bool(), verdict["history"].as_str());
                assert_eq!(actual, (Some(code), valid, Some(history)), "{arguments}");
                let text =
                    String::from_utf8(build_command(path, &arguments).output().unwrap().stdout)
                        .unwrap();
                let is_plainly_valid = text.lines().any(|line| line.starts_with("valid"));
                assert_eq!(is_plainly_valid, ["current", "unchecked"].contains(&history), "{text}");
                assert_eq!(text.contains("does not cover later restores"), history == "unchecked");
            }
        };
    export_files("kept");
    create_backup(path, "saved");
    export_files("lost");
    assert_verdicts("lost", "", 0, Some(true), "current");
    restore_network(path, "saved", &ALL_STORAGE, false);
    assert_verdicts("lost", "", 0, Some(true), "unchecked");
    // One node shows that the reader is not offline, and cannot record the recovery.
    cluster.start_node("storage-0").unwrap();
    wait_for_report(&cluster, "storage-0");
    assert_verdicts("lost", "", 3, None, "unconfirmed");
    assert_verdicts("lost", " --offline", 0, Some(true), "unchecked");
    run_json(path, "cluster up --dir .");

    assert_verdicts("lost", "", 1, Some(false), "lost");
    export_files("new");
    assert_verdicts("lost", "", 1, Some(false), "lost");
    assert_verdicts("kept", "", 0, Some(true), "kept");
    assert_verdicts("new", "", 0, Some(true), "current");
    assert_verdicts("lost", " --offline", 0, Some(true), "unchecked");
    // The administrator's command writes the registry file, with the recovery.
    run_json(path, "network drain-node scheduler-1");
    assert_verdicts("lost", " --offline", 3, None, "ended");
}

#[test]
fn file_whose_slot_an_undetected_rollback_has_erased_is_not_valid() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    let restart_with_disks = |from: &str, to: &str| {
        run_json(path, "cluster down --dir .");
        copy_data_directories(&cluster, from, to);
        for name in ALL_STORAGE {
            _ = fs::remove_file(path.join(format!("nodes/{name}/node.key.positions")));
        }
        for node in cluster.nodes().iter().filter(|node| node.role != NodeRole::Storage) {
            fs::remove_dir_all(&node.data_directory).unwrap();
        }
        run_json(path, "cluster up --dir .");
    };
    run_json(path, &format!("send {process} --key user.key --wait --out kept"));
    restart_with_disks("data", "snapshots");
    run_json(path, &format!("send {process} --key user.key --out lost"));
    restart_with_disks("snapshots", "data");

    assert_failure(path, "verify --file lost", 1, "has lost its records");
    assert_eq!(run_json(path, &format!("send {process} --key user.key"))["slot"], 3);
    assert_failure(path, "verify --file lost", 1, "has lost its records");
    assert_eq!(run_json(path, "verify --file kept")["history"], "current");
}

#[test]
fn results_of_lost_slots_are_not_printed_after_a_rollback_of_all_disks() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    let copy_disks = |from: &str, to: &str| {
        copy_data_directories(&cluster, from, to);
        for name in ALL_STORAGE {
            // As after a snapshot of the whole host, only the workers reveal the rollback.
            _ = fs::remove_file(path.join(format!("nodes/{name}/node.key.positions")));
            cluster.start_node(name).unwrap();
        }
    };
    copy_disks("data", "snapshots");
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    for _ in 0..20 {
        settle_command(path, &process, "echo lost");
    }
    copy_disks("snapshots", "data");
    crate::rollbacks::accept_data_loss(&cluster);
    for _ in 0..3 {
        run_json(path, &format!("send {process} --key user.key --data other"));
    }
    let (log, _) = list_message_ids(path, &format!("log {process}"));
    for filter in [process.as_str(), "--module example:stress"] {
        let (results, _) = list_message_ids(path, &format!("results {filter} --timeout 3"));
        assert!(log.starts_with(&results), "{filter}: {results:?}, expected {log:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_of_all_data_directories_binds_no_slot_without_data_loss_override() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let process = spawn_process(path);
    copy_data_directories(&cluster, "data", "snapshots");
    run_json(path, "cluster up --dir .");
    assert_eq!(settle_command(path, &process, "echo lost"), 2);
    let client = Client::new(cluster.registry().clone());
    client.refresh_registry().await.unwrap();
    // The start has added a block to the control lane, which the snapshots lack.
    let height = client.get_lane_status(LaneId::CONTROL).await.unwrap().height;
    for name in ALL_STORAGE {
        wait_until("the node saves its log positions", || {
            let bytes = fs::read(path.join(format!("nodes/{name}/node.key.positions")));
            decode::<(u8, BTreeMap<LaneId, (u64, Height)>, Hash)>(&bytes.unwrap_or_default())
                .is_ok_and(|(_, saved, _)| {
                    saved.get(&LaneId::CONTROL).is_some_and(|last| last.1 >= height)
                })
        });
    }

    copy_data_directories(&cluster, "snapshots", "data");
    ALL_STORAGE.iter().for_each(|name| cluster.start_node(name).unwrap());
    assert_failure(path, &format!("send {process} --key user.key --timeout 3"), 3, "");
    wait_until("the status names the disks", || read_status(path).contains("have lost records"));
    ALL_STORAGE[..2].iter().for_each(|name| accept_data_loss(path, name));
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    assert_eq!(settle_command(path, &process, "echo kept"), 2);
    // A client whose registry has lost no record follows the recovery.
    let process = process.parse().unwrap();
    let state = client.read_state(process, Some(2)).await.unwrap();
    let page = client.read_log(process, 2..=2, false).await.unwrap();
    assert_eq!(state.log_hash, page.entries[0].log_hash());
    assert!(client.registry().recovery_epoch() > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn later_backup_keeps_a_module_that_the_restore_of_an_earlier_one_has_lost() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    create_backup(path, "monday");
    let process = spawn_process(path);
    // The module returns although its owner may upload nothing now.
    run_json(path, "policy close --key administrator.key");
    run_json(path, "network drain-node scheduler-1");
    create_backup(path, "tuesday");
    let spawn = run_json(path, &format!("log {process} --to 1"));
    let module: Hash = spawn["module"].as_str().unwrap().parse().unwrap();
    for backup in ["monday", "tuesday", "monday", "tuesday"] {
        restore_network(path, backup, &ALL_STORAGE, true);
        run_json(path, "cluster up --dir . --timeout 90");
        let registry = Client::new(cluster.registry().clone()).refresh_registry().await.unwrap();
        assert_eq!(registry.has_module(module), backup == "tuesday", "restored from {backup}");
    }
    run_json(path, &format!("dispute export {process} --out process.bundle"));
    assert_eq!(run_json(path, "audit")["violations"], Value::Array(Vec::new()));
}

#[test]
fn units_use_no_local_state_from_before_a_restore() {
    let (directory, cluster) = start_network("");
    let path = directory.path();
    let (process, unit) = (spawn_process(path), cluster.find_node("compute-0").unwrap());
    wait_until("the unit writes a state", || {
        settle_command(path, &process, "relay 20");
        get_counter(&unit, "local_writes") > 0
    });
    create_backup(path, "saved");
    run_json(path, "cluster down --dir .");
    copy_directory(&unit.data_directory, &path.join("unit"));
    restore_network(path, "saved", &ALL_STORAGE, false);
    copy_directory(&path.join("unit"), &unit.data_directory);
    run_json(path, "cluster up --dir .");
    settle_command(path, &process, "relay 1");
    wait_until("the unit rejects its state", || get_counter(&unit, "failed_local_reads") > 0);
    assert_eq!(get_counter(&unit, "local_restores"), 0);
    run_json(path, &format!("verify {process} --level full"));
}
