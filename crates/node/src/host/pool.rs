//! Worker threads for machines' tasks. They start on demand, so an idle node has none.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};
use veract_machine::TaskKind;

/// Lanes share one fsync by waiting for it together, so each needs a thread to wait on.
const MAX_SYNC_THREADS: usize = 128;
/// Keeps one long read or slow guest from occupying a whole pool on a small machine.
const MIN_FOREGROUND_THREADS: usize = 4;
const MIN_BACKGROUND_THREADS: usize = 2;
/// One slow compilation already uses several threads of the VM.
const SLOW_COMPILATION_THREADS: usize = 1;
pub(super) const POOL_COUNT: usize = 7;
/// The nice value that the threads of bulk work add to the node's.
const LOW_PRIORITY_INCREMENT: i32 = 10;

type Task = Box<dyn FnOnce() + Send>;

/// One pool per [`TaskKind`], so that tasks of one kind never wait for those of another.
pub(super) struct Pools([Arc<Pool>; POOL_COUNT]);

impl Pools {
    pub fn new(thread_count: usize) -> Self {
        Self([
            Pool::new("sync", MAX_SYNC_THREADS),
            Pool::new("read", thread_count.max(MIN_FOREGROUND_THREADS)),
            Pool::new("compute", thread_count.max(MIN_FOREGROUND_THREADS)),
            Pool::new("background", (thread_count / 2).max(MIN_BACKGROUND_THREADS)),
            Pool::new("expensive-read", thread_count.max(MIN_FOREGROUND_THREADS)),
            Pool::new("slow-compilation", SLOW_COMPILATION_THREADS),
            Pool::new("bulk", thread_count.max(MIN_BACKGROUND_THREADS)),
        ])
    }

    pub fn spawn_task(&self, kind: TaskKind, task: Task) {
        let [sync, read, compute, background, expensive_read, slow_compilation, bulk] = &self.0;
        let pool = match kind {
            TaskKind::Sync => sync,
            TaskKind::Read => read,
            TaskKind::Compute => compute,
            TaskKind::Background => background,
            TaskKind::ExpensiveRead => expensive_read,
            TaskKind::SlowCompilation => slow_compilation,
            TaskKind::Bulk => bulk,
        };
        pool.spawn_task(task);
    }

    /// Returns each pool's name and the number of tasks that wait for a thread.
    pub fn count_queued_tasks(&self) -> [(&'static str, usize); POOL_COUNT] {
        self.0.each_ref().map(|pool| (pool.name, pool.state.lock().tasks.len()))
    }
}

/// Runs tasks in arrival order. Idle threads block instead of spinning: nodes share cores.
struct Pool {
    name: &'static str,
    max_thread_count: usize,
    state: Mutex<PoolState>,
    task_available: Condvar,
}

#[derive(Default)]
struct PoolState {
    tasks: VecDeque<Task>,
    thread_count: usize,
}

impl Pool {
    fn new(name: &'static str, max_thread_count: usize) -> Arc<Self> {
        let (state, task_available) = Default::default();
        Arc::new(Self { name, max_thread_count, state, task_available })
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
        let _own_pool = (self.name == "bulk").then(lower_thread_priority);
        let mut state = self.state.lock();
        loop {
            match state.tasks.pop_front() {
                Some(task) => MutexGuard::unlocked(&mut state, task),
                None => self.task_available.wait(&mut state),
            }
        }
    }
}

/// Returns a pool of only this thread, which keeps its parallel iterators from using others.
fn lower_thread_priority() -> Option<rayon::ThreadPool> {
    // Only Linux has a nice value per thread.
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(LOW_PRIORITY_INCREMENT);
    }
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build().ok()
}
