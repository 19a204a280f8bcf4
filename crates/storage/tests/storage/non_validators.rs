//! What the two other nodes of a tier with three validators say, and how one becomes a validator.

use std::sync::Arc;

use veract_log_store::Store;
use veract_packets::{LaneReadiness, Packet, Request, Response};
use veract_protocol::{
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};
use veract_state_machine::{Address, Machine, Peer, TaskKind};
use veract_storage::LaneStateMachine;

use crate::{
    harness::{CLIENT, LANE, SCHEDULER, build_proposal, build_store},
    node::{Node, SentPacket},
    replicas::{run_network, start_nodes},
};

struct Tier {
    network: TestNetwork,
    process: ProcessId,
    nodes: Vec<Node>,
    stores: Vec<Arc<Store>>,
}

/// A request that a node has passed on: its validator, id and block.
type Query = (NodeId, u64, Option<LaneHead>);

impl Tier {
    fn start() -> Self {
        let parameters = Parameters { lane_count: 1, shard_count: 1, ..Parameters::default() };
        let mut network = TestNetwork::from_genesis(build_genesis(parameters, 1, 3, 5));
        let module = network.upload_module(b"module");
        let spawn = network.sign_spawn(&derive_key("client"), ShardId(0), module, b"");
        network.append_messages(vec![spawn.clone().into()]);
        let stores = Vec::from_iter((0..5).map(|_| build_store(&network)));
        let nodes =
            start_nodes(&network.registry, LANE, network.registry.get_replicas(LANE), &stores);
        let mut tier = Self { network, process: spawn.target, nodes, stores };
        tier.set_validator_count(3);
        tier.run_for(7 * SECOND, |_| true);
        assert_eq!(tier.list_indexes(LaneReadiness::Opaque).len(), 2);
        let log = tier.stores[0].open_lane(LANE);
        for height in tier.network.get_height(LANE) + 1..=log.get_last_height() {
            tier.network.adopt_block(log.read_block(height).unwrap());
        }
        let Ok(Response::Status(status)) = tier.fetch_answer(0, &Request::GetStatus, None) else {
            panic!()
        };
        tier.network.time = status.time;
        tier
    }

    fn set_validator_count(&mut self, count: u16) {
        let (registry, key) = (&self.network.registry, derive_key("administrator"));
        let change = MembershipChange::SetValidatorCount(count);
        let command = AdministratorCommand::sign(
            registry.network_id(),
            &key,
            registry.command_count(),
            change,
        );
        self.change_registry(RegistryChange::Membership(command));
    }

    fn change_registry(&mut self, change: RegistryChange) {
        self.network.change_registry(change, None);
        self.nodes
            .iter_mut()
            .for_each(|node| node.context.registry = self.network.registry.clone().into());
    }

    fn list_indexes(&self, readiness: LaneReadiness) -> Vec<usize> {
        let has_readiness = |index: &usize| {
            let (_, status) =
                self.nodes[*index].machines[&LaneId::CUTS].list_lane_statuses().remove(0);
            status.condition.replica.unwrap().readiness == Some(readiness)
        };
        (0..self.nodes.len()).filter(has_readiness).collect()
    }

    /// Returns the responses that no storage node gets, and the requests to validators, which are dropped.
    fn run_for(
        &mut self,
        duration: u64,
        is_delivered: impl Fn(&SentPacket) -> bool,
    ) -> (Vec<Result<Response>>, Vec<Query>) {
        let (mut responses, mut queries) = (Vec::new(), Vec::new());
        run_network(&mut self.nodes, duration, |sent| {
            match (&*sent.packet, sent.to.peer) {
                (Packet::Response { response, .. }, _) => responses.push(*response.clone()),
                (Packet::ValidatorRequest { id, block, .. }, Peer::Node(node)) => {
                    queries.push((node, *id, *block))
                }
                _ => return is_delivered(sent),
            }
            false
        });
        (responses, queries)
    }

    fn propose_message(&mut self) -> ReportQuery {
        let message = self.network.sign_message(&derive_key("client"), self.process, b"");
        let query = ReportQuery::for_message(0, &message);
        let packet = build_proposal(&mut self.network, [message]);
        self.list_indexes(LaneReadiness::Ready)
            .into_iter()
            .for_each(|index| self.send_packet(SCHEDULER, index, packet.clone()));
        query
    }

