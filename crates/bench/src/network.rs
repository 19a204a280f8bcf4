//! The network under test, and the resources that its nodes use.

use std::path::Path;
use std::time::Duration;

use tokio::runtime::Runtime;
use veract_client::Client;
use veract_cluster::{Cluster, Layout, LocalNode};
use veract_config::read_registry;
use veract_examples::ExampleModule;
use veract_protocol::{NodeRole, Registry, SecretKey};

use crate::admission::Admissions;
use crate::{BenchError, Environment, Result};

/// The resident memory of the largest node of each role.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct RoleMemory {
    pub scheduler: u64,
    pub compute: u64,
    pub storage: u64,
}

/// Upper estimates for the free-space check. Messages take more space until they are compressed.
pub const BYTES_PER_MESSAGE: u64 = 160;
const EXTRA_BYTES_PER_RECENT_MESSAGE: u64 = 250;
const MAX_RECENT_MESSAGE_COUNT: u64 = 4_000_000;
const BYTES_PER_IDLE_REPLICA: u64 = 256 << 20;

pub struct Network {
    pub client: Client,
    runtime: Runtime,
    /// Present if every node runs on this machine. Dropping a temporary cluster deletes it.
    pub cluster: Option<Cluster>,
    admissions: Admissions,
}

/// Cumulative resource use of a local cluster.
#[derive(Clone, Copy)]
pub struct Usage {
    pub cpu_time: Duration,
    pub memory_bytes: u64,
    /// The same two of its auditor, if that runs.
    pub auditor: Option<(Duration, u64)>,
}

impl Network {
    /// Starts a temporary cluster that has disk space for `message_count` messages.
    pub fn start_cluster(
        environment: &Environment,
        directory: Option<&Path>,
        layout: Layout,
        message_count: u64,
    ) -> Result<Self> {
        let directory = directory.map_or_else(std::env::temp_dir, Path::to_owned);
        std::fs::create_dir_all(&directory)
            .map_err(BenchError::from_io(format!("create {}", directory.display())))?;
        check_disk(environment, &directory, layout.storage_count, message_count)?;
        environment.report_progress(format!(
            "starting {} schedulers, {} compute units and {} storage nodes under {}",
            layout.scheduler_count,
            layout.compute_count,
            layout.storage_count,
            directory.display()
        ));
        let cluster = Cluster::start_temporary(&environment.executable, &directory, &layout)?;
        Self::connect(cluster.registry().clone(), Some(cluster))
    }

    /// Connects to a running network. If it is a local cluster, also checks its free space.
    pub fn open_existing(
        environment: &Environment,
        network_file: &Path,
        message_count: u64,
    ) -> Result<Self> {
        let registry = read_registry(network_file)?;
        let cluster = find_local_cluster(environment, network_file, &registry);
        let mut network = Self::connect(registry, cluster)?;
        network.admissions = Admissions::new(network_file);
        let replicas = network.list_storage_nodes();
        if let Some(replica) = replicas.iter().find(|replica| replica.data_directory.exists()) {
            check_disk(environment, &replica.data_directory, replicas.len(), message_count)?;
        }
        Ok(network)
    }

