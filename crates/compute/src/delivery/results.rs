//! Sends execution results to the schedulers that relay them to clients.

use veract_machine::{Address, Instant, LatencyHistogram, Pacer, define_histogram};
use veract_protocol::{
    Attestable, Attested, ExecutionResult, Identity, MILLISECOND, Origins, Parent, bind_origin,
    compute_attestation_digest,
    limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES},
    merkle::Tree,
    wire::Packet,
};

use super::{Outbox, estimate_result_size, split_batches};
use crate::Context;

/// The least average time between batches. Clients verify one signature for each.
const MIN_BATCH_INTERVAL: u64 = 2 * MILLISECOND;
/// Time between attempts to send results whose lane has not reported its holders.
const ROUTE_WAIT_INTERVAL: u64 = 5 * MILLISECOND;
const MAX_ROUTE_WAIT: u64 = 1_000 * MILLISECOND;

/// From the round that receives the certificate of a process's entries to the round that sends their results.
const RESULT_STAGE: LatencyHistogram = define_histogram!("stage_unit_result");

/// A result with its origin.
type PendingResult = (ExecutionResult, Option<Parent>);

/// Results are best effort: a client asks for those that it misses.
#[derive(Default)]
pub struct ResultSender {
    pending: Vec<PendingResult>,
    /// When each slice with `pending` results was certified.
    start_times: Vec<Instant>,
    pacer: Pacer,
    next_batch: Instant,
    /// When results first waited for the holders of a lane.
    unrouted_since: Option<Instant>,
}

impl ResultSender {
    pub fn push_result(&mut self, result: ExecutionResult, origin: Option<Parent>) {
        self.pending.push((result, origin));
    }

    pub fn add_start_times(&mut self, times: impl Iterator<Item = Instant>) {
        self.start_times.extend(times.take(self.pending.len()));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.pending.is_empty()).then_some(self.next_batch)
    }

    pub fn flush(&mut self, context: &mut Context, identity: &Identity, outbox: &mut Outbox) {
        let now = context.now;
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        context.observe_latencies(&RESULT_STAGE, self.start_times.drain(..));
        let may_wait = self.unrouted_since.is_none_or(|since| now < since + MAX_ROUTE_WAIT);
        let (mut routed, mut unrouted_bytes) = (Vec::with_capacity(self.pending.len()), 0);
        let mut unrouted = Vec::new();
        for pending @ (result, _) in &self.pending {
            let shard = result.cascade.shard();
            if let Some(holder) = outbox.find_holder(now, shard) {
                routed.push((holder, pending));
            } else if may_wait
                && unrouted_bytes < TARGET_BATCH_BYTES
                && !outbox.is_route_known(shard)
            {
                unrouted_bytes += estimate_result_size(result);
                unrouted.push(pending.clone());
            }
        }
        self.unrouted_since = (!unrouted.is_empty()).then(|| self.unrouted_since.unwrap_or(now));
        self.next_batch = if routed.is_empty() {
            now + ROUTE_WAIT_INTERVAL
        } else {
            self.pacer.record_batch(now, MIN_BATCH_INTERVAL);
            self.pacer.next_batch_at()
        };
        routed.sort_by_key(|(holder, _)| *holder);
        for batch in split_batches(routed, |(_, (result, _))| estimate_result_size(result)) {
            send_batch(context, identity, &batch);
        }
        self.pending.clear();
        self.pending.shrink_to(MAX_BATCH_ITEMS);
        self.pending.append(&mut unrouted);
    }
}

/// Signs `batch`, which is sorted by holder, once, and sends each holder its part.
fn send_batch(context: &mut Context, identity: &Identity, batch: &[(Address, &PendingResult)]) {
    let mut leaves = ExecutionResult::compute_leaves(batch.iter().map(|(_, (result, _))| result));
    let origins: Origins = (0..).zip(batch.iter().map(|(_, (_, origin))| *origin)).collect();
    for (leaf, (_, (_, origin))) in leaves.iter_mut().zip(batch) {
        *leaf = bind_origin(*leaf, *origin);
    }
    let (signer, tree) = (identity.node_id, Tree::new(leaves));
    let signature =
        identity.sign(compute_attestation_digest(true, None, batch.len() as u16, tree.root()));
    let mut indexes = 0..;
    for part in batch.chunk_by(|left, right| left.0 == right.0) {
        let items =
            part.iter().zip(&mut indexes).map(|((_, (result, _)), index)| (index, result.clone()));
        let (holder, batch) = (part[0].0, tree.prune(items.collect()));
        let origins = Some(origins.select(&batch));
        let attested = Attested { signer, signature, origins, premise: None, batch };
        context.send(holder, Packet::Results(attested));
    }
}
