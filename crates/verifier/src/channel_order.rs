//! The part of exactly-once delivery that one process's log can show: no repeated message.

use std::collections::BTreeSet;

use foldhash::HashMap;
use veract_protocol::{HashedEntry, Message, MessageId, ProcessId, Result, ensure};

/// The first and last sequence number from each source in a run of one log.
///
/// A channel leads to a whole shard, so one log has gaps in the numbers, but they only rise.
#[derive(Default)]
pub(crate) struct ChannelOrder {
    ranges: HashMap<ProcessId, (u64, u64)>,
    /// These are out of order, so only their ids show a repetition.
    pub corrections: BTreeSet<MessageId>,
}

impl ChannelOrder {
    pub fn append_entry(&mut self, entry: &HashedEntry) -> Result<()> {
        match &entry.message {
            Message::Delivery(_) if entry.flags.is_correction() => {
                self.corrections.insert(entry.message_id());
                Ok(())
            }
            Message::Delivery(delivery) => {
                self.append_range(delivery.source, (delivery.sequence, delivery.sequence))
            }
            Message::Client(_) | Message::Timer(_) => Ok(()),
        }
    }

    /// Appends the run that directly follows this one.
    pub fn append_run(&mut self, later: Self) -> Result<()> {
        self.corrections.extend(later.corrections);
        later.ranges.into_iter().try_for_each(|(source, range)| self.append_range(source, range))
    }

    fn append_range(&mut self, source: ProcessId, (first, last): (u64, u64)) -> Result<()> {
        let previous =
            std::mem::replace(&mut self.ranges.entry(source).or_insert((first, 0)).1, last);
        ensure!(
            previous < first,
            Inadmissible,
            "delivery {first} from process {source} is repeated or out of order"
        );
        Ok(())
    }
}
