//! Clients that submit messages at a fixed rate, whatever the network's latency.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rand::RngExt;
use veract_client::{
    Client, Completion, ErrorKind, EventKind, EventReceiver, StreamOptions, Submitter,
    get_wall_time,
};
use veract_protocol::{Body, Certificate, ClientMessage, Timestamp};

use super::Recorder;
use crate::Random;
use crate::history::{
    ObservedAssignment, ProcessIndex, RefusedItem, Settlement, Source, Submission, Traffic,
};

/// A message that is not complete after this time is a liveness violation. It is also its TTL.
pub(super) const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);
/// Large enough that a writer never waits for its earlier messages.
pub(super) const WRITER_CAPACITY: u32 = 1 << 20;
const SPAWN_CAPACITY: u32 = 8_192;
const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// One of this many messages has its certificate recorded, and is offered for resubmission.
const SAMPLE_INTERVAL: u64 = 16;
const MAX_RECENT_MESSAGES: usize = 2_048;

/// Spawns the workload's processes of the added shards once those are open.
pub(super) async fn follow_growth(recorder: Arc<Recorder>, client: Client) {
    let (workload, initial_count) =
        (&recorder.workload, recorder.registry.parameters().shard_count);
    while client.get_recent_registry().await.parameters().open_shard_count() == initial_count {
        if !recorder.is_running()
            && !client
                .refresh_registry()
                .await
                .is_ok_and(|registry| registry.parameters().open_shard_count() > initial_count)
        {
            return recorder
                .history
                .lock()
                .unexpected_errors
                .push("no lanes were added".to_owned());
        }
        tokio::time::sleep(super::READ_INTERVAL).await;
    }
    match spawn_processes(&recorder, &client, workload.added_chains.clone()).await {
        Ok(()) => workload.has_grown.store(true, Ordering::Relaxed),
        Err(error) => recorder.history.lock().unexpected_errors.push(error.to_string()),
    }
}

pub(super) async fn spawn_processes(
    recorder: &Arc<Recorder>,
    client: &Client,
    processes: Range<ProcessIndex>,
) -> Result<()> {
    let (submitter, events) = client.open_stream(build_options(Traffic::Spawn, SPAWN_CAPACITY));
    let receiver = tokio::spawn(record_events(recorder.clone(), events));
    let (network_id, workload) = (recorder.registry.network_id(), &recorder.workload);
    for process in processes {
        let message = workload.get_spawn(process).sign(network_id, &workload.key, compute_expiry());
        submit_message(recorder, &submitter, Traffic::Spawn, process, message).await;
    }
    drop(submitter);
    receiver.await?;
    match recorder.history.lock().submissions.iter().find_map(|sent| sent.failure.as_ref()) {
        Some(failure) => bail!("cannot spawn the processes: {failure}"),
        None => Ok(()),
    }
}

/// Sends `rate` messages of `traffic` per second through a client of its own, until the load stops.
pub(super) async fn run_writer(
    recorder: Arc<Recorder>,
    traffic: Traffic,
    rate: f64,
    mut random: Random,
) {
    let client = Client::new(recorder.registry.clone());
    let (submitter, events) = client.open_stream(build_options(traffic, WRITER_CAPACITY));
    let receiver = tokio::spawn(record_events(recorder.clone(), events));
    let (network_id, workload) = (recorder.registry.network_id(), &recorder.workload);
    let sender = veract_protocol::SecretKey::from_seed(random.random());
    let (started_at, mut sent_count) = (Instant::now(), 0);
    while recorder.is_running() {
        tokio::time::sleep(SEND_INTERVAL).await;
        let due_count = (started_at.elapsed().as_secs_f64() * rate) as u64;
        for nonce in std::mem::replace(&mut sent_count, due_count)..due_count {
            let (process, payload) = workload.generate_message(traffic, &mut random);
            let (target, body) = (workload.get_spawn(process).process, Body::from_payload(payload));
            let message =
                ClientMessage::sign(network_id, &sender, target, nonce, compute_expiry(), body);
            let sample = (nonce % SAMPLE_INTERVAL == 0).then(|| message.clone());
            submit_message(&recorder, &submitter, traffic, process, message).await;
            if let Some(message) = sample {
                recorder.sampled_messages.lock().push((process, message.clone()));
                let mut recent_messages = recorder.recent_messages.lock();
                if recent_messages.len() == MAX_RECENT_MESSAGES {
                    recent_messages.drain(..MAX_RECENT_MESSAGES / 2);
                }
                recent_messages.push((process, message));
            }
        }
    }
    drop(submitter);
    receiver.await.expect("recording events does not panic");
    client.wait_for_fraud_reports().await;
}

fn build_options(traffic: Traffic, capacity: u32) -> StreamOptions {
    let completion =
        if traffic.waits_for_settlement() { Completion::Settled } else { Completion::Assigned };
    StreamOptions { completion, capacity, timeout: COMPLETION_TIMEOUT }
}

pub(super) fn compute_expiry() -> Timestamp {
    get_wall_time() + COMPLETION_TIMEOUT.as_micros() as Timestamp
}

/// Records `message` and submits it, tagged with the index of its record.
async fn submit_message(
    recorder: &Recorder,
    submitter: &Submitter,
    traffic: Traffic,
    process: ProcessIndex,
    message: ClientMessage,
) {
    let submission = Submission {
        traffic,
        process,
        message_id: message.compute_id(),
        sent_at: get_wall_time(),
        assignment: None,
        settlement: None,
        failure: None,
    };
    let index = {
        let submissions = &mut recorder.history.lock().submissions;
        submissions.push(submission);
        submissions.len() - 1
    };
    submitter.submit(message, index as u64).await;
}

async fn record_events(recorder: Arc<Recorder>, mut events: EventReceiver) {
    while let Some(event) = events.receive().await {
        let (index, received_at) = (event.tag as usize, get_wall_time());
        match event.kind {
            EventKind::Assigned(assigned) => {
                let (slot, log_hash) = (assigned.slot(), assigned.entry().log_hash());
                let sample = (event.tag % SAMPLE_INTERVAL == 0).then(|| assigned.to_assignment());
                let mut history = recorder.history.lock();
                if let Some(assignment) = sample {
                    let certificate = &assignment.proof.lane_proof.certificate.certificate;
                    history.certificates.push(Certificate::clone(certificate));
                    history.slices.push(assignment.slice);
                }
                history.submissions[index].assignment =
                    Some(ObservedAssignment { received_at, slot, log_hash });
            }
            EventKind::Settled(cascade) => {
                let results = cascade.results().map(Into::into).collect();
                recorder.history.lock().submissions[index].settlement =
                    Some(Settlement { received_at, results });
            }
            EventKind::Failed(error) => {
                let process = {
                    let submission = &mut recorder.history.lock().submissions[index];
                    submission.failure = Some(error.to_string());
                    submission.process
                };
                if error.kind() == ErrorKind::InvalidInput {
                    let item = RefusedItem::Message(event.message_id);
                    recorder.record_refusal(Source::Client, process, item, &error);
                }
            }
        }
    }
}
