//! Serves the requests of clients, or those of nodes, for all lanes.
//!
//! It reads the lanes' shared state, runs slow steps on workers, and sends the responses, so that no
//! request's work runs on the thread of a commit or of a hop. Peers take turns.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    mem,
    sync::Arc,
};

use veract_packets::{Packet, Request};
use veract_protocol::{LaneId, RegistryVersion, Result, get_encoded_size};
use veract_state_machine::{Address, FairQueue, Instant, MachineStatus, Peer};

use super::job::StorageJob;
use crate::{
    Completion, Context, Input,
    archive_reads::{ArchiveReads, WaitingRequest},
    jobs::{JOB_OVERHEAD_BYTES, MAX_QUEUED_BYTES_PER_PEER, MAX_READ_QUEUE_DELAY},
    lane_requests::LaneRequests,
    shared_lane::SharedNode,
    step::{Caller, RepeatedRequest, Step},
    validators::require_block,
};

/// A round starts no further request once it has visited this many items of the lanes' states.
const MAX_ITEMS_PER_ROUND: usize = 4_096;
/// What a request costs besides its items.
const ITEMS_PER_REQUEST: usize = 16;

enum Work {
    /// With its encoded size, and what it has from earlier attempts.
    Request(Caller, Box<Request>, usize, Option<Box<RepeatedRequest>>),
    /// For a node whose heartbeat has this old version.
    RegistryUpdate(Address, RegistryVersion),
}

pub struct RequestMachine {
    id: LaneId,
    node: Arc<SharedNode>,
    /// Each item has its lane and its deadline.
    queue: FairQueue<(LaneId, Instant, Work)>,
    lanes: BTreeMap<LaneId, LaneRequests>,
    /// The lanes that have had an event in this round, or whose requests wait for a commit.
    active_lanes: BTreeSet<LaneId>,
    archive_reads: ArchiveReads,
    seed: u64,
}

impl RequestMachine {
    pub fn new(id: LaneId, node: Arc<SharedNode>, seed: u64) -> Self {
        let queue = FairQueue::new(MAX_QUEUED_BYTES_PER_PEER);
        Self {
            id,
            node,
            queue,
            lanes: BTreeMap::new(),
            active_lanes: BTreeSet::new(),
            archive_reads: ArchiveReads::default(),
            seed,
        }
    }

    /// Returns the requests of lane `id`, and makes it the source of the next packets.
    fn select_lane(&mut self, context: &mut Context, id: LaneId) -> Result<&mut LaneRequests> {
        context.select_lane(id);
        let lane = match self.lanes.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(LaneRequests::new(
                self.id,
                self.node.clone(),
                self.node.get_lane(id)?,
                self.seed,
            )),
        };
        self.active_lanes.insert(id);
        Ok(lane)
    }

    fn queue_request(
        &mut self,
        context: &mut Context,
        lane: LaneId,
        caller: Caller,
        request: Result<Box<Request>>,
    ) {
        self.queue_work(context, lane, caller, request, None);
    }

    fn repeat_request(&mut self, context: &mut Context, (lane, caller, repeated): WaitingRequest) {
        self.queue_work(context, lane, caller, Ok(repeated.request.clone().into()), Some(repeated));
    }

    fn queue_work(
        &mut self,
        context: &mut Context,
        lane: LaneId,
        caller: Caller,
        request: Result<Box<Request>>,
        repeated: Option<Box<RepeatedRequest>>,
    ) {
        let result = request.and_then(|request| {
            let size = get_encoded_size(&request);
            let item = (
                lane,
                context.now + MAX_READ_QUEUE_DELAY,
                Work::Request(caller, request, size, repeated),
            );
            self.queue.push(caller.address.peer, JOB_OVERHEAD_BYTES + size, item)
        });
        context.select_lane(lane);
        caller.report_error(context, result);
    }

    /// Returns the number of items that `work` has visited.
    fn start_work(
        &mut self,
        context: &mut Context,
        id: LaneId,
        is_late: bool,
        work: Work,
    ) -> usize {
        match (work, self.select_lane(context, id)) {
            (Work::Request(caller, ..), Err(error)) => caller.send_response(context, Err(error)),
            (Work::Request(caller, ..), _) if is_late => caller.report_expiry(context),
            (Work::Request(caller, request, size, repeated), Ok(lane)) => {
                return lane.start_request(context, caller, *request, size, repeated);
            }
            (Work::RegistryUpdate(address, version), Ok(lane)) if !is_late => {
                if let Ok(Some(update)) = lane.shared.read_registry_update(version) {
                    let record_count = update.records.len();
                    context.send(address, Packet::Registry(update.into()));
                    return record_count;
                }
            }
            (Work::RegistryUpdate(..), _) => {}
        }
        0
    }
}

