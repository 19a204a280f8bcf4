//! A lane with three validators among seven replicas, so that the others are a majority. Most tests
//! send packets in the name of a lying leader.

use std::sync::Arc;

use veract_log_store::StoreError;
use veract_packets::{CutPacket, Packet, Request, Response};
use veract_protocol::{
    merkle::Tree,
    testing::{TestNetwork, derive_key},
    *,
};
use veract_state_machine::{Address, Peer};

use crate::{
    cluster::Cluster,
    harness::{CLIENT, LANE},
    node::{Node, SentPacket},
};

const NODE_COUNT: usize = 7;

struct Fixture {
    cluster: Cluster,
    /// The indexes of the validators besides the leader, and of the replicas that are none.
    validators: Vec<usize>,
    others: Vec<usize>,
}

/// The last block of a network, as its leader would push it.
struct Batch {
    header: BatchHeader,
    content: BatchContent,
}

impl Batch {
    fn new(network: &TestNetwork) -> Self {
        let blocks = &network.lanes[&LANE];
        let (last, content) =
            (blocks[blocks.len() - 1].metadata, BatchContent::new(&blocks[blocks.len() - 1..]));
        let header = BatchHeader {
            lane: LANE,
            generation: last.term.to_generation(),
            first_height: last.height,
            roots: vec![Tree::new(blocks.iter().map(|block| block.hash()).collect()).root()],
            content_hash: content.compute_hash(),
        };
        Self { header, content }
    }
}

fn count_answers(packets: &[Packet]) -> usize {
    packets.iter().filter(|packet| matches!(packet, Packet::Cuts(CutPacket::Validated(_)))).count()
}

fn has_blocks(sent: &SentPacket) -> bool {
    matches!(
        *sent.packet,
        Packet::Cuts(
            CutPacket::Validate { .. }
                | CutPacket::PushValidated { .. }
                | CutPacket::Fetched { .. }
        )
    )
}

impl Fixture {
    fn start() -> Self {
        let mut cluster = Cluster::start_with_validators(NODE_COUNT, 3);
        let last = cluster.network.lanes[&LANE].last().unwrap().metadata;
        cluster.network.generation = last.term.to_generation();
        let named = cluster.network.registry.get_validators(LANE);
        let (validators, others): (Vec<_>, Vec<_>) = (0..NODE_COUNT)
            .filter(|index| *index != cluster.leader_index)
            .partition(|index| named.contains(&cluster.nodes[*index].id));
        assert_eq!(validators.len(), 2);
        assert!(others.contains(&cluster.cut_leader_index), "the cut leader validates");
        Self { cluster, validators, others }
    }

    fn get_identity(&self, index: usize) -> Identity {
        self.cluster.network.get_identity(self.cluster.nodes[index].id)
    }

    fn sign_message(&mut self, payload: &[u8]) -> Message {
        self.cluster
            .network
            .sign_message(&derive_key("client"), self.cluster.process, payload)
            .into()
    }

    /// Returns a copy of the network with one further block for each of `messages`.
    fn build_fork(&self, messages: &[&Message]) -> TestNetwork {
        let mut fork = self.cluster.network.clone();
        messages.iter().for_each(|message| drop(fork.append_messages(vec![(*message).clone()])));
        fork
    }

    /// Returns a block whose scheduler has given one message two slots.
    fn build_inadmissible_batch(&mut self) -> Batch {
        let (message, mut fork) = (self.sign_message(b""), self.build_fork(&[]));
        fork.append_messages(vec![message.clone(), message]);
        Batch::new(&fork)
    }

    fn send_packet(&mut self, indexes: &[usize], packet: CutPacket) {
        let from =
            Address::for_node(self.cluster.nodes[self.cluster.leader_index].id, LaneId::CUTS);
        for index in indexes {
            self.cluster.nodes[*index]
                .receive_packet(from, LaneId::CUTS, Packet::Cuts(packet.clone()))
                .unwrap();
        }
    }

    /// Asks the validators with `indexes` to sign `batch`, and to push it to `receivers`.
    fn request_signatures(&mut self, indexes: &[usize], batch: &Batch, receivers: &[usize]) {
        let header =
            Signed::new(&self.get_identity(self.cluster.leader_index), batch.header.clone());
        let relay_groups =
            receivers.iter().map(|index| vec![self.cluster.nodes[*index].id]).collect();
        let blocks = batch.content.encodings.clone();
        self.send_packet(indexes, CutPacket::Validate { header, blocks, relay_groups });
    }

