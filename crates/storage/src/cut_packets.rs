//! Sends the packets of the lane of cuts, and checks them as far as that needs no state.

use std::sync::Arc;

use veract_log_store::LaneLog;
use veract_packets::{CutPacket, Packet};
use veract_protocol::{
    Bytes, Error, Hash, HashedBlock, Height, LaneHead, LaneId, NodeId, Registry, Result, ensure,
    limits::{MAX_BATCH_ITEMS, check_limit},
    merkle::compute_prefix_root,
};
use veract_state_machine::{Address, Context, Instant};

/// A peer's request for the blocks under `head` from `first_height` on.
pub struct BlockRequest {
    pub requester: NodeId,
    pub log: LaneLog,
    pub head: LaneHead,
    pub first_height: Height,
    /// How often it has waited for the archive.
    pub retry_count: u8,
}

/// The decoded blocks of one packet.
pub enum ReceivedBlocks {
    Pushed(LaneId, Vec<Arc<HashedBlock>>),
    Fetched(FetchedBlocks),
}

/// The result of a task that checks packets with blocks.
pub struct CheckedBlocks {
    /// The valid answers to fetches.
    pub answers: Vec<FetchedBlocks>,
    pub arrival_times: Vec<Instant>,
}

/// Consecutive blocks that are proven to be under `head`.
pub struct FetchedBlocks {
    pub head: LaneHead,
    pub first_height: Height,
    /// Empty if the sender lacks them.
    pub blocks: Vec<Arc<HashedBlock>>,
    /// The root of the blocks before `first_height`.
    pub prefix_root: Hash,
}

pub fn send_packet<C>(context: &mut Context<C>, node: NodeId, packet: CutPacket) {
    context.send(Address::for_node(node, LaneId::CUTS), Packet::Cuts(packet));
}

/// Checks that the lanes of `packet` exist, and that it lists no unknown node.
pub fn check_packet(registry: &Registry, mut packet: CutPacket) -> Result<CutPacket> {
    let lane_count = registry.parameters().lane_count;
    let check_lane = |lane: LaneId| check_limit("lane", lane.0, lane_count - 1);
    match &packet {
        CutPacket::Push { lane, .. } | CutPacket::Holding { lane, .. } => check_lane(*lane)?,
        CutPacket::Fetch { head, .. } | CutPacket::Fetched { head, .. } => check_lane(head.lane)?,
        CutPacket::Certified(certificate) => check_lane(certificate.head().lane)?,
        CutPacket::Report(report) => check_lane(report.head.lane)?,
        CutPacket::Tails(tails) => ensure!(
            tails.iter().map(|tail| tail.head.lane).eq(registry.parameters().lanes()),
            Malformed,
            "expected one tail for each of {lane_count} lanes"
        ),
        CutPacket::Instruction(instruction) => check_lane(instruction.lane)?,
        CutPacket::RequestTails => {}
    }
    if let CutPacket::Push { forward_to, .. } = &mut packet {
        forward_to.retain(|node| registry.get_node(*node).is_ok());
    }
    Ok(packet)
}

impl ReceivedBlocks {
    pub fn lane(&self) -> LaneId {
        match self {
            Self::Pushed(lane, _) => *lane,
            Self::Fetched(fetched) => fetched.head.lane,
        }
    }

    pub fn blocks(&self) -> &[Arc<HashedBlock>] {
        let (Self::Pushed(_, blocks) | Self::Fetched(FetchedBlocks { blocks, .. })) = self;
        blocks
    }

    /// See [`HashedBlock::release_evidence`]. The check of the signatures comes first.
    pub fn release_evidence(&mut self) {
        let (Self::Pushed(_, blocks) | Self::Fetched(FetchedBlocks { blocks, .. })) = self;
        blocks.iter_mut().filter_map(Arc::get_mut).for_each(HashedBlock::release_evidence);
    }

    /// Checks everything but the signatures.
    pub fn decode(packet: CutPacket) -> Result<Self> {
        Ok(match packet {
            CutPacket::Push { lane, blocks, .. } => {
                Self::Pushed(lane, decode_blocks(lane, blocks)?)
            }
            CutPacket::Fetched { head, first_height, blocks, path } => {
                let blocks = decode_blocks(head.lane, blocks)?;
                if !blocks.is_empty() {
                    let hashes: Vec<_> = blocks.iter().map(|block| block.hash()).collect();
                    head.check_blocks(first_height, &hashes, &path)?;
                }
                let prefix_root = compute_prefix_root(first_height.saturating_sub(1), &path);
                Self::Fetched(FetchedBlocks { head, first_height, blocks, prefix_root })
            }
            _ => return Err(Error::Malformed("the packet has no blocks".to_owned())),
        })
    }
}

fn decode_blocks(lane: LaneId, encodings: Vec<Bytes>) -> Result<Vec<Arc<HashedBlock>>> {
    check_limit("block count", encodings.len(), MAX_BATCH_ITEMS)?;
    let blocks = HashedBlock::decode_all(encodings)?;
    for block in &blocks {
        ensure!(
            block.metadata.lane == lane
                && block.records.iter().all(|record| record.is_allowed_in(lane)),
            Malformed,
            "block {} does not belong in lane {lane}",
            block.height()
        );
    }
    Ok(blocks.into_iter().map(Arc::new).collect())
}
