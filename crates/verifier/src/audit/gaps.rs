//! The blocks that an audit has passed because an operator has accepted their loss, and how the replay
//! of a process continues behind them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veract_protocol::{self as protocol, Height, LaneId, ProcessId, Registry, Slot, Timestamp};
use veract_vm::Process;

use crate::{Error, Result, Verifier};

/// Consecutive blocks that are lost, or whose proofs are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct LostBlocks {
    pub lane: LaneId,
    pub first_height: Height,
    pub last_height: Height,
    /// The time of the next block.
    pub end_time: Timestamp,
}

impl std::fmt::Display for LostBlocks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { lane, first_height, last_height, .. } = self;
        write!(
            formatter,
            "blocks {first_height} to {last_height} of lane {lane} need a segment whose loss an operator has accepted"
        )
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Gaps {
    /// The `end_time` of the last lost blocks of each lane that has any.
    end_times: BTreeMap<LaneId, Timestamp>,
}

impl Gaps {
    pub fn add_blocks(&mut self, lost: &LostBlocks) {
        self.end_times.insert(lost.lane, lost.end_time);
    }

    pub fn is_empty(&self) -> bool {
        self.end_times.is_empty()
    }

    /// Whether `process` may have lost a slot with `timestamp` or a later one.
    pub fn may_hide_slot(
        &self,
        registry: &Registry,
        process: ProcessId,
        timestamp: Timestamp,
    ) -> bool {
        !self.is_empty()
            && self
                .end_times
                .get(&registry.get_lane(process.shard()))
                .is_some_and(|end| timestamp <= *end)
    }

    pub fn may_hide_modules(&self) -> bool {
        self.end_times.contains_key(&LaneId::CONTROL)
    }
}

pub(super) fn is_not_found(error: &Error) -> bool {
    matches!(error, Error::Source(protocol::Error::NotFound(_)))
}

/// How the replay of a process continues.
pub(super) enum Continuation {
    /// No slot after its state is lost.
    Intact,
    /// From this checkpoint, which it has to trust.
    Checkpoint(Box<Process>),
    Impossible,
}

impl Verifier<'_> {
    /// Whether lost or damaged blocks may keep a replay from `slot` of `process`.
    pub(super) fn is_slot_lost(&self, process: ProcessId, slot: Slot) -> Result<bool> {
        Ok(self.source.find_lost_slot(process).map_err(Error::Source)? >= Some(slot))
    }

    /// Returns how the replay of `slots` of `process` starts. It prefers the first checkpoint after the lost ones.
    pub(super) fn find_continuation(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
    ) -> Result<Continuation> {
        let lost_slot = self.source.find_lost_slot(process).map_err(Error::Source)?;
        let Some(lost_slot) = lost_slot.filter(|slot| slot >= slots.start()) else {
            return Ok(Continuation::Intact);
        };
        let checkpoints =
            self.list_checkpoints(process, lost_slot..slots.end().saturating_add(1))?;
        // Storage keeps the first one and the latest ones.
        let (first, later) = checkpoints.split_at(checkpoints.len().min(1));
        for candidates in [first, later] {
            if let (state, Some(_)) = self.restore_latest(process, candidates)? {
                return Ok(Continuation::Checkpoint(state.into()));
            }
        }
        Ok(Continuation::Impossible)
    }
}
