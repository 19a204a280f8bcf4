//! Erases the types of a role and its machines, so that one event loop hosts all three roles.

use std::{any::Any, sync::Arc};

use veract_packets::Packet;
use veract_protocol::{LaneId, Registry, Result, Timestamp};
use veract_state_machine::{Address, Context, Effect, Instant, Machine, MachineStatus, Peer, Role};

pub type Completion = Box<dyn Any + Send>;

#[allow(clippy::large_enum_variant, reason = "nearly every input is a packet")]
pub enum Input {
    /// With its sender and target lane.
    Packet(Address, LaneId, Packet),
    Prepared(PreparedPacket),
    Completion(Completion),
    Disconnect(Peer),
}

/// A packet after [`Machine::prepare`].
pub struct PreparedPacket {
    from: Address,
    lane: LaneId,
    request_id: Option<u64>,
    is_proposal: bool,
    result: Result<Box<dyn Any>>,
}

fn prepare_packet<M: Machine>(
    registry: &Registry,
    lane: LaneId,
    from: Address,
    packet: Packet,
) -> PreparedPacket {
    let request_id = if let Packet::Request { id, .. } = packet { Some(id) } else { None };
    let is_proposal = matches!(packet, Packet::Propose(_));
    let result = M::prepare(registry, lane, from, packet).map(|input| Box::new(input) as _);
    PreparedPacket { from, lane, request_id, is_proposal, result }
}

fn handle_packet<M: Machine>(
    machine: &mut M,
    context: &mut Context<M::Completion>,
    machine_lane: LaneId,
    PreparedPacket { from, lane, request_id, is_proposal, result }: PreparedPacket,
) {
    match (result, request_id) {
        (Ok(input), _) => {
            let input = input.downcast().expect("this machine's role prepared the packet");
            machine.handle_input(context, from, *input)
        }
        (Err(error), Some(id)) => {
            context.select_lane(lane);
            context.send_response(from, id, Err(error));
            context.select_lane(machine_lane);
        }
        (Err(error), None) => {
            tracing::debug!(?from, %error, "packet rejected");
            context.count("sim_rejected_packets", 1);
            if is_proposal && !error.is_retryable() {
                context.count("sim_rejected_proposals", 1);
            }
        }
    }
}

/// The arguments of one round: some inputs, then a flush.
pub struct Round {
    pub lane: LaneId,
    pub now: Instant,
    pub wall_time: Timestamp,
    pub wakeup_latency: u32,
    pub registry: Arc<Registry>,
    pub inputs: Vec<Input>,
}

pub trait AnyRole {
    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId>;
    fn route_packet(
        &self,
        registry: &Registry,
        peer: Peer,
        lane: LaneId,
        packet: &Packet,
    ) -> Option<LaneId>;
    fn create_machine(
        &self,
        lane: LaneId,
        registry: &Registry,
        seed: u64,
    ) -> Result<Box<dyn AnyMachine>>;
    fn prepare_packet(
        &self,
        registry: &Registry,
        lane: LaneId,
        from: Address,
        packet: Packet,
    ) -> PreparedPacket;
}

pub trait AnyMachine {
    fn run_round(&mut self, round: Round) -> Vec<Effect<Completion>>;
    fn get_deadline(&self) -> Option<Instant>;
    /// Returns the status of each lane of the machine for `lane`.
    fn list_statuses(&self, lane: LaneId) -> Vec<(LaneId, MachineStatus)>;
}

impl<R: Role> AnyRole for R {
    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId> {
        Role::list_lanes(self, registry)
    }

    fn route_packet(
        &self,
        registry: &Registry,
        peer: Peer,
        lane: LaneId,
        packet: &Packet,
    ) -> Option<LaneId> {
        Role::route_packet(self, registry, peer, lane, packet)
    }

    fn create_machine(
        &self,
        lane: LaneId,
        registry: &Registry,
        seed: u64,
    ) -> Result<Box<dyn AnyMachine>> {
        Ok(Box::new(Role::create_machine(self, lane, registry, seed)?))
    }

    fn prepare_packet(
        &self,
        registry: &Registry,
        lane: LaneId,
        from: Address,
        packet: Packet,
    ) -> PreparedPacket {
        prepare_packet::<R::Machine>(registry, lane, from, packet)
    }
}

impl<M: Machine> AnyMachine for M {
    fn run_round(&mut self, round: Round) -> Vec<Effect<Completion>> {
        let mut context = Context::new(round.now, round.wall_time, round.registry);
        context.wakeup_latency = round.wakeup_latency;
        for input in round.inputs {
            match input {
                Input::Packet(from, lane, packet) => {
                    let packet = prepare_packet::<M>(&context.registry, lane, from, packet);
                    handle_packet(self, &mut context, round.lane, packet);
                }
                Input::Prepared(packet) => handle_packet(self, &mut context, round.lane, packet),
                Input::Completion(completion) => {
                    let completion = completion.downcast().expect("this machine spawned the task");
                    self.handle_completion(&mut context, *completion);
                }
                Input::Disconnect(peer) => self.handle_disconnect(&mut context, peer),
            }
        }
        self.flush(&mut context);
        context.effects.into_iter().map(erase_effect).collect()
    }

    fn get_deadline(&self) -> Option<Instant> {
        Machine::get_deadline(self)
    }

    fn list_statuses(&self, lane: LaneId) -> Vec<(LaneId, MachineStatus)> {
        [vec![(lane, self.get_status())], self.list_lane_statuses()].concat()
    }
}

fn erase_effect<C: Send + 'static>(effect: Effect<C>) -> Effect<Completion> {
    match effect {
        Effect::Send(to, packet) => Effect::Send(to, packet),
        Effect::Broadcast(nodes, packet) => Effect::Broadcast(nodes, packet),
        Effect::Spawn(kind, task) => Effect::Spawn(kind, Box::new(|| Box::new(task()))),
        Effect::PublishRegistry(registry) => Effect::PublishRegistry(registry),
        Effect::SendLocal(machine, message) => Effect::SendLocal(machine, Box::new(message)),
        Effect::SelectLane(lane) => Effect::SelectLane(lane),
        Effect::Count(name, amount) => Effect::Count(name, amount),
        Effect::Halt(reason) => Effect::Halt(reason),
    }
}
