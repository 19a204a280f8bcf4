//! A node's share of its machine.

use std::num::{NonZero, NonZeroU32};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use veract_config::{NodeConfig, Settings};
use veract_log_store::OpenFileLimits;
use veract_transport::Limits;

use crate::NodeError;

/// Load is uneven, so each colocated node may use this multiple of an equal share of the cores.
const CORE_OVERSUBSCRIPTION: usize = 4;
/// Open-file limits to try in order. macOS refuses values far below its reported hard limit.
const OPEN_FILE_LIMITS: [u64; 2] = [1 << 20, 10_240];
/// A quarter of it must suffice for the runtimes, the write-ahead log and the connections to other nodes.
const MIN_OPEN_FILE_LIMIT: usize = 512;
/// With fewer threads per pool, hop loops would wait for the cores of the main loop and the workers.
const MIN_HOP_LOOP_THREAD_COUNT: usize = 8;
/// Their runtimes and timers take about 50 descriptors.
const MIN_HOP_LOOP_OPEN_FILE_LIMIT: usize = 2 * MIN_OPEN_FILE_LIMIT;
/// Compute units, assumed to be one in this many colocated nodes, share half of the memory.
const ROLE_COUNT: usize = 3;
const FALLBACK_MEMORY_BYTES: u64 = 8 << 30;
const DEFAULT_MAX_HTTP_CONNECTIONS: usize = 1024;
/// By default, the local states of colocated nodes take one in this many parts of their file system.
const STATE_STORE_DIVISOR: u64 = 10;
const MAX_STATE_FILE_COUNT: usize = 2_048;
const MAX_STORE_FILE_COUNT: usize = 16_384;
const MAX_DEFAULT_STATE_STORE_BYTES: u64 = 32 << 30;

pub(crate) struct Resources {
    /// Threads in each CPU-bound pool: 10 for 14 nodes on 32 cores, 2 for 25 nodes on 8.
    pub thread_count: usize,
    pub has_hop_loops: bool,
    pub compute_memory_bytes: usize,
    pub transport_limits: Limits,
    pub max_http_connections: usize,
    /// The files that a compute unit's local store keeps open.
    pub max_state_file_count: usize,
    /// The files that a storage node's store keeps open.
    pub store_file_limits: OpenFileLimits,
}

impl Resources {
    /// Derives whatever `settings` leaves unset, and applies the limits that are process-wide.
    pub fn acquire(settings: &Settings) -> Result<Self, NodeError> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let node_count = settings.colocated_node_count.map_or(1, |count| count.get().into());
        let core_share = (core_count * CORE_OVERSUBSCRIPTION).div_ceil(node_count).min(core_count);
        let thread_count = settings.thread_count.map_or(core_share, |count| count.get().into());
        // Signature verification uses this pool. It is already built only if a test embeds the node.
        let _ = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global();
        // Each of the three kinds of anonymous connection gets a sixth of the descriptors, and the
        // role's store a quarter. The last quarter is for other nodes and for the files of running calls.
        let open_file_limit = raise_open_file_limit();
        if open_file_limit < MIN_OPEN_FILE_LIMIT {
            let minimum = MIN_OPEN_FILE_LIMIT;
            return Err(NodeError::OpenFileLimit { actual: open_file_limit, minimum });
        }
        let descriptor_share = open_file_limit / 6;
        let select_limit = |setting: Option<NonZeroU32>, default: usize| {
            setting.map_or(default.min(descriptor_share), |limit| limit.get() as usize)
        };
        let defaults = Limits::default();
        Ok(Self {
            thread_count,
            has_hop_loops: thread_count >= MIN_HOP_LOOP_THREAD_COUNT
                && open_file_limit >= MIN_HOP_LOOP_OPEN_FILE_LIMIT,
            compute_memory_bytes: match settings.compute_memory_mib {
                Some(mebibytes) => (mebibytes.get() as usize) << 20,
                None => query_memory_bytes() / 2 / node_count.div_ceil(ROLE_COUNT),
            },
            transport_limits: Limits {
                max_clients: select_limit(settings.max_client_connections, defaults.max_clients),
                max_handshakes: select_limit(None, defaults.max_handshakes),
                ..defaults
            },
            max_state_file_count: select_limit(None, MAX_STATE_FILE_COUNT),
            store_file_limits: OpenFileLimits::from_total(
                MAX_STORE_FILE_COUNT.min(open_file_limit / 4),
            ),
            max_http_connections: select_limit(
                settings.max_http_connections,
                DEFAULT_MAX_HTTP_CONNECTIONS,
            ),
        })
    }
}

/// A setting can only raise the reserve, which the store needs for elections and sealing.
pub(crate) fn get_disk_reserve_bytes(settings: &Settings) -> u64 {
    let configured =
        settings.disk_reserve_mib.map_or(0, |mebibytes| u64::from(mebibytes.get()) << 20);
    configured.max(veract_log_store::StoreOptions::default().reserve_bytes)
}

/// Returns the disk space for a compute unit's local states.
pub(crate) fn get_state_store_bytes(config: &NodeConfig) -> u64 {
    if let Some(mebibytes) = config.settings.compute_disk_mib {
        return u64::from(mebibytes) << 20;
    }
    let node_count = config.settings.colocated_node_count.map_or(1, |count| count.get().into());
    let total_bytes = rustix::fs::statvfs(&config.data_directory)
        .map_or(0, |statistics| statistics.f_blocks.saturating_mul(statistics.f_frsize));
    let unit_count = u64::div_ceil(node_count, ROLE_COUNT as u64);
    (total_bytes / STATE_STORE_DIVISOR / unit_count).min(MAX_DEFAULT_STATE_STORE_BYTES)
}

/// Returns the lowest of the machine's memory and the limits of this process's control groups, which a
/// container or systemd's `MemoryMax` sets.
fn query_memory_bytes() -> usize {
    let query = |mut system: sysinfo::System| {
        system.refresh_memory();
        let pid = sysinfo::Pid::from_u32(std::process::id());
        let details = sysinfo::ProcessRefreshKind::nothing();
        system.refresh_processes_specifics(
            sysinfo::ProcessesToUpdate::Some(&[pid]),
            false,
            details,
        );
        let own_limits = system.process(pid).and_then(sysinfo::Process::cgroup_limits);
        let limits = own_limits.into_iter().chain(system.cgroup_limits());
        limits.map(|limits| limits.total_memory).fold(system.total_memory(), u64::min)
    };
    sysinfo::System::new().map_or(FALLBACK_MEMORY_BYTES, query) as usize
}

/// Raises the soft limit towards the hard one, and returns the result.
fn raise_open_file_limit() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let current_limit = current.unwrap_or(u64::MAX);
    let is_accepted = |&limit: &u64| {
        limit > current_limit
            && setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum }).is_ok()
    };
    let limits = OPEN_FILE_LIMITS.map(|limit| limit.min(maximum.unwrap_or(u64::MAX)));
    let limit = limits.into_iter().find(is_accepted).unwrap_or(current_limit);
    limit.try_into().unwrap_or(usize::MAX)
}
