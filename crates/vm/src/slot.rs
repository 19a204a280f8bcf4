//! The rules of one slot: which transactions run, and what each does to the state.

mod control;
pub mod copies;
mod order;
mod timers;

use veract_protocol::limits::MAX_PAYLOAD_BYTES;
use veract_protocol::{
    Action, Body, CascadeId, Controller, Delivery, Domain, EntryFlags, ExecutionResult, FiredTimer,
    HashedEntry, Message, MessageId, Outcome, Parameters, Payload, ProcessEvent, ProcessId,
    PublicKey, Spawn, Status, Timestamp, encode, hash_value,
};

use crate::checkpoint_rule::is_early_checkpoint;
use crate::engine::Instance;
use crate::host::{Call, CallKind, Failure, Sender, SlotContext, StateTransfer, Transaction};
use crate::limits::PAGE_BYTES;
use crate::memory::CHUNK_BYTES;
use crate::process::{Channels, GuestState, HostRecord};
use crate::{HostError, Process, Vm};

/// The host's cost of a written chunk, in fuel: a page fault, and a commit or rollback.
const WRITE_COST_PER_CHUNK: u64 = 1_000;
/// Fuel does not price page faults, and a running call cannot count them. So a guest with more pages
/// than this (32 MiB) gets only a part of a node-local budget.
const LARGE_MEMORY_PAGE_COUNT: u32 = 512;
const LARGE_MEMORY_BUDGET_DIVISOR: u64 = 16;
/// A loop that stores once in each 4 KiB page of the host occupies this much memory per unit of fuel.
const TOUCHED_BYTES_PER_FUEL: usize = 512;

/// The effects of one slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    pub result: ExecutionResult,
    /// The outbox, in the order of `result.outbox`.
    pub deliveries: Vec<(MessageId, Delivery)>,
    /// The fuel of the outcome, plus that of the timers that fired before the entry's message.
    pub total_fuel: u64,
    /// Whether the state after this slot is a checkpoint. It depends only on the log and genesis.
    pub is_checkpoint_slot: bool,
}

/// What a message would do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DryRun {
    /// The timestamp of its entry.
    pub timestamp: Timestamp,
    pub outcome: Outcome,
    pub outbox: Vec<(ProcessId, Body)>,
    pub timers: Vec<FiredTimer>,
    pub events: Vec<ProcessEvent>,
}

pub(crate) fn apply_entry(
    vm: &Vm,
    process: &mut Process,
    entry: &HashedEntry,
    fuel_budget: u64,
    max_growth_bytes: usize,
) -> Result<(Applied, u64), HostError> {
    check_continuity(&process.record, entry)?;
    let mut executor = Executor::new(vm, &process.record, entry.slot, entry.timestamp, fuel_budget);
    executor.set_flags(entry.flags);
    executor.max_growth_bytes = max_growth_bytes;
    let input = match &entry.message {
        Message::Client(message) => Some((Controller::Key(message.sender), &message.body)),
        Message::Delivery(delivery) => Some((Controller::Process(delivery.source), &delivery.body)),
        Message::Timer(_) => None,
    };
    let was_retired = process.is_retired();
    let outcome = executor.run_slot(process, input)?;
    (process.record.shard_count, process.is_version_6) =
        (executor.context.shard_count, entry.flags.contains(EntryFlags::VERSION_6));
    let total_fuel = executor.total_fuel;
    let cost =
        total_fuel + executor.comparison_cost + executor.written_chunk_count * WRITE_COST_PER_CHUNK;
    // Storage frees the earlier checkpoints once it holds that of a retired state.
    let needs_checkpoint = process.is_version_6
        && process.is_retired()
        && !was_retired
        && process.record.checkpoint_slot > 0;
    let is_checkpoint_slot =
        advance_record(process, entry, total_fuel, &vm.parameters, needs_checkpoint);
    let cascade = entry.message.get_cascade(entry.message_id());
    let (timers, events) =
        (std::mem::take(&mut executor.timers), std::mem::take(&mut executor.events));
    let deliveries = executor.into_deliveries(&mut process.channels, cascade);
    let result = ExecutionResult {
        process: process.id(),
        slot: entry.slot,
        log_hash: entry.log_hash(),
        message_id: entry.message_id(),
        cascade,
        outcome,
        outbox: deliveries.iter().map(|(id, delivery)| (delivery.target, *id)).collect(),
        timers,
        events,
    };
    Ok((Applied { result, deliveries, total_fuel, is_checkpoint_slot }, cost))
}

