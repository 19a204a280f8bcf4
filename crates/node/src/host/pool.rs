//! Worker threads for machines' tasks. They start on demand, so an idle node has none.

use std::collections::{HashMap, VecDeque, hash_map::Entry};
use std::mem::discriminant;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};
use veract_state_machine::TaskKind;

/// Lanes share one fsync by waiting for it together, so each needs a thread to wait on.
const MAX_SYNC_THREADS: usize = 128;
/// Keeps one long read or slow guest from occupying a whole pool on a small machine.
const MIN_FOREGROUND_THREADS: usize = 4;
const MIN_BACKGROUND_THREADS: usize = 2;
/// One slow compilation already uses several threads of the VM.
const SLOW_COMPILATION_THREADS: usize = 1;
/// This many owners can run guest code at their limit before a further one waits for a thread.
const CONCURRENT_OWNER_COUNT: usize = 8;
pub(super) const POOL_COUNT: usize = 11;
/// The nice values that the threads of bulk work and of background work add to the node's.
const BULK_NICE_INCREMENT: i32 = 10;
const BACKGROUND_NICE_INCREMENT: i32 = 5;

type Task = Box<dyn FnOnce() + Send>;

/// One pool per [`TaskKind`], so that tasks of one kind never wait for those of another.
pub(super) struct Pools([Arc<Pool>; POOL_COUNT]);

impl Pools {
    pub fn new(thread_count: usize) -> Self {
        // On a large machine, one owner leaves a quarter of the cores to the machines' threads.
        let owner_limit = (thread_count * 3 / 4).max(MIN_FOREGROUND_THREADS);
        let foreground_count = thread_count.max(MIN_FOREGROUND_THREADS);
        let create_pool = |name, kind, count| Pool::new(name, kind, count, count);
        Self([
            create_pool("sync", TaskKind::Sync, MAX_SYNC_THREADS),
            create_pool("read", TaskKind::Read, foreground_count),
            create_pool("compute", TaskKind::Compute, foreground_count),
            create_pool(
                "background",
                TaskKind::Background,
                (thread_count / 2).max(MIN_BACKGROUND_THREADS),
            ),
            create_pool("expensive-read", TaskKind::ExpensiveRead, foreground_count),
            create_pool("slow-compilation", TaskKind::SlowCompilation, SLOW_COMPILATION_THREADS),
            create_pool("bulk", TaskKind::Bulk, thread_count.max(MIN_BACKGROUND_THREADS)),
            create_pool("coding", TaskKind::Coding, MIN_BACKGROUND_THREADS),
            create_pool("state-store", TaskKind::StateStore, MIN_FOREGROUND_THREADS),
            create_pool("block-check", TaskKind::BlockCheck, owner_limit),
            Pool::new(
                "execution",
                TaskKind::Execution(0),
                CONCURRENT_OWNER_COUNT * owner_limit,
                owner_limit,
            ),
        ])
    }

    pub fn spawn_task(&self, kind: TaskKind, task: Task) {
        let pool = self.0.iter().find(|pool| discriminant(&pool.kind) == discriminant(&kind));
        let pool = pool.expect("each kind has a pool");
        match kind {
            TaskKind::Execution(owner) => pool.spawn_owned_task(owner, task),
            _ => pool.spawn_task(task),
        }
    }

    /// Returns each pool's name and the number of tasks that wait for a thread.
    pub fn count_queued_tasks(&self) -> [(&'static str, usize); POOL_COUNT] {
        self.0.each_ref().map(|pool| (pool.name, pool.count_queued_tasks()))
    }
}

/// Runs tasks in arrival order. Idle threads block instead of spinning: nodes share cores.
struct Pool {
    name: &'static str,
    kind: TaskKind,
    max_thread_count: usize,
    /// The tasks of one owner that may be running or in `PoolState::tasks`.
    owner_limit: usize,
    state: Mutex<PoolState>,
    task_available: Condvar,
}

#[derive(Default)]
struct PoolState {
    tasks: VecDeque<Task>,
    thread_count: usize,
    /// The owners that have a task.
    owners: HashMap<u64, OwnerTasks>,
}

#[derive(Default)]
struct OwnerTasks {
    admitted_count: usize,
    /// The tasks beyond the owner's limit.
    waiting: VecDeque<Task>,
}

impl Pool {
    fn new(
        name: &'static str,
        kind: TaskKind,
        max_thread_count: usize,
        owner_limit: usize,
    ) -> Arc<Self> {
        let (state, task_available) = Default::default();
        Arc::new(Self { name, kind, max_thread_count, owner_limit, state, task_available })
    }