    /// Pushes `batch` to the replicas that do not validate, signed by the leader and by `signer_index`.
    fn push_batch(&mut self, batch: &Batch, signer_index: usize) {
        let [leader, signer] =
            [self.cluster.leader_index, signer_index].map(|index| self.get_identity(index));
        let signature = signer.sign(batch.header.compute_digest());
        let signed = ValidatedBatch::new(
            Signed::new(&leader, batch.header.clone()),
            signer.node_id,
            signature,
        );
        let content = Arc::new(batch.content.clone());
        let push =
            CutPacket::PushValidated { batch: signed.into(), content, forward_to: Vec::new() };
        self.send_packet(&self.others.clone(), push);
    }

    fn has_block(&self, index: usize, batch: &Batch) -> bool {
        self.cluster.open_log(index).get_root(batch.header.first_height)
            == Ok(batch.header.roots[0])
    }

    fn is_certified(&self, batch: &Batch) -> bool {
        (0..NODE_COUNT).any(|index| {
            self.has_block(index, batch)
                && self.cluster.open_log(index).get_committed_height() >= batch.header.first_height
        })
    }

    /// Runs for `duration`, and returns whether a receipt was sent.
    fn has_receipt_within(
        &mut self,
        duration: u64,
        is_delivered: impl Fn(&SentPacket) -> bool,
    ) -> bool {
        self.cluster
            .run_for(duration, is_delivered)
            .iter()
            .any(|packet| matches!(packet, Packet::Receipt { .. }))
    }
}

#[test]
fn validators_supply_the_other_replicas_which_decode_nothing() {
    let mut fixture = Fixture::start();
    let cluster = &mut fixture.cluster;
    let (leader, receivers) =
        (Peer::Node(cluster.nodes[cluster.leader_index].id), std::cell::RefCell::new(Vec::new()));
    cluster.send_proposal();
    work::take_work();
    assert!(fixture.has_receipt_within(20 * MILLISECOND, |sent| {
        receivers
            .borrow_mut()
            .extend((has_blocks(sent) && sent.from.peer == leader).then_some(sent.to.peer));
        true
    }));
    assert_eq!(
        work::take_work()[work::Operation::RecordAdmission as usize],
        3,
        "admissions of the proposal"
    );
    assert_eq!(
        receivers.borrow().len(),
        3,
        "the leader sends to more than two validators and the cut leader"
    );
    let (cluster, height) = (&fixture.cluster, fixture.cluster.network.get_height(LANE) + 1);
    for log in fixture.others.iter().map(|index| cluster.open_log(*index)) {
        assert_eq!(
            (log.get_committed_height(), log.get_cached_block(height).is_some()),
            (height, false)
        );
        assert_eq!(log.read_block(height).unwrap().entries().count(), 1);
        assert_eq!(
            log.find_heights(cluster.process, 2, 2, 1),
            Err(StoreError::IndexRebuilding { lane: LANE })
        );
    }
}

#[test]
fn lone_lying_leader_gets_no_certificate_for_an_inadmissible_block() {
    let mut fixture = Fixture::start();
    let (batch, validators, others) =
        (fixture.build_inadmissible_batch(), fixture.validators.clone(), fixture.others.clone());
    fixture.request_signatures(&validators, &batch, &others);
    fixture.push_batch(&batch, fixture.cluster.leader_index);
    let blocks = batch.content.encodings.clone();
    fixture.send_packet(&others, CutPacket::Push { lane: LANE, blocks, forward_to: Vec::new() });
    let packets = fixture.cluster.run_for(200 * MILLISECOND, |_| true);
    assert!(others.iter().all(|index| fixture.has_block(*index, &batch)));
    assert!(!fixture.is_certified(&batch), "an inadmissible block is certified");
    assert_eq!(count_answers(&packets), 0, "a validator has signed an inadmissible block");
    fixture.cluster.send_proposal();
    assert!(
        fixture.has_receipt_within(300 * MILLISECOND, |_| true),
        "the false block stops the lane"
    );
}

/// The documented cost of validators.
#[test]
fn two_lying_validators_get_an_inadmissible_block_certified() {
    let mut fixture = Fixture::start();
    let batch = fixture.build_inadmissible_batch();
    fixture.push_batch(&batch, fixture.validators[0]);
    fixture.cluster.run_for(50 * MILLISECOND, |_| true);
    assert!(fixture.is_certified(&batch));
}

