//! Hosts any [`Role`]: one machine per lane, event loops, worker pools, and the node's connections.

mod batch_writer;
mod certificate_queries;
mod client_filter;
mod dispatch;
mod effects;
mod event_loop;
mod event_loops;
mod inbox;
mod lane;
mod monitoring_requests;
mod pool;
mod round_statistics;
mod stalls;
mod timer;
mod utilization;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{SystemTime, UNIX_EPOCH};

use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, watch};
use veract_config::{LaneReport, NodeReport};
use veract_packets::Envelope;
use veract_protocol::{Identity, LaneId, MILLISECOND, NodeId, NodeRole, Registry, Timestamp};
use veract_state_machine::{Instant, Peer, Role};
use veract_transport::{Endpoint, EndpointOptions, EndpointStatistics, Limits};

pub(crate) use self::certificate_queries::CertificateQuerier;
use self::dispatch::Dispatcher;
use self::event_loops::{EventLoops, MAIN_LOOP_INDEX};
use self::inbox::{Event, Queue};
use self::lane::Lane;
use self::pool::Pools;
use self::stalls::StallMeter;

pub struct HostOptions {
    pub identity: Identity,
    /// It must contain `identity`'s node.
    pub registry: Arc<Registry>,
    /// Threads in each CPU-bound pool.
    pub thread_count: usize,
    /// Whether further event loops read the connections that carry a cascade's hops.
    pub has_hop_loops: bool,
    pub limits: Limits,
    /// Runs connections of clients.
    pub client_runtime: Handle,
}

/// Runs the machines of one node until it halts or the process exits.
pub struct Host<R: Role> {
    role: R,
    node_id: NodeId,
    /// Only a later one replaces it.
    registry: watch::Sender<Arc<Registry>>,
    lanes: RwLock<BTreeMap<LaneId, Arc<Lane<R>>>>,
    event_loops: EventLoops,
    pools: Pools,
    stall_meter: StallMeter,
    /// Set by `new`. The endpoint's handler refers back to the host.
    endpoint: OnceLock<Arc<Endpoint>>,
    start_time: std::time::Instant,
    halt_reason: SetOnce<String>,
    /// The registry of a later history, if that has halted this host.
    recovered_registry: OnceLock<Arc<Registry>>,
    /// Cleared from the operator's override for a restore until the node has caught up.
    accepts_offers: AtomicBool,
    rejected_packet_count: AtomicU64,
    refusing_nodes: Mutex<BTreeSet<NodeId>>,
    monitoring: OnceLock<monitoring_requests::MonitoringServer>,
    certificate_querier: OnceLock<Arc<CertificateQuerier>>,
}

