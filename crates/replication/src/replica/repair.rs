//! Replaces damaged blocks with copies from peers. The store checks them against its Merkle tree.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use veract_machine::{Context, TaskKind};
use veract_protocol::{HashedBlock, Height, MILLISECOND, NodeId};
use veract_store::StoreError;

use super::{Completion, Replica, TaskResult};
use crate::{clock::Uptime, log::read_batch, wire::Body};

/// Both the interval between checks for damage and the timeout of a request.
const REQUEST_INTERVAL: u64 = 200 * MILLISECOND;
const MAX_SERVED_PEERS: usize = 4;

#[derive(Default)]
pub(super) struct Repair {
    request_at: Uptime,
    /// Selects the peer for the next request.
    request_count: usize,
    is_writing: bool,
    /// The peers for which a read is running.
    served_peers: BTreeSet<NodeId>,
}

impl Replica {
    pub(super) fn run_repair<C>(&mut self, context: &mut Context<C>) {
        if self.repair.is_writing || self.clock.uptime < self.repair.request_at {
            return;
        }
        self.repair.request_at = self.clock.uptime + REQUEST_INTERVAL;
        let Some(heights) = self.log().lane_log.get_damaged_ranges().into_iter().next() else {
            if self.log().get_last_metadata().is_none() {
                self.raft.mut_store().load_last_block();
            }
            return;
        };
        let sources: Vec<_> =
            self.membership.members.iter().filter(|node| **node != self.identity.node_id).collect();
        if let Some(index) = self.repair.request_count.checked_rem(sources.len()) {
            self.repair.request_count += 1;
            let (first_height, last_height) = heights.into_inner();
            self.send(
                context,
                vec![*sources[index]],
                Body::RepairRequest { first_height, last_height },
                &[],
            );
        }
    }

    pub(super) fn handle_repair_request<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        requester: NodeId,
        first_height: Height,
        last_height: Height,
    ) {
        if self.repair.served_peers.len() < MAX_SERVED_PEERS
            && self.repair.served_peers.insert(requester)
        {
            let lane_log = self.log().lane_log.clone();
            context.spawn(TaskKind::Read, move || {
                let blocks = read_batch(&lane_log, first_height..=last_height);
                Completion(TaskResult::RepairRead { requester, blocks }).into()
            });
        }
    }

    pub(super) fn handle_repair_read<C>(
        &mut self,
        context: &mut Context<C>,
        requester: NodeId,
        blocks: &[Bytes],
    ) {
        self.repair.served_peers.remove(&requester);
        if !blocks.is_empty() {
            self.send(context, vec![requester], Body::RepairResponse, blocks);
        }
    }

    pub(super) fn handle_repair_response<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        mut blocks: Vec<Arc<HashedBlock>>,
    ) {
        // The sender may hold an uncommitted block of another term at a requested height.
        blocks.retain(|block| self.log().get_term(block.height()) == Some(block.metadata.term));
        if self.repair.is_writing || blocks.is_empty() {
            return;
        }
        self.repair.is_writing = true;
        let lane_log = self.log().lane_log.clone();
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
                self.repair.request_at = 0;
            }
            Err(error) => {
                tracing::warn!(lane = %self.lane, %error, "repair failed and will use another peer")
            }
        }
    }
}
