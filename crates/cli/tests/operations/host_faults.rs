//! Faults of a node's host, which `host_faults.c` and resource limits inject without privileges.

use std::fs;
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use veract_client::Client;
use veract_cluster::{Cluster, Layout};
use veract_protocol::{ProcessId, SecretKey};

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User, wait_for_checkpoint};

/// Restarts the node `name` with `fault`. The node exits when the result is dropped.
fn restart_with_fault(cluster: &Cluster, name: &str, fault: &str) -> Child {
    let directory = &cluster.directory().0;
    cluster.kill_node(name).unwrap();
    let arguments = format!("node --config nodes/{name}/node.toml --exit-on-stdin-close");
    let mut command = build_command(directory, &arguments);
    inject_fault(&mut command, directory, fault);
    command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
}

/// Returns the body of `path` at the node `name`, or `None` unless its status is 200.
fn fetch_path(cluster: &Cluster, name: &str, path: &str) -> Option<String> {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("{}/{path}", cluster.find_node(name).unwrap().http_url);
    agent.get(url).call().ok()?.body_mut().read_to_string().ok()
}

/// Restarts the node `name` with `fault`. Returns its exit code, or `None` once its lanes are
/// ready. `/ready` fails while a volume refuses writes.
fn find_startup_exit_code(cluster: &Cluster, name: &str, fault: &str) -> Option<i32> {
    let (mut node, mut exit_status) = (restart_with_fault(cluster, name, fault), None);
    wait_until("the node exits or is ready", || {
        exit_status = node.try_wait().unwrap();
        let url = cluster.find_node(name).unwrap().http_url;
        let report = veract_cluster::fetch_report(&url, cluster.registry().network_id());
        exit_status.is_some()
            || report.is_ok_and(|report| {
                !report.lanes.is_empty() && report.get_lane_unready_reason().is_none()
            })
    });
    node.wait().unwrap();
    exit_status.map(|status| status.code().unwrap())
}

/// Polls `condition`, and returns whether it holds at every sample during `duration`.
fn holds_throughout(duration: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let start_time = Instant::now();
    while condition() {
        if start_time.elapsed() >= duration {
            return true;
        }
        sleep(Duration::from_millis(100));
    }
    false
}

#[test]
fn volume_that_hangs_in_the_creation_of_a_file_is_reported() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..SMALL_LAYOUT });
    let user = User::new(&cluster);
    let mut node = restart_with_fault(&cluster, "storage-0", "hung_volume");
    wait_for_healthy_status(user.directory);
    let process = user.spawn_process("example:counter");
    wait_until("the creation of a pack blocks", || {
        user.run_lines(&format!("send {process} --wait"));
        user.directory.join("creation.blocked").exists()
    });
    wait_until("the status names the stalled disk", || {
        let output = user.build_command("network status").output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        String::from_utf8_lossy(&output.stdout).contains("disk_stalled")
    });
    node.kill().and_then(|()| node.wait()).unwrap();
}

#[test]
fn storage_node_starts_after_an_added_volume_has_turned_read_only() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..MINIMAL_LAYOUT });
    let user = User::new(&cluster);
    wait_for_checkpoint(&user);
    cluster.kill_node("storage-0").unwrap();
    let volume = user.directory.join("added-volume");
    let config_file = cluster.find_node("storage-0").unwrap().config;
    let config = fs::read_to_string(&config_file).unwrap();
    fs::write(config_file, format!("added_volumes = ['{}']\n{config}", volume.display())).unwrap();
    cluster.restart_all_nodes().unwrap();
    cluster.kill_node("storage-0").unwrap();
    // Free space decides which volume gets a pack, so the test moves the packs itself.
    fs::create_dir_all(volume.join("objects/packs")).unwrap();
    for pack in fs::read_dir(user.directory.join("data/storage-0/objects/packs")).unwrap() {
        let pack = pack.unwrap();
        fs::rename(pack.path(), volume.join("objects/packs").join(pack.file_name())).unwrap();
    }
    assert_eq!(find_startup_exit_code(&cluster, "storage-0", "none"), None);
    let exit_code = find_startup_exit_code(&cluster, "storage-0", "read_only_volume");
    assert_eq!(exit_code, None);
}

/// `deploy/veract@.service` does not restart a node that exits with 2.
#[test]
fn full_disk_does_not_end_a_node_with_the_exit_code_of_invalid_input() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    assert_eq!(find_startup_exit_code(&cluster, "compute-0", "none"), None);
    assert_eq!(find_startup_exit_code(&cluster, "compute-0", "no_free_block"), None);
    let exit_code = find_startup_exit_code(&cluster, "compute-0", "full_disk");
    assert_ne!(exit_code, Some(2));
}

