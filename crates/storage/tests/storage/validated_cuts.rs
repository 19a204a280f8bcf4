//! What a replica requires of a cut whose generation names validators. The first of three replicas
//! starts with a further cut, so it is elected and offers that cut to the others.

use std::sync::Arc;

use veract_log_store::Store;
use veract_protocol::*;
use veract_storage::LaneStateMachine;

use crate::{
    harness::{LANE, build_store},
    premises::TwoLanes,
    replicas::run_replicas,
};

const GENERATION: GenerationNumber = GenerationNumber::MIN;

#[derive(Clone)]
struct Fixture {
    lanes: TwoLanes,
    /// The first two are the validators of both lanes.
    replicas: Vec<NodeId>,
}

impl Fixture {
    /// Returns a network whose only cut starts [`GENERATION`].
    fn new() -> Self {
        let lanes = TwoLanes::new(3);
        let replicas = lanes.network.registry.get_replicas(LANE).to_vec();
        let mut fixture = Self { lanes, replicas };
        fixture.append_empty_start_blocks(GENERATION);
        fixture.append_cut(..2);
        fixture
    }

    fn append_empty_start_blocks(&mut self, generation: GenerationNumber) {
        let network = &mut self.lanes.network;
        network.generation = generation;
        for lane in [LANE, LaneId(1)] {
            let block = open_state_machine(&build_store(network), network, lane)
                .state
                .build_empty_start_block(generation, network.time);
            network.adopt_block(HashedBlock::new(block).into());
        }
    }

    fn build_successors(&self) -> Block {
        let network = &self.lanes.network;
        let state_machine = open_state_machine(&build_store(network), network, LANE);
        state_machine.state.build_due_successors(network.time).unwrap()
    }

    /// Appends the successors to [`LANE`], and returns the header of their batch.
    fn append_successors(&mut self) -> BatchHeader {
        let blocks = [Arc::new(HashedBlock::new(self.build_successors()))];
        self.lanes.network.adopt_block(blocks[0].clone());
        let first_height = blocks[0].height();
        BatchHeader {
            lane: LANE,
            generation: self.lanes.network.generation,
            first_height,
            roots: vec![self.get_head(LANE).root],
            content_hash: BatchContent::new(&blocks).compute_hash(),
        }
    }

    fn get_head(&self, lane: LaneId) -> LaneHead {
        let height = self.lanes.network.get_height(lane);
        self.lanes.network.prove_blocks(lane, height..=height).certificate.head()
    }

    fn append_cut(&mut self, validator_indexes: std::ops::RangeTo<usize>) {
        let heads = vec![self.get_head(LANE), self.get_head(LaneId(1))];
        let leaders = vec![LeaderInstance { node: self.replicas[0], incarnation: 0 }; 2];
        let generation = Generation { number: self.lanes.network.generation, leaders };
        let validators = vec![self.replicas[validator_indexes].to_vec(); 2].into_iter().collect();
        let records = Cut { heads, generation, validators }.to_records();
        self.lanes.network.append_block(LaneId::CUTS, records);
    }

    fn sign_batch(&self, header: BatchHeader, signer_indexes: [usize; 2]) -> ValidatedBatch {
        let [leader, validator] =
            signer_indexes.map(|index| self.lanes.network.get_identity(self.replicas[index]));
        let signature = validator.sign(header.compute_digest());
        ValidatedBatch::new(Signed::new(&leader, header), validator.node_id, signature)
    }

    /// Returns the first replica's store, in which `batch` is recorded for the last cut.
    fn build_store_with(&self, batch: Option<ValidatedBatch>) -> Arc<Store> {
        let store = build_store(&self.lanes.network);
        store.open_lane(LANE).set_metadata(encode_record(false, batch));
        store
    }

