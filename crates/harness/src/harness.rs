//! The in-memory network.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    Action, Body, Bytes, ClientMessage, Creator, Entry, EntryFlags, ExecutionResult, Hash,
    HashedEntry, Message, NetworkId, Outcome, Parameters, ProcessId, PublicKey, SECOND, SecretKey,
    ShardId, Signature, Spawn, Timestamp, hash_object,
};
use veract_vm::{HostError, LoadError, Process, Trace, Vm};

use crate::channels::Channels;
use crate::race::{Overtaking, Race, Racer};

const NETWORK_ID: NetworkId = NetworkId([0; 32]);
/// Limits of one call, which turn an endless exchange of messages or timers into an error.
const MAX_EXECUTION_COUNT: usize = 250_000;
const MAX_PRODUCED_BYTES: usize = 512 << 20;
/// One call fires this many timers for the current time beyond its duration, so a polling loop ends it.
const MAX_YIELD_COUNT: usize = 500;

type Result<T> = std::result::Result<T, HarnessError>;

/// A guest's trap is not an error, but the status of its result.
#[derive(Debug, thiserror::Error)]
pub enum HarnessError {
    #[error(transparent)]
    Load(#[from] LoadError),
    /// A scheduler would refuse this message.
    #[error(transparent)]
    Refused(#[from] veract_protocol::Error),
    #[error(transparent)]
    Host(#[from] HostError),
    #[error(
        "the processes are still sending after {execution_count} messages and {byte_count} bytes"
    )]
    Unbounded { execution_count: usize, byte_count: usize },
}

/// A delivered message or timer, and its result.
#[derive(Clone, Debug)]
pub struct Execution {
    pub message: Message,
    pub result: ExecutionResult,
}

/// Returns the same public key for the same `name`.
pub fn derive_public_key(name: &str) -> PublicKey {
    SecretKey::from_seed(hash_object(name.as_bytes()).0).public_key()
}

/// A set of processes. Messages between them wait until [`Harness::deliver_next`] or
/// [`Harness::deliver_all`], and time passes only in [`Harness::advance_time`].
pub struct Harness {
    vm: Vm,
    shard_count: u16,
    processes: BTreeMap<ProcessId, Process>,
    channels: Channels,
    racer: Option<Racer>,
    /// The wake time of every process that has a timer.
    timers: BTreeSet<(Timestamp, ProcessId)>,
    time: Timestamp,
    next_nonce: u64,
    /// The size of all outputs and outboxes so far.
    produced_bytes: usize,
}

impl Harness {
    /// The initial value of [`Harness::time`].
    pub const START_TIME: Timestamp = 1_800_000_000 * SECOND;

    pub fn new() -> Result<Self> {
        Ok(Self::from_vm(Vm::new(&Parameters::default())?))
    }

    /// Like [`Harness::new`], and records what [`Harness::take_trace`] returns. Guests run slower.
    pub fn with_tracing() -> Result<Self> {
        Ok(Self::from_vm(Vm::new(&Parameters::default())?.with_tracing()?))
    }

    fn from_vm(vm: Vm) -> Self {
        Self {
            vm,
            shard_count: Parameters::default().shard_count,
            processes: BTreeMap::new(),
            channels: Channels::default(),
            racer: None,
            timers: BTreeSet::new(),
            time: Self::START_TIME,
            next_nonce: 0,
            produced_bytes: 0,
        }
    }

    /// Returns to the initial state, but keeps the loaded modules.
    pub fn reset(self) -> Self {
        Self::from_vm(self.vm)
    }

    /// Returns the log lines, failures and fuel by function since the last call.
    pub fn take_trace(&self) -> Trace {
        self.vm.take_trace()
    }

    /// The timestamp that the next entry gets.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Delivers in a seeded random order that a network could produce, instead of in send order.
    pub fn shuffle_deliveries(&mut self, seed: u64) {
        self.channels.set_seed(seed);
    }

    /// Like [`Harness::shuffle_deliveries`], and also lets time pass between deliveries, so that
    /// timers fire while messages are in flight.
    pub fn race_timers(&mut self, race: Race) {
        self.shuffle_deliveries(race.seed);
        self.racer = Some(Racer::new(race));
    }

    /// Validates and compiles a module, as an upload does.
    pub fn load_module(&self, bytes: &[u8]) -> Result<Hash> {
        veract_vm::validate_module(bytes).map_err(LoadError::from)?;
        Ok(self.vm.load_module(bytes)?)
    }

