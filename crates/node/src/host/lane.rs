//! Runs one machine in rounds: handle the queued events, flush, perform the effects.
//!
//! Waking a thread costs about as much as a short round, and a cascade has dozens of rounds in
//! series. So short rounds run on the event loop, or on the client's or worker's thread that delivers
//! an event. The lane's own thread runs long rounds and backlogs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use veract_config::LaneReport;
use veract_protocol::{LaneId, compute_moving_average};
use veract_state_machine::{Context, Instant, Machine, MachineStatus, Role};

use super::batch_writer::BatchWriter;
use super::event_loop::{MAX_INLINE_TIME, get_loop_index, is_loop_thread};
use super::event_loops::MAIN_LOOP_INDEX;
use super::inbox::{Event, Inbox, InboxCapacity, Queue};
use super::round_statistics::RoundStatistics;
use super::utilization::UtilizationMeter;
use super::{Host, read_wall_clock, spawn_thread};

/// Threads other than the event loop have no standby, so they run only rounds that average at most
/// this many microseconds.
const MAX_BORROWED_ROUND_TIME: u64 = 300;
/// A machine that stays inside one round for this long is reported as not ready.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Lane<R: Role> {
    pub id: LaneId,
    pub host: Arc<Host<R>>,
    pub capacity: InboxCapacity,
    pub batch_writer: BatchWriter,
    schedule: Mutex<Schedule<R::Machine>>,
    wakeup: Condvar,
    /// `None` until the machine is created.
    runner: Mutex<Option<Runner<R::Machine>>>,
    /// The last reports. Those of an unresponsive machine repeat their counters, which must not fall.
    reports: Mutex<Vec<LaneReport>>,
}

struct Schedule<M: Machine> {
    inbox: Inbox<M>,
    /// Whether a thread is creating the machine or running a round. It checks for work afterwards.
    is_running: bool,
    /// When the machine next needs a flush; `Instant::MAX` for never.
    deadline: Instant,
    /// Whether the lane's thread waits for `deadline`. Otherwise the loop with `loop_index` does.
    is_thread_responsible: bool,
    /// The loop that has last had an event or a round for the machine. No other has its due time.
    loop_index: usize,
    /// Exponential moving average, in microseconds.
    average_round_time: u64,
}

impl<M: Machine> Schedule<M> {
    fn get_due_time(&self) -> Instant {
        if self.inbox.is_empty() { self.deadline } else { 0 }
    }
}

/// What only the thread that runs a round uses.
struct Runner<M: Machine> {
    machine: M,
    /// The events that have left the schedule's inbox. While any remain, the deadline is 0.
    events: Inbox<M>,
    counters: BTreeMap<&'static str, u64>,
    statistics: RoundStatistics,
    utilization: UtilizationMeter,
}

type ScheduleGuard<'a, R> = MutexGuard<'a, Schedule<<R as Role>::Machine>>;

impl<R: Role> Lane<R> {
    /// Starts the lane's thread, which creates the machine. Events queue up meanwhile.
    pub fn start(host: Arc<Host<R>>, id: LaneId) -> Arc<Self> {
        let schedule = Mutex::new(Schedule {
            inbox: Inbox::new(),
            is_running: true,
            deadline: 0,
            is_thread_responsible: true,
            loop_index: MAIN_LOOP_INDEX,
            average_round_time: 0,
        });
        let (capacity, (batch_writer, wakeup, runner)) = (InboxCapacity::new(), Default::default());
        let reports = Mutex::new(vec![build_report(id, MachineStatus::default(), BTreeMap::new())]);
        let lane =
            Arc::new(Self { id, host, capacity, batch_writer, schedule, wakeup, runner, reports });
        let thread_lane = lane.clone();
        spawn_thread(format!("lane-{id}"), move || match thread_lane.create_machine() {
            Ok(()) => thread_lane.run_lane_thread(),
            Err(error) => thread_lane.host.halt(format!("cannot start lane {id}: {error}")),
        });
        lane
    }

