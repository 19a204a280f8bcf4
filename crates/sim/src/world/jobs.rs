//! Delays a node's rounds, tasks and packets by their CPU time, if the layout has costs.

use veract_protocol::{LaneId, NodeId, NodeRole, work::take_work};
use veract_state_machine::{Effect, Peer};

use super::{Event, World};
use crate::{
    costs::{TRANSACTION_COST, compute_operation_cost},
    cpu::Thread,
    host::{Completion, Input},
};

/// Work that has been done, and whose result a node sees when it has had the CPU time for it.
#[allow(clippy::large_enum_variant, reason = "most jobs are inputs")]
pub(crate) enum Job {
    Input(LaneId, Input),
    Round(LaneId, Vec<Effect<Completion>>),
    Transmission,
}

impl World {
    /// Lets the node's cores do `speed` times the usual work. It requires [`Layout::costs`].
    ///
    /// [`Layout::costs`]: crate::Layout::costs
    pub fn set_cpu_speed(&mut self, id: NodeId, speed: f64) {
        let now = self.now;
        self.get_node_mut(id).cpu.set_speed(now, speed);
        self.schedule_cpu_event(id);
    }

    /// Returns the microseconds for which the node's cores have been busy.
    pub fn get_cpu_time(&self, id: NodeId) -> u64 {
        self.nodes[&id].cpu.busy_time()
    }

    /// Returns `None` if work takes no time.
    pub(super) fn get_cost_scale(&self, id: NodeId) -> Option<f64> {
        let costs = self.layout.costs?;
        Some(if self.nodes[&id].role == NodeRole::Storage { costs.storage_scale } else { 1.0 })
    }

    /// Returns the cost for node `id` of the operations since the last [`take_work`].
    pub(super) fn take_operation_cost(&mut self, id: NodeId, scale: f64) -> f64 {
        let counts = take_work();
        if let Some(traffic) = &mut self.traffic {
            traffic.add_operations(self.nodes[&id].role, counts);
        }
        compute_operation_cost(counts, scale)
    }

    /// Returns the cost of the units' transactions since the last call.
    pub(super) fn take_execution_cost(&self) -> f64 {
        let scale = self.layout.costs.map_or(0.0, |costs| costs.execution_scale);
        self.virtual_machines.units.take_transaction_count() as f64 * TRANSACTION_COST * scale
    }

    pub(super) fn get_connection_thread(&self, peer: Peer) -> Thread {
        let thread_count = self.layout.costs.map_or(1, |costs| costs.core_count as u64);
        Thread::Connection(match peer {
            Peer::Node(node) => u64::from(node.0) % thread_count,
            _ => thread_count,
        })
    }

    pub(super) fn add_job(&mut self, id: NodeId, thread: Thread, cost: f64, job: Job) {
        let now = self.now;
        self.get_node_mut(id).cpu.add_job(now, thread, cost, job);
        self.schedule_cpu_event(id);
    }

    pub(super) fn finish_jobs(&mut self, id: NodeId) {
        let now = self.now;
        if self.get_node_mut(id).next_cpu_event.take_if(|time| *time == now).is_none() {
            return;
        }
        while let Some(job) = self.get_node_mut(id).cpu.take_finished_job(now) {
            match job {
                Job::Input(lane, input) => self.push_input(id, lane, Some(input)),
                Job::Round(lane, effects) => self.finish_round(id, lane, effects),
                Job::Transmission => {}
            }
        }
        self.schedule_cpu_event(id);
    }

    fn schedule_cpu_event(&mut self, id: NodeId) {
        let node = self.get_node_mut(id);
        if let Some(time) = node.cpu.get_deadline()
            && node.next_cpu_event.is_none_or(|next_time| time < next_time)
        {
            node.next_cpu_event = Some(time);
            self.schedule_event(time, Event::Cpu(id));
        }
    }
}
