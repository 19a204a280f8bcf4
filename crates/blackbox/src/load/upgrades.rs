//! An owner who pauses, upgrades and resumes a process again and again, while another process sends
//! it numbered messages. Both are outside the workload, whose model has no deferred messages.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::task::JoinSet;
use veract_client::{Client, get_wall_time};
use veract_examples::{PlannedSpawn, STRESS};
use veract_protocol::policy::Scope;
use veract_protocol::{
    Action, Body, ClientMessage, Controller, ProcessId, SecretKey, ShardId, Slot, Spawn, Status,
};

use super::Recorder;
use super::writers::{COMPLETION_TIMEOUT, compute_expiry};
use crate::history::{RelayedMessage, Upgrade, UpgradeHistory};

const SEND_INTERVAL: Duration = Duration::from_millis(50);
/// The time for which the process stays paused before an upgrade, and runs after it.
const PHASE_DURATION: Duration = Duration::from_millis(700);

pub(super) struct Upgrader {
    client: Client,
    key: SecretKey,
    source: ProcessId,
    target: ProcessId,
}

impl Upgrader {
    pub async fn spawn_processes(client: &Client) -> Result<Self> {
        let (client, key) = (client.with_timeout(COMPLETION_TIMEOUT), SecretKey::generate());
        let registry = client.registry();
        let controller = Some(Controller::Key(key.public_key()));
        let [source, target] = [(0, None), (1, controller)].map(|(index, controller)| {
            let spawn = Spawn { controller, ..Spawn::new(STRESS.hash(), key.public_key()) };
            let shard = ShardId(index % registry.parameters().shard_count);
            PlannedSpawn::with_parameters(spawn, shard, index.into(), Vec::new())
        });
        for spawn in [&source, &target] {
            client.settle(spawn.sign(registry.network_id(), &key, compute_expiry())).await?;
        }
        Ok(Self { client, key, source: source.process, target: target.process })
    }

    /// Runs until the load stops, and adds its record to the history.
    pub async fn run_upgrades(self, recorder: Arc<Recorder>) {
        let record_history = async {
            let (messages, upgrades) =
                tokio::try_join!(self.send_messages(&recorder), self.upgrade_target(&recorder))?;
            let executions = self.read_executions(messages.len()).await?;
            anyhow::Ok(UpgradeHistory { messages, upgrades, executions })
        };
        match record_history.await {
            Ok(history) => recorder.history.lock().upgrades = history,
            Err(error) => {
                let description = format!("upgrades of process {}: {error:#}", self.target);
                recorder.history.lock().unexpected_errors.push(description);
            }
        }
    }

    fn sign_body(&self, target: ProcessId, nonce: usize, body: Body) -> ClientMessage {
        let network_id = self.client.registry().network_id();
        ClientMessage::sign(network_id, &self.key, target, nonce as u64, compute_expiry(), body)
    }

    async fn send_messages(&self, recorder: &Recorder) -> Result<Vec<RelayedMessage>> {
        let mut tasks = JoinSet::new();
        while recorder.is_running() {
            let (client, index, sent_at) = (self.client.clone(), tasks.len(), get_wall_time());
            let body = Body::from_payload(format!("send {} echo {index}", self.target));
            let message = self.sign_body(self.source, index, body);
            tasks.spawn(async move {
                let source_slot = client.submit(message).await.context("cannot send")?.slot();
                Ok(RelayedMessage { index, sent_at, source_slot })
            });
            tokio::time::sleep(SEND_INTERVAL).await;
        }
        tasks.join_all().await.into_iter().collect()
    }

    async fn upgrade_target(&self, recorder: &Recorder) -> Result<Vec<Upgrade>> {
        let (mut upgrades, scope) = (Vec::new(), Scope::Process(self.target));
        while recorder.is_running() {
            self.client.pause(&self.key, scope).await.context("cannot pause")?;
            let paused_at = get_wall_time();
            tokio::time::sleep(PHASE_DURATION).await;
            let message = self.sign_body(
                self.target,
                upgrades.len(),
                Body::new(Action::Upgrade(STRESS.hash()), ""),
            );
            let (_, cascade) =
                self.client.settle_control(message).await.context("cannot upgrade")?;
            // A deferred upgrade runs in a later slot than that of its assignment.
            let result = cascade.find_final_result().context("the upgrade has no result")?;
            let status = result.outcome.status;
            ensure!(status == Status::Success, "the upgrade has the status {status:?}");
            upgrades.push(Upgrade { paused_at, slot: result.slot });
            self.client.resume(&self.key, scope).await.context("cannot resume")?;
            tokio::time::sleep(PHASE_DURATION).await;
        }
        Ok(upgrades)
    }

    /// Returns the slot and index of each message that the guest has handled, once there are `count`.
    async fn read_executions(&self, count: usize) -> Result<Vec<(Slot, usize)>> {
        let (mut executions, started_at) = (Vec::new(), Instant::now());
        let mut reader = self.client.open_results(self.target, 1..=Slot::MAX)?;
        loop {
            match reader.read_page().await? {
                Some(page) => executions.extend(page.results.iter().filter_map(|result| {
                    Some((
                        result.slot,
                        str::from_utf8(&result.outcome.output).ok()?.parse::<usize>().ok()?,
                    ))
                })),
                None if executions.len() >= count || started_at.elapsed() > COMPLETION_TIMEOUT => {
                    return Ok(executions);
                }
                None => tokio::time::sleep(SEND_INTERVAL).await,
            }
        }
    }
}
