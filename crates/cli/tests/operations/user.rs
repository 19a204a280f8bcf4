//! A user with a key, who runs commands against a cluster.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use veract_cluster::{Cluster, Layout};

use crate::support::*;

pub const MINIMAL_LAYOUT: Layout = Layout { scheduler_count: 1, storage_count: 1, ..SMALL_LAYOUT };

pub struct User<'a> {
    pub directory: &'a Path,
}

impl<'a> User<'a> {
    /// Creates `user.key` in the directory of `cluster`.
    pub fn new(cluster: &'a Cluster) -> Self {
        let directory = &cluster.directory().0;
        run_json(directory, "key generate --out user.key");
        Self { directory }
    }

    /// Builds `veract ARGUMENTS --json`, which signs with this user's key.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(self.directory, &format!("{arguments} --json"));
        command.env("VERACT_KEY", "user.key");
        command
    }

    /// Runs a command that must succeed, and returns the JSON values that it prints.
    pub fn run_lines(&self, arguments: &str) -> Vec<Value> {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "veract {arguments}: {output:?}");
        let values = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        values.map(Result::unwrap).collect()
    }

    /// Runs `veract spawn ARGUMENTS`, and returns the process id.
    pub fn spawn_process(&self, arguments: &str) -> String {
        self.run_lines(&format!("spawn {arguments}"))[0]["process"].as_str().unwrap().to_owned()
    }
}

/// Spawns a process, and returns it once its checkpoint at slot 2 is stored. `checkpoint_slots` must be 2.
pub fn wait_for_checkpoint(user: &User) -> String {
    let process = user.spawn_process("example:counter");
    for _ in 0..2 {
        user.run_lines(&format!("send {process} --wait"));
    }
    let arguments = format!("verify {process} --level segment");
    wait_until("the checkpoint counts", || user.run_lines(&arguments)[0]["start_slot"] == 2);
    process
}
