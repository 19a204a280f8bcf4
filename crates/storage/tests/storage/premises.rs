//! Proposals whose attestations depend on a block.

use std::sync::Arc;

use veract_log_store::{MemoryDisk, Store, StoreError, StoreOptions};
use veract_packets::{Packet, Request, Response};
use veract_protocol::{
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};
use veract_storage::{ArchiveOptions, StorageRole};

use crate::{
    harness::{CLIENT, Harness, LANE, SCHEDULER, build_store_with},
    node::Node,
};

const SOURCE_LANE: LaneId = LaneId(1);
const KEPT_HASH_COUNT: Height = 9;

/// A network with one process in each of two lanes.
#[derive(Clone)]
pub struct TwoLanes {
    pub network: TestNetwork,
    /// Indexed by lane.
    processes: [ProcessId; 2],
}

impl TwoLanes {
    pub fn new(storage_count: usize) -> Self {
        let parameters = Parameters { lane_count: 2, shard_count: 2, ..Parameters::default() };
        let mut network = TestNetwork::from_genesis(build_genesis(parameters, 1, 3, storage_count));
        let module = network.upload_module(b"module");
        let processes = [0, 1].map(|shard| {
            let spawn = network.sign_spawn(&derive_key("client"), ShardId(shard), module, b"");
            network.append_messages(vec![spawn.clone().into()]);
            spawn.target
        });
        Self { network, processes }
    }

    pub fn sign_message(&mut self, lane: LaneId, payload: &[u8]) -> ClientMessage {
        let process = self.processes[usize::from(lane.0)];
        self.network.sign_message(&derive_key("client"), process, payload)
    }

    /// Returns a proposal of a delivery from [`SOURCE_LANE`], whose two attestations have `premises`.
    pub fn build_delivery(&mut self, premises: [Option<Premise>; 2]) -> Proposal {
        let Self { network, processes: [target, source] } = self;
        let entry = network.build_entry(Message::Delivery(Delivery {
            source: *source,
            source_slot: 1,
            outbox_index: 0,
            target: *target,
            sequence: 1,
            cascade: CascadeId([0; _]),
            body: Body::from_payload(""),
        }));
        let leaves = [entry.message_id().into()];
        let Proposal { header, entries, mut evidence, .. } = network.build_proposal(vec![entry]);
        for (attestation, premise) in evidence.iter_mut().zip(premises) {
            let unit = network.get_identity(attestation.signer);
            *attestation = Attested::sign_with_premise(&unit, premise, vec![0], &leaves);
        }
        Proposal::sign(&network.get_identity(header.scheduler), header, entries, evidence).0
    }
}

/// The leader of both lanes.
struct Fixture {
    lanes: TwoLanes,
    harness: Harness,
}

impl Fixture {
    fn new() -> Self {
        let mut lanes = TwoLanes::new(1);
        let harness = Harness::new(&mut lanes.network, LANE);
        Self { lanes, harness }
    }

    /// Returns a node with an archive, which keeps the hashes of [`KEPT_HASH_COUNT`] deleted blocks.
    fn with_archive() -> Self {
        let mut lanes = TwoLanes::new(1);
        let options =
            StoreOptions { archived_hash_count: KEPT_HASH_COUNT, ..StoreOptions::default() };
        let (store, registry) =
            (build_store_with(&lanes.network, options), &lanes.network.registry);
        let id = registry.get_replicas(LANE)[0];
        let role = StorageRole::new(lanes.network.get_identity(id), store.clone())
            .with_archive(ArchiveOptions { min_tier_size: 1, ..ArchiveOptions::default() });
        let harness =
            Harness::start_node(store, Node::start_role(role, registry, id, LANE, 0), LANE);
        harness.copy_new_blocks(&mut lanes.network);
        Self { lanes, harness }
    }

    fn extend_source_lane(&mut self, block_count: Height) {
        for _ in 0..block_count {
            let proposal = self.build_message_proposal(SOURCE_LANE);
            self.send_proposal(SOURCE_LANE, proposal);
            self.harness.run_for(5 * MILLISECOND);
        }
        self.harness.sent_packets.clear();
    }

    fn get_last_block(&self, lane: LaneId) -> Premise {
        Premise::new(self.lanes.network.lanes[&lane].last().unwrap().header())
    }

    fn send_proposal(&mut self, lane: LaneId, proposal: Proposal) {
        self.harness.lane = lane;
        self.harness.send_packet(SCHEDULER, Packet::Propose(proposal.into())).unwrap();
    }

    fn build_message_proposal(&mut self, lane: LaneId) -> Proposal {
        let message = self.lanes.sign_message(lane, b"");
        let entry = self.lanes.network.build_entry(message.into());
        self.lanes.network.build_proposal(vec![entry])
    }