    fn store_message(&mut self) -> ReportQuery {
        let query = self.propose_message();
        self.run_for(100 * MILLISECOND, |_| true);
        query
    }

    fn send_packet(&mut self, peer: Peer, index: usize, packet: Packet) {
        self.nodes[index].receive_packet(Address { peer, lane: LANE }, LANE, packet).unwrap();
    }

    /// Delivers `packet` to the node with `index`, and returns what follows from it at once.
    fn exchange_packet(
        &mut self,
        peer: Peer,
        index: usize,
        packet: Packet,
    ) -> (Vec<Result<Response>>, Vec<Query>) {
        self.send_packet(peer, index, packet);
        self.run_for(10 * MILLISECOND, |_| true)
    }

    /// Returns what the node with `index` answers to another storage node.
    fn fetch_answer(
        &mut self,
        index: usize,
        request: &Request,
        block: Option<LaneHead>,
    ) -> Result<Response> {
        let peer = Peer::Node(self.nodes[(index + 1) % self.nodes.len()].id);
        let packet = Packet::ValidatorRequest { id: 0, request: request.clone().into(), block };
        self.exchange_packet(peer, index, packet).0.pop().unwrap()
    }

    /// Sends `request` to an opaque node. The first validator that it asks answers with `lie`, and the
    /// others with the truth.
    fn fetch_despite_lie(
        &mut self,
        request: Request,
        lie: impl Fn(&Identity) -> Response,
    ) -> Result<Response> {
        let index = self.list_indexes(LaneReadiness::Opaque)[0];
        let packet = Packet::Request { id: 1, request: request.clone().into() };
        let (mut responses, mut queries) = self.exchange_packet(CLIENT, index, packet);
        let liar = queries[0].0;
        while responses.is_empty() {
            let (validator, id, block) = queries.remove(0);
            let validator_index = self.nodes.iter().position(|node| node.id == validator).unwrap();
            let answer = match validator == liar {
                true => Ok(lie(&self.network.get_identity(liar))),
                false => self.fetch_answer(validator_index, &request, block),
            };
            let packet = Packet::Response { id, response: answer.into() };
            let (new_responses, new_queries) =
                self.exchange_packet(Peer::Node(validator), index, packet);
            responses = new_responses;
            queries.extend(new_queries);
        }
        responses.remove(0)
    }
}

#[test]
fn one_lying_validator_gets_no_stored_message_or_slot_denied() {
    let mut tier = Tier::start();
    let query = tier.store_message();
    let (validator, other) =
        (tier.list_indexes(LaneReadiness::Ready)[0], tier.list_indexes(LaneReadiness::Opaque)[0]);
    let Ok(Response::Report(truth)) =
        tier.fetch_answer(validator, &Request::GetReport(query), None)
    else {
        panic!()
    };
    let lie = LaneReport { message_slot: None, last_slot: 1, ..truth.statement };
    let response = tier.fetch_despite_lie(Request::GetReport(query), |liar| {
        Response::Report(Signed::new(liar, lie).into())
    });
    let Ok(Response::Report(report)) = response else { panic!("{response:?}") };
    assert_eq!(report.signer, tier.nodes[other].id);
    assert_eq!((report.statement.message_slot, report.statement.last_slot), (Some(2), 2));
    for slot in [2, 3] {
        let claim = SlotClaim { process: tier.process, slot, evidence_hash: Hash::ZERO };
        let deny_slot = |liar: &Identity| {
            Response::SlotDenial(Signed::new(liar, SlotDenial { claim, membership: 0 }).into())
        };
        match tier.fetch_despite_lie(Request::DenySlot(claim), deny_slot) {
            Ok(Response::SlotDenial(denial)) if slot == 3 => {
                assert_eq!(denial.signer, tier.nodes[other].id)
            }
            Err(Error::Inadmissible(_)) if slot == 2 => {}
            response => panic!("unexpected response for slot {slot}: {response:?}"),
        }
    }
}

