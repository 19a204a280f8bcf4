//! All nodes of a network as one state machine, with switches for dishonest behaviour.
//!
//! A message whose payload is the byte `n` sends two messages of `n - 1`, until 0.

use std::collections::{HashMap, HashSet};

use veract_client::get_wall_time;
use veract_packets::*;
use veract_protocol::admission::Head;
use veract_protocol::testing::{TestNetwork, derive_key};
use veract_protocol::*;
use veract_state_machine::Peer;

/// The first storage node.
pub const INITIAL_LEADER: NodeId = NodeId(9);

/// A node, its connection to a client, and a lane.
pub type Route = (NodeId, Peer, LaneId);

/// Changes the rows and the end of a feed's page.
pub type PageAlteration = fn(&mut Vec<FeedRow>, &mut LanePosition);

#[derive(Clone)]
pub enum SchedulerBehavior {
    Honest,
    Ignore,
    /// Answers only the messages that are stored.
    IgnoreNew,
    Reject(Error),
    /// Stores the message, then denies it.
    StoreAndReject(Error),
    /// Signs the message into a slot, and certifies another message in that slot.
    Equivocate,
}

pub struct Model {
    pub ledger: TestNetwork,
    /// The lanes in which a committed block requires the latest registry version.
    pub enforcing_lanes: Vec<LaneId>,
    pub outbox: Vec<(Route, Packet)>,
    pub leader: NodeId,
    /// Whether lane reports name `leader`.
    pub reports_leader: bool,
    pub reported_registry_version: RegistryVersion,
    /// Whether a node in `registries` reports the recovery epoch and version of that registry instead.
    pub reports_served_registries: bool,
    pub holder: Holder,
    pub behavior: SchedulerBehavior,
    pub accepts_escalations: bool,
    /// Nodes that read packets and never answer.
    pub paused: HashSet<NodeId>,
    /// Nodes that refuse every request.
    pub overloaded: HashSet<NodeId>,
    pub ignored_packet_count: usize,
    /// Storage nodes that have no entries, and believe that they lead.
    pub stale_nodes: HashSet<NodeId>,
    /// The registry that each listed storage node serves, from genesis on.
    pub registries: HashMap<NodeId, RegistryUpdate>,
    /// Compute units that attest empty outboxes and a false state root.
    pub byzantine_nodes: HashSet<NodeId>,
    /// What `byzantine_nodes` do to a feed's page before they sign it.
    pub alter_page: PageAlteration,
    /// The time that a shard's committee states for each block.
    pub get_block_time: fn(ShardId) -> Timestamp,
    /// Microseconds by which the clock of each listed node is fast.
    pub clock_errors: HashMap<NodeId, i64>,
    /// The output of every message.
    pub output: Bytes,
    /// Whether a scheduler relays a result.
    pub is_relayed: fn(&ExecutionResult) -> bool,
    /// Whether compute units answer requests for a result.
    pub is_served: fn(&ExecutionResult) -> bool,
    /// The highest slot in the answer to `GetHeads`, as from a replica that lags.
    pub max_head_slot: Slot,
    /// The most results in one response.
    pub max_result_count: usize,
    /// Changes the responses of storage nodes and compute units.
    pub alter_response: fn(NodeId, &mut Response),
    /// The messages that schedulers received, in order.
    pub submitted: Vec<ClientMessage>,
    pub requests: Vec<Request>,
    pub watches: HashMap<CascadeId, Route>,
    /// The answer to each request for the proof of a checkpoint.
    pub checkpoint: Option<CertifiedCheckpoint>,
    entries: HashMap<MessageId, Assignment>,
    pub results: HashMap<(ProcessId, Slot), ExecutionResult>,
}

pub fn build_process(shard: u16) -> ProcessId {
    ProcessId::new(ShardId(shard), Hash::ZERO)
}

