//! Starts, runs and stops nodes, in the same way as the node runtime.

use std::{collections::BTreeMap, fmt::Write, mem, sync::Arc};

use rand::RngExt;
use veract_compute::{ComputeOptions, ComputeRole, MemoryStateStore, StateRecords};
use veract_log_store::{DiskSnapshot, LaneLog, MemoryDisk, Store};
use veract_protocol::{
    Height, LaneId, NodeId, NodeRole, Registry, testing::build_identity, work::take_work,
};
use veract_scheduler::SchedulerRole;
use veract_state_machine::{Address, Effect, Instant, MachineStatus, Peer, TaskKind, WakeupMeter};
use veract_storage::{Archive, StorageRole};

use super::{Event, LaneEvent, World, jobs::Job};
use crate::{
    Fault, Lie,
    costs::compute_round_cost,
    cpu::{Cpu, Thread},
    host::{AnyMachine, AnyRole, Completion, Input, Round},
};

/// One machine of the network. It outlives the processes that run on it.
pub(crate) struct Node {
    pub role: NodeRole,
    pub disk: MemoryDisk,
    pub backup: DiskSnapshot,
    /// The disk of a compute unit, and its contents at an earlier start.
    pub states: Arc<MemoryStateStore>,
    pub earlier_states: StateRecords,
    /// Rises at each start and stop.
    pub generation: u64,
    pub process: Option<Process>,
    pub lie: Option<Lie>,
    /// Whether an earlier `lie` has ended.
    pub has_lied: bool,
    /// The number of active faults that keep the node down, and that keep it paused.
    pub stop_count: usize,
    pub pause_count: usize,
    /// When `pause_count` last rose from 0.
    pub paused_at: Instant,
    /// Only pauses count, and no wait for the cores of `cpu`.
    pub wakeups: WakeupMeter,
    pub clock_offset: i64,
    pub extra_task_delay: u64,
    pub(super) cpu: Cpu<Job>,
    pub(super) next_cpu_event: Option<Instant>,
    /// Whether the disk has lost durable data, and the node has not caught up since.
    pub is_rolled_back: bool,
    /// When the disk last lost durable data.
    pub damaged_at: Option<Instant>,
    /// That of the last process, which also reads the disk while the node is down.
    pub archive: Option<Arc<Archive>>,
    /// The highest certificate with this node's vote, since its disk last lost durable data.
    pub voted_heights: BTreeMap<LaneId, Height>,
    /// Every start begins with this one, as if the node had lost its cached registry.
    initial_registry: Arc<Registry>,
}

pub(crate) struct Process {
    pub registry: Arc<Registry>,
    pub lanes: BTreeMap<LaneId, Lane>,
    pub role: Box<dyn AnyRole>,
    pub store: Option<Arc<Store>>,
    pub started_at: Instant,
    /// The tasks that a [`Fault::HungDisk`] has blocked.
    blocked_tasks: Vec<(LaneId, LaneEvent)>,
}

pub(crate) struct Lane {
    pub machine: Box<dyn AnyMachine>,
    /// The Raft log of a storage machine that has one.
    log: Option<LaneLog>,
    /// The committed height of `log` that the oracle has seen.
    observed_height: Height,
    inputs: Vec<Input>,
    next_round: Option<Instant>,
    /// Whether the last round still waits for its CPU time.
    is_busy: bool,
    /// Whether another round must follow that one.
    is_round_due: bool,
}

impl Node {
    /// Whether a false statement of this node may exist.
    pub fn is_dishonest(&self) -> bool {
        self.lie.is_some() || self.has_lied
    }

    pub fn find_unready_reason(&self) -> Option<String> {
        let Some(process) = &self.process else { return Some("down".to_owned()) };
        let mut statuses = process.list_statuses();
        statuses.find_map(|(id, status)| Some(format!("lane {id}: {}", status.unready_reason?)))
    }
}

impl Process {
    fn list_statuses(&self) -> impl Iterator<Item = (LaneId, MachineStatus)> {
        self.lanes.iter().flat_map(|(id, lane)| lane.machine.list_statuses(*id))
    }
}

