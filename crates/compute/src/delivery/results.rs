//! Sends execution results to the schedulers that relay them to clients.

mod routes;

use std::{collections::VecDeque, sync::Arc};

use async_lock::Semaphore;
use foldhash::{HashMap, HashMapExt, HashSet};
use routes::{ResultRoute, ResultRoutes};
use veract_packets::Packet;
use veract_protocol::{
    Attestable, Attested, ExecutionResult, Identity, MILLISECOND, Origins, Parent, bind_origin,
    compute_attestation_digest,
    limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES},
    merkle::Tree,
};
use veract_state_machine::{Address, Instant, LatencyHistogram, Pacer, TaskKind, define_histogram};

use super::{Outbox, estimate_result_size, split_batches, withheld_results::PendingResult};
use crate::{Context, tasks::Io};

/// The least average time between batches. Clients verify one signature for each.
const MIN_BATCH_INTERVAL: u64 = 2 * MILLISECOND;
/// Time between attempts to send results whose lane has not reported its holders.
const ROUTE_WAIT_INTERVAL: u64 = 5 * MILLISECOND;
const MAX_ROUTE_WAIT: u64 = 1_000 * MILLISECOND;
/// Results are sent again if their holder is replaced within this time. It covers the timeout of a
/// silent scheduler and the next poll. One unit's results of that time usually fit in a datagram.
const RETENTION: u64 = 750 * MILLISECOND;
/// The same for a holder whose site is lost. Its shards wait for elections and a registry change.
const SITE_RETENTION: u64 = 2_500 * MILLISECOND;
const MAX_RETAINED_BYTES: usize = 2 << 20;
const ROUTE_CHECK_INTERVAL: u64 = 20 * MILLISECOND;
const MAX_RESERVED_ROUTES: usize = 112;
/// A worker hashes and signs the results of a flush from this size on, about 150 small ones. That takes
/// several times as long as waking it, and only a busy lane has so many (journal/decisions/lane-threads.md).
const MIN_WORKER_BYTES: usize = 48 << 10;
/// Beyond this many unfinished tasks the lane signs by itself, so a busy pool delays few results.
const MAX_SIGNING_TASKS: usize = 2;

/// From the round that receives the certificate of a process's entries to the round that sends their results.
const RESULT_STAGE: LatencyHistogram = define_histogram!("stage_unit_result");

type RoutedResult = (ResultRoute, PendingResult);

/// The results of one flush.
struct SentResults {
    sent_at: Instant,
    byte_count: usize,
    results: Arc<Vec<RoutedResult>>,
}

/// Results are best effort: a client asks for those that it misses.
pub struct ResultSender {
    io: Io,
    signing_permits: Arc<Semaphore>,
    pending: Vec<PendingResult>,
    /// When each slice with `pending` results was certified.
    start_times: Vec<Instant>,
    pacer: Pacer,
    next_batch: Instant,
    /// When results first waited for the holders of a lane.
    unrouted_since: Option<Instant>,
    routes: ResultRoutes,
    /// Oldest first.
    sent: VecDeque<SentResults>,
    sent_bytes: usize,
    /// At least the routes in `sent`.
    used_routes: HashSet<ResultRoute>,
    next_route_check: Instant,
}

impl ResultSender {
    pub fn new(io: Io) -> Self {
        Self {
            io,
            signing_permits: Arc::new(Semaphore::new(MAX_SIGNING_TASKS)),
            pending: Vec::new(),
            start_times: Vec::new(),
            pacer: Pacer::default(),
            next_batch: 0,
            unrouted_since: None,
            routes: ResultRoutes::default(),
            sent: VecDeque::new(),
            sent_bytes: 0,
            used_routes: HashSet::default(),
            next_route_check: 0,
        }
    }

    /// Queues `result`, or leaves it with `outbox` until the spawns up to its slot are confirmed.
    pub fn push_result(
        &mut self,
        outbox: &mut Outbox,
        result: ExecutionResult,
        origin: Option<Parent>,
    ) {
        self.routes.count_result(&result);
        match outbox.has_unconfirmed_spawn(result.process, result.slot) {
            true => outbox.withheld_results.insert_result((result, origin)),
            false => self.pending.push((result, origin)),
        }
    }

    pub fn add_start_times(&mut self, times: impl Iterator<Item = Instant>) {
        self.start_times.extend(times.take(self.pending.len()));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let route_check = (!self.sent.is_empty()).then_some(self.next_route_check);
        (!self.pending.is_empty()).then_some(self.next_batch).into_iter().chain(route_check).min()
    }