#[test]
fn report_covers_the_uncertified_last_block_and_waits_for_its_certificate() {
    let mut tier = Tier::start();
    let (index, query) = (tier.list_indexes(LaneReadiness::Opaque)[0], tier.propose_message());
    let log = tier.stores[index].open_lane(LANE);
    let is_no_vote = |sent: &SentPacket| !matches!(*sent.packet, Packet::Replication(_));
    tier.run_for(20 * MILLISECOND, is_no_vote);
    let height = log.get_last_height();
    assert!(height > log.get_committed_height());
    tier.send_packet(
        CLIENT,
        index,
        Packet::Request { id: 1, request: Request::GetReport(query).into() },
    );
    let (responses, queries) = tier.run_for(20 * MILLISECOND, is_no_vote);
    assert!(responses.is_empty() && queries.is_empty(), "{responses:?} {queries:?}");
    let (_, queries) = tier.run_for(SECOND, |_| true);
    assert_eq!(
        queries[0].2,
        Some(LaneHead { lane: LANE, height, root: log.get_root(height).unwrap() })
    );
}

#[test]
fn only_a_decoded_log_with_the_named_block_confirms_an_absence() {
    let mut tier = Tier::start();
    let query = tier.store_message();
    let (validator, other) =
        (tier.list_indexes(LaneReadiness::Ready)[0], tier.list_indexes(LaneReadiness::Opaque)[0]);
    let log = tier.stores[validator].open_lane(LANE);
    let height = log.get_last_height();
    let (block, request) = (
        LaneHead { lane: LANE, height, root: log.get_root(height).unwrap() },
        Request::GetReport(query),
    );
    assert!(tier.fetch_answer(validator, &request, Some(block)).is_ok());
    for block in [LaneHead { root: Hash::ZERO, ..block }, LaneHead { height: height + 1, ..block }]
    {
        let answer = tier.fetch_answer(validator, &request, Some(block));
        assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
    }
    for request in [
        request,
        Request::ListProcesses { count: 1, minimum: Default::default() },
        Request::GetHeads(vec![tier.process]),
        Request::FindMessage { message_id: query.message_id.unwrap(), process: None },
        Request::FindCheckpoint { process: tier.process, slot: 1 },
    ] {
        let answer = tier.fetch_answer(other, &request, None);
        assert!(matches!(answer, Err(Error::Unavailable(_))), "{request:?}: {answer:?}");
    }
}

#[test]
fn new_validator_uses_no_snapshot_that_omits_a_message_and_denies_none_while_it_indexes() {
    for liar_rank in 0..3 {
        let mut tier = Tier::start();
        let query = tier.store_message();
        let message_id = query.message_id.unwrap().0;
        let find_id = |bytes: &[u8]| bytes.windows(32).position(|window| window == message_id);
        for (rank, index) in tier.list_indexes(LaneReadiness::Ready).into_iter().enumerate() {
            let log = tier.stores[index].open_lane(LANE);
            let mut state_machine =
                LaneStateMachine::open(log.clone(), &tier.network.registry, LANE, NodeId(0))
                    .unwrap();
            state_machine.replay_log().unwrap();
            state_machine.begin_snapshot();
            (0..100).find_map(|_| state_machine.take_snapshot_task()).unwrap()().unwrap();
            let (height, bytes) = log.read_snapshot().unwrap().unwrap();
            let (offset, mut bytes) = (find_id(&bytes).unwrap(), bytes.to_vec());
            bytes[offset] ^= u8::from(rank == liar_rank);
            log.write_snapshot(height, &bytes).unwrap();
            // The snapshots have different heights.
            tier.store_message();
        }
        tier.set_validator_count(4);
        let index = (0..1_000).find_map(|_| {
            tier.run_for(MILLISECOND, |_| true);
            tier.list_indexes(LaneReadiness::Indexing).pop()
        });
        let index = index.unwrap();
        let (_, snapshot) = tier.stores[index].open_lane(LANE).read_snapshot().unwrap().unwrap();
        assert!(find_id(&snapshot).is_some(), "the snapshot of validator {liar_rank} was stored");
        tier.nodes[index].stalled_task_kind = Some(TaskKind::Background);
        match tier.fetch_answer(index, &Request::GetReport(query), None) {
            Ok(Response::Report(report)) => assert_eq!(report.statement.message_slot, Some(2)),
            answer => assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}"),
        }
    }
}

/// Returns the height and the bytes of a new snapshot of the validator with `index`.
fn write_snapshot(tier: &Tier, index: usize) -> (Height, Vec<u8>) {
    let log = tier.stores[index].open_lane(LANE);
    let mut state_machine =
        LaneStateMachine::open(log.clone(), &tier.network.registry, LANE, NodeId(0)).unwrap();
    state_machine.replay_log().unwrap();
    state_machine.begin_snapshot();
    (0..100).find_map(|_| state_machine.take_snapshot_task()).unwrap()().unwrap();
    log.read_snapshot().unwrap().map(|(height, bytes)| (height, bytes.to_vec())).unwrap()
}

