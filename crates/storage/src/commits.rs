//! What the writer of a lane's ledger does when blocks are committed.

use std::sync::Arc;

use veract_machine::TaskKind;
use veract_protocol::{HashedBlock, Height};

use crate::{Completion, Context, ledger::Ledger, shared_lane::SharedLane};

/// Makes the blocks up to `height` irreversible, advances the snapshot, and returns the blocks that
/// were uncommitted.
pub fn commit_ledger(
    context: &mut Context,
    ledger: &mut Ledger,
    height: Height,
) -> Vec<Arc<HashedBlock>> {
    let blocks = ledger.commit_blocks(height).unwrap_or_else(|error| {
        context.halt(format!("a committed registry record is invalid: {error}"));
        Vec::new()
    });
    if let Some(write_snapshot) = ledger.take_snapshot_task() {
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