impl Model {
    pub fn new(ledger: TestNetwork) -> Self {
        Self {
            ledger,
            enforcing_lanes: Vec::new(),
            outbox: Vec::new(),
            leader: INITIAL_LEADER,
            reports_leader: true,
            reported_registry_version: 0,
            reports_served_registries: false,
            holder: Holder { scheduler: NodeId(0), epoch: 1 },
            behavior: SchedulerBehavior::Honest,
            accepts_escalations: false,
            paused: HashSet::new(),
            overloaded: HashSet::new(),
            ignored_packet_count: 0,
            stale_nodes: HashSet::new(),
            registries: HashMap::new(),
            byzantine_nodes: HashSet::new(),
            alter_page: |_, _| {},
            get_block_time: |_| 1,
            clock_errors: HashMap::new(),
            output: Bytes::new(),
            is_relayed: |_| true,
            is_served: |_| true,
            max_head_slot: Slot::MAX,
            max_result_count: 1,
            alter_response: |_, _| {},
            submitted: Vec::new(),
            requests: Vec::new(),
            watches: HashMap::new(),
            checkpoint: None,
            entries: HashMap::new(),
            results: HashMap::new(),
        }
    }

    pub fn handle_packet(&mut self, route @ (node, _, lane): Route, packet: Packet) {
        match packet {
            _ if self.paused.contains(&node) => self.ignored_packet_count += 1,
            Packet::Request { id, request } => {
                self.requests.push(Request::clone(&request));
                let mut response = match self.stale_nodes.contains(&node) {
                    true => {
                        let mut ledger = self.ledger.clone();
                        ledger.lanes.clear();
                        Self { leader: node, holder: self.holder, ..Self::new(ledger) }
                            .answer_request(node, lane, *request)
                    }
                    false if self.overloaded.contains(&node) => {
                        Err(Error::Overloaded("mock".into()))
                    }
                    false => self.answer_request(node, lane, *request),
                };
                response.iter_mut().for_each(|response| (self.alter_response)(node, response));
                self.outbox.push((route, Packet::Response { id, response: Box::new(response) }));
            }
            Packet::Submit { messages, .. } if node == self.leader && self.accepts_escalations => {
                messages.into_iter().for_each(|message| drop(self.store_message(message.into())));
            }
            Packet::Submit { messages, watch } if node == self.holder.scheduler => {
                messages
                    .into_iter()
                    .for_each(|message| self.schedule_message(route, message, watch));
            }
            Packet::Watch(cascades) => {
                self.watches.extend(cascades.into_iter().map(|cascade| (cascade, route)))
            }
            Packet::Unwatch(cascades) => {
                cascades.iter().for_each(|cascade| _ = self.watches.remove(cascade))
            }
            _ => {}
        }
    }

    /// Stores and executes `message` and its descendants. Children's results are pushed first.
    pub fn store_message(&mut self, message: Message) -> Assignment {
        let message_id = message.compute_id();
        if let Some(assignment) = self.entries.get(&message_id) {
            return assignment.clone();
        }
        let assignment = self.ledger.append_messages(vec![message]);
        self.entries.insert(message_id, assignment.clone());
        let entry = assignment.entries().next().unwrap();
        let (process, slot, cascade) =
            (entry.process(), entry.slot, entry.message.get_cascade(message_id));
        let mut outbox = veract_protocol::SentMessages::new();
        if let [remaining @ (1..)] = entry.message.payload() {
            for outbox_index in 0..2 {
                let (target, body) = (
                    build_process(process.shard().0 + 1 + outbox_index),
                    Body::from_payload(vec![remaining - 1]),
                );
                let child = Message::Delivery(Delivery {
                    source: process,
                    source_slot: slot,
                    outbox_index,
                    target,
                    sequence: slot,
                    cascade,
                    body,
                });
                outbox.push((target, child.compute_id()));
                self.store_message(child);
            }
        }
        let outcome =
            Outcome { status: Status::Success, fuel_used: 1, output: self.output.clone() };
        let result = ExecutionResult {
            process,
            slot,
            log_hash: entry.log_hash(),
            message_id,
            cascade,
            outcome,
            outbox,
            timers: Vec::new(),
            events: Vec::new(),
        };
        self.push_result(&result);
        self.results.insert((process, slot), result);
        assignment
    }

