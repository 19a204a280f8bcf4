//! An operator's mistakes with files and directories lose nothing, and name their cause.

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use crate::support::*;

const CLUSTER_UP: &str = "cluster up --dir . --schedulers 1 --compute 3 --storage 3";

#[test]
fn no_output_replaces_a_key_an_input_or_a_file_of_the_network() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    run_json(path, "key generate --out user.key");
    std::os::unix::fs::symlink("user.key", path.join("link")).unwrap();
    fs::write(path.join("payload"), "bid").unwrap();
    fs::hard_link(path.join("payload"), path.join("alias")).unwrap();
    let spawned = run_json(path, "spawn example:counter --key user.key --wait --out earlier");
    let process = spawned["process"].as_str().unwrap();
    let send = format!("send {process} --key user.key --data-file payload");
    let assert_refused = |command: &str, file: &str, expected_text: &str| {
        let content = fs::read(path.join(file)).unwrap();
        assert_failure(path, &format!("{command} --out {file}"), 2, expected_text);
        assert_eq!(fs::read(path.join(file)).unwrap(), content, "{command} --out {file}");
    };
    for command in [
        &send,
        "spawn example:counter --key user.key",
        &format!("dispute export {process}"),
        &format!("dispute export-state {process}"),
    ] {
        for (file, expected_text) in [
            ("user.key", "a secret key"),
            ("link", "a secret key"),
            ("administrator.key", "a secret key"),
            ("network.toml", "a genesis file"),
            ("nodes/storage-0/node.toml", "configuration"),
            ("data/storage-0/wal/0000000000000000.wal", "data directory"),
        ] {
            assert_refused(command, file, expected_text);
        }
    }
    assert_refused(&send, "alias", "an input of this command");
    // The refused messages took no slot, and an earlier output is replaceable.
    assert_eq!(run_json(path, &format!("{send} --out earlier"))["slot"], 2);

    let config = fs::read_to_string(path.join("nodes/compute-0/node.toml")).unwrap();
    let config = config.replace("../../data/compute-0.pid", "node.key");
    fs::write(path.join("nodes/compute-0/typo.toml"), config).unwrap();
    assert_failure(path, "node --config nodes/compute-0/typo.toml", 2, "not a pid file");
    run_json(path, "key show nodes/compute-0/node.key");

    assert_failure(path, &format!("send {process} --key new.key"), 2, "key generate --out new.key");
}

#[test]
fn copy_of_a_running_cluster_does_not_start_until_the_original_stops() {
    let (original, copy) = (ClusterDirectory::new(), ClusterDirectory::new());
    run_json(original.path(), CLUSTER_UP);
    let cluster = original.open_cluster().unwrap();
    // The copy of this node could start, and would join the original's other nodes.
    cluster.kill_node("storage-0").unwrap();
    cluster.nodes()[1..].iter().for_each(|node| cluster.pause_node(&node.name).unwrap());
    let mut copy_command = Command::new("cp");
    assert!(
        copy_command
            .arg("-a")
            .args([&original.path().join("."), copy.path()])
            .status()
            .unwrap()
            .success()
    );
    cluster.nodes()[1..].iter().for_each(|node| cluster.resume_node(&node.name).unwrap());

    assert_failure(copy.path(), "cluster up --dir .", 3, "another copy of this directory");
    assert!(copy.open_cluster().unwrap().nodes().iter().all(|node| node.find_pid().is_none()));
    let accept = "network accept-data-loss --config nodes/storage-1/node.toml --yes";
    assert_failure(copy.path(), accept, 3, "a copy of the node");

    run_json(original.path(), "cluster down --dir .");
    assert_eq!(run_json(copy.path(), "cluster up --dir .")["ready"], true);
}

#[test]
fn nodes_exit_when_their_cluster_directory_is_deleted() {
    let directory = ClusterDirectory::new();
    run_json(directory.path(), CLUSTER_UP);
    let nodes = directory.open_cluster().unwrap().nodes();
    wait_until("the directory is deleted", || fs::remove_dir_all(directory.path()).is_ok());
    wait_until("the nodes exit", || {
        nodes.iter().all(|node| TcpStream::connect(&node.address).is_err())
    });
}

#[test]
fn low_open_file_limit_is_named() {
    let directory = ClusterDirectory::new();
    let script = format!("ulimit -n 32 && \"$0\" {CLUSTER_UP}");
    let mut command = Command::new("/bin/sh");
    let output = command.args(["-c", &script, EXECUTABLE]).current_dir(directory.path()).output();
    let text = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(text.contains("the open-file limit is 32"), "{text}");
}

