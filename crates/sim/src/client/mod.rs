//! Simulated clients. They resend the same bytes until they hold a verified assignment.

mod auditor;
mod probes;
mod responses;

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, seq::IndexedRandom};
use veract_packets::{Holder, LanePosition, LaneStatus, Packet, PageQuery, Request};
use veract_protocol::{
    AdministratorCommand, CascadeId, ClientMessage, LaneId, MILLISECOND, MessageId, NodeId,
    NodeRole, ProcessId, RecoveryEpoch, Registry, ShardId, Slot, hash_object,
    limits::MAX_BATCH_ITEMS, policy::PolicyCommand, testing::derive_key,
};
use veract_state_machine::{Address, Instant, Peer};

use crate::{QUERY, World, layout::choose_value, world::Event};

pub(crate) const CONNECTION_COUNT: u64 = 2;
const TICK_INTERVAL: u64 = 50 * MILLISECOND;
const RETRY_INTERVAL: u64 = 300 * MILLISECOND;
const MAX_PAGE_BLOCKS: usize = 20;
const FIRST_ESCALATING_ATTEMPT: u32 = 3;

struct Submission {
    message: ClientMessage,
    attempt_count: u32,
    retry_at: Instant,
}

#[derive(Default)]
pub struct Client {
    /// The slot of each verified assignment.
    pub assignments: BTreeMap<MessageId, Slot>,
    /// Whether the client turns a false statement into a fraud proof.
    pub submits_fraud_proofs: bool,
    /// Whether it convicts colluders and asks for repairs. Without colluders that would hide lost messages.
    pub is_auditing: bool,
    /// Each unit's last answer to a repair request.
    pub unrepaired_slots: BTreeMap<NodeId, Vec<(ProcessId, Slot)>>,
    /// Whether the client watches every cascade, and retries as late as the client library.
    pub(crate) is_watching: bool,
    pub probes: probes::Probes,
    submissions: BTreeMap<MessageId, Submission>,
    /// Repeated until the registry shows their effect.
    control_requests: Vec<Request>,
    /// The state reads that are repeated until the unit answers.
    required_reads: BTreeSet<(NodeId, ProcessId, Slot)>,
    statuses: BTreeMap<LaneId, LaneStatus>,
    accused: BTreeSet<NodeId>,
    /// That of `control_requests`.
    recovery_epoch: RecoveryEpoch,
}

impl Client {
    pub fn is_idle(&self) -> bool {
        self.submissions.is_empty()
            && self.control_requests.is_empty()
            && self.required_reads.is_empty()
    }

    pub fn count_unanswered_reads(&self) -> usize {
        self.required_reads.len()
    }

    pub(crate) fn queue_control_request(&mut self, request: Request) {
        self.control_requests.push(request);
    }

    /// Signs pending commands again and drops pending fraud proofs, which a recovery has voided.
    fn follow_recovery(&mut self, registry: &Registry) {
        let epoch = registry.recovery_epoch();
        if std::mem::replace(&mut self.recovery_epoch, epoch) == epoch {
            return;
        }
        self.control_requests.retain(|request| !matches!(request, Request::SubmitFraudProof(_)));
        let culprits = registry.convictions().iter().flat_map(|(_, proven)| &proven.culprits);
        self.accused = culprits.copied().collect();
        for request in &mut self.control_requests {
            if let Request::ChangePolicy(command) = request {
                let key = derive_key("ledger operator");
                *command = PolicyCommand::sign(
                    registry.history_id(),
                    &key,
                    command.sequence,
                    command.action,
                );
            } else if let Request::ChangeMembership(command) = request {
                let (key, change) = (derive_key("administrator"), command.change.clone());
                *command = AdministratorCommand::sign(
                    registry.history_id(),
                    &key,
                    command.sequence,
                    change,
                );
            }
        }
    }

    pub(crate) fn has_control_requests(&self) -> bool {
        !self.control_requests.is_empty()
    }

    pub(crate) fn describe_pending_work(&self) -> Option<String> {
        let target = self.submissions.values().next().map(|submission| submission.message.target);
        (!self.is_idle()).then(|| {
            format!(
                "{} client messages (first to {target:?}), {} control requests and the read {:?} are unanswered",
                self.submissions.len(), self.control_requests.len(), self.required_reads.first()
            )
        })
    }
}

fn is_applied(request: &Request, registry: &Registry) -> bool {
    match request {
        Request::UploadModule(module) => registry.has_module(hash_object(module)),
        Request::ChangeMembership(command) => command.sequence < registry.command_count(),
        Request::ChangePolicy(command) => registry.policy().has_command(command),
        Request::SubmitFraudProof(proof) => registry
            .convictions()
            .iter()
            .any(|(_, conviction)| conviction.proof == hash_object(proof)),
        other => unreachable!("{other:?} does not change the registry"),
    }
}

