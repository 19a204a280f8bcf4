//! Starts and ends the lane's leader, passes it packets, and takes its blocks.

use std::sync::Arc;

use veract_machine::{Address, Peer};
use veract_protocol::{
    Block, BlockId, HashedBlock, NodeId,
    wire::{LaneBase, Packet},
};

use super::Lane;
use crate::{Context, deferred_steps::DeferredStep, input::LeaderInput, leader::Leader};

impl Lane {
    pub fn handle_leader_input(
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
        let expects_status =
            matches!(input, LeaderInput::Heartbeat { .. } | LeaderInput::Subscribe { .. });
        let reader = self.get_reader();
        match (&mut self.leader, reader) {
            (Some(leader), Ok(reader)) => {
                let lane_count = context.registry.parameters().lane_count;
                let has_block = |id: &BlockId| {
                    id.lane.0 < lane_count
                        && self.store.open_lane(id.lane).read_block_hash(id.height) == Ok(id.hash)
                };
                leader.handle_input(context, &self.ledger, &reader, has_block, from, input)
            }
            // A client that escalates expects no reply.
            _ if matches!(from.peer, Peer::Client(_)) => return,
            _ => {}
        }
        if expects_status || self.leader.is_none() {
            context.send(from, Packet::Status(self.build_lane_status(context)));
        }
    }

    /// Follows the lane's own Raft log, which this node leads in `term`.
    pub fn follow_election(&mut self, context: &mut Context, term: Option<u64>) {
        let term = term.filter(|_| self.get_reader().is_ok());
        if self.leader.as_ref().map(Leader::term) != term {
            self.end_leader(context);
            self.leader = term.map(|term| Leader::new(self.id(), term, context.now));
        }
    }

    /// Leads in the certified `generation`, whose first block is the lane's last.
    pub fn begin_generation(&mut self, context: &mut Context, generation: u64, bases: &[LaneBase]) {
        context.select_lane(self.id());
        let Ok(reader) = self.get_reader() else { return };
        let leader = self
            .leader
            .get_or_insert_with(|| Leader::new(self.ledger.lane(), generation, context.now));
        leader.begin_generation(context, generation, self.ledger.last_height());
        // The receipts of the blocks that the generation keeps precede the successors of their grants.
        self.announce_commits(context);
        if let Some(leader) = &mut self.leader
            && let Err(error) = leader.renew_grants(context, &self.ledger, &reader, bases)
        {
            tracing::warn!(lane = %self.id(), %error, "the successors of the grants cannot be sent");
        }
    }

    /// Stops the leader, whose generation has ended. It keeps its peers if it `is_reappointed`.
    pub fn suspend_leader(&mut self, context: &mut Context, is_reappointed: bool) {
        match &mut self.leader {
            Some(leader) if is_reappointed => leader.suspend(),
            _ => self.end_leader(context),
        }
    }

    pub fn leader(&self) -> Option<&Leader> {
        self.leader.as_ref()
    }

    pub fn distrust_units(&mut self, units: &[NodeId]) {
        self.leader.iter_mut().for_each(|leader| leader.distrust_units(units));
    }

    pub fn run_leader(&mut self, context: &mut Context) {
        let block_time = self.get_block_time(context.now);
        if let Some(leader) = &mut self.leader {
            leader.run_timers(context, &self.ledger, &mut self.penalties, block_time);
        }
    }

    pub fn has_queued_records(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.has_queued_records(&self.ledger))
    }

    /// Fills the empty `block` and applies it to the ledger; `None` if nothing is admissible. The
    /// caller appends it to the log.
    pub fn build_block(&mut self, context: &mut Context, block: Block) -> Option<Arc<HashedBlock>> {
        let leader = self.leader.as_mut()?;
        let (block, responses) = leader.build_block(context, &mut self.ledger, block)?;
        for (caller, response) in responses {
            let step = response.into();
            self.deferred_steps.push(DeferredStep {
                block: block.metadata,
                caller,
                request_size: 0,
                step,
            });
        }
        let is_tentative = self.is_speculative && self.ledger.heavy_heights().next().is_none();
        leader.send_tentative_block(context, is_tentative.then_some(&block));
        Some(block)
    }

    /// Pushes the lane's status to the leader's peers, if it has changed.
    pub fn announce_status(&mut self, context: &mut Context) {
        let listeners =
            self.leader.as_mut().map(|leader| leader.take_status_listeners(&context.registry));
        if let Some(listeners) = listeners.filter(|listeners| !listeners.is_empty()) {
            context.broadcast(listeners, Packet::Status(self.build_lane_status(context)));
        }
    }

    fn end_leader(&mut self, context: &mut Context) {
        if let Some(mut leader) = self.leader.take() {
            context.select_lane(self.id());
            leader.refuse_queued(context);
        }
    }
}
