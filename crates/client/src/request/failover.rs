//! Sends one request to a list of nodes in turn, without waiting long for a silent one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use veract_packets::{Request, Response};
use veract_protocol::{Error, LaneId, NodeId};

use super::Requester;
use super::connection::{Connection, Reservation, TrafficClass};
use crate::timing::{Backoff, compute_max_upload_time};
use crate::{ClientError, Result};

/// Time beyond the hedge delay for reading and transmitting a page or blob.
const BULK_ALLOWANCE: Duration = Duration::from_secs(1);

type NodeResponse = (NodeId, Result<Response, Error>);
type NodeStep = (NodeId, Result<Step, Error>);

/// The end of one stage of an attempt.
#[allow(clippy::large_enum_variant, reason = "nearly every step is an answer")]
enum Step {
    Connected(Arc<Connection>),
    Reserved(Reservation),
    Answered(Response),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Connecting,
    /// In this client's own queue. That time does not count towards a hedge: a busy node is no
    /// reason to give the same work to another.
    Queued,
    Sent,
}

struct Attempt {
    node: NodeId,
    stage: Stage,
    stage_started_at: Instant,
    /// Whether another node is asked in its place. Its response still counts.
    is_late: bool,
    connection: Option<Arc<Connection>>,
}

/// The attempts of one request. A node has at most one in flight.
pub(super) struct Failover<'a, F> {
    requester: &'a Requester,
    lane: LaneId,
    request: Request,
    /// Returns the nodes of one round, best first.
    list_candidates: F,
    candidates: VecDeque<NodeId>,
    excluded: Vec<NodeId>,
    steps: FuturesUnordered<BoxFuture<'static, NodeStep>>,
    /// The attempts behind `steps`, oldest first.
    in_flight: Vec<Attempt>,
    /// The number of attempts that are kept in flight, not counting late ones.
    needed_count: usize,
    started_at: Instant,
    /// Set while the candidates are used up.
    next_round_at: Option<Instant>,
    backoff: Backoff,
    last_error: Option<(NodeId, Error)>,
}

impl<'a, F: Fn() -> Vec<NodeId>> Failover<'a, F> {
    /// Prepares to collect the responses of `needed_count` nodes.
    pub fn new(
        requester: &'a Requester,
        lane: LaneId,
        request: Request,
        needed_count: usize,
        list_candidates: F,
    ) -> Self {
        requester.refresh_expired_registry();
        Self {
            requester,
            lane,
            request,
            candidates: list_candidates().into(),
            list_candidates,
            excluded: Vec::new(),
            steps: FuturesUnordered::new(),
            in_flight: Vec::new(),
            needed_count,
            started_at: Instant::now(),
            next_round_at: None,
            backoff: Backoff::Recovery,
            last_error: None,
        }
    }

    /// Waits for the next response of any node, and fails after the requester's timeout.
    pub async fn receive_response(&mut self) -> Result<NodeResponse> {
        loop {
            if let Some(response) = self.receive_event().await? {
                return Ok(response);
            }
        }
    }

    /// Like [`Self::receive_response`], and returns `None` whenever an attempt may have become late.
    pub async fn receive_event(&mut self) -> Result<Option<NodeResponse>> {
        self.requester.require_kept_history()?;
        // Only the registry of the recovery ends this failure.
        if !matches!(self.request, Request::GetRegistry { .. }) {
            self.requester.require_observed_epoch()?;
        }
        let now = Instant::now();
        let remaining = self.requester.timeout.saturating_sub(now - self.started_at);
        if remaining.is_zero() {
            return Err(self.build_timeout_error());
        }
        // A response that is already here is not late, however long this task has waited to run.
        let step = match self.steps.next().now_or_never().flatten() {
            Some(step) => Some(step),
            None => self.wait_for_step(now, remaining).await,
        };
        if let Some((node, step)) = step
            && let Some(response) = self.advance_attempt(node, step).transpose()
        {
            self.finish_attempt(node);
            return Ok(Some((node, response)));
        }
        Ok(None)
    }

    /// Whether `node` has an attempt in flight that is past its deadline.
    pub fn is_late(&self, node: NodeId) -> bool {
        self.in_flight.iter().any(|attempt| attempt.node == node && attempt.is_late)
    }

