//! Completes a history after the faults have ended: final logs, heads, states and convictions.
//!
//! The logs come from storage alone, before any state of an abandoned process is read, so that no
//! read can be the reason why a cascade or timer finished.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::stream::{self, StreamExt, TryStreamExt};
use veract_client::Client;
use veract_packets::{Request, Response};
use veract_protocol::admission::Head;
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::{Entry, NodeId, ProcessId, Slot};
use veract_verifier::{DEFAULT_MAX_FUEL, Verdict, Vm, verify_file};

use crate::check::has_pending_work;
use crate::history::{Answer, History, Observation, ProcessIndex, ProcessLog, Source};
use crate::load::build_page_answer;

/// Time in which a network without faults must finish its cascades, or a node must catch up.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CONCURRENT_REQUESTS: usize = 64;
/// Processes whose final state is read, and whose whole log is read from every replica.
const SAMPLE_SIZE: usize = 500;
/// No shorter log has an early checkpoint.
const MIN_EARLY_CHECKPOINT_SLOT: Slot = 512;

/// Adds to `history` all that the network holds about its processes.
pub async fn collect_final_state(client: &Client, history: &mut History) -> Result<()> {
    let client = &client.with_timeout(RECOVERY_TIMEOUT);
    wait_until_nodes_are_ready(client, history).await?;
    extend_logs(client, history).await?;
    let started_at = Instant::now();
    while has_pending_work(history) && started_at.elapsed() < RECOVERY_TIMEOUT {
        tokio::time::sleep(POLL_INTERVAL).await;
        extend_logs(client, history).await?;
    }
    read_final_heads(client, history).await?;
    read_sampled_processes(client, history).await?;
    read_convictions(client, history).await
}

