//! The phases of `market`, `chain` and `single`: set-up, load and audit.

use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use veract_client::get_wall_time;
use veract_cluster::{Cluster, Layout};
use veract_protocol::{MessageId, SECOND, Timestamp};

use crate::audit::{Findings, audit_run, check_overdue_messages};
use crate::cold::ColdAuctions;
use crate::driver::{Clock, Request, estimate_presigning_time, run_open_loop, run_setup};
use crate::fault_report::{FaultReport, InjectedFault};
use crate::idle::{self, Churn};
use crate::neighbor::NeighborProcess;
use crate::network::{BYTES_PER_MESSAGE, Network};
use crate::old_results::read_old_results;
use crate::queries::run_queries;
use crate::workload::{
    Arrivals, ChainWorkload, MarketWorkload, Popularity, RunIdentity, SingleWorkload,
    StateWorkload, Trace, Workload,
};
use crate::{
    BenchError, Environment, LoadOptions, LoadReport, MarketOptions, Result, RoleMemory,
    SideLoadReport, SingleOptions, StateOptions,
};

/// Time between fixing the start of a run and that start, for the spawns that depend on it.
const START_DELAY: Duration = Duration::from_secs(1);

/// Runs `bench market`.
pub fn run_market(environment: &Environment, options: &MarketOptions) -> Result<LoadReport> {
    let load = &options.load;
    load.validate(environment.network_file.is_some())?;
    let end_us = load.duration.map(|_| load.get_duration_us());
    let trace = options
        .trace
        .as_ref()
        .map(|path| Trace::read_file(path, options.trace_speed, end_us))
        .transpose()?;
    let message_count =
        trace.as_ref().map_or_else(|| Arrivals::new(load, 1).get_count(), Trace::get_message_count);
    let run = Run::open(environment, load, message_count)?;
    run.measure_workload(match trace {
        Some(trace) => MarketWorkload::from_trace(&run.identity, load, trace, options.language),
        None => MarketWorkload::from_options(&run.identity, load, options.language),
    })
}

/// Runs `bench chain`.
pub fn run_chain(environment: &Environment, options: &LoadOptions) -> Result<LoadReport> {
    options.validate(environment.network_file.is_some())?;
    let run = Run::open(environment, options, Arrivals::new(options, 1).get_count())?;
    run.measure_workload(ChainWorkload::new(&run.identity, options))
}

/// Runs `bench single`.
pub fn run_single(environment: &Environment, options: &SingleOptions) -> Result<LoadReport> {
    let SingleOptions { load, payload_bytes } = options;
    load.validate(environment.network_file.is_some())?;
    let size_factor = 1 + payload_bytes.div_ceil(BYTES_PER_MESSAGE);
    let run = Run::open(environment, load, Arrivals::new(load, 1).get_count() * size_factor)?;
    run.measure_workload(SingleWorkload::new(&run.identity, load, *payload_bytes as usize))
}

/// Runs `bench state`.
pub fn run_state(environment: &Environment, options: &StateOptions) -> Result<LoadReport> {
    let load = &options.load;
    load.validate(environment.network_file.is_some())?;
    let state_bytes = u64::from(options.state_mib) << 20;
    let message_count = Arrivals::new(load, 1).get_count() + state_bytes / BYTES_PER_MESSAGE;
    let run = Run::open(environment, load, message_count)?;
    run.measure_workload(StateWorkload::new(&run.identity, options))
}

struct Run<'a> {
    environment: &'a Environment<'a>,
    options: &'a LoadOptions,
    network: Network,
    identity: RunIdentity,
    setup_start: Instant,
}

impl<'a> Run<'a> {
    fn open(
        environment: &'a Environment,
        options: &'a LoadOptions,
        message_count: u64,
    ) -> Result<Self> {
        let start_time = options.start_at.map(|seconds| u64::from(seconds) * SECOND);
        start_time.map(get_time_until_start).transpose()?;
        // A spawn is about twice the size of another message.
        let message_count = message_count
            + 2 * options.get_process_count() as u64
            + idle::estimate_message_count(options)
            + ColdAuctions::estimate_message_count(options);
        let network = match &environment.network_file {
            Some(file) => Network::open_existing(environment, file, message_count)?,
            None => Network::start_cluster(
                environment,
                options.directory.as_deref(),
                Layout::default(),
                message_count,
            )?,
        };
        if let (Some(cluster), None, false) =
            (&network.cluster, &environment.network_file, options.no_auditor)
        {
            cluster.start_auditor()?;
        }
        let identity =
            RunIdentity::new(options.seed, start_time, network.client.registry().parameters());
        Ok(Self { environment, options, network, identity, setup_start: Instant::now() })
    }

