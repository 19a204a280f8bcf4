//! Keeps on a storage node the checkpoints of the shards for which it is an object holder. It checks a
//! shard at its start, when it becomes a holder, and periodically.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use veract_client::Client;
use veract_config::NodeConfig;
use veract_health::ObjectRepair;
use veract_log_store::{ObjectRepository, Store};
use veract_protocol::{
    Bytes, Hash, Node, NodeId, NodeRole, NodeStatus, ProcessId, Registry, ShardId,
};

use crate::NodeError;
use crate::checkpoint_copier::{CheckpointCopier, CopyError, CopyOutcome, CopySources};
use crate::object_collector::get_collection_period;
use crate::refill_markers::write_refill_markers;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The awaited checks that run together. Each makes several round trips per process, and one to a busy
/// node can take a second. Other checks run one at a time.
const MAX_CONCURRENT_CHECKS: usize = 8;
/// Ten minutes by default.
const COLLECTION_PERIODS_PER_CHECK: u32 = 40;
/// Periodic checks take at most about one in this many seconds.
const CHECK_TIME_DIVISOR: u32 = 20;
/// A drain or a refill waits for this many attempts, and so not for a node that is down. Neither counts a
/// [failed](ShardCheck::has_failed) one, and a refill also waits for the [required sources](ShardCheck::required_sources).
const AWAITED_ATTEMPT_COUNT: u32 = 3;
/// The minimum interval between attempts at a required source, and after a failure.
const REQUIRED_SOURCE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) type RepairStatus = Arc<Mutex<ObjectRepair>>;

/// The next check of one shard.
struct ShardCheck {
    due_at: Instant,
    /// All nodes, until a check has found nothing to do.
    sources: CopySources,
    /// The attempts since then.
    attempt_count: u32,
    /// Those of the last attempt that listed the shard's checkpoints.
    unavailable_sources: BTreeSet<NodeId>,
    /// During a refill, the nodes that are down and may have the only copy of a latest or irreplaceable checkpoint.
    required_sources: BTreeSet<NodeId>,
    /// Whether the last attempt could not list the checkpoints of some process, or store an object.
    has_failed: bool,
    /// The shard's holders when all nodes last became sources.
    holders: Vec<NodeId>,
}

impl ShardCheck {
    fn new(due_at: Instant, sources: CopySources, holders: Vec<NodeId>) -> Self {
        let (attempt_count, unavailable_sources, required_sources, has_failed) = Default::default();
        Self {
            due_at,
            sources,
            attempt_count,
            unavailable_sources,
            required_sources,
            has_failed,
            holders,
        }
    }

    fn is_awaited(&self) -> bool {
        self.sources == CopySources::AllNodes && self.attempt_count < AWAITED_ATTEMPT_COUNT
    }
}

/// A store whose puts show in the node's status.
struct RepairedStore(Arc<Store>, RepairStatus);

impl ObjectRepository for RepairedStore {
    fn get_objects(&self, hashes: &[Hash]) -> veract_log_store::Result<Vec<Option<Bytes>>> {
        self.0.get_objects(hashes)
    }

    fn put_objects(&self, objects: &[Bytes]) -> veract_log_store::Result<()> {
        self.1.lock().is_copying = true;
        self.0.put_objects(objects)
    }
}

/// Starts a thread that repairs objects until the process exits. `client` follows the registry of
/// `node`. Requires a runtime context.
pub(crate) fn start_object_repair(
    store: Arc<Store>,
    client: Client,
    node: NodeId,
    config: NodeConfig,
    status: RepairStatus,
    are_lanes_ready: impl Fn() -> bool + Send + 'static,
) -> Result<(), NodeError> {
    let period = get_collection_period(&config.settings) * COLLECTION_PERIODS_PER_CHECK;
    let (client, runtime) = (client.with_timeout(REQUEST_TIMEOUT), Handle::current());
    let run = move || {
        let (_runtime_guard, store) = (runtime.enter(), RepairedStore(store, status.clone()));
        // Each remembers which sources of its shard have failed.
        let mut copiers = BTreeMap::new();
        let (mut checks, mut candidates) = (BTreeMap::new(), (0, Vec::new()));
        let mut lacks_markers = status.lock().is_refilling;
        let mut is_refilling = lacks_markers;
        // Until then, its registry may not show the shards of which it is a holder.
        while lacks_markers && !are_lanes_ready() {
            std::thread::sleep(READINESS_POLL_INTERVAL);
        }
        loop {
            let (registry, now) = (client.registry(), Instant::now());
            let current = (registry.parameters().shard_count, list_holder_candidates(&registry));
            if candidates != current {
                candidates = current;
                update_checks(&mut checks, &registry, node, now);
            }
            if !checks.values().any(ShardCheck::is_awaited) {
                let sources = BTreeSet::from_iter(
                    checks.values().flat_map(|check| &check.unavailable_sources),
                );
                let mut required = checks.values().flat_map(|check| &check.required_sources);
                let may_return = |id: &NodeId| registry.get_node(*id).is_ok_and(Node::can_connect);
                let has_failed = checks.values().any(|check| check.has_failed);
                is_refilling = is_refilling && (has_failed || required.any(may_return));
                *status.lock() = ObjectRepair {
                    is_refilling,
                    has_failed,
                    unavailable_sources: sources.into_iter().copied().collect(),
                    checked_version: Some(registry.version()),
                    ..ObjectRepair::default()
                };
            }
            if lacks_markers && checks.values().all(|check| check.sources == CopySources::Holders) {
                write_refill_markers(&config);
                lacks_markers = false;
            }
            let shard_count = checks.len() as u32;
            let mut due =
                Vec::from_iter(checks.iter_mut().filter(|(_, check)| check.due_at <= now));
            due.sort_by_key(|(_, check)| (!check.is_awaited(), check.due_at));
            let awaited_count = due.iter().filter(|(_, check)| check.is_awaited()).count();
            due.truncate(awaited_count.clamp(1, MAX_CONCURRENT_CHECKS));
            if due.is_empty() {
                std::thread::sleep(POLL_INTERVAL);
            }
            let runtime = &runtime;
            std::thread::scope(|scope| {
                let start_check = |(&shard, check)| {
                    let mut copier = (copiers.remove(&shard)).unwrap_or_else(|| {
                        CheckpointCopier::new(&client, &store).with_module_store(&store.0)
                    });
                    scope.spawn(move || {
                        let _runtime_guard = runtime.enter();
                        run_check(&mut copier, shard, check, period, shard_count, is_refilling);
                        (shard, copier)
                    })
                };
                let threads = Vec::from_iter(due.into_iter().map(start_check));
                copiers.extend(
                    threads.into_iter().map(|thread| thread.join().expect("a check has panicked")),
                );
            });
        }
    };
    let thread = std::thread::Builder::new().name("object-repair".to_owned()).spawn(run);
    thread.map(drop).map_err(NodeError::Runtime)
}

