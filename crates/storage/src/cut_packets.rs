//! Sends the packets of the lane of cuts, and checks them as far as that needs no state.

use std::sync::Arc;

use veract_log_store::LaneLog;
use veract_packets::{CutPacket, Packet};
use veract_protocol::{
    BatchContent, BatchHeader, Bytes, Error, Hash, HashedBlock, Height, LaneHead, LaneId, NodeId,
    Registry, Result, SignatureBatch, Signed, ValidatedBatch,
    admission::queue_scheduler_signatures,
    ensure,
    limits::{MAX_BATCH_ITEMS, check_limit},
    merkle::compute_prefix_root,
};
use veract_state_machine::{Address, Context, Instant};

use crate::lane_block::LaneBlock;

/// A leader builds no block while its uncertified blocks have this size.
pub const MAX_UNCERTIFIED_BYTES: usize = 32 << 20;

/// A peer's request for the blocks under `head` from `first_height` on.
pub struct BlockRequest {
    pub requester: NodeId,
    pub log: LaneLog,
    pub head: LaneHead,
    pub first_height: Height,
    /// The signatures that go with the answer.
    pub batches: Vec<Arc<ValidatedBatch>>,
    /// How often it has waited for the archive.
    pub retry_count: u8,
}

/// The contents of one packet with blocks.
pub struct ReceivedBlocks {
    pub lane: LaneId,
    /// Empty in a fetched answer, which has its own.
    pub pushed: Vec<LaneBlock>,
    pub answer: Option<FetchedBlocks>,
    pub request: Option<ValidationRequest>,
    pub batches: Vec<Arc<ValidatedBatch>>,
}

/// What the machine of the cuts learns from valid packets, besides the appended blocks.
#[derive(Default)]
pub struct CheckResults {
    pub answers: Vec<FetchedBlocks>,
    pub requests: Vec<ValidationRequest>,
    pub batches: Vec<Arc<ValidatedBatch>>,
}

/// The result of a task that checks packets with blocks.
pub struct CheckedBlocks {
    pub results: CheckResults,
    pub arrival_times: Vec<Instant>,
}

