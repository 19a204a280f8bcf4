//! Hosts the machines of five compute units on one thread. Every packet and task takes 1 ms.

mod backend;
mod workload;

use std::{collections::BTreeMap, sync::Arc};

use backend::Backend;
use veract_compute::{Completion, ComputeMachine, ComputeOptions, ComputeRole, MemoryStateStore};
use veract_packets::{Packet, Request, Response};
use veract_protocol::{testing::START_TIME, *};
use veract_state_machine::{Address, Context, Effect, Instant, Machine, Peer, Role, TaskKind};
use veract_vm::Vm;

const STEP: u64 = MILLISECOND;

type MachineId = (NodeId, LaneId);
/// Decides whether a packet from a unit is lost.
type PacketFilter = Box<dyn Fn(NodeId, Address, &Packet) -> bool>;

#[allow(clippy::large_enum_variant, reason = "nearly every input is a packet")]
enum Input {
    Packet(Address, Packet),
    Completion(Completion),
    Disconnect(Peer),
}

pub struct Harness {
    pub backend: Backend,
    pub now: Instant,
    pub is_lost: PacketFilter,
    pub is_feed_pushed: bool,
    /// These replicas answer as if they were far behind, although their heights in polls rise.
    pub lagging_replicas: Vec<NodeId>,
    /// No feed starts at or below this height, as after an accepted loss of segments.
    pub lost_height: Height,
    pub task_kinds: Vec<TaskKind>,
    /// The results, escalations and peer reports that units sent.
    pub recorded: Vec<(NodeId, Packet)>,
    /// Each unit's own store, which replaces that of `options`, if they have one.
    pub state_stores: BTreeMap<NodeId, Arc<MemoryStateStore>>,
    /// Whether no task of a store ends.
    pub is_state_store_hung: bool,
    /// Whether no live execution ends that has left the machine's thread.
    pub is_execution_hung: bool,
    /// That of every machine.
    pub utilization_percent: u8,
    options: ComputeOptions,
    pub vm: Arc<Vm>,
    machines: BTreeMap<MachineId, (ComputeMachine, Vec<Input>)>,
    /// The shards of each subscriber, and the last height sent to it.
    subscriptions: BTreeMap<MachineId, (Vec<ShardId>, Height)>,
    pub client_responses: BTreeMap<u64, Result<Response>>,
    counters: BTreeMap<&'static str, u64>,
}

impl Harness {
    pub fn new() -> Self {
        Self::with_settings(Parameters::default().checkpoint_slots, ComputeOptions::default())
    }

    pub fn with_settings(checkpoint_slots: u64, options: ComputeOptions) -> Self {
        let parameters =
            Parameters { lane_count: 2, shard_count: 4, checkpoint_slots, ..Parameters::default() };
        Self::with_parameters(parameters, options)
    }

    pub fn with_parameters(parameters: Parameters, options: ComputeOptions) -> Self {
        let mut harness = Self {
            backend: Backend::new(parameters),
            now: 0,
            is_lost: Box::new(|_, _, _| false),
            is_feed_pushed: true,
            lagging_replicas: Vec::new(),
            lost_height: 0,
            task_kinds: Vec::new(),
            recorded: Vec::new(),
            state_stores: BTreeMap::new(),
            is_state_store_hung: false,
            is_execution_hung: false,
            utilization_percent: 0,
            options,
            vm: Arc::new(Vm::new(&parameters).unwrap()),
            machines: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            client_responses: BTreeMap::new(),
            counters: BTreeMap::new(),
        };
        harness.restart_all_units();
        harness.run_for(100 * MILLISECOND);
        harness
    }

    pub fn registry(&self) -> &Registry {
        &self.backend.network.registry
    }

    pub fn list_units(&self) -> Vec<NodeId> {
        let nodes = self.registry().nodes().iter();
        nodes.filter(|node| node.role == NodeRole::Compute).map(|node| node.id).collect()
    }

    pub fn list_members(&self, process: ProcessId) -> Vec<NodeId> {
        self.registry().get_committee(process.shard()).to_vec()
    }

    /// Returns the units outside the committee of `process`.
    pub fn list_non_members(&self, process: ProcessId) -> Vec<NodeId> {
        self.list_units()
            .into_iter()
            .filter(|unit| !self.list_members(process).contains(unit))
            .collect()
    }

