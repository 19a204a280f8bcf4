//! One of three replicas starts with a block that no honest leader admitted.

use veract_protocol::{
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};
use veract_state_machine::Address;
use veract_verifier::{FraudProof, Proof, ProofFile};

use crate::{
    cluster::Cluster,
    harness::{LANE, build_store},
    premises::TwoLanes,
    replicas::run_replicas,
};

/// Returns a network of three storage nodes, and a valid proposal that is in none of its blocks.
fn build_network(replication_factor: Option<u16>) -> (TestNetwork, Proposal) {
    let parameters =
        Parameters { lane_count: 1, shard_count: 1, replication_factor, ..Parameters::default() };
    let mut network = TestNetwork::from_genesis(build_genesis(parameters, 2, 3, 3));
    let module = network.upload_module(b"module");
    let spawn = network.sign_spawn(&derive_key("client"), ShardId(0), module, b"");
    let entry = network.build_entry(spawn.into());
    let proposal = network.build_proposal(vec![entry]);
    (network, proposal)
}

/// Gives `network` to one replica and `honest` to the others, and returns whether the last block of
/// `lane` in `network` becomes certified.
fn is_last_block_certified(honest: &TestNetwork, network: &TestNetwork, lane: LaneId) -> bool {
    let stores = [network, honest, honest].map(build_store);
    run_replicas(&honest.registry, lane, &stores);
    let (blocks, logs) = (&network.lanes[&lane], stores.map(|store| store.open_lane(lane)));
    let last_block = blocks.last().unwrap();
    logs.iter().any(|log| {
        log.get_committed_height() >= last_block.height()
            && log.read_block(last_block.height()).unwrap().hash() == last_block.hash()
    })
}

/// Pushes the next block of the running generation to a replica.
fn is_pushed_block_stored(is_altered: bool) -> bool {
    let mut cluster = Cluster::start();
    let (network, process) = (&mut cluster.network, cluster.process);
    network.generation = network.lanes[&LANE].last().unwrap().metadata.term.to_generation();
    network.time = network.lanes[&LANE].last().unwrap().metadata.time;
    let message = network.sign_message(&derive_key("client"), process, b"");
    let entry = network.build_entry(message.into());
    let mut proposal = network.build_proposal(vec![entry]);
    let mut entry = proposal.entries.remove(0).into_entry();
    entry.timestamp += u64::from(is_altered);
    proposal.entries.push(HashedEntry::new(entry));
    network.append_proposal(proposal);
    let block = network.lanes[&LANE].last().unwrap().clone();
    let blocks = vec![block.bytes().clone()];
    let push = veract_packets::Packet::Cuts(veract_packets::CutPacket::Push {
        lane: LANE,
        blocks,
        forward_to: Vec::new(),
    });
    let from = Address::for_node(cluster.nodes[cluster.leader_index].id, LaneId::CUTS);
    let index = cluster.cut_leader_index;
    cluster.nodes[index].receive_packet(from, LaneId::CUTS, push).unwrap();
    cluster.run_for(5 * MILLISECOND, |_| true);
    cluster.open_log(index).read_block_hash(block.height()) == Ok(block.hash())
}

#[test]
fn entry_that_no_scheduler_signed_is_never_certified() {
    for (replication_factor, is_altered) in
        [(None, false), (None, true), (Some(3), false), (Some(3), true)]
    {
        let (mut network, mut proposal) = build_network(replication_factor);
        let mut entry = proposal.entries.remove(0).into_entry();
        entry.timestamp += u64::from(is_altered);
        proposal.entries.push(HashedEntry::new(entry));
        let honest = network.clone();
        network.append_proposal(proposal);
        assert_eq!(is_last_block_certified(&honest, &network, LANE), !is_altered);
        if replication_factor.is_none() {
            // The replicas above fetch the block. A lane leader would push it.
            assert_eq!(is_pushed_block_stored(is_altered), !is_altered);
        }
    }
}

#[test]
fn correction_of_a_scheduled_message_is_never_certified() {
    for (replication_factor, is_repeated) in
        [(None, false), (None, true), (Some(3), false), (Some(3), true)]
    {
        let (mut network, proposal) = build_network(replication_factor);
        let process = proposal.entries[0].process();
        network.append_proposal(proposal);
        let build_delivery = |payload: &str| {
            Message::Delivery(Delivery {
                source: process,
                source_slot: 1,
                outbox_index: 0,
                target: process,
                sequence: 1,
                cascade: CascadeId([0; 16]),
                body: Body::from_payload(payload.as_bytes().to_vec()),
            })
        };
        network.append_messages(vec![build_delivery("first")]);
        let honest = network.clone();
        network.append_correction(build_delivery(if is_repeated { "first" } else { "second" }));
        assert_eq!(is_last_block_certified(&honest, &network, LANE), !is_repeated);
    }
}

