//! Starting, stopping and waiting for the nodes of a cluster.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Signal;
use veract_config::{
    ConfigError, NetworkDirectory, NodeConfig, Settings, apply_registry_file, read_registry,
};
use veract_protocol::{NodeDescriptor, NodeRole, Registry};

use crate::layout::build_loopback_groups;
use crate::node::describe_exit;
use crate::temporary::TemporaryDirectory;
use crate::{ClusterError, Layout, LocalNode, NodeState, Result, fetch_report, fetch_reports};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const KILL_TIMEOUT: Duration = Duration::from_secs(30);
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

/// A handle to a cluster. Only a temporary cluster stops when its handle is dropped.
pub struct Cluster {
    /// The `veract` binary.
    pub(crate) executable: PathBuf,
    directory: NetworkDirectory,
    registry: Registry,
    nodes: Mutex<Vec<LocalNode>>,
    /// The names of removed and convicted nodes.
    removed_nodes: HashSet<String>,
    /// The processes that this handle started, by node name.
    pub(crate) children: Mutex<HashMap<String, Child>>,
    /// Nodes that are not expected to be ready: removed ones, and those stopped or paused here.
    inactive_nodes: Mutex<HashSet<String>>,
    /// Nodes that already ran when they were to be started. A killed process holds its pid file until
    /// it has exited, so [`Cluster::wait_until_ready`] starts each of these once if it disappears.
    adopted_nodes: Mutex<HashSet<String>>,
    pub(crate) stopped_cpu_time: Mutex<Duration>,
    temporary_directory: Option<TemporaryDirectory>,
}

/// Returns the names of the nodes that may not connect. A conviction does not update the cluster's
/// `registry`, so the longest registry file of its `nodes` extends it, unless that is unreadable.
fn list_removed_nodes(registry: &Registry, nodes: &[LocalNode]) -> HashSet<String> {
    let files = nodes.iter().map(|node| &node.registry_file);
    let file = files.max_by_key(|file| file.metadata().map_or(0, |metadata| metadata.len()));
    let latest = file.and_then(|file| apply_registry_file(registry.clone(), file).ok());
    let nodes = latest.as_ref().unwrap_or(registry).nodes().iter();
    nodes.filter(|node| !node.can_connect()).map(|node| node.name.clone()).collect()
}

impl Cluster {
    /// A generous limit for [`Self::wait_until_ready`].
    pub const DEFAULT_READY_TIMEOUT: Duration = Duration::from_secs(120);

    /// Opens the cluster in `directory` without starting anything.
    pub fn open(executable: &Path, directory: &Path) -> Result<Self> {
        let not_found = || ClusterError::NotFound(directory.to_owned());
        let directory = NetworkDirectory(directory.canonicalize().map_err(|_| not_found())?);
        if !directory.network_file().exists() {
            return Err(not_found());
        }
        let registry = read_registry(&directory.network_file())?;
        let nodes = registry.nodes().iter().map(|node| LocalNode::load(&directory, node));
        let nodes: Vec<_> = nodes.filter_map(Result::transpose).collect::<Result<_>>()?;
        let removed_nodes = list_removed_nodes(&registry, &nodes);
        Ok(Self {
            executable: executable.to_owned(),
            nodes: Mutex::new(nodes),
            children: Mutex::default(),
            adopted_nodes: Mutex::default(),
            inactive_nodes: Mutex::new(removed_nodes.clone()),
            removed_nodes,
            stopped_cpu_time: Mutex::default(),
            temporary_directory: None,
            directory,
            registry,
        })
    }

    /// Opens the cluster in `directory`, first creating it with `layout` if there is none.
    pub fn open_or_create(executable: &Path, directory: &Path, layout: &Layout) -> Result<Self> {
        let lock_directory = || {
            veract_config::create_directory_durably(directory)?;
            let lock = File::open(directory)?;
            lock.lock()?;
            Ok((lock, NetworkDirectory(directory.canonicalize()?)))
        };
        let (_lock, directory) =
            lock_directory().map_err(ConfigError::from_io("create", directory))?;
        if !directory.network_file().exists() {
            directory.initialize_network(&layout.build_inventory(&directory.0)?)?;
        }
        Self::open(executable, &directory.0)
    }

    /// Starts a cluster in a new directory under `parent_directory`, and returns when it is ready.
    /// Its processes and files are removed when the handle is dropped or this process dies.
    pub fn start_temporary(
        executable: &Path,
        parent_directory: &Path,
        layout: &Layout,
    ) -> Result<Self> {
        let directory = TemporaryDirectory::create(parent_directory)
            .map_err(ConfigError::from_io("create a directory in", parent_directory))?;
        let mut cluster = Self::open_or_create(executable, directory.path(), layout)?;
        cluster.temporary_directory = Some(directory);
        cluster.start_all_nodes()?;
        cluster.wait_until_ready(Self::DEFAULT_READY_TIMEOUT)?;
        Ok(cluster)
    }

