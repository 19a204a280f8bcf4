//! Hosts the machines of one storage node without threads or a network.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    rc::Rc,
    sync::Arc,
};

use veract_log_store::Store;
use veract_packets::Packet;
use veract_protocol::{LaneId, NodeId, Registry, Result, testing};
use veract_state_machine::{Address, Context, Effect, Machine, Peer, Role, TaskKind};
use veract_storage::{Completion, Input, StorageMachine, StorageRole};

enum Event {
    Input(Address, Input),
    Completion(Completion),
}

/// A packet that a machine has sent to another peer.
pub struct SentPacket {
    pub from: Address,
    pub to: Address,
    pub is_broadcast: bool,
    pub packet: Rc<Packet>,
}

pub struct Node {
    pub id: NodeId,
    pub context: Context<Completion>,
    pub machines: BTreeMap<LaneId, StorageMachine>,
    /// These run no round, as if their threads were busy.
    pub paused_machines: BTreeSet<LaneId>,
    /// Tasks of this kind never run.
    pub stalled_task_kind: Option<TaskKind>,
    pub outbox: Vec<SentPacket>,
    role: StorageRole,
    inboxes: BTreeMap<LaneId, VecDeque<Event>>,
    tasks: Vec<(LaneId, Box<dyn FnOnce() -> Completion + Send>)>,
}

impl Node {
    /// Starts the machine that commits `lane`. The others start with their first event.
    pub fn start(
        store: Arc<Store>,
        registry: &Registry,
        id: NodeId,
        lane: LaneId,
        seed: u64,
    ) -> Self {
        let role = StorageRole::new(testing::build_identity(registry, id), store);
        Self::start_role(role, registry, id, lane, seed)
    }

    pub fn start_role(
        role: StorageRole,
        registry: &Registry,
        id: NodeId,
        lane: LaneId,
        seed: u64,
    ) -> Self {
        let lane = registry.parameters().get_committing_lane(lane);
        Self {
            id,
            context: Context::new(0, testing::START_TIME, Arc::new(registry.clone())),
            machines: BTreeMap::from([(lane, role.create_machine(lane, registry, seed).unwrap())]),
            paused_machines: BTreeSet::new(),
            stalled_task_kind: None,
            outbox: Vec::new(),
            role,
            inboxes: BTreeMap::new(),
            tasks: Vec::new(),
        }
    }

    /// Queues `packet` for `lane`. An error is a failed check of its sender or signatures.
    pub fn receive_packet(&mut self, from: Address, lane: LaneId, packet: Packet) -> Result<()> {
        let registry = &self.context.registry;
        let machine = self.role.route_packet(registry, from.peer, lane, &packet).unwrap();
        let input = StorageMachine::prepare(registry, lane, from, packet)?;
        self.push_event(machine, Event::Input(from, input));
        Ok(())
    }

    /// Runs a round of each machine, and further ones while any is due. It runs no task. Requests
    /// precede the data lanes' own packets.
    pub fn run_rounds(&mut self) {
        let mut due = Vec::from_iter(self.machines.keys().copied());
        while !due.is_empty() {
            due.into_iter().rev().for_each(|id| self.run_round(id, usize::MAX));
            let is_due = |(id, machine): &(&LaneId, &StorageMachine)| {
                (self.inboxes.get(id).is_some_and(|inbox| !inbox.is_empty())
                    || machine.get_deadline() == Some(0))
                    && !self.paused_machines.contains(id)
            };
            due = self.machines.iter().filter(is_due).map(|(id, _)| *id).collect();
        }
    }

    pub fn run_round(&mut self, id: LaneId, max_event_count: usize) {
        if self.paused_machines.contains(&id) {
            return;
        }
        self.handle_events(id, max_event_count);
        let (machine, context) = (self.machines.get_mut(&id).unwrap(), &mut self.context);
        machine.flush(context);
        let mut from = Address::for_node(self.id, id);
        for effect in mem::take(&mut context.effects) {
            match effect {
                Effect::SelectLane(lane) => from.lane = lane,
                Effect::Send(to, packet) => self.send_packet(from, to, false, packet.into()),
                Effect::Broadcast(nodes, packet) => {
                    let packet = Rc::new(packet);
                    for node in nodes {
                        let to = Address::for_node(node, from.lane);
                        self.send_packet(from, to, true, packet.clone());
                    }
                }
                Effect::SendLocal(to, message) => self.push_event(to, Event::Completion(message)),
                Effect::Spawn(kind, _) if self.stalled_task_kind == Some(kind) => {}
                Effect::Spawn(_, task) => self.tasks.push((id, task)),
                Effect::Halt(reason) => panic!("the node halted: {reason}"),
                Effect::PublishRegistry(_) | Effect::Count(..) => {}
            }
        }
    }

    /// Runs the first part of a round, without its flush.
    pub fn handle_events(&mut self, id: LaneId, max_event_count: usize) {
        let (machine, context) = (self.machines.get_mut(&id).unwrap(), &mut self.context);
        let inbox = self.inboxes.entry(id).or_default();
        for event in inbox.drain(..max_event_count.min(inbox.len())) {
            match event {
                Event::Input(from, input) => machine.handle_input(context, from, input),
                Event::Completion(completion) => machine.handle_completion(context, completion),
            }
        }
    }

    pub fn count_tasks(&self) -> usize {
        self.tasks.len()
    }

    /// Runs the spawned tasks, and returns whether there were any.
    pub fn run_tasks(&mut self) -> bool {
        let tasks = mem::take(&mut self.tasks);
        let has_tasks = !tasks.is_empty();
        tasks.into_iter().for_each(|(id, task)| self.push_event(id, Event::Completion(task())));
        has_tasks
    }

    fn send_packet(&mut self, from: Address, to: Address, is_broadcast: bool, packet: Rc<Packet>) {
        if to.peer != Peer::Node(self.id) {
            self.outbox.push(SentPacket { from, to, is_broadcast, packet });
        } else if let Packet::Cuts(_) | Packet::Validators(_) = *packet {
            self.receive_packet(from, to.lane, Rc::unwrap_or_clone(packet)).unwrap();
        }
    }

    pub fn start_machine(&mut self, id: LaneId) {
        let create_machine = || self.role.create_machine(id, &self.context.registry, 0).unwrap();
        self.machines.entry(id).or_insert_with(create_machine);
    }

    fn push_event(&mut self, id: LaneId, event: Event) {
        self.start_machine(id);
        self.inboxes.entry(id).or_default().push_back(event);
    }
}