pub(crate) fn run_query(
    vm: &Vm,
    process: &Process,
    payload: Payload,
    fuel_budget: u64,
    max_growth_bytes: usize,
) -> Result<Outcome, HostError> {
    let Some(guest) = process.guest.as_ref().filter(|guest| !guest.is_retired) else {
        let status = if process.is_retired() { Status::Retired } else { Status::NotSpawned };
        return Ok(build_outcome(status.into(), 0));
    };
    check_payload(&payload)?;
    let timestamp = guest.get_queue_timestamp().unwrap_or(process.timestamp());
    let mut executor = Executor::new(vm, &process.record, process.slot(), timestamp, fuel_budget);
    if process.is_version_6 {
        executor.set_flags(EntryFlags::new(process.record.shard_count, false, false));
    }
    executor.max_growth_bytes = max_growth_bytes;
    Ok(executor.run_and_discard(guest, Call::new(CallKind::Query, Sender::None, payload))?.0)
}

pub(crate) fn run_dry_run(
    vm: &Vm,
    process: &Process,
    (flags, min_timestamp): (EntryFlags, Timestamp),
    sender: PublicKey,
    payload: Payload,
    max_growth_bytes: usize,
) -> Result<DryRun, HostError> {
    let slot = process.slot().saturating_add(1);
    let timestamp = process.timestamp().max(min_timestamp);
    let mut executor = Executor::new(vm, &process.record, slot, timestamp, u64::MAX);
    executor.max_growth_bytes = max_growth_bytes;
    executor.retained_guest = process.guest.as_ref();
    let input = (Controller::Key(sender), &Body::from_payload(payload));
    // The message would wait, and the deferred ones decide which timers fire before it.
    let has_queue = process.guest.as_ref().is_some_and(|guest| guest.arrival_queue.is_some());
    executor.set_flags(flags.with_flag(EntryFlags::PAUSED, has_queue));
    let outcome = executor.run_slot(&mut process.fork(), Some(input))?;
    Ok(DryRun {
        timestamp,
        outcome,
        outbox: executor.outbox,
        timers: executor.timers,
        events: executor.events,
    })
}

pub(crate) fn check_payload(payload: &[u8]) -> Result<(), HostError> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Err(HostError::PayloadTooLarge { length: payload.len(), limit: MAX_PAYLOAD_BYTES });
    }
    Ok(())
}

fn check_continuity(record: &HostRecord, entry: &HashedEntry) -> Result<(), HostError> {
    if entry.process() != record.process {
        Err(HostError::WrongProcess { expected: record.process, actual: entry.process() })
    } else if entry.slot.checked_sub(1) != Some(record.slot) {
        Err(HostError::WrongSlot { expected: record.slot.saturating_add(1), actual: entry.slot })
    } else if entry.previous != record.log_hash {
        Err(HostError::WrongPreviousHash {
            slot: entry.slot,
            expected: record.log_hash,
            actual: entry.previous,
        })
    } else {
        Ok(())
    }
}

/// Moves the record of `process` to `entry`, and returns whether that is a checkpoint slot.
fn advance_record(
    Process { record, guest, .. }: &mut Process,
    entry: &HashedEntry,
    fuel_used: u64,
    parameters: &Parameters,
    needs_checkpoint: bool,
) -> bool {
    let previous_timestamp = record.timestamp;
    let page_count = guest.as_ref().map_or(0, |guest| guest.page_count);
    (record.slot, record.log_hash, record.timestamp) =
        (entry.slot, entry.log_hash(), entry.timestamp);
    record.fuel_since_checkpoint = record.fuel_since_checkpoint.saturating_add(fuel_used);
    let is_checkpoint_slot = needs_checkpoint
        || record.slot - record.checkpoint_slot >= parameters.checkpoint_slots
        || record.fuel_since_checkpoint >= parameters.checkpoint_fuel
        || is_early_checkpoint(record, previous_timestamp, page_count);
    if is_checkpoint_slot {
        (record.checkpoint_slot, record.fuel_since_checkpoint) = (record.slot, 0);
    }
    is_checkpoint_slot
}

