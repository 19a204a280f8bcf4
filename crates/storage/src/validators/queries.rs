//! Answers, through a lane's validators, the requests that this node cannot answer from its own state.
//!
//! A read is forwarded to one validator. A report or a denial counts towards a majority of the tier, so
//! this node signs it, once two validators agree on what a certified log with its last block lacks.

use std::{collections::BTreeMap, sync::Arc};

use veract_packets::{Packet, Request, Response};
use veract_protocol::{Error, LaneHead, LaneId, MILLISECOND, NodeId, Result, SECOND, ensure};
use veract_state_machine::{Address, Instant};

use crate::{
    Context,
    shared_lane::SharedLane,
    step::{Caller, Confirmation, ValidatorQuery},
};

/// Time without an answer after which one more validator is asked.
const HEDGE_DELAY: u64 = 200 * MILLISECOND;
/// Time after the last such attempt at which a query fails.
const FINAL_TIMEOUT: u64 = SECOND;
/// Time for which a validator that was silent is asked last.
const AVOIDANCE_PERIOD: u64 = 10 * SECOND;
/// The answers that may be on their way. A peer may use as much as is free, as in `DeferredSteps`.
const MAX_PENDING_WEIGHT: usize = 8_192;
/// A confirmation has weight 1. A forwarded read may return a page, which shares a link with blocks.
const READ_WEIGHT: usize = 64;

/// Returns the request machine that has sent, and that serves, the query with `id`.
pub fn get_query_machine(id: u64) -> LaneId {
    if id.is_multiple_of(2) { LaneId::NODE_REQUESTS } else { LaneId::CLIENT_REQUESTS }
}

struct PendingQuery {
    caller: Caller,
    query: ValidatorQuery,
    /// The validators that have not been asked, the next one last.
    remaining: Vec<NodeId>,
    awaited: Vec<NodeId>,
    /// At most one from each validator.
    answers: Vec<Response>,
    error: Option<Error>,
    deadline: Instant,
}

impl PendingQuery {
    fn get_weight(&self) -> usize {
        if self.query.confirmation.is_some() { 1 } else { READ_WEIGHT }
    }

    fn ask_next_validator(&mut self, context: &mut Context, lane: LaneId, id: u64) {
        if let Some(node) = self.remaining.pop() {
            let ValidatorQuery { request, confirmation } = &self.query;
            let (request, block) = (request.clone(), confirmation.as_ref().map(|item| item.block));
            context.send(
                Address::for_node(node, lane),
                Packet::ValidatorRequest { id, request, block },
            );
            self.awaited.push(node);
            self.deadline =
                context.now + if self.remaining.is_empty() { FINAL_TIMEOUT } else { HEDGE_DELAY };
        }
    }

    /// Returns the response to the caller, if `answer` completes it.
    fn add_answer(&mut self, answer: Result<Response>) -> Option<Result<Response>> {
        match (&self.query.confirmation, answer) {
            // One validator's refusal must not keep a denial from its majority.
            (_, Err(error)) if error.is_retryable() || self.query.confirmation.is_some() => {
                self.error =
                    self.error.take().filter(|earlier| !earlier.is_retryable()).or(Some(error));
                None
            }
            (Some(Confirmation { sign, .. }), Ok(answer)) => {
                let response = self.answers.iter().find_map(|earlier| sign(earlier, &answer));
                self.answers.push(answer);
                response.map(Ok)
            }
            (_, answer) => Some(answer),
        }
    }

    fn report_failure(self, context: &mut Context, lane: LaneId) {
        let reason = format!("too few validators of lane {lane} have answered");
        self.caller.send_response(context, Err(self.error.unwrap_or(Error::Unavailable(reason))));
    }
}

/// The queries of one request machine about one lane.
pub struct ValidatorQueries {
    lane: Arc<SharedLane>,
    pending: BTreeMap<u64, PendingQuery>,
    next_id: u64,
    avoided_until: BTreeMap<NodeId, Instant>,
}

impl ValidatorQueries {
    /// No id may repeat one of an earlier process, whose answer could still arrive, so they start at `seed`.
    pub fn new(lane: Arc<SharedLane>, machine_id: LaneId, seed: u64) -> Self {
        let next_id = (seed >> 1 & !1) | u64::from(machine_id == LaneId::CLIENT_REQUESTS);
        Self { lane, pending: BTreeMap::new(), next_id, avoided_until: BTreeMap::new() }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.pending.values().map(|pending| pending.deadline).min()
    }

