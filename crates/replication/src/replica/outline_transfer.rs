//! Refills a replica across blocks whose loss was accepted, like Raft's transfer of a snapshot.
//!
//! The follower installs the leader's [`LaneOutline`]. It then lacks segments, so it closes its gate
//! until the repair has fetched those that still exist. A follower that has the outline's blocks, and
//! cannot replay them, takes only its snapshot.

use std::collections::BTreeMap;

use bytes::Bytes;
use veract_log_store::{LaneLog, LaneOutline};
use veract_protocol::{
    Height, LaneId, NodeId, Registry, Result, decode, encode, ensure, hash_object,
};
use veract_state_machine::{Context, TaskKind};

use super::{Completion, Replica, TaskResult, base_transfer::BASE_LANE};
use crate::{
    Application,
    clock::Uptime,
    log::Log,
    timing::{POLL_ROUND_DURATION, RETRY_INTERVAL},
    wire::{Body, OutlineBody, OutlineDescription},
};

/// The leader's appends and heartbeats to that follower wait behind a part.
const PART_BYTES: usize = 128 << 10;
const REQUEST_TIMEOUT: u64 = 5 * RETRY_INTERVAL;

#[derive(Debug)]
pub(super) struct EncodedOutline {
    description: OutlineDescription,
    bytes: Bytes,
}

impl EncodedOutline {
    pub fn new(lane: LaneId, height: Height, bytes: Vec<u8>) -> Self {
        let (byte_count, hash) = (bytes.len() as u64, hash_object(&bytes));
        Self {
            description: OutlineDescription { lane, height, byte_count, hash },
            bytes: bytes.into(),
        }
    }
}

#[derive(Default)]
pub(super) struct OutlineTransfer {
    offer_at: Uptime,
    /// The outline of each requested lane, or `None` while it is read, and the time of its last request.
    pub served: BTreeMap<LaneId, (Option<EncodedOutline>, Uptime)>,
    /// The parts that this follower has received.
    download: Option<(OutlineDescription, Vec<u8>)>,
    /// An offer starts no request before then.
    pub request_at: Uptime,
}

/// Blocking.
fn read_outline(lane: LaneId, log: &LaneLog) -> Option<EncodedOutline> {
    let result = log.read_outline();
    let Ok(Some(outline)) = result else {
        tracing::warn!(%lane, error = ?result.err(), "no snapshot follows the lost blocks");
        return None;
    };
    Some(EncodedOutline::new(lane, outline.get_height(), encode(&outline)))
}

impl Replica {
    /// On a leader with accepted losses, tells the followers that lag which logs need an outline.
    pub(super) fn offer_outlines<C>(&mut self, context: &mut Context<C>) {
        let (now, transfer) = (self.clock.uptime, &mut self.outline_transfer);
        if now < transfer.offer_at {
            return;
        }
        transfer.offer_at = now + RETRY_INTERVAL;
        transfer.served.retain(|_, (outline, requested_at)| {
            outline.is_none() || now < *requested_at + POLL_ROUND_DURATION
        });
        let lanes =
            self.list_repaired_lanes(&context.registry).filter(|_| self.leadership.is_some());
        let horizons = lanes.map(|lane| (lane, self.store.open_lane(lane).get_loss_horizon()));
        let horizons = Vec::from_iter(horizons.filter(|(_, height)| *height > 0));
        if !horizons.is_empty() {
            let is_gated =
                |node| self.get_responsive_peer(node).is_some_and(|peer| !peer.header.is_ready);
            let followers = self.list_other_replicas();
            let followers =
                followers.filter(|node| self.get_peer_lag(*node) > 0 || is_gated(*node));
            self.send(
                context,
                followers.collect(),
                Body::Outline(OutlineBody::Offer(horizons)),
                &[],
            );
        }
    }