    /// Queues `event`. The caller follows with [`Self::request_round`] or [`Self::run_or_request_round`].
    pub fn push_event(&self, event: Event<R::Machine>) {
        let now = self.host.read_clock();
        let queue = event.get_peer().map_or(Queue::Nodes, |peer| self.host.select_queue(peer));
        self.schedule.lock().inbox.push(queue, now, event);
    }

    /// Leaves the queued events to a later round: of the event loop if that is the caller, and
    /// otherwise of the lane's thread.
    pub fn request_round(&self) {
        let schedule = self.schedule.lock();
        if !schedule.is_running {
            self.assign_next_round(schedule, is_loop_thread());
        }
    }

    /// Runs one round on the calling thread if that is likely to be short. The event loop first
    /// reads its other connections.
    pub fn run_or_request_round(self: &Arc<Self>) {
        let mut schedule = self.schedule.lock();
        if schedule.is_running || schedule.inbox.is_empty() {
            return;
        }
        if !is_loop_thread() && schedule.average_round_time <= MAX_BORROWED_ROUND_TIME {
            self.run_round(&mut schedule);
        }
        let is_for_loop = is_loop_thread() || schedule.get_due_time() > self.host.read_clock();
        self.assign_next_round(schedule, is_for_loop);
    }

    /// Runs the round for which the event loop has woken, unless another thread has done so.
    pub fn run_due_round(self: &Arc<Self>) {
        let mut schedule = self.schedule.lock();
        self.host.event_loops[schedule.loop_index].clear_due_time(self.id);
        if schedule.is_running {
            return;
        }
        if schedule.get_due_time() <= self.host.read_clock() {
            self.run_round(&mut schedule);
        }
        self.assign_next_round(schedule, true);
    }

    /// Passes the round for which the event loop has woken to the lane's thread.
    pub fn wake_thread(&self) {
        let schedule = self.schedule.lock();
        self.host.event_loops[schedule.loop_index].clear_due_time(self.id);
        if !schedule.is_running {
            self.assign_next_round(schedule, false);
        }
    }

    pub fn get_average_round_time(&self) -> u64 {
        self.schedule.lock().average_round_time
    }

    /// Requires that no round is running.
    fn assign_next_round(&self, mut schedule: ScheduleGuard<'_, R>, is_for_loop: bool) {
        if self.host.is_halted() {
            return;
        }
        schedule.is_thread_responsible = !is_for_loop;
        if is_for_loop {
            if let Some(index) = get_loop_index().filter(|index| *index != schedule.loop_index) {
                self.host.event_loops[schedule.loop_index].clear_due_time(self.id);
                schedule.loop_index = index;
            }
            self.host.event_loops[schedule.loop_index].set_due_time(
                self.id,
                schedule.get_due_time(),
                self.host.read_clock(),
            );
        } else {
            self.host.event_loops[schedule.loop_index].clear_due_time(self.id);
            drop(schedule);
            self.wakeup.notify_one();
        }
    }

    /// Returns a report for each lane of the machine. The first is for its own, and has the counters.
    pub fn build_reports(&self) -> Vec<LaneReport> {
        let runner = self.runner.try_lock_for(STATUS_TIMEOUT);
        let mut reports = self.reports.lock();
        if let Some(Some(runner @ Runner { machine, .. })) = runner.as_deref() {
            let others = machine.list_lane_statuses().into_iter();
            *reports = vec![build_report(self.id, machine.get_status(), runner.list_counters())];
            reports
                .extend(others.map(|(lane, status)| build_report(lane, status, BTreeMap::new())));
        } else {
            let reason = if runner.is_some() { "starting" } else { "the machine is unresponsive" };
            for report in reports.iter_mut() {
                (report.unready_reason, report.gauges) = (Some(reason.to_owned()), BTreeMap::new());
                report.condition = Default::default();
            }
        }
        drop(runner);
        reports[0].gauges.insert("inbox_bytes".to_owned(), self.capacity.get_used_bytes() as u64);
        reports.clone()
    }