/// Another replica would store bytes that do not have the block's hash, or omit a premise.
#[test]
fn summaries_and_bytes_are_stored_only_as_a_validator_has_derived_them() {
    let mut fixture = Fixture::start();
    let message = fixture.sign_message(b"");
    let (fork, validators) = (fixture.build_fork(&[&message]), fixture.validators.clone());
    let mut false_summary = Batch::new(&fork);
    false_summary.content.summaries[0].premises.push(BlockId::new(fork.lanes[&LANE][0].header()));
    false_summary.header.content_hash = false_summary.content.compute_hash();
    fixture.request_signatures(&validators, &false_summary, &[]);
    assert_eq!(
        count_answers(&fixture.cluster.run_for(10 * MILLISECOND, |_| true)),
        0,
        "a false summary is signed"
    );
    let mut false_bytes = Batch::new(&fork);
    false_bytes.content.encodings = fixture.build_inadmissible_batch().content.encodings;
    fixture.push_batch(&false_bytes, validators[0]);
    false_bytes.header.content_hash = false_bytes.content.compute_hash();
    fixture.push_batch(&false_bytes, fixture.cluster.leader_index);
    fixture.cluster.run_for(10 * MILLISECOND, |_| true);
    assert!(
        !fixture.others.iter().any(|index| fixture.has_block(*index, &false_bytes)),
        "false bytes are stored"
    );
}

/// The second block is admissible after the first of one fork, and repeats the message of the other.
#[test]
fn block_is_signed_only_after_the_prefix_that_its_root_covers() {
    let mut fixture = Fixture::start();
    let [first, second] = [b"first", b"other"].map(|payload| fixture.sign_message(payload));
    let (validator, mut graft) = ([fixture.validators[0]], fixture.build_fork(&[&second]));
    let admitted = fixture.build_fork(&[&first, &second]);
    graft.adopt_block(admitted.lanes[&LANE].last().unwrap().clone());
    for (fork, expected_count) in [(fixture.build_fork(&[&first]), 1), (graft, 0), (admitted, 1)] {
        fixture.request_signatures(&validator, &Batch::new(&fork), &[]);
        let packets = fixture.cluster.run_for(10 * MILLISECOND, |_| true);
        assert_eq!(count_answers(&packets), expected_count, "signatures");
    }
}

/// It stores the block, so that it can follow a cut that other validators have signed.
#[test]
fn validator_with_an_incomplete_index_signs_no_correction() {
    let mut fixture = Fixture::start();
    let (process, index) = (fixture.cluster.process, fixture.validators[0]);
    let delivery = Message::Delivery(Delivery {
        source: process,
        source_slot: 1,
        outbox_index: 0,
        target: process,
        sequence: 1,
        cascade: CascadeId([0; _]),
        body: Body::from_payload(""),
    });
    let mut fork = fixture.build_fork(&[&delivery]);
    let (cluster, content) = (&mut fixture.cluster, Batch::new(&fork).content);
    cluster.open_log(index).append_opaque(&content.summaries[0], content.encodings[0].clone());
    let (store, id) = (cluster.stores[index].clone(), cluster.nodes[index].id);
    cluster.nodes[index] = Node::start(store, &cluster.network.registry, id, LANE, u64::MAX);
    cluster.run_for(200 * MILLISECOND, |_| true);
    fork.append_correction(delivery);
    let batch = Batch::new(&fork);
    fixture.request_signatures(&[index], &batch, &[]);
    let packets = fixture.cluster.run_for(10 * MILLISECOND, |_| true);
    assert!(fixture.has_block(index, &batch));
    assert_eq!(count_answers(&packets), 0, "a repeated message is signed");
}

