//! Lets a compute unit notice that it reaches no scheduler. Deliveries have no replies, so an
//! isolated unit would otherwise keep its committee memberships while nobody hears its attestations.

use std::collections::VecDeque;

use veract_packets::{MAX_UNANSWERED_SCHEDULERS, Packet};
use veract_protocol::{LaneId, NodeId, NodeRole, NodeStatus};

use crate::{Address, Context};

/// A unit is isolated after this many consecutive rounds of pings without an answer.
pub const ISOLATION_ROUND_COUNT: u64 = 3;
const PINGS_PER_SEARCH_ROUND: usize = 4;

#[derive(Debug)]
pub(crate) struct SchedulerProbe {
    /// The scheduler that answered last. It is the only target while it answers.
    responder: Option<NodeId>,
    unanswered_round_count: u64,
    /// The latest targets since the last answer.
    unanswered: VecDeque<NodeId>,
    next_index: usize,
}

impl SchedulerProbe {
    pub fn new(seed: u64) -> Self {
        let next_index = seed as u16 as usize;
        Self { responder: None, unanswered_round_count: 0, unanswered: VecDeque::new(), next_index }
    }

    pub fn handle_pong(&mut self, scheduler: NodeId) {
        (self.responder, self.unanswered_round_count) = (Some(scheduler), 0);
        self.unanswered.clear();
    }

    /// Sends one round of pings. If this unit is isolated, returns schedulers that have not answered.
    pub fn send_pings<C>(&mut self, context: &mut Context<C>) -> Option<Vec<NodeId>> {
        let is_isolated = self.unanswered_round_count >= ISOLATION_ROUND_COUNT;
        let unanswered = is_isolated.then(|| self.unanswered.iter().copied().collect());
        let mut targets = Vec::from_iter(self.responder.take());
        if targets.is_empty() {
            let nodes = context.registry.nodes().iter();
            let schedulers: Vec<_> = nodes
                .filter(|node| {
                    node.role == NodeRole::Scheduler && node.status == NodeStatus::Active
                })
                .collect();
            // Consecutive ids often share a host or a site, so one round spans the whole list.
            let count = PINGS_PER_SEARCH_ROUND.min(schedulers.len());
            let get_index = |step| self.next_index + step * schedulers.len() / count;
            targets
                .extend((0..count).map(|step| schedulers[get_index(step) % schedulers.len()].id));
            self.next_index += 1;
        }
        for target in targets {
            context.send(Address::for_node(target, LaneId::CONTROL), Packet::Ping);
            self.unanswered.truncate(MAX_UNANSWERED_SCHEDULERS - 1);
            self.unanswered.push_front(target);
        }
        self.unanswered_round_count += 1;
        unanswered
    }
}