/// Returns the fuel with which `guest` occupies at most `growth_bytes` of its unwritten memory.
fn compute_growth_fuel(guest: &GuestState, growth_bytes: usize) -> u64 {
    let written_bytes = guest.memory.tree.get_chunk_count() * CHUNK_BYTES;
    match (guest.page_count as usize * PAGE_BYTES).saturating_sub(written_bytes) > growth_bytes {
        true => (growth_bytes / TOUCHED_BYTES_PER_FUEL) as u64,
        false => u64::MAX,
    }
}

pub(crate) fn build_outcome(Failure { status, output }: Failure, fuel_used: u64) -> Outcome {
    Outcome { status, fuel_used, output }
}

/// The sender and body of an entry's message; `None` for a timer entry.
pub(crate) type Input<'a> = Option<(Controller, &'a Body)>;

/// A successful call whose writes are still only in the instance.
type Uncommitted = (Box<Instance>, Box<Transaction>);

/// Runs the transactions of one slot and collects their messages.
pub(crate) struct Executor<'a> {
    vm: &'a Vm,
    pub context: SlotContext,
    fuel_budget: u64,
    max_growth_bytes: usize,
    /// Those of the slot's entry.
    pub flags: EntryFlags,
    pub outbox: Vec<(ProcessId, Body)>,
    timers: Vec<FiredTimer>,
    events: Vec<ProcessEvent>,
    /// The size of `events` and of the payloads and attachments in `outbox`.
    pub sent_bytes: usize,
    total_fuel: u64,
    written_chunk_count: u64,
    /// The host's cost of comparing interface descriptions, in fuel.
    comparison_cost: u64,
    /// Whether a timer in a loop has got a later wake time than it asked for.
    pub has_moved_timer: bool,
    /// Whether a transaction has asked for a wake time before the slot's time.
    has_past_wake_time: bool,
    /// The size of the payloads and outputs in `timers`.
    timer_bytes: usize,
    /// In a dry run, the state that remains afterwards. Instances are cached for it.
    retained_guest: Option<&'a GuestState>,
}

impl<'a> Executor<'a> {
    fn new(
        vm: &'a Vm,
        record: &HostRecord,
        slot: u64,
        timestamp: Timestamp,
        fuel_budget: u64,
    ) -> Self {
        let context = SlotContext {
            process: record.process,
            shard_count: record.shard_count,
            spread_shard_count: None,
            slot,
            timestamp,
            delay: 0,
            version: EntryFlags::default().version(),
            allows_retirement: false,
        };
        Self {
            vm,
            context,
            fuel_budget,
            max_growth_bytes: usize::MAX,
            retained_guest: None,
            flags: EntryFlags::default(),
            outbox: Vec::new(),
            timers: Vec::new(),
            events: Vec::new(),
            sent_bytes: 0,
            total_fuel: 0,
            written_chunk_count: 0,
            comparison_cost: 0,
            has_moved_timer: false,
            has_past_wake_time: false,
            timer_bytes: 0,
        }
    }

    fn set_flags(&mut self, flags: EntryFlags) {
        (self.flags, self.context.version) = (flags, flags.version());
        self.context.shard_count = self.context.shard_count.max(flags.shard_count().unwrap_or(0));
        self.context.spread_shard_count = flags.spread_shard_count();
    }

    /// Fires the due timers, then handles `input`. An error leaves `process` unchanged.
    fn run_slot(&mut self, process: &mut Process, input: Input) -> Result<Outcome, HostError> {
        self.context.allows_retirement = !self.is_legacy_slot(process);
        match process.guest {
            _ if self.is_legacy_slot(process) => self.run_legacy_slot(process, input),
            Some(_) => self.run_guest_slot(&mut process.guest, input),
            None => self.run_slot_before_spawn(process, input),
        }
    }

