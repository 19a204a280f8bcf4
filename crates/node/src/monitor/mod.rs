//! A node's view of itself and of the network, for operators.

mod auditors;
mod conduct;
mod disks;
mod history;
mod latency;
mod processes;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use veract_client::{Client, get_wall_time};
use veract_compute::{Busiest, StallTracker, WorkloadTracker};
use veract_config::ArchiveReport;
use veract_health::{
    Assessment, Assessor, Observation, Problem, ProblemKind, Severity, describe_drain,
    describe_pending_succession, fetch_answer, list_local_problems,
};
use veract_log_store::{DirectoryDisk, Store};
use veract_packets::{Request, Response};
use veract_protocol::{Error, LaneId, NodeId, NodeRole, Result};
use veract_state_machine::Role;
use veract_storage::Archive;
use veract_transport::Endpoint;

use self::auditors::AuditorTracker;
use self::conduct::ConductTracker;
use self::disks::observe_disks;
use self::history::History;
use self::latency::LatencyTracker;
use crate::host::{Host, Snapshot};
use crate::object_repair::RepairStatus;
use crate::registry_cache::WriteError;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A failed dial is reported for this long. A node with traffic for the peer fails again sooner.
const MAX_DIAL_FAILURE_AGE: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const WORKLOAD_PERIOD: Duration = Duration::from_secs(5);
const BUSIEST_COUNT: usize = 10;
/// A node knows these better than an earlier status scan did.
const LOCAL_KINDS: [ProblemKind; 7] = [
    ProblemKind::ArchiveRepairing,
    ProblemKind::CopyingCheckpoints,
    ProblemKind::NodeUnready,
    ProblemKind::NodeSlow,
    ProblemKind::DiskFull,
    ProblemKind::DiskFailed,
    ProblemKind::DiskStalled,
];

/// What a monitor reads from a role, besides its machines' statuses.
#[derive(Clone, Default)]
pub(crate) struct RoleSources {
    pub store: Option<Arc<Store>>,
    /// That of `store`.
    pub disk: Option<Arc<DirectoryDisk>>,
    /// Only a compute unit fills it.
    pub workload: Arc<WorkloadTracker>,
    /// Likewise.
    pub process_stalls: Arc<StallTracker>,
    /// That of the file beside a storage node's key.
    pub registry_file_error: WriteError,
    pub object_repair: RepairStatus,
    pub archive: Option<Arc<Archive>>,
}

/// The node at one moment.
pub(crate) struct LocalState {
    /// Its report also reflects `problems`.
    pub snapshot: Snapshot,
    pub observation: Observation,
    pub problems: Vec<Problem>,
    /// A drain or a pending succession. It makes the node unready, and is no problem of the network.
    membership_change: Option<Problem>,
    /// [`Store::get_damage_count`], on a storage node.
    pub damage_count: Option<u64>,
    start_time: Instant,
}

impl LocalState {
    /// Returns why this node cannot work, or else why no message can settle.
    pub fn find_obstacle<'a>(&'a self, assessment: &'a Assessment) -> Option<&'a Problem> {
        // A worker dials the storage nodes, so it works although they cannot dial it. Right after its
        // start, the problem may instead be that of its last process.
        let needs_no_dial =
            self.snapshot.report.role != NodeRole::Storage && self.observation.was_running_for(0);
        let is_own = |problem: &&Problem| {
            problem.severity == Severity::Degraded
                && problem.nodes == [self.snapshot.report.name.as_str()]
                && !LOCAL_KINDS.contains(&problem.kind)
                && !(problem.kind == ProblemKind::NodeDown && needs_no_dial)
                // Its gateway still works, and taking it out of service would not speed up any commit.
                && problem.kind != ProblemKind::SlowCommits
                // An untrusted scheduler must not be able to take gateways out of service.
                && problem.kind != ProblemKind::OmittedPremises
        };
        // A partial outage leaves nodes ready, or a load balancer would make it a total one.
        let is_total = assessment.blocked_shard_count == assessment.shard_count;
        let outage = assessment.find_outage().filter(|_| is_total);
        let local = self.problems.first().filter(|problem| problem.severity > Severity::Notice);
        // An outage is the likely cause of an unready lane.
        let (unready, fault) = match local {
            Some(problem) if problem.kind == ProblemKind::NodeUnready => (local, None),
            _ => (None, local),
        };
        fault
            .or(self.membership_change.as_ref())
            .or(outage)
            .or(unready)
            .or_else(|| assessment.problems.iter().find(is_own))
    }
}

