//! Full and hung disks of running nodes. A preloaded library simulates them, which needs no privilege.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::SliceRandom;
use tempfile::TempDir;
use tokio::runtime::Handle;
use veract_client::Client;
use veract_cluster::{Layout, LocalNode};
use veract_protocol::{AdministratorCommand, LaneId, MembershipChange, NodeRole};

use super::{FaultInjector, READY_TIMEOUT, wait_until};

/// With two more storage nodes, a lane can lose all validators but one beside a quorum.
const VALIDATOR_COUNT: u16 = 3;
const LAUNCHER_SCRIPT: &str = r#"#!/bin/sh
export VERACT_DISK_FAULT_DIRECTORY="${0%/*}" LD_PRELOAD="${0%/*}/disk_faults.so"
exec "${0%/*}/veract" "$@"
"#;

/// Its name is that of the file which `disk_faults.c` checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Each write fails with `ENOSPC`.
    Full,
    /// No fsync returns.
    Hung,
}

pub(super) struct DiskLibrary(TempDir);

impl DiskLibrary {
    /// Compiles the library, and writes a launcher that runs `executable` with it.
    fn build(executable: &Path, parent_directory: &Path) -> Result<Self> {
        let library = Self(TempDir::new_in(parent_directory)?);
        let directory = library.0.path();
        fs::write(directory.join("disk_faults.c"), include_str!("disk_faults.c"))?;
        fs::write(directory.join("launcher.sh"), LAUNCHER_SCRIPT)?;
        symlink(executable.canonicalize()?, directory.join("veract"))?;
        // A file that this process has written can be busy for `exec` while another thread forks.
        let script =
            "cc -shared -fPIC disk_faults.c -o disk_faults.so && install launcher.sh launcher";
        let status = Command::new("sh").args(["-c", script]).current_dir(directory).status()?;
        ensure!(status.success(), "cannot compile disk_faults.c: {status}");
        Ok(library)
    }

    fn get_marker(&self, fault: DiskFault, node: &LocalNode) -> Result<PathBuf> {
        let pid = node.find_pid().with_context(|| format!("{} does not run", node.name))?;
        Ok(self.0.path().join(format!("{fault:?}.{pid}")))
    }
}

impl FaultInjector {
    /// Like [`Self::start`], for a plan with disk faults. Each lane gets three validators.
    pub fn start_with_disk_faults(
        executable: &Path,
        dishonest_executable: &Path,
        parent_directory: &Path,
        layout: &Layout,
        seed: u64,
    ) -> Result<Self> {
        let library = DiskLibrary::build(executable, parent_directory)?;
        let launcher = library.0.path().join("launcher");
        let mut injector =
            Self::start(&launcher, dishonest_executable, parent_directory, layout, seed)?;
        injector.disk_library = Some(library);
        let cluster = &injector.cluster;
        let key = veract_config::read_key_file(&cluster.directory().administrator_key_file())?;
        let client = Client::new(cluster.registry().clone());
        let registry = Handle::current().block_on(client.get_current_registry())?;
        let change = MembershipChange::SetValidatorCount(VALIDATOR_COUNT);
        let command = AdministratorCommand::sign(
            registry.history_id(),
            &key,
            registry.command_count(),
            change,
        );
        Handle::current().block_on(client.change_membership(command))?;
        cluster.wait_until_ready(READY_TIMEOUT)?;
        Ok(injector)
    }

    /// Returns all validators of a random lane but one.
    pub(super) fn choose_validators(&mut self) -> Result<Vec<LocalNode>> {
        let client = Client::new(self.cluster.registry().clone());
        let registry = Handle::current().block_on(client.get_current_registry())?;
        let lane = LaneId(self.random.random_range(0..registry.parameters().lane_count));
        let mut nodes = self.list_honest_nodes(Some(NodeRole::Storage));
        nodes.retain(|node| {
            let registered = registry.find_node_by_name(&node.name);
            registered.is_some_and(|node| registry.get_validators(lane).contains(&node.id))
        });
        nodes.shuffle(&mut self.random);
        nodes.truncate(usize::from(VALIDATOR_COUNT) - 1);
        Ok(nodes)
    }

    /// Gives `nodes` the `fault` until they lag and other nodes lead all lanes, and then for `duration`.
    pub(super) fn block_disks(
        &self,
        fault: DiskFault,
        nodes: &[LocalNode],
        duration: Duration,
    ) -> Result<()> {
        let library =
            self.disk_library.as_ref().context("the nodes lack the disk faults' library")?;
        let markers = nodes.iter().map(|node| library.get_marker(fault, node));
        let markers = markers.collect::<Result<Vec<_>>>()?;
        markers.iter().try_for_each(|marker| fs::write(marker, ""))?;
        let outcome = wait_until(|| self.have_lost_duties(nodes), "other leaders of all lanes");
        std::thread::sleep(duration);
        markers.iter().try_for_each(fs::remove_file)?;
        outcome
    }

    fn have_lost_duties(&self, faulty_nodes: &[LocalNode]) -> bool {
        let registry = self.cluster.registry();
        let mut unled_lanes = Vec::from_iter(registry.parameters().lanes());
        for node in self.list_honest_nodes(Some(NodeRole::Storage)) {
            let Ok(report) = veract_cluster::fetch_report(&node.http_url, registry.network_id())
            else {
                return false;
            };
            let is_faulty = faulty_nodes.iter().any(|faulty| faulty.name == node.name);
            for lane in registry.parameters().lanes() {
                let Some(replica) = report.find_replica(lane) else { return false };
                if is_faulty && (replica.is_leader || !replica.is_behind) {
                    return false;
                }
                unled_lanes.retain(|other| *other != lane || !replica.is_leader);
            }
        }
        unled_lanes.is_empty()
    }
}