    /// Handles `body`, and sends the reply that it requests.
    pub fn handle_and_reply(
        &mut self,
        state: &mut Option<GuestState>,
        sender: Controller,
        body: &Body,
    ) -> Result<Outcome, HostError> {
        let outcome = self.handle_message(state, sender.into(), body)?;
        if let (Some(request), Controller::Process(source)) = (body.reply_request(), sender)
            && !(request.is_failure_only && outcome.status == Status::Success)
        {
            let reply =
                Action::Reply { status: outcome.status, attachment: request.attachment.clone() };
            self.outbox.push((source, Body::new(reply, outcome.output.clone())));
        }
        Ok(outcome)
    }

    fn handle_message(
        &mut self,
        state: &mut Option<GuestState>,
        sender: Sender,
        body: &Body,
    ) -> Result<Outcome, HostError> {
        let build_call = |kind| Call::new(kind, sender, body.payload.clone());
        let status = match (state.as_mut(), body.action()) {
            (Some(guest), _) if guest.is_retired => Status::Retired,
            (Some(guest), Action::Message) => {
                return self.run_and_commit(guest, build_call(CallKind::Message));
            }
            (Some(guest), Action::Reply { status, attachment }) => {
                let payload = [&encode(&(status, attachment)), &*body.payload].concat();
                return self
                    .run_and_commit(guest, Call::new(CallKind::Reply, sender, payload.into()));
            }
            (Some(_), Action::Spawn(_)) => Status::AlreadySpawned,
            (Some(guest), Action::Upgrade(_) | Action::SetController(_) | Action::Retire) => {
                return self.handle_control_message(guest, sender, body);
            }
            (None, Action::Spawn(_)) if self.flags.is_module_missing() => Status::ModuleMissing,
            (None, Action::Spawn(spawn)) => {
                return self.spawn_guest(state, spawn, build_call(CallKind::Init));
            }
            (None, _) => Status::NotSpawned,
        };
        Ok(build_outcome(status.into(), 0))
    }

    fn spawn_guest(
        &mut self,
        state: &mut Option<GuestState>,
        spawn: &Spawn,
        call: Call,
    ) -> Result<Outcome, HostError> {
        let mut guest = match self.create_guest(spawn.clone())? {
            Ok(guest) => guest,
            Err(failure) => return Ok(build_outcome(failure, 0)),
        };
        let outcome = self.run_and_commit(&mut guest, call)?;
        if outcome.status == Status::Success {
            *state = Some(guest);
        }
        Ok(outcome)
    }

    /// Returns the state of a new instance of the module of `spawn`.
    fn create_guest(&self, spawn: Spawn) -> Result<Result<GuestState, Failure>, HostError> {
        let module = self.vm.get_module(spawn.module)?;
        let guest = GuestState::from_module(spawn, &module);
        let fits = guest.page_count <= guest.spawn.limits.memory_pages;
        Ok(if fits { Ok(guest) } else { Err(Failure::from_limit("initial memory too large")) })
    }

    fn run_and_commit(&mut self, guest: &mut GuestState, call: Call) -> Result<Outcome, HostError> {
        let (outcome, uncommitted) = self.run_call(guest, call)?;
        let Some((mut instance, mut transaction)) = uncommitted else { return Ok(outcome) };
        instance.commit_writes(guest);
        self.vm.instances.release_instance(self.retained_guest.unwrap_or(guest), instance);
        self.sent_bytes += transaction.count_sent_bytes();
        self.has_moved_timer |= transaction.timers.has_moved_timer;
        self.has_past_wake_time |= transaction.timers.has_past_wake_time;
        guest.timers.commit_changes(transaction.timers, &self.context);
        if transaction.is_retiring {
            guest.retire();
        }
        self.events.append(&mut transaction.events);
        if self.outbox.is_empty() {
            self.outbox = transaction.outbox;
        } else {
            self.outbox.append(&mut transaction.outbox);
        }
        Ok(outcome)
    }