    /// Starts the attempts that are due, and returns `None` once others may be.
    async fn wait_for_step(&mut self, now: Instant, remaining: Duration) -> Option<NodeStep> {
        self.mark_late_attempts(now);
        self.start_attempts(now);
        let check_times =
            self.in_flight.iter().filter_map(|attempt| self.get_check_time(attempt, now));
        let wake_at = check_times.chain(self.next_round_at).min();
        let delay = wake_at.map_or(remaining, |wake_at| remaining.min(wake_at - now));
        tokio::select! {
            biased;
            Some(step) = self.steps.next() => Some(step),
            () = tokio::time::sleep(delay) => None,
        }
    }

    /// Records that the response of `node` counts. Until the caller stops, one more node is asked.
    pub fn record_success(&mut self, node: NodeId) {
        self.needed_count = (self.needed_count - 1).max(1);
        self.exclude_node(node);
    }

    /// Records that the response of `node` was of no use, and moves on to the next node.
    pub fn record_failure(&mut self, node: NodeId, error: Error) {
        match error {
            Error::NotLeader { leader: Some(leader) } => {
                match self.candidates.iter().position(|other| *other == leader) {
                    Some(index) => self.candidates.swap(0, index),
                    // That leader has failed this request, and the others would name it too for now.
                    None => self.candidates.clear(),
                }
            }
            Error::Overloaded(_) => {
                self.backoff = Backoff::Overload;
                self.requester.peers().record_overload(node);
            }
            _ => {}
        }
        self.last_error = Some((node, error));
    }

    /// Stops asking `node`, and returns how many nodes are excluded.
    pub fn exclude_node(&mut self, node: NodeId) -> usize {
        self.excluded.push(node);
        self.excluded.len()
    }

    /// Returns when `attempt` becomes late, if it can.
    fn get_deadline(&self, attempt: &Attempt) -> Option<Instant> {
        if attempt.is_late || attempt.stage == Stage::Queued {
            return None;
        }
        let mut delay = self.requester.peers().get_estimator(Some(attempt.node)).get_hedge_delay();
        let mut progressed_at = attempt.stage_started_at;
        let get_chunk_time =
            || attempt.connection.as_ref().and_then(|connection| connection.get_last_chunk_time());
        let is_bulk = match &self.request {
            // Results use the interactive connection for the sake of settlement, but may be large.
            Request::GetResults(slots) => slots.len() > 1 || get_chunk_time().is_some(),
            request => TrafficClass::from_request(request) != TrafficClass::Interactive,
        };
        if is_bulk {
            delay += BULK_ALLOWANCE;
            // A second transfer would share a slow link with the first. The slow link may be the
            // node's, so the last third of the timeout remains for the others.
            let upload_end = (attempt.stage == Stage::Sent)
                .then(|| attempt.stage_started_at + get_max_upload_time(&self.request));
            if let Some(time) = get_chunk_time().max(upload_end) {
                let duration = (time - self.started_at).min(self.requester.timeout / 3 * 2);
                progressed_at = progressed_at.max(self.started_at + duration);
            }
        }
        // The delay grows, so that a slow replica set is not asked all at once.
        let late_count = self.in_flight.iter().filter(|attempt| attempt.is_late).count();
        Some(progressed_at + delay * late_count.max(1) as u32)
    }

    /// Returns when to look at `attempt` again. A handshake replaces the estimate, so that is sooner.
    fn get_check_time(&self, attempt: &Attempt, now: Instant) -> Option<Instant> {
        let (deadline, since) = (self.get_deadline(attempt)?, attempt.stage_started_at);
        Some(match attempt.stage {
            Stage::Connecting => deadline.min(now + (now - since).max((deadline - since) / 8)),
            _ => deadline,
        })
    }

    fn mark_late_attempts(&mut self, now: Instant) {
        for index in 0..self.in_flight.len() {
            let deadline = self.get_deadline(&self.in_flight[index]);
            if deadline.is_some_and(|deadline| now >= deadline) {
                self.in_flight[index].is_late = true;
                // Its whole site may be unreachable.
                let registry = self.requester.registry();
                let site = registry.get_site(self.in_flight[index].node);
                self.candidates
                    .make_contiguous()
                    .sort_by_key(|node| registry.get_site(*node) == site);
            }
        }
    }