    /// Whether the replicas that start from `earlier` store the last cut of `store`.
    fn is_cut_accepted(&self, store: Arc<Store>, earlier: &Self) -> bool {
        let [first, second] = [(); 2].map(|()| build_store(&earlier.lanes.network));
        let stores = [store, first, second];
        run_replicas(&self.lanes.network.registry, LaneId::CUTS, &stores);
        let cut = self.lanes.network.lanes[&LaneId::CUTS].last().unwrap();
        let hashes = stores[1..]
            .iter()
            .map(|store| store.open_lane(LaneId::CUTS).read_block_hash(cut.height()));
        hashes.flatten().any(|hash| hash == cut.hash())
    }
}

/// Returns version 2 of a lane's metadata.
fn encode_record(is_opaque: bool, batch: Option<ValidatedBatch>) -> Bytes {
    encode(&(2_u8, is_opaque, Vec::from_iter(batch))).into()
}

fn open_state_machine(
    store: &Store,
    network: &testing::TestNetwork,
    lane: LaneId,
) -> LaneStateMachine {
    let mut state_machine =
        LaneStateMachine::open(store.open_lane(lane), &network.registry, lane, NodeId(0)).unwrap();
    state_machine.replay_log().unwrap();
    state_machine
}

/// The registry lists no validators here, so only those of the generation can count.
#[test]
fn cut_needs_two_signatures_of_its_generations_validators_for_each_new_head() {
    let earlier = Fixture::new();
    let mut fixture = earlier.clone();
    let header = fixture.append_successors();
    fixture.append_cut(..2);
    let valid = fixture.sign_batch(header.clone(), [0, 1]);
    let forged = ValidatedBatch { signatures: [valid.signatures[0]; 2], ..valid.clone() };
    let other_root = BatchHeader { roots: vec![Hash::ZERO], ..header.clone() };
    for (case, batch) in [
        ("valid", Some(valid)),
        ("absent", None),
        ("forged", Some(forged)),
        ("repeated signer", Some(fixture.sign_batch(header.clone(), [0, 0]))),
        ("other replica", Some(fixture.sign_batch(header, [0, 2]))),
        ("other root", Some(fixture.sign_batch(other_root, [0, 1]))),
    ] {
        let is_accepted = fixture.is_cut_accepted(fixture.build_store_with(batch), &earlier);
        assert_eq!(is_accepted, case == "valid", "signatures: {case}");
    }
}

#[test]
fn validators_do_not_change_within_a_generation() {
    let earlier = Fixture::new();
    let mut fixture = earlier.clone();
    let header = fixture.append_successors();
    fixture.append_cut(..3);
    let store = fixture.build_store_with(Some(fixture.sign_batch(header, [0, 2])));
    assert!(!fixture.is_cut_accepted(store, &earlier));
}

#[test]
fn only_a_valid_certificate_replaces_the_signatures() {
    let earlier = Fixture::new();
    let mut fixture = earlier.clone();
    fixture.append_successors();
    fixture.append_cut(..2);
    for is_valid in [true, false] {
        let proof = fixture.lanes.network.prove_blocks(LaneId::CUTS, 2..=2);
        let mut certificate = Certificate::clone(&proof.certificate.certificate);
        certificate.signatures[1].1.0[0] ^= u8::from(!is_valid);
        let store = fixture.build_store_with(None);
        store.open_lane(LaneId::CUTS).set_certificate(certificate);
        assert_eq!(fixture.is_cut_accepted(store, &earlier), is_valid, "valid: {is_valid}");
    }
}

/// A backup can lack them, and no certificate of the abandoned history verifies.
#[test]
fn cut_from_before_a_recovery_needs_no_signatures() {
    let earlier = Fixture::new();
    let mut fixture = earlier.clone();
    fixture.append_successors();
    fixture.append_cut(..2);
    fixture.lanes.network.record_recovery(testing::START_TIME / SECOND);
    assert!(fixture.is_cut_accepted(fixture.build_store_with(None), &earlier));
}

