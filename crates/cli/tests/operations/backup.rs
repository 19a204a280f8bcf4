//! Backup and restore, with the commands of docs/operations.md.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::load::Load;
use crate::restore_inputs::remove_registry_files;
use crate::rollbacks::list_unready_reasons;
use crate::support::*;

/// Runs the `sh` block that follows `heading` in docs/operations.md.
pub fn run_documented_commands(directory: &Path, heading: &str) {
    let (_, section) = include_str!("../../../../docs/operations.md").split_once(heading).unwrap();
    let script = section.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let executable_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let mut command = Command::new("/bin/sh");
    command.args(["-ec", script]).current_dir(directory).env("VERACT_NETWORK", "network.toml");
    command.env("PATH", format!("{executable_directory}:{}", std::env::var("PATH").unwrap()));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{script}{}", String::from_utf8_lossy(&output.stderr));
}

pub fn start_network() -> ClusterDirectory {
    let directory = ClusterDirectory::new();
    run_json(directory.path(), "cluster up --dir . --schedulers 2 --compute 3 --storage 3");
    run_json(directory.path(), "key generate --out user.key");
    directory
}

/// Spawns a process, and returns the command that sends it a message.
pub fn spawn_counter(directory: &Path) -> String {
    let spawned = run_json(directory, "spawn example:counter --key user.key --wait");
    format!("send {} --key user.key --wait", spawned["process"].as_str().unwrap())
}

#[test]
fn network_restored_from_a_backup_taken_under_load_passes_the_audit() {
    let directory = start_network();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    let load = Load::start(&cluster);
    load.wait_for_progress();
    run_documented_commands(path, "## Backups");
    load.finish_and_verify(&cluster);
    // The backup lacks these changes. The registry file keeps the second.
    let lost_send = spawn_counter(path);
    run_json(path, "network remove-node scheduler-1 --no-wait");

    run_documented_commands(path, "### Restoring the whole network");
    let nodes = wait_for_healthy_status(path)["nodes"].take();
    let is_running =
        |node: &serde_json::Value| node["name"] == "scheduler-1" && node["status"] != "removed";
    assert!(!nodes.as_array().unwrap().iter().any(is_running), "{nodes}");
    assert_failure(path, &lost_send, 2, "unknown process");
    assert_eq!(run_json(path, &spawn_counter(path))["slot"], 2);
    assert!(run_json(path, "audit")["slot_count"].as_u64().unwrap() > 20);

    // Without the registry files, the same restore loses their records.
    run_json(path, "policy close --key administrator.key");
    let lost_registry = fs::read(path.join("network.registry")).unwrap();
    run_json(path, "cluster down --dir .");
    remove_registry_files(path);
    fs::remove_dir_all(path.join("data.old")).unwrap();
    run_documented_commands(path, "### Restoring the whole network");
    fs::write(path.join("network.registry"), lost_registry).unwrap();
    assert_failure(path, "policy show", 1, "rename network.registry");
    let status = build_command(path, "network status").output().unwrap();
    let status = String::from_utf8_lossy(&status.stdout);
    assert!(status.contains("but that of this program has later records"), "{status}");
    fs::remove_file(path.join("network.registry")).unwrap();
    assert_failure(path, &lost_send, 2, "unknown process");
    assert_eq!(run_json(path, &spawn_counter(path))["slot"], 2);
    assert!(run_json(path, "audit")["slot_count"].as_u64().unwrap() > 20);
}

#[test]
fn restored_node_rejoins_a_running_tier_and_loses_nothing() {
    let directory = start_network();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    let send = spawn_counter(path);
    run_documented_commands(path, "## Backups");
    assert_eq!(run_json(path, &send)["slot"], 2);
    let restore = "restore backups/monday/storage-0 --config nodes/storage-0/node.toml";
    assert_failure(path, restore, 2, "is not empty");
    cluster.kill_node("storage-0").unwrap();
    run_documented_commands(path, "### Restoring one node");
    cluster.kill_node("storage-1").unwrap();
    assert_eq!(run_json(path, &send)["slot"], 3);
}