async fn wait_until_nodes_are_ready(client: &Client, history: &mut History) -> Result<()> {
    let started_at = Instant::now();
    loop {
        let registry = client.refresh_registry().await?;
        let list_unready_nodes = move || {
            let nodes = registry.nodes().iter().filter(|node| node.can_connect());
            Vec::from_iter(nodes.filter_map(|node| {
                let report = veract_cluster::fetch_report(&node.http_url, registry.network_id());
                let reason = report.map_or_else(Some, |report| report.get_unready_reason())?;
                Some((node.id, format!("{} did not become ready: {reason}", node.name)))
            }))
        };
        let mut unready_nodes = tokio::task::spawn_blocking(list_unready_nodes).await?;
        unready_nodes.retain(|(node, _)| !history.dishonest_nodes.contains(node));
        if unready_nodes.is_empty() || started_at.elapsed() > RECOVERY_TIMEOUT {
            history.unexpected_errors.extend(unready_nodes.into_iter().map(|(_, reason)| reason));
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Reads every log up to its current head. The replicas take turns, process by process.
async fn extend_logs(client: &Client, history: &mut History) -> Result<()> {
    let ids = Vec::from_iter(history.processes.iter().map(|process| process.id));
    let heads = client.get_heads(&ids).await?;
    let logs = history.processes.iter_mut().zip(heads).enumerate();
    let logs = logs.filter(|(_, (log, head))| head.slot > log.entries.len() as Slot);
    let extend_log = async |(index, (log, head)): (usize, (&mut ProcessLog, Head))| {
        let replicas = list_replicas(client, log.id);
        let replica = replicas[index % replicas.len()];
        let first_slot = log.entries.len() as Slot + 1;
        let entries = read_entries(client.clone(), replica, log.id, first_slot, head.slot);
        log.entries.extend(tokio::spawn(entries).await??);
        Ok(())
    };
    stream::iter(logs).map(Ok).try_for_each_concurrent(CONCURRENT_REQUESTS, extend_log).await
}

fn list_replicas(client: &Client, process: ProcessId) -> Vec<NodeId> {
    let registry = client.registry();
    registry.get_replicas(registry.get_lane(process.shard())).to_vec()
}

/// Returns the unverified entries from `first_slot` to `last_slot`, once `replica` has them.
async fn read_entries(
    client: Client,
    replica: NodeId,
    process: ProcessId,
    mut first_slot: Slot,
    last_slot: Slot,
) -> Result<Vec<Entry>> {
    let lane = client.registry().get_lane(process.shard());
    let mut entries = Vec::new();
    while first_slot <= last_slot {
        let request = Request::ReadLog { process, first_slot, last_slot, with_provenance: false };
        let started_at = Instant::now();
        let page = loop {
            match client.request_node(replica, lane, request.clone()).await {
                Ok(Response::Log(page)) if !page.entries.is_empty() => break page,
                response if started_at.elapsed() > RECOVERY_TIMEOUT => {
                    bail!("node {replica} answers {request:?} with {response:?}")
                }
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        first_slot += page.entries.len() as Slot;
        entries.extend(page.entries);
    }
    Ok(entries)
}

/// Asks every replica for the head of every process.
async fn read_final_heads(client: &Client, history: &mut History) -> Result<()> {
    let (registry, started_at) = (client.registry(), Instant::now());
    for lane in registry.parameters().lanes() {
        let logs = history.processes.iter().enumerate();
        let logs =
            Vec::from_iter(logs.filter(|(_, log)| registry.get_lane(log.id.shard()) == lane));
        for logs in logs.chunks(MAX_BATCH_ITEMS) {
            let request = Request::GetHeads(logs.iter().map(|(_, log)| log.id).collect());
            let is_current = |heads: &[Head]| {
                logs.iter()
                    .zip(heads)
                    .all(|((_, log), head)| head.slot >= log.entries.len() as Slot)
            };
            for &replica in registry.get_replicas(lane) {
                let heads = loop {
                    let is_late = started_at.elapsed() > RECOVERY_TIMEOUT;
                    match client.request_node(replica, lane, request.clone()).await {
                        Ok(Response::Heads(heads)) if is_late || is_current(&heads) => break heads,
                        response if is_late => bail!("node {replica} sends no heads: {response:?}"),
                        _ => tokio::time::sleep(POLL_INTERVAL).await,
                    }
                };
                ensure!(heads.len() == logs.len(), "node {replica} sent {} heads", heads.len());
                history.observations.extend(logs.iter().zip(heads).map(|((process, _), head)| {
                    let Head { slot, log_hash, .. } = head;
                    let answer = Answer::Head { slot, log_hash, is_final: true };
                    Observation { source: Source::Node(replica), process: *process, answer }
                }));
            }
        }
    }
    Ok(())
}

/// Reads evenly spaced processes in full, and the state and checkpoints of those with a long log.
async fn read_sampled_processes(client: &Client, history: &mut History) -> Result<()> {
    let step = history.processes.len().div_ceil(SAMPLE_SIZE) | 1;
    let checkpoint_slots =
        history.genesis.parameters.checkpoint_slots.min(MIN_EARLY_CHECKPOINT_SLOT);
    let tasks = history.processes.iter().enumerate().filter_map(|(index, log)| {
        let (last_slot, is_sampled) = (log.entries.len() as Slot, index % step == 0);
        let task = read_process(client.clone(), index, log.id, last_slot, is_sampled);
        (last_slot > 0 && (is_sampled || last_slot >= checkpoint_slots)).then_some(task)
    });
    let mut tasks = stream::iter(tasks).map(tokio::spawn).buffer_unordered(CONCURRENT_REQUESTS / 4);
    while let Some(observations) = tasks.next().await {
        history.observations.extend(observations??);
    }
    Ok(())
}

async fn read_process(
    client: Client,
    index: ProcessIndex,
    process: ProcessId,
    slot: Slot,
    reads_all_replicas: bool,
) -> Result<Vec<Observation>> {
    let describe_read = || format!("cannot read process {process} at slot {slot}");
    let state = client.read_state(process, Some(slot)).await.with_context(describe_read)?;
    let query = client.query(process, Some(slot), "").await.with_context(describe_read)?;
    let output = query.value.output.into();
    let mut answers = vec![
        (Source::Client, Answer::State { slot, log_hash: state.log_hash, root: state.value }),
        (Source::Client, Answer::Query { slot, log_hash: query.log_hash, output }),
    ];
    for counted in client.list_checkpoints(process, 1..=slot).await? {
        let veract_protocol::Checkpoint { slot, log_hash, state_root, .. } = counted.checkpoint;
        answers.push((Source::Client, Answer::Checkpoint { slot, log_hash, root: state_root }));
    }
    for replica in list_replicas(&client, process).into_iter().filter(|_| reads_all_replicas) {
        let entries = read_entries(client.clone(), replica, process, 1, slot).await?;
        answers.push((Source::Node(replica), build_page_answer(1, &entries, slot)));
    }
    let answers = answers.into_iter();
    Ok(answers.map(|(source, answer)| Observation { source, process: index, answer }).collect())
}

/// Fetches every published fraud proof, verifies it offline, and records whom it names.
async fn read_convictions(client: &Client, history: &mut History) -> Result<()> {
    let registry = client.refresh_registry().await?;
    let vm = Vm::new(registry.parameters())?;
    for (_, conviction) in registry.convictions() {
        history.accused_nodes.extend(&conviction.culprits);
        let file = client.get_blob(conviction.proof).await?;
        match verify_file(&history.genesis, &vm, &file, DEFAULT_MAX_FUEL) {
            Ok(Verdict::FraudProof(verdict)) => {
                history
                    .accused_nodes
                    .extend(verdict.culprits.iter().chain(&verdict.storage_signers));
            }
            verdict => history.unexpected_errors.push(format!(
                "published fraud proof {} does not verify offline: {verdict:?}",
                conviction.proof
            )),
        }
    }
    history.accused_nodes.sort();
    history.accused_nodes.dedup();
    Ok(())
}
