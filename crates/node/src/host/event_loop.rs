//! A thread that reads connections to nodes, and then runs the rounds that are due.
//!
//! Waking a thread costs as much as a short round, so this one does all short work
//! (journal/decisions/event-loop.md). Three rules keep other work from delaying it:
//!
//! - Rounds that are expected to be long run on their machines' own threads.
//! - Large frames, and all frames while the loop is behind, are prepared on worker threads.
//! - If a round is long unexpectedly, a standby thread reads the connections until it ends.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use veract_protocol::LaneId;
use veract_state_machine::{Instant, Role};

use super::event_loops::MAIN_LOOP_INDEX;
use super::timer::Timer;
use super::{Host, spawn_thread};

/// The microseconds for which one iteration prepares frames, and those of its rounds by their averages.
pub(super) const MAX_INLINE_TIME: u64 = 500;
/// The frames of one read above this size may alone take that long.
const MAX_INLINE_BYTES: usize = 32 << 10;
/// The standby thread takes over when an iteration's rounds have taken between half and all of this.
const TAKEOVER_TIME: u64 = 8 * MAX_INLINE_TIME;

thread_local! {
    /// The index of the loop to which this thread belongs.
    static LOOP_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
    /// When this thread began to read connections. Only a loop's two threads have a value.
    static READS_STARTED_AT: Cell<Option<std::time::Instant>> = const { Cell::new(None) };
}

fn record_start_of_reads() {
    READS_STARTED_AT.set(Some(std::time::Instant::now()));
}

pub(super) fn get_loop_index() -> Option<usize> {
    LOOP_INDEX.get()
}

pub(super) fn is_loop_thread() -> bool {
    get_loop_index().is_some()
}

/// Whether the calling thread should itself prepare frames of `byte_count` bytes.
pub(super) fn has_time_for_frames(byte_count: usize) -> bool {
    let is_recent =
        |start: std::time::Instant| start.elapsed() < Duration::from_micros(MAX_INLINE_TIME);
    byte_count <= MAX_INLINE_BYTES && READS_STARTED_AT.get().is_some_and(is_recent)
}

pub(super) struct EventLoop {
    /// It has no thread. Whichever thread is inside `block_on` polls the connections.
    runtime: Runtime,
    /// Only polls `takeover_timer`.
    standby_runtime: Runtime,
    timer: Timer,
    takeover_timer: Timer,
    state: Mutex<State>,
}

struct State {
    /// When the loop must next look at each machine. Entries change under the machine's lock.
    due_times: BTreeMap<LaneId, Instant>,
    /// That of `timer`.
    expiry: Instant,
    /// That of the thread that waits for a due machine.
    waker: Option<Waker>,
    is_running_rounds: bool,
}

