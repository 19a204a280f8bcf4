//! Dishonest nodes: a production role inside a wrapper that drops its inputs or replaces its packets.

mod behavior;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
pub use behavior::Behavior;
use behavior::InputKind;
use rand::SeedableRng;
use veract_compute::{ComputeOptions, ComputeRole};
use veract_node::Node;
use veract_packets::Packet;
use veract_protocol::{Identity, LaneId, NodeRole, Registry};
use veract_scheduler::SchedulerRole;
use veract_state_machine::{Address, Context, Effect, Instant, Machine, MachineStatus, Peer, Role};

use crate::Random;

/// The counter, in a node's `/status`, of the packets that it ignored, withheld or falsified.
pub const DEVIATION_COUNTER: &str = "dishonest_packets";
pub(crate) const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs the node of `config_file` with `behavior` until it is signalled or halts. With a `start_file`,
/// it is honest until that exists.
pub fn run_dishonest_node(
    config_file: &Path,
    behavior: Behavior,
    start_file: Option<PathBuf>,
) -> Result<()> {
    let node = Node::open(config_file)?;
    let (role, expected_role) = (node.descriptor.role, behavior.get_role());
    ensure!(role == expected_role, "{behavior:?} needs a {expected_role} node, not a {role} node");
    let identity = node.identity.clone();
    let deviation = Arc::new(Deviation {
        behavior,
        identity: identity.clone(),
        is_active: start_file.is_none().into(),
    });
    if let Some(start_file) = start_file {
        let deviation = deviation.clone();
        std::thread::spawn(move || {
            while !start_file.exists() {
                std::thread::sleep(START_POLL_INTERVAL);
            }
            deviation.is_active.store(true, Ordering::Relaxed);
        });
    }
    if role == NodeRole::Scheduler {
        node.serve(DishonestRole { inner: SchedulerRole::new(identity), deviation })?;
    } else {
        let inner = ComputeRole::new(identity, ComputeOptions::default());
        node.serve(DishonestRole { inner, deviation })?;
    }
    Ok(())
}

/// A behavior and the key that signs its false statements.
struct Deviation {
    behavior: Behavior,
    identity: Identity,
    is_active: AtomicBool,
}

struct DishonestRole<R> {
    inner: R,
    deviation: Arc<Deviation>,
}

struct DishonestMachine<M> {
    inner: M,
    deviation: Arc<Deviation>,
    random: Random,
}

impl<R: Role> Role for DishonestRole<R> {
    type Machine = DishonestMachine<R::Machine>;

    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId> {
        self.inner.list_lanes(registry)
    }

    fn create_machine(
        &self,
        lane: LaneId,
        registry: &Registry,
        seed: u64,
    ) -> veract_protocol::Result<Self::Machine> {
        Ok(DishonestMachine {
            inner: self.inner.create_machine(lane, registry, seed)?,
            deviation: self.deviation.clone(),
            random: Random::seed_from_u64(seed),
        })
    }
}

impl<M: Machine> DishonestMachine<M> {
    /// Runs `call` on the inner machine, and falsifies the packets that it sends.
    fn intercept_call(
        &mut self,
        context: &mut Context<M::Completion>,
        call: impl FnOnce(&mut M, &mut Context<M::Completion>),
    ) {
        let first_index = context.effects.len();
        call(&mut self.inner, context);
        if !self.deviation.is_active.load(Ordering::Relaxed) {
            return;
        }
        let mut falsified_count = 0;
        for effect in &mut context.effects[first_index..] {
            let (Effect::Send(_, packet) | Effect::Broadcast(_, packet)) = effect else { continue };
            if self.deviation.behavior.withholds_packet(packet) {
                *effect = Effect::Count(DEVIATION_COUNTER, 1);
            } else if self.deviation.falsify_packet(packet, &mut self.random) {
                falsified_count += 1;
            }
        }
        if falsified_count > 0 {
            context.count(DEVIATION_COUNTER, falsified_count);
        }
    }
}

impl<M: Machine> Machine for DishonestMachine<M> {
    type Input = (InputKind, M::Input);
    type Completion = M::Completion;

    fn prepare(
        registry: &Registry,
        lane: LaneId,
        from: Address,
        packet: Packet,
    ) -> veract_protocol::Result<Self::Input> {
        Ok((InputKind::from(&packet), M::prepare(registry, lane, from, packet)?))
    }

    fn handle_input(
        &mut self,
        context: &mut Context<M::Completion>,
        from: Address,
        (kind, input): Self::Input,
    ) {
        if self.deviation.behavior.ignores_input(kind)
            && self.deviation.is_active.load(Ordering::Relaxed)
        {
            return context.count(DEVIATION_COUNTER, 1);
        }
        self.intercept_call(context, |inner, context| inner.handle_input(context, from, input));
    }

    fn handle_completion(
        &mut self,
        context: &mut Context<M::Completion>,
        completion: M::Completion,
    ) {
        self.intercept_call(context, |inner, context| inner.handle_completion(context, completion));
    }

    fn handle_disconnect(&mut self, context: &mut Context<M::Completion>, peer: Peer) {
        self.intercept_call(context, |inner, context| inner.handle_disconnect(context, peer));
    }

    fn flush(&mut self, context: &mut Context<M::Completion>) {
        self.intercept_call(context, M::flush);
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.inner.get_deadline()
    }

    fn get_status(&self) -> MachineStatus {
        self.inner.get_status()
    }
}
