//! Runs the steps of one lane's requests until each has a response.

use std::{iter, mem, sync::Arc};

use veract_packets::{Request, Response};
use veract_protocol::{BlockMetadata, Error, HashedBlock, LaneId, ProcessList, Result};
use veract_state_machine::{Instant, Peer, TaskKind};

use crate::{
    Completion, Context,
    archive_reads::make_repeatable,
    deferred_steps::DeferredSteps,
    jobs::{JobQueues, MAX_READ_QUEUE_DELAY},
    process_ranking::{ProcessRanking, sign_process_list},
    report::require_prefix,
    requests::{accepts_committed_state, plan_request},
    shared_lane::{SharedLane, SharedNode},
    slot_waiters::SlotWaiters,
    state_reader::{StateReader, TailChanges},
    step::{Caller, DeferredStep, RepeatedRequest, Step},
    validators::{ValidatorQueries, needs_only_blocks, plan_query},
};

pub struct LaneRequests {
    pub shared: Arc<SharedLane>,
    pub validator_queries: ValidatorQueries,
    machine_id: LaneId,
    node: Arc<SharedNode>,
    jobs: JobQueues,
    process_ranking: ProcessRanking,
    slot_waiters: SlotWaiters,
    /// Each has a deadline, at which its request starts again and reads the committed state.
    deferred_reads: DeferredSteps<(Instant, Box<Request>)>,
    /// These wait for as long as it takes.
    deferred_steps: DeferredSteps<()>,
    /// Present from such a deadline until the lane commits again. No read waits meanwhile.
    tail_changes: Option<TailChanges>,
    /// Whether the lane's writer tells this machine of each commit.
    is_waiting: bool,
}

impl LaneRequests {
    pub fn new(
        machine_id: LaneId,
        node: Arc<SharedNode>,
        shared: Arc<SharedLane>,
        seed: u64,
    ) -> Self {
        // Clients must not delay the feeds, cursors and checkpoints of compute units.
        let is_for_nodes = machine_id == LaneId::NODE_REQUESTS;
        let read_kind = if is_for_nodes { TaskKind::Read } else { TaskKind::ExpensiveRead };
        Self {
            machine_id,
            node,
            jobs: JobQueues::new(shared.id, read_kind),
            validator_queries: ValidatorQueries::new(shared.clone(), machine_id, seed),
            shared,
            process_ranking: ProcessRanking::default(),
            slot_waiters: SlotWaiters::default(),
            deferred_reads: DeferredSteps::new(),
            deferred_steps: DeferredSteps::new(),
            tail_changes: None,
            is_waiting: false,
        }
    }

    /// Whether a request waits for a commit or for the validators.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting || self.validator_queries.get_deadline().is_some()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let read_deadline = self.deferred_reads.front().map(|(deadline, _)| *deadline);
        let deadlines = [
            self.slot_waiters.get_deadline(),
            read_deadline,
            self.validator_queries.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns the number of items of the lane's state that `request` has visited.
    pub fn start_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request: Request,
        request_size: usize,
        repeated: Option<Box<RepeatedRequest>>,
    ) -> usize {
        let shared = self.shared.clone();
        let copy = accepts_committed_state(&request, &shared, caller.is_forwarded)
            .then(|| Box::new(request.clone()));
        let archive_copy = repeated.or_else(|| {
            let archive =
                self.node.archive.as_ref().filter(|_| shared.log.get_deleted_height() > 0)?;
            let (request, lease) = (request.clone(), archive.create_lease());
            Some(Box::new(RepeatedRequest { request, lease, retry_count: 0, refusal_count: 0 }))
        });
        let mut changes =
            self.tail_changes.take().filter(|held| held.is_current(&shared.state_machine.read()));
        let mut state = StateReader::new(&shared, changes.as_mut().filter(|_| copy.is_some()));
        let step = self.plan_first_step(context, &mut state, caller, request);
        let step = match archive_copy {
            Some(request) => step.map(|step| step.map(|step| make_repeatable(step, request))),
            None => step,
        };
        let item_count = state.item_count;
        self.tail_changes = changes;
        let result = step.and_then(|step| match (step, copy) {
            (Some(Step::AfterCertification(block, step)), Some(request)) => {
                self.deferred_reads.check_capacity(caller.address.peer)?;
                self.set_waiting(true);
                let deferred = DeferredStep { block, caller, request_size, step: *step };
                self.deferred_reads.push(deferred, (context.now + MAX_READ_QUEUE_DELAY, request));
                Ok(())
            }
            (Some(step), _) => self.run_step(context, caller, request_size, step),
            (None, _) => Ok(()),
        });
        caller.report_error(context, result);
        item_count
    }