    /// Starts the stage that follows `step`, or returns the response.
    fn advance_attempt(
        &mut self,
        node: NodeId,
        step: Result<Step, Error>,
    ) -> Result<Option<Response>, Error> {
        let (stage, next_step) = match step? {
            Step::Connected(connection) => {
                for attempt in self.in_flight.iter_mut().filter(|attempt| attempt.node == node) {
                    attempt.connection = Some(connection.clone());
                }
                let reservation = connection.reserve_window();
                (
                    Stage::Queued,
                    reservation.map(move |result| (node, result.map(Step::Reserved))).boxed(),
                )
            }
            Step::Reserved(reservation) => {
                let response = reservation.send_request(self.lane, self.request.clone());
                (
                    Stage::Sent,
                    response.map(move |result| (node, result.map(Step::Answered))).boxed(),
                )
            }
            Step::Answered(response) => return Ok(Some(response)),
        };
        for attempt in self.in_flight.iter_mut().filter(|attempt| attempt.node == node) {
            (attempt.stage, attempt.stage_started_at) = (stage, Instant::now());
        }
        self.steps.push(next_step);
        Ok(None)
    }

    fn start_attempts(&mut self, now: Instant) {
        if self.next_round_at.take_if(|next_round_at| now >= *next_round_at).is_some() {
            self.requester.refresh_expired_registry();
            let is_idle = |node: &NodeId| {
                !self.excluded.contains(node)
                    && self.in_flight.iter().all(|busy| busy.node != *node)
            };
            self.candidates = (self.list_candidates)().into_iter().filter(is_idle).collect();
        }
        let timely_count = self.in_flight.iter().filter(|attempt| !attempt.is_late).count();
        if timely_count < self.in_flight.len() {
            // A late attempt may still succeed, so it is no reason to load an overloaded node.
            self.candidates.retain(|node| !self.requester.peers().is_overloaded(*node));
        }
        for _ in timely_count..self.needed_count {
            let Some(node) = self.candidates.pop_front() else {
                let delay = self.backoff.get_delay(now - self.started_at);
                self.next_round_at.get_or_insert(now + delay);
                return;
            };
            let stage = Stage::Connecting;
            self.in_flight.push(Attempt {
                node,
                stage,
                stage_started_at: now,
                is_late: false,
                connection: None,
            });
            let dial =
                self.requester.get_connection(node, TrafficClass::from_request(&self.request));
            let needs_probe = get_max_upload_time(&self.request) > BULK_ALLOWANCE;
            let lane = self.lane;
            let connect = async move {
                let connection = dial.await?;
                if needs_probe {
                    probe_leader(connection.clone(), node, lane).await?;
                }
                Ok(Step::Connected(connection))
            };
            self.steps.push(connect.map(move |step| (node, step)).boxed());
        }
    }

    fn finish_attempt(&mut self, node: NodeId) {
        let Some(index) = self.in_flight.iter().position(|busy| busy.node == node) else { return };
        self.in_flight.remove(index);
        for overtaken in self.in_flight[..index].iter().filter(|attempt| attempt.is_late) {
            self.requester.peers().record_overtaken(overtaken.node);
        }
    }

    fn build_timeout_error(&self) -> ClientError {
        let registry = self.requester.registry();
        let get_name = |node: NodeId| {
            registry.get_node(node).map_or_else(|_| node.to_string(), |node| node.name.clone())
        };
        let silent =
            self.in_flight.iter().map(|busy| format!("{} did not respond", get_name(busy.node)));
        let failed =
            self.last_error.iter().map(|(node, error)| format!("{}: {error}", get_name(*node)));
        ClientError::Timeout {
            timeout: self.requester.timeout,
            cause: failed.chain(silent).collect::<Vec<_>>().join("; "),
        }
    }
}

/// Returns the longest transmission time of the blob in `request`.
fn get_max_upload_time(request: &Request) -> Duration {
    match request {
        Request::UploadModule(blob)
        | Request::UploadSignedModule(blob, _)
        | Request::RepeatRevocations(blob)
        | Request::SubmitFraudProof(blob) => compute_max_upload_time(blob.len()),
        _ => Duration::ZERO,
    }
}

/// Waits for a status from `node`, and fails unless it leads `lane`. It precedes a large upload, which
/// is hedged late and so must not go to a silent node or a follower.
async fn probe_leader(
    connection: Arc<Connection>,
    node: NodeId,
    lane: LaneId,
) -> Result<(), Error> {
    match connection.reserve_window().await?.send_request(lane, Request::GetStatus).await {
        Ok(Response::Status(status)) if status.leader != Some(node) => {
            Err(Error::NotLeader { leader: status.leader })
        }
        // Any other failure recurs in the upload, whose caller classifies it.
        _ => Ok(()),
    }
}
