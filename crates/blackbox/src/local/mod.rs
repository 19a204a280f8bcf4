//! A temporary standard cluster, and the injection of faults into it. All calls block.

pub mod alerts;
pub mod collusion;
mod disk_faults;
pub mod disks;
mod growth;
mod plan;

use std::fs::OpenOptions;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
pub use plan::{Fault, FaultPlan};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use veract_client::get_wall_time;
use veract_cluster::{Cluster, Layout, LocalNode};
use veract_protocol::{LaneId, NodeRole, Timestamp};

use crate::dishonest::Behavior;
use crate::{History, Random};

/// The counter of speculative executions that a compute unit could not use.
pub const DISCARDED_SPECULATION_COUNTER: &str = "compute_discarded_speculations";
/// Time in which a restarted node must be ready.
const READY_TIMEOUT: Duration = Duration::from_secs(60);
/// Time in which every thread of a node stops after SIGSTOP, an fsync in progress aside.
const PAUSE_DELAY: Duration = Duration::from_millis(50);
/// Time in which a leader builds blocks for paused followers. It resigns soon afterwards.
const UNCERTIFIED_INTERVAL: Duration = Duration::from_millis(200);

pub struct FaultInjector {
    /// Declared before `cluster`, so that they exit before its directory is deleted.
    dishonest_nodes: Vec<DishonestNode>,
    pub cluster: Cluster,
    pub(crate) has_auditor: bool,
    /// The `veract-blackbox` binary.
    dishonest_executable: PathBuf,
    random: Random,
    /// Present if the nodes have preloaded the library of disk faults.
    disk_library: Option<disk_faults::DiskLibrary>,
    growth: Option<tokio::task::JoinHandle<Result<()>>>,
    outages: Vec<Range<Timestamp>>,
    /// Time for which stopped nodes stay down, beyond what their fault needs.
    start_delay: Duration,
    /// One line for each injected fault.
    pub descriptions: Vec<String>,
}

struct DishonestNode {
    name: String,
    behavior: Behavior,
    child: Child,
}