    pub fn release_worker(&mut self, kind: TaskKind) {
        self.jobs.release_worker(kind);
    }

    pub fn finish_job(
        &mut self,
        context: &mut Context,
        kind: TaskKind,
        caller: Caller,
        step: Result<Step>,
    ) {
        self.jobs.release_worker(kind);
        let result = step.and_then(|step| self.run_step(context, caller, 0, step));
        caller.report_error(context, result);
    }

    pub fn defer_step(&mut self, deferred: DeferredStep) {
        self.set_waiting(true);
        self.deferred_steps.push(deferred, ());
    }

    pub fn answer_slot_waiters(&mut self, context: &mut Context, blocks: &[Arc<HashedBlock>]) {
        self.slot_waiters.answer_waiters(context, blocks);
    }

    pub fn remove_client_reads(&mut self, client: Peer) {
        self.jobs.remove_client_reads(client);
    }

    /// Continues the steps that are due, and returns the requests that must start again.
    pub fn flush(&mut self, context: &mut Context) -> Vec<(Caller, Box<Request>)> {
        self.answer_slot_waiters(context, &[]);
        while let Some((deferred, is_replaced)) = self.pop_decided_step() {
            let DeferredStep { caller, request_size, step, .. } = deferred;
            let result = match is_replaced {
                true => Err(Error::NotLeader { leader: self.shared.get_leader_id() }),
                false => self.run_step(context, caller, request_size, step),
            };
            caller.report_error(context, result);
        }
        self.jobs.start_jobs(context);
        self.validator_queries.flush(context);
        let mut repeated = Vec::new();
        if self.deferred_reads.front().is_some_and(|(deadline, _)| *deadline <= context.now) {
            self.tail_changes = Some(TailChanges::new(&self.shared.state_machine.read()));
            let reads = iter::from_fn(|| self.deferred_reads.pop());
            repeated.extend(reads.map(|(deferred, (_, request))| (deferred.caller, request)));
        }
        self.set_waiting(!self.slot_waiters.is_empty() || self.has_deferred_steps());
        repeated
    }