    pub fn get_counter(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    /// Returns the highest value of the gauge `name` on any machine.
    pub fn get_peak_gauge(&self, name: &str) -> u64 {
        let gauges = self.machines.values().flat_map(|(machine, _)| machine.get_status().gauges);
        gauges.filter(|gauge| gauge.0 == name).map(|gauge| gauge.1).max().expect("the gauge exists")
    }

    pub fn stop_unit(&mut self, unit: NodeId) {
        self.machines.retain(|(other, _), _| *other != unit);
        self.subscriptions.retain(|(other, _), _| *other != unit);
    }

    pub fn restart_unit(&mut self, unit: NodeId) {
        self.stop_unit(unit);
        let mut options = self.options.clone();
        if let Some(store) = &mut options.state_store {
            *store = self.state_stores.entry(unit).or_default().clone();
        }
        let role =
            ComputeRole::with_vm(self.backend.network.get_identity(unit), options, self.vm.clone());
        for lane in self.registry().parameters().lanes() {
            let machine = role.create_machine(lane, self.registry(), self.now << 20).unwrap();
            self.machines.insert((unit, lane), (machine, vec![Input::Disconnect(Peer::Operator)]));
        }
    }

    pub fn restart_all_units(&mut self) {
        self.list_units().into_iter().for_each(|unit| self.restart_unit(unit));
    }

    /// Tells every machine that its connection to `peer` failed, which also flushes it.
    pub fn disconnect_peer(&mut self, peer: Peer) {
        self.machines.values_mut().for_each(|(_, inputs)| inputs.push(Input::Disconnect(peer)));
    }

    pub fn change_registry(&mut self, change: RegistryChange) {
        self.backend.network.change_registry(change, None);
        self.disconnect_peer(Peer::Operator);
    }

    /// Applies `action` with the key named `signer`.
    pub fn change_policy(&mut self, signer: &str, action: policy::PolicyAction) {
        self.backend.network.change_policy(signer, action).unwrap();
        self.disconnect_peer(Peer::Operator);
    }

    pub fn is_ready(&self) -> bool {
        self.machines.values().all(|(machine, _)| machine.get_status().unready_reason.is_none())
    }

    /// Stops `unit` and gives its shards to others.
    pub fn replace_unit(&mut self, unit: NodeId) {
        self.stop_unit(unit);
        self.change_registry(RegistryChange::Liveness {
            suspended: vec![unit],
            resumed: Vec::new(),
        });
    }

    /// Sends the last block of `lane` to its subscribers as a tentative one.
    pub fn push_tentative_block(&mut self, lane: LaneId) {
        let block = self.backend.network.lanes[&lane].last().unwrap().clone();
        let from = Address::for_node(self.backend.get_leader(), lane);
        for (id, (shards, _)) in self.subscriptions.clone() {
            if id.1 == lane && block.header().has_entries_of(&shards) {
                let block = FeedBlock::new(&block, &shards).into();
                self.push_input(id, Input::Packet(from, Packet::TentativeBlock { shards, block }));
            }
        }
    }

    /// Pushes feeds again, from the current height of each lane.
    pub fn resume_feeds(&mut self) {
        self.push_feeds();
        self.is_feed_pushed = true;
    }

    pub fn drop_deliveries(&mut self, is_dropping: bool) {
        self.is_lost =
            Box::new(move |_, _, packet| is_dropping && matches!(packet, Packet::Deliver(_)));
    }

    /// Sends `requests` from one client at once, and returns the responses in the same order.
    pub fn send_requests(
        &mut self,
        unit: NodeId,
        lane: LaneId,
        requests: Vec<Request>,
    ) -> Vec<Result<Response>> {
        let count = requests.len();
        self.start_requests(unit, lane, requests);
        self.run_until(10 * SECOND, |harness| harness.client_responses.len() == count);
        std::mem::take(&mut self.client_responses).into_values().collect()
    }

    /// Sends `requests` from client 0, without waiting.
    pub fn start_requests(&mut self, unit: NodeId, lane: LaneId, requests: Vec<Request>) {
        let from = Address { peer: Peer::Client(0), lane };
        for (id, request) in (0..).zip(requests) {
            self.push_input(
                (unit, lane),
                Input::Packet(from, Packet::Request { id, request: request.into() }),
            );
        }
    }

    pub fn run_for(&mut self, duration: u64) {
        (0..duration / STEP).for_each(|_| self.run_step());
    }

    /// Returns the time until `condition` holds, and panics after `timeout`.
    #[track_caller]
    pub fn run_until(&mut self, timeout: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.now < start + timeout,
                "timed out after {timeout} µs; counters: {:#?}",
                self.counters
            );
            self.run_step();
        }
        self.now - start
    }

    fn run_step(&mut self) {
        self.now += STEP;
        self.backend.network.time = START_TIME + self.now;
        self.backend.schedule_attested();
        self.push_feeds();
        let (registry, mut effects) = (Arc::new(self.registry().clone()), Vec::new());
        for (id, (machine, inputs)) in &mut self.machines {
            let mut context = Context::new(self.now, self.backend.network.time, registry.clone());
            context.utilization_percent = self.utilization_percent;
            let mut is_flush_due = !inputs.is_empty();
            for input in inputs.drain(..) {
                match input {
                    Input::Packet(from, packet) => {
                        let input = ComputeMachine::prepare(&registry, id.1, from, packet).unwrap();
                        machine.handle_input(&mut context, from, input);
                    }
                    Input::Completion(completion) => {
                        machine.handle_completion(&mut context, completion)
                    }
                    Input::Disconnect(peer) => machine.handle_disconnect(&mut context, peer),
                }
            }
            for _ in 0..3 {
                if std::mem::take(&mut is_flush_due)
                    || machine.get_deadline().is_some_and(|deadline| deadline <= self.now)
                {
                    machine.flush(&mut context);
                }
            }
            effects.extend(context.effects.into_iter().map(|effect| (*id, effect)));
        }
        for (id, effect) in effects {
            match effect {
                Effect::Send(to, packet) if (self.is_lost)(id.0, to, &packet) => {}
                Effect::Send(to, packet) => self.handle_packet(id, to, packet),
                Effect::Spawn(TaskKind::StateStore, _) if self.is_state_store_hung => {}
                Effect::Spawn(TaskKind::Execution(_), _) if self.is_execution_hung => {}
                Effect::Spawn(kind, task) => {
                    self.task_kinds.push(kind);
                    self.push_input(id, Input::Completion(task()))
                }
                Effect::Count(name, amount) => *self.counters.entry(name).or_default() += amount,
                _ => panic!("a lane's machine has no other effects"),
            }
        }
    }

    fn push_input(&mut self, id: MachineId, input: Input) {
        self.machines.get_mut(&id).expect("the unit runs").1.push(input);
    }

    fn push_feeds(&mut self) {
        for (id @ (_, lane), (shards, sent_height)) in &mut self.subscriptions {
            let feed =
                self.backend.read_feed(*lane, shards.clone(), *sent_height + 1..=Height::MAX);
            *sent_height = self.backend.network.get_height(*lane);
            if let Some(feed) = feed.filter(|_| self.is_feed_pushed) {
                let from = Address::for_node(self.backend.get_leader(), *lane);
                self.machines
                    .get_mut(id)
                    .unwrap()
                    .1
                    .push(Input::Packet(from, Packet::Feed(feed.into())));
            }
        }
    }

    fn handle_packet(&mut self, from: MachineId, to: Address, packet: Packet) {
        let unit = to
            .peer
            .require_role(&self.backend.network.registry, veract_protocol::NodeRole::Compute);
        if let Ok(unit) = unit {
            if self.machines.contains_key(&(unit, to.lane)) {
                let from = Address::for_node(from.0, from.1);
                self.push_input((unit, to.lane), Input::Packet(from, packet));
            }
            return;
        }
        match packet {
            Packet::Request { id, request } => {
                let mut response = Box::new(match *request {
                    Request::ReadFeed { first_height, .. } if first_height <= self.lost_height => {
                        Err(Error::NotFound(format!("block {first_height}")))
                    }
                    request => Ok(self.backend.answer_request(to.lane, request)),
                });
                let is_lagging = self.lagging_replicas.iter().any(|id| to.peer == Peer::Node(*id));
                match response.as_mut().as_mut().ok().filter(|_| is_lagging) {
                    Some(Response::Status(status)) => status.height = 0,
                    Some(Response::ChannelAnswers(answers)) => {
                        for answer in answers.iter_mut().flatten() {
                            answer.sequences.fill(0);
                            answer.status.certified_time -= 10 * SECOND;
                        }
                    }
                    Some(Response::Entries(logs)) => logs.iter_mut().for_each(Vec::clear),
                    Some(Response::Feed(feed)) => *feed = None,
                    _ => {}
                }
                self.push_input(from, Input::Packet(to, Packet::Response { id, response }));
            }
            Packet::Response { id, response } => _ = self.client_responses.insert(id, *response),
            Packet::Subscribe { shards, .. } => {
                let status = self.backend.get_status(to.lane);
                self.subscriptions.entry(from).or_insert((Vec::new(), status.height)).0 = shards;
                self.push_input(from, Input::Packet(to, Packet::Status(status)));
            }
            Packet::Deliver(attested) if to.peer == Peer::Node(self.backend.holder.scheduler) => {
                self.backend.add_attestations(&attested);
            }
            Packet::Deliver(_) if to.peer != Peer::Node(self.backend.get_leader()) => {}
            packet => self.recorded.push((from.0, packet)),
        }
    }
}
