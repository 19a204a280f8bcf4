//! Reads of logs, heads, states and queries: through the verifying client, and from single nodes.

use std::sync::Arc;

use rand::RngExt;
use veract_client::{Client, ClientError, LogEntries};
use veract_packets::{Request, Response};
use veract_protocol::{Bytes, Entry, Error, NodeId, NodeRole, ProcessId, Slot, StateValue};

use super::{READ_INTERVAL, READ_TIMEOUT, Recorder};
use crate::Random;
use crate::check::hashes::hash_entry;
use crate::history::{Answer, Source};
use crate::workload::HOT_PROCESS;

/// The most entries that one read asks for.
pub(super) const PAGE_LENGTH: Slot = 100;

/// Issues one random read after another until the load stops.
pub(super) async fn run_reader(recorder: Arc<Recorder>, client: Client, mut random: Random) {
    while recorder.is_running() {
        tokio::time::sleep(READ_INTERVAL).await;
        let index = recorder.workload.choose_readable_process(&mut random);
        let process = recorder.workload.get_spawn(index).process;
        // The head comes from a random replica, so that stale and isolated nodes are read too.
        let replica = recorder.choose_node(Some(NodeRole::Storage), &mut random);
        let head =
            read_from_node(&client, replica, process, Request::GetHeads(vec![process])).await;
        let Ok(head @ Answer::Head { slot: last_slot, .. }) = head else {
            recorder.history.lock().refused_read_count += 1;
            continue;
        };
        recorder.record_answer(Source::Node(replica), index, head);
        let slot = choose_slot(last_slot, &mut random);
        match read_at_slot(&recorder, &client, process, slot, &mut random).await {
            Ok((source, answer)) => recorder.record_answer(source, index, answer),
            Err(error) => record_error(&recorder, process, error),
        }
    }
}

/// Follows the log of the hot process from slot 1, as a subscriber does.
pub(super) async fn follow_hot_log(recorder: Arc<Recorder>, client: Client) {
    let process = recorder.workload.get_spawn(HOT_PROCESS).process;
    let (mut reader, mut next_slot) = (client.open_log(process, 1..=Slot::MAX), 1);
    while recorder.is_running() {
        tokio::time::sleep(READ_INTERVAL).await;
        match tokio::time::timeout(READ_TIMEOUT, reader.wait_for_page()).await {
            Ok(Ok(Some(page))) => {
                let answer = convert_verified_page(next_slot, &page);
                next_slot += page.entries.len() as Slot;
                recorder.record_answer(Source::Client, HOT_PROCESS, answer);
            }
            Ok(Err(error)) => record_error(&recorder, process, error),
            Ok(Ok(None)) | Err(_) => {}
        }
    }
}

/// Returns mostly a slot near `last_slot`, on either side, and sometimes any earlier one.
pub(super) fn choose_slot(last_slot: Slot, random: &mut Random) -> Slot {
    match random.random_range(0..10) {
        0 => random.random_range(0..=last_slot),
        1 => last_slot + 1,
        2..5 => last_slot.saturating_sub(random.random_range(0..PAGE_LENGTH)),
        _ => last_slot,
    }
    .max(1)
}

pub(crate) fn build_page_answer<'a>(
    first_slot: Slot,
    entries: impl IntoIterator<Item = &'a Entry>,
    last_slot: Slot,
) -> Answer {
    Answer::LogPage {
        first_slot,
        entries: entries.into_iter().map(hash_entry).collect(),
        last_slot,
    }
}

fn convert_verified_page(first_slot: Slot, page: &LogEntries) -> Answer {
    build_page_answer(first_slot, page.entries.iter().map(|entry| &**entry), page.last_slot)
}

/// Storage nodes are never dishonest, so no fault explains an invalid answer.
fn record_error(recorder: &Recorder, process: ProcessId, error: ClientError) {
    let mut history = recorder.history.lock();
    match error {
        ClientError::InvalidAnswer(_) => {
            history.unexpected_errors.push(format!("read of process {process}: {error}"));
        }
        _ => history.refused_read_count += 1,
    }
}

async fn read_at_slot(
    recorder: &Recorder,
    client: &Client,
    process: ProcessId,
    slot: Slot,
    random: &mut Random,
) -> Result<(Source, Answer), ClientError> {
    let (first_slot, last_slot) = (slot, slot + PAGE_LENGTH - 1);
    let with_provenance = random.random_bool(0.1);
    let (role, request) = match random.random_range(0..3) {
        0 => (
            NodeRole::Storage,
            Request::ReadLog { process, first_slot, last_slot, with_provenance },
        ),
        1 => (NodeRole::Compute, Request::ReadState { process, slot, query: None }),
        _ => (NodeRole::Compute, Request::ReadState { process, slot, query: Some(Bytes::new()) }),
    };
    if random.random() {
        let node = recorder.choose_node(Some(role), random);
        return Ok((Source::Node(node), read_from_node(client, node, process, request).await?));
    }
    let pinned_slot = random.random::<bool>().then_some(slot);
    let answer = match request {
        Request::ReadState { query: None, .. } => {
            let state = client.read_state(process, pinned_slot).await?;
            let slot = pinned_slot.unwrap_or(state.slot);
            Answer::State { slot, log_hash: state.log_hash, root: state.value }
        }
        Request::ReadState { query: Some(payload), .. } => {
            let query = client.query(process, pinned_slot, payload).await?;
            let slot = pinned_slot.unwrap_or(query.slot);
            Answer::Query { slot, log_hash: query.log_hash, output: query.value.output.into() }
        }
        _ => {
            let page = client.read_log(process, first_slot..=last_slot, with_provenance).await?;
            convert_verified_page(first_slot, &page)
        }
    };
    Ok((Source::Client, answer))
}

/// Returns the unverified answer of `node`, labelled with the slot that `request` names.
async fn read_from_node(
    client: &Client,
    node: NodeId,
    process: ProcessId,
    request: Request,
) -> Result<Answer, ClientError> {
    let lane = client.registry().get_lane(process.shard());
    let response = client.request_node(node, lane, request.clone()).await;
    Ok(match (request, response.map_err(ClientError::Rejected)?) {
        (Request::GetHeads(_), Response::Heads(heads)) if heads.len() == 1 => {
            Answer::Head { slot: heads[0].slot, log_hash: heads[0].log_hash, is_final: false }
        }
        (Request::ReadLog { first_slot, .. }, Response::Log(page)) => {
            build_page_answer(first_slot, &page.entries, page.last_slot)
        }
        (Request::ReadState { slot, .. }, Response::State(signed)) => {
            let log_hash = signed.statement.log_hash;
            match signed.statement.value {
                StateValue::Root(root) => Answer::State { slot, log_hash, root },
                StateValue::Code(_) => {
                    let reason = format!("node {node} answered a read of the state with its code");
                    return Err(ClientError::InvalidAnswer(Error::Malformed(reason)));
                }
                StateValue::Query { outcome, .. } => {
                    Answer::Query { slot, log_hash, output: outcome.output.into() }
                }
            }
        }
        (request, _) => {
            let reason = format!("node {node} sent a response that does not match {request:?}");
            return Err(ClientError::InvalidAnswer(Error::Malformed(reason)));
        }
    })
}