    fn count_queued_tasks(&self) -> usize {
        let state = self.state.lock();
        state.tasks.len() + state.owners.values().map(|owner| owner.waiting.len()).sum::<usize>()
    }

    /// Runs `task` once `owner` has fewer than `owner_limit` earlier ones.
    fn spawn_owned_task(self: &Arc<Self>, owner: u64, task: Task) {
        let mut state = self.state.lock();
        let tasks = state.owners.entry(owner).or_default();
        if tasks.admitted_count >= self.owner_limit {
            return tasks.waiting.push_back(task);
        }
        tasks.admitted_count += 1;
        drop(state);
        self.spawn_task(self.wrap_owned_task(owner, task));
    }

    /// Returns a task that runs `task`, and then queues the next one of `owner` behind all others.
    fn wrap_owned_task(self: &Arc<Self>, owner: u64, task: Task) -> Task {
        let pool = self.clone();
        Box::new(move || {
            task();
            let PoolState { tasks, owners, .. } = &mut *pool.state.lock();
            let Entry::Occupied(mut entry) = owners.entry(owner) else { return };
            match entry.get_mut().waiting.pop_front() {
                Some(next) => tasks.push_back(pool.wrap_owned_task(owner, next)),
                None if entry.get().admitted_count == 1 => _ = entry.remove(),
                None => entry.get_mut().admitted_count -= 1,
            }
        })
    }

    fn spawn_task(self: &Arc<Self>, task: Task) {
        let mut state = self.state.lock();
        state.tasks.push_back(task);
        if !self.task_available.notify_one() && state.thread_count < self.max_thread_count {
            state.thread_count += 1;
            drop(state);
            let pool = self.clone();
            super::spawn_thread(self.name.to_owned(), move || pool.run_tasks());
        }
    }

    fn run_tasks(&self) {
        // Only Linux has a nice value per thread.
        if cfg!(target_os = "linux") {
            _ = rustix::process::nice(get_nice_increment(self.kind));
        }
        let _own_pool = matches!(self.kind, TaskKind::Bulk | TaskKind::BlockCheck)
            .then(create_single_thread_pool);
        let mut state = self.state.lock();
        loop {
            match state.tasks.pop_front() {
                Some(task) => MutexGuard::unlocked(&mut state, task),
                None => self.task_available.wait(&mut state),
            }
        }
    }
}

/// Returns how much lower than the machines' threads the priority of tasks of `kind` is.
pub(super) fn get_nice_increment(kind: TaskKind) -> i32 {
    match kind {
        TaskKind::Bulk | TaskKind::Coding => BULK_NICE_INCREMENT,
        TaskKind::Background => BACKGROUND_NICE_INCREMENT,
        _ => 0,
    }
}

/// Returns a pool of only this thread, which keeps its parallel iterators from using others.
fn create_single_thread_pool() -> Option<rayon::ThreadPool> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build().ok()
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use parking_lot::RwLock;

    use super::*;

    #[test]
    fn long_tasks_of_one_owner_delay_neither_another_owner_nor_other_work() {
        const TASK_COUNT: usize = 100;
        let (pools, lock) = (Pools::new(4), Arc::new(RwLock::new(())));
        let (sender, receiver) = mpsc::channel();
        let receive_kind = || receiver.recv_timeout(Duration::from_secs(30)).unwrap();
        let guard = lock.write();
        for _ in 0..TASK_COUNT {
            let (lock, sender, kind) = (lock.clone(), sender.clone(), TaskKind::Execution(1));
            let task = move || {
                drop(lock.read());
                sender.send(kind).unwrap();
            };
            pools.spawn_task(kind, Box::new(task));
        }
        for kind in [TaskKind::Execution(2), TaskKind::Compute] {
            let sender = sender.clone();
            pools.spawn_task(kind, Box::new(move || sender.send(kind).unwrap()));
            assert_eq!(receive_kind(), kind);
        }
        drop(guard);
        (0..TASK_COUNT).for_each(|_| assert_eq!(receive_kind(), TaskKind::Execution(1)));
    }
}
