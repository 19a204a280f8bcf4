//! Replaces damaged blocks with copies from peers. The store checks them against its Merkle tree.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use veract_log_store::{NodePosition, StoreError};
use veract_protocol::{Hash, HashedBlock, Height, LaneId, NodeId, NodeRole, Registry};
use veract_state_machine::{Context, TaskKind};

use super::{Completion, Replica, TaskResult};
use crate::{clock::Uptime, log::read_batch, timing::RETRY_INTERVAL, wire::Body};

const MAX_SERVED_PEERS: usize = 4;

#[derive(Default)]
pub(super) struct Repair {
    request_at: Uptime,
    /// Selects the peer for the next request.
    request_count: usize,
    /// The requests since the last useful answer, and the index of the accepted loss that they are for.
    unanswered_count: usize,
    loss_index: usize,
    is_writing: bool,
    /// The peers for which a read is running.
    served_peers: BTreeSet<NodeId>,
    /// The segments of the repaired lanes of which no block can be read, as of the last check.
    pub lost_segment_count: usize,
}

impl Replica {
    /// The lanes that this replica repairs: its own, and those that its log commits.
    pub(super) fn list_repaired_lanes(
        &self,
        registry: &Registry,
    ) -> impl Iterator<Item = LaneId> + use<> {
        let has_data_lanes = self.lane == LaneId::CUTS;
        [self.lane].into_iter().chain(registry.parameters().lanes().filter(move |_| has_data_lanes))
    }

    pub(super) fn update_lost_segment_count(&mut self, registry: &Registry) {
        let count_segments = |lane| self.store.open_lane(lane).count_lost_segments();
        self.repair.lost_segment_count =
            self.list_repaired_lanes(registry).map(count_segments).sum();
    }

    pub(super) fn accept_lost_segments(&mut self, registry: &Registry) {
        // The store saves the loss after this term. A restart then records the recovery too.
        self.write_metadata();
        let logs = self.list_repaired_lanes(registry).map(|lane| self.store.open_lane(lane));
        logs.for_each(|log| log.accept_lost_segments());
        self.update_lost_segment_count(registry);
    }

    /// Tells the store that this log has passed its gate, and which other logs have to.
    fn record_refill(&self, registry: &Registry) {
        let lanes = [LaneId::CONTROL].into_iter().chain(registry.parameters().lanes());
        let logs = lanes
            .filter(|lane| registry.get_replicas(*lane).contains(&self.identity.node_id))
            .map(|lane| registry.parameters().get_committing_lane(lane));
        self.store.record_refill(self.lane, logs);
    }

    pub(super) fn run_repair<C>(&mut self, context: &mut Context<C>) {
        if self.repair.is_writing || self.clock.uptime < self.repair.request_at {
            return;
        }
        self.repair.request_at = self.clock.uptime + RETRY_INTERVAL;
        self.update_lost_segment_count(&context.registry);
        if self.is_ready() {
            self.record_refill(&context.registry);
        }
        let lane_log = &self.log().lane_log;
        if self.log().get_last_metadata().is_none() && lane_log.find_unaccepted_damage().is_none() {
            self.raft.mut_store().load_last_block();
        }
        if self.repair.unanswered_count >= self.membership.members.len() {
            (self.repair.unanswered_count, self.repair.loss_index) =
                (0, self.repair.loss_index + 1);
        }
        let Some((lane, heights)) = self.select_damage(&context.registry) else { return };
        let mut sources = self.membership.members.clone();
        if lane == LaneId::CUTS {
            // The members may all have started from a base.
            let nodes = context.registry.nodes().iter();
            let nodes = nodes.filter(|node| node.role == NodeRole::Storage && node.can_connect());
            sources.extend(nodes.map(|node| node.id));
        }
        if !self.store.open_lane(lane).is_block_lost(*heights.start()) {
            // A drain waits for this repair, and the drained node may have the only intact copy.
            let mut former = context.registry.list_former_replicas(lane);
            former.retain(|node| !sources.contains(node));
            sources.extend(former);
        }
        let sources = Vec::from_iter(sources.iter().filter(|node| **node != self.identity.node_id));
        if let Some(index) = self.repair.request_count.checked_rem(sources.len()) {
            self.repair.request_count += 1;
            self.repair.unanswered_count += 1;
            let (first_height, last_height) = heights.into_inner();
            self.send(
                context,
                vec![*sources[index]],
                Body::RepairRequest { lane, first_height, last_height },
                &[],
            );
        }
    }