/// Returns what the holders of all shards depend on: the active storage nodes and their sites.
fn list_holder_candidates(registry: &Registry) -> Vec<(NodeId, Option<String>)> {
    let active = (registry.nodes().iter())
        .filter(|node| node.role == NodeRole::Storage && node.status <= NodeStatus::Suspended);
    active.map(|node| (node.id, node.site.clone())).collect()
}

/// Leaves in `checks` exactly the shards of which `node` is a holder.
fn update_checks(
    checks: &mut BTreeMap<ShardId, ShardCheck>,
    registry: &Registry,
    node: NodeId,
    now: Instant,
) {
    for shard in (0..registry.parameters().shard_count).map(ShardId) {
        let holders = registry.get_object_holders(ProcessId::new(shard, Hash::ZERO));
        if holders.contains(&node) {
            // A former holder may have the only copy, and a drain waits for the unavailable sources,
            // which may have returned since.
            let is_current = |check: &ShardCheck| {
                check.holders == holders && check.unavailable_sources.is_empty()
            };
            if !checks.get(&shard).is_some_and(is_current) {
                checks.insert(shard, ShardCheck::new(now, CopySources::AllNodes, holders));
            }
        } else {
            checks.remove(&shard);
        }
    }
}

/// Copies what `shard`, one of `shard_count`, lacks, and schedules its next check.
fn run_check(
    copier: &mut CheckpointCopier,
    shard: ShardId,
    check: &mut ShardCheck,
    period: Duration,
    shard_count: u32,
    is_refilling: bool,
) {
    let started_at = Instant::now();
    let outcome = copier.copy_shard(shard, check.sources, |_, _| Ok(true));
    let (now, duration) = (Instant::now(), started_at.elapsed());
    let period = period.max(duration * shard_count * CHECK_TIME_DIVISOR);
    let has_failed = outcome.as_ref().map_or(true, |outcome| outcome.has_failed_listing);
    match outcome {
        Ok(CopyOutcome { copied_bytes: 0, is_uncertain: false, .. }) => {
            *check = ShardCheck::new(now + period, CopySources::Holders, check.holders.clone());
            return;
        }
        Ok(CopyOutcome { copied_bytes: 0, .. }) => {}
        // A collection may have freed objects whose root had not arrived, so the check is repeated.
        Ok(CopyOutcome { copied_bytes, .. }) => {
            tracing::info!(%shard, copied_bytes, "copied missing checkpoint objects")
        }
        Err(error @ CopyError::Network(_)) => {
            tracing::debug!(%shard, %error, "cannot check checkpoint objects yet");
            check.due_at = now + POLL_INTERVAL;
            return;
        }
        Err(error) => tracing::warn!(%shard, %error, "cannot copy checkpoint objects"),
    }
    check.required_sources =
        if is_refilling { copier.list_required_sources(shard) } else { BTreeSet::new() };
    check.has_failed = has_failed && check.sources == CopySources::AllNodes;
    let delay = match check.required_sources.is_empty() && !check.has_failed {
        true => {
            POLL_INTERVAL.max(duration).saturating_mul(2_u32.saturating_pow(check.attempt_count))
        }
        false => REQUIRED_SOURCE_INTERVAL.max(duration),
    };
    check.due_at = now + if check.is_awaited() { POLL_INTERVAL } else { delay.min(period) };
    check.attempt_count += 1;
    check.unavailable_sources = copier.list_unavailable_sources();
}

#[cfg(test)]
mod tests {
    use veract_protocol::testing::build_genesis;
    use veract_protocol::{LaneId, Parameters};

    use super::*;

    #[test]
    fn membership_change_repeats_only_the_checks_that_lacked_a_source_or_have_other_holders() {
        let registry = Registry::new(build_genesis(Parameters::default(), 2, 3, 3)).unwrap();
        let (nodes, now) = (registry.get_replicas(LaneId::CONTROL), Instant::now());
        let due_at = now + Duration::from_secs(600);
        let mut checks = BTreeMap::from([0, 1, 2].map(ShardId).map(|shard| {
            let holders = registry.get_object_holders(ProcessId::new(shard, Hash::ZERO));
            (shard, ShardCheck::new(due_at, CopySources::Holders, holders))
        }));
        checks.get_mut(&ShardId(2)).unwrap().holders[0] = NodeId(100);
        checks.get_mut(&ShardId(0)).unwrap().unavailable_sources.insert(nodes[1]);
        update_checks(&mut checks, &registry, nodes[0], now);
        assert_eq!([0, 1, 2].map(|shard| checks[&ShardId(shard)].due_at), [now, due_at, now]);
    }
}