    fn measure_workload(&self, mut workload: impl Workload) -> Result<LoadReport> {
        self.options.get_fault_offsets_us(workload.get_duration_us())?;
        if self.options.dormant_processes > 0 {
            self.environment.report_progress("spawning the dormant processes");
            idle::spawn_dormant(&self.network, &self.identity, self.options)?;
        }
        let spawn_churn = || Churn::spawn(&self.network, &self.identity, self.options);
        let churn = (self.options.churn_rate > 0).then(spawn_churn).transpose()?;
        let spawn_cold = |count| {
            ColdAuctions::spawn(&self.network, &self.identity, self.options, count as usize)
        };
        let cold_auctions = self.options.cold_auctions.map(spawn_cold).transpose()?;
        let (clock, neighbor) = self.set_up_processes(&mut workload)?;
        let setup_s = self.setup_start.elapsed().as_secs_f64();
        let process_count = workload.spawns().count();
        self.environment.report_progress(format!(
            "spawned {process_count} processes in {setup_s:.1} s; running the load for {:.1} s with seed {}",
            workload.get_duration_us() as f64 / SECOND as f64,
            self.identity.seed
        ));
        let (hot_process, registry) = (workload.get_hot_process(0), self.network.client.registry());
        if let Some(home) =
            registry.get_home(hot_process.shard()).and_then(|id| registry.get_node(id).ok())
        {
            self.environment
                .report_progress(format!("the hot process {hot_process} is on {}", home.name));
        }
        let mut overdue_messages = Vec::new();
        let report = self.measure_resources(|| {
            let report;
            (report, overdue_messages) = self.run_load(
                &workload,
                neighbor.as_ref(),
                cold_auctions.as_ref(),
                churn.as_ref(),
                clock,
            )?;
            Ok(report)
        })?;
        let mut report = LoadReport { seed: self.identity.seed, process_count, setup_s, ..report };
        if let Some(count) = self.options.old_results {
            let random = self.identity.derive_random("old results");
            report.old_results = Some(read_old_results(&self.network, hot_process, count, random)?);
        }
        if !self.options.skip_audit {
            // The measurements are worth reporting even if the network has failed since.
            let findings = self
                .check_network(&workload, clock, report.fault_period.as_ref(), &overdue_messages)
                .unwrap_or_else(|error| Findings {
                    violations: vec![format!("the audit did not finish: {error}")],
                    ..Findings::default()
                });
            let LoadOptions { generator_index, generator_count, .. } = *self.options;
            if generator_index == 0 || !findings.violations.is_empty() {
                report.set_findings(findings, |nonce| {
                    nonce as usize % generator_count == generator_index
                });
            }
        }
        Ok(report)
    }

    fn set_up_processes(
        &self,
        workload: &mut impl Workload,
    ) -> Result<(Clock, Option<NeighborProcess>)> {
        self.environment.report_progress("spawning the processes");
        self.network
            .upload_modules(&self.identity.derive_operator_key(), &workload.list_modules())?;
        self.spawn_processes(workload, 0)?;
        let spawn_neighbor =
            |kind| NeighborProcess::spawn(&self.network, kind, workload.get_hot_process(0).shard());
        let neighbor = self.options.neighbor.map(spawn_neighbor).transpose()?;
        let presigning_time = estimate_presigning_time(workload.get_request_count());
        let mut clock = self.schedule_start(START_DELAY + presigning_time)?;
        let spawned_count = workload.spawns().count();
        workload.set_start_time(clock.start_time);
        self.spawn_processes(workload, spawned_count)?;
        // If those spawns were slow, starting on time would count their delay as latency.
        if get_wall_time() + presigning_time.as_micros() as u64 > clock.start_time {
            clock = self.schedule_start(presigning_time)?;
        }
        Ok((clock, neighbor))
    }