impl StorageJob for RequestMachine {
    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        match input {
            Input::Request { lane, id, request } => {
                self.queue_request(context, lane, Caller::new(from, id), request)
            }
            Input::ValidatorRequest { lane, id, request, block } => {
                let check_block = |block| require_block(&*self.node.get_lane(lane)?, block);
                let request = block.map_or(Ok(()), check_block).and(request);
                let caller = Caller { is_forwarded: true, ..Caller::new(from, id) };
                self.queue_request(context, lane, caller, request);
            }
            Input::ValidatorAnswer { lane, id, validator, answer } => {
                if let Ok(lane) = self.select_lane(context, lane) {
                    lane.validator_queries.handle_answer(context, validator, id, *answer);
                }
            }
            _ => {}
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        match completion {
            Completion::Job { lane, kind, caller, step: Ok(Step::AwaitArchive(request)) } => {
                self.select_lane(context, lane)
                    .expect("this lane started the job")
                    .release_worker(kind);
                let result =
                    self.archive_reads.add_request(context, self.id, (lane, caller, request));
                caller.report_error(context, result);
            }
            Completion::ArchiveFetched(ticket) => {
                for request in self.archive_reads.take_fetched_requests(ticket) {
                    self.repeat_request(context, request);
                }
            }
            Completion::Job { lane, kind, caller, step } => {
                let lane = self.select_lane(context, lane).expect("this lane started the job");
                lane.finish_job(context, kind, caller, step);
            }
            Completion::Committed(lane, blocks) => {
                let lane = self.select_lane(context, lane).expect("an open lane commits");
                lane.answer_slot_waiters(context, &blocks);
            }
            Completion::Appended(deferred) => {
                let lane = self.select_lane(context, deferred.block.lane);
                lane.expect("an open lane has built the block").defer_step(*deferred);
            }
            Completion::OutdatedRegistry(address, version) => {
                let work = Work::RegistryUpdate(address, version);
                let item = (LaneId::CONTROL, context.now + MAX_READ_QUEUE_DELAY, work);
                // The next heartbeat repeats it.
                _ = self.queue.push(address.peer, JOB_OVERHEAD_BYTES, item);
            }
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, _: &mut Context, peer: Peer) {
        if let Peer::Client(_) = peer {
            self.queue.remove_peer(peer);
            self.lanes.values_mut().for_each(|lane| lane.remove_client_reads(peer));
        }
    }

    fn flush(&mut self, context: &mut Context) {
        while let Some(request) = self.archive_reads.pop_refused_request(context.now) {
            self.repeat_request(context, request);
        }
        let mut item_count = 0;
        while item_count < MAX_ITEMS_PER_ROUND
            && let Some((lane, deadline, work)) = self.queue.pop()
        {
            let is_late = context.now > deadline;
            item_count += ITEMS_PER_REQUEST + self.start_work(context, lane, is_late, work);
        }
        for id in mem::take(&mut self.active_lanes) {
            let lane = self.lanes.get_mut(&id).expect("an active lane is listed");
            context.select_lane(id);
            let repeated_requests = lane.flush(context);
            self.active_lanes.extend(lane.is_waiting().then_some(id));
            for (caller, request) in repeated_requests {
                self.queue_request(context, id, caller, Ok(request));
            }
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        let lanes = self.active_lanes.iter().map(|id| &self.lanes[id]);
        let deadlines = lanes.filter_map(LaneRequests::get_deadline);
        deadlines
            .chain(self.archive_reads.get_deadline())
            .chain((!self.queue.is_empty()).then_some(0))
            .min()
    }

    fn get_status(&self) -> MachineStatus {
        let gauges = vec![("storage_queued_request_bytes", self.queue.byte_count() as u64)];
        MachineStatus { gauges, ..MachineStatus::default() }
    }
}
