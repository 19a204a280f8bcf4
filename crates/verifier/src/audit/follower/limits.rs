//! What one process may take of a round of blocks. The rest of its slots continue as a backlog.

use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use foldhash::HashMap;
use veract_protocol::{HashedEntry, ProcessId, PublicKey, SECOND, Timestamp};

/// The fuel that one process may spend in a round: about 20 ms.
const PROCESS_FUEL: u64 = 100_000_000;
/// The same once its partition has spent `CONTENDED_FUEL`. A backlog's turn costs about as much.
const CONTENDED_PROCESS_FUEL: u64 = 10_000_000;
const CONTENDED_FUEL: u64 = 3_000_000_000;
/// An owner whose recent slots have spent this in a partition, like all owners at `CONTENDED_FUEL`, gets
/// only the exempt fuel for further ones.
const OWNER_FUEL: u64 = CONTENDED_FUEL / 2;
/// Older slots belong to a catch-up, in which an honest owner exceeds any such limit.
const MAX_RECENT_AGE: u64 = 10 * SECOND;
/// This much of each slot does not count, since reading its entry takes as long.
const EXEMPT_FUEL_PER_SLOT: u64 = 50_000;
/// The bytes by which the slots of a round may load or grow states, and its further bytes for each entry.
pub(super) const ROUND_GROWTH_BYTES: usize = 256 << 20;
pub(super) const GROWTH_BYTES_PER_ENTRY: usize = 64 << 10;
/// A replay may add this much even above the memory budget, so that it progresses.
pub(super) const MIN_CREDIT_BYTES: usize = 256 << 10;
/// Smaller changes are accumulated, so that the threads rarely write the shared counter.
const MIN_CHARGE_BYTES: usize = 16 << 10;

/// Returns the bytes that a slot may add while other threads execute slots too.
pub(super) fn compute_max_slot_growth(memory_budget: usize) -> usize {
    (memory_budget / 16).clamp(4 << 20, 64 << 20)
}

/// The fuel that the processes of one partition have spent in the current round.
#[derive(Default)]
pub(super) struct RoundFuel {
    /// That of the first recent slot.
    min_timestamp: Timestamp,
    total_fuel: u64,
    process_fuel: HashMap<ProcessId, u64>,
    recent_fuel: u64,
    recent_owner_fuel: HashMap<Option<PublicKey>, u64>,
}

impl RoundFuel {
    pub fn new(now: Timestamp) -> Self {
        Self { min_timestamp: now.saturating_sub(MAX_RECENT_AGE), ..Self::default() }
    }

    pub fn charge_slot(&mut self, entry: &HashedEntry, owner: Option<PublicKey>, fuel: u64) {
        if let excess @ 1.. = fuel.saturating_sub(EXEMPT_FUEL_PER_SLOT) {
            self.total_fuel += excess;
            *self.process_fuel.entry(entry.process()).or_default() += excess;
            if entry.timestamp >= self.min_timestamp {
                self.recent_fuel += excess;
                *self.recent_owner_fuel.entry(owner).or_default() += excess;
            }
        }
    }

    /// Returns the fuel that a further slot of `owner` may spend.
    pub fn get_max_slot_fuel(&self, owner: Option<PublicKey>) -> u64 {
        let is_exhausted = self.recent_fuel >= CONTENDED_FUEL
            || self.recent_fuel >= OWNER_FUEL
                && self.recent_owner_fuel.get(&owner).is_some_and(|fuel| *fuel >= OWNER_FUEL);
        if is_exhausted { EXEMPT_FUEL_PER_SLOT } else { u64::MAX }
    }

    pub fn is_exhausted(&self, process: ProcessId) -> bool {
        let limit =
            if self.total_fuel < CONTENDED_FUEL { PROCESS_FUEL } else { CONTENDED_PROCESS_FUEL };
        self.total_fuel >= limit
            && self.process_fuel.get(&process).is_some_and(|fuel| *fuel >= limit)
    }
}

/// The bytes of states and unmatched messages that several threads may add together.
pub(super) struct MemoryCredit(AtomicIsize);

impl MemoryCredit {
    pub fn new(byte_count: usize) -> Self {
        Self(AtomicIsize::new(byte_count.try_into().unwrap_or(isize::MAX / 2)))
    }

    /// Charges the change from `charged_bytes` to `byte_count`, and records it there, unless it is small.
    pub fn charge_change(&self, charged_bytes: &mut usize, byte_count: usize) {
        if byte_count.abs_diff(*charged_bytes) >= MIN_CHARGE_BYTES {
            self.0.fetch_sub(byte_count as isize - *charged_bytes as isize, Relaxed);
            *charged_bytes = byte_count;
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.0.load(Relaxed) <= 0
    }
}
