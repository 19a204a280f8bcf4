//! A cluster that fails its test if a node exceeds a memory cap, exits, or runs for too long.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use veract_client::{Cascade, Client};
use veract_cluster::{Cluster, Layout};
use veract_examples::STRESS;
use veract_protocol::{Bytes, Node, ProcessId, SecretKey, ShardId, Spawn, Status};

/// The `compute_memory_mib` of every unit.
pub const COMPUTE_MEMORY_MIB: u64 = 512;
/// The 2.5 GiB that `docs/limits.md` allows for anonymous clients, and 64 MiB of normal use.
pub const ANONYMOUS_LOAD_CAP_MIB: u64 = 2_560 + 64;
const TIME_CAP: Duration = Duration::from_secs(180);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

pub struct CappedCluster {
    pub client: Client,
    pub key: SecretKey,
    /// A process of the stress example in shard 0.
    pub process: ProcessId,
    cluster: Arc<Cluster>,
    /// Dropping the sender stops the monitor.
    monitor: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl CappedCluster {
    pub async fn start(memory_cap_mib: u64) -> Self {
        let layout =
            Layout { scheduler_count: 1, compute_count: 4, storage_count: 3, ..Layout::default() };
        let (executable, parent_directory) =
            (Path::new(env!("CARGO_BIN_EXE_veract")), Path::new(env!("CARGO_TARGET_TMPDIR")));
        let cluster =
            Arc::new(Cluster::start_temporary(executable, parent_directory, &layout).unwrap());
        limit_compute_memory(&cluster);
        let (stop_sender, stop_receiver) = mpsc::channel();
        let monitored = cluster.clone();
        let test_name = std::thread::current().name().unwrap_or_default().to_owned();
        let monitor = std::thread::spawn(move || {
            monitor_nodes(&test_name, &monitored, memory_cap_mib, &stop_receiver)
        });
        let (client, key) = (Client::new(cluster.registry().clone()), SecretKey::generate());
        client.upload_module(STRESS.bytes).await.unwrap();
        let process = spawn_stress(&client, &key, "").await;
        Self { client, key, process, cluster, monitor: Some((stop_sender, monitor)) }
    }

    pub fn get_node(&self, name: &str) -> &Node {
        self.cluster.registry().find_node_by_name(name).unwrap()
    }

    pub async fn settle_command(&self, command: impl Into<Bytes>) -> Cascade {
        let message = self.client.sign_message(&self.key, self.process, command);
        self.client.settle(message).await.unwrap().1
    }

    /// Checks that the network still settles a message, and that no cap was exceeded.
    pub async fn assert_healthy(mut self) {
        assert_eq!(get_root_status(&self.settle_command("relay 2").await), Status::Success);
        let (stop_sender, monitor) = self.monitor.take().unwrap();
        drop(stop_sender);
        monitor.join().expect("the nodes stay within their caps");
    }
}

/// Spawns a process of the stress example in shard 0, and waits until it has run `command`.
pub async fn spawn_stress(client: &Client, key: &SecretKey, command: &str) -> ProcessId {
    let mut spawn = Spawn::new(STRESS.hash(), key.public_key());
    spawn.limits.fuel_per_message = veract_protocol::limits::MAX_FUEL_PER_MESSAGE;
    let message = client.sign_spawn(key, ShardId(0), spawn, command.to_owned());
    let (assigned, cascade) = client.settle(message).await.unwrap();
    assert_eq!(get_root_status(&cascade), Status::Success);
    assigned.entry().process()
}

pub fn get_root_status(cascade: &Cascade) -> Status {
    cascade.root().result().unwrap().outcome.status
}

fn limit_compute_memory(cluster: &Cluster) {
    for node in cluster.nodes().iter().filter(|node| node.name.starts_with("compute")) {
        let config = std::fs::read_to_string(&node.config).unwrap();
        let setting = format!("[settings]\ncompute_memory_mib = {COMPUTE_MEMORY_MIB}");
        std::fs::write(&node.config, config.replace("[settings]", &setting)).unwrap();
        cluster.kill_node(&node.name).unwrap();
        cluster.start_node(&node.name).unwrap();
    }
    cluster.wait_until_ready(Cluster::DEFAULT_READY_TIMEOUT).unwrap();
}

/// Samples resident memory, because an address space limit would count the VM's reservations.
fn monitor_nodes(
    test_name: &str,
    cluster: &Cluster,
    memory_cap_mib: u64,
    stop_receiver: &mpsc::Receiver<()>,
) {
    let (started_at, nodes) = (Instant::now(), cluster.nodes());
    let mut peak = (0, "");
    while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        for node in &nodes {
            let (memory_mib, elapsed) = (node.get_memory_bytes() >> 20, started_at.elapsed());
            if !(1..=memory_cap_mib).contains(&memory_mib) || elapsed > TIME_CAP {
                // The exit stops the nodes at once. Unlike `eprintln!`, this write is not captured.
                _ = writeln!(
                    std::io::stderr(),
                    "{test_name}: {} uses {memory_mib} MiB after {elapsed:.1?}, expected 1 to {memory_cap_mib} MiB within {TIME_CAP:?}",
                    node.name
                );
                std::process::exit(1);
            }
            peak = peak.max((memory_mib, &node.name));
        }
    }
    println!(
        "{test_name}: peak of {} MiB on {} within {:.1?}",
        peak.0,
        peak.1,
        started_at.elapsed()
    );
}
