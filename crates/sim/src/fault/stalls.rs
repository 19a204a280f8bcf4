//! Pauses, and the wakeup latency that a node measures through them.

use rand::RngExt;
use veract_protocol::NodeId;
use veract_state_machine::WAKEUP_INTERVAL;

use super::{Fault, FaultId};
use crate::{World, world::Event};

impl World {
    pub(super) fn pause_node(&mut self, id: NodeId) {
        let (now, node) = (self.now, self.get_node_mut(id));
        if node.pause_count == 0 {
            node.paused_at = now;
        }
        node.pause_count += 1;
    }

    pub(super) fn resume_node(&mut self, id: NodeId) {
        let (now, node) = (self.now, self.get_node_mut(id));
        node.pause_count -= 1;
        if node.pause_count == 0 {
            // On average, the measuring thread is due half an interval after the pause begins.
            let delay = (now - node.paused_at).saturating_sub(WAKEUP_INTERVAL / 2);
            node.wakeups.record_wakeup(now, delay);
        }
        self.wake_lanes(id);
    }

    /// Starts the next pause of the [`Fault::Stalls`] with `id`, unless that has ended.
    pub(crate) fn begin_stall(&mut self, id: FaultId) {
        let Some(&Fault::Stalls { node, stop_time, run_time }) = self.faults.get(&id) else {
            return;
        };
        let [stop_time, run_time] =
            [stop_time, run_time].map(|mean| self.random.random_range(mean / 2..=mean * 3 / 2));
        self.inject_fault(Fault::Pause(node), stop_time);
        self.schedule_event(self.now + stop_time + run_time, Event::Stall(id));
    }
}
