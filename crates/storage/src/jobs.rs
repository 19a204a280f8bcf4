//! Runs the slow part of requests on workers, with bounded concurrency and fairness between peers.

use veract_machine::{Address, FairQueue, Instant, Peer, TaskKind};
use veract_protocol::{BlockMetadata, Error, LaneId, Result, wire::Response};

use crate::{Completion, Context, leader::Append};

/// The queue size charged for a request besides its own bytes.
pub const JOB_OVERHEAD_BYTES: usize = 1 << 10;
pub const MAX_QUEUED_BYTES_PER_PEER: usize = 8 << 20;
const READ_WORKER_COUNT: usize = 16;
const VALIDATION_WORKER_COUNT: usize = 2;
/// Callers ask another replica after a second. Without this limit, a full queue would serve only
/// reads for which nobody waits any more.
pub const MAX_READ_QUEUE_DELAY: u64 = 500 * veract_protocol::MILLISECOND;

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub address: Address,
    pub request_id: u64,
}

/// Returns the machine that serves the requests of `peer`.
pub fn get_request_machine(peer: Peer) -> LaneId {
    match peer {
        Peer::Client(_) => LaneId::CLIENT_REQUESTS,
        Peer::Node(_) | Peer::Operator => LaneId::NODE_REQUESTS,
    }
}

impl Caller {
    pub fn send_response(self, context: &mut Context, response: Result<Response>) {
        context.send_response(self.address, self.request_id, response);
    }

    /// Refuses a request that has waited in a queue for too long.
    pub fn report_expiry(self, context: &mut Context) {
        context.count("storage_expired_reads", 1);
        let reason = "no worker was free before the request's deadline".to_owned();
        self.send_response(context, Err(Error::Overloaded(reason)));
    }

    /// Responds if `result` is an error. After success, a later step responds.
    pub fn report_error(self, context: &mut Context, result: Result<()>) {
        if let Err(error) = result {
            self.send_response(context, Err(error));
        }
    }
}

pub type Job = Box<dyn FnOnce() -> Result<Step> + Send>;

/// What remains to be done for a request.
pub enum Step {
    Respond(Box<Response>),
    /// Continue once the log is certified up to this block, from which the step was derived.
    AfterCertification(BlockMetadata, Box<Step>),
    /// Run with the latest certificate.
    Read(Box<dyn FnOnce(crate::reader::Reader) -> Result<Step> + Send>),
    /// Run a check whose cost an anonymous caller controls.
    Validate(Job),
    Append(Box<Append>),
}

impl From<Response> for Step {
    fn from(response: Response) -> Self {
        Self::Respond(Box::new(response))
    }
}

impl From<Append> for Step {
    fn from(append: Append) -> Self {
        Self::Append(Box::new(append))
    }
}

pub struct JobQueues {
    reads: JobQueue,
    validations: JobQueue,
}

impl JobQueues {
    pub fn new(lane: LaneId, read_kind: TaskKind) -> Self {
        Self {
            reads: JobQueue::new(lane, read_kind, READ_WORKER_COUNT),
            validations: JobQueue::new(lane, TaskKind::Execution(0), VALIDATION_WORKER_COUNT),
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

    pub fn push_validation(&mut self, caller: Caller, request_size: usize, job: Job) -> Result<()> {
        self.validations.push(caller, request_size, Instant::MAX, job)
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
        [&mut self.reads, &mut self.validations].into_iter()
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
    use veract_machine::Effect;
    use veract_protocol::{Parameters, testing::TestNetwork, wire::Packet};

    use super::*;

    #[test]
    fn job_past_its_deadline_is_refused_and_takes_no_worker() {
        let registry = TestNetwork::new(Parameters::default()).registry;
        let mut context = Context::new(100, 0, registry.into());
        let mut queue = JobQueue::new(LaneId(0), TaskKind::Read, 1);
        let address = Address { peer: Peer::Client(0), lane: LaneId(0) };
        for deadline in [99, 100] {
            let caller = Caller { address, request_id: deadline };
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