    /// Spawns a process with the default limits. The result's `process` is its id.
    pub fn spawn_process(
        &mut self,
        creator: PublicKey,
        module: Hash,
        payload: impl Into<Bytes>,
    ) -> Result<ExecutionResult> {
        self.spawn_with_parameters(Spawn::new(module, creator), payload)
    }

    /// Spawns a process whose creator is the owner in `spawn`, for example one with a controller.
    pub fn spawn_with_parameters(
        &mut self,
        spawn: Spawn,
        payload: impl Into<Bytes>,
    ) -> Result<ExecutionResult> {
        let (creator, payload, nonce) = (spawn.owner, payload.into(), self.allocate_nonce());
        let shard = ShardId((self.processes.len() % usize::from(self.shard_count)) as u16);
        let target = spawn.derive_process_id(shard, Creator::Key { key: creator, nonce }, &payload);
        self.submit_body(creator, target, nonce, Body::from_spawn(spawn, payload))
    }

    /// Executes a client message from `sender`.
    pub fn send_message(
        &mut self,
        sender: PublicKey,
        target: ProcessId,
        payload: impl Into<Bytes>,
    ) -> Result<ExecutionResult> {
        self.send_action(sender, target, Action::Message, payload)
    }

    /// Executes a client message with any `action`, such as an upgrade.
    pub fn send_action(
        &mut self,
        sender: PublicKey,
        target: ProcessId,
        action: Action,
        payload: impl Into<Bytes>,
    ) -> Result<ExecutionResult> {
        let nonce = self.allocate_nonce();
        self.submit_body(sender, target, nonce, Body::new(action, payload))
    }

    /// Executes any client message, such as a spawn with chosen limits, shard and nonce.
    pub fn submit_body(
        &mut self,
        sender: PublicKey,
        target: ProcessId,
        nonce: u64,
        body: Body,
    ) -> Result<ExecutionResult> {
        // Guests cannot observe signatures, so the harness needs no secret keys.
        let signature = Signature([0; 64]);
        let message = Message::from(ClientMessage {
            sender,
            target,
            nonce,
            expires_at: self.time,
            body,
            signature,
        });
        message.validate(self.shard_count)?;
        if message.spawn().is_none() {
            self.get_process(target)?;
        }
        Ok(self.execute_message(message)?.result)
    }

    /// Runs the query handler of `process`.
    pub fn query_process(&self, process: ProcessId, payload: impl AsRef<[u8]>) -> Result<Outcome> {
        Ok(self.vm.query(self.get_process(process)?, payload.as_ref())?)
    }

    /// Returns the current state of `process`.
    pub fn get_process(&self, process: ProcessId) -> Result<&Process> {
        Ok(self.processes.get(&process).ok_or(veract_protocol::Error::UnknownProcess(process))?)
    }

    /// Delivers one waiting message, if there is any.
    pub fn deliver_next(&mut self) -> Result<Option<Execution>> {
        self.channels
            .take_delivery()
            .map(|delivery| self.execute_message(Message::Delivery(delivery)))
            .transpose()
    }

    /// Delivers messages and due timers until none is left.
    pub fn deliver_all(&mut self) -> Result<Vec<Execution>> {
        self.advance_time(0)
    }

    /// Lets `duration_us` pass. Messages take no time. A timer is due 1 µs after its wake time. If it
    /// leads to a new timer, that microsecond is added to the duration, so that a period keeps its count.
    pub fn advance_time(&mut self, duration_us: u64) -> Result<Vec<Execution>> {
        let start_time = self.time;
        self.run_for(duration_us, |harness| {
            let timer = harness.overtake_delivery(start_time);
            timer.or_else(|| harness.channels.take_delivery().map(Message::Delivery))
        })
    }

    /// Like [`Harness::advance_time`], but messages between processes stay in flight.
    pub fn fire_timers(&mut self, duration_us: u64) -> Result<Vec<Execution>> {
        self.run_for(duration_us, |_| None)
    }

