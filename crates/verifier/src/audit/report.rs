//! The result of an audit.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use veract_protocol::{Hash, Height, LaneId, ProcessId, Slot};

use super::LostBlocks;

/// The number of violations that a report lists. It counts all of them.
const MAX_LISTED_VIOLATIONS: usize = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    /// Every slot is certified, authorized and bound once.
    P1,
    /// Slots have no gaps, and every entry passes the admission rules.
    P2,
    /// Signed states equal replay.
    P3,
    /// Every outbox message is scheduled exactly once.
    P4,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// The block or slot at which the audit found it.
    pub location: String,
    pub cause: String,
}

impl Violation {
    pub(super) fn at_block(
        promise: Promise,
        lane: LaneId,
        height: Height,
        cause: impl fmt::Display,
    ) -> Self {
        Self { promise, location: format!("lane {lane} block {height}"), cause: cause.to_string() }
    }

    pub(super) fn at_slot(promise: Promise, process: ProcessId, slot: Slot, cause: String) -> Self {
        Self { promise, location: format!("process {process} slot {slot}"), cause }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} at {}: {}", self.promise, self.location, self.cause)
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct UncompilableModule {
    pub cause: String,
    pub process_count: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct AuditReport {
    /// False if a violation in a lane's log stopped the audit before the last block, or if it has `lost_blocks`.
    pub is_complete: bool,
    pub process_count: u64,
    pub slot_count: u64,
    pub block_count: u64,
    /// Deliveries that were matched with the outbox message of a replayed slot.
    pub delivery_count: u64,
    /// Outbox messages without a slot in the audited blocks that are recent or were scheduled later.
    pub in_flight_count: u64,
    /// Outbox messages and due timers without a slot that a rule or their owner's backlog may still hold.
    pub held_count: u64,
    /// False deliveries and timers whose culprits are convicted. They are no violations.
    pub refuted_count: u64,
    /// Unrevoked checkpoints that were compared with replay.
    pub checkpoint_count: u64,
    /// Answers of committee members that were compared with replay.
    pub answer_count: u64,
    /// The blocks that it could not read. The admission rules are not checked after them in their lanes.
    pub lost_blocks: Vec<LostBlocks>,
    /// The slots in and after `lost_blocks` that it could not judge, as far as it has learned of them.
    pub skipped_slot_count: u64,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
    /// Modules that this host cannot compile. The logs of their processes were checked but not replayed.
    pub uncompilable_modules: BTreeMap<Hash, UncompilableModule>,
}

impl AuditReport {
    pub(super) fn add_violation(&mut self, violation: Violation) {
        self.merge(Self { violation_count: 1, violations: vec![violation], ..Self::default() });
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.process_count += other.process_count;
        self.slot_count += other.slot_count;
        self.block_count += other.block_count;
        self.delivery_count += other.delivery_count;
        self.in_flight_count += other.in_flight_count;
        self.held_count += other.held_count;
        self.refuted_count += other.refuted_count;
        self.checkpoint_count += other.checkpoint_count;
        self.answer_count += other.answer_count;
        self.skipped_slot_count += other.skipped_slot_count;
        self.violation_count += other.violation_count;
        self.violations.extend(other.violations);
        self.violations.truncate(MAX_LISTED_VIOLATIONS);
        for (hash, UncompilableModule { cause, process_count }) in other.uncompilable_modules {
            let module = self.uncompilable_modules.entry(hash).or_default();
            (module.cause, module.process_count) = (cause, module.process_count + process_count);
        }
    }
}
