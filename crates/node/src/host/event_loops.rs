//! Divides a node's connections among its event loops.
//!
//! A lane leader's proposals keep one thread nearly busy, and so do the blocks of a unit's lanes. A cascade
//! would queue for those threads at every hop. So a node with enough cores reads them on further
//! loops, its **hop loops** (journal/decisions/hop-latency.md).

use std::io;
use std::ops::Index;

use tokio::runtime::{Builder, Handle, Runtime};
use veract_protocol::{Node, NodeRole};

use super::event_loop::EventLoop;

/// The loop of the datagrams, and of every connection that no hop loop reads.
pub(super) const MAIN_LOOP_INDEX: usize = 0;
/// Each storage node of the standard cluster then has its own loop in a unit.
const HOP_LOOP_COUNT: usize = 5;

pub(super) struct EventLoops {
    /// The main loop, and then the hop loops.
    loops: Vec<EventLoop>,
    /// The role whose connections the hop loops read; `None` if there are none.
    hop_source_role: Option<NodeRole>,
    worker_runtime: Runtime,
}

impl EventLoops {
    pub fn new(role: NodeRole, thread_count: usize, has_hop_loops: bool) -> io::Result<Self> {
        let hop_source_role = match role {
            _ if !has_hop_loops => None,
            NodeRole::Storage => Some(NodeRole::Scheduler),
            NodeRole::Compute => Some(NodeRole::Storage),
            // All its deliveries go to the same machine.
            NodeRole::Scheduler => None,
        };
        let loop_count = 1 + hop_source_role.map_or(0, |_| HOP_LOOP_COUNT);
        let loops = (0..loop_count).map(|_| EventLoop::new()).collect::<io::Result<_>>()?;
        let worker_runtime = Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("node-io")
            .enable_all()
            .build()?;
        Ok(Self { loops, hop_source_role, worker_runtime })
    }

    pub fn count_loops(&self) -> usize {
        self.loops.len()
    }

    pub fn get_worker_runtime(&self) -> Handle {
        self.worker_runtime.handle().clone()
    }

    /// Returns the runtime of the hop loop that reads the connection to `peer`, if one does.
    pub fn find_hop_runtime(&self, peer: &Node) -> Option<Handle> {
        let index = 1 + peer.id.0 as usize % HOP_LOOP_COUNT;
        (self.hop_source_role == Some(peer.role)).then(|| self.loops[index].get_runtime())
    }
}

impl Index<usize> for EventLoops {
    type Output = EventLoop;

    fn index(&self, index: usize) -> &EventLoop {
        &self.loops[index]
    }
}
