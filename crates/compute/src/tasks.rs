//! Runs multi-step work, such as a restore, as `async` code inside a machine.
//!
//! A task performs no I/O. What it awaits becomes an effect of the machine, and it is woken and
//! polled only within the machine's calls, so a seeded run is repeatable.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Poll, Wake, Waker},
};

use futures::{StreamExt, channel::oneshot, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use veract_packets::{Packet, Request, Response};
use veract_protocol::{Error, Identity, LaneId, Registry, Result};
use veract_state_machine::{Address, Effect, Instant, Peer, TaskKind};
use veract_vm::{HostError, Vm};

use crate::{
    Context,
    local_states::{LocalStates, StateStore},
    modules::{ModuleCache, ModuleLocks},
    replay_gate::ReplayGate,
    replicas::ReplicaSelector,
};

/// A failure of the engine counts for this long, which spans several retries of its slot.
const ENGINE_FAILURE_RETENTION: u64 = 3 * veract_protocol::SECOND;

/// The result of a worker's closure, on its way to the task that awaits it.
pub struct Completion(Box<dyn FnOnce() + Send>);

impl Completion {
    pub(crate) fn resume_task(self) {
        self.0();
    }
}

/// What a task reports to its machine. Each module defines its own types, and so needs no import of
/// the machine that dispatches them.
pub struct Event(Box<dyn Any + Send>);

impl Event {
    /// Passes the event to `handle` if it is a `T`, and otherwise returns it.
    pub fn dispatch<T: Any>(self, handle: impl FnOnce(T)) -> Result<(), Self> {
        self.0.downcast().map(|event| handle(*event)).map_err(Self)
    }
}

/// A task that waits for a response or, without `peer`, only for its deadline.
struct Waiter {
    peer: Option<Peer>,
    deadline: Instant,
    sender: oneshot::Sender<Result<Response>>,
}

struct Mailbox {
    now: Instant,
    registry: Arc<Registry>,
    /// Starts at a random value, so that a response to an earlier incarnation matches nothing.
    next_waiter_id: u64,
    waiters: BTreeMap<u64, Waiter>,
    deadlines: BTreeSet<(Instant, u64)>,
    new_tasks: Vec<BoxFuture<'static, ()>>,
    effects: Vec<Effect<Completion>>,
    events: Vec<Event>,
    last_engine_failure: Option<(Instant, String)>,
}

impl Mailbox {
    fn add_waiter(
        &mut self,
        peer: Option<Peer>,
        timeout: u64,
    ) -> (u64, oneshot::Receiver<Result<Response>>) {
        let (id, deadline) = (self.next_waiter_id, self.now + timeout);
        let (sender, receiver) = oneshot::channel();
        self.next_waiter_id = id.wrapping_add(1);
        self.waiters.insert(id, Waiter { peer, deadline, sender });
        self.deadlines.insert((deadline, id));
        (id, receiver)
    }

    /// Dropping the returned waiter wakes its task without a response.
    fn remove_waiter(&mut self, id: u64) -> Option<Waiter> {
        self.waiters.remove(&id).inspect(|waiter| _ = self.deadlines.remove(&(waiter.deadline, id)))
    }
}

/// What the tasks of one machine share.
pub struct Environment {
    pub identity: Identity,
    pub lane: LaneId,
    pub modules: Arc<ModuleCache>,
    pub local_states: Option<LocalStates>,
    pub module_locks: ModuleLocks,
    pub replay_gate: ReplayGate,
    pub replicas: Mutex<ReplicaSelector>,
    /// The shards that the machine follows without a committee membership.
    pub standby_shards: Mutex<BTreeSet<veract_protocol::ShardId>>,
    mailbox: Mutex<Mailbox>,
}

/// A task's handle to its machine. Worker closures use only `identity`, `local_states` and [`Io::vm`].
#[derive(Clone)]
pub struct Io(Arc<Environment>);

impl Deref for Io {
    type Target = Environment;

    fn deref(&self) -> &Environment {
        &self.0
    }
}

impl Io {
    pub fn new(
        identity: Identity,
        lane: LaneId,
        modules: Arc<ModuleCache>,
        state_store: Option<Arc<dyn StateStore>>,
        replay_gate: ReplayGate,
        registry: &Registry,
        seed: u64,
    ) -> Self {
        let (waiters, deadlines, new_tasks, effects, events, module_locks) = Default::default();
        let registry = Arc::new(registry.clone());
        let mailbox = Mailbox {
            now: 0,
            registry,
            next_waiter_id: seed,
            waiters,
            deadlines,
            new_tasks,
            effects,
            events,
            last_engine_failure: None,
        };
        let replicas = ReplicaSelector::new(identity.node_id).into();
        Self(Arc::new(Environment {
            local_states: state_store.map(|store| LocalStates::new(store, &identity)),
            identity,
            lane,
            modules,
            module_locks,
            replay_gate,
            replicas,
            standby_shards: Mutex::default(),
            mailbox: mailbox.into(),
        }))
    }

    /// Keeps `error` for [`Self::find_engine_failure`] if it is this host's, and not one module's or state's.
    pub fn record_host_error(&self, error: &HostError) {
        if let HostError::Engine(_) = error {
            let mut mailbox = self.mailbox.lock();
            mailbox.last_engine_failure = Some((mailbox.now, error.to_string()));
        }
    }

    /// Returns why a guest could not run, unless the retries have ceased to fail.
    pub fn find_engine_failure(&self) -> Option<String> {
        let mailbox = self.mailbox.lock();
        let (time, cause) = mailbox.last_engine_failure.as_ref()?;
        (mailbox.now < time + ENGINE_FAILURE_RETENTION).then(|| cause.clone())
    }

    pub fn vm(&self) -> &Vm {
        self.modules.vm()
    }

    pub fn now(&self) -> Instant {
        self.mailbox.lock().now
    }

    pub fn registry(&self) -> Arc<Registry> {
        self.mailbox.lock().registry.clone()
    }

    /// Starts the task that `build_task` returns. It first runs in the next [`Tasks::poll_tasks`].
    pub fn start_task<F: Future<Output = ()> + Send + 'static>(
        &self,
        build_task: impl FnOnce(Self) -> F,
    ) {
        let task = Box::pin(build_task(self.clone()));
        self.mailbox.lock().new_tasks.push(task);
    }

    pub fn emit_event(&self, event: impl Any + Send) {
        self.mailbox.lock().events.push(Event(Box::new(event)));
    }

    /// Adds to the counter with the metric name `name`.
    pub fn count(&self, name: &'static str, amount: u64) {
        self.mailbox.lock().effects.push(Effect::Count(name, amount));
    }

    pub fn send_packet(&self, to: Address, packet: Packet) {
        self.mailbox.lock().effects.push(Effect::Send(to, packet));
    }

    pub async fn sleep(&self, duration: u64) {
        let (_, receiver) = self.mailbox.lock().add_waiter(None, duration);
        _ = receiver.await;
    }

    /// Returns the response, or `Unavailable` after `timeout` or a disconnection.
    pub async fn send_request(
        &self,
        to: Address,
        request: Request,
        timeout: u64,
    ) -> Result<Response> {
        self.try_request(to, request, timeout).await.unwrap_or_else(|| {
            Err(Error::Unavailable(format!("a storage node of lane {} did not answer", to.lane)))
        })
    }

    /// Returns the response, or `None` after `timeout` or a disconnection.
    pub async fn try_request(
        &self,
        to: Address,
        request: Request,
        timeout: u64,
    ) -> Option<Result<Response>> {
        let (id, receiver) = self.mailbox.lock().add_waiter(Some(to.peer), timeout);
        self.send_packet(to, Packet::Request { id, request: Box::new(request) });
        receiver.await.ok()
    }

    /// Runs `work` in the worker pool for `kind`.
    pub async fn run_on_worker<T: Send + 'static>(
        &self,
        kind: TaskKind,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (io, (sender, receiver)) = (self.clone(), oneshot::channel());
        let closure = move || {
            let value = work(&io);
            Completion(Box::new(move || _ = sender.send(value)))
        };
        self.mailbox.lock().effects.push(Effect::Spawn(kind, Box::new(closure)));
        match receiver.await {
            Ok(value) => value,
            // The host drops a closure only when the node stops.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// The running tasks of one machine.
pub struct Tasks {
    io: Io,
    running: FuturesUnordered<BoxFuture<'static, ()>>,
    wake_flag: Arc<WakeFlag>,
}

impl Tasks {
    pub fn new(io: Io) -> Self {
        Self { io, running: FuturesUnordered::new(), wake_flag: Arc::default() }
    }

    pub fn handle_response(&mut self, peer: Peer, id: u64, response: Result<Response>) {
        let mut mailbox = self.io.mailbox.lock();
        if mailbox.waiters.get(&id).is_some_and(|waiter| waiter.peer == Some(peer))
            && let Some(waiter) = mailbox.remove_waiter(id)
        {
            _ = waiter.sender.send(response);
        }
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        let Mailbox { waiters, deadlines, .. } = &mut *self.io.mailbox.lock();
        for (id, waiter) in waiters.extract_if(.., |_, waiter| waiter.peer == Some(peer)) {
            deadlines.remove(&(waiter.deadline, id));
        }
    }

    /// Polls until every task waits, and returns the events that the tasks emitted.
    pub fn poll_tasks(&mut self, context: &mut Context) -> Vec<Event> {
        self.advance_time(context);
        loop {
            let new_tasks = std::mem::take(&mut self.io.mailbox.lock().new_tasks);
            if !self.wake_flag.0.swap(false, Relaxed) && new_tasks.is_empty() {
                break;
            }
            self.running.extend(new_tasks);
            let waker = Waker::from(self.wake_flag.clone());
            let mut task_context = std::task::Context::from_waker(&waker);
            while self.running.poll_next_unpin(&mut task_context) == Poll::Ready(Some(())) {}
        }
        let mut mailbox = self.io.mailbox.lock();
        context.effects.append(&mut mailbox.effects);
        std::mem::take(&mut mailbox.events)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let mailbox = self.io.mailbox.lock();
        if self.wake_flag.0.load(Relaxed)
            || !mailbox.new_tasks.is_empty()
            || !mailbox.effects.is_empty()
        {
            return Some(0);
        }
        // A lane without a committee membership has no other deadline that would advance `mailbox.now`.
        let failure_expiry = (mailbox.last_engine_failure.as_ref())
            .map(|(time, _)| time + ENGINE_FAILURE_RETENTION)
            .filter(|expiry| *expiry > mailbox.now);
        let next_wake = mailbox.deadlines.first().map(|(deadline, _)| *deadline);
        next_wake.into_iter().chain(failure_expiry).min()
    }

    fn advance_time(&mut self, context: &Context) {
        let mut mailbox = self.io.mailbox.lock();
        mailbox.now = context.now;
        if mailbox.registry.version() != context.registry.version() {
            mailbox.registry = context.registry.clone();
        }
        while let Some(&(deadline, id)) = mailbox.deadlines.first()
            && deadline <= context.now
        {
            mailbox.remove_waiter(id);
        }
    }
}

impl Drop for Tasks {
    /// Queued tasks and closures hold the mailbox that holds them.
    fn drop(&mut self) {
        let mut mailbox = self.io.mailbox.lock();
        mailbox.new_tasks.clear();
        mailbox.effects.clear();
    }
}
