//! Estimates from unverified results whether a cascade has settled. A wrong estimate only changes
//! when a client is sent those results.

use veract_protocol::MessageId;

/// In a larger cascade, every result counts as completing it.
const MAX_TRACKED_MESSAGES: usize = 24;

/// How soon a client needs a result, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The cascade still lacks other results.
    #[default]
    Incomplete,
    /// The cascade was complete without it.
    Surplus,
    Completing,
}

#[derive(Default)]
pub struct CascadeProgress {
    /// A prefix of each message's id, and its number of results. Unused items have no results.
    messages: [([u8; 3], u8); MAX_TRACKED_MESSAGES],
    /// The messages that have reached the threshold, and the sum of their outbox lengths.
    attested_count: usize,
    child_count: usize,
}

impl CascadeProgress {
    /// Counts one unit's result for `message_id`, whose outbox has `child_count` messages.
    pub fn add_result(
        &mut self,
        message_id: MessageId,
        child_count: usize,
        threshold: usize,
    ) -> Urgency {
        let prefix = [message_id.0[0], message_id.0[1], message_id.0[2]];
        let is_full = self.messages[MAX_TRACKED_MESSAGES - 1].1 > 0;
        let item = self.messages.iter_mut().find(|(other, count)| *other == prefix || *count == 0);
        let Some(item) = item.filter(|_| !is_full) else { return Urgency::Completing };
        *item = (prefix, item.1.saturating_add(1));
        let reaches_threshold = usize::from(item.1) == threshold;
        if reaches_threshold {
            self.attested_count += 1;
            self.child_count += child_count;
        }
        match (self.attested_count > self.child_count, reaches_threshold) {
            (false, _) => Urgency::Incomplete,
            (true, false) => Urgency::Surplus,
            (true, true) => Urgency::Completing,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Urgency::*, *};

    #[test]
    fn the_last_needed_result_completes_a_cascade_in_any_order() {
        let (root, leaf) = ((MessageId([0; 32]), 1), (MessageId([1; 32]), 0));
        for order in [[root, root, root, leaf, leaf, leaf], [leaf, root, root, root, leaf, leaf]] {
            let mut progress = CascadeProgress::default();
            let urgencies = order.map(|(id, child_count)| progress.add_result(id, child_count, 2));
            assert_eq!(
                urgencies,
                [Incomplete, Incomplete, Incomplete, Incomplete, Completing, Surplus]
            );
        }
        let mut progress = CascadeProgress::default();
        let urgencies =
            [leaf, leaf, root, root].map(|(id, count)| progress.add_result(id, count, 2));
        assert_eq!(urgencies[3], Completing);
    }

    #[test]
    fn results_of_a_large_cascade_do_not_wait() {
        let mut progress = CascadeProgress::default();
        for index in 0..MAX_TRACKED_MESSAGES as u8 {
            assert_eq!(progress.add_result(MessageId([index; 32]), 5, 2), Incomplete);
        }
        assert_eq!(progress.add_result(MessageId([0; 32]), 5, 2), Completing);
    }
}
