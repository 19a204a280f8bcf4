//! Tells a scheduler that its proposal is certified.

use std::{collections::BTreeMap, sync::Arc};

use veract_packets::Packet;
use veract_protocol::{HashedBlock, Message, Proposal, ProposalHeader, Result};
use veract_state_machine::Address;

use crate::{Context, reader::Reader, state_machine::LaneStateMachine};

/// Answers a resent proposal that is certified. Once its block has left the cache the receipt has no
/// proof. A refusal would cost a new grant, just when the leader is behind.
pub fn repeat_receipt(
    context: &mut Context,
    state_machine: &LaneStateMachine,
    reader: &Reader,
    proposal: &Proposal,
) {
    context.count("storage_receipts_repeated", 1);
    let ProposalHeader { scheduler, grant, sequence, .. } = proposal.header;
    let sent = state_machine.find_proposal(grant, sequence).and_then(|location| {
        let block = state_machine.log.get_cached_block(location.height)?;
        send_receipt(context, reader, &block, location.record_index, proposal).ok()
    });
    if sent.is_none() {
        let scheduler = Address::for_node(scheduler, state_machine.committed().lane);
        context.send(scheduler, Packet::Receipt { grant, sequence, proof: None });
    }
}

/// Sends a receipt for each proposal of `blocks` that needs a proof, and for the last of each grant.
pub fn send_receipts(
    context: &mut Context,
    reader: &Reader,
    blocks: &[Arc<HashedBlock>],
) -> Result<()> {
    let proposals =
        blocks.iter().flat_map(|block| block.proposals().map(move |item| (block, item)));
    let get_position =
        |(_, (_, proposal)): (_, (_, &Proposal))| (proposal.header.grant, proposal.header.sequence);
    let last_sequences: BTreeMap<_, _> = proposals.clone().map(get_position).collect();
    for (block, (record_index, proposal)) in proposals {
        if has_client_message(proposal)
            || last_sequences[&proposal.header.grant] == proposal.header.sequence
        {
            send_receipt(context, reader, block, record_index, proposal)?;
        }
    }
    Ok(())
}

fn has_client_message(proposal: &Proposal) -> bool {
    proposal.entries.iter().any(|entry| matches!(entry.message, Message::Client(_)))
}

fn send_receipt(
    context: &mut Context,
    reader: &Reader,
    block: &HashedBlock,
    record_index: u16,
    proposal: &Proposal,
) -> Result<()> {
    let header = &proposal.header;
    let prove_record = || reader.prove_record(block, record_index).map(Box::new);
    let proof = has_client_message(proposal).then(prove_record).transpose()?;
    let scheduler = Address::for_node(header.scheduler, block.metadata.lane);
    context
        .send(scheduler, Packet::Receipt { grant: header.grant, sequence: header.sequence, proof });
    Ok(())
}