    fn connect(registry: Registry, cluster: Option<Cluster>) -> Result<Self> {
        let runtime = Runtime::new().map_err(BenchError::from_io("start the async runtime"))?;
        let client = runtime.block_on(async {
            let client = Client::new(registry);
            client.refresh_registry().await.map(|_| client)
        })?;
        Ok(Self { client, runtime, cluster, admissions: Admissions::default() })
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// Uploads `modules` as `owner`, who may then spawn them.
    pub fn upload_modules(&self, owner: &SecretKey, modules: &[&ExampleModule]) -> Result<()> {
        self.block_on(self.admissions.admit_owner(&self.client, owner.public_key()))?;
        for module in modules {
            self.block_on(self.client.upload_module_as(owner, module.bytes))?;
        }
        Ok(())
    }

    pub fn measure_usage(&self) -> Option<Usage> {
        let cluster = self.cluster.as_ref()?;
        let auditor = cluster.get_auditor_state();
        let auditor = auditor.pid.map(|_| (auditor.get_cpu_time(), auditor.get_memory_bytes()));
        Some(Usage {
            cpu_time: cluster.get_cpu_time(),
            memory_bytes: cluster.get_memory_bytes(),
            auditor,
        })
    }

    /// Returns the memory of all nodes of a local cluster, and that of each role's largest node.
    pub fn measure_memory(&self) -> Option<(u64, RoleMemory)> {
        let (mut total_bytes, mut roles) = (0, RoleMemory::default());
        for node in self.cluster.as_ref()?.nodes() {
            let byte_count = node.get_memory_bytes();
            let largest = match node.role {
                NodeRole::Scheduler => &mut roles.scheduler,
                NodeRole::Compute => &mut roles.compute,
                NodeRole::Storage => &mut roles.storage,
            };
            (total_bytes, *largest) = (total_bytes + byte_count, byte_count.max(*largest));
        }
        Some((total_bytes, roles))
    }

    /// Returns the bytes allocated by each storage node of a local cluster.
    pub fn measure_disks(&self) -> Vec<u64> {
        let measure_disk =
            |node: &LocalNode| self.cluster.as_ref()?.get_disk_usage(&node.name).ok();
        self.list_storage_nodes().iter().filter_map(measure_disk).collect()
    }

    fn list_storage_nodes(&self) -> Vec<LocalNode> {
        self.cluster
            .iter()
            .flat_map(Cluster::nodes)
            .filter(|node| node.role == NodeRole::Storage)
            .collect()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Err(error) = self.block_on(self.admissions.revoke_owners(&self.client)) {
            eprintln!(
                "warning: the benchmark's keys are still admitted; see `veract policy show`: {error}"
            );
        }
    }
}

fn find_local_cluster(
    environment: &Environment,
    network_file: &Path,
    registry: &Registry,
) -> Option<Cluster> {
    let cluster =
        Cluster::open(&environment.executable, network_file.canonicalize().ok()?.parent()?).ok()?;
    let is_running =
        |name: &str| cluster.find_node(name).is_ok_and(|node| node.find_pid().is_some());
    let is_local = cluster.registry().network_id() == registry.network_id()
        && registry.nodes().iter().all(|node| !node.can_connect() || is_running(&node.name));
    is_local.then_some(cluster)
}

fn check_disk(
    environment: &Environment,
    directory: &Path,
    replica_count: usize,
    message_count: u64,
) -> Result<()> {
    let path = directory.display();
    let statistics = rustix::fs::statvfs(directory).map_err(|error| {
        BenchError::from_io(format!("read the free space of {path}"))(error.into())
    })?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let replica_bytes = BYTES_PER_IDLE_REPLICA
        + message_count * BYTES_PER_MESSAGE
        + message_count.min(MAX_RECENT_MESSAGE_COUNT) * EXTRA_BYTES_PER_RECENT_MESSAGE;
    let required_bytes = replica_bytes.saturating_mul(replica_count as u64);
    if free_bytes < required_bytes {
        let [required_gb, free_gb] = [required_bytes, free_bytes].map(|bytes| bytes as f64 / 1e9);
        return Err(BenchError::InvalidInput(format!(
            "not enough free space: the run needs about {required_gb:.1} GB, and {path} has {free_gb:.1} GB"
        )));
    }
    if is_memory_file_system(directory) {
        environment.report_progress(format!(
            "warning: {path} is a tmpfs, so fsync costs nothing; use --dir"
        ));
    }
    Ok(())
}

fn is_memory_file_system(directory: &Path) -> bool {
    const LINUX_TMPFS_MAGIC: u64 = 0x0102_1994;
    rustix::fs::statfs(directory)
        .is_ok_and(|statistics| statistics.f_type as u64 == LINUX_TMPFS_MAGIC)
}
