//! `cluster`, `node`, `key` and `network init`.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::support::*;

fn list_pids(status: &Value) -> Vec<Value> {
    status["nodes"].as_array().unwrap().iter().map(|node| node["pid"].clone()).collect()
}

#[test]
fn up_starts_only_the_nodes_that_are_down_and_down_stops_all() {
    let directory = ClusterDirectory::with_auditor();
    let path = directory.path();
    let status = run_json(path, "cluster up --dir . --schedulers 1 --compute 3 --storage 3");
    for node in status["nodes"].as_array().unwrap() {
        let [config, data_directory] =
            ["config", "data_directory"].map(|key| Path::new(node[key].as_str().unwrap()));
        assert!(config.is_file() && data_directory.is_dir() && !config.starts_with(data_directory));
        assert!(node["name"].as_str().unwrap().starts_with(node["role"].as_str().unwrap()));
        assert!(node["http_url"].as_str().unwrap().starts_with("http://127.0.0.1:"));
    }
    assert_failure(path, "node --config nodes/storage-0/node.toml", 3, "already running");

    let cluster = directory.open_cluster().unwrap();
    cluster.kill_node("storage-0").unwrap();
    let killed_node = &run_json(path, "cluster status --dir .")["nodes"][0];
    assert!(killed_node["pid"].is_null() && killed_node["ready"] == false);
    let new_pids = list_pids(&run_json(path, "cluster up --dir . --storage 9"));
    assert_eq!(new_pids[1..], list_pids(&status)[1..]);
    assert!(new_pids[0].is_u64());

    cluster.pause_node("compute-0").unwrap();
    assert!(cluster.get_auditor_state().pid.is_some());
    assert_eq!(run_json(path, "cluster down --dir .")["stopped"].as_array().unwrap().len(), 7);
    assert!(list_pids(&run_json(path, "cluster status --dir .")).iter().all(Value::is_null));
    assert_eq!(cluster.get_auditor_state().pid, None);
}

#[test]
fn invalid_input_names_its_cause() {
    let directory = ClusterDirectory::with_auditor();
    let path = directory.path();
    assert_failure(path, "cluster status --dir .", 2, "holds no cluster");
    assert_failure(
        path,
        "cluster up --dir . --compute 2",
        2,
        "2 compute nodes and needs at least 3",
    );
    assert_failure(path, "cluster up --dir . --schedulers 0", 2, "0 scheduler nodes");
    assert_failure(path, "cluster up --dir . --replication-factor 6", 2, "needs at least 6");
    assert_eq!(fs::read_dir(path).unwrap().count(), 0);

    run_json(path, "key generate --out user.key");
    assert_failure(path, "key generate --out user.key", 2, "already exists");

    let groups = ["storage", "compute", "scheduler"]
        .map(|role| format!("[[nodes]]\nrole = '{role}'\nhosts = ['127.0.0.1']\ncount = 3\n"));
    fs::write(path.join("inventory.toml"), groups.concat()).unwrap();
    assert_eq!(run_json(path, "network init inventory.toml")["nodes"].as_array().unwrap().len(), 9);
    assert_failure(path, "network init inventory.toml", 2, "already exists");
    let config = "network/nodes/storage-0/node.toml";
    fs::write(path.join(config), fs::read_to_string(path.join(config)).unwrap() + "threads = 2")
        .unwrap();
    assert_failure(path, &format!("node --config {config}"), 2, "unknown field `threads`");
}

#[test]
fn up_reports_why_a_node_exited() {
    let directory = ClusterDirectory::with_auditor();
    let cluster = veract_cluster::Cluster::open_or_create(
        Path::new(EXECUTABLE),
        directory.path(),
        &SMALL_LAYOUT,
    );
    let address = cluster.unwrap().find_node("compute-1").unwrap().address;
    let _listener = std::net::TcpListener::bind(&address).unwrap();
    assert_failure(
        directory.path(),
        "cluster up --dir .",
        3,
        &format!("cannot listen on {address}"),
    );
}

