//! Runs the steps of each request until it has a response.

use veract_machine::{Peer, TaskKind};
use veract_protocol::{
    Error, Result, ensure, get_encoded_size,
    wire::{Request, Response},
};

use super::Lane;
use crate::{
    Context,
    deferred_steps::DeferredStep,
    jobs::{Caller, Step},
    reader::Reader,
    report::plan_report,
    requests::{defer_step, plan_request},
};

impl Lane {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request: Request,
    ) -> Result<()> {
        if let (Request::GetRegistry { after_version }, Peer::Node(_)) =
            (&request, caller.address.peer)
        {
            caller.send_response(
                context,
                self.read_registry_update(*after_version).map(Response::Registry),
            );
            return Ok(());
        }
        self.get_reader()?;
        let request_size = get_encoded_size(&request);
        let step = match request {
            Request::ListProcesses { count } => {
                let state = &self.ledger.state;
                let processes =
                    self.process_ranking.list_processes(state.shards(), context.now, count.into());
                defer_step(Response::Processes(processes))
            }
            Request::FindProcesses { first, owner } => {
                let shard = self.ledger.state.get_shard(first.shard())?;
                let processes =
                    self.process_ranking.find_processes(shard, context.now, first, owner)?;
                defer_step(Response::Processes(processes))
            }
            Request::WaitForSlot { process, slot } => {
                if slot > self.ledger.state.get_shard(process.shard())?.get_head(process).slot {
                    return self.slot_waiters.add_waiter(context.now, caller, process, slot);
                }
                defer_step(Response::Done)
            }
            Request::DenyOrigin(claim) => crate::denial::plan_denial(
                claim,
                self.identity.clone(),
                &self.ledger,
                self.replica.membership,
            )?,
            Request::GetReport(query) => {
                let (identity, status) = (self.identity.clone(), self.build_lane_status(context));
                plan_report(
                    query,
                    &context.registry,
                    identity,
                    &self.ledger,
                    self.replica.membership,
                    status,
                )?
            }
            request => plan_request(
                request,
                context.registry.clone(),
                self.store.clone(),
                &self.ledger,
                || self.build_lane_status(context),
            )?,
        };
        self.run_step(context, caller, request_size, step)
    }

    pub fn finish_job(
        &mut self,
        context: &mut Context,
        kind: TaskKind,
        caller: Caller,
        step: Result<Step>,
    ) {
        self.needs_flush = true;
        self.jobs.release_worker(kind);
        let result = step.and_then(|step| self.run_step(context, caller, 0, step));
        caller.report_error(context, result);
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
            Step::AfterCertification(step) => {
                self.deferred_steps.check_capacity(caller.address.peer)?;
                let block = *self.ledger.state.metadata();
                self.deferred_steps.push(DeferredStep { block, caller, request_size, step: *step });
            }
            Step::Read(read) => {
                let reader = self.get_reader()?;
                self.jobs.push_read(
                    caller,
                    request_size,
                    context.now,
                    Box::new(|| read(reader)),
                )?;
            }
            Step::Validate(job) => self.jobs.push_validation(caller, request_size, job)?,
            Step::Append(append) => {
                ensure!(
                    !self.store.is_full(),
                    Unavailable,
                    "the disk of the lane's leader is full"
                );
                let not_leader = Error::NotLeader { leader: self.get_leader_id() };
                self.leader.as_mut().ok_or(not_leader)?.queue_append(context, caller, *append)?;
            }
        }
        Ok(())
    }

    pub(super) fn resume_deferred_steps(&mut self, context: &mut Context, reader: &Reader) {
        while let Some(deferred) = self.deferred_steps.pop_decided(reader) {
            let is_replaced = deferred.is_replaced(reader);
            let DeferredStep { caller, request_size, step, .. } = deferred;
            let result = match is_replaced {
                true => Err(Error::NotLeader { leader: self.get_leader_id() }),
                false => self.run_step(context, caller, request_size, step),
            };
            caller.report_error(context, result);
        }
    }
}