#[test]
fn restored_tier_binds_no_slot_without_data_loss_override() {
    let directory = start_network();
    let path = directory.path();
    let backup = "backup --config nodes/storage-0/node.toml --out saved";
    run_json(path, backup);
    assert_failure(path, backup, 2, "is not empty");
    assert_failure(path, "backup --config nodes/compute-0/node.toml --out other", 2, "no store");
    assert_failure(path, "restore data --config nodes/storage-0/node.toml", 2, "no backup");
    assert_failure(path, "restore saved --config nodes/compute-0/node.toml", 2, "not a storage");
    let send = spawn_counter(path);
    // A restart leaves the spawn on every disk.
    run_json(path, "cluster restart --dir . storage-2");
    run_json(path, "cluster down --dir .");

    // storage-2 keeps its disk, but cannot show that it has every certified block.
    for name in ["storage-0", "storage-1"] {
        fs::remove_dir_all(path.join("data").join(name)).unwrap();
    }
    run_json(path, "restore saved --config nodes/storage-0/node.toml");
    // Moving the backup into place is no way around the data loss override.
    fs::rename(path.join("saved"), path.join("data/storage-1")).unwrap();
    // The restart gates hold the tier back, also after a second start.
    for _ in 0..2 {
        assert_failure(path, "cluster up --dir . --timeout 3", 3, "not ready");
        wait_until("the status names the restore", || {
            let status = build_command(path, "network status").output().unwrap();
            String::from_utf8_lossy(&status.stdout).contains("were restored from a backup")
        });
        assert_failure(path, "spawn example:counter --key user.key --timeout 1", 3, "");
        run_json(path, "cluster down --dir .");
    }
    for name in ["storage-0", "storage-1"] {
        let command = format!("network accept-data-loss --config nodes/{name}/node.toml");
        assert_failure(path, &command, 2, "--yes");
        run_json(path, &format!("{command} --yes"));
    }
    run_json(path, "cluster up --dir .");
    // storage-2 had every block after all.
    assert_eq!(run_json(path, &send)["slot"], 2);
    wait_until("the disk no longer counts as restored", || {
        !path.join("data/storage-0/backup.toml").exists()
    });
}

#[test]
fn restore_admits_no_key_that_was_revoked_after_the_last_membership_change() {
    for keeps_node_files in [true, false] {
        let directory = start_network();
        let path = directory.path();
        let user = veract_config::read_key_file(&path.join("user.key")).unwrap().public_key();
        run_json(path, "policy close --key administrator.key");
        run_documented_commands(path, "## Backups");
        run_json(path, &format!("policy admit {user} --key administrator.key"));
        run_json(path, "network drain-node scheduler-1");
        let revocation = run_json(path, &format!("policy revoke {user} --key administrator.key"));
        let node_files =
            [0, 1, 2].map(|index| path.join(format!("nodes/storage-{index}/network.registry")));
        if keeps_node_files {
            fs::remove_file(path.join("network.registry")).unwrap();
            let genesis = veract_config::read_registry(&path.join("network.toml")).unwrap();
            wait_until("the storage nodes save the revocation", || {
                node_files.iter().all(|file| {
                    let saved = veract_config::apply_registry_file(genesis.clone(), file).unwrap();
                    saved.version() >= revocation["registry_version"].as_u64().unwrap()
                })
            });
        } else {
            run_json(path, "cluster down --dir .");
            let administrator_file = fs::read(path.join("network.registry")).unwrap();
            remove_registry_files(path);
            fs::write(path.join("network.registry"), administrator_file).unwrap();
        }
        run_documented_commands(path, "### Restoring the whole network");
        assert_failure(path, "spawn example:counter --key user.key", 2, "is not admitted");
    }
}

/// Transfers the owner of `user.key` after a backup. Returns the stopped network, in which only
/// `nodes/compute-0` has the registry with that transfer.
fn start_network_with_a_later_transfer() -> ClusterDirectory {
    let directory = start_network();
    let path = directory.path();
    let old = veract_config::read_key_file(&path.join("user.key")).unwrap().public_key();
    let new = run_json(path, "key generate --out new.key")["public_key"].take();
    run_documented_commands(path, "## Backups");
    let keys = format!("{old} {} --key user.key --new-key new.key", new.as_str().unwrap());
    run_json(path, &format!("policy transfer-owner {keys}"));
    let genesis = veract_config::read_genesis_registry(&path.join("network.toml")).unwrap();
    let unit_file = path.join("nodes/compute-0/network.registry");
    wait_until("the compute unit saves the transfer", || {
        let saved = veract_config::apply_registry_file(genesis.clone(), &unit_file).unwrap();
        saved.policy().find_successor(&old).is_some()
    });
    run_json(path, "cluster down --dir .");
    let saved = fs::read(&unit_file).unwrap();
    remove_registry_files(path);
    fs::write(unit_file, saved).unwrap();
    directory
}

/// Restores the storage nodes as on hosts of their own, which lack the file of `compute-0`.
fn restore_storage_hosts(path: &Path) {
    fs::remove_dir_all(path.join("data")).unwrap();
    fs::rename(path.join("nodes/compute-0"), path.join("other-host")).unwrap();
    for index in 0..3 {
        let config = format!("--config nodes/storage-{index}/node.toml");
        run_json(path, &format!("restore backups/monday/storage-0 {config}"));
        run_json(path, &format!("network accept-data-loss {config} --yes"));
    }
    fs::rename(path.join("other-host"), path.join("nodes/compute-0")).unwrap();
}

#[test]
fn restore_keeps_a_transfer_that_only_the_file_of_a_compute_unit_has() {
    let directory = start_network_with_a_later_transfer();
    run_documented_commands(directory.path(), "### Restoring the whole network");
    assert_failure(directory.path(), "spawn example:counter --key user.key", 2, "was replaced");
}

#[test]
fn recovery_keeps_a_transfer_that_only_a_compute_unit_on_another_host_has() {
    let directory = start_network_with_a_later_transfer();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    restore_storage_hosts(path);
    cluster.start_node("compute-0").unwrap();
    wait_until("the unit runs", || list_unready_reasons(&cluster, "compute-0").is_some());
    run_json(path, "cluster up --dir .");
    assert_failure(path, "spawn example:counter --key user.key", 2, "was replaced");
}