impl World {
    /// Returns the value of a gauge of one machine; `None` if the machine does not run.
    pub fn get_gauge(&self, node: NodeId, lane: LaneId, name: &str) -> Option<u64> {
        let statuses = self.nodes[&node].process.as_ref()?.list_statuses();
        let mut gauges =
            statuses.filter(|(id, _)| *id == lane).flat_map(|(_, status)| status.gauges);
        gauges.find(|(gauge, _)| *gauge == name).map(|(_, value)| value)
    }

    pub fn get_registry_version(&self, node: NodeId) -> Option<u64> {
        Some(self.nodes[&node].process.as_ref()?.registry.version())
    }

    /// Returns the replica that leads `lane` in the highest term.
    pub fn find_leader(&self, lane: LaneId) -> Option<NodeId> {
        (self.list_nodes(NodeRole::Storage).into_iter())
            .filter(|node| self.get_gauge(*node, lane, "replication_is_leader") == Some(1))
            .max_by_key(|node| self.get_gauge(*node, lane, "replication_term"))
    }

    pub(crate) fn get_node_mut(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("the node is registered")
    }

    /// Creates the nodes that the certified registry has added.
    pub(crate) fn start_registered_nodes(&mut self) {
        let registry = self.oracle.registry().clone();
        for registered in &registry.nodes()[self.nodes.len()..] {
            let node = Node {
                role: registered.role,
                disk: MemoryDisk::new(self.random.random()),
                backup: DiskSnapshot::default(),
                states: Arc::default(),
                earlier_states: StateRecords::new(),
                generation: 0,
                process: None,
                lie: None,
                has_lied: false,
                stop_count: 0,
                pause_count: 0,
                paused_at: 0,
                wakeups: WakeupMeter::default(),
                clock_offset: 0,
                extra_task_delay: 0,
                cpu: Cpu::new(self.layout.costs.map_or(1, |costs| costs.core_count)),
                next_cpu_event: None,
                is_rolled_back: false,
                damaged_at: None,
                archive: None,
                voted_heights: BTreeMap::new(),
                initial_registry: registry.clone(),
            };
            self.nodes.insert(registered.id, node);
            self.start_node(registered.id);
        }
    }

    /// Starts the node unless it runs or a fault keeps it down.
    pub(crate) fn start_node(&mut self, id: NodeId) {
        let node = &self.nodes[&id];
        if node.process.is_some() || node.stop_count > 0 {
            return;
        }
        let registry = node.initial_registry.clone();
        let identity = build_identity(&registry, id);
        let (mut store, mut archive) = (None, None);
        let role: Box<dyn AnyRole> = match node.role {
            NodeRole::Scheduler => {
                Box::new(SchedulerRole::new(identity).with_cache_limits(self.layout.cache_limits))
            }
            NodeRole::Compute => {
                let memory_budget_bytes = self.layout.compute_memory_bytes;
                let options = ComputeOptions {
                    memory_budget_bytes,
                    state_store: self.layout.has_local_states.then(|| node.states.clone() as _),
                    ..ComputeOptions::default()
                };
                Box::new(ComputeRole::with_vm(
                    identity,
                    options,
                    self.virtual_machines.units.clone(),
                ))
            }
            NodeRole::Storage => {
                let options = self.layout.store_options.clone();
                match Store::open(Arc::new(node.disk.clone()), identity.network_id, options) {
                    Ok(opened) => {
                        let mut role = StorageRole::new(identity, store.insert(opened).clone());
                        if let Some(options) = self.layout.archive.clone() {
                            role = role.with_archive(options);
                        }
                        archive = role.archive().cloned();
                        Box::new(
                            role.with_cache_limits(self.layout.cache_limits)
                                .with_speculation(self.layout.is_speculative)
                                .with_max_fan_out(self.layout.max_fan_out),
                        )
                    }
                    Err(error) => return self.halt_node(id, &error.to_string()),
                }
            }
        };
        for (store, (lane, height)) in store.iter().cycle().zip(&node.voted_heights) {
            self.oracle.check_durability(id, *lane, *height, &store.open_lane(*lane));
        }
        let (lanes, blocked_tasks) = Default::default();
        let process = Process { registry, lanes, role, store, started_at: self.now, blocked_tasks };
        let node = self.get_node_mut(id);
        node.archive = archive;
        (node.process, node.generation) = (Some(process), node.generation + 1);
        self.wake_lanes(id);
    }