    pub(super) fn handle_outline_message<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        from: NodeId,
        body: OutlineBody,
    ) {
        match body {
            OutlineBody::Request { lane, offset } => {
                self.handle_outline_request(context, application, from, lane, offset)
            }
            // Another node's log may be of an abandoned history.
            _ if self.get_leader() != Some(from) => {}
            OutlineBody::NoBase => self.base_deadline = None,
            OutlineBody::Offer(horizons) => {
                let is_due = self.clock.uptime >= self.outline_transfer.request_at;
                let needs_outline = |(lane, height): &(LaneId, Height)| {
                    is_due && self.needs_outline(context, application, *lane, *height)
                };
                if let Some((lane, _)) = horizons.into_iter().find(needs_outline) {
                    self.request_outline_part(context, from, lane);
                }
            }
            OutlineBody::Part { description, offset, bytes } => {
                self.handle_outline_part(context, application, from, description, offset, &bytes)
            }
        }
    }

    pub(super) fn handle_outline_read<C>(
        &mut self,
        context: &mut Context<C>,
        requester: NodeId,
        lane: LaneId,
        outline: Option<EncodedOutline>,
    ) {
        let served = &mut self.outline_transfer.served;
        match outline {
            None => drop(served.remove(&lane)),
            outline => drop(served.insert(lane, (outline, self.clock.uptime))),
        }
        self.send_outline_part(context, requester, lane, 0);
    }

    fn needs_outline<C>(
        &self,
        context: &Context<C>,
        application: &impl Application,
        lane: LaneId,
        height: Height,
    ) -> bool {
        self.list_repaired_lanes(&context.registry).any(|other| other == lane)
            && (self.store.open_lane(lane).get_committed_height() < height
                || application.needs_snapshot(lane))
    }

    fn handle_outline_request<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &impl Application,
        requester: NodeId,
        lane: LaneId,
        offset: u64,
    ) {
        if let Some((_, requested_at)) = self.outline_transfer.served.get_mut(&lane) {
            *requested_at = self.clock.uptime;
            self.send_outline_part(context, requester, lane, offset);
        } else if lane == BASE_LANE {
            self.start_base_read(context, application, requester);
        } else if self.list_repaired_lanes(&context.registry).any(|other| other == lane) {
            self.outline_transfer.served.insert(lane, (None, self.clock.uptime));
            let log = self.store.open_lane(lane);
            context.spawn(TaskKind::Background, move || {
                let outline = read_outline(lane, &log);
                Completion(TaskResult::OutlineRead { requester, lane, outline }).into()
            });
        }
    }

    fn send_outline_part<C>(
        &self,
        context: &mut Context<C>,
        requester: NodeId,
        lane: LaneId,
        offset: u64,
    ) {
        let Some((Some(outline), _)) = self.outline_transfer.served.get(&lane) else { return };
        let EncodedOutline { description, bytes } = outline;
        let start = offset.min(description.byte_count) as usize;
        let bytes = bytes.slice(start..bytes.len().min(start + PART_BYTES));
        let part = OutlineBody::Part { description: *description, offset, bytes };
        self.send(context, vec![requester], Body::Outline(part), &[]);
    }

    pub(super) fn request_outline_part<C>(
        &mut self,
        context: &mut Context<C>,
        leader: NodeId,
        lane: LaneId,
    ) {
        let transfer = &mut self.outline_transfer;
        transfer.request_at = self.clock.uptime + REQUEST_TIMEOUT;
        transfer.download.take_if(|(description, _)| description.lane != lane);
        let offset = transfer.download.as_ref().map_or(0, |(_, bytes)| bytes.len() as u64);
        self.send(context, vec![leader], Body::Outline(OutlineBody::Request { lane, offset }), &[]);
    }

    fn handle_outline_part<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        leader: NodeId,
        description: OutlineDescription,
        offset: u64,
        part: &[u8],
    ) {
        let OutlineDescription { lane, height, byte_count, .. } = description;
        let is_needed = match lane {
            BASE_LANE => self.awaits_base(),
            _ => self.needs_outline(context, application, lane, height),
        };
        let download = &mut self.outline_transfer.download;
        download.take_if(|(other, _)| *other != description || !is_needed);
        if !is_needed || offset != download.as_ref().map_or(0, |(_, bytes)| bytes.len() as u64) {
            return;
        }
        download.get_or_insert((description, Vec::new())).1.extend_from_slice(part);
        let Some((_, bytes)) = download.take_if(|(_, bytes)| bytes.len() as u64 >= byte_count)
        else {
            self.extend_base_deadline();
            return self.request_outline_part(context, leader, lane);
        };
        match self.install_outline(context, application, description, &bytes) {
            Ok(()) => self.outline_transfer.request_at = 0,
            Err(error) => tracing::warn!(%lane, %error, "cannot install the leader's outline"),
        }
    }

    /// Blocks this machine, which could not follow its leader anyway.
    fn install_outline<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        OutlineDescription { lane, hash, .. }: OutlineDescription,
        bytes: &[u8],
    ) -> Result<()> {
        ensure!(hash_object(bytes) == hash, Malformed, "its parts are of different transfers");
        if lane == BASE_LANE {
            return self.install_base(context, application, bytes);
        }
        let (outline, log) = (decode::<LaneOutline>(bytes)?, self.store.open_lane(lane));
        ensure!(outline.is_valid(), Malformed, "it is inconsistent");
        let shared_height = log.find_shared_height(&outline);
        let has_blocks = shared_height == outline.get_height();
        ensure!(
            !has_blocks || application.needs_snapshot(lane),
            Inadmissible,
            "the log has its last block"
        );
        if !has_blocks && shared_height < log.get_committed_height() {
            self.diverged_height.get_or_insert(shared_height + 1);
        }
        ensure!(self.diverged_height.is_none(), Inadmissible, "it contradicts a committed block");
        let result = application.install_outline(&context.registry, lane, outline);
        if lane == self.lane {
            self.reopen_log(&context.registry);
        }
        // A vote would count this replica as a holder of the segments that it has yet to fetch.
        self.update_lost_segment_count(&context.registry);
        self.start_incarnation(context.wall_time);
        result.map(|()| context.count("replication_installed_outlines", 1))
    }

    pub(super) fn reopen_log(&mut self, registry: &Registry) {
        *self.raft.mut_store() = Log::open(&self.store, self.lane, self.raft.id);
        self.deferred_blocks = None;
        self.stabilize_raft_log();
        self.refresh_membership(registry);
    }
}