    pub fn directory(&self) -> &NetworkDirectory {
        &self.directory
    }

    /// The genesis file.
    pub fn network_file(&self) -> PathBuf {
        self.directory.network_file()
    }

    /// The registry that the cluster's files held when it was opened.
    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    pub fn nodes(&self) -> Vec<LocalNode> {
        self.nodes.lock().clone()
    }

    pub fn find_node(&self, name: &str) -> Result<LocalNode> {
        let node = self.nodes.lock().iter().find(|node| node.name == name).cloned();
        node.ok_or_else(|| ClusterError::UnknownNode(name.to_owned()))
    }

    /// Creates the key and configuration of one more node. The caller registers and starts it.
    pub fn prepare_node(&self, role: NodeRole) -> Result<NodeDescriptor> {
        let mut nodes = self.nodes.lock();
        let mut group = build_loopback_groups(&self.directory.0, &[role])?.remove(0);
        let mut names = (0..).map(|index| format!("{role}-{index}"));
        group.name = names.find(|name| !self.directory.node_config_file(name).exists());
        let node = group.plan_nodes([])?.remove(0);
        let settings = match nodes.first() {
            Some(node) => NodeConfig::read(&node.config)?.settings,
            None => Settings::default(),
        };
        self.directory.create_node_files(&node, None, settings)?;
        nodes.extend(LocalNode::load(&self.directory, &node.descriptor)?);
        Ok(node.descriptor)
    }

    /// Starts the node unless it is running, and returns without waiting for readiness.
    pub fn start_node(&self, name: &str) -> Result<()> {
        let node = self.find_node(name)?;
        self.inactive_nodes.lock().remove(name);
        if self.is_running(&node) {
            self.adopted_nodes.lock().insert(node.name);
        } else {
            let child = node.spawn_process(&self.executable, self.is_temporary())?;
            self.children.lock().insert(node.name, child);
        }
        Ok(())
    }

    /// Starts every node that is down, except those removed from the registry. It starts none if
    /// the ports of one are taken: the others would join a running copy of this cluster.
    pub fn start_all_nodes(&self) -> Result<()> {
        let mut nodes = self.nodes();
        nodes.retain(|node| !self.is_removed(node));
        self.check_ports_free(&nodes)?;
        nodes.iter().try_for_each(|node| self.start_node(&node.name))
    }

    /// Checks that no other process holds the ports of those of `nodes` that are down.
    fn check_ports_free(&self, nodes: &[LocalNode]) -> Result<()> {
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        let mut stopped_nodes = nodes.iter().filter(|node| !self.is_running(node));
        stopped_nodes
            .try_for_each(|node| node.check_ports_free(self.registry.network_id(), deadline))
    }

    /// Sends SIGKILL, and waits until the process is gone.
    pub fn kill_node(&self, name: &str) -> Result<()> {
        self.terminate_nodes(&[self.find_node(name)?], None)
    }

    /// Sends SIGKILL to all nodes at once, and waits until they are gone.
    pub fn kill_all_nodes(&self) -> Result<()> {
        self.terminate_nodes(&self.nodes(), None)
    }

    /// Kills all nodes, starts them, and waits until they are ready.
    pub fn restart_all_nodes(&self) -> Result<()> {
        self.kill_all_nodes()?;
        self.start_all_nodes()?;
        self.wait_until_ready(Self::DEFAULT_READY_TIMEOUT)
    }

    /// Sends SIGTERM to `nodes`, and SIGKILL to those that have not exited a few seconds later.
    pub fn stop_nodes(&self, nodes: &[LocalNode]) -> Result<()> {
        self.terminate_nodes(nodes, Some(STOP_TIMEOUT))
    }

