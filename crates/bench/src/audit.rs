//! The check after a run: an outsider's audit of all logs, and the workload's invariants on the
//! states that the audit replays.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use veract_client::{ClientError, get_wall_time};
use veract_examples::market::STATUS_QUERY;
use veract_protocol::admission::EXPIRY_MARGIN;
use veract_protocol::{Bytes, Message, MessageId, ProcessId, Slot, Timestamp};
use veract_verifier::{AuditOptions, AuditReport, FinalState};

use crate::driver::{Nonces, Request};
use crate::network::Network;
use crate::workload::Workload;
use crate::{BenchError, Result};

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_READS: usize = 64;

#[derive(Default)]
pub struct Findings {
    pub violations: Vec<String>,
    /// The requests of all generators that are in no log.
    pub absent_nonces: Nonces,
}

/// The invariants hold only at rest, so this first waits up to `timeout` for closing auctions and
/// for other generators' messages.
pub fn audit_run(
    network: &Network,
    workload: &impl Workload,
    start_time: Timestamp,
    timeout: Duration,
) -> Result<Findings> {
    let processes: Vec<_> = workload.spawns().map(|spawn| spawn.process).collect();
    let (deadline, end_time) = (Instant::now() + timeout, start_time + workload.get_duration_us());
    let mut absent_nonces = None;
    loop {
        wait_until_idle(network, &processes, deadline)?;
        let is_last_attempt = Instant::now() >= deadline;
        let (report, outputs) = replay_logs(network, &processes)?;
        let absent = absent_nonces.clone().unwrap_or_default();
        let violations = match report.violations.is_empty() {
            true => workload.check_invariants(&outputs, end_time, &absent),
            false => report.violations.iter().map(ToString::to_string).collect(),
        };
        let is_at_rest = report.in_flight_count == 0 || is_last_attempt;
        let is_conclusive = !report.violations.is_empty() || is_at_rest && absent_nonces.is_some();
        if violations.is_empty() || is_conclusive {
            return Ok(Findings { violations, absent_nonces: absent });
        } else if is_at_rest {
            absent_nonces = Some(find_expired_requests(network, workload, start_time, timeout)?);
        }
    }
}

/// Returns the requests that are in no log, once none of them can get a slot any more.
fn find_expired_requests(
    network: &Network,
    workload: &impl Workload,
    start_time: Timestamp,
    timeout: Duration,
) -> Result<Nonces> {
    let mut absent: Vec<_> = workload.generate_requests().collect();
    remove_logged_requests(network, &mut absent)?;
    if let Some(last) = absent.last() {
        let expiry = start_time + last.offset_us + timeout.as_micros() as u64 + EXPIRY_MARGIN;
        std::thread::sleep(Duration::from_micros(expiry.saturating_sub(get_wall_time())));
        remove_logged_requests(network, &mut absent)?;
    }
    Ok(absent.iter().map(|request| request.nonce).collect())
}

fn remove_logged_requests(network: &Network, requests: &mut Vec<Request>) -> Result<()> {
    let targets: HashSet<_> = requests.iter().map(|request| request.target).collect();
    let read_log = async |target| {
        let (mut reader, mut keys) = (network.client.open_log(target, 1..=Slot::MAX), Vec::new());
        while let Some(page) = reader.read_page().await? {
            keys.extend(page.entries.iter().filter_map(|entry| match &entry.message {
                Message::Client(message) => Some((target, message.sender, message.nonce)),
                _ => None,
            }));
        }
        Ok::<_, ClientError>(keys)
    };
    let reads = stream::iter(targets).map(read_log).buffer_unordered(MAX_CONCURRENT_READS);
    let logged: HashSet<_> = network.block_on(reads.try_concat())?.into_iter().collect();
    requests.retain(|request| {
        !logged.contains(&(request.target, request.sender.public_key(), request.nonce))
    });
    Ok(())
}

/// Describes each of the assigned `messages` that does not settle within `timeout`.
pub fn check_overdue_messages(
    network: &Network,
    messages: &[MessageId],
    timeout: Duration,
) -> Vec<String> {
    let deadline = Instant::now() + timeout;
    let check_message = async |message_id: &MessageId| {
        let settlement = async {
            let assigned = network.client.find_message(*message_id, None).await?;
            network.client.wait_for_settlement(&assigned).await
        };
        let cause = match tokio::time::timeout_at(deadline.into(), settlement).await {
            Ok(result) => result.err()?.to_string(),
            Err(_) => format!("{timeout:?} have passed since the load"),
        };
        Some(format!("the assigned message {message_id} has not settled: {cause}"))
    };
    let checks = stream::iter(messages).map(check_message).buffer_unordered(MAX_CONCURRENT_READS);
    network.block_on(checks.filter_map(std::future::ready).collect())
}

/// Returns when no log of `processes` has grown for one poll interval, or at `deadline`.
fn wait_until_idle(network: &Network, processes: &[ProcessId], deadline: Instant) -> Result<()> {
    let mut previous_heads = Vec::new();
    loop {
        let heads = network.block_on(network.client.get_heads(processes))?;
        if heads == previous_heads || Instant::now() >= deadline {
            return Ok(());
        }
        previous_heads = heads;
        std::thread::sleep(IDLE_POLL_INTERVAL);
    }
}

/// Audits the network, and returns the status query's output for each of `processes`.
fn replay_logs(network: &Network, processes: &[ProcessId]) -> Result<(AuditReport, Vec<Bytes>)> {
    let processes = processes.to_vec();
    let audit = network.client.run_verifier(move |verifier| {
        let outputs: HashMap<_, Mutex<Bytes>> =
            processes.iter().map(|process| (*process, Mutex::default())).collect();
        let query_state = |state: &mut FinalState| {
            if let Some(output) = outputs.get(&state.process()) {
                *output.lock() = state.query(STATUS_QUERY)?.output;
            }
            Ok(())
        };
        let report = verifier.audit(&AuditOptions::new(get_wall_time()), &query_state)?;
        Ok((report, processes.iter().map(|process| outputs[process].lock().clone()).collect()))
    });
    network.block_on(audit).map_err(|error| BenchError::Unavailable(error.to_string()))
}