    /// Ends the node's process. Peers notice only if `closes_connections`.
    pub(crate) fn stop_node(&mut self, id: NodeId, closes_connections: bool) {
        let node = self.get_node_mut(id);
        node.generation += 1;
        node.cpu.clear_jobs();
        if node.process.take().is_some() && closes_connections {
            self.close_connections(id);
        }
        self.network.connections.retain(|(first, second), _| *first != id && *second != id);
    }

    /// Starts the machines that the node's registry requires, and flushes all its machines.
    pub(crate) fn wake_lanes(&mut self, id: NodeId) {
        let Some(process) = &self.nodes[&id].process else { return };
        let mut lanes = process.role.list_lanes(&process.registry);
        lanes.extend(process.lanes.keys());
        lanes.into_iter().for_each(|lane| self.push_input(id, lane, None));
    }

    pub(super) fn report_disconnect(&mut self, id: NodeId, peer: Peer) {
        let Some(process) = &self.nodes[&id].process else { return };
        for lane in Vec::from_iter(process.lanes.keys().copied()) {
            self.push_input(id, lane, Some(Input::Disconnect(peer)));
        }
    }

    /// Queues `input` and a round, after creating the machine if necessary.
    pub(super) fn push_input(&mut self, id: NodeId, lane: LaneId, input: Option<Input>) {
        let Some(process) = self.nodes.get_mut(&id).and_then(|node| node.process.as_mut()) else {
            return;
        };
        let is_raft_log = process.registry.parameters().get_committing_lane(lane) == lane
            && !lane.is_request_machine();
        let state = process.lanes.entry(lane).or_insert_with(|| Lane {
            machine: (process.role.create_machine(lane, &process.registry, self.random.random()))
                .unwrap_or_else(|error| {
                    panic!("progress: node {id} cannot start lane {lane}: {error}")
                }),
            log: process.store.as_ref().filter(|_| is_raft_log).map(|store| store.open_lane(lane)),
            observed_height: 0,
            inputs: Vec::new(),
            next_round: None,
            is_busy: false,
            is_round_due: false,
        });
        state.inputs.extend(input);
        let time = self.draw_time(self.layout.round_delay);
        self.schedule_round(id, lane, time);
    }

    pub(super) fn run_lane_event(&mut self, id: NodeId, lane: LaneId, event: LaneEvent) {
        let _span = tracing::error_span!("", time = self.now, node = %id).entered();
        let is_failing = self
            .has_fault(|fault| matches!(fault, Fault::HostFailures(nodes) if nodes.contains(&id)));
        let mut draw_mask = || self.random.random::<u64>() & self.random.random::<u64>();
        self.virtual_machines.units.inject_failures(if is_failing { draw_mask() } else { 0 });
        match event {
            LaneEvent::Round => self.run_round(id, lane),
            LaneEvent::Task(TaskKind::Sync | TaskKind::Background, _)
                if self
                    .has_fault(|fault| matches!(fault, Fault::HungDisk(node) if *node == id)) =>
            {
                let process = self.get_node_mut(id).process.as_mut().expect("it has an event");
                process.blocked_tasks.push((lane, event));
            }
            LaneEvent::Task(kind, task) => self.run_task(id, lane, kind, task),
            LaneEvent::Completion(completion) => {
                self.push_input(id, lane, Some(Input::Completion(completion)))
            }
        }
    }

    pub(crate) fn resume_disk_tasks(&mut self, id: NodeId) {
        let Some(process) = &mut self.get_node_mut(id).process else { return };
        for (lane, event) in mem::take(&mut process.blocked_tasks) {
            self.schedule_lane_event(self.now, id, lane, event);
        }
    }