    /// Returns `None` for a request that waits for a slot.
    fn plan_first_step(
        &mut self,
        context: &Context,
        state: &mut StateReader,
        caller: Caller,
        request: Request,
    ) -> Result<Option<Step>> {
        let (registry, now) = (context.registry.clone(), context.now);
        if let (Request::GetRegistry { after_version }, Peer::Node(_)) =
            (&request, caller.address.peer)
        {
            let update = self.shared.read_registry_update(*after_version)?;
            state.item_count += update.as_ref().map_or(0, |update| update.records.len());
            return Ok(Some(Response::Registry(update).into()));
        }
        // A client with only the genesis file learns of a drained node's successors from that node.
        if let Request::GetRegistry { after_version } = request
            && !self.shared.is_replica(&registry)
        {
            self.node.check_spare_capacity(&registry, &self.shared, caller.address.peer)?;
            if let Some(update) = self.shared.read_registry_update(after_version)? {
                state.item_count += update.records.len();
                return Ok(Some(Response::Registry(Some(update)).into()));
            }
        }
        // A drained node may have the only copy of an object, and an object proves itself.
        if !matches!(request, Request::GetObjects(_)) {
            self.shared.get_block_reader(&self.shared.state_machine.read())?;
        }
        // Objects are on few nodes, and do not depend on the log.
        if !matches!(
            request,
            Request::GetObjects(_) | Request::PutObjects(_) | Request::PatchObjects(_)
        ) {
            self.shared.check_lag()?;
        }
        // A status costs nothing, and tells a unit whether the replicas of its site have caught up.
        if !matches!(request, Request::GetStatus | Request::GetTip) {
            self.node.check_spare_capacity(&registry, &self.shared, caller.address.peer)?;
        }
        if needs_only_blocks(&request) {
            state.allow_opaque_lane();
        } else if !caller.is_forwarded && self.shared.needs_validators() {
            return plan_query(request, &self.node.identity, &registry, now, &self.shared)
                .map(Some);
        }
        // An opaque lane refuses here.
        state.read(0, |_| Ok(()))?;
        let step = match request {
            Request::ListProcesses { count, minimum } => {
                state.read(0, |state_machine| require_prefix(&registry, state_machine, minimum))?;
                let processes = self.process_ranking.list_processes(state, now, count.into())?;
                state.defer_step(Response::Processes(processes))
            }
            Request::FindProcesses { first, owner, minimum } => {
                state.read(0, |state_machine| require_prefix(&registry, state_machine, minimum))?;
                let step =
                    self.process_ranking.find_processes(state, &registry, now, first, owner)?;
                state.defer_step(step)
            }
            Request::SignProcessList { first, owner, minimum } => {
                let BlockMetadata { term, time: block_time, .. } =
                    state.read(0, |state_machine| {
                        require_prefix(&registry, state_machine, minimum)?;
                        Ok(*state_machine.committed())
                    })?;
                let step =
                    self.process_ranking.find_processes(state, &registry, now, first, owner)?;
                let list = ProcessList { first, owner, term, block_time, processes: Vec::new() };
                state.defer_step(sign_process_list(step, list, self.node.clone()))
            }
            Request::ListHeads { first } => {
                let step =
                    self.process_ranking.find_heads(state, &registry, now, first, |_| true)?;
                state.defer_step(step)
            }
            Request::WaitForSlot { process, slot } => {
                // The slot's commit must not fall between the read and the subscription.
                self.set_waiting(true);
                if slot > state.read_head(process)?.slot {
                    return self.slot_waiters.add_waiter(now, caller, process, slot).map(|()| None);
                }
                state.defer_step(Response::Done)
            }
            request => plan_request(request, registry, now, &self.node, state),
        };
        step.map(Some)
    }

    fn run_step(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request_size: usize,
        step: Step,
    ) -> Result<()> {
        match step {
            Step::Respond(response) => caller.send_response(context, Ok(*response)),
            Step::AfterCertification(block, step) => {
                self.deferred_steps.check_capacity(caller.address.peer)?;
                self.defer_step(DeferredStep { block, caller, request_size, step: *step });
            }
            Step::Read(read) => {
                let reader = self.shared.get_block_reader(&self.shared.state_machine.read())?;
                self.jobs.push_read(
                    caller,
                    request_size,
                    context.now,
                    Box::new(|| read(reader)),
                )?;
            }
            Step::ReadObjects(job) => {
                self.jobs.push_read(caller, request_size, context.now, job)?
            }
            Step::Validate(job) => self.jobs.push_validation(caller, request_size, job)?,
            Step::AwaitArchive(_) => unreachable!("the machine takes this step from its job"),
            Step::AskValidators(query) => {
                self.validator_queries.start_query(context, caller, *query)?
            }
            Step::Append(append) => {
                context.send_local(self.shared.id, Completion::Append(caller, append))
            }
        }
        Ok(())
    }

    fn has_deferred_steps(&self) -> bool {
        self.deferred_reads.front().is_some() || self.deferred_steps.front().is_some()
    }

    /// A step waits for the state machine too, because a later request may read the committed registry.
    fn pop_decided_step(&mut self) -> Option<(DeferredStep, bool)> {
        let state_machine = self.has_deferred_steps().then(|| self.shared.state_machine.read())?;
        let height = self
            .shared
            .get_block_reader(&state_machine)
            .ok()?
            .height()
            .min(state_machine.committed().height);
        let read = self.deferred_reads.pop_decided(&state_machine, height);
        read.or_else(|| self.deferred_steps.pop_decided(&state_machine, height))
    }

    fn set_waiting(&mut self, is_waiting: bool) {
        if mem::replace(&mut self.is_waiting, is_waiting) != is_waiting {
            let machines = &mut self.shared.view.lock().waiting_machines;
            machines.retain(|id| *id != self.machine_id);
            machines.extend(is_waiting.then_some(self.machine_id));
        }
    }
}
