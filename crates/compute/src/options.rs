//! The settings of a compute unit.

#[derive(Clone, Debug)]
pub struct ComputeOptions {
    /// Bytes for process states, queues and caches, shared equally by the unit's lanes.
    pub memory_budget_bytes: usize,
    /// Processes with long logs, and processes with short ones, that one lane replays concurrently.
    pub max_concurrent_loads: usize,
    /// Whether to execute blocks before they are certified (journal/decisions/speculation.md).
    pub is_speculative: bool,
    /// The cache of states that outlives a restart.
    pub state_store: Option<std::sync::Arc<dyn crate::local_states::StateStore>>,
    /// Receives the count of executed slots by process and owner.
    pub workload: std::sync::Arc<crate::WorkloadTracker>,
    /// Receives the processes that make no progress.
    pub stalls: std::sync::Arc<crate::StallTracker>,
}

impl Default for ComputeOptions {
    fn default() -> Self {
        Self {
            memory_budget_bytes: 4 << 30,
            max_concurrent_loads: 32,
            is_speculative: true,
            state_store: None,
            workload: Default::default(),
            stalls: Default::default(),
        }
    }
}

/// The division of one lane's share of the memory budget, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LaneBudget {
    pub states: usize,
    pub queued_entries: usize,
    pub unconfirmed_deliveries: usize,
    pub recent_slots: usize,
    pub replayed_results: usize,
    pub snapshots: usize,
}

impl LaneBudget {
    pub fn new(total_bytes: usize) -> Self {
        Self {
            states: total_bytes / 64 * 47,
            queued_entries: total_bytes / 16,
            unconfirmed_deliveries: total_bytes / 8,
            recent_slots: total_bytes / 32,
            replayed_results: total_bytes / 64,
            snapshots: total_bytes / 32,
        }
    }
}
