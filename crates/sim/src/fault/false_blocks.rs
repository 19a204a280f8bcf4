//! A lane leader that tries to get an inadmissible block certified without a second validator.

use std::sync::Arc;

use veract_packets::{CutPacket, Packet};
use veract_protocol::{
    BatchContent, BatchHeader, Block, HashedBlock, LaneId, NodeId, Signed, ValidatedBatch,
    merkle::compute_proven_root, testing::build_identity,
};
use veract_state_machine::Address;

use crate::{Fault, World};

impl World {
    /// Under [`Fault::FalseBlocks`], repeats a proposal in the first block of the outgoing `packet`.
    /// Every replica also gets that block without signatures, and with two of `sender`.
    pub(crate) fn apply_block_fault(&mut self, sender: NodeId, packet: &mut Packet) -> Option<()> {
        let Packet::Cuts(CutPacket::Validate { header, blocks, .. }) = packet else { return None };
        self.has_fault(|fault| matches!(fault, Fault::FalseBlocks(node) if *node == sender))
            .then_some(())?;
        let mut block =
            Block::clone(&HashedBlock::decode(blocks[0].clone()).expect("the leader has built it"));
        let (index, _) = block.proposals().next()?;
        block.records.push(block.records[usize::from(index)].clone());
        let block = Arc::new(HashedBlock::new(block));
        let (lane, height) = (block.metadata.lane, block.height());
        let log = self.nodes[&sender].process.as_ref()?.store.as_ref()?.open_lane(lane);
        let path = log.prove_blocks(height..=height, height).ok()?;
        let roots = vec![compute_proven_root(height, &[(height - 1, block.hash())], &path).ok()?];
        let (content, registry) =
            (Arc::new(BatchContent::new(&[block])), self.oracle.registry().clone());
        let statement =
            BatchHeader { roots, content_hash: content.compute_hash(), ..header.statement };
        (*header, *blocks) =
            (Signed::new(&build_identity(&registry, sender), statement), content.encodings.clone());
        let batch = Arc::new(ValidatedBatch::new(header.clone(), sender, header.signature));
        let pushes = [
            CutPacket::PushValidated { batch, content, forward_to: Vec::new() },
            CutPacket::Push { lane, blocks: blocks.clone(), forward_to: Vec::new() },
        ];
        for replica in registry.get_replicas(LaneId::CUTS).iter().filter(|node| **node != sender) {
            let [from, to] = [sender, *replica].map(|node| Address::for_node(node, LaneId::CUTS));
            pushes.iter().for_each(|push| self.send_packet(from, to, Packet::Cuts(push.clone())));
        }
        self.add_count("sim_false_blocks", 1);
        Some(())
    }
}
