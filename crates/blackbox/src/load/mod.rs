//! The load generator. It records every message that it sends and every answer that it receives.

mod feeds;
mod gateway;
mod readers;
mod refusals;
mod resubmissions;
mod upgrades;
mod writers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
pub(crate) use readers::build_page_answer;
use tokio::task::JoinSet;
use veract_client::{Client, get_wall_time};
use veract_examples::{CHAIN, COUNTER, STRESS};
use veract_protocol::{ClientMessage, NodeId, NodeRole, Registry};

use self::feeds::Feed;
use self::upgrades::Upgrader;
use crate::Random;
use crate::history::{
    Answer, History, Observation, ProcessIndex, ProcessLog, Refusal, RefusedItem, Source,
    Submission, Traffic, UpgradeHistory,
};
use crate::workload::{CASCADE_LENGTH, HOT_PROCESS, MIN_PROCESS_COUNT, STRESS_PROCESSES, Workload};

/// Independent clients that send cascades and wait for their settlement.
const CASCADE_CLIENT_COUNT: usize = 2;
const ABANDONED_CASCADE_SHARE: f64 = 0.1;
/// Messages per second of [`Traffic::Stress`], and of [`Traffic::Timer`].
const AUXILIARY_RATE: f64 = 20.0;
const READER_COUNT: usize = 16;
const GATEWAY_CLIENT_COUNT: usize = 4;
const READ_INTERVAL: Duration = Duration::from_millis(100);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LoadOptions {
    /// Scheduled messages per second, the hops of cascades included
    #[arg(long, default_value_t = 10_000)]
    pub rate: u32,
    /// How many of those go to one process
    #[arg(long, default_value_t = 3_000)]
    pub hot_rate: u32,
    /// Earlier messages of any age that are also submitted again, per second
    #[arg(long, default_value_t = 0)]
    pub resubmission_rate: u32,
    /// Number of processes
    #[arg(long = "processes", default_value_t = 20_000)]
    pub process_count: usize,
    /// Determines the messages, the reads and a local cluster's faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// What the tasks of a load share.
struct Recorder {
    workload: Workload,
    registry: Arc<Registry>,
    history: Mutex<History>,
    /// Recently sent messages, which the gateway clients submit again.
    recent_messages: Mutex<Vec<(ProcessIndex, ClientMessage)>>,
    /// A sample of all sent messages, from which [`resubmissions`] removes those that it submits.
    sampled_messages: Mutex<Vec<(ProcessIndex, ClientMessage)>>,
    is_stopped: AtomicBool,
}

impl Recorder {
    fn is_running(&self) -> bool {
        !self.is_stopped.load(Ordering::Relaxed)
    }

    fn record_answer(&self, source: Source, process: ProcessIndex, answer: Answer) {
        self.history.lock().observations.push(Observation { source, process, answer });
    }

    fn record_refusal(
        &self,
        source: Source,
        process: ProcessIndex,
        item: RefusedItem,
        cause: &impl ToString,
    ) {
        let refusal = Refusal { source, process, item, cause: cause.to_string() };
        self.history.lock().refusals.push(refusal);
    }

    fn choose_node(&self, role: Option<NodeRole>, random: &mut Random) -> NodeId {
        let nodes = self.registry.nodes().iter();
        let nodes = Vec::from_iter(nodes.filter(|node| role.is_none_or(|role| node.role == role)));
        nodes[random.random_range(0..nodes.len())].id
    }
}

/// A running load.
pub struct Load {
    recorder: Arc<Recorder>,
    tasks: JoinSet<()>,
}

impl Load {
    /// Spawns the processes, and returns once the writers and readers are running.
    pub async fn start(client: &Client, options: LoadOptions) -> Result<Self> {
        Self::start_with_growth(client, options, 0).await
    }

    /// Like [`Self::start`], and also uses the next `added_shard_count` shards once the network has them.
    pub async fn start_with_growth(
        client: &Client,
        options: LoadOptions,
        added_shard_count: u16,
    ) -> Result<Self> {
        let LoadOptions { rate, hot_rate, resubmission_rate, process_count, seed } = options;
        ensure!(hot_rate <= rate, "--hot-rate {hot_rate} exceeds --rate {rate}");
        ensure!(
            process_count >= MIN_PROCESS_COUNT,
            "--processes {process_count} is below the minimum of {MIN_PROCESS_COUNT}"
        );
        for module in [&CHAIN, &COUNTER, &STRESS] {
            client.upload_module(module.bytes).await?;
        }
        let recorder =
            Arc::new(create_recorder(client.registry(), process_count, added_shard_count));
        writers::spawn_processes(&recorder, client, 0..process_count).await?;
        let upgrader = Upgrader::spawn_processes(client).await?;
        recorder.history.lock().load_interval.start = get_wall_time();

        let mut random = Random::seed_from_u64(seed);
        let mut fork_random = || Random::seed_from_u64(random.random());
        let mut tasks = JoinSet::new();
        for (traffic, rate) in list_writers(options) {
            tasks.spawn(writers::run_writer(recorder.clone(), traffic, rate, fork_random()));
        }
        let reader = client.with_timeout(READ_TIMEOUT);
        for _ in 0..READER_COUNT {
            tasks.spawn(readers::run_reader(recorder.clone(), reader.clone(), fork_random()));
        }
        tasks.spawn(readers::follow_hot_log(recorder.clone(), reader.clone()));
        for _ in 0..GATEWAY_CLIENT_COUNT {
            let (recorder, random) = (recorder.clone(), fork_random());
            tasks.spawn_blocking(move || gateway::run_gateway_client(&recorder, random));
        }
        if resubmission_rate > 0 {
            tasks.spawn(resubmissions::run_resubmitter(
                recorder.clone(),
                resubmission_rate,
                fork_random(),
            ));
        }
        for _ in 0..GATEWAY_CLIENT_COUNT {
            tasks.spawn(refusals::run_slot_reader(recorder.clone(), reader.clone(), fork_random()));
        }
        for feed in
            [Feed::Process(HOT_PROCESS), Feed::Process(STRESS_PROCESSES.start), Feed::Counters]
        {
            tasks.spawn(feeds::follow_feed(recorder.clone(), client.clone(), feed));
        }
        if added_shard_count > 0 {
            tasks.spawn(writers::follow_growth(recorder.clone(), client.clone()));
        }
        tasks.spawn(upgrader.run_upgrades(recorder.clone()));
        tasks.spawn(print_progress(recorder.clone()));
        Ok(Self { recorder, tasks })
    }

    /// Stops sending, waits for the messages in flight, and returns the history without final logs.
    pub async fn finish(mut self) -> History {
        self.recorder.is_stopped.store(true, Ordering::Relaxed);
        self.recorder.history.lock().load_interval.end = get_wall_time();
        std::mem::take(&mut self.tasks).join_all().await;
        let empty = create_history(&self.recorder.registry, Vec::new());
        std::mem::replace(&mut self.recorder.history.lock(), empty)
    }
}

impl Drop for Load {
    /// Dropping `tasks` cancels all but the blocking ones.
    fn drop(&mut self) {
        self.recorder.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// Returns the traffic and the client messages per second of each writer.
fn list_writers(options: LoadOptions) -> Vec<(Traffic, f64)> {
    let cascade_rate = f64::from(options.rate - options.hot_rate) / CASCADE_LENGTH as f64;
    let watched_rate = cascade_rate * (1.0 - ABANDONED_CASCADE_SHARE) / CASCADE_CLIENT_COUNT as f64;
    let mut writers = vec![(Traffic::Cascade, watched_rate); CASCADE_CLIENT_COUNT];
    writers.extend([
        (Traffic::Hot, f64::from(options.hot_rate)),
        (Traffic::AbandonedCascade, cascade_rate * ABANDONED_CASCADE_SHARE),
        (Traffic::Stress, AUXILIARY_RATE),
        (Traffic::Timer, AUXILIARY_RATE),
    ]);
    writers
}

fn create_recorder(
    registry: Arc<Registry>,
    process_count: usize,
    added_shard_count: u16,
) -> Recorder {
    let workload =
        Workload::new(process_count, registry.parameters().shard_count, added_shard_count);
    let logs = workload.processes.iter().map(|(guest, spawn)| ProcessLog {
        id: spawn.process,
        guest: *guest,
        entries: Vec::new(),
    });
    Recorder {
        history: Mutex::new(create_history(&registry, logs.collect())),
        recent_messages: Mutex::default(),
        sampled_messages: Mutex::default(),
        is_stopped: AtomicBool::new(false),
        workload,
        registry,
    }
}

fn create_history(registry: &Registry, processes: Vec<ProcessLog>) -> History {
    History {
        genesis: registry.genesis().clone(),
        processes,
        load_interval: 0..0,
        submissions: Vec::new(),
        observations: Vec::new(),
        refusals: Vec::new(),
        upgrades: UpgradeHistory::default(),
        certificates: Vec::new(),
        slices: Vec::new(),
        outages: Vec::new(),
        dishonest_nodes: Vec::new(),
        expected_convictions: Vec::new(),
        accused_nodes: Vec::new(),
        unexpected_errors: Vec::new(),
        refused_read_count: 0,
    }
}

async fn print_progress(recorder: Arc<Recorder>) {
    let mut printed_at = tokio::time::Instant::now();
    while recorder.is_running() {
        tokio::time::sleep(READ_INTERVAL).await;
        if printed_at.elapsed() < PROGRESS_INTERVAL {
            continue;
        }
        printed_at += PROGRESS_INTERVAL;
        let history = recorder.history.lock();
        let count_submissions = |predicate: fn(&&Submission) -> bool| {
            history.submissions.iter().filter(predicate).count()
        };
        eprintln!(
            "{:>4} s: {} sent, {} unassigned, {} unsettled, {} answers, {} refused reads",
            (get_wall_time() - history.load_interval.start) / veract_protocol::SECOND,
            history.submissions.len(),
            count_submissions(|sent| sent.assignment.is_none()),
            count_submissions(
                |sent| sent.traffic.waits_for_settlement() && sent.settlement.is_none()
            ),
            history.observations.len(),
            history.refused_read_count,
        );
    }
}