    /// In a race, may move the clock to the earliest timer, and may return that timer.
    fn overtake_delivery(&mut self, start_time: Timestamp) -> Option<Message> {
        let racer = self.racer.as_mut().filter(|_| !self.channels.queue.is_empty())?;
        let &(wake_time, _) = self.timers.first()?;
        let overtaking = racer.choose_overtaking(start_time, wake_time)?;
        let timer = self.reach_next_timer(wake_time.saturating_add(1));
        timer.filter(|_| matches!(overtaking, Overtaking::TimerEntry))
    }

    /// Executes what `take_message` returns, and else the next timer that is due in `duration_us`.
    fn run_for(
        &mut self,
        duration_us: u64,
        mut take_message: impl FnMut(&mut Self) -> Option<Message>,
    ) -> Result<Vec<Execution>> {
        let (mut end_time, initial_bytes) =
            (self.time.saturating_add(duration_us), self.produced_bytes);
        // `late_us` is the last timer's lateness, until a new timer that counts from it extends `end_time`.
        let (mut executions, mut yield_count, mut late_us) = (Vec::new(), 0, 0);
        while let Some(message) = take_message(self).or_else(|| {
            let &(wake_time, _) = self.timers.first()?;
            if wake_time >= self.time {
                late_us = u64::from(wake_time > self.time || yield_count < MAX_YIELD_COUNT);
            }
            self.reach_next_timer(self.time.max(end_time.saturating_add(late_us)))
        }) {
            let id = message.target();
            let previous = self.processes.get(&id).map(Process::get_latest_timers);
            executions.push(self.execute_message(message)?);
            let (previous, current) =
                (previous.unwrap_or_default(), self.processes[&id].get_latest_timers());
            if current.0 > previous.0 || (current.1.is_some() && current.1 != previous.1) {
                end_time = self.time.max(end_time.saturating_add(std::mem::take(&mut late_us)));
                let first_timer = self.timers.first();
                yield_count += usize::from(first_timer.is_some_and(|timer| timer.0 == self.time));
            }
            let (execution_count, byte_count) =
                (executions.len(), self.produced_bytes - initial_bytes);
            if execution_count > MAX_EXECUTION_COUNT || byte_count > MAX_PRODUCED_BYTES {
                return Err(HarnessError::Unbounded { execution_count, byte_count });
            }
        }
        self.time = end_time.max(self.time);
        Ok(executions)
    }

    /// Lets `duration_us` pass and delivers nothing, as in an outage. A timer for the end of that duration becomes due.
    pub fn skip_time(&mut self, duration_us: u64) {
        let end_time = self.time.saturating_add(duration_us);
        let first_timer = self.timers.range((end_time, ProcessId([0; 24]))..).next();
        let has_timer = first_timer.is_some_and(|(wake_time, _)| *wake_time == end_time);
        self.time = end_time.saturating_add(has_timer.into());
    }

    /// Moves the clock past the earliest timer, unless that is not due at `end_time`.
    fn reach_next_timer(&mut self, end_time: Timestamp) -> Option<Message> {
        let &(wake_time, process) =
            self.timers.first().filter(|(wake_time, _)| *wake_time < end_time)?;
        self.time = self.time.max(wake_time + 1);
        self.processes[&process].timer().map(Message::Timer)
    }

    fn execute_message(&mut self, message: Message) -> Result<Execution> {
        let id = message.target();
        let process = self
            .processes
            .entry(id)
            .or_insert_with(|| Process::new(NETWORK_ID, self.shard_count, id));
        let is_module_missing = message.module().is_some_and(|module| !self.vm.has_module(module));
        let entry = HashedEntry::new(Entry {
            previous: process.log_hash(),
            slot: process.slot() + 1,
            timestamp: self.time,
            flags: EntryFlags::new(self.shard_count, is_module_missing, false)
                .with_message_marks(&message),
            message,
        });
        let previous_timer = process.timer();
        let applied = self.vm.apply(process, &entry)?;
        if let Some(timer) = previous_timer {
            self.timers.remove(&(timer.wake_time, id));
        }
        self.timers.extend(process.timer().map(|timer| (timer.wake_time, id)));
        self.produced_bytes += applied.result.estimate_output_bytes();
        for (_, delivery) in applied.deliveries {
            self.produced_bytes += size_of_val(&delivery) + delivery.body.payload.len();
            self.channels.queue.push_back(delivery);
        }
        Ok(Execution { message: entry.into_entry().message, result: applied.result })
    }

    fn allocate_nonce(&mut self) -> u64 {
        self.next_nonce += 1;
        self.next_nonce - 1
    }
}
