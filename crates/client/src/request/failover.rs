//! Sends one request to a list of nodes in turn, without waiting long for a silent one.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;
use veract_protocol::wire::{Request, Response};
use veract_protocol::{Error, LaneId, NodeId};

use super::Requester;
use super::connection::TrafficClass;
use crate::{ClientError, Result};

/// Silence after which the request also goes to the next node.
const INTERACTIVE_HEDGE_DELAY: Duration = Duration::from_millis(40);
const BULK_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Bounds of the pause before the nodes are asked again, which is a twentieth of the time spent.
const MIN_ROUND_DELAY: Duration = Duration::from_millis(10);
const MAX_ROUND_DELAY: Duration = Duration::from_millis(250);
/// Time for which a node that another one overtook is asked last.
const SLOW_NODE_PENALTY: Duration = Duration::from_secs(3);

/// When each node was last overtaken by one that was asked later.
#[derive(Default)]
pub(super) struct SlowNodes(Mutex<HashMap<NodeId, Instant>>);

impl SlowNodes {
    /// Returns `nodes` rotated by `offset`, with the slow ones last.
    pub fn order_nodes(&self, nodes: &[NodeId], offset: usize) -> Vec<NodeId> {
        let mut ordered = nodes.to_vec();
        ordered.rotate_left(offset % nodes.len().max(1));
        let slow_nodes = self.0.lock();
        ordered.sort_by_cached_key(|node| {
            slow_nodes.get(node).is_some_and(|since| since.elapsed() < SLOW_NODE_PENALTY)
        });
        ordered
    }
}

type NodeResponse = (NodeId, Result<Response, Error>);

/// The attempts of one request. A node has at most one in flight.
pub(super) struct Failover<'a, F> {
    requester: &'a Requester,
    lane: LaneId,
    request: Request,
    /// Returns the nodes of one round, best first.
    list_candidates: F,
    candidates: VecDeque<NodeId>,
    excluded: Vec<NodeId>,
    attempts: FuturesUnordered<BoxFuture<'a, NodeResponse>>,
    /// The nodes of `attempts`, each with its start time.
    in_flight: Vec<(NodeId, Instant)>,
    hedge_delay: Duration,
    started_at: Instant,
    next_attempt_at: Instant,
    last_error: Option<(NodeId, Error)>,
}

impl<'a, F: Fn() -> Vec<NodeId>> Failover<'a, F> {
    /// Starts with `parallel_count` attempts.
    pub fn new(
        requester: &'a Requester,
        lane: LaneId,
        request: Request,
        parallel_count: usize,
        list_candidates: F,
    ) -> Self {
        let now = Instant::now();
        let mut failover = Self {
            requester,
            lane,
            hedge_delay: match TrafficClass::from_request(&request) {
                TrafficClass::Interactive => INTERACTIVE_HEDGE_DELAY,
                TrafficClass::Bulk | TrafficClass::Waiting => BULK_HEDGE_DELAY,
            },
            request,
            candidates: list_candidates().into(),
            list_candidates,
            excluded: Vec::new(),
            attempts: FuturesUnordered::new(),
            in_flight: Vec::new(),
            started_at: now,
            next_attempt_at: now,
            last_error: None,
        };
        (0..parallel_count).for_each(|_| failover.start_attempt());
        failover
    }

    /// Waits for the next response of any node, and fails after the requester's timeout.
    pub async fn receive_response(&mut self) -> Result<NodeResponse> {
        loop {
            let now = Instant::now();
            let remaining = self.requester.timeout.saturating_sub(now - self.started_at);
            if remaining.is_zero() {
                return Err(self.build_timeout_error());
            }
            if now >= self.next_attempt_at {
                self.start_attempt();
            }
            let delay = remaining.min(self.next_attempt_at - now);
            tokio::select! {
                biased;
                Some((node, response)) = self.attempts.next() => {
                    self.finish_attempt(node);
                    return Ok((node, response));
                }
                () = tokio::time::sleep(delay) => {}
            }
        }
    }

    /// Records that the response of `node` was of no use, and moves on to the next node.
    pub fn record_failure(&mut self, node: NodeId, error: Error) {
        if let Error::NotLeader { leader: Some(leader) } = error
            && let Some(index) = self.candidates.iter().position(|candidate| *candidate == leader)
        {
            self.candidates.swap(0, index);
        }
        self.last_error = Some((node, error));
        self.next_attempt_at = Instant::now();
        if self.candidates.is_empty() {
            self.next_attempt_at +=
                (self.started_at.elapsed() / 20).clamp(MIN_ROUND_DELAY, MAX_ROUND_DELAY);
        }
    }

    /// Stops asking `node`, and returns how many nodes are excluded.
    pub fn exclude_node(&mut self, node: NodeId) -> usize {
        self.excluded.push(node);
        self.excluded.len()
    }

    fn start_attempt(&mut self) {
        if self.candidates.is_empty() {
            let is_idle = |node: &NodeId| {
                !self.excluded.contains(node) && self.in_flight.iter().all(|(busy, _)| busy != node)
            };
            self.candidates = (self.list_candidates)().into_iter().filter(is_idle).collect();
        }
        let now = Instant::now();
        // The delay grows, so that an overloaded replica set is not asked all at once.
        self.next_attempt_at = now + self.hedge_delay * self.in_flight.len().max(1) as u32;
        let Some(node) = self.candidates.pop_front() else { return };
        let (requester, lane, request) = (self.requester, self.lane, self.request.clone());
        self.in_flight.push((node, now));
        self.attempts.push(Box::pin(async move {
            (node, requester.request_node(node, lane, request).await)
        }));
    }

    fn finish_attempt(&mut self, node: NodeId) {
        let Some(index) = self.in_flight.iter().position(|(busy, _)| *busy == node) else { return };
        let (_, started_at) = self.in_flight.remove(index);
        for (overtaken, _) in
            self.in_flight.iter().filter(|(_, since)| *since + self.hedge_delay <= started_at)
        {
            self.requester.shared.slow_nodes.0.lock().insert(*overtaken, Instant::now());
        }
    }

    fn build_timeout_error(&self) -> ClientError {
        let registry = self.requester.registry();
        let get_name = |node: NodeId| {
            registry.get_node(node).map_or_else(|_| node.to_string(), |node| node.name.clone())
        };
        let silent =
            self.in_flight.iter().map(|(node, _)| format!("{} did not respond", get_name(*node)));
        let failed =
            self.last_error.iter().map(|(node, error)| format!("{}: {error}", get_name(*node)));
        ClientError::Timeout {
            timeout: self.requester.timeout,
            cause: failed.chain(silent).collect::<Vec<_>>().join("; "),
        }
    }
}