    /// Pushes the attestations of the Byzantine nodes, whatever their committees, and then those of the committee.
    fn push_result(&mut self, result: &ExecutionResult) {
        let Some(route) = self.watches.get(&result.cascade).filter(|_| (self.is_relayed)(result))
        else {
            return;
        };
        for unit in self
            .byzantine_nodes
            .iter()
            .chain(self.ledger.registry.get_committee(result.process.shard()))
        {
            let attested = self.attest_result(*unit, vec![result.clone()]);
            self.outbox.push((*route, Packet::Results(attested)));
        }
    }

    fn attest_result(
        &self,
        unit: NodeId,
        mut results: Vec<ExecutionResult>,
    ) -> Attested<ExecutionResult> {
        if self.byzantine_nodes.contains(&unit) {
            results.iter_mut().for_each(|result| result.outbox.clear());
        }
        Attested::sign(&self.ledger.get_identity(unit), results)
    }

    fn schedule_message(&mut self, route: Route, message: ClientMessage, watch: bool) {
        self.submitted.push(message.clone());
        let message_id = message.compute_id();
        self.watches.extend(watch.then_some((CascadeId::new(message.target, message_id), route)));
        let reject = |error| Packet::Rejected(vec![(message_id, error)]);
        let reply = match self.behavior.clone() {
            SchedulerBehavior::IgnoreNew if self.find_slot(message_id).is_none() => return,
            SchedulerBehavior::Honest | SchedulerBehavior::IgnoreNew => {
                match self.find_slot(message_id) {
                    Some(slot) => reject(Error::DuplicateMessage { slot }),
                    None => Packet::Assigned(Box::new(self.store_message(message.into()))),
                }
            }
            SchedulerBehavior::Ignore => return,
            SchedulerBehavior::Reject(error) => reject(error),
            SchedulerBehavior::StoreAndReject(error) => {
                self.store_message(message.into());
                reject(error)
            }
            SchedulerBehavior::Equivocate => {
                self.behavior = SchedulerBehavior::Honest;
                let slice = self.ledger.clone().append_messages(vec![message.into()]).slice;
                let other = self.ledger.sign_message(&derive_key("other"), build_process(0), b"");
                let proof = self.store_message(other.into()).proof;
                Packet::Assigned(Box::new(Assignment { slice, proof }))
            }
        };
        self.outbox.push((route, reply));
    }

    fn get_clock_time(&self, node: NodeId) -> Timestamp {
        get_wall_time().saturating_add_signed(*self.clock_errors.get(&node).unwrap_or(&0))
    }

    fn find_slot(&self, message_id: MessageId) -> Option<Slot> {
        Some(self.entries.get(&message_id)?.entries().next()?.slot)
    }

    fn get_head(&self, process: ProcessId) -> Head {
        let slot = self.results.keys().filter(|(other, _)| *other == process).count() as Slot;
        let log_hash = self.results.get(&(process, slot)).map_or(Hash::ZERO, |last| last.log_hash);
        Head {
            slot,
            log_hash,
            timestamp: 0,
            timer_slot: 0,
            is_spawned: slot > 0,
            owner: None,
            spawn_slot: slot.min(1),
            is_spawn_slot_exact: true,
        }
    }

    /// A query of one byte outputs it. Any other gets the state root.
    fn sign_answer(
        &self,
        unit: NodeId,
        (process, slot): (ProcessId, Slot),
        query: Option<Bytes>,
    ) -> Signed<StateAnswer> {
        let (log_hash, is_byzantine_node) =
            (self.results[&(process, slot)].log_hash, self.byzantine_nodes.contains(&unit));
        let value = match query.filter(|payload| payload.len() == 1) {
            None => StateValue::Root(if is_byzantine_node { Hash::ZERO } else { log_hash }),
            Some(payload) => {
                let query = hash_object(&payload);
                let output = if is_byzantine_node { Bytes::new() } else { payload };
                StateValue::Query {
                    query,
                    outcome: Outcome { status: Status::Success, fuel_used: 1, output },
                }
            }
        };
        let answer = StateAnswer { process, slot, log_hash, parent: None, value };
        Signed::new(&self.ledger.get_identity(unit), answer)
    }