    /// Proposes a delivery whose attestations have `premises`, and then a client's message.
    fn send_proposals(&mut self, premises: [Option<Premise>; 2]) {
        let delivery = self.lanes.build_delivery(premises);
        self.send_proposal(LANE, delivery);
        let message = self.build_message_proposal(LANE);
        self.send_proposal(LANE, message);
    }

    /// Runs for `duration`, and returns the number of certified entries after the spawn in [`LANE`],
    /// and whether there is a refusal.
    fn collect_answers(&mut self, duration: u64) -> (u64, bool) {
        self.harness.run_for(duration);
        let is_refusal = |packet: &Packet| matches!(packet, Packet::Refused { .. });
        let has_refusal = self.harness.sent_packets.iter().any(is_refusal);
        // A receipt also confirms the earlier proposals of its grant.
        let is_receipt = |packet: &Packet| matches!(packet, Packet::Receipt { .. });
        let has_receipt = self.harness.sent_packets.iter().any(is_receipt);
        let request = Request::GetHeads(vec![self.lanes.processes[0]]);
        self.harness.lane = LANE;
        let Ok(Response::Heads(heads)) = self.harness.fetch_response(CLIENT, request) else {
            panic!("the process has no head")
        };
        let entry_count = heads[0].slot - 1;
        assert_eq!(has_receipt, entry_count > 0);
        (entry_count, has_refusal)
    }
}

#[test]
fn proposal_is_certified_with_its_uncertified_premise_in_one_cut() {
    let mut fixture = Fixture::new();
    let cut_log = fixture.harness.store.open_lane(LaneId::CUTS);
    let cut_height = cut_log.get_last_height();
    let source_log = fixture.harness.store.open_lane(SOURCE_LANE);
    let proposal = fixture.build_message_proposal(SOURCE_LANE);
    fixture.send_proposal(SOURCE_LANE, proposal);
    fixture.harness.flush_machine();
    let block = source_log.read_block(source_log.get_last_height()).unwrap();
    fixture.send_proposals([Some(Premise::new(block.header())); 2]);
    // No fsync ends, so nothing is certified.
    for _ in 0..5 {
        fixture.harness.context.now += MILLISECOND;
        fixture.harness.flush_machine();
    }
    assert_eq!(cut_log.get_committed_height(), cut_height);
    let last_cut = cut_log.read_block(cut_log.get_last_height()).unwrap();
    let heights = Cut::from_block(&last_cut).unwrap().unwrap().list_heights();
    assert_eq!(heights, [fixture.lanes.network.get_height(LANE) + 1, block.height()]);
    assert_eq!(fixture.collect_answers(5 * MILLISECOND), (2, false));
}

#[test]
fn proposal_with_a_premise_that_does_not_exist_is_never_certified() {
    let block = Fixture::new().get_last_block(SOURCE_LANE);
    for absent in [
        BlockId { hash: Hash::ZERO, ..block.block },
        BlockId { height: 0, ..block.block },
        BlockId { height: Height::MAX, ..block.block },
        BlockId { lane: LANE, ..block.block },
        BlockId { lane: LaneId::CONTROL, ..block.block },
    ] {
        let mut fixture = Fixture::new();
        fixture.send_proposals([Some(Premise { block: absent, ..block }); 2]);
        assert_eq!(fixture.collect_answers(5 * SECOND).0, 0, "{absent}");
        let log = fixture.harness.store.open_lane(LANE);
        assert_eq!(log.get_committed_height(), log.get_last_height(), "{absent} blocks the lane");
    }
}

/// A scheduler that colludes with the units could otherwise cause one rollback after another.
#[test]
fn second_false_premise_of_the_same_units_is_refused() {
    let mut fixture = Fixture::new();
    for expected_refusal in [false, true] {
        let block = fixture.get_last_block(SOURCE_LANE);
        let absent = Premise { block: BlockId { height: Height::MAX, ..block.block }, ..block };
        let mut lanes = fixture.lanes.clone();
        fixture.send_proposal(LANE, lanes.build_delivery([Some(absent); 2]));
        assert_eq!(fixture.collect_answers(300 * MILLISECOND), (0, expected_refusal));
        fixture.harness.copy_new_blocks(&mut fixture.lanes.network);
    }
}

#[test]
fn premise_of_an_earlier_generation_is_decided_at_once() {
    let kept = Premise::new(Fixture::new().lanes.network.lanes[&SOURCE_LANE][1].header());
    let void = Premise { block: BlockId { hash: Hash::ZERO, ..kept.block }, ..kept };
    for (premise, expected) in [(kept, (2, false)), (void, (0, true))] {
        let mut fixture = Fixture::new();
        fixture.send_proposals([Some(premise); 2]);
        assert_eq!(fixture.collect_answers(5 * MILLISECOND), expected, "{premise:?}");
    }
}

