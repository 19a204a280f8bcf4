//! The cores of one node, which its runnable threads share by weight.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::LaneId;
use veract_state_machine::Instant;

/// A thread that has lowered its priority gets this share of another's time, as with `nice 10`.
const LOW_PRIORITY_WEIGHT: f64 = 0.1;

/// Runs its jobs in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thread {
    Machine(LaneId),
    Connection(u64),
    /// Transmits what the other threads have sent.
    Kernel,
    /// Has one job.
    Worker {
        id: u64,
        has_low_priority: bool,
    },
}

impl Thread {
    fn get_weight(&self) -> f64 {
        match self {
            Self::Worker { has_low_priority: true, .. } => LOW_PRIORITY_WEIGHT,
            _ => 1.0,
        }
    }
}

pub struct Cpu<J> {
    core_count: f64,
    /// The microseconds of work that a core does per microsecond.
    speed: f64,
    /// Each job with its remaining microseconds of work. No queue is empty.
    threads: BTreeMap<Thread, VecDeque<(f64, J)>>,
    updated_at: Instant,
    /// The microseconds for which cores have been busy.
    busy_time: f64,
}

impl<J> Cpu<J> {
    pub fn new(core_count: usize) -> Self {
        let core_count = core_count as f64;
        Self { core_count, speed: 1.0, threads: BTreeMap::new(), updated_at: 0, busy_time: 0.0 }
    }

    pub fn busy_time(&self) -> u64 {
        self.busy_time as u64
    }

    pub fn set_speed(&mut self, now: Instant, speed: f64) {
        self.advance_to(now);
        self.speed = speed;
    }

    pub fn add_job(&mut self, now: Instant, thread: Thread, cost: f64, job: J) {
        self.advance_to(now);
        self.threads.entry(thread).or_default().push_back((cost, job));
    }

    pub fn clear_jobs(&mut self) {
        self.threads.clear();
    }

    pub fn take_finished_job(&mut self, now: Instant) -> Option<J> {
        self.advance_to(now);
        let (thread, jobs) = self.threads.iter_mut().find(|(_, jobs)| jobs[0].0 <= 0.0)?;
        let (thread, (_, job)) = (*thread, jobs.pop_front()?);
        if jobs.is_empty() {
            self.threads.remove(&thread);
        }
        Some(job)
    }

    /// Returns when the next job ends, unless another is added before.
    pub fn get_deadline(&self) -> Option<Instant> {
        let get_share = self.compute_shares();
        let durations = self
            .threads
            .iter()
            .map(|(thread, jobs)| (jobs[0].0 / (get_share(thread) * self.speed)).ceil() as u64);
        Some(self.updated_at + durations.min()?)
    }

    /// Returns the fraction of a core that each thread gets.
    fn compute_shares(&self) -> impl Fn(&Thread) -> f64 + use<J> {
        let normal_count =
            self.threads.keys().filter(|thread| thread.get_weight() == 1.0).count() as f64;
        let low_count = self.threads.len() as f64 - normal_count;
        let normal_share =
            (self.core_count / (normal_count + low_count * LOW_PRIORITY_WEIGHT)).min(1.0);
        let low_share = ((self.core_count - normal_count * normal_share) / low_count).min(1.0);
        move |thread| if thread.get_weight() == 1.0 { normal_share } else { low_share }
    }

    fn advance_to(&mut self, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)) as f64;
        let get_share = self.compute_shares();
        for (thread, jobs) in &mut self.threads {
            jobs[0].0 -= elapsed * get_share(thread) * self.speed;
            self.busy_time += elapsed * get_share(thread);
        }
    }
}
