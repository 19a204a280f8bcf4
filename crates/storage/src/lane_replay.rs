//! The work with which a node derives the admission state of an opaque lane, in steps for a worker.

use std::sync::Arc;

use veract_log_store::{LaneLog, RowFiles, StoredSnapshot};
use veract_protocol::{Height, LaneId, Registry, Result, admission::LaneSnapshot, ensure};

use crate::{
    shared_lane::SharedNode,
    state_machine::{LaneStateMachine, decode_foreign_snapshot},
};

/// One step replays this many blocks, so that sealing and snapshots get their turns.
const STEP_BLOCK_COUNT: Height = 1_024;
/// The machine of the cuts replays the rest itself, while its votes wait.
const MAX_REMAINING_BLOCKS: Height = 32;

pub enum Replay {
    /// The snapshots of two validators, the earlier first.
    Decode([StoredSnapshot; 2]),
    /// Replays from the earlier one to the height of the later.
    Compare(Box<LaneStateMachine>, (LaneSnapshot, RowFiles)),
    /// Starts from the stored snapshot, or else from height 1.
    Open,
    CatchUp(Box<LaneStateMachine>),
}

pub enum ReplayOutcome {
    Continue(Replay),
    /// It can continue once the archive has fetched blocks.
    AwaitArchive(Replay),
    Complete(Box<LaneStateMachine>),
    Failed(veract_protocol::Error),
}

impl Replay {
    /// Blocking.
    pub fn run_step(
        self,
        node: &Arc<SharedNode>,
        registry: &Registry,
        lane: LaneId,
    ) -> ReplayOutcome {
        let log = node.store.open_lane(lane);
        let (miss_count, mut replay) = (log.count_archive_misses(), self);
        match replay.advance(node, registry, (lane, &log)) {
            Ok(None) => ReplayOutcome::Continue(replay),
            Ok(Some(state_machine)) => ReplayOutcome::Complete(state_machine),
            Err(_) if log.count_archive_misses() > miss_count => {
                ReplayOutcome::AwaitArchive(replay)
            }
            Err(error) => ReplayOutcome::Failed(error),
        }
    }

    fn advance(
        &mut self,
        node: &SharedNode,
        registry: &Registry,
        (lane, log): (LaneId, &LaneLog),
    ) -> Result<Option<Box<LaneStateMachine>>> {
        let node_id = node.identity.node_id;
        let is_due = match self {
            Self::Decode([earlier, later]) => {
                let [earlier, later] = [earlier, later].map(|stored| {
                    let state = decode_foreign_snapshot(log, lane, &stored.bytes);
                    state.map(|state| (state, stored.row_files.clone()))
                });
                let state_machine = LaneStateMachine::from_foreign_snapshot(
                    log.clone(),
                    registry,
                    node_id,
                    earlier?,
                )?;
                *self = Self::Compare(state_machine.into(), later?);
                false
            }
            Self::Compare(state_machine, later) => {
                let (height, step_end) =
                    (later.0.metadata().height, state_machine.last_height() + STEP_BLOCK_COUNT);
                state_machine.replay_to_height(height.min(step_end))?;
                state_machine.last_height() >= height
            }
            Self::Open => {
                let miss_count = log.count_archive_misses();
                let mut state_machine =
                    LaneStateMachine::open(log.clone(), registry, lane, node_id)?;
                // The root of a standby's snapshot may be in deleted blocks.
                ensure!(
                    state_machine.last_height() > 0 || log.count_archive_misses() == miss_count,
                    Unavailable,
                    "the stored snapshot cannot be checked yet"
                );
                node.apply_snapshot_options(&mut state_machine);
                *self = Self::CatchUp(state_machine.into());
                false
            }
            Self::CatchUp(state_machine) => {
                state_machine.replay_to_height(state_machine.last_height() + STEP_BLOCK_COUNT)?;
                state_machine.last_height() + MAX_REMAINING_BLOCKS >= log.get_committed_height()
            }
        };
        match is_due.then(|| std::mem::replace(self, Self::Open)) {
            Some(Self::Compare(state_machine, later)) => {
                state_machine.store_matching_snapshot(later).map(|()| None)
            }
            Some(Self::CatchUp(state_machine)) => Ok(Some(state_machine)),
            _ => Ok(None),
        }
    }
}
