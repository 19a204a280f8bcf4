//! A backup is complete, or fails and says why.

use std::fs;

use crate::backup::{spawn_counter, start_network};
use crate::support::*;

const BACKUP: &str = "backup --config nodes/storage-0/node.toml --out";

#[test]
fn node_that_lacks_certified_blocks_is_refused() {
    let directory = start_network();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    let send = spawn_counter(path);
    run_json(path, &format!("{BACKUP} complete"));
    cluster.kill_node("storage-0").unwrap();
    run_json(path, "policy close --key administrator.key");
    assert_failure(path, &format!("{BACKUP} saved"), 3, "of lane control");
    run_json(path, "policy open --key administrator.key");
    run_json(path, "cluster up --dir .");

    cluster.kill_node("storage-0").unwrap();
    run_json(path, &send);
    assert_failure(path, &format!("{BACKUP} saved"), 3, "the node lacks block");
    assert_eq!(run_json(path, &format!("{BACKUP} saved --allow-incomplete"))["is_current"], false);
}

#[test]
fn node_that_has_not_refilled_is_refused_and_replaces_no_base() {
    let directory = start_network();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    spawn_counter(path);
    run_json(path, &format!("{BACKUP} monday"));
    cluster.kill_all_nodes().unwrap();
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    cluster.start_node("storage-0").unwrap();
    wait_for_report(&cluster, "storage-0");
    let backup = format!("{BACKUP} tuesday --base monday");
    assert_failure(path, &backup, 3, "the node is not ready");
    cluster.kill_node("storage-0").unwrap();
    assert_failure(path, &backup, 3, "has not caught up");
    assert_failure(path, &format!("{backup} --allow-incomplete"), 1, "Keep the base");
    assert!(!path.join("tuesday/backup.toml").exists());
}

#[test]
fn drained_node_is_refused() {
    let directory = start_network();
    run_json(directory.path(), "network drain-node storage-0");
    assert_failure(directory.path(), &format!("{BACKUP} saved"), 3, "is drained");
}
