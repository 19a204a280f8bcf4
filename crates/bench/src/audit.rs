//! The check after a run: an outsider's audit of all logs, and the workload's invariants on the
//! states that the audit replays.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use veract_client::get_wall_time;
use veract_examples::market::STATUS_QUERY;
use veract_protocol::{Bytes, ProcessId, Timestamp};
use veract_verifier::{AuditOptions, AuditReport, FinalState};

use crate::network::Network;
use crate::workload::Workload;
use crate::{BenchError, Result};

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns every violation. The invariants hold only at rest, so this first waits up to `timeout`
/// for closing auctions and for other generators' messages.
pub fn audit_run(
    network: &Network,
    workload: &impl Workload,
    end_time: Timestamp,
    timeout: Duration,
) -> Result<Vec<String>> {
    let processes: Vec<_> = workload.spawns().map(|spawn| spawn.process).collect();
    let deadline = Instant::now() + timeout;
    loop {
        wait_until_idle(network, &processes, deadline)?;
        let is_last_attempt = Instant::now() >= deadline;
        let (report, outputs) = replay_logs(network, &processes)?;
        if !report.violations.is_empty() {
            return Ok(report.violations.iter().map(ToString::to_string).collect());
        }
        let violations = workload.check_invariants(&outputs, end_time);
        if violations.is_empty() || report.in_flight_count == 0 || is_last_attempt {
            return Ok(violations);
        }
    }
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