    fn spawn_processes(&self, workload: &impl Workload, first_index: usize) -> Result<()> {
        let operator = self.identity.derive_operator_key();
        let spawns = self.options.select_share(workload.spawns().skip(first_index));
        run_setup(&self.network, spawns.map(|spawn| Request::from_spawn(spawn, &operator)))
    }

    /// Returns a clock that starts at `--start-at`, or else after `default_delay`.
    fn schedule_start(&self, default_delay: Duration) -> Result<Clock> {
        if self.options.start_at.is_none() {
            return Ok(Clock::start_after(default_delay));
        }
        let mut clock = Clock::start_after(get_time_until_start(self.identity.time)?);
        // Process ids depend on `start_time`, so all generators must agree on it to the microsecond.
        clock.start_time = self.identity.time;
        Ok(clock)
    }

    /// Adds the resources that a local cluster used during `run_load` to its report.
    fn measure_resources(
        &self,
        run_load: impl FnOnce() -> Result<LoadReport>,
    ) -> Result<LoadReport> {
        let (disks_before, usage_before) =
            (self.network.measure_disks(), self.network.measure_usage());
        let mut report = run_load()?;
        let message_count =
            (report.message_count * self.options.generator_count as u64).max(1) as f64;
        if let Some((before, after)) = usage_before.zip(self.network.measure_usage()) {
            let cpu_time = after.cpu_time.saturating_sub(before.cpu_time);
            report.cpu_us_per_message = Some(cpu_time.as_micros() as f64 / message_count);
            report.node_memory_bytes = Some(after.memory_bytes);
            report.role_memory_bytes = self.network.measure_memory().map(|(_, roles)| roles);
            if let Some(((start_time, _), (end_time, memory_bytes))) =
                before.auditor.zip(after.auditor)
            {
                let cpu_time = end_time.saturating_sub(start_time);
                report.auditor_cpu_us_per_message =
                    Some(cpu_time.as_micros() as f64 / message_count);
                report.auditor_memory_bytes = Some(memory_bytes);
            }
        }
        let disks = disks_before.into_iter().zip(self.network.measure_disks());
        let stored_bytes = disks.map(|(before, after)| after.saturating_sub(before)).max();
        report.stored_bytes_per_message = stored_bytes.map(|bytes| bytes as f64 / message_count);
        Ok(report)
    }

    /// Also returns the messages that got a slot, and did not settle in time.
    fn run_load(
        &self,
        workload: &impl Workload,
        neighbor: Option<&NeighborProcess>,
        cold_auctions: Option<&ColdAuctions>,
        churn: Option<&Churn>,
        clock: Clock,
    ) -> Result<(LoadReport, Vec<MessageId>)> {
        let (network, duration_us) = (&self.network, workload.get_duration_us());
        let timeout = Duration::from_secs(self.options.timeout);
        thread::scope(|scope| {
            let fault = scope.spawn(move || self.inject_fault(workload, clock));
            let queries = scope.spawn(move || self.run_query_load(workload, clock));
            let memory_samples = scope.spawn(move || self.sample_memory(clock, duration_us));
            let neighbor = scope.spawn(move || {
                Some(
                    run_open_loop(
                        network,
                        clock,
                        timeout,
                        neighbor?.generate_requests(duration_us),
                    )
                    .into(),
                )
            });
            let cold_auctions = scope.spawn(move || {
                let period_us = u64::from(self.options.cold_duration) * SECOND;
                let start_us = self
                    .options
                    .cold_at
                    .map_or(duration_us / 2, |seconds| u64::from(seconds) * SECOND);
                let requests = cold_auctions?.generate_requests(start_us, period_us);
                Some(run_open_loop(network, clock, timeout, requests).into())
            });
            let churn = scope.spawn(move || {
                let requests = churn?.generate_requests(duration_us);
                Some(run_open_loop(network, clock, timeout, requests).into())
            });
            let requests = self.options.select_share(workload.generate_requests());
            let mut recording = run_open_loop(network, clock, timeout, requests);
            let overdue_messages = std::mem::take(&mut recording.overdue_messages);
            let nonces = self.options.select_share(0..workload.get_request_count());
            clock.sleep_until(duration_us);
            let mut report = LoadReport {
                accepted_bid_count: workload.count_accepted(&recording),
                fault: self.options.fault,
                queries: join_thread(queries),
                neighbor: join_thread(neighbor),
                cold_auctions: join_thread(cold_auctions),
                churn: join_thread(churn),
                unassigned_nonces: recording.list_unassigned(nonces),
                ..LoadReport::from_recording(recording, duration_us, self.options.with_samples)
            };
            if let Some(fault) = join_thread(fault)? {
                report.fault_node = fault.nodes.first().cloned();
                report.fault_period = Some(FaultReport::new(fault, &report.seconds));
            }
            for (second, memory) in report.seconds.iter_mut().zip(join_thread(memory_samples)) {
                (second.node_memory_bytes, second.role_memory_bytes) = Some(memory).unzip();
            }
            Ok((report, overdue_messages))
        })
    }

