//! Requests that wait for a certificate, within a memory limit.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{Height, Result, ensure, get_encoded_size};
use veract_state_machine::Peer;

use crate::{
    state_machine::LaneStateMachine,
    step::{DeferredStep, Step},
};

/// Request and response bytes that may wait for certification. A peer may use as many as are
/// free, so `n` flooding peers leave `1 / (n + 1)` to the others.
const MAX_DEFERRED_BYTES: usize = 32 << 20;
/// The size charged for a deferred request besides its own bytes.
const OVERHEAD_BYTES: usize = 1 << 10;

/// Each step has a value of `T`.
pub struct DeferredSteps<T> {
    /// In order of arrival, each with the size charged for it.
    steps: VecDeque<(DeferredStep, T, usize)>,
    byte_count: usize,
    /// No count is zero.
    peer_byte_counts: BTreeMap<Peer, usize>,
}

impl<T> DeferredSteps<T> {
    pub fn new() -> Self {
        Self { steps: VecDeque::new(), byte_count: 0, peer_byte_counts: BTreeMap::new() }
    }

    /// The value of the oldest step.
    pub fn front(&self) -> Option<&T> {
        self.steps.front().map(|(_, value, _)| value)
    }

    /// Refuses a further request from `peer` with `Overloaded` once its limit is reached.
    pub fn check_capacity(&self, peer: Peer) -> Result<()> {
        let peer_bytes = self.peer_byte_counts.get(&peer).copied().unwrap_or(0);
        ensure!(
            self.byte_count + peer_bytes < MAX_DEFERRED_BYTES,
            Overloaded,
            "{} requests wait for a certificate",
            self.steps.len()
        );
        Ok(())
    }

    pub fn push(&mut self, deferred: DeferredStep, value: T) {
        // A short request can have a long response.
        let response_size = match &deferred.step {
            Step::Respond(response) => get_encoded_size(response),
            _ => 0,
        };
        let size = OVERHEAD_BYTES + deferred.request_size + response_size;
        self.byte_count += size;
        *self.peer_byte_counts.entry(deferred.caller.address.peer).or_default() += size;
        self.steps.push_back((deferred, value, size));
    }

    pub fn pop(&mut self) -> Option<(DeferredStep, T)> {
        let (deferred, value, size) = self.steps.pop_front()?;
        self.byte_count -= size;
        let peer = deferred.caller.address.peer;
        let peer_bytes = self.peer_byte_counts.remove(&peer).unwrap_or(size) - size;
        self.peer_byte_counts.extend((peer_bytes > 0).then_some((peer, peer_bytes)));
        debug_assert!(
            !self.steps.is_empty() || (self.byte_count == 0 && self.peer_byte_counts.is_empty()),
            "bytes are counted without steps"
        );
        Some((deferred, value))
    }

    /// Takes the oldest step if its block is at most `certified_height`, or another leader has
    /// replaced it in `state_machine`. The flag is set in the latter case.
    pub fn pop_decided(
        &mut self,
        state_machine: &LaneStateMachine,
        certified_height: Height,
    ) -> Option<(DeferredStep, bool)> {
        let block = self.steps.front()?.0.block;
        let is_replaced = !state_machine.has_block(&block);
        let (deferred, _) =
            (is_replaced || block.height <= certified_height).then(|| self.pop())??;
        Some((deferred, is_replaced))
    }
}