/// Everything that the monitoring endpoints show.
pub(crate) struct Snapshot {
    pub report: NodeReport,
    /// Those of the request machines too, which are no lanes.
    pub machine_reports: Vec<LaneReport>,
    pub transport: EndpointStatistics,
    pub queued_tasks: [(&'static str, usize); pool::POOL_COUNT],
    pub rejected_packet_count: u64,
    pub stalled_percent: u8,
    pub wakeup_latency: u32,
}

impl<R: Role> Host<R> {
    /// Creates a host. The caller makes [`Self::endpoint`] listen, then calls [`Self::start_lanes`].
    pub fn new(role: R, options: HostOptions) -> std::io::Result<Arc<Self>> {
        let HostOptions { identity, registry, thread_count, has_hop_loops, limits, client_runtime } =
            options;
        let node = registry.get_node(identity.node_id).map_err(std::io::Error::other)?;
        let event_loops = EventLoops::new(node.role, thread_count, has_hop_loops)?;
        let host = Arc::new(Self {
            role,
            node_id: identity.node_id,
            registry: watch::Sender::new(registry),
            lanes: RwLock::default(),
            event_loops,
            pools: Pools::new(thread_count),
            stall_meter: StallMeter::start(),
            endpoint: OnceLock::new(),
            start_time: std::time::Instant::now(),
            halt_reason: SetOnce::new(),
            recovered_registry: OnceLock::new(),
            accepts_offers: AtomicBool::new(true),
            rejected_packet_count: AtomicU64::new(0),
            refusing_nodes: Mutex::default(),
            monitoring: OnceLock::new(),
            certificate_querier: OnceLock::new(),
        });
        let Identity { network_id, node_id: node, secret_key: ref key, .. } = identity;
        let options = EndpointOptions {
            network_id,
            node,
            key,
            limits,
            node_runtime: host.event_loops[MAIN_LOOP_INDEX].get_runtime(),
            worker_runtime: host.event_loops.get_worker_runtime(),
            client_runtime,
        };
        host.endpoint.get_or_init(|| Endpoint::new(options, Arc::new(Dispatcher(host.clone()))));
        (0..host.event_loops.count_loops()).for_each(|index| host.start_event_loop(index));
        Ok(host)
    }

    pub fn endpoint(&self) -> &Arc<Endpoint> {
        self.endpoint.get().expect("new sets the endpoint")
    }

    /// Starts the machines that the role needs under the current registry and that do not run yet.
    pub fn start_lanes(self: &Arc<Self>) {
        for lane in self.role.list_lanes(&self.get_registry()) {
            self.get_or_start_lane(lane);
        }
    }

    pub fn get_registry(&self) -> Arc<Registry> {
        self.registry.borrow().clone()
    }

    pub fn subscribe_registry(&self) -> watch::Receiver<Arc<Registry>> {
        self.registry.subscribe()
    }

    /// Returns the nodes that have refused this node's key since the last call.
    pub(crate) fn take_refusing_nodes(&self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.refusing_nodes.lock())
    }

    /// Stops all machines after their current round. The first `reason` is kept.
    pub fn halt(&self, reason: String) {
        let _ = self.halt_reason.set(reason);
    }

    /// Returns the reason once the host has halted.
    pub async fn wait_for_halt(&self) -> String {
        self.halt_reason.wait().await.clone()
    }

    /// Returns the registry under which the node must restart, if a recovery has halted the host.
    pub(crate) fn get_recovered_registry(&self) -> Option<&Arc<Registry>> {
        self.recovered_registry.get()
    }

    /// A recovery keeps the records that the registry has, so no anonymous peer may choose them.
    pub(crate) fn set_accepts_offers(&self, accepts_offers: bool) {
        self.accepts_offers.store(accepts_offers, Ordering::Relaxed);
    }

    /// Collects every machine's status. It blocks while a machine is inside a round.
    pub fn list_lane_reports(&self) -> Vec<LaneReport> {
        merge_reports(self.list_machines().iter().flat_map(|machine| machine.build_reports()))
    }

    /// It blocks like [`Self::list_lane_reports`].
    pub(crate) fn take_snapshot(&self) -> Snapshot {
        let registry = self.get_registry();
        let node = registry.get_node(self.node_id).expect("the registry contains this node");
        let machine_reports = self.list_lane_reports();
        let lanes = machine_reports.iter().filter(|report| !report.lane.is_request_machine());
        let lanes = Vec::from_iter(lanes.cloned());
        let report = NodeReport {
            name: node.name.clone(),
            role: node.role,
            node_id: node.id,
            network_id: registry.network_id(),
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_ms: self.read_clock() / MILLISECOND,
            pid: Some(std::process::id()),
            registry_version: registry.version(),
            ready: lanes.iter().all(|lane| lane.unready_reason.is_none()),
            fault: None,
            lanes,
            archive: None,
        };
        Snapshot {
            report,
            machine_reports,
            transport: self.endpoint().get_statistics(),
            queued_tasks: self.pools.count_queued_tasks(),
            rejected_packet_count: self.rejected_packet_count.load(Ordering::Relaxed),
            stalled_percent: self.stall_meter.get_stalled_percent(),
            wakeup_latency: self.stall_meter.get_wakeup_latency(),
        }
    }

    fn is_halted(&self) -> bool {
        self.halt_reason.initialized()
    }

    fn read_clock(&self) -> Instant {
        self.start_time.elapsed().as_micros() as Instant
    }

    /// Returns the machine that handles `envelope`, or `None` if the network has no such lane.
    fn find_receiver(self: &Arc<Self>, peer: Peer, envelope: &Envelope) -> Option<Arc<Lane<R>>> {
        let Envelope { target_lane, packet, .. } = envelope;
        let id = self.role.route_packet(&self.registry.borrow(), peer, *target_lane, packet)?;
        Some(self.get_or_start_lane(id))
    }

    fn select_queue(&self, peer: Peer) -> Queue {
        let has_role =
            |id, role| self.registry.borrow().get_node(id).is_ok_and(|node| node.role == role);
        match (peer, R::PRIORITY_ROLE) {
            (Peer::Client(_), _) => Queue::Clients,
            (Peer::Node(id), Some(role)) if has_role(id, role) => Queue::PriorityNodes,
            _ => Queue::Nodes,
        }
    }

    fn get_or_start_lane(self: &Arc<Self>, id: LaneId) -> Arc<Lane<R>> {
        if let Some(lane) = self.lanes.read().get(&id) {
            return lane.clone();
        }
        self.lanes.write().entry(id).or_insert_with(|| Lane::start(self.clone(), id)).clone()
    }

    fn list_machines(&self) -> Vec<Arc<Lane<R>>> {
        self.lanes.read().values().cloned().collect()
    }

    fn notify_lanes(&self, create_event: impl Fn() -> Event<R::Machine>) {
        for lane in self.list_machines() {
            lane.push_event(create_event());
            lane.request_round();
        }
    }

    fn publish_registry(self: &Arc<Self>, registry: Arc<Registry>) {
        let (version, current) = (registry.version(), self.get_registry());
        if registry.recovery_epoch() > current.recovery_epoch() {
            // Only storage keeps its state: that of the other roles may follow from lost blocks.
            let get_storage_key =
                |registry: &Registry| registry.get_key(self.node_id, NodeRole::Storage).ok();
            if get_storage_key(&current).is_none_or(|key| Some(key) != get_storage_key(&registry))
                || !registry.parameters().has_lanes_of(current.parameters())
            {
                let _ = self.recovered_registry.set(registry);
                return self.halt("the network has recovered from a loss of data".to_owned());
            }
        }
        let replace_if_older = |current: &mut Arc<Registry>| {
            registry.is_later_than(current).then(|| *current = registry).is_some()
        };
        if self.registry.send_if_modified(replace_if_older) {
            tracing::info!(version, "registry updated");
            self.endpoint().disconnect_removed_nodes();
            self.start_lanes();
            self.notify_lanes(|| Event::Flush);
        }
    }
}

/// Returns one report per lane. Its own machine and the one that commits it may each give a part.
fn merge_reports(parts: impl Iterator<Item = LaneReport>) -> Vec<LaneReport> {
    let mut reports = BTreeMap::<LaneId, LaneReport>::new();
    for mut part in parts {
        if let Some(other) = reports.remove(&part.lane) {
            part.unready_reason = part.unready_reason.or(other.unready_reason);
            part.condition.merge_parts(other.condition);
            part.gauges.extend(other.gauges);
            part.counters.extend(other.counters);
        }
        reports.insert(part.lane, part);
    }
    reports.into_values().collect()
}

fn read_wall_clock() -> Timestamp {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_micros() as Timestamp)
}

fn spawn_thread(name: String, body: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().name(name).spawn(body).expect("cannot create a thread");
}
