//! What the machines of a storage node have in common.

use veract_protocol::LaneId;
use veract_state_machine::{Address, Instant, MachineStatus, Peer};

use crate::{Completion, Context, Input};

/// The part of [`veract_state_machine::Machine`] in which the jobs differ. Each ignores the events of the others.
pub trait StorageJob: Send {
    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input);
    fn handle_completion(&mut self, context: &mut Context, completion: Completion);
    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer);
    fn flush(&mut self, context: &mut Context);
    fn get_deadline(&self) -> Option<Instant>;
    fn get_status(&self) -> MachineStatus;

    fn list_lane_statuses(&self) -> Vec<(LaneId, MachineStatus)> {
        Vec::new()
    }
}