/// A leader's `header`, and the `content` that this node has derived from its blocks. They match.
pub struct ValidationRequest {
    pub header: Signed<BatchHeader>,
    pub content: Arc<BatchContent>,
    pub relay_groups: Vec<Vec<NodeId>>,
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

/// Sends a push to the first member of each of `groups`, which relays it to the others. The context's
/// lane is that of the cuts.
pub fn push_to_groups<C>(
    context: &mut Context<C>,
    groups: impl IntoIterator<Item = Vec<NodeId>>,
    build_push: impl Fn(Vec<NodeId>) -> CutPacket,
) {
    let (relayed, direct): (Vec<_>, Vec<_>) = groups.into_iter().partition(|group| group.len() > 1);
    context.broadcast(direct.concat(), Packet::Cuts(build_push(Vec::new())));
    for mut group in relayed {
        let relay = group.remove(0);
        send_packet(context, relay, build_push(group));
    }
}

/// Checks that the lanes of `packet` exist, and that it lists no unknown node.
pub fn check_packet(registry: &Registry, mut packet: CutPacket) -> Result<CutPacket> {
    let lane_count = registry.parameters().lane_count;
    let check_lane = |lane: LaneId| check_limit("lane", lane.0, lane_count - 1);
    match &packet {
        CutPacket::Push { lane, .. } | CutPacket::Holding { lane, .. } => check_lane(*lane)?,
        CutPacket::Fetch { head, .. } => check_lane(head.lane)?,
        CutPacket::Fetched { head, batches, .. } => {
            check_lane(head.lane)?;
            check_limit("batch count", batches.len(), MAX_BATCH_ITEMS)?;
            batches.iter().try_for_each(|batch| check_lane(batch.header.lane))?
        }
        CutPacket::Validate { header, .. } | CutPacket::Validated(header) => {
            check_lane(header.statement.lane)?
        }
        CutPacket::PushValidated { batch, .. } => check_lane(batch.header.lane)?,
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
    let node_lists = match &mut packet {
        CutPacket::Push { forward_to, .. } | CutPacket::PushValidated { forward_to, .. } => {
            std::slice::from_mut(forward_to)
        }
        CutPacket::Validate { relay_groups, .. } => relay_groups,
        _ => &mut [],
    };
    node_lists.iter_mut().for_each(|nodes| nodes.retain(|node| registry.get_node(*node).is_ok()));
    Ok(packet)
}

/// Returns the lane of the blocks in `packet`, and their encodings.
pub fn get_blocks(packet: &CutPacket) -> Option<(LaneId, &[Bytes])> {
    match packet {
        CutPacket::Push { lane, blocks, .. } => Some((*lane, blocks)),
        CutPacket::Fetched { head, blocks, .. } => Some((head.lane, blocks)),
        CutPacket::Validate { header, blocks, .. } => Some((header.statement.lane, blocks)),
        CutPacket::PushValidated { batch, content, .. } => {
            Some((batch.header.lane, &content.encodings))
        }
        _ => None,
    }
}

impl ReceivedBlocks {
    /// Checks everything but the signatures. Blocks with two signatures stay encoded if the lane
    /// `is_opaque`.
    pub fn decode(packet: CutPacket, is_opaque: impl Fn(LaneId) -> bool) -> Result<Self> {
        let (lane, encodings) = get_blocks(&packet)
            .ok_or_else(|| Error::Malformed("the packet has no blocks".to_owned()))?;
        let mut received =
            Self { lane, pushed: Vec::new(), answer: None, request: None, batches: Vec::new() };
        if let CutPacket::PushValidated { batch, content, .. } = &packet
            && is_opaque(lane)
        {
            batch.header.check_content(content)?;
            let BatchContent { summaries, encodings } = BatchContent::clone(content);
            received.pushed.extend(summaries.into_iter().zip(encodings).map(|(summary, bytes)| {
                LaneBlock::Opaque { summary: summary.into(), bytes, signers: batch.signers }
            }));
            received.batches.push(batch.clone());
            return Ok(received);
        }
        let blocks = decode_blocks(lane, encodings.to_vec())?;
        match packet {
            CutPacket::Fetched { head, first_height, path, batches, .. } => {
                if !blocks.is_empty() {
                    let hashes: Vec<_> = blocks.iter().map(|block| block.hash()).collect();
                    head.check_blocks(first_height, &hashes, &path)?;
                }
                let prefix_root = compute_prefix_root(first_height.saturating_sub(1), &path);
                let answer = Some(FetchedBlocks { head, first_height, blocks, prefix_root });
                return Ok(Self { answer, batches, ..received });
            }
            CutPacket::Validate { header, relay_groups, .. } => {
                let content = Arc::new(BatchContent::new(&blocks));
                header.statement.check_content(&content)?;
                received.request = Some(ValidationRequest { header, content, relay_groups });
            }
            CutPacket::PushValidated { batch, .. } => received.batches.push(batch),
            _ => {}
        }
        received.pushed.extend(blocks.into_iter().map(LaneBlock::Decoded));
        Ok(received)
    }

    /// Verifies the signatures of validators in `packets`, and those of schedulers in their decoded blocks.
    pub fn verify_signatures(registry: &Registry, packets: &[Self]) -> Result<()> {
        let mut signatures = SignatureBatch::new(registry.network_id());
        for packet in packets {
            packet
                .batches
                .iter()
                .try_for_each(|batch| batch.queue_signatures(registry, &mut signatures))?;
            if let Some(ValidationRequest { header, .. }) = &packet.request {
                header.statement.queue_signatures(
                    registry,
                    [(header.signer, header.signature)],
                    &mut signatures,
                )?;
            }
        }
        let blocks = packets.iter().flat_map(Self::decoded_blocks);
        queue_scheduler_signatures(registry, blocks, &mut signatures)?;
        signatures.verify()
    }

    /// See [`HashedBlock::release_evidence`]. The check of the signatures comes first.
    pub fn release_evidence(&mut self) {
        let pushed = self.pushed.iter_mut().filter_map(|block| match block {
            LaneBlock::Decoded(block) => Some(block),
            LaneBlock::Opaque { .. } => None,
        });
        let blocks = pushed.chain(self.answer.iter_mut().flat_map(|answer| &mut answer.blocks));
        blocks.filter_map(Arc::get_mut).for_each(HashedBlock::release_evidence);
    }

    fn decoded_blocks(&self) -> impl Iterator<Item = &HashedBlock> {
        let pushed = self.pushed.iter().filter_map(|block| match block {
            LaneBlock::Decoded(block) => Some(block),
            LaneBlock::Opaque { .. } => None,
        });
        pushed.chain(self.answer.iter().flat_map(|answer| &answer.blocks)).map(AsRef::as_ref)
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