    fn run_task(
        &mut self,
        id: NodeId,
        lane: LaneId,
        kind: TaskKind,
        task: impl FnOnce() -> Completion,
    ) {
        let Some(scale) = self.get_cost_scale(id) else {
            let time = self.draw_time(self.layout.round_delay);
            return self.schedule_lane_event(time, id, lane, LaneEvent::Completion(task()));
        };
        take_work();
        let job = Job::Input(lane, Input::Completion(task()));
        let cost = compute_round_cost(0, 0)
            + self.take_operation_cost(id, scale)
            + self.take_execution_cost();
        let thread = Thread::Worker {
            id: self.event_count,
            has_low_priority: matches!(kind, TaskKind::Bulk | TaskKind::Coding),
        };
        self.add_job(id, thread, cost, job);
    }

    /// Lists the status of every machine, for the report of a failure.
    pub(crate) fn describe_nodes(&self) -> String {
        let mut text = String::new();
        for (registered, node) in
            self.oracle.registry().nodes().iter().zip(self.nodes.values()).take(32)
        {
            let version = node.process.as_ref().map(|process| process.registry.version());
            _ = writeln!(
                text,
                "node {} {} {:?}, lie {:?}, registry {version:?}",
                registered.id, node.role, registered.status, node.lie
            );
            for (id, mut status) in node.process.iter().flat_map(Process::list_statuses) {
                status.gauges.retain(|(_, value)| *value > 0);
                if !status.gauges.is_empty() || status.unready_reason.is_some() {
                    _ = writeln!(
                        text,
                        "  lane {id}: {:?} {:?}",
                        status.unready_reason, status.gauges
                    );
                }
            }
        }
        text
    }

    fn schedule_lane_event(&mut self, time: Instant, node: NodeId, lane: LaneId, event: LaneEvent) {
        let generation = self.nodes[&node].generation;
        self.schedule_event(time, Event::Lane { node, generation, lane, event });
    }

    fn schedule_round(&mut self, id: NodeId, lane: LaneId, time: Instant) {
        if let Some(process) = &mut self.get_node_mut(id).process
            && let Some(state) = process.lanes.get_mut(&lane)
            && state.next_round.is_none_or(|next_round| time < next_round)
        {
            state.next_round = Some(time);
            self.schedule_lane_event(time, id, lane, LaneEvent::Round);
        }
    }

    fn run_round(&mut self, id: NodeId, lane: LaneId) {
        let (now, time, scale) = (self.now, self.get_time(), self.get_cost_scale(id));
        let node = self.get_node_mut(id);
        let Some(process) = &mut node.process else { return };
        let Some(state) = process.lanes.get_mut(&lane) else { return };
        if state.next_round.take_if(|time| *time == now).is_none() || node.pause_count > 0 {
            return;
        }
        if state.is_busy {
            state.is_round_due = true;
            return;
        }
        let input_count = state.inputs.len();
        take_work();
        let effects = state.machine.run_round(Round {
            lane,
            now: now - process.started_at,
            wall_time: time.saturating_add_signed(node.clock_offset),
            wakeup_latency: node.wakeups.get_latency(now),
            registry: process.registry.clone(),
            inputs: mem::take(&mut state.inputs),
        });
        state.is_busy = true;
        let committed_height = state.log.as_ref().map_or(0, LaneLog::get_committed_height);
        let has_committed =
            mem::replace(&mut state.observed_height, committed_height) != committed_height;
        let store = process.store.clone().filter(|_| has_committed);
        let cost = scale.map(|scale| {
            self.take_operation_cost(id, scale)
                + compute_round_cost(input_count, count_sends(&effects))
        });
        if let Some(store) = store {
            self.observe_commit(id, lane, &store);
        }
        match cost.map(|cost| cost + self.take_execution_cost()) {
            Some(cost) => self.add_job(id, Thread::Machine(lane), cost, Job::Round(lane, effects)),
            None => self.finish_round(id, lane, effects),
        }
    }

    pub(super) fn finish_round(
        &mut self,
        id: NodeId,
        lane: LaneId,
        effects: Vec<Effect<Completion>>,
    ) {
        let process = self.get_node_mut(id).process.as_mut().expect("a stop ends the node's jobs");
        let state = process.lanes.get_mut(&lane).expect("the machine has run");
        state.is_busy = false;
        let deadline =
            if mem::take(&mut state.is_round_due) { Some(0) } else { state.machine.get_deadline() };
        if let Some(deadline) = deadline.map(|deadline| deadline.saturating_add(process.started_at))
        {
            let time = deadline.max(self.draw_time(self.layout.round_delay));
            self.schedule_round(id, lane, time);
        }
        self.perform_effects(id, lane, effects);
    }

