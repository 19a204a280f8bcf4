//! A file that cannot be read does not count as absent.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use crate::support::*;
use crate::user::MINIMAL_LAYOUT;

const CONFIG: &str = "--config nodes/storage-0/node.toml";
const REGISTRY_CACHE: &str = "data/storage-0/network.registry";

/// Asserts that `veract ARGUMENTS` exits with code 3 and names `file`, whose reads fail.
fn assert_read_error(directory: &Path, arguments: &str, file: &str) {
    let mut command = build_command(directory, arguments);
    inject_fault(&mut command, directory, "unreadable_file");
    command.env("HOST_FAULT_PATH", file).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until("the command exits", || child.try_wait().unwrap().is_some());
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3), "veract {arguments}: {output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(file), "{output:?}");
}

#[test]
fn node_does_not_start_without_its_evidence_of_a_rollback() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    veract_cluster::Cluster::open_or_create(EXECUTABLE.as_ref(), path, &MINIMAL_LAYOUT).unwrap();
    for (name, file) in [
        ("storage-0", "node.key.positions"),
        ("storage-0", "nodes/storage-0/network.registry"),
        ("storage-0", REGISTRY_CACHE),
        ("scheduler-0", "latest.certificates"),
    ] {
        let arguments = format!("node --config nodes/{name}/node.toml --exit-on-stdin-close");
        assert_read_error(path, &arguments, file);
    }
    let data_loss_override = format!("network accept-data-loss {CONFIG} --yes");
    assert_read_error(path, &data_loss_override, "node.key.positions");
}

#[test]
fn backup_fails_if_the_registry_file_is_unreadable_or_damaged() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let path = &cluster.directory().0;
    run_json(path, "network set-site east=storage-0");
    wait_until("the node saves the registry", || path.join(REGISTRY_CACHE).exists());
    run_json(path, &format!("backup {CONFIG} --out intact"));
    let mut bytes = fs::read(path.join("intact/network.registry")).unwrap();
    assert_eq!(bytes, fs::read(path.join(REGISTRY_CACHE)).unwrap());

    let backup = format!("backup {CONFIG} --out saved");
    assert_read_error(path, &backup, REGISTRY_CACHE);
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path.join(REGISTRY_CACHE), bytes).unwrap();
    assert_failure(path, &backup, 1, "network.registry is damaged");
    run_json(path, &format!("{backup} --allow-incomplete"));
    assert!(!path.join("saved/network.registry").exists());
}