impl World {
    /// Sends `messages` now, and again until each is assigned.
    pub fn submit_messages(&mut self, messages: impl IntoIterator<Item = ClientMessage>) {
        for message in messages {
            let message_id = message.compute_id();
            self.oracle.add_client_message(message_id);
            self.add_count("sim_client_messages", 1);
            self.client
                .submissions
                .insert(message_id, Submission { message, attempt_count: 0, retry_at: 0 });
        }
        self.send_due_submissions();
    }

    /// Sends `packet` once, on a random client connection.
    pub fn send_from_client(&mut self, node: NodeId, lane: LaneId, packet: Packet) {
        let peer = Peer::Client(self.random.random_range(0..CONNECTION_COUNT));
        self.send_packet(Address { peer, lane }, Address::for_node(node, lane), packet);
    }

    /// Requires each honest committee member to answer for the last certified slot of `process`.
    pub fn read_latest_state(&mut self, process: ProcessId) {
        let slot = self.oracle.get_last_slot(process);
        for unit in self.oracle.registry().clone().get_committee(process.shard()) {
            if self.nodes[unit].lie.is_none() {
                self.client.required_reads.insert((*unit, process, slot));
                self.send_state_read(*unit, process, slot);
            }
        }
    }

    pub(crate) fn read_final_states(&mut self) {
        self.oracle
            .list_processes()
            .into_iter()
            .for_each(|process| self.read_latest_state(process));
    }

    /// Sends one read of a random kind. The oracle checks the answer when a node sends it.
    pub(crate) fn send_random_read(&mut self) {
        let Some(&process) = self.oracle.list_processes().choose(&mut self.random) else { return };
        let (lane, last_slot) =
            (self.oracle.registry().get_lane(process.shard()), self.oracle.get_last_slot(process));
        let slot = self.random.random_range(1..=2 * last_slot).min(last_slot);
        let (role, request) = match self.random.random_range(0..5) {
            0 => (NodeRole::Compute, Request::ReadState { process, slot, query: None }),
            1 => {
                (NodeRole::Compute, Request::ReadState { process, slot, query: Some(QUERY.into()) })
            }
            2 => (NodeRole::Compute, Request::GetResults(vec![(process, slot)])),
            3 => (
                NodeRole::Storage,
                Request::ListProcesses { count: 100, minimum: Default::default() },
            ),
            _ => {
                let with_provenance = self.random.random();
                (
                    NodeRole::Storage,
                    Request::ReadLog {
                        process,
                        first_slot: slot,
                        last_slot: slot + 30,
                        with_provenance,
                    },
                )
            }
        };
        let nodes = self.list_nodes(role);
        let node = choose_value(&mut self.random, &nodes);
        self.send_request(node, lane, request);
        self.send_batched_read(process, slot);
    }

    /// Asks a member of the committee of `process` for several queries, or for a page of its shard's feed.
    fn send_batched_read(&mut self, process: ProcessId, slot: Slot) {
        let (shard, registry) = (process.shard(), self.oracle.registry().clone());
        let (lane, unit) = (
            registry.get_lane(shard),
            choose_value(&mut self.random, registry.get_committee(shard)),
        );
        let blocks = self.oracle.get_lane_blocks(lane);
        let request = if self.random.random() {
            let slots = [slot, self.oracle.get_last_slot(process)];
            Request::RunQueries(slots.map(|slot| (process, slot, QUERY.into())).into())
        } else {
            let index = self.random.random_range(0..2 * blocks.len()).min(blocks.len() - 1);
            let index = index.saturating_sub(self.random.random_range(0..4));
            let block_end = LanePosition::from_header(blocks[index].header());
            Request::ReadFeedPage(PageQuery {
                shard,
                after: choose_value(
                    &mut self.random,
                    &[block_end, LanePosition { shard, entry_count: 1, ..block_end }],
                ),
                last_height: blocks.len().min(index + MAX_PAGE_BLOCKS) as u64,
                processes: Default::default(),
                results: Default::default(),
                max_bytes: choose_value(&mut self.random, &[1, 2 << 10, 64 << 10]),
                nonce: 0,
            })
        };
        self.send_request(unit, lane, request);
    }

