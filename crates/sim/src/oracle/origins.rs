//! Checks the origins that honest units name in their attestations and answers.

use veract_protocol::{Attested, ExecutionResult, Message, Parent, ProcessId, Slot, StateAnswer};

use super::{
    Oracle,
    packets::{Verdict, require},
};

impl Oracle {
    pub(super) fn check_result_origins(&self, results: &Attested<ExecutionResult>) -> Verdict {
        self.check_origins(results, |result| Some((result.process, result.slot)))
    }

    pub(super) fn check_message_origins(&self, messages: &Attested<Message>) -> Verdict {
        self.check_origins(messages, |message| match message {
            Message::Delivery(delivery) => Some((delivery.source, delivery.source_slot)),
            Message::Timer(timer) => Some((timer.process, Slot::MAX)),
            Message::Client(_) => None,
        })
    }

    /// Storage would deny any other parent, which then no longer protects its signer.
    pub(super) fn check_parent(&self, answer: &StateAnswer) -> Verdict {
        let is_counted = answer.parent.is_none_or(|parent| self.is_counted(answer.process, parent));
        require!(is_counted, "P3: the parent of {answer:?} is no counted checkpoint")
    }

    fn is_counted(&self, process: ProcessId, origin: Parent) -> bool {
        let mut checkpoints =
            self.processes[&process].checkpoints.iter().map(|counted| counted.checkpoint);
        checkpoints.any(|checkpoint| {
            Parent { slot: checkpoint.slot, state_root: checkpoint.state_root } == origin
        })
    }

    /// `get_position` returns the process of a value, and a slot that its origin must precede.
    fn check_origins<T>(
        &self,
        attested: &Attested<T>,
        get_position: impl Fn(&T) -> Option<(ProcessId, Slot)>,
    ) -> Verdict {
        require!(attested.origins.is_some(), "P3: node {} names no origins", attested.signer)?;
        attested.batch.items.iter().try_for_each(|(index, value)| {
            let Some((origin, (process, slot))) =
                attested.get_origin(*index).zip(get_position(value))
            else {
                return Ok(());
            };
            let is_counted = self.is_counted(process, origin);
            require!(
                is_counted && origin.slot < slot,
                "P3: {origin:?} is no counted checkpoint before slot {slot} of {process}"
            )
        })
    }
}