/// The admission rules accept every case, so only the check of the chain can refuse one.
#[test]
fn altered_proposal_before_a_validly_signed_one_is_never_certified() {
    type Alteration = fn(&mut Proposal);
    let cases: [(Alteration, bool); 3] = [
        (|_| {}, true),
        (|proposal| proposal.signature.0[0] ^= 1, false),
        (|proposal| proposal.header.previous = None, false),
    ];
    for replication_factor in [None, Some(3)] {
        for (alter_proposal, expected) in cases {
            let (mut network, spawn) = build_network(replication_factor);
            let (honest, process) = (network.clone(), spawn.entries[0].process());
            let [mut middle, last] = [(); 2].map(|()| {
                let message = network.sign_message(&derive_key("client"), process, b"");
                let entry = network.build_entry(message.into());
                network.build_proposal(vec![entry])
            });
            alter_proposal(&mut middle);
            network.append_block(LANE, [spawn, middle, last].map(Record::Proposal).into());
            assert_eq!(is_last_block_certified(&honest, &network, LANE), expected);
        }
    }
}

#[test]
fn cut_is_certified_only_if_it_covers_the_premises_of_its_blocks() {
    #[derive(Debug, PartialEq)]
    enum Case {
        Covered,
        Omitted,
        Replaced,
    }
    for case in [Case::Covered, Case::Omitted, Case::Replaced] {
        let mut lanes = TwoLanes::new(3);
        lanes.network.generation = GenerationNumber::MIN;
        for lane in [LANE, LaneId(1)] {
            let message = lanes.sign_message(lane, b"first of its generation");
            lanes.network.append_messages(vec![message.into()]);
        }
        lanes.network.append_cut();
        let (honest, mut fork) = (lanes.network.clone(), lanes.clone());
        let message = fork.sign_message(LaneId(1), b"premise");
        fork.network.append_messages(vec![message.into()]);
        let premise = Premise::new(fork.network.lanes[&LaneId(1)].last().unwrap().header());
        match case {
            Case::Covered => lanes = fork,
            Case::Omitted => {}
            Case::Replaced => {
                let message = lanes.sign_message(LaneId(1), b"replacement");
                lanes.network.append_messages(vec![message.into()]);
            }
        }
        let proposal = lanes.build_delivery([Some(premise); 2]);
        lanes.network.append_proposal(proposal);
        lanes.network.append_cut();
        let is_certified = is_last_block_certified(&honest, &lanes.network, LaneId::CUTS);
        assert_eq!(is_certified, case == Case::Covered, "{case:?}");
    }
}

#[test]
fn conviction_is_certified_only_with_a_proof_against_its_culprit() {
    let (network, proposal) = build_network(None);
    let [first, second] = [0, 1].map(|shift| {
        let mut entry = proposal.entries[0].clone().into_entry();
        entry.timestamp += shift;
        let (identity, entries) = (network.get_identity(NodeId(0)), vec![HashedEntry::new(entry)]);
        let (proposal, tree) = Proposal::sign(&identity, proposal.header, entries, Vec::new());
        proposal.build_slice(&tree, proposal.compute_evidence_hash(), &[0])
    });
    let proof = Proof::Fraud(FraudProof::Equivocation { first, second }.into());
    let network_id = network.registry.network_id();
    let file = Bytes::from(ProofFile { network_id, registry_update: None, proof }.encode());
    for (culprit, blob, expected) in [
        (0, Some(file.clone()), true),
        (1, Some(file.clone()), false),
        (0, Some(file.slice(1..)), false),
        (0, None, false),
    ] {
        let proof = hash_object(blob.as_ref().unwrap_or(&file));
        let conviction = Conviction {
            proof,
            culprits: vec![NodeId(culprit)],
            revoked_checkpoint: None,
            requires_records: false,
        };
        let mut extended = network.clone();
        extended.change_registry(RegistryChange::Conviction(conviction), blob);
        assert_eq!(is_last_block_certified(&network, &extended, LaneId::CONTROL), expected);
    }
}
