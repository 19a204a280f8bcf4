//! Tells a scheduler that its proposal is certified.

use veract_machine::Address;
use veract_protocol::{HashedBlock, Message, Proposal, ProposalHeader, Result, wire::Packet};

use crate::{Context, ledger::Ledger, reader::Reader};

/// Answers a resent proposal that is certified. Once its block has left the cache the receipt has no
/// proof. A refusal would cost a new grant, just when the leader is behind.
pub fn repeat_receipt(
    context: &mut Context,
    ledger: &Ledger,
    reader: &Reader,
    proposal: &Proposal,
) {
    context.count("storage_receipts_repeated", 1);
    let ProposalHeader { scheduler, grant, sequence, .. } = proposal.header;
    let sent = ledger.find_proposal(grant, sequence).and_then(|location| {
        let block = ledger.log.get_cached_block(location.height)?;
        send_receipt(context, reader, &block, location.record_index, proposal).ok()
    });
    if sent.is_none() {
        let scheduler = Address::for_node(scheduler, ledger.committed().lane);
        context.send(scheduler, Packet::Receipt { grant, sequence, proof: None });
    }
}

pub fn send_receipt(
    context: &mut Context,
    reader: &Reader,
    block: &HashedBlock,
    record_index: u16,
    proposal: &Proposal,
) -> Result<()> {
    let Proposal { header, entries, .. } = proposal;
    let has_client = entries.iter().any(|entry| matches!(entry.message, Message::Client(_)));
    let proof =
        has_client.then(|| reader.prove_record(block, record_index).map(Box::new)).transpose()?;
    let scheduler = Address::for_node(header.scheduler, block.metadata.lane);
    context
        .send(scheduler, Packet::Receipt { grant: header.grant, sequence: header.sequence, proof });
    Ok(())
}