    pub fn start_query(
        &mut self,
        context: &mut Context,
        caller: Caller,
        query: ValidatorQuery,
    ) -> Result<()> {
        let get_charge = |pending: &PendingQuery| {
            pending.get_weight()
                * (1 + usize::from(pending.caller.address.peer == caller.address.peer))
        };
        ensure!(
            self.pending.values().map(get_charge).sum::<usize>() < MAX_PENDING_WEIGHT,
            Overloaded,
            "{} requests wait for the validators of lane {}",
            self.pending.len(),
            self.lane.id
        );
        self.next_id += 2;
        let (id, is_read) = (self.next_id, query.confirmation.is_none());
        context.count(if is_read { "storage_forwarded_reads" } else { "storage_confirmations" }, 1);
        let mut pending = PendingQuery {
            caller,
            query,
            remaining: self.rank_validators(context, is_read),
            awaited: Vec::new(),
            answers: Vec::new(),
            error: None,
            deadline: context.now,
        };
        for _ in 0..if is_read { 1 } else { 2 } {
            pending.ask_next_validator(context, self.lane.id, id);
        }
        self.pending.insert(id, pending);
        Ok(())
    }

    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        node: NodeId,
        id: u64,
        answer: Result<Response>,
    ) {
        let Some(pending) = self.pending.get_mut(&id) else { return };
        let Some(index) = pending.awaited.iter().position(|awaited| *awaited == node) else {
            return;
        };
        pending.awaited.remove(index);
        self.avoided_until.remove(&node);
        let is_first_confirmation = answer.is_ok() && pending.answers.is_empty();
        if let Some(response) = pending.add_answer(answer) {
            pending.caller.send_response(context, response);
            self.pending.remove(&id);
            return;
        }
        if !is_first_confirmation || pending.awaited.is_empty() {
            pending.ask_next_validator(context, self.lane.id, id);
        }
        if pending.awaited.is_empty() {
            self.pending
                .remove(&id)
                .expect("it was just found")
                .report_failure(context, self.lane.id);
        }
    }

    /// Asks further validators for the queries that are late, and fails those that have none left.
    pub fn flush(&mut self, context: &mut Context) {
        let now = context.now;
        for (id, mut pending) in
            Vec::from_iter(self.pending.extract_if(.., |_, item| item.deadline <= now))
        {
            self.avoided_until
                .extend(pending.awaited.iter().map(|node| (*node, now + AVOIDANCE_PERIOD)));
            if pending.remaining.is_empty() {
                pending.report_failure(context, self.lane.id);
            } else {
                pending.ask_next_validator(context, self.lane.id, id);
                self.pending.insert(id, pending);
            }
        }
    }

    /// Returns the other validators of the current generation, the best last. A read goes to the
    /// leader, whose answers are the freshest, and confirmations spread over the nearest ones.
    fn rank_validators(&self, context: &Context, is_read: bool) -> Vec<NodeId> {
        let (registry, own_id) = (&context.registry, self.lane.node_id);
        let mut nodes = self.lane.list_other_validators(registry);
        let offset = (self.next_id / 2) as usize % nodes.len().max(1);
        nodes.rotate_left(offset);
        let leader = self.lane.get_leader_id().filter(|_| is_read);
        nodes.sort_by_key(|node| {
            let is_avoided = self.avoided_until.get(node).is_some_and(|until| context.now < *until);
            (
                !is_avoided,
                Some(*node) == leader,
                registry.get_site(*node) == registry.get_site(own_id),
            )
        });
        nodes
    }
}

/// Whether a node without the state of a lane answers `request` from its blocks and certificates.
pub fn needs_only_blocks(request: &Request) -> bool {
    matches!(
        request,
        Request::GetStatus
            | Request::GetTip
            | Request::VerifySegment { .. }
            | Request::ReadBlocks { .. }
            | Request::ReadFeed { .. }
            | Request::EnforceRegistryVersion(_)
    )
}

/// Refuses to confirm anything about a log that lacks `block`. The answer then waits for the
/// certificate of this node's last block, and so for that of `block`.
pub fn require_block(lane: &SharedLane, block: LaneHead) -> Result<()> {
    let state_machine = lane.state_machine.read();
    ensure!(
        block.lane == lane.id
            && block.height <= state_machine.last_height()
            && lane.log.get_root(block.height) == Ok(block.root),
        Unavailable,
        "this validator of lane {} lacks block {}",
        lane.id,
        block.height
    );
    Ok(())
}
