//! Connects the scheduler's logic to its host.

use veract_packets::Packet;
use veract_protocol::{Identity, LaneId, NodeRole, Registry, Result, admission::CacheLimits};
use veract_state_machine::{
    Address, Instant, Machine, MachineStatus, Peer, RegistryFollower, Role,
};

use crate::{Context, Input, ResultParts, lane::LaneScheduler};

pub struct SchedulerRole {
    identity: Identity,
    cache_limits: CacheLimits,
}

impl SchedulerRole {
    pub fn new(identity: Identity) -> Self {
        Self { identity, cache_limits: CacheLimits::default() }
    }

    /// Sets which rows of the admission state stay in memory. Tests lower the limits.
    pub fn with_cache_limits(self, cache_limits: CacheLimits) -> Self {
        Self { cache_limits, ..self }
    }
}

impl Role for SchedulerRole {
    type Machine = SchedulerMachine;

    /// A new holder gets all waiting deliveries at once. Behind them, its grant and its state would
    /// arrive after the leader's timeouts (journal/decisions/takeover-under-load.md).
    const PRIORITY_ROLE: Option<NodeRole> = Some(NodeRole::Storage);

    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId> {
        [LaneId::CONTROL]
            .into_iter()
            .chain(registry.get_node_lanes(self.identity.node_id).iter().copied())
            .collect()
    }

    fn create_machine(&self, lane: LaneId, _: &Registry, seed: u64) -> Result<SchedulerMachine> {
        Ok(match lane {
            LaneId::CONTROL => SchedulerMachine::Control(RegistryFollower::new(seed)),
            _ => SchedulerMachine::Lane(Box::new(LaneScheduler::new(
                self.identity.clone(),
                self.cache_limits,
                lane,
                seed,
            ))),
        })
    }
}

pub enum SchedulerMachine {
    Control(RegistryFollower),
    Lane(Box<LaneScheduler>),
}

impl Machine for SchedulerMachine {
    type Input = Input;
    type Completion = ResultParts;

    fn prepare(registry: &Registry, _: LaneId, from: Address, packet: Packet) -> Result<Input> {
        Input::from_packet(registry, from, packet)
    }

    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        match (self, input) {
            (Self::Lane(scheduler), input) => scheduler.handle_input(context, from, input),
            (Self::Control(follower), Input::Storage(_, packet)) => {
                follower.handle_packet(context, from, packet)
            }
            (Self::Control(_), Input::Ping) => context.send(from, Packet::Pong),
            (Self::Control(_), _) => {}
        }
    }

    fn handle_completion(&mut self, context: &mut Context, parts: ResultParts) {
        if let Self::Lane(scheduler) = self {
            scheduler.handle_completion(context, parts);
        }
    }

    fn handle_disconnect(&mut self, _: &mut Context, peer: Peer) {
        match self {
            Self::Control(follower) => follower.handle_disconnect(peer),
            Self::Lane(scheduler) => scheduler.handle_disconnect(peer),
        }
    }

    fn flush(&mut self, context: &mut Context) {
        match self {
            Self::Control(follower) => follower.flush(context),
            Self::Lane(scheduler) => scheduler.flush(context),
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        match self {
            Self::Control(follower) => follower.get_deadline(),
            Self::Lane(scheduler) => scheduler.get_deadline(),
        }
    }

    fn get_status(&self) -> MachineStatus {
        match self {
            Self::Control(follower) => follower.get_status(),
            Self::Lane(scheduler) => scheduler.get_status(),
        }
    }
}
