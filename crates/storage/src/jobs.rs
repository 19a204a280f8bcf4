//! Runs the slow part of requests on workers, with bounded concurrency and fairness between peers.

use veract_protocol::{LaneId, Result};
use veract_state_machine::{FairQueue, Instant, Peer, TaskKind};

use crate::{
    Completion, Context,
    step::{Caller, Job, Validation},
};

/// The queue size charged for a request besides its own bytes.
pub const JOB_OVERHEAD_BYTES: usize = 1 << 10;
pub const MAX_QUEUED_BYTES_PER_PEER: usize = 8 << 20;
const READ_WORKER_COUNT: usize = 16;
const VALIDATION_WORKER_COUNT: usize = 2;
/// An anonymous proof can hold a segment of 512 MiB and replay a process of 1 GiB.
const FRAUD_PROOF_WORKER_COUNT: usize = 1;
/// Callers ask another replica after a second. Without this limit, a full queue would serve only
/// reads for which nobody waits any more.
pub const MAX_READ_QUEUE_DELAY: u64 = 500 * veract_protocol::MILLISECOND;

pub struct JobQueues {
    reads: JobQueue,
    validations: JobQueue,
    fraud_proofs: JobQueue,
}

impl JobQueues {
    pub fn new(lane: LaneId, read_kind: TaskKind) -> Self {
        Self {
            reads: JobQueue::new(lane, read_kind, READ_WORKER_COUNT),
            validations: JobQueue::new(lane, TaskKind::Execution(0), VALIDATION_WORKER_COUNT),
            fraud_proofs: JobQueue::new(lane, TaskKind::Execution(1), FRAUD_PROOF_WORKER_COUNT),
        }
    }

    pub fn push_read(
        &mut self,
        caller: Caller,
        request_size: usize,
        now: Instant,
        job: Job,
    ) -> Result<()> {
        self.reads.push(caller, request_size, now + MAX_READ_QUEUE_DELAY, job)
    }

    pub fn push_validation(
        &mut self,
        caller: Caller,
        request_size: usize,
        validation: Validation,
    ) -> Result<()> {
        let (queue, job) = match validation {
            Validation::Change(job) => (&mut self.validations, job),
            Validation::FraudProof(job) => (&mut self.fraud_proofs, job),
        };
        queue.push(caller, request_size, Instant::MAX, job)
    }

    pub fn start_jobs(&mut self, context: &mut Context) {
        self.iter_mut().for_each(|queue| queue.start_jobs(context));
    }

    pub fn release_worker(&mut self, kind: TaskKind) {
        self.iter_mut()
            .filter(|queue| queue.kind == kind)
            .for_each(|queue| queue.free_worker_count += 1);
    }

    /// Drops the reads of `client` that have not started.
    pub fn remove_client_reads(&mut self, client: Peer) {
        self.reads.queue.remove_peer(client);
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut JobQueue> {
        [&mut self.reads, &mut self.validations, &mut self.fraud_proofs].into_iter()
    }
}

struct JobQueue {
    lane: LaneId,
    kind: TaskKind,
    free_worker_count: usize,
    queue: FairQueue<(Caller, Instant, Job)>,
}

impl JobQueue {
    fn new(lane: LaneId, kind: TaskKind, worker_count: usize) -> Self {
        Self {
            lane,
            kind,
            free_worker_count: worker_count,
            queue: FairQueue::new(MAX_QUEUED_BYTES_PER_PEER),
        }
    }

    /// Queues `job`. It is refused with `Overloaded` if no worker is free before `deadline`.
    fn push(
        &mut self,
        caller: Caller,
        request_size: usize,
        deadline: Instant,
        job: Job,
    ) -> Result<()> {
        self.queue.push(
            caller.address.peer,
            JOB_OVERHEAD_BYTES + request_size,
            (caller, deadline, job),
        )
    }

    fn start_jobs(&mut self, context: &mut Context) {
        while self.free_worker_count > 0
            && let Some((caller, deadline, job)) = self.queue.pop()
        {
            if context.now > deadline {
                caller.report_expiry(context);
                continue;
            }
            self.free_worker_count -= 1;
            let (lane, kind) = (self.lane, self.kind);
            context.spawn(kind, move || Completion::Job { lane, kind, caller, step: job() });
        }
    }
}

#[cfg(test)]
mod tests {
    use veract_packets::{Packet, Response};
    use veract_protocol::{Error, Parameters, testing::TestNetwork};
    use veract_state_machine::{Address, Effect};

    use super::*;

    #[test]
    fn fraud_proofs_run_one_at_a_time_beside_other_validations() {
        let registry = TestNetwork::new(Parameters::default()).registry;
        let mut context = Context::new(0, 0, registry.into());
        let mut queues = JobQueues::new(LaneId::CONTROL, TaskKind::Read);
        let validations = [Validation::FraudProof, Validation::FraudProof, Validation::Change];
        for (request_id, build_validation) in (0..).zip(validations) {
            let address = Address { peer: Peer::Client(0), lane: LaneId::CONTROL };
            let validation = build_validation(Box::new(|| Ok(Response::Done.into())));
            queues.push_validation(Caller::new(address, request_id), 0, validation).unwrap();
        }
        for expected_ids in [&[2, 0][..], &[1]] {
            queues.start_jobs(&mut context);
            let finish_job = |effect| {
                let Effect::Spawn(_, job) = effect else { panic!("the effect is not a task") };
                let Completion::Job { kind, caller, .. } = job() else {
                    panic!("the task is not a job")
                };
                queues.release_worker(kind);
                caller.request_id
            };
            assert_eq!(Vec::from_iter(context.effects.drain(..).map(finish_job)), expected_ids);
        }
    }

    #[test]
    fn job_past_its_deadline_is_refused_and_takes_no_worker() {
        let registry = TestNetwork::new(Parameters::default()).registry;
        let mut context = Context::new(100, 0, registry.into());
        let mut queue = JobQueue::new(LaneId(0), TaskKind::Read, 1);
        let address = Address { peer: Peer::Client(0), lane: LaneId(0) };
        for deadline in [99, 100] {
            let caller = Caller::new(address, deadline);
            queue.push(caller, 0, deadline, Box::new(|| Ok(Response::Done.into()))).unwrap();
        }
        queue.start_jobs(&mut context);
        assert!(matches!(
            &context.effects[..],
            [Effect::Count(..), Effect::Send(_, Packet::Response { id: 99, response }), Effect::Spawn(..)]
                if matches!(**response, Err(Error::Overloaded(_)))
        ));
    }
}
