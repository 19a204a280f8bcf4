//! Background load whose outcome is known exactly: every message causes `HOP_COUNT` more.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use serde_json::Value;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use veract_client::{AssignedMessage, Client};
use veract_cluster::Cluster;
use veract_protocol::{MessageId, ProcessId, SecretKey, ShardId, Spawn};

use crate::support::{TEST_TIMEOUT, run_json, wait_until};

const HOP_COUNT: usize = 10;
const SENDER_COUNT: usize = 16;

/// Senders that each keep one cascade in flight, over one process per shard.
pub struct Load {
    runtime: Runtime,
    shared: Arc<Shared>,
    senders: Vec<JoinHandle<()>>,
}

struct Shared {
    client: Client,
    key: SecretKey,
    processes: Vec<ProcessId>,
    assignments: Mutex<Vec<AssignedMessage>>,
    settled_count: AtomicUsize,
    is_stopping: AtomicBool,
}

impl Load {
    pub fn start(cluster: &Cluster) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let client = Client::new(cluster.registry().clone()).with_timeout(TEST_TIMEOUT);
        let key = SecretKey::generate();
        let processes = runtime.block_on(spawn_processes(&client, &key));
        let (assignments, settled_count, is_stopping) = Default::default();
        let shared =
            Arc::new(Shared { client, key, processes, assignments, settled_count, is_stopping });
        let senders =
            (0..SENDER_COUNT).map(|index| runtime.spawn(shared.clone().run_sender(index)));
        let load = Self { senders: senders.collect(), runtime, shared };
        load.wait_for_progress();
        load
    }

    /// Waits until cascades that start after this call have settled.
    pub fn wait_for_progress(&self) {
        let get_count = || self.shared.settled_count.load(Ordering::Relaxed);
        let expected_count = get_count() + 4 * SENDER_COUNT;
        wait_until("cascades settle", || {
            assert!(!self.senders.iter().any(JoinHandle::is_finished), "a sender failed");
            get_count() >= expected_count
        });
    }

    /// Lets every cascade settle, then checks the history as an outsider with the genesis file.
    pub fn finish_and_verify(self, cluster: &Cluster) {
        self.wait_for_progress();
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.senders.into_iter().for_each(|sender| self.runtime.block_on(sender).unwrap());
        let assignments = self.shared.assignments.lock().unwrap();
        for &process in &self.shared.processes {
            let log = self.runtime.block_on(read_message_ids(&self.shared.client, process));
            for assigned in
                assignments.iter().filter(|assigned| assigned.entry().process() == process)
            {
                assert_eq!(log[assigned.slot() as usize - 1], assigned.entry().message_id());
            }
        }

        let outsider = tempfile::tempdir().unwrap();
        std::fs::copy(cluster.network_file(), outsider.path().join("network.toml")).unwrap();
        let audit = run_json(outsider.path(), "audit");
        assert_eq!(audit["violations"], Value::Array(Vec::new()));
        assert_eq!(
            audit["slot_count"],
            self.shared.processes.len() + assignments.len() * (1 + HOP_COUNT)
        );
        for assigned in [&assignments[0], &assignments[assignments.len() - 1]] {
            let arguments = format!("verify --message {}", assigned.entry().message_id());
            assert_eq!(run_json(outsider.path(), &arguments)["valid"], true);
        }
    }
}

impl Shared {
    async fn run_sender(self: Arc<Self>, first_index: usize) {
        let route: Vec<_> = self.processes.iter().map(ProcessId::to_string).collect();
        let payload = format!("relay {HOP_COUNT} {}", route.join(" "));
        let targets = self.processes.iter().cycle().skip(first_index);
        for &target in targets.take_while(|_| !self.is_stopping.load(Ordering::Relaxed)) {
            let assigned = self.client.send(&self.key, target, payload.clone()).await.unwrap();
            self.assignments.lock().unwrap().push(assigned.clone());
            let cascade = self.client.wait_for_settlement(&assigned).await.unwrap();
            assert_eq!(cascade.messages().len(), 1 + HOP_COUNT);
            self.settled_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Spawns one stress process in every shard.
pub async fn spawn_processes(client: &Client, key: &SecretKey) -> Vec<ProcessId> {
    let module = client.upload_module(veract_examples::STRESS.bytes).await.unwrap();
    let spawns = (0..client.registry().parameters().shard_count).map(async |shard| {
        let message =
            client.sign_spawn(key, ShardId(shard), Spawn::new(module, key.public_key()), "");
        client.submit(message).await.unwrap().entry().process()
    });
    futures::future::join_all(spawns).await
}

async fn read_message_ids(client: &Client, process: ProcessId) -> Vec<MessageId> {
    let (mut reader, mut message_ids) = (client.open_log(process, 1..=u64::MAX), Vec::new());
    while let Some(page) = reader.read_page().await.unwrap() {
        message_ids.extend(page.entries.iter().map(|entry| entry.message_id()));
    }
    message_ids
}
