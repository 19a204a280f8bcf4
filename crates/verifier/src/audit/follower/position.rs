//! How far a follower has read each lane, and whether the network still has those blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    self as protocol, ConfirmedHeight, Hash, HashedBlock, Height, LaneId, LaneShare, NetworkId,
    ProcessId, RecoveryEpoch, Registry, SECOND, Slot, Timestamp,
};

use super::FollowError;
use crate::{Error, LogDivergence, Verifier};

/// The two sides of a message are in different lanes, and the second normally follows within this.
const OVERDUE_DELAY: u64 = 2 * SECOND;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LanePosition {
    pub height: Height,
    /// That of the block at `height`.
    block_hash: Option<Hash>,
    last_entry: Option<(ProcessId, Slot)>,
    /// The recovery epoch in which the network last had that block.
    epoch: RecoveryEpoch,
    /// Every block that was certified before this time has been read.
    pub audited_time: Timestamp,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Position {
    pub network_id: NetworkId,
    pub share: LaneShare,
    pub lanes: BTreeMap<LaneId, LanePosition>,
    pub slot_count: u64,
    pub skipped_slot_count: u64,
    /// Of slow processes.
    pub batch_count: u64,
}

impl Position {
    /// Whether the lane of `process` has been read to well after `time`.
    pub fn is_overdue(&self, registry: &Registry, process: ProcessId, time: Timestamp) -> bool {
        time.saturating_add(OVERDUE_DELAY) <= self.get_audited_time(registry, process)
    }

    /// Returns the time up to which the lane of `process` has been read.
    pub fn get_audited_time(&self, registry: &Registry, process: ProcessId) -> Timestamp {
        self.lanes.get(&registry.get_lane(process.shard())).map_or(0, |lane| lane.audited_time)
    }
}

impl LanePosition {
    /// Returns the heights to read up to `end`. A block does not link to its predecessor, so they start with the
    /// last one that was read, which shows that the history is still the same.
    pub fn plan_read(
        &self,
        verifier: &Verifier,
        lane: LaneId,
        end: ConfirmedHeight,
    ) -> Result<Range<Height>, FollowError> {
        let height = end.height();
        let is_same_epoch = verifier.get_registry().recovery_epoch() == self.epoch;
        if height == self.height && is_same_epoch {
            return Ok(0..0);
        } else if height >= self.height {
            return Ok(self.height.max(1)..height.saturating_add(1));
        }
        // A rollback of every host needs no recovery.
        let is_slot_lost = |(process, slot)| {
            matches!(verifier.resolve_slot(process, Some(slot)),
                Err(Error::Source(error)) if LogDivergence::from_refusal(&error).is_some())
        };
        let cause = format!("lane {lane} ends at block {height}, before block {}", self.height);
        Err(match !is_same_epoch || self.last_entry.is_some_and(is_slot_lost) {
            true => FollowError::HistoryLost(cause),
            false => Error::Source(protocol::Error::Unavailable(cause)).into(),
        })
    }

    /// Advances to `block`, and returns whether it is new.
    pub fn append_block(
        &mut self,
        block: &HashedBlock,
        epoch: RecoveryEpoch,
    ) -> Result<bool, FollowError> {
        let (lane, height) = (block.metadata.lane, block.height());
        let is_new = height > self.height;
        if !is_new && self.block_hash != Some(block.hash()) {
            return Err(FollowError::HistoryLost(format!(
                "lane {lane} has another block {height}"
            )));
        }
        let last_entry = block.entries().last().map(|entry| (entry.process(), entry.slot));
        *self = Self {
            height,
            block_hash: Some(block.hash()),
            last_entry: last_entry.or(self.last_entry),
            epoch,
            audited_time: self.audited_time.max(block.metadata.time),
        };
        Ok(is_new)
    }
}