    /// Applies `--fault`, and ends it after `--fault-duration`.
    fn inject_fault(
        &self,
        workload: &impl Workload,
        clock: Clock,
    ) -> Result<Option<InjectedFault>> {
        let Some((fault, cluster)) = self.options.fault.zip(self.network.cluster.as_ref()) else {
            return Ok(None);
        };
        let (start_us, end_us) = self.options.get_fault_offsets_us(workload.get_duration_us())?;
        clock.sleep_until(start_us);
        let nodes =
            fault.fail_nodes(&self.network, cluster, workload.get_hot_process(start_us).shard())?;
        self.environment.report_progress(format!("injected the fault into {}", nodes.join(", ")));
        if let Some(end_us) = end_us {
            clock.sleep_until(end_us);
            fault.restore_nodes(cluster, &nodes)?;
            self.environment.report_progress("ended the fault");
        }
        Ok(Some(InjectedFault { nodes, start_us, end_us }))
    }

    fn run_query_load(&self, workload: &impl Workload, clock: Clock) -> Option<SideLoadReport> {
        if self.options.query_rate == 0 {
            return None;
        }
        let processes = workload.list_ranked_processes();
        let popularity = Popularity::new(processes.len(), 0.0, 1.0);
        let index = self.options.generator_index;
        let mut random = self.identity.derive_random(&format!("query targets {index}"));
        let arrivals = Arrivals::with_constant_rate(
            self.options.query_rate.into(),
            workload.get_duration_us(),
        );
        let offsets = arrivals
            .generate_offsets(self.identity.derive_random(&format!("query arrivals {index}")));
        let queries =
            offsets.map(|offset_us| (offset_us, processes[popularity.sample_rank(&mut random)]));
        Some(run_queries(&self.network, clock, queries))
    }

    /// Returns the resident memory of a local cluster at the start of each second.
    fn sample_memory(&self, clock: Clock, duration_us: u64) -> Vec<(u64, RoleMemory)> {
        let sample_at = |offset_us| {
            clock.sleep_until(offset_us);
            self.network.measure_memory()
        };
        (0..duration_us).step_by(SECOND as usize).map_while(sample_at).collect()
    }

    fn check_network(
        &self,
        workload: &impl Workload,
        clock: Clock,
        period: Option<&FaultReport>,
        overdue_messages: &[MessageId],
    ) -> Result<Findings> {
        if let (Some(fault), Some(cluster), Some(period)) =
            (self.options.fault, &self.network.cluster, period)
        {
            // The audit also covers what the nodes do on their return.
            if period.end_s.is_none() {
                fault.restore_nodes(cluster, &period.nodes)?;
            }
            cluster.wait_until_ready(Cluster::DEFAULT_READY_TIMEOUT)?;
        }
        let (mut findings, timeout) =
            (Findings::default(), Duration::from_secs(self.options.timeout));
        let violations = check_overdue_messages(&self.network, overdue_messages, timeout);
        if self.options.generator_index == 0 {
            self.environment.report_progress("auditing the logs and invariants");
            findings = audit_run(&self.network, workload, clock.start_time, timeout)?;
        }
        findings.violations.extend(violations);
        Ok(findings)
    }
}

fn get_time_until_start(start_time: Timestamp) -> Result<Duration> {
    let now = get_wall_time();
    start_time.checked_sub(now).map(Duration::from_micros).ok_or_else(|| {
        let (start_at, now) = (start_time / SECOND, now / SECOND);
        BenchError::InvalidInput(format!(
            "--start-at {start_at} leaves no time for the set-up: the time is {now}"
        ))
    })
}

fn join_thread<T>(handle: ScopedJoinHandle<'_, T>) -> T {
    handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