#[test]
fn temporary_cluster_and_its_files_end_with_a_killed_parent() {
    let parent_directory = tempfile::tempdir().unwrap();
    let path = parent_directory.path();
    let find_cluster = || {
        let mut entries = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
        entries.find_map(|entry| veract_cluster::Cluster::open(Path::new(EXECUTABLE), &entry).ok())
    };
    acquire_cluster_permit();
    let mut command = build_command(path, "demo");
    let mut demo = command.env("TMPDIR", path).stdout(Stdio::null()).spawn().unwrap();
    let is_listening =
        |node: &veract_cluster::LocalNode| std::net::TcpStream::connect(&node.address).is_ok();
    let mut nodes = Vec::new();
    wait_until("the demo's nodes start", || {
        nodes = find_cluster().map_or(Vec::new(), |cluster| cluster.nodes());
        nodes.iter().any(is_listening)
    });
    demo.kill().unwrap();
    demo.wait().unwrap();
    wait_until("the nodes exit", || !nodes.iter().any(is_listening));
    wait_until("the directory is deleted", || !nodes[0].config.exists());
}

/// The node would otherwise create its pid file and data directory again, where no command finds it.
#[test]
fn node_exits_if_its_cluster_is_deleted_before_it_has_a_pid_file() {
    let directory = ClusterDirectory::new();
    let path = directory.path().join("cluster");
    veract_cluster::Cluster::open_or_create(Path::new(EXECUTABLE), &path, &SMALL_LAYOUT).unwrap();
    // The node waits at this pipe, after it has read its configuration and its key.
    let network_file = path.join("network.toml");
    let genesis = fs::read(&network_file).unwrap();
    fs::remove_file(&network_file).unwrap();
    assert!(Command::new("mkfifo").arg(&network_file).status().unwrap().success());
    let mut command =
        build_command(directory.path(), "node --exit-on-pid-file-removal --exit-on-stdin-close");
    command.arg("--config").arg(path.join("nodes/storage-0/node.toml"));
    let mut node = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut pipe = fs::File::options().write(true).open(&network_file).unwrap();
    fs::remove_dir_all(&path).unwrap();
    // The node may have exited already.
    _ = pipe.write_all(&genesis);
    drop(pipe);
    wait_until("the node exits", || node.try_wait().unwrap().is_some());
    assert!(node.wait().unwrap().success());
}

#[test]
fn node_that_was_still_exiting_when_its_cluster_started_is_started_again() {
    let directory = ClusterDirectory::with_auditor();
    run_json(directory.path(), "cluster up --dir . --schedulers 1 --compute 3 --storage 1");
    let [starter, killer] = [(); 2].map(|()| directory.open_cluster().unwrap());
    starter.start_all_nodes().unwrap();
    killer.kill_node("storage-0").unwrap();
    starter.wait_until_ready(TEST_TIMEOUT).unwrap();
}

#[test]
fn commands_in_another_pid_namespace_fail_instead_of_missing_the_nodes() {
    let directory = ClusterDirectory::with_auditor();
    run_json(directory.path(), "cluster up --dir . --schedulers 1 --compute 3 --storage 1");
    for action in ["down", "restart", "status"] {
        let mut command = Command::new("unshare");
        command.args([
            "--map-current-user",
            "--pid",
            "--fork",
            EXECUTABLE,
            "cluster",
            action,
            "--dir",
        ]);
        let output = command.arg(directory.path()).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(3), "{action}: {stderr}");
        assert!(stderr.contains("another pid namespace"), "{action}: {stderr}");
    }
}

#[test]
fn json_results_name_a_directory_that_is_not_utf8() {
    use std::os::unix::ffi::OsStrExt;

    let parent = tempfile::TempDir::new().unwrap();
    let path = parent.path().join(std::ffi::OsStr::from_bytes(b"caf\xe9/project"));
    let outputs =
        ["new", "cluster up --schedulers 1 --compute 3 --storage 1 --dir", "cluster down --dir"]
            .map(|arguments| {
                build_command(parent.path(), arguments).arg(&path).arg("--json").output().unwrap()
            });
    for output in &outputs[..2] {
        assert!(output.status.success(), "{output:?}");
        assert!(str::from_utf8(&output.stdout).unwrap().contains("caf\u{fffd}"), "{output:?}");
    }
}
