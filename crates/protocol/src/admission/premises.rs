//! The admission rule that keeps every admitted proposal closable by a cut.

use crate::{BlockId, GenerationNumber, Premise, Proposal, Result, ensure};

/// Checks the premises of the verified `proposal` for a block of `generation`. A lane without cuts
/// has no generation, and admits no premise.
///
/// Equal premises in all attestations of an entry include an honest unit's, which had that block
/// from its lane's leader. So a premise of `generation` exists, and needs no wait. One of an earlier
/// generation may be void, so `has_block` must find it.
pub fn check_premises(
    proposal: &Proposal,
    generation: Option<GenerationNumber>,
    has_block: impl Fn(&BlockId) -> bool,
) -> Result<()> {
    let mut entry_premises: Vec<Option<&Option<Premise>>> = vec![None; proposal.entries.len()];
    for attestation in &proposal.evidence {
        let premise = &attestation.premise;
        for index in attestation.batch.values() {
            let first = entry_premises.get_mut(usize::from(*index));
            ensure!(
                first.is_some_and(|first| *first.get_or_insert(premise) == premise),
                Inadmissible,
                "the attestations of entry {index} have different premises"
            );
        }
        if let Some(Premise { block, generation: named }) = premise {
            ensure!(
                generation.is_some_and(|generation| *named == generation || has_block(block)),
                Inadmissible,
                "its premise, {block} of generation {named}, is void"
            );
        }
    }
    Ok(())
}
