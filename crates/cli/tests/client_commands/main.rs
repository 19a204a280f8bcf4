//! The client commands, the Rust client and the gateway against real clusters.

#[path = "../operations/cluster_permits.rs"]
mod cluster_permits;
mod commands;
mod cursors;
mod debugging;
mod dishonest_unit;
mod failover;
mod gateway;
mod indexer;
mod interfaces;
mod invalid_input;
mod javascript;
mod keys;
mod outputs;
mod pauses;
mod policy_commands;
mod process_feed;
mod queries;
mod refusals;
mod results;
mod retries;
mod scale;
mod timer_outcomes;
mod untrusted_text;
mod upgrades;
mod usage;
mod verification;

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;
use veract_client::Client;
use veract_cluster::{Cluster, Layout};
use veract_examples::ExampleModule;
use veract_protocol::{ProcessId, SecretKey, ShardId, Spawn};

const CORES_PER_CLUSTER: usize = 4;
const EXECUTABLE: &str = env!("CARGO_BIN_EXE_veract");

/// A cluster, and a user with an empty home directory.
struct Fixture {
    cluster: Cluster,
    home_directory: TempDir,
    client: Client,
    key: SecretKey,
}

impl Fixture {
    fn start() -> Self {
        Self::start_with_checkpoint_slots(None)
    }

    fn start_with_checkpoint_slots(checkpoint_slots: Option<u64>) -> Self {
        Self::start_with_units(4, checkpoint_slots)
    }

    fn start_with_units(compute_count: usize, checkpoint_slots: Option<u64>) -> Self {
        let layout = Layout {
            scheduler_count: 2,
            compute_count,
            storage_count: 3,
            checkpoint_slots,
            ..Layout::default()
        };
        cluster_permits::acquire_cluster_permit();
        let cluster = Cluster::start_temporary(
            Path::new(EXECUTABLE),
            Path::new(env!("CARGO_TARGET_TMPDIR")),
            &layout,
        )
        .unwrap();
        let client = Client::new(cluster.registry().clone());
        Self {
            cluster,
            home_directory: TempDir::new().unwrap(),
            client,
            key: SecretKey::generate(),
        }
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments)
            .current_dir(&self.home_directory)
            .env("HOME", self.home_directory.path());
        command.env("VERACT_NETWORK", self.cluster.network_file()).env_remove("VERACT_KEY");
        command
    }

    fn run_text(&self, arguments: &[&str]) -> String {
        get_stdout(self.build_command(arguments).output().unwrap())
    }

    fn run_json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.run_text(&[arguments, &["--json"]].concat())).unwrap()
    }

    #[track_caller]
    fn assert_failure(&self, arguments: &[&str], expected_code: i32, expected_text: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(expected_code), "{arguments:?}: {stderr}");
        assert!(stderr.contains(expected_text), "{arguments:?}: {stderr}");
    }

    fn write_file(&self, name: &str, content: &[u8]) {
        std::fs::write(self.home_directory.path().join(name), content).unwrap();
    }

    async fn spawn_example(&self, example: &ExampleModule, shard: u16) -> ProcessId {
        let spawn = Spawn::new(
            self.client.upload_module(example.bytes).await.unwrap(),
            self.key.public_key(),
        );
        let message = self.client.sign_spawn(&self.key, ShardId(shard), spawn, "");
        self.client.submit(message).await.unwrap().entry().process()
    }
}

fn get_stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
