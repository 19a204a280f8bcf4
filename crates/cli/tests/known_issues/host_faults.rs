//! Faults of a client's host, which `host_faults.c` injects without privileges.

use crate::support::*;

/// Starts the nodes of `MINIMAL_LAYOUT` from `network init`, at the loopback address or name `host`.
fn start_closed_network(host: &str) -> ClusterDirectory {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let roles = ["storage", "scheduler", "compute", "compute", "compute"];
    let ports = veract_cluster::reserve_port_pairs(path, roles.len()).unwrap();
    let format_node =
        |(role, port)| format!("[[nodes]]\nrole = '{role}'\nhosts = ['{host}']\nport = {port}\n");
    let nodes: String = roles.into_iter().zip(ports).map(format_node).collect();
    std::fs::write(path.join("inventory.toml"), nodes).unwrap();
    run_json(path, "network init inventory.toml --out .");
    run_json(path, "cluster up --dir .");
    directory
}

#[test]
fn client_connects_while_the_first_name_server_is_silent() {
    let directory = start_closed_network("localhost");
    let path = directory.path();
    let spawned = run_json(path, "spawn example:counter --key administrator.key");
    let process = spawned["process"].as_str().unwrap();
    let arguments = format!("send {process} --key administrator.key --timeout 30");
    let mut send = build_command(path, &arguments);
    inject_fault(&mut send, path, "silent_name_server");
    let output = send.output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
    expect_failure!(assert!(output.status.success(), "{output:?}"));
}
