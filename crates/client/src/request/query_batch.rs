//! Sends concurrent queries of the latest state in one shard together.
//!
//! A batch costs one request for the heads, one to each member and one verification of each member's
//! signatures. Its answers are the same signed statements as those of single queries.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use smallvec::SmallVec;
use tokio::sync::{Semaphore, oneshot};
use veract_packets::{MAX_BATCHED_QUERY_BYTES, MAX_BATCHED_QUERY_COUNT, Request, Response};
use veract_protocol::admission::Head;
use veract_protocol::{
    Error, Hash, NodeId, NodeRole, Outcome, ProcessId, Registry, RegistryVersion, ShardId,
    SignatureBatch, Signed, Slot, StateAnswer, StateValue, Statement, ensure, hash_object,
};

use super::committee::Answer;
use super::failover::Failover;
use super::{DEFAULT_TIMEOUT, Requester, expect_response};
use crate::attestation::find_quorum;
use crate::{ClientError, Result};

/// With fewer queries of a shard in progress, a further one is sent at once and alone.
const MIN_CONCURRENT_QUERIES: usize = 4;
/// The time for which a batch collects queries.
const BATCH_DELAY: Duration = Duration::from_millis(4);
/// Further queries wait in the client, where equal ones merge.
const MAX_CONCURRENT_BATCHES: usize = 8;

const MAX_CACHED_ANSWERS: usize = 32_768;
const MAX_CACHED_OUTPUT_BYTES: usize = 512;

type Query = (ProcessId, Bytes);
type CachedAnswer = Arc<(RegistryVersion, Answer<Outcome>)>;
/// Gets `None` if the query has to be sent alone.
type Caller = oneshot::Sender<Option<Answer<Outcome>>>;

#[derive(Default)]
struct Waiting {
    callers: HashMap<Query, SmallVec<[Caller; 1]>>,
    has_task: bool,
}

/// The queries of one shard.
pub(super) struct QueryQueue {
    in_progress_count: AtomicUsize,
    waiting: Mutex<Waiting>,
    batch_permits: Arc<Semaphore>,
}

impl Default for QueryQueue {
    fn default() -> Self {
        let (in_progress_count, waiting) = Default::default();
        Self {
            in_progress_count,
            waiting,
            batch_permits: Semaphore::new(MAX_CONCURRENT_BATCHES).into(),
        }
    }
}

/// The last verified answers, by process and payload hash. An answer is a function of the log, so it
/// holds until the head moves. A later registry version may convict its signers.
pub(super) struct AnswerCache(Cache<(ProcessId, Hash), CachedAnswer>);

impl Default for AnswerCache {
    fn default() -> Self {
        Self(Cache::new(MAX_CACHED_ANSWERS))
    }
}

/// Counts a query as in progress until it ends or is cancelled.
pub(super) struct QueryGuard(Arc<QueryQueue>);

impl Drop for QueryGuard {
    fn drop(&mut self) {
        self.0.in_progress_count.fetch_sub(1, Relaxed);
    }
}

impl Requester {
    /// Returns the answer from a batch, or else a guard to hold while the caller sends the query alone.
    pub(super) async fn join_query_batch(
        &self,
        process: ProcessId,
        payload: &Bytes,
    ) -> Result<Result<Answer<Outcome>, QueryGuard>> {
        self.resolve_process_lane(process).await?;
        let queue = self.get_query_queue(process.shard());
        let other_count = queue.in_progress_count.fetch_add(1, Relaxed);
        let guard = QueryGuard(queue.clone());
        if other_count < MIN_CONCURRENT_QUERIES || payload.len() > MAX_BATCHED_QUERY_BYTES {
            return Ok(Err(guard));
        }
        let (caller, receiver) = oneshot::channel();
        {
            let mut waiting = queue.waiting.lock();
            waiting.callers.entry((process, payload.clone())).or_default().push(caller);
            if !std::mem::replace(&mut waiting.has_task, true) {
                tokio::spawn(self.with_timeout(DEFAULT_TIMEOUT).send_batches(process.shard()));
            }
        }
        let answer = tokio::time::timeout(self.timeout, receiver).await.map_err(|_| {
            let cause = format!("a batch of queries in shard {} has no answer", process.shard());
            ClientError::Timeout { timeout: self.timeout, cause }
        })?;
        Ok(answer.ok().flatten().ok_or(guard))
    }

    fn get_query_queue(&self, shard: ShardId) -> Arc<QueryQueue> {
        self.shared.query_queues.lock().entry(shard).or_default().clone()
    }

