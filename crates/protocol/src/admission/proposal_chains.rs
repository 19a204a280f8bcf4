//! The signature check of a replica: one signature for each chain of linked proposals.

use foldhash::HashMap;

use crate::{Hash, HashedBlock, NodeRole, Proposal, Record, Registry, Result, SignatureBatch};

/// Checks that its scheduler signed each proposal in `blocks`, or a later one that descends from it
/// by links. That keeps a lane leader from inventing entries. The leader has verified every
/// signature, and so has the scheduler those of clients and committees (journal/decisions/trust-gaps.md).
pub fn verify_scheduler_signatures<'a>(
    registry: &Registry,
    blocks: impl Iterator<Item = &'a HashedBlock>,
) -> Result<()> {
    let mut batch = SignatureBatch::new(registry.network_id());
    queue_scheduler_signatures(registry, blocks, &mut batch)?;
    batch.verify()
}

/// Adds to `batch` the signatures that [`verify_scheduler_signatures`] checks.
pub fn queue_scheduler_signatures<'a>(
    registry: &Registry,
    blocks: impl Iterator<Item = &'a HashedBlock>,
    batch: &mut SignatureBatch,
) -> Result<()> {
    for proposal in list_chain_ends(blocks) {
        let key = registry.get_key(proposal.header.scheduler, NodeRole::Scheduler)?;
        batch.push(key, proposal.compute_digest(), proposal.signature);
    }
    Ok(())
}

/// Lists the proposals of `blocks` to which the next proposal of their grant has no link.
fn list_chain_ends<'a>(blocks: impl Iterator<Item = &'a HashedBlock>) -> Vec<&'a Proposal> {
    let mut chain_ends: Vec<&Proposal> = Vec::new();
    // For each grant, the index of its last proposal in `chain_ends`, and that one's record hash.
    let mut last_proposals = HashMap::<&Hash, (usize, &Hash)>::default();
    for (record, record_hash) in
        blocks.flat_map(|block| block.without_evidence().records.iter().zip(block.record_hashes()))
    {
        let Record::Proposal(proposal @ Proposal { header, .. }) = record else { continue };
        let index = match last_proposals.get(&header.grant) {
            Some(&(index, hash)) if header.is_successor_of(&chain_ends[index].header, hash) => {
                chain_ends[index] = proposal;
                index
            }
            _ => {
                chain_ends.push(proposal);
                chain_ends.len() - 1
            }
        };
        last_proposals.insert(&header.grant, (index, record_hash));
    }
    chain_ends
}
