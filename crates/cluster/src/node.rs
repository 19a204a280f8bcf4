//! One node of a local cluster and its OS process.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Component, Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::io::Errno;
use rustix::process::{FlockType, Pid, Signal, fcntl_getlk, kill_process};
use serde::Serialize;
use veract_config::{ConfigError, NetworkDirectory, NodeConfig};
use veract_protocol::{NodeDescriptor, NodeRole};

use crate::{ClusterError, Result};

const LOG_TAIL_BYTES: u64 = 4096;

/// The files and addresses of one node.
#[derive(Clone, Debug, Serialize)]
pub struct LocalNode {
    pub name: String,
    pub role: NodeRole,
    pub config: PathBuf,
    pub data_directory: PathBuf,
    pub log_file: PathBuf,
    pub address: String,
    pub http_url: String,
    #[serde(skip)]
    pid_file: PathBuf,
}

/// A node and what it is doing now.
#[derive(Clone, Debug, Serialize)]
pub struct NodeState {
    #[serde(flatten)]
    pub node: LocalNode,
    pub pid: Option<u32>,
    pub ready: bool,
    pub unready_reason: Option<String>,
}

impl LocalNode {
    /// Reads the node's configuration. Returns `None` for a node that runs elsewhere: one without a
    /// configuration in `directory` that has a pid file and listens on loopback only.
    pub(crate) fn load(
        directory: &NetworkDirectory,
        descriptor: &NodeDescriptor,
    ) -> Result<Option<Self>> {
        let config_file = directory.node_config_file(&descriptor.name);
        if !config_file.exists() {
            return Ok(None);
        }
        let config = NodeConfig::read(&config_file)?;
        let addresses = [config.listen_address, config.http_listen_address];
        let is_loopback = addresses.iter().all(|address| address.ip().is_loopback());
        Ok(config.pid_file.filter(|_| is_loopback).map(|pid_file| Self {
            name: descriptor.name.clone(),
            role: descriptor.role,
            data_directory: normalize_path(&config.data_directory),
            log_file: config_file.with_extension("log"),
            config: config_file,
            address: descriptor.address.clone(),
            http_url: descriptor.http_url.clone(),
            pid_file,
        }))
    }

    /// Returns the id of the node's process, whoever started it. The kernel names the holder of the
    /// pid file's lock, so the answer is never a dead or reused id.
    pub fn find_pid(&self) -> Option<u32> {
        self.find_lock_holder().map(|pid| pid.as_raw_pid().unsigned_abs())
    }

    fn find_lock_holder(&self) -> Option<Pid> {
        let file = File::open(&self.pid_file).ok()?;
        fcntl_getlk(&file, &FlockType::WriteLock.into()).ok()??.pid
    }

    /// Returns whether the node was running.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<bool> {
        match self.find_lock_holder().map(|pid| kill_process(pid, signal)) {
            Some(Ok(())) => Ok(true),
            None | Some(Err(Errno::SRCH)) => Ok(false),
            Some(Err(errno)) => {
                Err(ClusterError::Signal { name: self.name.clone(), error: errno.into() })
            }
        }
    }

    /// Starts the node in a process group of its own. With `exits_with_parent`, it stops when this
    /// process closes the pipe to its standard input, which the kernel does on any exit.
    pub(crate) fn spawn_process(
        &self,
        executable: &Path,
        exits_with_parent: bool,
    ) -> Result<Child> {
        let log = fs::OpenOptions::new().create(true).append(true).open(&self.log_file);
        let log = log.map_err(ConfigError::from_io("open", &self.log_file))?;
        let mut command = Command::new(executable);
        command.args(["node", "--config"]).arg(&self.config).process_group(0);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        if exits_with_parent {
            command.arg("--exit-on-stdin-close").stdin(Stdio::piped());
        }
        Ok(command.spawn().map_err(ConfigError::from_io("execute", executable))?)
    }

    /// Returns the error for a node that should be running and is not.
    pub(crate) fn describe_exit(&self) -> ClusterError {
        let mut tail = Vec::new();
        let _ = File::open(&self.log_file).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.read_to_end(&mut tail)
        });
        let last_line = String::from_utf8_lossy(&tail).lines().last().unwrap_or("no output").into();
        ClusterError::Exited { name: self.name.clone(), last_line, log_file: self.log_file.clone() }
    }
}

/// Removes `..` components without requiring that `path` exists.
fn normalize_path(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut normalized, component| {
        if component != Component::ParentDir || !normalized.pop() {
            normalized.push(component);
        }
        normalized
    })
}
