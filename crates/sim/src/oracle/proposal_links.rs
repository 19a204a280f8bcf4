//! The links between proposals, on which replicas rely instead of most signatures.

use veract_protocol::{NodeRole, Proposal, ProposalLink};

use super::{
    Oracle,
    packets::{Verdict, require},
};

impl Oracle {
    /// Requires that production code links `proposal` to its predecessor, also after a rollback, and
    /// that it retransmits a proposal unchanged.
    pub(super) fn check_link(&mut self, proposal: &Proposal) -> Verdict {
        let header = proposal.header;
        let link = ProposalLink::from_record_hash(&proposal.compute_record_hash());
        let first_link = self.proposal_links.entry((header.grant, header.sequence)).or_insert(link);
        require!(*first_link == link, "two different proposals have {header:?}")?;
        let get_link = |sequence| self.proposal_links.get(&(header.grant, sequence)).copied();
        let expected = header.sequence.checked_sub(1).and_then(get_link);
        require!(header.previous == expected, "{header:?} must have the link {expected:?}")
    }

    /// Requires that the certified `proposal` has a valid signature of its own.
    pub(super) fn check_scheduler_signature(&self, proposal: &Proposal) {
        let (header, network_id) = (proposal.header, self.registry.network_id());
        let verification = self
            .registry
            .get_key(header.scheduler, NodeRole::Scheduler)
            .and_then(|key| key.verify(network_id, proposal.compute_digest(), &proposal.signature));
        assert_eq!(verification, Ok(()), "P1: {header:?} is certified without its signature");
    }
}
