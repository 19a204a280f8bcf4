//! The control lane's logic on schedulers and compute units.

use std::sync::Arc;

use veract_packets::{Packet, UnitReport};
use veract_protocol::{LaneId, MILLISECOND, NodeRole};

use crate::{
    Address, Context, Instant, LeaderTracker, MachineStatus, Peer, is_stalling,
    scheduler_probe::SchedulerProbe,
};

/// Time between a node's heartbeats to the control lane's leader.
pub const CONTROL_HEARTBEAT_INTERVAL: u64 = 250 * MILLISECOND;

/// Sends heartbeats to the control lane's leader and publishes the registry updates that it returns.
#[derive(Debug)]
pub struct RegistryFollower {
    tracker: LeaderTracker,
    next_heartbeat: Instant,
    has_caught_up: bool,
    /// On a compute unit.
    probe: Option<SchedulerProbe>,
}

impl RegistryFollower {
    pub fn new(seed: u64) -> Self {
        Self {
            tracker: LeaderTracker::new(LaneId::CONTROL, seed),
            next_heartbeat: 0,
            has_caught_up: false,
            probe: None,
        }
    }

    /// Returns the follower of a compute unit, which also reports when it reaches no scheduler.
    pub fn with_scheduler_probe(seed: u64) -> Self {
        Self { probe: Some(SchedulerProbe::new(seed)), ..Self::new(seed) }
    }

    pub fn handle_packet<C>(&mut self, context: &mut Context<C>, from: Address, packet: Packet) {
        if let (Packet::Pong, Some(probe), Peer::Node(node)) = (&packet, &mut self.probe, from.peer)
        {
            return probe.handle_pong(node);
        }
        let Ok(replica) = from.peer.require_role(&context.registry, NodeRole::Storage) else {
            return;
        };
        match packet {
            Packet::Status(status) => {
                self.has_caught_up |= status.leader == Some(replica)
                    && status.registry_version <= context.registry.version();
                if let Some(leader) = self.tracker.handle_hint(replica, status.leader) {
                    send_heartbeat(context, leader);
                }
            }
            Packet::Ping => send_heartbeat(context, from),
            Packet::ProbeWakeups(time) => {
                let latency = context.wakeup_latency;
                context.send(from, Packet::WakeupLatency { latency, requested_at: Some(time) })
            }
            Packet::Registry(update) => match context.registry.apply_storage_update(&update) {
                Ok(registry) => context.publish_registry(Arc::new(registry)),
                Err(error) => tracing::debug!(%replica, %error, "registry update was not applied"),
            },
            _ => {}
        }
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        self.tracker.handle_disconnect(peer);
    }

    pub fn flush<C>(&mut self, context: &mut Context<C>) {
        if context.now >= self.next_heartbeat {
            self.next_heartbeat = context.now + CONTROL_HEARTBEAT_INTERVAL;
            let unanswered = self.probe.as_mut().and_then(|probe| probe.send_pings(context));
            for target in self.tracker.select_targets(&context.registry, context.now) {
                if let Some(schedulers) = unanswered.clone() {
                    context.send(target, Packet::UnitReport(UnitReport::Isolated(schedulers)));
                }
                send_heartbeat(context, target);
                let latency = context.wakeup_latency;
                if self.probe.is_some() && latency > 0 {
                    context.send(target, Packet::WakeupLatency { latency, requested_at: None });
                }
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        Some(self.next_heartbeat)
    }

    pub fn get_status(&self) -> MachineStatus {
        let unready_reason =
            (!self.has_caught_up).then(|| "waiting for the current registry".to_owned());
        MachineStatus { unready_reason, ..MachineStatus::default() }
    }
}

/// Sends this node's wakeup latency to `leader` if it would be stalling beside an idle node.
pub fn report_high_wakeup_latency<C>(context: &mut Context<C>, leader: Address) {
    let latency = context.wakeup_latency;
    if is_stalling(latency, 0) {
        context.send(leader, Packet::WakeupLatency { latency, requested_at: None });
    }
}

fn send_heartbeat<C>(context: &mut Context<C>, target: Address) {
    let registry_version = context.registry.version();
    let epochs = Vec::from_iter(Some(context.registry.recovery_epoch()).filter(|epoch| *epoch > 0));
    context.send(target, Packet::Heartbeat { registry_version, epochs });
}
