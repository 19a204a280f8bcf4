//! The rule that nothing stored is refused, and nothing refused for good is stored.

use veract_protocol::{ClientMessage, Refusal, ReportQuorum, Slot};

use super::{
    Oracle,
    packets::{Verdict, require},
};

/// What was certified about a message when a client asked for reports on it.
#[derive(Clone, Copy)]
pub(crate) struct CertifiedFacts {
    last_slot: Slot,
    message_slot: Option<Slot>,
}

impl Oracle {
    pub(crate) fn get_certified_facts(&self, message: &ClientMessage) -> CertifiedFacts {
        CertifiedFacts {
            last_slot: self.get_last_slot(message.target),
            message_slot: self.find_slot(message.compute_id()),
        }
    }

    /// Requires that `quorum` misses none of the `facts` that preceded its query.
    pub(crate) fn check_quorum(&self, quorum: &ReportQuorum, facts: CertifiedFacts) -> Verdict {
        require!(
            quorum.get_last_slot() >= facts.last_slot
                && quorum.get_message_slot() >= facts.message_slot,
            "P5: last slot {} or message slot {:?} is denied by {quorum:?}",
            facts.last_slot,
            facts.message_slot
        )
    }

    /// Requires that `message` has no slot after the permanent `refusal`.
    pub(crate) fn check_refusal(&self, message: &ClientMessage, refusal: &Refusal) -> Verdict {
        let slot = self.find_slot(message.compute_id());
        require!(slot.is_none(), "P5: {message:?} has slot {slot:?} despite {refusal:?}")
    }
}