pub(crate) struct Monitor {
    pub assessor: Assessor,
    /// The busiest processes and owners of the last [`WORKLOAD_PERIOD`].
    pub busiest: Mutex<Busiest>,
    node_id: NodeId,
    instance_id: u64,
    /// It has its own connections, so that the gateway's load does not delay a status scan.
    client: Client,
    endpoint: Arc<Endpoint>,
    take_snapshot: Box<dyn Fn() -> Snapshot + Send + Sync>,
    /// The lock admits one snapshot at a time, so a flood of requests occupies one thread.
    latest_state: Arc<tokio::sync::Mutex<Option<Arc<LocalState>>>>,
    storage: Option<(Arc<Store>, Arc<DirectoryDisk>)>,
    history: Mutex<History>,
    latencies: Mutex<LatencyTracker>,
    conduct: Mutex<ConductTracker>,
    auditors: Mutex<AuditorTracker>,
    process_stalls: Arc<StallTracker>,
    is_duplicate: AtomicBool,
    registry_file_error: WriteError,
    object_repair: RepairStatus,
    archive: Option<Arc<Archive>>,
}

fn build_archive_report(archive: &Archive) -> ArchiveReport {
    let status = archive.get_status();
    ArchiveReport {
        is_ready: status.is_ready,
        is_refilling: status.is_refilling,
        file_count: status.file_count,
        pending_file_count: status.pending_file_count,
        missing_fragment_count: status.missing_fragment_count,
        fragment_bytes: status.fragment_bytes,
        spare_fragment_count: status.spare_fragment_count,
        may_be_readable: status.may_be_readable,
        has_deleted_segments: status.has_deleted_segments,
    }
}

impl Monitor {
    /// Starts sampling `host`, and answering its monitoring requests. `client` follows its registry.
    pub fn start<R: Role>(
        host: &Arc<Host<R>>,
        client: Client,
        node_id: NodeId,
        RoleSources {
            store,
            disk,
            workload,
            process_stalls,
            registry_file_error,
            object_repair,
            archive,
        }: RoleSources,
    ) -> Arc<Self> {
        let sampled_host = host.clone();
        let monitor = Arc::new(Self {
            assessor: Assessor::start(client.clone(), node_id),
            busiest: Mutex::default(),
            node_id,
            instance_id: rand::random(),
            client: client.with_timeout(REQUEST_TIMEOUT),
            endpoint: host.endpoint().clone(),
            take_snapshot: Box::new(move || sampled_host.take_snapshot()),
            latest_state: Arc::default(),
            storage: store.zip(disk),
            history: Mutex::default(),
            latencies: Mutex::default(),
            conduct: Mutex::default(),
            auditors: Mutex::default(),
            process_stalls,
            is_duplicate: AtomicBool::new(false),
            registry_file_error,
            object_repair,
            archive,
        });
        let server = monitor.clone();
        host.serve_monitoring(Box::new(move |request| {
            server.clone().answer_request(request).boxed()
        }));
        tokio::spawn(monitor.clone().run_sampling());
        tokio::spawn(monitor.clone().run_workload_periods(workload));
        monitor
    }

    /// Returns a state that is not older than this call. Concurrent callers share one.
    pub async fn get_state(self: &Arc<Self>) -> Arc<LocalState> {
        let call_time = Instant::now();
        let mut latest = self.latest_state.clone().lock_owned().await;
        if let Some(state) = latest.as_ref().filter(|state| state.start_time >= call_time) {
            return state.clone();
        }
        let monitor = self.clone();
        let task = move || latest.insert(Arc::new(monitor.build_state())).clone();
        tokio::task::spawn_blocking(task).await.expect("a panic aborts the process")
    }

    fn build_state(&self) -> LocalState {
        let start_time = Instant::now();
        let mut snapshot = (self.take_snapshot)();
        let registry = self.client.registry();
        let archive = self.archive.as_ref().filter(|archive| archive.options.is_enabled(&registry));
        snapshot.report.archive = archive.map(|archive| build_archive_report(archive));
        let list_failure = |(peer, link): (NodeId, veract_transport::LinkHistory)| {
            let age = Some(link.dial_failure_time?.elapsed())
                .filter(|age| *age < MAX_DIAL_FAILURE_AGE)?;
            Some((peer, age.as_millis() as u64))
        };
        let history = self.history.lock();
        let observation = Observation {
            disks: self
                .storage
                .as_ref()
                .map(|(store, disk)| observe_disks(store, disk))
                .unwrap_or_default(),
            is_duplicate: self.is_duplicate.load(Ordering::Relaxed),
            duplicated_peers: history.list_duplicated_peers(),
            unreachable_peers: self
                .endpoint
                .list_link_histories()
                .into_iter()
                .filter_map(list_failure)
                .collect(),
            stalled_lanes: history.list_stalled_lanes(&snapshot),
            stalled_processes: processes::list_stalled_processes(&self.process_stalls),
            earlier_heights: history.list_earlier_heights(),
            moved_lanes: history.list_moved_lanes(&snapshot),
            latencies: self.latencies.lock().list_latencies(),
            stalled_percent: snapshot.stalled_percent,
            auditors: self.auditors.lock().list_reports(),
            accusations: self.conduct.lock().list_accusations(),
            registry_file_error: self.registry_file_error.lock().clone(),
            object_repair: self.storage.as_ref().map(|_| self.object_repair.lock().clone()),
            ..Observation::from_report(snapshot.report.clone(), self.instance_id, 0)
        };
        let node = registry.get_node(self.node_id).expect("the registry contains this node");
        let problems = list_local_problems(node, &observation);
        let fault = problems.first().filter(|problem| {
            problem.severity > Severity::Notice
                && ![ProblemKind::NodeUnready, ProblemKind::NodeSlow].contains(&problem.kind)
        });
        snapshot.report.fault = fault.map(Problem::to_string);
        snapshot.report.ready &= fault.is_none();
        let report = snapshot.report.clone();
        let membership_change =
            describe_drain(node).or_else(|| describe_pending_succession(&registry, node, &report));
        LocalState {
            snapshot,
            observation: Observation { report, ..observation },
            problems,
            membership_change,
            damage_count: self.storage.as_ref().map(|(store, _)| store.get_damage_count()),
            start_time,
        }
    }

