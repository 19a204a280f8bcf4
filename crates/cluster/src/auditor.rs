//! The auditor of a local cluster. It is no node, so only these calls start and stop it.

use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};
use serde::Serialize;
use veract_config::ConfigError;

use crate::cluster::{KILL_TIMEOUT, POLL_INTERVAL};
use crate::node::{describe_exit, serialize_path};
use crate::probe::find_lock_holder;
use crate::usage::measure_process;
use crate::{Cluster, ClusterError, Result};

/// No node of a local cluster has this name.
pub const AUDITOR_NAME: &str = "auditor";

#[derive(Clone, Debug, Serialize)]
pub struct AuditorState {
    pub pid: Option<u32>,
    #[serde(serialize_with = "serialize_path")]
    pub state_directory: PathBuf,
    #[serde(serialize_with = "serialize_path")]
    pub log_file: PathBuf,
}

impl AuditorState {
    /// Returns the user and system time of its process; zero if there is none.
    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_millis(measure_process(self.pid, sysinfo::Process::accumulated_cpu_time))
    }

    pub fn get_memory_bytes(&self) -> u64 {
        measure_process(self.pid, sysinfo::Process::memory)
    }
}

impl Cluster {
    pub fn get_auditor_state(&self) -> AuditorState {
        let pid = find_lock_holder(&self.get_auditor_path("pid"));
        AuditorState {
            pid: pid.map(|pid| pid.as_raw_pid().unsigned_abs()),
            state_directory: self.get_auditor_path(""),
            log_file: self.get_auditor_path("log"),
        }
    }

    /// Starts the auditor unless it is running, and waits until it has locked its pid file.
    pub fn start_auditor(&self) -> Result<()> {
        let AuditorState { pid: None, state_directory, log_file } = self.get_auditor_state() else {
            return Ok(());
        };
        let log = OpenOptions::new().create(true).append(true).open(&log_file);
        let log = log.map_err(ConfigError::from_io("open", &log_file))?;
        let mut command = Command::new(&self.executable);
        command.args(["audit", "--follow", "--network"]).arg(self.network_file());
        command.arg("--state-directory").arg(state_directory);
        command.arg("--pid-file").arg(self.get_auditor_path("pid"));
        command.process_group(0).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        if self.is_temporary() {
            command.arg("--exit-on-stdin-close").stdin(Stdio::piped());
        }
        let mut child =
            command.spawn().map_err(ConfigError::from_io("execute", &self.executable))?;
        // A concurrent call may have won the lock.
        while self.get_auditor_state().pid.is_none() {
            if !matches!(child.try_wait(), Ok(None)) && self.get_auditor_state().pid.is_none() {
                return Err(describe_exit(AUDITOR_NAME, &log_file));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        self.children.lock().insert(AUDITOR_NAME.to_owned(), child);
        Ok(())
    }

    /// Kills the auditor, which resumes from its last save, and returns whether it was running.
    pub fn stop_auditor(&self) -> Result<bool> {
        let (start_time, mut was_running) = (Instant::now(), false);
        while let Some(pid) = find_lock_holder(&self.get_auditor_path("pid")) {
            let name = AUDITOR_NAME.to_owned();
            match kill_process(pid, Signal::KILL) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => was_running = true,
                Err(errno) => return Err(ClusterError::Signal { name, error: errno.into() }),
            }
            if start_time.elapsed() >= KILL_TIMEOUT {
                return Err(ClusterError::StillRunning { name, timeout: KILL_TIMEOUT });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        if let Some(mut child) = self.children.lock().remove(AUDITOR_NAME) {
            _ = child.kill().and_then(|()| child.wait());
        }
        Ok(was_running)
    }

    fn get_auditor_path(&self, extension: &str) -> PathBuf {
        self.directory().0.join(AUDITOR_NAME).with_extension(extension)
    }
}
