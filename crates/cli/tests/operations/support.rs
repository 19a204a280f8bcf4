//! Starts clusters and runs commands.

use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use veract_cluster::{Cluster, Layout};

pub use crate::cluster_permits::acquire_cluster_permit;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_veract");
pub const TEST_TIMEOUT: Duration = Duration::from_secs(90);
const AUDITED_PREFIX: &str = "veract audited test ";
pub const SMALL_LAYOUT: Layout = Layout {
    scheduler_count: 2,
    compute_count: 3,
    storage_count: 3,
    replication_factor: None,
    checkpoint_slots: None,
};

pub fn start_cluster(layout: Layout) -> Cluster {
    acquire_cluster_permit();
    Cluster::start_temporary(Path::new(EXECUTABLE), &std::env::temp_dir(), &layout).unwrap()
}

/// A directory for `cluster up --dir .`, whose nodes are killed on drop.
pub struct ClusterDirectory(TempDir);

impl ClusterDirectory {
    /// Commands in this directory start no auditor.
    pub fn new() -> Self {
        Self::with_prefix("veract test ")
    }

    /// Commands in this directory have the default, which is an auditor.
    pub fn with_auditor() -> Self {
        Self::with_prefix(AUDITED_PREFIX)
    }

    fn with_prefix(prefix: &str) -> Self {
        acquire_cluster_permit();
        Self(tempfile::Builder::new().prefix(prefix).tempdir().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn open_cluster(&self) -> veract_cluster::Result<Cluster> {
        Cluster::open(Path::new(EXECUTABLE), self.path())
    }
}

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        let _ = self
            .open_cluster()
            .and_then(|cluster| cluster.stop_auditor().and(cluster.kill_all_nodes()));
    }
}

/// Builds `veract ARGUMENTS` for the network whose genesis file is in `directory`.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split(' ')).current_dir(directory).env("VERACT_NETWORK", "network.toml");
    // An auditor convicts the culprits of tests that dispute by hand, and its repairs hide lost messages.
    if !directory.to_string_lossy().contains(AUDITED_PREFIX) {
        command.env("VERACT_NO_AUDITOR", "1");
    }
    command
}

/// Compiles `host_faults.c` in `directory`, and makes `command` run with `fault`.
pub fn inject_fault(command: &mut Command, directory: &Path, fault: &str) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/host_faults.c");
    let library = directory.join("host_faults.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library);
    assert!(compiler.status().unwrap().success());
    // `LD_PRELOAD` cannot hold a path with a space.
    command.env("LD_PRELOAD", "./host_faults.so").env("HOST_FAULT", fault);
}

/// Runs a command that must succeed, and returns its JSON result.
pub fn run_json(directory: &Path, arguments: &str) -> Value {
    let output = build_command(directory, arguments).arg("--json").output().unwrap();
    assert!(output.status.success(), "veract {arguments}: {}", format_output(&output));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Returns the JSON of `network status` once it succeeds.
pub fn wait_for_healthy_status(directory: &Path) -> Value {
    let start_time = Instant::now();
    loop {
        let output = build_command(directory, "network status --json").output().unwrap();
        if output.status.success() {
            return serde_json::from_slice(&output.stdout).unwrap();
        }
        let text = format_output(&output);
        assert!(start_time.elapsed() < TEST_TIMEOUT, "the network stays unhealthy: {text}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Waits until the node `name` reports the restart gates of its logs.
pub fn wait_for_report(cluster: &Cluster, name: &str) {
    let url = cluster.find_node(name).unwrap().http_url;
    wait_until("the node reports its gates", || {
        let report = veract_cluster::fetch_report(&url, cluster.registry().network_id());
        let reason = report.ok().and_then(|report| report.get_lane_unready_reason());
        reason.is_some_and(|reason| reason.contains("restart gate"))
    });
}

pub fn assert_failure(directory: &Path, arguments: &str, exit_code: i32, expected_text: &str) {
    let output = build_command(directory, arguments).output().unwrap();
    let text = format_output(&output);
    assert_eq!(output.status.code(), Some(exit_code), "veract {arguments}: {text}");
    assert!(text.contains(expected_text), "veract {arguments}: {text}");
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn format_output(output: &Output) -> String {
    [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes)).concat()
}