    /// Sends the waiting queries of `shard` until none are left.
    async fn send_batches(self, shard: ShardId) {
        let queue = self.get_query_queue(shard);
        loop {
            tokio::time::sleep(BATCH_DELAY).await;
            let mut calls = {
                let mut waiting = queue.waiting.lock();
                waiting.has_task = !waiting.callers.is_empty();
                Vec::from_iter(waiting.callers.drain())
            };
            if calls.is_empty() {
                return;
            }
            while !calls.is_empty() {
                let permit = queue.batch_permits.clone().acquire_owned().await;
                let mut batch =
                    calls.split_off(calls.len().saturating_sub(MAX_BATCHED_QUERY_COUNT));
                batch.retain(|(_, callers)| !callers.iter().all(Caller::is_closed));
                let requester = self.clone();
                tokio::spawn(async move {
                    let (queries, callers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
                    // After a failure each caller asks alone, and so gets its own error.
                    let answers = requester.request_batch(shard, queries).await.unwrap_or_default();
                    for (answer, callers) in answers.into_iter().zip(callers) {
                        let copies = std::iter::repeat_n(answer, callers.len());
                        callers
                            .into_iter()
                            .zip(copies)
                            .for_each(|(caller, copy)| _ = caller.send(copy));
                    }
                    drop(permit);
                });
            }
        }
    }

    /// Reads the heads, and asks the committee about those for which no answer is cached.
    async fn request_batch(
        &self,
        shard: ShardId,
        queries: Vec<Query>,
    ) -> Result<Vec<Option<Answer<Outcome>>>> {
        let heads = self.get_heads(&Vec::from_iter(queries.iter().map(|query| query.0))).await?;
        let version = self.get_recent_registry().await.version();
        let AnswerCache(cache) = self.shared.query_answers.get_or_init(Default::default);
        let (mut answers, mut missing, mut keys) = (Vec::new(), Vec::new(), Vec::new());
        for (query, head) in queries.into_iter().zip(heads) {
            let key = (query.0, hash_object(&query.1));
            let cached = cache
                .get(&key)
                .filter(|item| item.0 == version && item.1.log_hash == head.log_hash);
            if cached.is_none() {
                keys.push((answers.len(), key));
                missing.push((query, head));
            }
            answers.push(cached.map(|item| item.1.clone()));
        }
        if !missing.is_empty() {
            for ((index, key), answer) in
                keys.into_iter().zip(self.request_answers(shard, missing).await?)
            {
                let is_small = |answer: &&Answer<Outcome>| {
                    answer.value.output.len() <= MAX_CACHED_OUTPUT_BYTES
                };
                if let Some(answer) = answer.as_ref().filter(is_small) {
                    cache.insert(key, (version, answer.clone()).into());
                }
                answers[index] = answer;
            }
        }
        Ok(answers)
    }

    /// Returns the answers in which the first threshold members agree with each other and with storage.
    async fn request_answers(
        &self,
        shard: ShardId,
        queries: Vec<(Query, Head)>,
    ) -> Result<Vec<Option<Answer<Outcome>>>> {
        let items =
            queries.iter().map(|((process, payload), head)| (*process, head.slot, payload.clone()));
        let initial = self.get_recent_registry().await;
        let list_members = || {
            self.refresh_old_registry();
            self.peers().order_nodes(self.registry().get_committee(shard), shard.0.into())
        };
        let (request, threshold) =
            (Request::RunQueries(items.collect()), initial.get_threshold(shard));
        let mut failover =
            Failover::new(self, initial.get_lane(shard), request, threshold, list_members);
        let mut replies = Vec::new();
        while replies.len() < threshold {
            let (member, response) = failover.receive_response().await?;
            match response.and_then(|reply| verify_reply(&self.registry(), member, reply)) {
                Ok(answers) => {
                    failover.record_success(member);
                    replies.push(answers.into_iter());
                }
                Err(error) => failover.record_failure(member, error),
            }
        }
        let registry = self.registry();
        let build_answer = |((process, payload), head): (Query, Head)| {
            let statements = Vec::from_iter(replies.iter_mut().filter_map(|reply| reply.next()?));
            let (slot, log_hash, query) = (head.slot, head.log_hash, hash_object(&payload));
            let value = find_common_outcome(&statements, (process, slot, log_hash), query)?.clone();
            let has_signed = |unit| statements.iter().any(|signed| signed.signer == unit);
            find_quorum(&registry, shard, initial.version(), has_signed).filter(|_| slot > 0)?;
            Some(Answer { slot, log_hash, value, statements })
        };
        Ok(queries.into_iter().map(build_answer).collect())
    }
}

/// Returns the outcome of `query` at `position`, if all `statements` state it.
fn find_common_outcome(
    statements: &[Signed<StateAnswer>],
    position: (ProcessId, Slot, Hash),
    query: Hash,
) -> Option<&Outcome> {
    let value = &statements.first()?.statement.value;
    let is_equal = |Signed { statement, .. }: &Signed<StateAnswer>| {
        (statement.process, statement.slot, statement.log_hash) == position
            && statement.value == *value
    };
    match value {
        StateValue::Query { query: actual, outcome } if *actual == query => {
            statements.iter().all(is_equal).then_some(outcome)
        }
        _ => None,
    }
}

/// Checks that `member` has signed each answer in `response`.
fn verify_reply(
    registry: &Registry,
    member: NodeId,
    response: Response,
) -> Result<Vec<Option<Signed<StateAnswer>>>, Error> {
    let answers = expect_response!(response, Answers)?;
    let key = registry.get_key(member, NodeRole::Compute)?;
    let mut signatures = SignatureBatch::new(registry.history_id());
    for Signed { statement, signer, signature } in answers.iter().flatten() {
        ensure!(
            *signer == member,
            InvalidProof,
            "answer is signed by node {signer}, expected {member}"
        );
        signatures.push(key, statement.compute_digest(), *signature);
    }
    signatures.verify().map(|()| answers)
}
