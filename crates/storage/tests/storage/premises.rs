//! Proposals whose attestations depend on a block.

use veract_machine::Address;
use veract_protocol::{
    testing::{TestNetwork, build_genesis, derive_key},
    wire::Packet,
    *,
};

use crate::harness::{Harness, LANE, SCHEDULER, build_proposal};

const SOURCE_LANE: LaneId = LaneId(1);

/// The leader of [`LANE`], in a network with one process in each of two lanes.
struct Fixture {
    network: TestNetwork,
    harness: Harness,
    target: ProcessId,
    source: ProcessId,
}

impl Fixture {
    fn new() -> Self {
        let parameters = Parameters { lane_count: 2, shard_count: 2, ..Parameters::default() };
        let mut network = TestNetwork::from_genesis(build_genesis(parameters, 1, 3, 1));
        let module = network.upload_module(b"module");
        let [target, source] = [0, 1].map(|shard| {
            let spawn = network.sign_spawn(&derive_key("client"), ShardId(shard), module, b"");
            network.append_messages(vec![spawn.clone().into()]);
            spawn.target
        });
        Self { harness: Harness::new(&network, LANE), network, target, source }
    }

    fn store_source_lane(&self) {
        let log = self.harness.store.open_lane(SOURCE_LANE);
        self.network.lanes[&SOURCE_LANE].iter().for_each(|block| log.append(block.clone()));
    }

    fn get_last_block(&self, lane: LaneId) -> BlockId {
        BlockId::new(self.network.lanes[&lane].last().unwrap().header())
    }

    /// Proposes a delivery of which one attestation has `premise`, and then a client's message.
    fn send_proposals(&mut self, premise: BlockId) {
        let Self { network, harness, target, source } = self;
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
        let unit = network.get_identity(evidence[1].signer);
        evidence[1] = Attested::sign_with_premise(
            &unit,
            Some(Premise { block: premise, generation: 0 }),
            vec![0],
            &leaves,
        );
        let scheduler = network.get_identity(header.scheduler);
        let (proposal, _) = Proposal::sign(&scheduler, header, entries, evidence);
        harness.send_packet(SCHEDULER, Packet::Propose(proposal.into())).unwrap();
        let message = network.sign_message(&derive_key("client"), *target, b"");
        harness.send_packet(SCHEDULER, build_proposal(network, [message])).unwrap();
    }

    /// Reports `block` as certified, with the proof of the true block at its height.
    fn report_block(&mut self, BlockId { lane, height, hash }: BlockId) -> Result<()> {
        let from = Address::for_node(self.network.registry.get_replicas(lane)[0], lane);
        let proof = self.network.prove_blocks(lane, height..=height);
        let packet = Packet::CertifiedBlocks { first_height: height, hashes: vec![hash], proof };
        self.harness.send_packet_from(from, packet)
    }

    /// Runs for `duration`, and returns the total number of receipts and whether there is a refusal.
    fn collect_answers(&mut self, duration: u64) -> (usize, bool) {
        self.harness.run_for(duration);
        let packets = self.harness.sent_packets.iter();
        (
            packets.clone().filter(|packet| matches!(packet, Packet::Receipt { .. })).count(),
            packets.clone().any(|packet| matches!(packet, Packet::Refused { .. })),
        )
    }
}

#[test]
fn proposal_and_its_successor_wait_for_the_proof_of_a_premise() {
    let mut fixture = Fixture::new();
    let premise = fixture.get_last_block(SOURCE_LANE);
    fixture.send_proposals(premise);
    assert_eq!(fixture.collect_answers(20 * MILLISECOND), (0, false));
    let is_watch = |packet: &Packet| matches!(packet, Packet::WatchBlocks { first_height, .. } if *first_height == premise.height);
    assert!(fixture.harness.sent_packets.iter().any(is_watch));
    fixture.store_source_lane();
    fixture.report_block(premise).unwrap();
    assert_eq!(fixture.collect_answers(5 * MILLISECOND), (2, false));
}

#[test]
fn replica_votes_only_once_it_stores_the_premise() {
    let mut fixture = Fixture::new();
    let premise = fixture.get_last_block(SOURCE_LANE);
    fixture.send_proposals(premise);
    fixture.harness.run_for(MILLISECOND);
    fixture.report_block(premise).unwrap();
    assert_eq!(fixture.collect_answers(200 * MILLISECOND), (0, false));
    let log = fixture.harness.store.open_lane(LANE);
    assert!(log.get_last_height() > log.get_committed_height());
    fixture.store_source_lane();
    assert_eq!(fixture.collect_answers(100 * MILLISECOND), (2, false));
}

#[test]
fn lost_premise_cannot_be_reported_as_certified_and_is_refused_once_replaced() {
    let mut fixture = Fixture::new();
    let replacement = fixture.get_last_block(SOURCE_LANE);
    let lost = BlockId { hash: Hash::ZERO, ..replacement };
    fixture.send_proposals(lost);
    assert_eq!(fixture.collect_answers(5 * MILLISECOND), (0, false));
    assert!(matches!(fixture.report_block(lost), Err(Error::InvalidProof(_))));
    fixture.report_block(replacement).unwrap();
    assert_eq!(fixture.collect_answers(5 * MILLISECOND), (0, true));
}

#[test]
fn proposal_is_refused_if_the_lane_of_its_premise_is_silent() {
    let mut fixture = Fixture::new();
    fixture.send_proposals(fixture.get_last_block(SOURCE_LANE));
    assert_eq!(fixture.collect_answers(1_100 * MILLISECOND), (0, true));
}

#[test]
fn premise_in_the_own_lane_or_in_no_lane_is_decided_at_once() {
    let block = Fixture::new().get_last_block(LANE);
    for (premise, expected) in [
        (block, (2, false)),
        (BlockId { hash: Hash::ZERO, ..block }, (0, true)),
        (BlockId { height: 0, ..block }, (0, true)),
        (BlockId { height: Height::MAX, ..block }, (0, true)),
        (BlockId { lane: LaneId::CONTROL, ..block }, (0, true)),
    ] {
        let mut fixture = Fixture::new();
        fixture.send_proposals(premise);
        assert_eq!(fixture.collect_answers(5 * MILLISECOND), expected, "{premise}");
    }
}