#[test]
fn of_two_valid_blocks_for_one_height_all_replicas_keep_the_one_that_is_cut() {
    let mut fixture = Fixture::start();
    let [kept, void] = [&b"kept"[..], b"void"].map(|payload| fixture.sign_message(payload));
    let mut void_fork = fixture.build_fork(&[]);
    void_fork.append_messages(vec![void, kept.clone()]);
    let [kept, void] = [Batch::new(&fixture.build_fork(&[&kept])), Batch::new(&void_fork)];
    let (cut_leader, validators) = (fixture.cluster.cut_leader_index, fixture.validators.clone());
    let misled =
        Vec::from_iter(fixture.others.iter().copied().filter(|index| *index != cut_leader));
    fixture.request_signatures(&validators[1..], &void, &misled);
    fixture.request_signatures(&validators[..1], &kept, &[cut_leader]);
    fixture.cluster.run_for(5 * MILLISECOND, |_| true);
    assert!(misled.iter().all(|index| fixture.has_block(*index, &void)));
    fixture.cluster.run_for(600 * MILLISECOND, |_| true);
    assert!(
        fixture.is_certified(&kept) && (0..NODE_COUNT).all(|index| fixture.has_block(index, &kept))
    );
    let request =
        Packet::Request { id: 0, request: Request::GetHeads(vec![fixture.cluster.process]).into() };
    fixture.cluster.nodes[validators[1]]
        .receive_packet(Address { peer: CLIENT, lane: LANE }, LANE, request)
        .unwrap();
    let slots =
        fixture.cluster.run_for(10 * MILLISECOND, |_| true).into_iter().filter_map(|packet| {
            match packet {
                Packet::Response { response, .. } => Some(*response),
                _ => None,
            }
        });
    let [Ok(Response::Heads(heads))] = &Vec::from_iter(slots)[..] else { panic!("no heads") };
    assert_eq!(heads[0].slot, 2, "the validator has kept the state of its fork");
}

#[test]
fn uncertified_cut_outlasts_a_restart_of_all_and_the_loss_of_one_holder() {
    let mut fixture = Fixture::start();
    let cluster = &mut fixture.cluster;
    let ids = Vec::from_iter(cluster.nodes.iter().map(|node| node.id));
    let cut_leader = Peer::Node(ids[cluster.cut_leader_index]);
    let lacking = Vec::from_iter(
        fixture
            .others
            .iter()
            .map(|index| Peer::Node(ids[*index]))
            .filter(|peer| *peer != cut_leader),
    );
    cluster.send_proposal();
    cluster.run_for(20 * MILLISECOND, |sent| {
        !lacking.contains(&sent.to.peer) && (sent.to.peer != cut_leader || has_blocks(sent))
    });
    let height = cluster.network.get_height(LANE) + 1;
    let root = cluster.open_log(cluster.leader_index).get_root(height).unwrap();
    assert!((0..NODE_COUNT).all(|index| cluster.open_log(index).get_committed_height() < height));
    for (index, id) in ids.iter().enumerate() {
        cluster.nodes[index] = Node::start(
            cluster.stores[index].clone(),
            &cluster.network.registry,
            *id,
            LANE,
            !u64::from(id.0),
        );
    }
    // The four holders of the cut are a majority only with the lane's leader.
    cluster.nodes[cluster.leader_index].paused_machines.insert(LaneId::CUTS);
    cluster.run_for(2 * SECOND, |_| true);
    for log in fixture.others.iter().map(|index| cluster.open_log(*index)) {
        assert!(log.get_committed_height() >= height, "the log of cuts has stopped");
        assert_eq!(
            (log.get_root(height), log.get_cached_block(height + 1).is_some()),
            (Ok(root), false)
        );
    }
}

#[test]
fn lost_requests_and_pushes_cause_no_rollback() {
    let is_request =
        |sent: &SentPacket| matches!(*sent.packet, Packet::Cuts(CutPacket::Validate { .. }));
    let is_answer =
        |sent: &SentPacket| matches!(*sent.packet, Packet::Cuts(CutPacket::Validated(_)));
    let is_push =
        |sent: &SentPacket| matches!(*sent.packet, Packet::Cuts(CutPacket::PushValidated { .. }));
    let mut fixture = Fixture::start();
    let generation = fixture.cluster.get_generation(0);
    for is_lost in [is_request, is_answer, is_push] {
        fixture.cluster.send_proposal();
        assert!(
            !fixture.has_receipt_within(20 * MILLISECOND, |sent| !is_lost(sent)),
            "a block is certified early"
        );
        assert!(fixture.has_receipt_within(200 * MILLISECOND, |_| true), "no receipt");
    }
    assert_eq!(fixture.cluster.get_generation(0), generation);
}

#[test]
fn leader_whose_blocks_get_no_second_signature_is_replaced() {
    let mut fixture = Fixture::start();
    let (index, generation) = (fixture.cluster.cut_leader_index, fixture.cluster.get_generation(0));
    fixture.cluster.send_proposal();
    let is_request =
        |sent: &SentPacket| matches!(*sent.packet, Packet::Cuts(CutPacket::Validate { .. }));
    assert!(!fixture.has_receipt_within(600 * MILLISECOND, |sent| !is_request(sent)));
    assert!(fixture.cluster.get_generation(index) > generation, "the leader stays");
}
