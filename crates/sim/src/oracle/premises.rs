//! Checks of speculation: what units attest on condition, and what storage makes of the conditions.

use veract_protocol::{Attested, BlockId, HashedBlock, Message};

use super::{
    Oracle,
    packets::{Verdict, require},
};

impl Oracle {
    /// Returns the number of blocks that units executed and attested, and that are not certified.
    pub fn count_uncertified_premises(&self) -> u64 {
        self.conditional_attestations.len() as u64
    }

    /// An attestation with a premise must be true once that block is certified.
    pub(super) fn check_deliveries(&mut self, messages: &Attested<Message>) -> Verdict {
        if let Some(premise) = messages
            .premise
            .map(|premise| premise.block)
            .filter(|premise| !self.is_certified(*premise))
        {
            self.conditional_attestations.entry(premise).or_default().push(messages.clone());
            return Ok(());
        }
        messages.batch.values().try_for_each(|message| {
            require!(
                self.genuine_messages.contains(&message.compute_id()),
                "P3: replay does not emit {message:?}"
            )
        })
    }

    /// Checks the attestations whose premise is the newly certified and replayed `block`.
    pub(super) fn check_conditional_attestations(&mut self, block: &HashedBlock) -> Verdict {
        let attestations = self.conditional_attestations.remove(&BlockId::new(block.header()));
        attestations.iter().flatten().try_for_each(|messages| self.check_deliveries(messages))
    }

    /// Requires that the certified `block` depends only on certified blocks.
    pub(super) fn check_premises(&self, block: &HashedBlock) -> Verdict {
        let evidence = block.proposals().flat_map(|(_, proposal)| &proposal.evidence);
        evidence.filter_map(|attestation| Some(attestation.premise?.block)).try_for_each(
            |premise| {
                require!(self.is_certified(premise), "P4: certified before its premise, {premise}")
            },
        )
    }

    fn is_certified(&self, id: BlockId) -> bool {
        self.get_block(id.lane, id.height).is_some_and(|block| block.hash() == id.hash)
    }
}