    /// Runs `call` and discards its effects. Also returns its transfer, if it succeeds.
    fn run_and_discard(
        &mut self,
        guest: &GuestState,
        call: Call,
    ) -> Result<(Outcome, Option<Box<StateTransfer>>), HostError> {
        let (outcome, uncommitted) = self.run_call(guest, call)?;
        let Some((instance, transaction)) = uncommitted else { return Ok((outcome, None)) };
        self.roll_back_instance(guest, instance)?;
        Ok((outcome, transaction.call.transfer))
    }

    /// Runs `call`. A call that fails is rolled back here, and returns no [`Uncommitted`].
    fn run_call(
        &mut self,
        guest: &GuestState,
        call: Call,
    ) -> Result<(Outcome, Option<Uncommitted>), HostError> {
        let fuel_limit = match &call.transfer {
            Some(transfer) => transfer.limits.fuel,
            None => guest.spawn.limits.fuel_per_message,
        };
        let divisor = if guest.page_count > LARGE_MEMORY_PAGE_COUNT {
            LARGE_MEMORY_BUDGET_DIVISOR
        } else {
            1
        };
        let growth_bytes =
            self.max_growth_bytes.saturating_sub(self.written_chunk_count as usize * CHUNK_BYTES);
        let growth_fuel = compute_growth_fuel(guest, growth_bytes);
        let available_fuel = fuel_limit.min(self.fuel_budget / divisor).min(growth_fuel);
        let mut instance = self.vm.acquire_instance(guest, self.fuel_budget, growth_bytes)?;
        let (spawn, timers) = (guest.spawn.clone(), guest.timers.begin_changes());
        let transaction = Transaction::new(self.context, call, spawn, timers, self.outbox.len());
        let (mut transaction, fuel_used) =
            instance.run_transaction(guest, transaction.into(), available_fuel, growth_bytes)?;
        self.written_chunk_count += instance.count_dirty_chunks() as u64;
        self.total_fuel = self.total_fuel.saturating_add(fuel_used.min(fuel_limit));
        let transfer = transaction.call.transfer.as_ref();
        let is_export_too_large = transfer.is_some_and(|transfer| transfer.exceeds_growth_limit());
        let result = match transaction
            .failure
            .take()
            .or_else(|| control::check_transfer(&transaction.call))
        {
            _ if is_export_too_large => Err(HostError::GrowthExceeded),
            _ if fuel_used > fuel_limit => Ok(build_outcome(Status::OutOfFuel.into(), fuel_limit)),
            _ if fuel_used > growth_fuel => Err(HostError::GrowthExceeded),
            _ if fuel_used > available_fuel => Err(HostError::BudgetExceeded),
            Some(failure) => Ok(build_outcome(failure, fuel_used)),
            None => {
                let output = std::mem::take(&mut transaction.output).into();
                let outcome = Outcome { status: Status::Success, fuel_used, output };
                return Ok((outcome, Some((instance, transaction))));
            }
        };
        self.roll_back_instance(guest, instance)?;
        Ok((result?, None))
    }

    /// Numbers the slot's messages on their `channels`.
    fn into_deliveries(
        self,
        channels: &mut Channels,
        cascade: CascadeId,
    ) -> Vec<(MessageId, Delivery)> {
        let SlotContext { process: source, slot: source_slot, .. } = self.context;
        let build_delivery = |(index, (target, body)): (usize, (ProcessId, Body))| {
            let (outbox_index, sequence) =
                (index as u16, channels.allocate_sequence(target.shard()));
            let delivery =
                Delivery { source, source_slot, outbox_index, target, sequence, cascade, body };
            (MessageId(hash_value(Domain::Delivery, &delivery).0), delivery)
        };
        self.outbox.into_iter().enumerate().map(build_delivery).collect()
    }

    fn roll_back_instance(
        &self,
        guest: &GuestState,
        mut instance: Box<Instance>,
    ) -> Result<(), HostError> {
        instance.roll_back_writes(guest)?;
        self.vm.instances.release_instance(self.retained_guest.unwrap_or(guest), instance);
        Ok(())
    }
}