    /// Runs before the effects of the round, so the oracle knows a block before any other node does.
    fn observe_commit(&mut self, id: NodeId, lane: LaneId, store: &Store) {
        let Some(certificate) = self.oracle.observe_log(id, lane, store) else { return };
        let heights = self.oracle.list_committed_heights(lane);
        for (signer, _) in &certificate.signatures {
            let node = self.get_node_mut(*signer);
            if node.is_rolled_back {
                continue;
            }
            node.voted_heights.extend(heights.iter().copied());
            let Some(store) = node.process.as_ref().and_then(|process| process.store.as_ref())
            else {
                continue;
            };
            for (lane, height) in &heights {
                assert!(
                    store.open_lane(*lane).get_last_height() >= *height,
                    "P1: node {signer} voted without block {height} of lane {lane}"
                );
            }
        }
        self.start_registered_nodes();
        self.check_archive_records();
    }

    fn perform_effects(&mut self, id: NodeId, lane: LaneId, effects: Vec<Effect<Completion>>) {
        let mut source_lane = lane;
        for effect in effects {
            match effect {
                Effect::SelectLane(selected) => source_lane = selected,
                Effect::Send(to, packet) => self.send_from_node(id, source_lane, to, packet),
                Effect::Broadcast(nodes, packet) => {
                    for node in nodes {
                        self.send_from_node(
                            id,
                            source_lane,
                            Address::for_node(node, source_lane),
                            packet.clone(),
                        );
                    }
                }
                Effect::SendLocal(machine, message) => {
                    self.push_input(id, machine, Some(Input::Completion(message)))
                }
                Effect::Spawn(kind, task) => {
                    let base_delay = match kind {
                        TaskKind::Sync => self.layout.task_delay + self.extra_sync_delay,
                        _ if self.layout.costs.is_some() => self.layout.round_delay,
                        _ => self.layout.task_delay,
                    };
                    let time = self.draw_time(base_delay + self.nodes[&id].extra_task_delay);
                    self.schedule_lane_event(time, id, lane, LaneEvent::Task(kind, task));
                }
                Effect::PublishRegistry(registry) => {
                    // As on a real host, a worker caches the registry of a recovery and restarts.
                    let node = self.get_node_mut(id);
                    if node.role != NodeRole::Storage
                        && registry.recovery_epoch() > node.initial_registry.recovery_epoch()
                    {
                        node.initial_registry = registry;
                        self.stop_node(id, true);
                        return self.start_node(id);
                    }
                    if let Some(process) = &mut self.get_node_mut(id).process {
                        process.registry = registry;
                    }
                    self.wake_lanes(id);
                }
                Effect::Count(name, amount) => {
                    self.add_count(name, amount);
                    if name == "archive_deleted_segments" && amount > 0 {
                        self.check_deletion(id);
                    } else if name == "archive_discarded_segments" && amount > 0 {
                        self.check_discard(id);
                    } else if name == "replication_installed_bases" {
                        self.check_base(id);
                    } else if name == "storage_states_rebuilt" {
                        self.rebuilt_nodes.insert(id);
                    }
                }
                Effect::Halt(reason) => return self.halt_node(id, &reason),
            }
        }
    }

    /// The node restarts when its disk fault ends.
    fn halt_node(&mut self, id: NodeId, reason: &str) {
        assert!(self.is_halt_expected(id), "progress: node {id} halted: {reason}");
        self.add_count("sim_halts", 1);
        self.stop_node(id, true);
    }
}

fn count_sends(effects: &[Effect<Completion>]) -> usize {
    let count_packets = |effect: &Effect<Completion>| match effect {
        Effect::Send(..) => 1,
        Effect::Broadcast(nodes, _) => nodes.len(),
        _ => 0,
    };
    effects.iter().map(count_packets).sum()
}