    /// Puts all results of the shard into the last block of `query`.
    fn build_page(&self, unit: NodeId, query: PageQuery) -> FeedPage {
        let (shard, last_time) = (query.shard, (self.get_block_time)(query.shard));
        let mut end = LanePosition::after_block(query.last_height, last_time);
        let results = self.results.values().filter(|result| result.process.shard() == shard);
        let mut rows = Vec::from_iter(results.map(|result| FeedRow {
            position: LanePosition { shard, entry_count: result.slot as u32, ..end },
            module: Hash::ZERO,
            previous_module: None,
            is_message: true,
            result: result.clone(),
        }));
        rows.sort_by_key(|row| row.position);
        if self.byzantine_nodes.contains(&unit) {
            (self.alter_page)(&mut rows, &mut end);
        }
        let rows = Bytes::from(encode(&rows));
        let outcome = PageOutcome::Rows { end, last_time, hash: hash_object(&rows) };
        let statement = PageStatement { certified_height: query.last_height, query, outcome };
        FeedPage { statements: vec![Signed::new(&self.ledger.get_identity(unit), statement)], rows }
    }

    fn answer_request(&self, node: NodeId, lane: LaneId, request: Request) -> Result<Response> {
        let time = self.get_clock_time(node);
        let not_found = || Error::NotFound("requested item".to_owned());
        Ok(match request {
            Request::GetStatus => Response::Status(LaneStatus {
                leader: Some(self.leader),
                height: self.ledger.get_height(lane),
                certified_time: 0,
                time,
                registry_version: 0,
                holders: self
                    .ledger
                    .registry
                    .parameters()
                    .get_shards(lane)
                    .map(|_| Some(self.holder))
                    .collect(),
            }),
            Request::GetTip => Response::Tip(LaneTip {
                prefix: LanePrefix {
                    recovery_epoch: self.ledger.registry.recovery_epoch(),
                    height: self.ledger.get_height(lane),
                },
                membership: 0,
                registry_version: self.reported_registry_version,
            }),
            Request::GetReport(query) => {
                let head = query.process.map(|process| self.get_head(process));
                let mut report = LaneReport {
                    query,
                    membership: 0,
                    term: if self.leader == INITIAL_LEADER { Term(1) } else { Term(2) },
                    block_time: 0,
                    clock_time: time,
                    leader: self.reports_leader.then_some(self.leader),
                    registry_version: self.reported_registry_version,
                    last_slot: head.map_or(0, |head| head.slot),
                    is_spawned: head.is_some_and(|head| head.is_spawned),
                    message_slot: query.message_id.and_then(|id| self.find_slot(id)),
                };
                if let Some(update) = self.registries.get(&node)
                    && self.reports_served_registries
                {
                    report.term = update.proof.lane_proof.certificate.certificate.vote.term;
                    report.registry_version = update.records.len() as RegistryVersion;
                }
                Response::Report(Box::new(Signed::new(&self.ledger.get_identity(node), report)))
            }
            Request::RepairOutboxes(_) => Response::UnrepairedSlots(Vec::new()),
            Request::GetObjects(hashes) => Response::Objects(vec![None; hashes.len()]),
            Request::GetRegistry { after_version } => Response::Registry(
                (self.registries.get(&node).cloned())
                    .filter(|update| update.records.len() as u64 > after_version),
            ),
            Request::GetHeads(processes) => Response::Heads(
                (processes.into_iter().map(|process| self.get_head(process)))
                    .map(|head| Head { slot: head.slot.min(self.max_head_slot), ..head })
                    .collect(),
            ),
            Request::FindSlots(messages) => {
                Response::Slots(messages.into_iter().map(|(_, id)| self.find_slot(id)).collect())
            }
            Request::FindMessage { message_id, .. } => Response::Assignment(Box::new(
                self.entries.get(&message_id).ok_or_else(not_found)?.clone(),
            )),
            Request::FindAssignments(messages) => {
                let found = messages.iter().filter_map(|(_, id)| self.entries.get(id).cloned());
                // A page may be shorter than the request.
                let page = Vec::from_iter(found.take(200));
                page.first().ok_or_else(not_found)?;
                Response::Assignments(page)
            }
            Request::ReadLog { .. } if self.ledger.lanes.is_empty() => {
                Response::Log(Box::new(LogPage::new(0)))
            }
            Request::ReadLog { process, first_slot, last_slot, .. } => Response::Log(Box::new(
                self.ledger.read_log(process, first_slot..=last_slot.min(first_slot + 1)),
            )),
            Request::ReadBlocks { first_height: height, .. } => {
                let block =
                    self.ledger.lanes.get(&lane).and_then(|blocks| blocks.get(height as usize - 1));
                Response::Blocks(block.map(|block| BlockRange {
                    blocks: vec![encode::<Block>(block).into()],
                    proof: self.ledger.prove_blocks(lane, height..=height),
                }))
            }
            Request::ProveCheckpoint { .. } => {
                Response::CertifiedCheckpoint(self.checkpoint.clone().ok_or_else(not_found)?.into())
            }
            Request::GetResults(slots) => {
                let results = slots.iter().filter_map(|slot| self.results.get(slot));
                let served = results.filter(|result| (self.is_served)(result));
                let served = Vec::from_iter(served.take(self.max_result_count).cloned());
                served.first().ok_or_else(not_found)?;
                Response::Results(self.attest_result(node, served))
            }
            Request::ReadState { process, slot, query } => {
                Response::State(self.sign_answer(node, (process, slot), query))
            }
            Request::FindProcesses { minimum, .. } | Request::GetHeadAfter(_, minimum)
                if minimum.height > self.ledger.get_height(lane) =>
            {
                return Err(Error::Unavailable("replica lacks the minimum".to_owned()));
            }
            Request::GetHeadAfter(process, _) => Response::Heads(vec![self.get_head(process)]),
            Request::FindProcesses { first, .. } => {
                let process = build_process(first.shard().0);
                let head = self.get_head(process);
                Response::Processes(Vec::from_iter(head.is_spawned.then_some((process, head))))
            }
            Request::ReadCode { process, slot } => {
                let (module, controller) = (None, None);
                let code = ProcessCode { module, controller, is_retired: false, deferred_count: 1 };
                let (log_hash, value) =
                    (self.results[&(process, slot)].log_hash, StateValue::Code(code));
                let answer = StateAnswer { process, slot, log_hash, parent: None, value };
                Response::State(Signed::new(&self.ledger.get_identity(node), answer))
            }
            Request::RunQueries(queries) => {
                let sign_answer = |(process, slot, query)| {
                    Some(self.sign_answer(node, (process, slot), Some(query)))
                };
                Response::Answers(queries.into_iter().map(sign_answer).collect())
            }
            Request::ReadFeedPage(query) => Response::FeedPage(self.build_page(node, query)),
            Request::SubmitFraudProof(_)
            | Request::UploadModule(_)
            | Request::ChangePolicy(_)
            | Request::ChangeConfirmedPolicy(..) => Response::Registered(0),
            // Every scheduler has the latest registry, which must not confirm a pause.
            Request::GetObservation => {
                Response::Json(r#"{"report":{"registry_version":0}}"#.into())
            }
            Request::EnforceRegistryVersion(_) if self.enforcing_lanes.contains(&lane) => {
                Response::Done
            }
            Request::EnforceRegistryVersion(_) => {
                return Err(Error::Unavailable("no block requires the version".to_owned()));
            }
            _ => return Err(not_found()),
        })
    }
}
