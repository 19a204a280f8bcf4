//! What one replay or call holds of its lane's gate and of its unit's memory.
//!
//! No call knows its need in advance. It runs under a growth limit, and again under the next one if it
//! exceeds that.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use veract_protocol::{MILLISECOND, Result, SECOND, ensure};
use veract_state_machine::TaskKind;

use crate::{
    memory_pool::{MAX_ACCOUNT_BYTES, RESERVE_BYTES, Reservation},
    replay_gate::{GateGuards, MAX_SMALL_REPLAY_BYTES, OwnerGate, ReplayGate},
    tasks::Io,
};

const MAX_GUEST_BYTES: usize = 1 << 30;
const MAX_EXPORT_BYTES: usize = 4 << 30;
/// Each growth limit, with the bytes that it reserves. A call can load, fill and grow by its limit,
/// and each of those bytes can occupy 2.125. The last level is for the export of an upgrade.
const LEVELS: [(usize, usize); 5] = [
    (MAX_SMALL_REPLAY_BYTES, 0),
    (MAX_GUEST_BYTES / 18, MAX_ACCOUNT_BYTES / 6),
    (MAX_GUEST_BYTES / 6, MAX_ACCOUNT_BYTES / 2),
    (MAX_GUEST_BYTES, MAX_ACCOUNT_BYTES),
    (usize::MAX, MAX_ACCOUNT_BYTES + MAX_EXPORT_BYTES),
];
/// Another lane's thread cannot wake this machine, so a permit polls for its memory.
const POLL_INTERVAL: u64 = 2 * MILLISECOND;
/// The time in which an unused state is evicted.
const EVICTION_TIME: u64 = 1_500 * MILLISECOND;
/// The longest wait for states that cannot be evicted yet, such as those whose checkpoint is being stored.
const MAX_EVICTION_WAIT: u64 = 30 * SECOND;

/// One replay's permit, once it has needed it.
#[derive(Default)]
pub struct ReplayPermit {
    owner_gate: Option<OwnerGate>,
    is_message: bool,
    is_small_only: bool,
    /// Whether [`Self::raise_limit`] has failed.
    pub is_refused: bool,
    /// The index in [`LEVELS`].
    level: usize,
    reservation: Option<Arc<Reservation>>,
    guards: Option<GateGuards>,
}

impl ReplayPermit {
    pub fn new(owner_gate: Option<OwnerGate>) -> Self {
        Self { owner_gate, ..Self::default() }
    }

    pub fn for_message(owner_gate: OwnerGate) -> Self {
        Self { is_message: true, ..Self::new(Some(owner_gate)) }
    }

    /// Returns a permit whose growth limit cannot be raised.
    pub fn for_small_replay() -> Self {
        Self { is_small_only: true, ..Self::default() }
    }

    pub fn is_acquired(&self) -> bool {
        self.guards.is_some()
    }

    pub fn has_memory(&self) -> bool {
        self.level > 0
    }

    /// Returns the memory in bytes that a guest may add.
    pub fn get_growth_limit(&self) -> usize {
        LEVELS[self.level].0
    }

    /// Returns the memory of a large read, for a state that outlives it. A lane's budget covers the
    /// states of its processes.
    pub fn share_read_memory(&self) -> Option<Arc<Reservation>> {
        self.reservation.clone().filter(|reservation| reservation.account.is_none())
    }

    /// Allows any fuel, and no more memory.
    pub async fn acquire(&mut self, gate: &ReplayGate, kind: TaskKind) {
        if !self.is_acquired() {
            self.guards =
                Some(gate.acquire_guards(kind, self.is_message, self.owner_gate.as_ref()).await);
        }
    }

    /// Raises the growth limit until it covers a guest with `memory_bytes`.
    pub async fn reserve_memory(
        &mut self,
        io: &Io,
        kind: TaskKind,
        memory_bytes: usize,
    ) -> Result<()> {
        while self.get_growth_limit() < memory_bytes.min(MAX_GUEST_BYTES) {
            self.raise_limit(io, kind).await?;
        }
        Ok(())
    }