/// No validator signs a first block, so one with records would need no check at all.
#[test]
fn first_block_of_a_generation_with_validators_is_empty() {
    let earlier = Fixture::new();
    for has_records in [false, true] {
        let (mut fixture, generation) = (earlier.clone(), GenerationNumber(GENERATION.0 + 1));
        let mut block = fixture.build_successors();
        fixture.append_empty_start_blocks(generation);
        if has_records {
            block.metadata.term = generation.to_term();
            *fixture.lanes.network.lanes.get_mut(&LANE).unwrap().last_mut().unwrap() =
                HashedBlock::new(block).into();
        }
        fixture.append_cut(..2);
        let is_accepted = fixture.is_cut_accepted(fixture.build_store_with(None), &earlier);
        assert_eq!(is_accepted, !has_records, "has records: {has_records}");
    }
}

/// A scheduler would otherwise undo a certified proposal, sign its slot again, and be convicted.
#[test]
fn only_the_true_successors_follow_empty_first_blocks_also_after_a_snapshot() {
    let mut fixture = Fixture::new();
    let mut late = fixture.lanes.clone();
    let message = late.sign_message(LANE, b"");
    let entry = late.network.build_entry(message.into());
    let proposal = Record::Proposal(late.network.build_proposal(vec![entry]));
    fixture.append_empty_start_blocks(GenerationNumber(GENERATION.0 + 1));
    let (successors, network) = (fixture.build_successors(), &fixture.lanes.network);
    let Record::Grant(grant) = &network.lanes[&LANE][0].records[0] else { panic!("no grant") };
    let derive_successor =
        |count| Record::Grant(grant.derive_successor(count, successors.metadata.height));
    assert_eq!(successors.records, [derive_successor(1)]);
    for has_snapshot in [false, true] {
        let store = build_store(network);
        let mut state_machine = open_state_machine(&store, network, LANE);
        if has_snapshot {
            state_machine.commit_blocks(Height::MAX).unwrap();
            state_machine.begin_snapshot();
            std::iter::repeat_with(|| state_machine.take_snapshot_task()).flatten().next().unwrap()().unwrap();
            state_machine = open_state_machine(&store, network, LANE);
            assert_eq!(state_machine.committed().height, network.get_height(LANE));
        }
        for records in [
            vec![proposal.clone()],
            vec![proposal.clone(), derive_successor(2)],
            vec![derive_successor(0)],
            vec![],
        ] {
            let result = state_machine.state.apply_block(&Block { records, ..successors.clone() });
            assert!(
                result.is_err(),
                "a false successor block is admitted; snapshot: {has_snapshot}"
            );
        }
        let undo = state_machine.state.apply_block(&successors).unwrap();
        assert_eq!(state_machine.state.build_due_successors(network.time), None);
        state_machine.state.revert_block(&successors, undo);
        assert_eq!(
            state_machine.state.build_due_successors(network.time).as_ref(),
            Some(&successors)
        );
    }
}

/// Neither the replica nor two validators would have checked its blocks.
#[test]
fn opaque_lane_accepts_no_uncertified_cut_of_an_unnamed_generation() {
    let mut lanes = TwoLanes::new(3);
    lanes.network.generation = GENERATION;
    let append_cut = |lanes: &mut TwoLanes, repeat_count: usize| {
        for lane in [LANE, LaneId(1)] {
            let message = Message::from(lanes.sign_message(lane, b""));
            lanes.network.append_messages(vec![message; repeat_count]);
        }
        lanes.network.append_cut();
    };
    append_cut(&mut lanes, 1);
    let earlier = lanes.network.clone();
    append_cut(&mut lanes, 2);
    let stores = [&lanes.network, &earlier, &earlier].map(build_store);
    for log in stores.iter().flat_map(|store| [LANE, LaneId(1)].map(|lane| store.open_lane(lane))) {
        log.set_metadata(encode_record(true, None));
    }
    run_replicas(&earlier.registry, LaneId::CUTS, &stores);
    let cut = lanes.network.lanes[&LaneId::CUTS].last().unwrap();
    for store in &stores[1..] {
        assert_ne!(store.open_lane(LaneId::CUTS).read_block_hash(cut.height()), Ok(cut.hash()));
    }
}
