//! Finds the earliest arrival among the copies of [`crate::legacy::sender_queues::DeferredQueues`].
//!
//! Those queues have no order among senders, so a copy may precede one that arrived earlier. All copies
//! pass through one channel in rotations, and each rotation records the order of the next.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::Timestamp;

const MAX_BOUND_COUNT: usize = 1_024;

/// The copy at `index` of a rotation, and possibly some before it, arrived at `timestamp` or later.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct ArrivalBound {
    index: u64,
    timestamp: Timestamp,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Rotation {
    copy_count: u64,
    /// They cover each copy that arrived before its predecessor, and ascend in both fields.
    bounds: Vec<ArrivalBound>,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CopyScan {
    /// That of the next copy in `current`.
    index: u64,
    current: Rotation,
    /// The copies of `current` that were deferred again.
    next: Rotation,
    /// The earliest arrival in `next`.
    min_timestamp: Timestamp,
    /// The arrival of the last copy in `next`.
    last_timestamp: Timestamp,
}

impl CopyScan {
    /// Starts with `copy_count` copies in an unknown order.
    pub fn new(copy_count: u64) -> Self {
        let bounds = vec![ArrivalBound { index: copy_count - 1, timestamp: 0 }];
        Self::from_rotation(Rotation { copy_count, bounds })
    }

    fn from_rotation(current: Rotation) -> Self {
        let next = Rotation::default();
        Self { index: 0, current, next, min_timestamp: Timestamp::MAX, last_timestamp: 0 }
    }

    pub fn is_valid(&self) -> bool {
        (self.next.copy_count..self.current.copy_count).contains(&self.index)
            && self.current.bounds.len().max(self.next.bounds.len()) <= MAX_BOUND_COUNT
    }

    /// Returns a time before which no copy arrived, given the `timestamp` of the next one.
    pub fn find_earliest_arrival(&self, timestamp: Timestamp) -> Timestamp {
        let bound = self.current.bounds.iter().find(|bound| bound.index > self.index);
        bound.map_or(timestamp, |bound| bound.timestamp.min(timestamp)).min(self.min_timestamp)
    }

    /// Records that the next copy, with `timestamp`, was handled or `is_deferred` again. Returns `None`
    /// if no copy is left.
    pub fn record_copy(mut self, timestamp: Timestamp, is_deferred: bool) -> Option<Self> {
        if is_deferred {
            let Rotation { copy_count, bounds } = &mut self.next;
            if timestamp < self.last_timestamp {
                bounds.retain(|bound| bound.timestamp < timestamp);
                match bounds.get_mut(MAX_BOUND_COUNT - 1) {
                    Some(last) => last.index = *copy_count,
                    None => bounds.push(ArrivalBound { index: *copy_count, timestamp }),
                }
            }
            *copy_count += 1;
            (self.min_timestamp, self.last_timestamp) =
                (self.min_timestamp.min(timestamp), timestamp);
        }
        self.index += 1;
        if self.index < self.current.copy_count {
            return Some(self);
        }
        (self.next.copy_count > 0).then(|| Self::from_rotation(self.next))
    }
}