    /// Sends SIGSTOP, and waits for it to take effect. On a busy machine, threads run on until then.
    pub fn pause_node(&self, name: &str) -> Result<()> {
        self.inactive_nodes.lock().insert(name.to_owned());
        self.signal_running_node(name, Signal::STOP)?;
        let (node, start_time) = (self.find_node(name)?, Instant::now());
        while !node.is_paused() && start_time.elapsed() < STOP_TIMEOUT {
            sleep(POLL_INTERVAL / 10);
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.inactive_nodes.lock().remove(name);
        self.signal_running_node(name, Signal::CONT)
    }

    /// Waits until every node is ready, except removed ones and those that this handle stopped or paused.
    /// Fails at once if one of them exits.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let start_time = Instant::now();
        let mut nodes = self.nodes();
        nodes.retain(|node| !self.inactive_nodes.lock().contains(&node.name));
        for node in &nodes {
            while let Some(reason) = self.probe_unready_reason(node) {
                // The nodes may have saved a conviction since this handle was opened.
                if list_removed_nodes(&self.registry, &nodes).contains(&node.name) {
                    break;
                }
                if let Some(exited_node) = nodes.iter().find(|node| !self.is_running(node)) {
                    if !self.adopted_nodes.lock().remove(&exited_node.name) {
                        return Err(describe_exit(&exited_node.name, &exited_node.log_file));
                    }
                    self.check_ports_free(std::slice::from_ref(exited_node))?;
                    self.start_node(&exited_node.name)?;
                }
                if start_time.elapsed() >= timeout {
                    return Err(ClusterError::NotReady {
                        name: node.name.clone(),
                        timeout,
                        reason,
                    });
                }
                sleep(POLL_INTERVAL + start_time.elapsed() / 50);
            }
        }
        Ok(())
    }

    /// Asks every node for its state. Removed nodes appear only while they run.
    pub fn get_node_states(&self) -> Vec<NodeState> {
        let mut nodes = self.nodes();
        nodes.retain(|node| !self.is_removed(node) || node.find_pid().is_some());
        let urls: Vec<_> = nodes.iter().map(|node| node.http_url.as_str()).collect();
        let reports = fetch_reports(&urls, self.registry.network_id());
        let states = nodes.into_iter().zip(reports).map(|(node, report)| {
            let pid = node.find_pid();
            let unready_reason = match pid {
                Some(_) => node.get_unready_reason(report),
                None => Some("not running".to_owned()),
            };
            NodeState { node, pid, ready: unready_reason.is_none(), unready_reason }
        });
        states.collect()
    }

    pub(crate) fn is_temporary(&self) -> bool {
        self.temporary_directory.is_some()
    }

    fn is_removed(&self, node: &LocalNode) -> bool {
        self.removed_nodes.contains(&node.name)
    }

    fn probe_unready_reason(&self, node: &LocalNode) -> Option<String> {
        node.get_unready_reason(fetch_report(&node.http_url, self.registry.network_id()))
    }

    /// A child that has not locked its pid file yet counts as running.
    fn is_running(&self, node: &LocalNode) -> bool {
        let exit_status = self.children.lock().get_mut(&node.name).map(Child::try_wait);
        matches!(exit_status, Some(Ok(None))) || node.find_pid().is_some()
    }

    fn signal_running_node(&self, name: &str, signal: Signal) -> Result<()> {
        let was_running = self.find_node(name)?.send_signal(signal)?;
        if was_running { Ok(()) } else { Err(ClusterError::NotRunning(name.to_owned())) }
    }

    fn terminate_nodes(&self, nodes: &[LocalNode], grace_period: Option<Duration>) -> Result<()> {
        nodes.iter().try_for_each(LocalNode::check_visible)?;
        self.inactive_nodes.lock().extend(nodes.iter().map(|node| node.name.clone()));
        *self.stopped_cpu_time.lock() += nodes.iter().map(LocalNode::get_cpu_time).sum();
        if let Some(timeout) = grace_period {
            self.signal_and_wait(nodes, &[Signal::TERM, Signal::CONT], timeout)?;
        }
        match self.signal_and_wait(nodes, &[Signal::KILL], KILL_TIMEOUT)? {
            Some(name) => Err(ClusterError::StillRunning { name, timeout: KILL_TIMEOUT }),
            None => Ok(()),
        }
    }

    /// Signals `nodes` until they have exited. Returns the name of one that outlasts `timeout`.
    fn signal_and_wait(
        &self,
        nodes: &[LocalNode],
        signals: &[Signal],
        timeout: Duration,
    ) -> Result<Option<String>> {
        let start_time = Instant::now();
        loop {
            for node in nodes {
                signals.iter().try_for_each(|&signal| node.send_signal(signal).map(drop))?;
            }
            let running_node = nodes.iter().find(|node| self.is_running(node));
            if running_node.is_none() || start_time.elapsed() >= timeout {
                return Ok(running_node.map(|node| node.name.clone()));
            }
            sleep(POLL_INTERVAL);
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.is_temporary() {
            // A node that survives this still exits when its standard input closes.
            let _ = (self.stop_auditor(), self.kill_all_nodes());
        }
    }
}
