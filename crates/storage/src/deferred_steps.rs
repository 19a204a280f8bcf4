//! Requests that wait for a certificate, within a memory limit.

use std::collections::VecDeque;

use veract_machine::Peer;
use veract_protocol::{BlockMetadata, Result, ensure, get_encoded_size};

use crate::{
    jobs::{Caller, Step},
    reader::Reader,
};

/// Request and response bytes that may wait for certification. Clients may use half.
const MAX_DEFERRED_BYTES: usize = 32 << 20;
/// The size charged for a deferred request besides its own bytes.
const OVERHEAD_BYTES: usize = 1 << 10;

/// A step that continues once `block` is certified.
pub struct DeferredStep {
    pub block: BlockMetadata,
    pub caller: Caller,
    pub request_size: usize,
    pub step: Step,
}

impl DeferredStep {
    /// Whether another leader has replaced `block`, so that it is never certified.
    pub fn is_replaced(&self, reader: &Reader) -> bool {
        reader.log.get_term(self.block.height) != Some(self.block.term)
    }
}

#[derive(Default)]
pub struct DeferredSteps {
    /// In order of arrival, each with the size charged for it.
    steps: VecDeque<(DeferredStep, usize)>,
    byte_count: usize,
}

impl DeferredSteps {
    /// Refuses a further request from `peer` with `Overloaded` once its limit is reached.
    pub fn check_capacity(&self, peer: Peer) -> Result<()> {
        let is_client = matches!(peer, Peer::Client(_));
        let limit = if is_client { MAX_DEFERRED_BYTES / 2 } else { MAX_DEFERRED_BYTES };
        ensure!(
            self.byte_count < limit,
            Overloaded,
            "{} requests wait for a certificate",
            self.steps.len()
        );
        Ok(())
    }

    pub fn push(&mut self, deferred: DeferredStep) {
        // A short request can have a long response, which is what stays in memory.
        let size = OVERHEAD_BYTES
            + match &deferred.step {
                Step::Respond(response) => get_encoded_size(response),
                _ => deferred.request_size,
            };
        self.byte_count += size;
        self.steps.push_back((deferred, size));
    }

    /// Takes the oldest step if its block is certified or replaced.
    pub fn pop_decided(&mut self, reader: &Reader) -> Option<DeferredStep> {
        let (deferred, size) = self.steps.pop_front_if(|(deferred, _)| {
            deferred.block.height <= reader.height() || deferred.is_replaced(reader)
        })?;
        self.byte_count -= size;
        Some(deferred)
    }
}