    pub(crate) fn run_client_tick(&mut self) {
        self.schedule_event(self.now + TICK_INTERVAL, Event::ClientTick);
        let registry = self.oracle.registry().clone();
        for lane in registry.parameters().lanes().chain([LaneId::CONTROL]) {
            self.send_to_any_replica(lane, Request::GetStatus);
        }
        self.send_due_submissions();
        if !self.now.is_multiple_of(RETRY_INTERVAL) {
            return;
        }
        self.client.control_requests.retain(|request| !is_applied(request, &registry));
        self.client.follow_recovery(&registry);
        self.repeat_probes();
        self.send_gate_overrides();
        self.advance_collusion();
        self.advance_growth();
        if self.client.is_auditing {
            self.run_auditor();
        }
        if let Some(leader) =
            self.client.statuses.get(&LaneId::CONTROL).and_then(|status| status.leader)
        {
            for request in self.client.control_requests.clone() {
                self.send_request(leader, LaneId::CONTROL, request);
            }
        }
        for (unit, process, slot) in self.client.required_reads.clone() {
            self.send_state_read(unit, process, slot);
        }
    }

    /// Asks a validator of each lane for its holders. Sends the unassigned messages of the shards whose
    /// holder differs from `holders` again, and watches their `cascades` there, as the client library does.
    pub(crate) fn follow_holders(
        &mut self,
        holders: &mut BTreeMap<ShardId, Holder>,
        cascades: &BTreeSet<CascadeId>,
    ) {
        let registry = self.oracle.registry().clone();
        for lane in registry.parameters().lanes() {
            let validator = choose_value(&mut self.random, registry.get_validators(lane));
            self.send_request(validator, lane, Request::GetStatus);
            let reported = self.client.statuses.get(&lane).map(|status| status.holders.clone());
            for (shard, holder) in
                registry.parameters().get_shards(lane).zip(reported.unwrap_or_default())
            {
                let Some(holder) = holder else { continue };
                if holders.insert(shard, holder) == Some(holder) {
                    continue;
                }
                for submission in self.client.submissions.values_mut() {
                    if submission.message.target.shard() == shard {
                        (submission.retry_at, submission.attempt_count) = (0, 0);
                    }
                }
                let watched = cascades.iter().copied().filter(|id| id.shard() == shard).collect();
                self.send_from_client(holder.scheduler, lane, Packet::Watch(watched));
            }
        }
        self.send_due_submissions();
    }

    /// Returns how long a watching client waits for an assignment or a result before it asks again.
    pub(crate) fn get_pull_delay(&self) -> u64 {
        RETRY_INTERVAL + 3 * self.layout.site_round_trips.iter().flatten().max().unwrap_or(&0)
    }

    fn send_due_submissions(&mut self) {
        let parameters = self.oracle.registry().parameters().clone();
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        let mut lookups = Vec::new();
        let retry_interval =
            if self.client.is_watching { self.get_pull_delay() } else { RETRY_INTERVAL };
        for (message_id, submission) in self
            .client
            .submissions
            .iter_mut()
            .filter(|(_, submission)| submission.retry_at <= self.now)
        {
            let process = submission.message.target;
            let lane = parameters.get_lane(process.shard());
            let Some(status) = self.client.statuses.get(&lane) else { continue };
            submission.retry_at =
                self.now + (retry_interval << (submission.attempt_count / 2).min(2));
            submission.attempt_count += 1;
            let holder = status.holders[parameters.get_shard_index(process.shard())]
                .map(|holder| holder.scheduler);
            let leader =
                status.leader.filter(|_| submission.attempt_count >= FIRST_ESCALATING_ATTEMPT);
            for node in holder.into_iter().chain(leader) {
                batches.entry((node, lane)).or_default().push(submission.message.clone());
            }
            if submission.attempt_count > 1 {
                lookups.push((
                    lane,
                    Request::FindMessage { message_id: *message_id, process: Some(process) },
                ));
            }
        }
        for ((node, lane), messages) in batches {
            let watch = self.client.is_watching || self.random.random_bool(0.2);
            for messages in messages.chunks(MAX_BATCH_ITEMS).map(Vec::from) {
                self.send_from_client(node, lane, Packet::Submit { messages, watch });
            }
        }
        lookups.into_iter().for_each(|(lane, request)| self.send_to_any_replica(lane, request));
    }

    fn send_state_read(&mut self, unit: NodeId, process: ProcessId, slot: Slot) {
        let lane = self.oracle.registry().get_lane(process.shard());
        self.send_request(unit, lane, Request::ReadState { process, slot, query: None });
    }

    fn send_to_any_replica(&mut self, lane: LaneId, request: Request) {
        let replica = choose_value(&mut self.random, self.oracle.registry().get_replicas(lane));
        self.send_request(replica, lane, request);
    }

    /// Responses describe themselves, so requests need no distinct ids.
    pub(crate) fn send_request(&mut self, node: NodeId, lane: LaneId, request: Request) {
        self.send_from_client(node, lane, Packet::Request { id: 0, request: request.into() });
    }
}