/// One lying unit could otherwise name a premise that never exists, and stop the lane.
#[test]
fn attestations_with_different_premises_are_refused() {
    let block = Fixture::new().get_last_block(SOURCE_LANE);
    let absent = Premise { block: BlockId { hash: Hash::ZERO, ..block.block }, ..block };
    for premises in [[Some(block), Some(absent)], [None, Some(absent)], [Some(block), None]] {
        let mut fixture = Fixture::new();
        fixture.send_proposals(premises);
        assert_eq!(fixture.collect_answers(5 * MILLISECOND), (0, true), "{premises:?}");
    }
}

#[test]
fn leader_refuses_a_premise_beyond_half_of_the_kept_hashes() {
    for (age, expected) in [(KEPT_HASH_COUNT / 2, (2, false)), (KEPT_HASH_COUNT / 2 + 1, (0, true))]
    {
        let mut fixture = Fixture::with_archive();
        let premise = fixture.get_last_block(SOURCE_LANE);
        fixture.extend_source_lane(age);
        fixture.send_proposals([Some(premise); 2]);
        assert_eq!(fixture.collect_answers(5 * MILLISECOND), expected, "age {age}");
    }
}

/// Another replica may have deleted its hash, and could not vote.
#[test]
fn premise_that_expires_after_its_admission_is_voided_and_blames_nobody() {
    for (age, expected_count) in [(KEPT_HASH_COUNT - 1, 2), (KEPT_HASH_COUNT, 0)] {
        let mut fixture = Fixture::with_archive();
        let premise = fixture.get_last_block(SOURCE_LANE);
        fixture.send_proposals([Some(premise); 2]);
        // The lane's machine checks the proposals, and builds its block only after the pause.
        fixture.harness.handle_events(LANE, usize::MAX);
        fixture.harness.paused_machines.insert(LANE);
        fixture.extend_source_lane(age);
        fixture.harness.paused_machines.clear();
        fixture.harness.run_for(300 * MILLISECOND);
        let is_blame = |packet: &Packet| matches!(packet, Packet::DistrustedUnits(_));
        assert!(!fixture.harness.sent_packets.iter().any(is_blame), "the units are blamed");
        assert_eq!(fixture.collect_answers(0), (expected_count, false), "age {age}");
        let log = fixture.harness.store.open_lane(LANE);
        assert_eq!(
            log.get_committed_height(),
            log.get_last_height(),
            "the premise blocks the lane"
        );
    }
}

/// A follower takes an unreadable hash as equal, because a later root covers that block.
#[test]
fn false_premise_on_an_unreadable_block_is_voided_and_blames_nobody() {
    let (mut lanes, disk) = (TwoLanes::new(1), Arc::new(MemoryDisk::new(0)));
    let options = StoreOptions {
        segment_bytes: 1 << 10,
        resident_tree_blocks: 0,
        ..StoreOptions::for_simulation()
    };
    let store = Store::open(disk.clone(), lanes.network.registry.network_id(), options).unwrap();
    for (lane, blocks) in &lanes.network.lanes {
        blocks.iter().for_each(|block| store.open_lane(*lane).append(block.clone()));
    }
    let harness = Harness::start_leader(store.clone(), &lanes.network.registry, LANE);
    harness.copy_new_blocks(&mut lanes.network);
    let mut fixture = Fixture { lanes, harness };
    let premise = fixture.get_last_block(SOURCE_LANE);
    for _ in 0..8 {
        fixture.extend_source_lane(8);
        store.run_maintenance().unwrap();
    }
    disk.truncate_random_file("lane-1/segments/0000000000").unwrap();
    let stored_hash = store.open_lane(SOURCE_LANE).read_block_hash(premise.block.height);
    assert!(matches!(stored_hash, Err(StoreError::Corrupt { .. })), "{stored_hash:?}");

    let false_premise = Premise { block: BlockId { hash: Hash::ZERO, ..premise.block }, ..premise };
    fixture.send_proposals([Some(false_premise); 2]);
    fixture.harness.run_for(300 * MILLISECOND);
    let is_blame = |packet: &Packet| matches!(packet, Packet::DistrustedUnits(_));
    assert!(!fixture.harness.sent_packets.iter().any(is_blame), "the units are blamed");
    assert_eq!(fixture.collect_answers(0), (0, false));
    let log = store.open_lane(LANE);
    assert_eq!(log.get_committed_height(), log.get_last_height(), "the premise blocks the lane");
}
