//! A plain HTTP client, which reads from and resubmits messages to the gateways of random nodes.

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::Agent;
use ureq::http::Response;
use veract_protocol::{Hash, NodeId, Slot, encode};

use super::readers::{PAGE_LENGTH, choose_slot};
use super::{READ_INTERVAL, READ_TIMEOUT, Recorder};
use crate::Random;
use crate::history::{Answer, ObservedEntry, ProcessIndex, RefusedItem, Source};

#[derive(Deserialize)]
struct LogBody {
    last_slot: Slot,
    /// Absent in the description of a process.
    #[serde(default)]
    entries: Vec<ObservedEntry>,
}

#[derive(Deserialize)]
struct StateBody {
    slot: Slot,
    log_hash: Hash,
    state_root: Hash,
}

#[derive(Deserialize)]
struct QueryBody {
    slot: Slot,
    log_hash: Hash,
    output: String,
}

pub(super) fn create_agent() -> Agent {
    let config = Agent::config_builder().proxy(None).max_redirects(0);
    config.timeout_global(Some(READ_TIMEOUT)).build().into()
}

pub(super) fn is_invalid_input(error: &ureq::Error) -> bool {
    matches!(error, ureq::Error::StatusCode(400))
}

/// Issues one random request after another until the load stops. It blocks.
pub(super) fn run_gateway_client(recorder: &Recorder, mut random: Random) {
    let agent = create_agent();
    while recorder.is_running() {
        std::thread::sleep(READ_INTERVAL);
        let node = recorder.choose_node(None, &mut random);
        let url = recorder.registry.nodes()[usize::from(node.0)].http_url.trim_end_matches('/');
        let outcome = if random.random() {
            resubmit_message(recorder, &agent, node, url, &mut random)
        } else {
            read_process(recorder, &agent, url, &mut random)
        };
        match outcome {
            Ok((process, answer)) => recorder.record_answer(Source::Gateway(node), process, answer),
            Err(error) if error.is::<serde_json::Error>() => {
                let description = format!("gateway of node {node} sent invalid JSON: {error}");
                recorder.history.lock().unexpected_errors.push(description);
            }
            Err(_) => recorder.history.lock().refused_read_count += 1,
        }
    }
}

/// Submits the bytes of the latest sampled message, which may be in flight, or of an earlier one.
fn resubmit_message(
    recorder: &Recorder,
    agent: &Agent,
    node: NodeId,
    url: &str,
    random: &mut Random,
) -> Result<(ProcessIndex, Answer)> {
    let (process, message) = {
        let messages = recorder.recent_messages.lock();
        let message = if random.random() { messages.last() } else { messages.choose(random) };
        message.cloned().context("no message has been sent yet")?
    };
    let body = serde_json::json!({ "message": STANDARD.encode(encode(&message)) }).to_string();
    let request = agent.post(format!("{url}/v1/messages")).content_type("application/json");
    let response = request.send(body);
    if let Some(error) = response.as_ref().err().filter(|error| is_invalid_input(error)) {
        let item = RefusedItem::Message(message.compute_id());
        recorder.record_refusal(Source::Gateway(node), process, item, error);
    }
    let entry = parse_body(response?)?;
    Ok((process, Answer::Resubmission(ObservedEntry { message_id: message.compute_id(), ..entry })))
}

fn read_process(
    recorder: &Recorder,
    agent: &Agent,
    url: &str,
    random: &mut Random,
) -> Result<(ProcessIndex, Answer)> {
    let index = recorder.workload.choose_readable_process(random);
    let url = format!("{url}/v1/processes/{}", recorder.workload.get_spawn(index).process);
    let answer = match random.random_range(0..3) {
        0 => {
            let head: LogBody = parse_body(agent.get(&url).call()?)?;
            let first_slot = choose_slot(head.last_slot, random);
            let url = format!("{url}/log?from={first_slot}&to={}", first_slot + PAGE_LENGTH - 1);
            let LogBody { last_slot, entries } = parse_body(agent.get(url).call()?)?;
            Answer::LogPage { first_slot, entries, last_slot }
        }
        1 => {
            let response = agent.get(format!("{url}/state")).call()?;
            let StateBody { slot, log_hash, state_root } = parse_body(response)?;
            Answer::State { slot, log_hash, root: state_root }
        }
        _ => {
            let response = agent.post(format!("{url}/query")).send("")?;
            let QueryBody { slot, log_hash, output } = parse_body(response)?;
            Answer::Query { slot, log_hash, output: output.into() }
        }
    };
    Ok((index, answer))
}

fn parse_body<T: DeserializeOwned>(mut response: Response<ureq::Body>) -> Result<T> {
    Ok(serde_json::from_slice(&response.body_mut().read_to_vec()?)?)
}