    pub fn flush(&mut self, context: &mut Context, outbox: &mut Outbox) {
        let (now, unit) = (context.now, self.io.identity.node_id);
        self.pending.append(&mut outbox.withheld_results.released);
        if now >= self.next_route_check {
            self.next_route_check = now + ROUTE_CHECK_INTERVAL;
            self.requeue_misrouted(context, outbox);
            self.routes.update_hot_shards(&context.registry, now);
        }
        if self.pending.is_empty() || now < self.next_batch {
            return;
        }
        context.observe_latencies(&RESULT_STAGE, self.start_times.drain(..));
        let may_wait = self.unrouted_since.is_none_or(|since| now < since + MAX_ROUTE_WAIT);
        let (mut routed, mut byte_count) = (Vec::with_capacity(self.pending.len()), 0);
        let (mut unrouted, mut unrouted_bytes) = (Vec::new(), 0);
        // A route depends only on the shards of the result's process and cascade.
        let mut known_routes = HashMap::with_capacity(self.pending.len().min(MAX_RESERVED_ROUTES));
        for pending in self.pending.drain(..) {
            let (shard, size) = (pending.0.cascade.shard(), estimate_result_size(&pending.0));
            let route =
                known_routes.entry((pending.0.process.shard(), shard)).or_insert_with(|| {
                    let route =
                        self.routes.find_route((&context.registry, now), outbox, unit, &pending.0);
                    route.inspect(|route| _ = self.used_routes.insert(*route))
                });
            if let Some(route) = *route {
                byte_count += size;
                routed.push((route, pending));
            } else if may_wait
                && unrouted_bytes < TARGET_BATCH_BYTES
                && !outbox.is_route_known(shard)
            {
                unrouted_bytes += size;
                unrouted.push(pending);
            }
        }
        self.pending.shrink_to(MAX_BATCH_ITEMS);
        self.unrouted_since = (!unrouted.is_empty()).then(|| self.unrouted_since.unwrap_or(now));
        self.pending.append(&mut unrouted);
        if routed.is_empty() {
            self.next_batch = now + ROUTE_WAIT_INTERVAL;
            return;
        }
        self.pacer.record_batch(now, MIN_BATCH_INTERVAL);
        self.next_batch = self.pacer.next_batch_at();
        let results = Arc::new(routed);
        self.send_results(context, &results, byte_count);
        self.sent_bytes += byte_count;
        self.sent.push_back(SentResults { sent_at: now, byte_count, results });
        self.remove_expired(context);
    }

    /// `byte_count` is the size of `results`.
    fn send_results(
        &self,
        context: &mut Context,
        results: &Arc<Vec<RoutedResult>>,
        byte_count: usize,
    ) {
        let is_large = byte_count >= MIN_WORKER_BYTES;
        let Some(permit) = is_large.then(|| self.signing_permits.try_acquire_arc()).flatten()
        else {
            let packets = build_packets(&self.io.identity, results);
            return packets.into_iter().for_each(|(to, packet)| context.send(to, packet));
        };
        let results = results.clone();
        self.io.start_task(async move |io| {
            let work = move |io: &Io| {
                let _permit = permit;
                build_packets(&io.identity, &results)
            };
            let packets = io.run_on_worker(TaskKind::Compute, work).await;
            packets.into_iter().for_each(|(to, packet)| io.send_packet(to, packet));
        });
    }

    fn remove_expired(&mut self, context: &Context) {
        let has_site = context.registry.get_lane_site(self.io.lane).is_some();
        let retention = if has_site { SITE_RETENTION } else { RETENTION };
        while let Some(sent) = self.sent.pop_front_if(|sent| {
            context.now >= sent.sent_at + retention || self.sent_bytes > MAX_RETAINED_BYTES
        }) {
            self.sent_bytes -= sent.byte_count;
        }
        if self.sent.is_empty() {
            debug_assert_eq!(self.sent_bytes, 0, "no results are retained");
            self.used_routes.clear();
        }
    }

    /// Makes the retained results pending again whose holder or forwarder has been replaced.
    fn requeue_misrouted(&mut self, context: &mut Context, outbox: &mut Outbox) {
        self.remove_expired(context);
        let outdated = self.used_routes.extract_if(|route| route.is_outdated(context.now, outbox));
        let outdated = HashSet::from_iter(outdated);
        if outdated.is_empty() {
            return;
        }
        let initial_count = self.pending.len();
        let mut lost = outdated.clone();
        lost.retain(|route| route.is_in_lost_site(&context.registry));
        for sent in &mut self.sent {
            let routes = if context.now < sent.sent_at + RETENTION { &outdated } else { &lost };
            let results = Arc::make_mut(&mut sent.results);
            let misrouted = results.extract_if(.., |(route, _)| routes.contains(route));
            self.pending.extend(misrouted.map(|(_, pending)| pending));
        }
        context.count("compute_resent_results", (self.pending.len() - initial_count) as u64);
    }
}

fn build_packets(identity: &Identity, results: &[RoutedResult]) -> Vec<(Address, Packet)> {
    let (mut sorted, mut packets) = (Vec::from_iter(results), Vec::new());
    sorted.sort_by_key(|(route, _)| route);
    for batch in split_batches(&sorted, |(_, (result, _))| estimate_result_size(result)) {
        sign_batch(identity, batch, &mut packets);
    }
    packets
}

/// Signs `batch`, which is sorted by route, once, and adds each route's part to `packets`.
fn sign_batch(identity: &Identity, batch: &[&RoutedResult], packets: &mut Vec<(Address, Packet)>) {
    let mut leaves = ExecutionResult::compute_leaves(batch.iter().map(|(_, (result, _))| result));
    let origins: Origins = (0..).zip(batch.iter().map(|(_, (_, origin))| *origin)).collect();
    for (leaf, (_, (_, origin))) in leaves.iter_mut().zip(batch) {
        *leaf = bind_origin(*leaf, *origin);
    }
    let (signer, tree) = (identity.node_id, Tree::new(leaves));
    let signature = identity.sign_in_history(compute_attestation_digest(
        true,
        None,
        batch.len() as u16,
        tree.root(),
    ));
    let mut indexes = 0..;
    for part in batch.chunk_by(|left, right| left.0.shares_packet(&right.0)) {
        let items =
            part.iter().zip(&mut indexes).map(|((_, (result, _)), index)| (index, result.clone()));
        let (receiver, batch) = (part[0].0.get_receiver(), tree.prune(items.collect()));
        let origins = Some(origins.select(&batch));
        let attested = Attested { signer, signature, origins, premise: None, batch };
        packets.push((receiver, Packet::Results(attested)));
    }
}
