//! What the writer of a lane's state machine does when blocks are committed.

use std::sync::Arc;

use veract_protocol::{HashedBlock, Height};
use veract_state_machine::TaskKind;

use crate::{Completion, Context, shared_lane::SharedLane, state_machine::LaneStateMachine};

/// The part of a lane's commit that the machine of the cuts leaves to a worker.
pub struct LaneCommit {
    pub lane: Arc<SharedLane>,
    /// `None` if the lane's leader commits the state machine.
    pub height: Option<Height>,
    pub byte_count: usize,
}

impl LaneCommit {
    pub fn run(self, context: &mut Context) {
        let mut blocks = Vec::new();
        if let Some(height) = self.height {
            let mut state_machine = self.lane.state_machine.write();
            // A leader that has started meanwhile announces each block as it commits it.
            if state_machine.leader_generation.is_none() {
                blocks = commit_state_machine(context, &mut state_machine, height);
            }
        }
        notify_waiting_machines(context, &self.lane, &blocks);
    }
}

/// Makes the blocks up to `height` irreversible, advances the snapshot, and returns the blocks that
/// were uncommitted.
pub fn commit_state_machine(
    context: &mut Context,
    state_machine: &mut LaneStateMachine,
    height: Height,
) -> Vec<Arc<HashedBlock>> {
    let blocks = state_machine.commit_blocks(height).unwrap_or_else(|error| {
        context.halt(format!("a committed registry record is invalid: {error}"));
        Vec::new()
    });
    state_machine.advance_time(context.wall_time);
    if let Some(write_snapshot) = state_machine.take_snapshot_task() {
        context.spawn(TaskKind::Background, || Completion::Snapshot(write_snapshot()));
    }
    blocks
}

/// Tells the request machines that wait for `lane` of its new certificate or committed `blocks`.
pub fn notify_waiting_machines(
    context: &mut Context,
    lane: &SharedLane,
    blocks: &[Arc<HashedBlock>],
) {
    for machine in &lane.view.lock().waiting_machines {
        context.send_local(*machine, Completion::Committed(lane.id, blocks.to_vec()));
    }
}
