//! `bench replay`: reads and verification of one long log.

mod log;
mod reader;
mod verification;

use std::fmt;
use std::time::{Duration, Instant};

use rand::RngExt;
use serde::Serialize;
use veract_cluster::{Cluster, Layout};
use veract_protocol::{Hash, ProcessId, Slot};
use veract_verifier::Level;

use self::log::{AuctionLog, count_messages};
use self::reader::ColdReader;
use self::verification::{Verdict, Verification, run_verify_command};
use crate::latency::convert_to_ms;
use crate::network::Network;
use crate::report::write_rows;
use crate::workload::RunIdentity;
use crate::{Environment, ReplayOptions, Result};

const HISTORICAL_READ_COUNT: usize = 20;
/// Fewer than in the standard cluster, to save disk space.
const STORAGE_COUNT: usize = 3;

/// The report of `replay`. `docs/benchmarks.md` defines each field.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ReplayReport {
    pub seed: u64,
    pub slot_count: u64,
    pub build_s: f64,
    pub restart_s: f64,
    pub cold_read_ms: f64,
    pub historical_read_ms: f64,
    pub segment_verify_ms: f64,
    pub full_verify_s: f64,
    pub verifier_peak_memory_bytes: Option<u64>,
    pub violations: Vec<String>,
}

impl fmt::Display for ReplayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let slots_per_second = self.slot_count as f64 / self.full_verify_s;
        let mut rows = vec![
            (
                "log",
                format!("{} slots in {:.1} s, seed {}", self.slot_count, self.build_s, self.seed),
            ),
            ("restart", format!("{:.1} s", self.restart_s)),
            ("cold read", format!("{:.0} ms", self.cold_read_ms)),
            ("historical read", format!("{:.0} ms at worst", self.historical_read_ms)),
            ("segment verify", format!("{:.0} ms at worst", self.segment_verify_ms)),
            ("full verify", format!("{:.1} s, {slots_per_second:.0} slots/s", self.full_verify_s)),
        ];
        rows.extend(
            self.verifier_peak_memory_bytes
                .map(|bytes| ("verifier memory", format!("{} MiB", bytes >> 20))),
        );
        write_rows(formatter, rows, &self.violations)
    }
}

/// Runs `bench replay`. It kills every node, so it always starts a cluster of its own.
pub fn run_replay(environment: &Environment, options: &ReplayOptions) -> Result<ReplayReport> {
    if environment.network_file.is_some() {
        environment.report_progress(
            "ignoring --network: this benchmark kills every node, so it starts its own cluster",
        );
    }
    let layout = Layout { storage_count: STORAGE_COUNT, ..Layout::default() };
    let network = Network::start_cluster(
        environment,
        options.directory.as_deref(),
        layout,
        count_messages(options.slots),
    )?;
    let cluster = network.cluster.as_ref().expect("a temporary cluster is local");
    let identity = RunIdentity::new(options.seed, None, cluster.registry().parameters());
    let reader = ColdReader::prepare(cluster)?;
    let (log, build_time) = measure_call(|| {
        AuctionLog::build(environment, &network, &identity, options, reader.foreign_shard)
    })?;
    environment.report_progress("restarting every node, and adding an empty compute unit");
    let ((), restart_time) = measure_call(|| reader.join_restarted_cluster(&network, cluster))?;

    let [build_s, restart_s] = [build_time, restart_time].map(|time| time.as_secs_f64());
    let report =
        ReplayReport { seed: identity.seed, build_s, restart_s, ..ReplayReport::default() };
    let mut measurement = Measurement { environment, cluster, process: log.process(), report };
    let state_roots = measurement.measure_reads(&network, &reader, &identity)?;
    measurement.measure_verification(&state_roots)?;
    let mut report = measurement.report;
    report.violations.extend(log.check_status(&network)?);
    if report.slot_count != options.slots {
        report
            .violations
            .push(format!("the log has {} slots, expected {}", report.slot_count, options.slots));
    }
    Ok(report)
}

struct Measurement<'a> {
    environment: &'a Environment<'a>,
    cluster: &'a Cluster,
    process: ProcessId,
    report: ReplayReport,
}

impl Measurement<'_> {
    /// Returns the state roots that `reader` signed, that of the last slot first.
    fn measure_reads(
        &mut self,
        network: &Network,
        reader: &ColdReader,
        identity: &RunIdentity,
    ) -> Result<Vec<(Slot, Hash)>> {
        self.environment.report_progress("reading states");
        let (latest, cold_time) = measure_call(|| {
            let slot = network.block_on(network.client.get_head(self.process))?.slot;
            Ok((slot, reader.read_state_root(network, self.process, slot)?))
        })?;
        self.report.slot_count = latest.0;
        keep_slowest(&mut self.report.cold_read_ms, cold_time);
        let (mut state_roots, mut random) =
            (vec![latest], identity.derive_random("historical slots"));
        for _ in 0..HISTORICAL_READ_COUNT {
            let slot = random.random_range(1..=self.report.slot_count);
            let (state_root, time) =
                measure_call(|| reader.read_state_root(network, self.process, slot))?;
            keep_slowest(&mut self.report.historical_read_ms, time);
            state_roots.push((slot, state_root));
        }
        Ok(state_roots)
    }

    fn measure_verification(&mut self, state_roots: &[(Slot, Hash)]) -> Result<()> {
        self.environment.report_progress("verifying segments");
        for &state_root in state_roots {
            let time = self.verify_state_root(state_root, Level::Segment)?.elapsed;
            keep_slowest(&mut self.report.segment_verify_ms, time);
        }
        self.environment.report_progress("verifying the whole log");
        let verification = self.verify_state_root(state_roots[0], Level::Full)?;
        self.report.full_verify_s = verification.elapsed.as_secs_f64();
        self.report.verifier_peak_memory_bytes = verification.peak_memory_bytes;
        Ok(())
    }

    fn verify_state_root(
        &mut self,
        (slot, signed_root): (Slot, Hash),
        level: Level,
    ) -> Result<Verification> {
        let verification = run_verify_command(
            &self.environment.executable,
            &self.cluster.network_file(),
            self.process,
            slot,
            level,
        )?;
        let Verdict { valid, state_root } = verification.verdict;
        if !valid {
            self.report
                .violations
                .push(format!("{level} verification of slot {slot} found a false checkpoint"));
        }
        if state_root != signed_root {
            self.report.violations.push(format!(
                "slot {slot} was read as {signed_root}, but {level} verification gives {state_root}"
            ));
        }
        Ok(verification)
    }
}

fn measure_call<T>(operation: impl FnOnce() -> Result<T>) -> Result<(T, Duration)> {
    let start_instant = Instant::now();
    Ok((operation()?, start_instant.elapsed()))
}

fn keep_slowest(slowest_ms: &mut f64, time: Duration) {
    *slowest_ms = slowest_ms.max(convert_to_ms(time.as_micros() as u64));
}