impl EventLoop {
    pub fn new() -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .on_thread_unpark(record_start_of_reads)
            .enable_all()
            .build()?;
        let standby_runtime = Builder::new_current_thread().enable_all().build()?;
        let create_timer = |runtime: &Runtime| {
            let _runtime_guard = runtime.enter();
            Timer::new()
        };
        let (timer, takeover_timer) = (create_timer(&runtime)?, create_timer(&standby_runtime)?);
        let state = Mutex::new(State {
            due_times: BTreeMap::new(),
            expiry: Instant::MAX,
            waker: None,
            is_running_rounds: false,
        });
        Ok(Self { runtime, standby_runtime, timer, takeover_timer, state })
    }

    pub fn get_runtime(&self) -> Handle {
        self.runtime.handle().clone()
    }

    /// Makes the loop look at `lane` at `due_time`, instead of at any earlier call's. No thread of
    /// another loop may call it.
    pub fn set_due_time(&self, lane: LaneId, due_time: Instant, now: Instant) {
        let mut state = self.state.lock();
        state.due_times.insert(lane, due_time);
        if is_loop_thread() {
            state.wake_thread();
        } else if due_time < state.expiry {
            self.set_expiry(&mut state, due_time, now);
        }
    }

    pub fn clear_due_time(&self, lane: LaneId) {
        self.state.lock().due_times.remove(&lane);
    }

    fn set_expiry(&self, state: &mut State, expiry: Instant, now: Instant) {
        if std::mem::replace(&mut state.expiry, expiry) != expiry {
            self.timer.set_delay(Duration::from_micros(expiry.saturating_sub(now)));
        }
    }

    /// Reads the connections until a machine is due, and returns all that are. The standby thread
    /// gets none once the rounds of the loop have ended.
    fn wait_for_due_lanes(
        &self,
        is_standby: bool,
        read_clock: impl Fn() -> Instant,
    ) -> Vec<LaneId> {
        let mut has_read = false;
        let poll_due_lanes = |context: &mut Context<'_>| {
            // Machines that are always due must not starve the connections.
            if !std::mem::replace(&mut has_read, true) && self.has_due_lane(read_clock()) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let mut state = self.state.lock();
            if is_standby && !state.is_running_rounds {
                return Poll::Ready(Vec::new());
            }
            let lanes = ready!(self.poll_due_lanes(&mut state, context, &read_clock));
            state.waker = None;
            Poll::Ready(lanes)
        };
        record_start_of_reads();
        self.runtime.block_on(poll_fn(poll_due_lanes))
    }

    fn has_due_lane(&self, now: Instant) -> bool {
        self.state.lock().due_times.values().any(|time| *time <= now)
    }

    fn poll_due_lanes(
        &self,
        state: &mut State,
        context: &mut Context<'_>,
        read_clock: impl Fn() -> Instant,
    ) -> Poll<Vec<LaneId>> {
        while self.timer.poll_expiry(context).is_ready() {}
        let now = read_clock();
        let due = state.due_times.iter().filter(|(_, time)| **time <= now);
        let lanes = Vec::from_iter(due.map(|(lane, _)| *lane));
        if !lanes.is_empty() {
            return Poll::Ready(lanes);
        }
        let expiry = state.due_times.values().copied().min().unwrap_or(Instant::MAX);
        self.set_expiry(state, expiry, now);
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn set_running_rounds(&self, is_running_rounds: bool) {
        let mut state = self.state.lock();
        state.is_running_rounds = is_running_rounds;
        state.wake_thread();
    }
}

impl State {
    fn wake_thread(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl<R: Role> Host<R> {
    /// Starts the two threads of the loop with `index`, which run until the process exits.
    pub(super) fn start_event_loop(self: &Arc<Self>, index: usize) {
        let start_thread = |name: String, run: fn(&Arc<Self>, &EventLoop)| {
            let host = self.clone();
            spawn_thread(name, move || {
                LOOP_INDEX.set(Some(index));
                run(&host, &host.event_loops[index])
            });
        };
        let name = match index {
            MAIN_LOOP_INDEX => "event-loop".to_owned(),
            _ => format!("hop-loop-{index}"),
        };
        start_thread(name, Self::run_event_loop);
        start_thread("standby".to_owned(), Self::run_standby);
    }

    fn run_event_loop(self: &Arc<Self>, event_loop: &EventLoop) {
        let mut takeover_time = 0;
        loop {
            let ids = event_loop.wait_for_due_lanes(false, || self.read_clock());
            let lanes = ids.into_iter().map(|id| self.get_or_start_lane(id));
            let mut lanes = Vec::from_iter(lanes.map(|lane| (lane.get_average_round_time(), lane)));
            lanes.sort_by_key(|(round_time, _)| *round_time);
            let mut total_time = 0;
            lanes.retain(|(round_time, lane)| {
                total_time += round_time;
                if total_time > MAX_INLINE_TIME {
                    lane.wake_thread();
                }
                total_time <= MAX_INLINE_TIME
            });
            if lanes.is_empty() {
                continue;
            }
            event_loop.set_running_rounds(true);
            // A busy loop postpones the timer before it expires, so the standby thread never wakes.
            let now = self.read_clock();
            if takeover_time < now + TAKEOVER_TIME / 2 {
                takeover_time = now + TAKEOVER_TIME;
                event_loop.takeover_timer.set_delay(Duration::from_micros(TAKEOVER_TIME));
            }
            lanes.iter().for_each(|(_, lane)| lane.run_due_round());
            event_loop.set_running_rounds(false);
        }
    }

    /// It runs no round, so no machine can block it.
    fn run_standby(self: &Arc<Self>, event_loop: &EventLoop) {
        let EventLoop { standby_runtime, takeover_timer, .. } = event_loop;
        loop {
            standby_runtime.block_on(poll_fn(|context| takeover_timer.poll_expiry(context)));
            while event_loop.state.lock().is_running_rounds {
                for id in event_loop.wait_for_due_lanes(true, || self.read_clock()) {
                    self.get_or_start_lane(id).wake_thread();
                }
            }
        }
    }
}