    /// Returns the blocks to request next. A peer may come to have an accepted loss, so without other
    /// damage each of those is requested until no peer answers. Incomplete segments stay in memory.
    fn select_damage(&mut self, registry: &Registry) -> Option<(LaneId, RangeInclusive<Height>)> {
        let open_logs =
            || self.list_repaired_lanes(registry).map(|lane| (lane, self.store.open_lane(lane)));
        let damage =
            open_logs().find_map(|(lane, log)| Some((lane, log.find_unaccepted_damage()?)));
        if damage.is_some() {
            return damage;
        }
        let mut losses = Vec::from_iter(open_logs().flat_map(|(lane, log)| {
            log.get_damaged_ranges().into_iter().map(move |heights| (lane, heights))
        }));
        // A range that is complete leaves its index to the next one.
        self.repair.loss_index = self.repair.loss_index.checked_rem(losses.len())?;
        Some(losses.swap_remove(self.repair.loss_index))
    }

    pub(super) fn handle_repair_request<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        requester: NodeId,
        lane: LaneId,
        heights: RangeInclusive<Height>,
    ) {
        if self.list_repaired_lanes(&context.registry).any(|other| other == lane)
            && self.repair.served_peers.len() < MAX_SERVED_PEERS
            && self.repair.served_peers.insert(requester)
        {
            let lane_log = self.store.open_lane(lane);
            context.spawn(TaskKind::Read, move || {
                let heights = lane_log.skip_lost_heights(heights);
                let (first_height, blocks) = (*heights.start(), read_batch(&lane_log, heights));
                let last_height = (first_height + blocks.len() as Height).saturating_sub(1);
                let spanning_nodes = lane_log.read_spanning_nodes(first_height..=last_height);
                let response = Body::RepairResponse { spanning_nodes };
                Completion(TaskResult::RepairRead { requester, response, blocks }).into()
            });
        }
    }

    pub(super) fn handle_repair_read<C>(
        &mut self,
        context: &mut Context<C>,
        requester: NodeId,
        response: Body,
        blocks: &[Bytes],
    ) {
        self.repair.served_peers.remove(&requester);
        if !blocks.is_empty() {
            self.send(context, vec![requester], response, blocks);
        }
    }

    pub(super) fn handle_repair_response<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        mut blocks: Vec<Arc<HashedBlock>>,
        spanning_nodes: &[(NodePosition, Hash)],
    ) {
        let is_response_lane =
            |lane: &LaneId| blocks.first().is_some_and(|block| block.metadata.lane == *lane);
        let Some(lane) = self.list_repaired_lanes(&context.registry).find(is_response_lane) else {
            return;
        };
        let lane_log = self.store.open_lane(lane);
        // The sender may hold an uncommitted block of another term at a requested height.
        blocks.retain(|block| lane_log.get_term(block.height()) == Some(block.metadata.term));
        if self.repair.is_writing || blocks.is_empty() {
            return;
        }
        self.repair.is_writing = true;
        let heights = blocks[0].height()..=blocks[blocks.len() - 1].height();
        lane_log.add_spanning_nodes(heights, spanning_nodes);
        context.spawn(TaskKind::Background, move || {
            Completion(TaskResult::RepairWrite(lane_log.repair(blocks))).into()
        });
    }

    pub(super) fn handle_repair_write<C>(
        &mut self,
        context: &mut Context<C>,
        result: Result<(), StoreError>,
    ) {
        self.repair.is_writing = false;
        match result {
            Ok(()) => {
                context.count("replication_repairs", 1);
                (self.repair.request_at, self.repair.unanswered_count) = (0, 0);
            }
            Err(error) => {
                tracing::warn!(lane = %self.lane, %error, "repair failed and will use another peer")
            }
        }
    }
}
