//! One node of a local cluster and its OS process.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Component, Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Signal, kill_process};
use serde::Serialize;
use veract_config::{ConfigError, NetworkDirectory, NodeConfig};
use veract_protocol::{NetworkId, NodeDescriptor, NodeRole};

use crate::probe::{ProbeResult, check_local_process, find_lock_holder, read_lock_holder};
use crate::{ClusterError, Result, fetch_report};

const LOG_TAIL_BYTES: u64 = 4096;
const PORT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The files and addresses of one node.
#[derive(Clone, Debug, Serialize)]
pub struct LocalNode {
    pub name: String,
    pub role: NodeRole,
    #[serde(serialize_with = "serialize_path")]
    pub config: PathBuf,
    #[serde(serialize_with = "serialize_path")]
    pub data_directory: PathBuf,
    #[serde(serialize_with = "serialize_path")]
    pub log_file: PathBuf,
    pub address: String,
    pub http_url: String,
    #[serde(skip)]
    pid_file: PathBuf,
    /// Only a storage node writes it.
    #[serde(skip)]
    pub(crate) registry_file: PathBuf,
    #[serde(skip)]
    listen_addresses: [SocketAddr; 2],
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

/// JSON cannot hold a name that is not UTF-8, so such bytes become replacement characters.
pub(crate) fn serialize_path<S: serde::Serializer>(
    path: &Path,
    serializer: S,
) -> std::result::Result<S::Ok, S::Error> {
    serializer.collect_str(&path.display())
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
            registry_file: veract_config::get_node_registry_path(&config.key_file),
            listen_addresses: addresses,
        }))
    }

    /// Returns the id of the node's process, whoever started it. The kernel names the holder of the
    /// pid file's lock, so the answer is never a dead or reused id.
    pub fn find_pid(&self) -> Option<u32> {
        find_lock_holder(&self.pid_file).map(|pid| pid.as_raw_pid().unsigned_abs())
    }

    /// Fails if the node may run as a process that [`Self::find_pid`] cannot see.
    pub fn check_visible(&self) -> Result<()> {
        let name = self.name.clone();
        read_lock_holder(&self.pid_file)
            .map(drop)
            .map_err(|error| ClusterError::Signal { name, error })
    }

    /// Waits until `deadline` for the ports of this stopped node, which an exiting process releases
    /// after its pid file.
    pub(crate) fn check_ports_free(&self, network_id: NetworkId, deadline: Instant) -> Result<()> {
        for address in self.listen_addresses {
            while let Err(error) = TcpListener::bind(address) {
                let report = fetch_report(&self.http_url, network_id);
                if self.find_pid().is_some() {
                    return Ok(());
                } else if report.is_ok() {
                    let (name, http_url) = (self.name.clone(), self.http_url.clone());
                    return Err(ClusterError::RunningElsewhere { name, http_url });
                } else if error.kind() != ErrorKind::AddrInUse || Instant::now() >= deadline {
                    return Err(ClusterError::Listen { name: self.name.clone(), address, error });
                }
                std::thread::sleep(PORT_POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Returns why the node is not ready, given the `report` from its HTTP port.
    pub(crate) fn get_unready_reason(&self, report: ProbeResult) -> Option<String> {
        let report = report.and_then(|report| check_local_process(report, &self.pid_file));
        report.map_or_else(Some, |report| report.get_unready_reason())
    }

    /// Returns whether the node was running.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<bool> {
        match find_lock_holder(&self.pid_file).map(|pid| kill_process(pid, signal)) {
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
        } else {
            command.arg("--exit-on-pid-file-removal");
        }
        Ok(command.spawn().map_err(ConfigError::from_io("execute", executable))?)
    }
}

/// Returns the error for a process that should be running and is not.
pub(crate) fn describe_exit(name: &str, log_file: &Path) -> ClusterError {
    let mut tail = Vec::new();
    let _ = File::open(log_file).and_then(|mut file| {
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        file.read_to_end(&mut tail)
    });
    let last_line = String::from_utf8_lossy(&tail).lines().last().unwrap_or("no output").into();
    ClusterError::Exited { name: name.to_owned(), last_line, log_file: log_file.to_owned() }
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
