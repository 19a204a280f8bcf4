//! Passes packets to the lane's leader, and the leader's blocks to the replica.

use veract_machine::{Address, Peer};
use veract_protocol::wire::Packet;

use super::StorageMachine;
use crate::{Context, deferred_steps::DeferredStep, input::LeaderInput};

impl StorageMachine {
    pub(super) fn handle_leader_input(
        &mut self,
        context: &mut Context,
        from: Address,
        input: LeaderInput,
    ) {
        // Every replica answers, because the sender's registry may not list the leader.
        if let LeaderInput::Heartbeat { registry_version, .. } = input
            && let Ok(Some(update)) = self.read_registry_update(registry_version)
        {
            context.send(from, Packet::Registry(update.into()));
        }
        let expects_status = matches!(
            input,
            LeaderInput::Heartbeat { .. }
                | LeaderInput::Subscribe { .. }
                | LeaderInput::WatchBlocks(_)
        );
        let reader = self.get_reader();
        match (&mut self.leader, reader) {
            (Some(leader), Ok(reader)) => {
                leader.handle_input(context, &self.ledger, &reader, from, input)
            }
            // A client that escalates expects no reply.
            _ if matches!(from.peer, Peer::Client(_)) => return,
            _ => {}
        }
        if expects_status || self.leader.is_none() {
            context.send(from, Packet::Status(self.build_lane_status(context)));
        }
    }

    pub(super) fn run_leader(&mut self, context: &mut Context) {
        let is_speculative =
            self.is_speculative && self.leader.is_some() && self.check_common_membership(context);
        let Some(leader) = &mut self.leader else { return };
        let block_time = self.replica.get_block_time(context);
        leader.run_timers(context, &self.ledger, &mut self.penalties, block_time);
        leader.release_proposals(context, &self.ledger);
        while leader.has_queued_records(&self.ledger)
            && let Some(block) = self.replica.begin_block(context)
        {
            let Some((block, responses)) = leader.build_block(context, &mut self.ledger, block)
            else {
                break;
            };
            for (caller, response) in responses {
                self.deferred_steps.push(DeferredStep {
                    block: block.metadata,
                    caller,
                    request_size: 0,
                    step: response.into(),
                });
            }
            if is_speculative {
                leader.send_tentative_block(context, &block);
            }
            self.replica.propose(block);
        }
        let listeners = leader.take_status_listeners();
        if !listeners.is_empty() {
            context.broadcast(listeners, Packet::Status(self.build_lane_status(context)));
        }
    }

    /// Whether every lane has certified the latest replica set. Until then, a new voter in one
    /// lane may lack the premises from another.
    fn check_common_membership(&mut self, context: &Context) -> bool {
        let latest = context.registry.get_replica_sets(self.lane).len() as u32 - 1;
        let is_current = |lane| {
            let certificate = self.store.open_lane(lane).get_certificate();
            certificate.is_some_and(|certificate| certificate.vote.membership == latest)
        };
        if self.common_membership != latest && context.registry.parameters().lanes().all(is_current)
        {
            self.common_membership = latest;
        }
        self.common_membership == latest
    }
}