#[test]
fn repeated_add_node_adds_one_node() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(path, CLUSTER_UP);
    let add_node = "network add-node --role compute --host 127.0.0.1";
    let cluster = directory.open_cluster().unwrap();
    run_json(path, add_node);
    // What a command leaves behind if its change applies after it has timed out.
    let marker = path.join("nodes/compute-3/add-node.pending");
    let request =
        r#"{"role":"compute","host":"127.0.0.1","port":null,"name":null,"public_key":null}"#;
    fs::write(&marker, request.parse::<serde_json::Value>().unwrap().to_string()).unwrap();

    let added = run_json(path, add_node);
    assert_eq!(added["name"], "compute-3");
    let (_, port) = added["address"].as_str().unwrap().rsplit_once(':').unwrap();
    assert_eq!(run_json(path, &format!("{add_node} --port {port}"))["name"], "compute-3");
    assert_eq!(run_json(path, add_node)["name"], "compute-4");
    let status = run_json(path, "cluster up --dir .");
    assert_eq!(status["nodes"].as_array().unwrap().len(), cluster.nodes().len() + 2);
}

#[test]
fn add_node_is_repeatable_after_a_failed_write() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    let (add_node, node_directory) =
        ("network add-node --role compute --host 127.0.0.1", path.join("nodes/compute-3"));
    std::fs::create_dir_all(node_directory.join("node.toml")).unwrap();
    assert!(!build_command(path, add_node).output().unwrap().status.success());
    let key = veract_config::read_key_file(&node_directory.join("node.key")).unwrap();
    std::fs::remove_dir(node_directory.join("node.toml")).unwrap();
    assert_eq!(run_json(path, add_node)["public_key"], key.public_key().to_string());
}

#[test]
fn log_from_the_slot_after_the_last_is_empty() {
    let directory = crate::backup::start_network();
    let path = directory.path();
    let spawned = run_json(path, "spawn example:counter --key user.key");
    let read_log = format!("log {} --from", spawned["process"].as_str().unwrap());
    for arguments in [format!("{read_log} 2"), format!("{read_log} 2 --to 9")] {
        let output = build_command(path, &arguments).output().unwrap();
        assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
    }
    assert_failure(path, &format!("{read_log} 3"), 2, "slot 3 is beyond the last slot, 1");
}

#[test]
fn dispute_check_without_any_answer_gives_no_verdict() {
    let directory = crate::backup::start_network();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    let spawned = run_json(path, "spawn example:counter --key user.key --wait");
    let check = format!("dispute check {}", spawned["process"].as_str().unwrap());
    // The third unit may lag behind the two that have settled the spawn.
    wait_until("all units agree", || {
        run_json(path, &check)["agreeing_units"].as_array().unwrap().len() == 3
    });
    cluster.kill_node("compute-0").unwrap();
    assert_eq!(run_json(path, &check)["unchecked_units"].as_array().unwrap().len(), 1);
    cluster.kill_node("compute-1").unwrap();
    cluster.kill_node("compute-2").unwrap();
    assert_failure(path, &check, 3, "no verdict: none of the compute units");
    let output = build_command(path, &check).arg("--json").output().unwrap();
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(result.get("valid").is_none() && result["unchecked_units"].is_array(), "{result}");
}

#[test]
fn no_path_argument_or_setting_takes_a_url_for_a_local_directory() {
    let directory = tempfile::tempdir().unwrap();
    let (path, url) = (directory.path(), "s3://bucket/monday");
    for command in [
        "backup --config node.toml --out",
        "backup --config node.toml --out saved --base",
        "restore --config node.toml",
        "cluster up --dir",
        "key generate --out",
        "new",
        "network init inventory.toml --out",
        "audit --network",
        "bench market --trace",
    ] {
        assert_failure(path, &format!("{command} {url}"), 2, "is a URL or a remote location");
    }
    assert_failure(path, "backup --config node.toml --out -", 2, "standard input or output");
    assert_failure(path, "key generate --out=~/user.key", 2, "no shell has expanded");
    assert_eq!(fs::read_dir(path).unwrap().count(), 0);

    let inventory = format!("data_directory = '{url}'\nnodes = []");
    fs::write(path.join("inventory.toml"), inventory).unwrap();
    assert_failure(path, "network init inventory.toml --out network", 2, "is a URL");
    let config = format!(
        "version = 1\nnetwork_file = 'network.toml'\nkey_file = 'node.key'\ndata_directory = 'data'\n\
         added_volumes = ['{url}']\nlisten_address = '127.0.0.1:0'\nhttp_listen_address = '127.0.0.1:0'"
    );
    fs::write(path.join("node.toml"), config).unwrap();
    assert_failure(path, "node --config node.toml", 2, "is a URL");
    run_json(path, "key generate --out ./nas:user.key");
}