    fn create_machine(&self) -> veract_protocol::Result<()> {
        let registry = self.host.get_registry();
        let machine = self.host.role.create_machine(self.id, &registry, rand::random())?;
        let (events, (counters, statistics, utilization)) = (Inbox::new(), Default::default());
        *self.runner.lock() = Some(Runner { machine, events, counters, statistics, utilization });
        Ok(())
    }

    fn run_lane_thread(self: &Arc<Self>) {
        let mut schedule = self.schedule.lock();
        schedule.is_running = false;
        while !self.host.is_halted() {
            let (due_time, now) = (schedule.get_due_time(), self.host.read_clock());
            if schedule.is_running || !schedule.is_thread_responsible || due_time == Instant::MAX {
                self.wakeup.wait(&mut schedule);
            } else if due_time <= now {
                self.run_round(&mut schedule);
            } else if schedule.average_round_time <= MAX_INLINE_TIME {
                schedule.is_thread_responsible = false;
                self.host.event_loops[schedule.loop_index].set_due_time(self.id, due_time, now);
            } else {
                self.wakeup.wait_for(&mut schedule, Duration::from_micros(due_time - now));
            }
        }
    }

    /// Requires that no round is running. `schedule` is unlocked during the round.
    fn run_round(self: &Arc<Self>, schedule: &mut ScheduleGuard<'_, R>) {
        if self.host.is_halted() {
            return;
        }
        schedule.is_running = true;
        let (deadline, round_time) = MutexGuard::unlocked(schedule, || {
            let mut runner = self.runner.lock();
            let runner = runner.as_mut().expect("is_running is set until the machine exists");
            runner.events.append(&mut self.schedule.lock().inbox);
            // Read after the events, so that it is at least as new as the one that prepared them.
            let registry = self.host.get_registry();
            runner.statistics.begin_round();
            let start_time = self.host.read_clock();
            let mut context = Context::new(start_time, read_wall_clock(), registry);
            context.wakeup_latency = self.host.stall_meter.get_wakeup_latency();
            context.utilization_percent = runner.utilization.measure_percent(start_time);
            runner.handle_events(&mut context, || self.host.read_clock());
            self.perform_effects(context.effects, &mut runner.counters);
            let round_time = self.host.read_clock() - start_time;
            runner.statistics.end_round(self.id, round_time);
            runner.utilization.record_round(round_time);
            (runner.get_deadline(), round_time)
        });
        schedule.is_running = false;
        schedule.deadline = deadline.unwrap_or(Instant::MAX);
        schedule.average_round_time =
            compute_moving_average(schedule.average_round_time, round_time, 7);
    }
}

fn build_report(
    lane: LaneId,
    status: MachineStatus,
    counters: BTreeMap<String, u64>,
) -> LaneReport {
    let gauges = status.gauges.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
    LaneReport {
        lane,
        unready_reason: status.unready_reason,
        condition: status.condition,
        gauges,
        counters,
    }
}

impl<M: Machine> Runner<M> {
    fn handle_events(
        &mut self,
        context: &mut Context<M::Completion>,
        read_clock: impl Fn() -> Instant,
    ) {
        self.events.drain_round(read_clock, |event, wait_time| {
            self.statistics.record_wait(wait_time);
            match event {
                Event::Input { from, input, .. } => self.machine.handle_input(context, from, input),
                Event::Completion(result) => self.machine.handle_completion(context, result),
                Event::Disconnect(peer) => self.machine.handle_disconnect(context, peer),
                Event::Flush => {}
            }
        });
        self.machine.flush(context);
    }

    fn get_deadline(&self) -> Option<Instant> {
        if self.events.is_empty() { self.machine.get_deadline() } else { Some(0) }
    }

    fn list_counters(&self) -> BTreeMap<String, u64> {
        let counters = self.counters.clone().into_iter().chain(self.statistics.list_counters());
        counters.map(|(name, value)| (name.to_owned(), value)).collect()
    }
}