    async fn answer_request(self: Arc<Self>, request: Request) -> Result<Response> {
        let json = match request {
            Request::ReportAudit(report) => {
                return self.auditors.lock().record_report(report).map(|()| Response::Done);
            }
            Request::GetControlCertificate => {
                let mut certificates = self.client.registry().list_latest_certificates();
                certificates.retain(|certificate| certificate.vote.lane == LaneId::CONTROL);
                return Ok(Response::Certificate(certificates.pop()));
            }
            Request::GetAssessment if self.assessor.is_status_scanner() => {
                serde_json::to_vec(&self.assessor.get_timed_assessment().await)
            }
            Request::GetAssessment => {
                return Err(Error::Unavailable("this node does not scan the network".to_owned()));
            }
            _ => {
                let observation = self.get_state().await.observation.clone();
                serde_json::to_vec(&Observation { time: get_wall_time(), ..observation })
            }
        };
        Ok(Response::Json(json.expect("the value has string keys").into()))
    }

    async fn run_sampling(self: Arc<Self>) {
        let mut logged_state: Option<Arc<LocalState>> = None;
        loop {
            let state = self.get_state().await;
            self.log_changes(logged_state.as_deref(), &state);
            self.history
                .lock()
                .record_sample(&state.snapshot, &self.endpoint.list_link_histories());
            self.latencies.lock().record_sample(&state.snapshot.report);
            self.conduct.lock().record_sample(&state.snapshot.report.lanes);
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.check_identity(&state).await;
            logged_state = Some(state);
        }
    }

    /// Peers only refuse a removed or duplicated key. The node finds out why as an anonymous client.
    async fn check_identity(&self, state: &LocalState) {
        if state.snapshot.transport.node_connection_count == 0 {
            let _ = self.client.refresh_registry().await;
        }
        let is_disconnecting = self.history.lock().is_disconnecting();
        if is_disconnecting || state.observation.is_duplicate {
            let answer = fetch_answer(&self.client, self.node_id).await;
            let is_duplicate =
                answer.is_ok_and(|answer| answer.observation.instance_id != self.instance_id);
            self.is_duplicate.store(is_duplicate, Ordering::Relaxed);
        }
    }

    /// Logs each problem when it starts and when it ends. Every start has unready lanes.
    fn log_changes(&self, previous: Option<&LocalState>, state: &LocalState) {
        let previous_problems = previous.map_or(&[][..], |state| &state.problems);
        let is_change = |problem: &&Problem, others: &[Problem]| {
            problem.kind != ProblemKind::NodeUnready
                && others.iter().all(|other| other.kind != problem.kind)
        };
        for problem in state.problems.iter().filter(|problem| is_change(problem, previous_problems))
        {
            tracing::warn!(kind = %problem.kind, remedy = problem.remedy, "{}", problem.cause);
        }
        for problem in
            previous_problems.iter().filter(|problem| is_change(problem, &state.problems))
        {
            tracing::info!(kind = %problem.kind, "the problem has ended");
        }
        let known_peers = previous.map_or(&[][..], |state| &state.observation.duplicated_peers);
        let registry = self.client.registry();
        let peers =
            state.observation.duplicated_peers.iter().filter(|peer| !known_peers.contains(peer));
        for peer in peers.filter_map(|peer| registry.get_node(*peer).ok()) {
            tracing::warn!(peer = peer.name, key = %peer.public_key, "several processes use one node's key");
        }
    }

    async fn run_workload_periods(self: Arc<Self>, workload: Arc<WorkloadTracker>) {
        let mut interval = tokio::time::interval(WORKLOAD_PERIOD);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            *self.busiest.lock() = workload.take_busiest(BUSIEST_COUNT);
        }
    }
}