#[test]
fn compute_unit_that_misses_a_recovery_keeps_its_lost_records_and_revokes_their_keys() {
    let directory = start_network_with_a_later_transfer();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    let expected = fs::read(path.join("nodes/compute-0/network.registry")).unwrap();
    restore_storage_hosts(path);
    for node in cluster.nodes().iter().filter(|node| node.name != "compute-0") {
        cluster.start_node(&node.name).unwrap();
    }
    run_json(path, "policy open --key administrator.key --timeout 90");
    let is_refused = || {
        let spawn = build_command(path, "spawn example:counter --key user.key").output().unwrap();
        spawn.status.code() == Some(2) && String::from_utf8_lossy(&spawn.stderr).contains("revoked")
    };
    // No running node has the transfer yet.
    let was_refused = is_refused();
    run_json(path, "cluster up --dir .");
    wait_until("the compute unit copies its file", || {
        let mut files = fs::read_dir(path.join("nodes/compute-0")).unwrap().flatten();
        files.any(|file| {
            file.file_name().to_string_lossy().starts_with("network.registry.abandoned-")
                && fs::read(file.path()).is_ok_and(|bytes| bytes == expected)
        })
    });
    wait_until("the replaced key is refused", is_refused);
    let [old, new] = ["user.key", "new.key"]
        .map(|name| veract_config::read_key_file(&path.join(name)).unwrap().public_key());
    run_json(path, &format!("policy transfer-owner {old} {new} --key administrator.key"));
    assert_failure(path, "spawn example:counter --key user.key", 2, "was replaced");
    expect_failure!(assert!(was_refused, "the replaced key is refused before the unit starts"));
}

#[test]
fn lost_modules_and_processes_count_towards_no_limit() {
    let directory = start_network();
    let path = directory.path();
    let user = veract_config::read_key_file(&path.join("user.key")).unwrap().public_key();
    let limits = "--modules 2 --processes 2 --key administrator.key";
    run_json(path, &format!("policy limit {user} {limits}"));
    run_json(path, "spawn example:stress --key user.key --wait");
    run_documented_commands(path, "## Backups");
    let reach_limits = || {
        spawn_counter(path);
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let _guard = runtime.enter();
        let client =
            veract_client::Client::new(directory.open_cluster().unwrap().registry().clone());
        wait_until("the registry counts both processes", || {
            let registry = runtime.block_on(client.refresh_registry()).unwrap();
            registry.policy().find_owner(&user).is_some_and(|rules| rules.is_at_process_limit())
        });
    };
    reach_limits();
    run_json(path, "network drain-node scheduler-1");
    run_documented_commands(path, "### Restoring the whole network");
    reach_limits();
}

#[test]
fn workers_restart_at_a_recovery_without_their_program_file() {
    let directory = start_network();
    let path = directory.path();
    let send = spawn_counter(path);
    // With `fs::copy`, a child of another test could inherit the descriptor and cause ETXTBSY.
    let program = path.join("old-veract");
    assert!(Command::new("cp").arg(EXECUTABLE).arg(&program).status().unwrap().success());
    let cluster = veract_cluster::Cluster::open(&program, path).unwrap();
    cluster.restart_all_nodes().unwrap();
    let names = ["storage-0", "storage-1", "storage-2"];
    names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for name in &names[..2] {
        cluster.start_node(name).unwrap();
        wait_for_report(&cluster, name);
    }
    let pid = cluster.find_node("compute-0").unwrap().find_pid().unwrap();
    fs::remove_file(program).unwrap();
    for name in &names[..2] {
        run_json(path, &format!("network accept-data-loss --config nodes/{name}/node.toml --yes"));
    }
    wait_until("the unit restarts in the same process", || {
        let environment = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
        String::from_utf8_lossy(&environment).contains("VERACT_PROCESS_NAME")
            && fs::read_to_string(format!("/proc/{pid}/comm")).unwrap() == "old-veract\n"
    });
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    assert_eq!(run_json(path, &send)["slot"], 2);
}

#[test]
fn restored_files_belong_to_the_owner_of_the_key() {
    use std::os::unix::fs::{MetadataExt, chown};
    let cluster = start_cluster(crate::user::MINIMAL_LAYOUT);
    let (path, config) = (&cluster.directory().0, "--config nodes/storage-0/node.toml");
    run_json(path, &format!("backup {config} --out saved"));
    cluster.kill_all_nodes().unwrap();
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    // Only root can change an owner. Any other user restores its own node.
    let key_file = path.join("nodes/storage-0/node.key");
    _ = chown(&key_file, Some(65_534), Some(65_534));
    run_json(path, &format!("restore saved {config}"));
    let get_owner = |path: &Path| path.metadata().unwrap().uid();
    for name in ["", "store.lock", "backup.toml", "wal", "wal/0000000000000000.wal"] {
        assert_eq!(
            get_owner(&path.join("data/storage-0").join(name)),
            get_owner(&key_file),
            "{name}"
        );
    }
}
