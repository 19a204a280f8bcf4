//! Submits old messages again. A scheduler receives the older message ids only after its grant is in
//! use, so these messages can reach it before it knows that they have a slot.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use veract_client::{Client, Completion, EventKind, EventReceiver, StreamOptions};

use super::Recorder;
use super::writers::{COMPLETION_TIMEOUT, WRITER_CAPACITY};
use crate::Random;
use crate::check::hashes::hash_entry;
use crate::history::{Answer, ProcessIndex, Source};

/// Submits `rate` random sampled messages per second, each once, until the load stops.
pub(super) async fn run_resubmitter(recorder: Arc<Recorder>, rate: u32, mut random: Random) {
    let client = Client::new(recorder.registry.clone());
    let (submitter, events) = client.open_stream(StreamOptions {
        completion: Completion::Assigned,
        capacity: WRITER_CAPACITY,
        timeout: COMPLETION_TIMEOUT,
    });
    let receiver = tokio::spawn(record_assignments(recorder.clone(), events));
    let mut interval = tokio::time::interval(Duration::from_secs(1) / rate);
    while recorder.is_running() {
        interval.tick().await;
        let sample = {
            let mut messages = recorder.sampled_messages.lock();
            let index = (!messages.is_empty()).then(|| random.random_range(0..messages.len()));
            index.map(|index| messages.swap_remove(index))
        };
        if let Some((process, message)) = sample {
            submitter.submit(message, process as u64).await;
        }
    }
    drop(submitter);
    receiver.await.expect("recording assignments does not panic");
}

async fn record_assignments(recorder: Arc<Recorder>, mut events: EventReceiver) {
    while let Some(event) = events.receive().await {
        match event.kind {
            EventKind::Assigned(assigned) => {
                let answer = Answer::Resubmission(hash_entry(assigned.entry()));
                recorder.record_answer(Source::Client, event.tag as ProcessIndex, answer);
            }
            EventKind::Failed(error) => {
                let description = format!("a resubmitted message got no assignment: {error}");
                recorder.history.lock().unexpected_errors.push(description);
            }
            EventKind::Settled(_) => {}
        }
    }
}