impl Drop for DishonestNode {
    fn drop(&mut self) {
        // A node that survives this still exits when its standard input closes.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl FaultInjector {
    /// Starts a cluster without an auditor under `parent_directory`, with honest nodes from `executable`.
    pub fn start(
        executable: &Path,
        dishonest_executable: &Path,
        parent_directory: &Path,
        layout: &Layout,
        seed: u64,
    ) -> Result<Self> {
        Ok(Self {
            dishonest_nodes: Vec::new(),
            cluster: Cluster::start_temporary(executable, parent_directory, layout)?,
            has_auditor: false,
            disk_library: None,
            growth: None,
            dishonest_executable: dishonest_executable.to_owned(),
            random: Random::seed_from_u64(seed),
            outages: Vec::new(),
            start_delay: Duration::ZERO,
            descriptions: Vec::new(),
        })
    }

    /// Adds an auditor. Its repairs and proofs can hide a lost delivery, or clients that convict nobody.
    pub fn start_auditor(&mut self) -> Result<()> {
        self.has_auditor = true;
        Ok(self.cluster.start_auditor()?)
    }

    /// Injects one fault after another. Every honest node is ready before the next one, which
    /// keeps the number of rolled-back disks within the restart gate's assumption.
    pub fn inject_faults(&mut self, plan: &FaultPlan) -> Result<()> {
        let started_at = Instant::now();
        for &fault in &plan.faults {
            sleep(plan.interval / 2);
            let nodes = self.choose_nodes(fault)?;
            let names = Vec::from_iter(nodes.iter().map(|node| &node.name));
            let description = format!("{:.1?}: {fault:?} {names:?}", started_at.elapsed());
            eprintln!("{description}");
            self.descriptions.push(description);
            self.inject_fault(fault, &nodes, plan.interval / 2)?;
            self.cluster.wait_until_ready(READY_TIMEOUT)?;
        }
        if let Some(growth) = self.growth.take() {
            tokio::runtime::Handle::current().block_on(growth)??;
        }
        sleep(plan.interval / 2);
        self.dishonest_nodes.iter().try_for_each(|node| self.wait_until_deviating(node))
    }

    /// Adds to `history` what the checker must know about the injected faults.
    pub fn annotate_history(&self, history: &mut History) {
        history.outages.clone_from(&self.outages);
        for DishonestNode { name, behavior, .. } in &self.dishonest_nodes {
            let id = self.cluster.registry().find_node_by_name(name).map(|node| node.id);
            history.dishonest_nodes.extend(id);
            history.expected_convictions.extend(id.filter(|_| behavior.is_provable()));
        }
    }

    fn list_honest_nodes(&self, role: Option<NodeRole>) -> Vec<LocalNode> {
        let mut nodes = self.cluster.nodes();
        nodes.retain(|node| role.is_none_or(|role| node.role == role));
        nodes.retain(|node| self.dishonest_nodes.iter().all(|other| other.name != node.name));
        nodes
    }

    fn choose_nodes(&mut self, fault: Fault) -> Result<Vec<LocalNode>> {
        let (role, count) = match fault {
            Fault::Kill(NodeRole::Storage) | Fault::Pause(NodeRole::Storage) => {
                (NodeRole::Storage, 2)
            }
            Fault::Kill(role) | Fault::Pause(role) => (role, 1),
            Fault::Dishonest(behavior) => (behavior.get_role(), 1),
            Fault::KillLeader | Fault::PauseLeader | Fault::LoseUncertifiedBlocks => {
                return Ok(self.choose_leader_and_scheduler()?[..1].to_vec());
            }
            Fault::LoseUncertifiedProposals => return self.choose_leader_and_scheduler(),
            Fault::LeaderDisk(_) => return Ok(self.choose_leader_and_scheduler()?[..1].to_vec()),
            Fault::ValidatorDisks(_) => return self.choose_validators(),
            Fault::AddLanes => return Ok(Vec::new()),
            Fault::KillAll => (NodeRole::Storage, 0),
            Fault::EmptyDisk | Fault::OldDisk => (NodeRole::Storage, 1),
            Fault::KillAllAndLoseDisks => (NodeRole::Storage, 2),
            Fault::MajorityDown | Fault::EmptyMajority => (NodeRole::Storage, 3),
            Fault::IncompleteRestart => (NodeRole::Storage, 4),
        };
        let mut nodes = self.list_honest_nodes(Some(role));
        nodes.shuffle(&mut self.random);
        nodes.truncate(count);
        Ok(nodes)
    }

    /// Returns the leader of a random lane, and a scheduler that holds shards of that lane.
    fn choose_leader_and_scheduler(&mut self) -> Result<Vec<LocalNode>> {
        let lane =
            LaneId(self.random.random_range(0..self.cluster.registry().parameters().lane_count));
        Ok(vec![
            self.wait_for_gauge(NodeRole::Storage, lane, "replication_is_leader")?,
            self.wait_for_gauge(NodeRole::Scheduler, lane, "scheduler_held_shards")?,
        ])
    }

    /// Returns an honest node of `role` whose `gauge` is positive in `lane`, once there is one.
    fn wait_for_gauge(&self, role: NodeRole, lane: LaneId, gauge: &str) -> Result<LocalNode> {
        let network_id = self.cluster.registry().network_id();
        let is_positive = |node: &LocalNode| {
            let report = veract_cluster::fetch_report(&node.http_url, network_id);
            report.iter().flat_map(|report| &report.lanes).any(|status| {
                status.lane == lane && status.gauges.get(gauge).is_some_and(|value| *value > 0)
            })
        };
        let mut node = None;
        let find_node = || {
            node = self.list_honest_nodes(Some(role)).into_iter().find(is_positive);
            node.is_some()
        };
        wait_until(find_node, &format!("a positive {gauge} in lane {lane}"))?;
        Ok(node.expect("the condition found a node"))
    }

    /// Returns the sum of the counter `name` over the running honest nodes, since their last start.
    pub fn sum_counter(&self, name: &str) -> u64 {
        let network_id = self.cluster.registry().network_id();
        let nodes = self.list_honest_nodes(None).into_iter();
        let reports =
            nodes.flat_map(|node| veract_cluster::fetch_report(&node.http_url, network_id));
        let lanes = reports.flat_map(|report| report.lanes);
        lanes.filter_map(|lane| lane.counters.get(name).copied()).sum()
    }

    /// Applies `fault` to `nodes` for `duration`, then starts every node that it stopped.
    fn inject_fault(
        &mut self,
        fault: Fault,
        nodes: &[LocalNode],
        duration: Duration,
    ) -> Result<()> {
        let storage_nodes = self.list_honest_nodes(Some(NodeRole::Storage));
        match fault {
            Fault::Kill(_) | Fault::KillLeader | Fault::EmptyDisk => {
                self.kill_nodes(nodes)?;
                if fault == Fault::EmptyDisk {
                    disks::erase_disk(&nodes[0])?;
                }
                sleep(duration);
                self.start_nodes(nodes)
            }
            Fault::LoseUncertifiedBlocks => self.lose_uncertified_blocks(&nodes[0], &storage_nodes),
            Fault::LoseUncertifiedProposals => {
                let schedulers = self.list_honest_nodes(Some(NodeRole::Scheduler));
                self.lose_uncertified_blocks(&nodes[0], &[storage_nodes, schedulers].concat())
            }
            Fault::Pause(_) | Fault::PauseLeader => {
                nodes.iter().try_for_each(|node| self.cluster.pause_node(&node.name))?;
                sleep(duration);
                Ok(nodes.iter().try_for_each(|node| self.cluster.resume_node(&node.name))?)
            }
            Fault::OldDisk => {
                self.copy_live_disk(&nodes[0])?;
                sleep(duration);
                self.kill_nodes(nodes)?;
                disks::restore_disk(&nodes[0])?;
                self.start_nodes(nodes)
            }
            Fault::KillAll => {
                self.kill_all_nodes()?;
                sleep(duration);
                self.start_all_nodes()
            }
            Fault::KillAllAndLoseDisks => {
                self.copy_live_disk(&nodes[0])?;
                sleep(duration);
                self.kill_all_nodes()?;
                disks::restore_disk(&nodes[0])?;
                disks::erase_disk(&nodes[1])?;
                self.start_all_nodes()
            }
            Fault::Dishonest(behavior) => {
                // The auditor must resume from its last save, and still accuse no honest unit.
                if self.has_auditor {
                    ensure!(self.cluster.stop_auditor()?, "the auditor exited by itself");
                    self.cluster.start_auditor()?;
                }
                self.kill_nodes(nodes)?;
                self.start_dishonest_node(&nodes[0].name, behavior, None)?;
                sleep(duration);
                Ok(())
            }
            Fault::LeaderDisk(kind) | Fault::ValidatorDisks(kind) => {
                self.block_disks(kind, nodes, duration)
            }
            Fault::AddLanes => {
                let key = veract_config::read_key_file(
                    &self.cluster.directory().administrator_key_file(),
                )?;
                let client = veract_client::Client::new(self.cluster.registry().clone());
                self.growth = Some(tokio::spawn(growth::add_lanes(client, key)));
                Ok(())
            }
            Fault::MajorityDown => {
                self.kill_nodes(nodes)?;
                self.record_outage(duration);
                self.start_nodes(nodes)
            }
            Fault::IncompleteRestart => {
                self.kill_nodes(&storage_nodes)?;
                self.start_nodes(nodes)?;
                self.record_outage(duration);
                self.start_nodes(&storage_nodes)
            }
            Fault::EmptyMajority => {
                self.kill_nodes(&storage_nodes)?;
                nodes.iter().try_for_each(disks::detach_disk)?;
                self.start_nodes(nodes)?;
                self.record_outage(duration);
                self.kill_nodes(nodes)?;
                nodes.iter().try_for_each(disks::restore_disk)?;
                self.start_nodes(&storage_nodes)
            }
        }
    }

    /// Restarts `nodes`, which include the storage tier, without the blocks that only `leader` has.
    fn lose_uncertified_blocks(&self, leader: &LocalNode, nodes: &[LocalNode]) -> Result<()> {
        let mut followers =
            nodes.iter().filter(|node| node.role == NodeRole::Storage && node.name != leader.name);
        followers.try_for_each(|node| self.cluster.pause_node(&node.name))?;
        sleep(UNCERTIFIED_INTERVAL);
        self.kill_nodes(nodes)?;
        disks::erase_disk(leader)?;
        self.start_nodes(nodes)
    }

    fn record_outage(&mut self, duration: Duration) {
        let start = get_wall_time();
        sleep(duration);
        self.outages.push(start..get_wall_time());
    }

    fn copy_live_disk(&self, node: &LocalNode) -> Result<()> {
        self.cluster.pause_node(&node.name)?;
        sleep(PAUSE_DELAY);
        disks::copy_disk(node)?;
        Ok(self.cluster.resume_node(&node.name)?)
    }

    fn kill_nodes(&self, nodes: &[LocalNode]) -> Result<()> {
        nodes.iter().try_for_each(require_running)?;
        Ok(nodes.iter().try_for_each(|node| self.cluster.kill_node(&node.name))?)
    }

    fn kill_all_nodes(&self) -> Result<()> {
        self.list_honest_nodes(None).iter().try_for_each(require_running)?;
        Ok(self.cluster.kill_all_nodes()?)
    }

    /// Returns once the nodes serve HTTP, which is before they are ready.
    fn start_nodes(&self, nodes: &[LocalNode]) -> Result<()> {
        sleep(self.start_delay);
        nodes.iter().try_for_each(|node| self.cluster.start_node(&node.name))?;
        let network_id = self.cluster.registry().network_id();
        nodes.iter().try_for_each(|node| {
            let is_serving = || veract_cluster::fetch_report(&node.http_url, network_id).is_ok();
            wait_until(is_serving, &format!("{} to start", node.name))
        })
    }

    fn start_all_nodes(&mut self) -> Result<()> {
        let honest_nodes = self.list_honest_nodes(None);
        for node in std::mem::take(&mut self.dishonest_nodes) {
            self.start_dishonest_node(&node.name, node.behavior, None)?;
        }
        self.start_nodes(&honest_nodes)
    }

    fn start_dishonest_node(
        &mut self,
        name: &str,
        behavior: Behavior,
        start_file: Option<&Path>,
    ) -> Result<()> {
        let node = self.cluster.find_node(name)?;
        let value = behavior.to_possible_value().expect("no behavior is hidden");
        let child = Command::new(&self.dishonest_executable)
            .args(["node", "--exit-on-stdin-close", "--behavior", value.get_name(), "--config"])
            .arg(&node.config)
            .args(start_file.iter().flat_map(|file| ["--start-file".as_ref(), file.as_os_str()]))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(OpenOptions::new().append(true).open(&node.log_file)?)
            .spawn()?;
        self.dishonest_nodes.push(DishonestNode { name: node.name, behavior, child });
        Ok(())
    }

    /// Keeps the load running until `node` has deviated or is convicted, so that no dishonest node
    /// goes untested. A restarted scheduler gets its shards back only after some seconds.
    fn wait_until_deviating(&self, node: &DishonestNode) -> Result<()> {
        let http_url = self.cluster.find_node(&node.name)?.http_url;
        let client = veract_client::Client::new(self.cluster.registry().clone());
        let has_deviated = || {
            let report = veract_cluster::fetch_report(&http_url, client.registry().network_id());
            report.is_ok_and(|report| {
                let mut lanes = report.lanes.iter();
                lanes.any(|lane| lane.counters.contains_key(crate::dishonest::DEVIATION_COUNTER))
            })
        };
        wait_until(
            || has_deviated() || is_convicted(&client, &node.name),
            &format!("{} to deviate", node.name),
        )
    }
}

fn is_convicted(client: &veract_client::Client, name: &str) -> bool {
    let registry = tokio::runtime::Handle::current().block_on(client.refresh_registry());
    registry.is_ok_and(|registry| {
        registry.find_node_by_name(name).is_some_and(|node| !node.can_connect())
    })
}

/// Fails for a node that exited by itself, which a restart would otherwise hide.
fn require_running(node: &LocalNode) -> Result<()> {
    if node.find_pid().is_none() {
        let log = std::fs::read_to_string(&node.log_file)?;
        bail!("{} exited by itself: {}", node.name, log.lines().last().unwrap_or("no output"));
    }
    Ok(())
}

fn wait_until(mut condition: impl FnMut() -> bool, description: &str) -> Result<()> {
    let started_at = Instant::now();
    while !condition() {
        ensure!(started_at.elapsed() < READY_TIMEOUT, "waited {READY_TIMEOUT:?} for {description}");
        sleep(Duration::from_millis(20));
    }
    Ok(())
}
