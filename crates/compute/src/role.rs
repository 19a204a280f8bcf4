//! Connects the compute unit's logic to its host.

use std::sync::{Arc, OnceLock, atomic::AtomicBool};

use veract_packets::Packet;
use veract_protocol::{Error, Identity, LaneId, NodeRole, Registry, RegistryVersion, Result};
use veract_state_machine::{
    Address, Instant, Machine, MachineStatus, Peer, RegistryFollower, Role,
};
use veract_vm::Vm;

use crate::{
    Completion, ComputeOptions, Context,
    committee_memberships::list_served_lanes,
    lane::LaneUnit,
    modules::ModuleCache,
    reads::OversizedStates,
    replay_gate::{ReplayGate, UnitMemory},
    tasks::Io,
};

pub struct ComputeRole {
    identity: Identity,
    options: ComputeOptions,
    modules: OnceLock<Result<Arc<ModuleCache>>>,
    memory: UnitMemory,
    oversized_states: OversizedStates,
    startup_registry_version: OnceLock<RegistryVersion>,
    has_asked_other_site: Arc<AtomicBool>,
}

impl ComputeRole {
    pub fn new(identity: Identity, options: ComputeOptions) -> Self {
        Self {
            identity,
            options,
            modules: OnceLock::new(),
            memory: UnitMemory::default(),
            oversized_states: OversizedStates::default(),
            startup_registry_version: OnceLock::new(),
            has_asked_other_site: Arc::default(),
        }
    }

    /// Like [`ComputeRole::new`], with a VM of the same network that other units may share.
    pub fn with_vm(identity: Identity, options: ComputeOptions, vm: Arc<Vm>) -> Self {
        Self { modules: Ok(Arc::new(ModuleCache::new(vm))).into(), ..Self::new(identity, options) }
    }
}

impl Role for ComputeRole {
    type Machine = ComputeMachine;

    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId> {
        [vec![LaneId::CONTROL], list_served_lanes(registry, self.identity.node_id)].concat()
    }

    fn create_machine(
        &self,
        lane: LaneId,
        registry: &Registry,
        seed: u64,
    ) -> Result<ComputeMachine> {
        let startup_version = *self.startup_registry_version.get_or_init(|| registry.version());
        if lane == LaneId::CONTROL {
            return Ok(ComputeMachine::Control(RegistryFollower::with_scheduler_probe(seed)));
        }
        let modules = self.modules.get_or_init(|| match Vm::new(registry.parameters()) {
            Ok(vm) => Ok(Arc::new(ModuleCache::new(Arc::new(vm.with_tiered_compilation())))),
            Err(error) => Err(Error::Unavailable(error.to_string())),
        });
        let io = Io::new(
            self.identity.clone(),
            lane,
            modules.clone()?,
            self.options.state_store.clone(),
            ReplayGate::new(&self.memory),
            registry,
            seed,
        );
        let is_registry_cached = registry.version() == startup_version;
        let unit = LaneUnit::new(
            io,
            self.options.clone(),
            self.oversized_states.clone(),
            seed,
            is_registry_cached,
            self.has_asked_other_site.clone(),
        );
        Ok(ComputeMachine::Lane(Box::new(unit)))
    }
}

pub enum ComputeMachine {
    Control(RegistryFollower),
    Lane(Box<LaneUnit>),
}

impl Machine for ComputeMachine {
    /// A packet whose feed, if it is one, is verified.
    type Input = Packet;
    type Completion = Completion;

    fn prepare(registry: &Registry, lane: LaneId, from: Address, packet: Packet) -> Result<Packet> {
        match packet {
            Packet::Request { .. } => {}
            Packet::Pong => _ = from.peer.require_role(registry, NodeRole::Scheduler)?,
            // A response is used only if its sender got the request.
            Packet::Response { .. } if matches!(from.peer, Peer::Node(_)) => {}
            Packet::RequestAttestations(_) | Packet::ReportUsage(_) => {
                _ = from.peer.require_role(registry, NodeRole::Compute)?
            }
            _ => _ = from.peer.require_role(registry, NodeRole::Storage)?,
        }
        match &packet {
            Packet::Feed(feed) => feed.verify(registry, lane)?,
            Packet::TentativeBlock { shards, block } => block.verify_entries(shards)?,
            _ => {}
        }
        Ok(packet)
    }

    fn handle_input(&mut self, context: &mut Context, from: Address, packet: Packet) {
        match (self, packet) {
            (Self::Lane(unit), packet) => unit.handle_packet(context, from, packet),
            (Self::Control(_), Packet::Request { id, .. }) => {
                let reason = "a compute unit serves no requests on the control lane";
                context.send_response(from, id, Err(Error::Malformed(reason.to_owned())));
            }
            (Self::Control(follower), packet) => follower.handle_packet(context, from, packet),
        }
    }

    fn handle_completion(&mut self, _: &mut Context, completion: Completion) {
        completion.resume_task();
    }

    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer) {
        match self {
            Self::Control(follower) => follower.handle_disconnect(peer),
            Self::Lane(unit) => unit.handle_disconnect(context, peer),
        }
    }

    fn flush(&mut self, context: &mut Context) {
        match self {
            Self::Control(follower) => follower.flush(context),
            Self::Lane(unit) => unit.flush(context),
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        match self {
            Self::Control(follower) => follower.get_deadline(),
            Self::Lane(unit) => unit.get_deadline(),
        }
    }

    fn get_status(&self) -> MachineStatus {
        match self {
            Self::Control(follower) => follower.get_status(),
            Self::Lane(unit) => unit.get_status(),
        }
    }
}