/// Adds a validator, and returns the height of its snapshot before it has written one itself.
fn add_validator(tier: &mut Tier) -> Option<Height> {
    tier.set_validator_count(4);
    let index = (0..1_000).find_map(|_| {
        tier.run_for(MILLISECOND, |_| true);
        tier.list_indexes(LaneReadiness::Indexing).pop()
    });
    tier.stores[index.unwrap()].open_lane(LANE).read_snapshot().unwrap().map(|(height, _)| height)
}

#[test]
fn new_validator_stores_no_snapshot_of_another_history_or_of_one_source() {
    for (abandoned_count, is_stored) in [(1, true), (2, false), (3, false)] {
        let (mut tier, mut offered_height) = (Tier::start(), None);
        tier.store_message();
        for (rank, index) in tier.list_indexes(LaneReadiness::Ready).into_iter().enumerate() {
            let (height, mut bytes) = write_snapshot(&tier, index);
            // The root follows the version.
            bytes[1] ^= u8::from(rank < abandoned_count);
            tier.stores[index].open_lane(LANE).write_snapshot(height, &bytes).unwrap();
            offered_height = Some(height);
        }
        tier.store_message();
        assert_eq!(add_validator(&mut tier) == offered_height, is_stored);
    }
}

#[test]
fn new_validator_keeps_its_own_later_snapshot() {
    let mut tier = Tier::start();
    let validators = tier.list_indexes(LaneReadiness::Ready);
    validators.iter().for_each(|index| _ = write_snapshot(&tier, *index));
    tier.store_message();
    let log = tier.stores[validators[0]].open_lane(LANE);
    let (earlier_height, earlier_bytes) = log.read_snapshot().unwrap().unwrap();
    let (height, bytes) = write_snapshot(&tier, validators[0]);
    log.write_snapshot(earlier_height, &earlier_bytes).unwrap();
    for index in tier.list_indexes(LaneReadiness::Opaque) {
        tier.stores[index].open_lane(LANE).write_snapshot(height, &bytes).unwrap();
    }
    assert!(height > earlier_height);
    tier.store_message();
    assert_eq!(add_validator(&mut tier), Some(height));
}

#[test]
fn former_validators_stay_until_their_successors_are_ready() {
    let mut tier = Tier::start();
    let (original, others) =
        (tier.list_indexes(LaneReadiness::Ready), tier.list_indexes(LaneReadiness::Opaque));
    others
        .iter()
        .for_each(|index| tier.nodes[*index].stalled_task_kind = Some(TaskKind::Background));
    let suspended = original[..2].iter().map(|index| tier.nodes[*index].id).collect();
    // A suspended node stays assigned, so only the generation shows whether it still signs.
    tier.change_registry(RegistryChange::Liveness { suspended, resumed: Vec::new() });
    tier.run_for(5 * SECOND, |_| true);
    let log = tier.stores[0].open_lane(LaneId::CUTS);
    let read_cut = |height| Cut::from_block(&log.read_block(height).unwrap()).unwrap();
    let cut = (1..=log.get_last_height()).rev().find_map(read_cut).unwrap();
    assert_eq!(cut.validators.get_lane(LANE), Some(tier.network.registry.get_replicas(LANE)));
    assert!(!cut.generation.leaders[0].is_vacant());
}

#[test]
fn opaque_node_gets_the_holders_from_a_validator() {
    let mut tier = Tier::start();
    let index = tier.list_indexes(LaneReadiness::Opaque)[0];
    let packet = Packet::Request { id: 1, request: Request::GetHolders.into() };
    let (validator, id, _) = tier.exchange_packet(CLIENT, index, packet).1[0];
    let validator_index = tier.nodes.iter().position(|node| node.id == validator).unwrap();
    let response = tier.fetch_answer(validator_index, &Request::GetHolders, None).into();
    let (responses, _) =
        tier.exchange_packet(Peer::Node(validator), index, Packet::Response { id, response });
    let [Ok(Response::Status(status))] = &responses[..] else { panic!("{responses:?}") };
    assert!(status.leader.is_some() && status.holders.len() == 1, "{status:?}");
}