#[test]
fn unit_that_cannot_run_any_guest_is_not_ready() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let process_id = cluster.find_node("compute-0").unwrap().find_pid().unwrap();
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let size_line = status.lines().find(|line| line.starts_with("VmSize:")).unwrap();
    let size_kib: u64 = size_line.split_whitespace().nth(1).unwrap().parse().unwrap();
    // A guest's memory reserves more than 4 GiB of address space.
    let limit = (size_kib << 10) + (3 << 30);
    rlimit::prlimit(process_id as i32, rlimit::Resource::AS, Some((limit, limit)), None).unwrap();
    user.spawn_process("example:counter");
    wait_until("the unit's engine fails", || {
        let metrics = fetch_path(&cluster, "compute-0", "metrics").unwrap();
        let mut samples =
            metrics.lines().filter(|line| line.starts_with("veract_compute_host_fail"));
        samples.any(|line| !line.ends_with(" 0"))
    });
    sleep(Duration::from_secs(10));
    let is_unready = holds_throughout(Duration::from_secs(30), || {
        fetch_path(&cluster, "compute-0", "ready").is_none()
    });
    assert!(fetch_path(&cluster, "compute-0", "health").is_some());
    assert!(is_unready);
}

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
    let send = format!("send {process} --key administrator.key --wait --timeout 30");
    for arguments in
        [&send, &format!("verify {process}"), "network status", "cluster status --dir ."]
    {
        let mut command = build_command(path, arguments);
        inject_fault(&mut command, path, "silent_name_server");
        let output = command.output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
    }
}

#[test]
fn gateway_reports_the_time_of_the_network_right_after_a_step_of_its_clock() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let mut node = restart_with_fault(&cluster, "compute-0", "clock_step");
    let fetch_time = || {
        let body = fetch_path(&cluster, "compute-0", "v1/registry")?;
        serde_json::from_str::<serde_json::Value>(&body).unwrap()["time"].as_u64()
    };
    wait_until("the gateway answers", || fetch_time().is_some());
    fs::write(cluster.directory().0.join("clock.stepped"), "").unwrap();
    let error = fetch_time().unwrap().abs_diff(veract_client::get_wall_time());
    assert!(error < 60 * veract_protocol::SECOND, "the time is wrong by {error} µs");
    node.kill().and_then(|()| node.wait()).unwrap();
}

/// Runs the test `test_name` in a child process, which has the fault. There it calls `check_client`
/// with a new process, right after a step of the clock.
async fn run_after_clock_step(
    test_name: &str,
    check_client: impl AsyncFn(Client, SecretKey, ProcessId),
) {
    if std::env::var_os("HOST_FAULT").is_none() {
        let cluster = start_cluster(MINIMAL_LAYOUT);
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.arg(test_name);
        let directory = &cluster.directory().0;
        inject_fault(child.current_dir(directory), directory, "clock_step");
        let output = child.output().unwrap();
        assert!(output.status.success() && directory.join("clock.stepped").exists(), "{output:?}");
        return;
    }
    let registry = veract_config::read_registry("network.toml".as_ref()).unwrap();
    let (client, key) = (Client::new(registry), SecretKey::generate());
    let module = client.upload_module(veract_examples::COUNTER.bytes).await.unwrap();
    let process = client.spawn(&key, module, None, "").await.unwrap();
    client.synchronize().await.unwrap();
    let initial_time = veract_client::get_wall_time();
    fs::write("clock.stepped", "").unwrap();
    assert!(veract_client::get_wall_time() > initial_time + 3_000 * veract_protocol::SECOND);
    check_client(client, key, process).await;
}

#[tokio::test]
async fn message_is_assigned_right_after_a_step_of_the_clock() {
    let name = "message_is_assigned_right_after_a_step_of_the_clock";
    run_after_clock_step(name, async |client, key, process| {
        assert_eq!(client.send(&key, process, "").await.unwrap().slot(), 2);
    })
    .await;
}

#[tokio::test]
async fn message_signed_right_after_a_step_of_the_clock_is_assigned() {
    let name = "message_signed_right_after_a_step_of_the_clock_is_assigned";
    run_after_clock_step(name, async |client, key, process| {
        let result = client.submit(client.sign_message(&key, process, "")).await;
        assert_eq!(result.unwrap().slot(), 2);
    })
    .await;
}

#[test]
fn client_connects_while_another_server_accepts_at_the_first_address() {
    let directory = start_closed_network("localhost");
    for node in directory.open_cluster().unwrap().nodes() {
        let address = node.address.replace("localhost", "127.0.0.2");
        let listener = std::net::TcpListener::bind(address).unwrap();
        std::thread::spawn(move || listener.incoming().for_each(drop));
    }
    let mut spawn =
        build_command(directory.path(), "spawn example:counter --key administrator.key");
    inject_fault(&mut spawn, directory.path(), "two_addresses");
    let output = spawn.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn node_on_an_empty_disk_is_not_ready_before_it_has_stored_its_checkpoints() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..SMALL_LAYOUT });
    let user = User::new(&cluster);
    crate::checkpoint_copies::create_idle_process(&cluster, &user);
    crate::checkpoint_copies::copy_checkpoints_to_second_node(&cluster, &user);
    cluster.kill_node("storage-0").unwrap();
    fs::remove_dir_all(user.directory.join("data/storage-0")).unwrap();
    let mut node = restart_with_fault(&cluster, "storage-0", "hung_volume");
    wait_until("the copy blocks", || user.directory.join("creation.blocked").exists());
    let url = cluster.find_node("storage-0").unwrap().http_url;
    wait_until("the node reports a fault", || {
        veract_cluster::fetch_report(&url, cluster.registry().network_id()).is_ok_and(|report| {
            assert!(!report.ready);
            report.fault.is_some()
        })
    });
    node.kill().and_then(|()| node.wait()).unwrap();
}