    /// Waits for the memory of the next growth limit.
    pub async fn raise_limit(&mut self, io: &Io, kind: TaskKind) -> Result<()> {
        self.is_refused = self.is_small_only || self.level + 1 == LEVELS.len();
        ensure!(
            !self.is_refused,
            Overloaded,
            "the guest may add more than {} bytes of memory",
            self.get_growth_limit()
        );
        let gate = &io.replay_gate;
        self.acquire(gate, kind).await;
        self.level += 1;
        let (byte_count, mut waited_time) = (LEVELS[self.level].1, 0);
        let is_read = matches!(kind, TaskKind::Read | TaskKind::ExpensiveRead);
        // Readers are anonymous, so one would fill a shared account. The first level of a cheap read
        // takes milliseconds, and must not wait for slow reads.
        let (pool, account) = match is_read && (kind, self.level) != (TaskKind::Read, 1) {
            true => (&gate.read_memory, None),
            false => (&gate.execution_memory.0, Some(kind)),
        };
        // A read can change its pool, with its level or its `kind`.
        self.reservation.take_if(|reservation| reservation.account != account);
        loop {
            if !is_read && self.awaits_eviction(gate, byte_count, waited_time) {
                waited_time += POLL_INTERVAL;
                self.reservation.as_ref().inspect(|reservation| reservation.release_bytes());
            } else if self
                .reservation
                .get_or_insert_with(|| pool.create_reservation(account).into())
                .try_resize(byte_count)
            {
                return Ok(());
            }
            io.sleep(POLL_INTERVAL).await;
        }
    }

    /// Whether the states of earlier calls still occupy the memory that their permits have returned.
    fn awaits_eviction(&self, gate: &ReplayGate, byte_count: usize, waited_time: u64) -> bool {
        let mut excess_bytes = gate.excess_bytes.load(Relaxed);
        if self.is_message {
            excess_bytes = excess_bytes.saturating_sub(gate.pinned_bytes.load(Relaxed));
        }
        let is_urgent = excess_bytes > gate.tolerated_bytes.load(Relaxed);
        let timeout = match is_urgent {
            true if byte_count > RESERVE_BYTES => MAX_EVICTION_WAIT,
            false if byte_count >= MAX_ACCOUNT_BYTES => EVICTION_TIME,
            _ => 0,
        };
        excess_bytes > RESERVE_BYTES && waited_time < timeout
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::{LaneId, NodeId, Parameters, testing::TestNetwork};

    use super::*;
    use crate::{Context, modules::ModuleCache, replay_gate::UnitMemory, tasks::Tasks};

    fn create_machine() -> (Io, Tasks, Context) {
        let network = TestNetwork::new(Parameters::default());
        let modules = Arc::new(ModuleCache::new(
            veract_vm::Vm::new(network.registry.parameters()).unwrap().into(),
        ));
        let (identity, gate) =
            (network.get_identity(NodeId(0)), ReplayGate::new(&UnitMemory::default()));
        let io = Io::new(identity, LaneId(0), modules, None, gate, &network.registry, 0);
        (io.clone(), Tasks::new(io), Context::new(0, 0, network.registry.into()))
    }

    /// Returns when a call gets `memory_bytes`, if its lane is 1 GiB above its budget until `evicted_at`.
    fn measure_wait(kind: TaskKind, memory_bytes: usize, evicted_at: u64) -> u64 {
        let (io, mut tasks, mut context) = create_machine();
        io.start_task(async move |io| {
            ReplayPermit::default().reserve_memory(&io, kind, memory_bytes).await.unwrap();
            io.emit_event(());
        });
        let is_granted = |now: &u64| {
            context.now = *now;
            io.replay_gate.excess_bytes.store(usize::from(*now < evicted_at) << 30, Relaxed);
            !tasks.poll_tasks(&mut context).is_empty()
        };
        (0..60 * SECOND).step_by(POLL_INTERVAL as usize).find(is_granted).unwrap()
    }

    #[test]
    fn large_call_waits_for_the_eviction_of_earlier_states() {
        let kind = TaskKind::Execution(0);
        assert_eq!(measure_wait(kind, 100 << 20, 5 * SECOND), 5 * SECOND);
        assert_eq!(measure_wait(kind, 100 << 20, u64::MAX), 30 * SECOND);
        assert_eq!(measure_wait(kind, 50 << 20, u64::MAX), 0);
        assert_eq!(measure_wait(TaskKind::ExpensiveRead, 100 << 20, u64::MAX), 0);
    }

    /// A feed's page runs its slots as a cheap read, and its replays as an expensive one.
    #[test]
    fn read_that_becomes_expensive_leaves_the_pool_of_messages() {
        let (io, mut tasks, mut context) = create_machine();
        io.start_task(async move |io| {
            let (mut read, mut message) = (ReplayPermit::default(), ReplayPermit::default());
            read.raise_limit(&io, TaskKind::Read).await.unwrap();
            read.reserve_memory(&io, TaskKind::ExpensiveRead, MAX_GUEST_BYTES).await.unwrap();
            message.reserve_memory(&io, TaskKind::Execution(0), MAX_GUEST_BYTES).await.unwrap();
            io.emit_event(());
        });
        assert_eq!(tasks.poll_tasks(&mut context).len(), 1);
    }
}
