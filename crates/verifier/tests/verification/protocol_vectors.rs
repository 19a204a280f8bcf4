//! `docs/spec/vectors/protocol.json`: encodings, hashes, signatures, Merkle proofs and placement.

use borsh::BorshSerialize;
use serde_json::{Value, json};
use veract_protocol::{
    merkle::{NodeSource, Tree},
    testing::{build_descriptor, build_genesis, derive_key},
    *,
};
use veract_verifier::ReplayOptions;

use crate::{compute_fraud, load_vectors, network::Network};

fn build_value_vector(type_name: &str, value: &impl BorshSerialize, hash: impl ToString) -> Value {
    json!({ "type": type_name, "encoding": hex::encode(encode(value)), "hash": hash.to_string() })
}

fn build_value_vectors(network: &mut Network, process: ProcessId) -> Vec<Value> {
    let timer = Message::Timer(network.get_state(process, 30).timer().unwrap());
    let messages = vec![
        network.sign_message(process, b"bid"),
        Message::Delivery(network.outbox[0].clone()),
        timer,
    ];
    let assignment = network.chain.append_messages(messages.clone());
    let (genesis, blocks) = (network.registry().genesis(), &network.chain.lanes[&LaneId(0)]);
    let (spawn, last_block) = (blocks[1].entries().next().unwrap(), blocks.last().unwrap());
    let (result, checkpoint) = (
        &network.results[&(process, compute_fraud::SLOT)],
        network.checkpoints[&(process, 20)].checkpoint,
    );
    let (answer, vote) = (
        network.build_answer(network.get_state(process, 15)),
        assignment.proof.lane_proof.certificate.certificate.vote,
    );
    let records = [
        &blocks[0].records[0],
        &last_block.records[0],
        &network.chain.lanes[&LaneId::CONTROL][0].records[0],
    ];
    let mut vectors = vec![
        build_value_vector("Genesis", genesis, genesis.compute_network_id()),
        build_value_vector("Entry", spawn, spawn.log_hash()),
        build_value_vector(
            "ProposalSlice",
            &assignment.slice,
            assignment.slice.verify(network.registry()).unwrap(),
        ),
        build_value_vector("BlockHeader", last_block.header(), last_block.hash()),
        build_value_vector("Block", &Block::clone(last_block), last_block.hash()),
        build_value_vector("Vote", &vote, vote.compute_digest()),
        build_value_vector(
            "ExecutionResultV1",
            &result.to_version_1(),
            result.to_version_1().compute_leaf(),
        ),
        build_value_vector("ExecutionResult", result, result.compute_leaf()),
        build_value_vector("StateAnswer", &answer, answer.compute_digest()),
        build_value_vector("Checkpoint", &checkpoint, checkpoint.compute_digest()),
    ];
    vectors.extend(
        messages
            .iter()
            .chain([&spawn.message])
            .map(|message| build_value_vector("Message", message, message.compute_id())),
    );
    vectors
        .extend(records.map(|record| build_value_vector("Record", record, record.compute_hash())));
    vectors.extend(build_attestation_vectors(network, &messages[1]));
    vectors.extend(build_cut_vectors(network));
    vectors
}

fn build_attestation_vectors(network: &Network, message: &Message) -> Vec<Value> {
    let identity = network.chain.get_identity(network.get_committee(message.target())[0]);
    let block = BlockId::new(network.chain.lanes[&LaneId(0)][1].header());
    let premises = [0, GenerationNumber::MIN.0]
        .map(|generation| Premise { block, generation: GenerationNumber(generation) });
    let leaves = [message.compute_leaf()];
    let sign_version_1 =
        |premise| Attested::sign_with_premise(&identity, premise, vec![message.clone()], &leaves);
    let origin = Parent { slot: 20, state_root: hash_object(b"state") };
    let with_origins =
        [(None, None), (Some(premises[1]), Some(origin))].map(|(premise, origin)| {
            Attested::sign_with_origins(&identity, premise, [(leaves[0], message.clone(), origin)])
        });
    let build_vector = |attested: Attested<Message>| {
        build_value_vector(
            "Attested<Message>",
            &attested,
            attested.compute_digest(&leaves).unwrap(),
        )
    };
    [None]
        .into_iter()
        .chain(premises.map(Some))
        .map(sign_version_1)
        .chain(with_origins)
        .map(build_vector)
        .collect()
}

fn build_cut_vectors(network: &mut Network) -> Vec<Value> {
    network.chain.append_cut();
    let cut = &network.chain.lanes[&LaneId::CUTS][0];
    let records = [&cut.records[0], cut.records.last().unwrap()];
    let mut vectors =
        records.map(|record| build_value_vector("Record", record, record.compute_hash())).to_vec();
    vectors.push(build_value_vector("Block", &Block::clone(cut), cut.hash()));
    vectors
}

fn build_edge_case_messages(
    network: &Network,
    target: ProcessId,
) -> [(&'static str, ClientMessage, bool); 5] {
    network.chain.sign_edge_case_messages(&network.key, target)
}

fn build_merkle_vector((leaf_count, indexes): (u8, &[u64])) -> Value {
    let tree = Tree::new((0..leaf_count).map(|index| hash_object(&[index])).collect());
    let Ok(proof) = tree.prove_leaves(leaf_count.into(), indexes);
    json!({ "leaves": tree.leaves(), "root": tree.root(), "indexes": indexes, "proof": proof })
}

fn describe_placement(registry: &Registry) -> Value {
    let format_nodes =
        |nodes: &[NodeId]| nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(" ");
    let shards = (0..registry.parameters().shard_count).map(ShardId);
    let format_sets = |lane| {
        registry
            .get_replica_sets(lane)
            .iter()
            .map(|set| format_nodes(set))
            .collect::<Vec<_>>()
            .join(", ")
    };
    json!({
        "homes": shards.clone().map(|shard| format_nodes(registry.get_home(shard).as_slice())).collect::<Vec<_>>().join(", "),
        "committees": shards.map(|shard| format_nodes(registry.get_committee(shard))).collect::<Vec<_>>().join(", "),
        "replica_sets": registry.parameters().lanes().chain([LaneId::CONTROL]).map(format_sets).collect::<Vec<_>>(),
    })
}

fn build_placement_vector(replication_factor: Option<u16>, compute_count: u16) -> Value {
    let parameters = Parameters {
        lane_count: 3,
        shard_count: 12,
        replication_factor,
        ..Network::new().registry().genesis().parameters
    };
    let registry = Registry::new(build_genesis(parameters, 2, compute_count.into(), 5)).unwrap();
    let sign_command = |sequence, change| {
        RegistryChange::Membership(AdministratorCommand::sign(
            registry.network_id(),
            &derive_key("administrator"),
            sequence,
            change,
        ))
    };
    let changes = [
        RegistryChange::Module(hash_object(b"module")),
        RegistryChange::Liveness { suspended: vec![NodeId(2), NodeId(4)], resumed: vec![] },
        sign_command(0, MembershipChange::Add(build_descriptor(NodeRole::Compute, 99))),
        RegistryChange::Liveness { suspended: vec![], resumed: vec![NodeId(2)] },
        RegistryChange::Conviction(Conviction {
            proof: Hash::ZERO,
            culprits: vec![NodeId(0), NodeId(3)],
            revoked_checkpoint: None,
            requires_records: false,
        }),
        sign_command(1, MembershipChange::Add(build_descriptor(NodeRole::Scheduler, 99))),
        sign_command(2, MembershipChange::Add(build_descriptor(NodeRole::Storage, 99))),
        sign_command(3, MembershipChange::Drain(NodeId(compute_count + 2))),
        sign_command(4, MembershipChange::Remove(NodeId(compute_count + 4))),
    ];
    describe_steps(registry.clone(), changes.into())
}

fn describe_steps(mut registry: Registry, changes: Vec<RegistryChange>) -> Value {
    let steps = Vec::from_iter(changes.into_iter().map(|change| {
        let record = registry.build_record(change);
        registry = registry.apply_record(&record).unwrap();
        json!({ "record": hex::encode(encode(&record)), "placement": describe_placement(&registry) })
    }));
    json!({ "genesis": hex::encode(encode(registry.genesis())), "steps": steps })
}

/// Nodes take `site_count` sites in turn. Then a site is lost, sites change, and all are removed.
fn build_site_vector(replication_factor: Option<u16>, counts: [u16; 3], site_count: u16) -> Value {
    let parameters =
        Parameters { lane_count: 6, shard_count: 12, replication_factor, ..Parameters::default() };
    let [scheduler_count, compute_count, storage_count] = counts.map(usize::from);
    let genesis = build_genesis(parameters, scheduler_count, compute_count, storage_count);
    let registry = Registry::new(genesis).unwrap();
    let (ids, units) = (0..counts.iter().sum(), counts[0]..counts[0] + counts[1]);
    let select_nodes = |ids: &std::ops::Range<u16>, site| {
        Vec::from_iter(ids.clone().filter(|id| id % site_count == site).map(NodeId))
    };
    let mut sequences = 0..;
    let mut sign_command = |change| {
        let (key, sequence) = (derive_key("administrator"), sequences.next().unwrap());
        let command = AdministratorCommand::sign(registry.network_id(), &key, sequence, change);
        RegistryChange::Membership(command)
    };
    let set_site = |site: Option<&str>, nodes| {
        MembershipChange::SetSites(vec![SiteAssignment { site: site.map(str::to_owned), nodes }])
    };
    let add_node = |role| MembershipChange::AddToSite {
        descriptor: build_descriptor(role, 99),
        site: "a".to_owned(),
    };
    let mut changes: Vec<_> = (0..site_count)
        .zip(["c", "a", "b", "d"])
        .map(|(site, name)| sign_command(set_site(Some(name), select_nodes(&ids, site))))
        .collect();
    changes.extend([
        RegistryChange::Liveness { suspended: select_nodes(&units, 1), resumed: vec![] },
        sign_command(add_node(NodeRole::Compute)),
        sign_command(add_node(NodeRole::Storage)),
        RegistryChange::Liveness {
            suspended: vec![NodeId(units.start + 1)],
            resumed: select_nodes(&units, 1)[1..].to_vec(),
        },
        sign_command(MembershipChange::Drain(NodeId(0))),
        sign_command(set_site(Some("a"), select_nodes(&ids, 2))),
        sign_command(set_site(None, (0..ids.end + 2).map(NodeId).collect())),
    ]);
    describe_steps(registry.clone(), changes)
}

/// Lanes are added before and after nodes, also with larger committees, and nodes leave.
fn build_growth_vector(replication_factor: Option<u16>, site_count: usize) -> Value {
    let parameters =
        Parameters { lane_count: 2, shard_count: 4, replication_factor, ..Parameters::default() };
    let registry = Registry::new(build_genesis(parameters, 4, 6, 5)).unwrap();
    let get_site = |index: usize| Some(["a", "b"][index.checked_rem(site_count)?].to_owned());
    let add_node = |role, index| match (build_descriptor(role, index), get_site(index)) {
        (descriptor, Some(site)) => MembershipChange::AddToSite { descriptor, site },
        (descriptor, None) => MembershipChange::Add(descriptor),
    };
    let add_lanes = |lane_count, shards_per_lane, committee_size| {
        let committee_threshold = committee_size / 2 + 1;
        let addition =
            LaneAddition { lane_count, shards_per_lane, committee_size, committee_threshold };
        [MembershipChange::AddLanes(addition), MembershipChange::OpenLanes]
    };
    let assign_site =
        |id: u16| SiteAssignment { site: get_site(id.into()), nodes: vec![NodeId(id)] };
    let mut commands = vec![
        MembershipChange::SetSitesV2((0..15).map(assign_site).collect()),
        add_node(NodeRole::Storage, 99),
    ];
    commands.extend(add_lanes(2, 3, 3));
    commands.extend((100..116).map(|index| add_node(NodeRole::Compute, index)));
    commands.extend(add_lanes(3, 2, 7));
    commands.extend([4, 5, 20].map(|id| MembershipChange::Remove(NodeId(id))));
    commands.extend([add_node(NodeRole::Scheduler, 99), add_node(NodeRole::Storage, 98)]);
    commands.push(MembershipChange::SetSites(vec![SiteAssignment {
        site: None,
        nodes: (0..34).map(NodeId).collect(),
    }]));
    let mut changes = Vec::from_iter((0..).zip(commands).map(|(sequence, change)| {
        let (network_id, key) = (registry.network_id(), derive_key("administrator"));
        RegistryChange::Membership(AdministratorCommand::sign(network_id, &key, sequence, change))
    }));
    changes.insert(
        22,
        RegistryChange::Liveness { suspended: vec![NodeId(6), NodeId(18)], resumed: vec![] },
    );
    describe_steps(registry, changes)
}

/// Sites with three and two storage nodes change to version 2 of the replica placement, and grow.
fn build_minority_site_vector() -> Value {
    let parameters = Parameters {
        lane_count: 4,
        shard_count: 4,
        replication_factor: Some(3),
        ..Parameters::default()
    };
    let registry = Registry::new(build_genesis(parameters, 2, 6, 5)).unwrap();
    let assignments = [("large", 0), ("small", 1)].map(|(site, first_id)| SiteAssignment {
        site: Some(site.to_owned()),
        nodes: (first_id..13).step_by(2).map(NodeId).collect(),
    });
    let add_node = |index| MembershipChange::AddToSite {
        descriptor: build_descriptor(NodeRole::Storage, index),
        site: "small".to_owned(),
    };
    let commands = [
        MembershipChange::SetSites(assignments.into()),
        MembershipChange::SetSitesV2(Vec::new()),
        add_node(98),
        add_node(99),
    ];
    let changes = (0..).zip(commands).map(|(sequence, change)| {
        let (network_id, key) = (registry.network_id(), derive_key("administrator"));
        RegistryChange::Membership(AdministratorCommand::sign(network_id, &key, sequence, change))
    });
    describe_steps(registry.clone(), changes.collect())
}

/// The administrator's key is replaced, and the new key moves, drains and convicts a node.
fn build_rotation_vector() -> Value {
    let parameters = Parameters { lane_count: 1, shard_count: 2, ..Parameters::default() };
    let (registry, node) = (Registry::new(build_genesis(parameters, 1, 4, 3)).unwrap(), NodeId(1));
    let (address, http_url) = ("[::1]:7400".to_owned(), "http://[::1]:7401".to_owned());
    let commands = [
        ("administrator", MembershipChange::SetAdministrator(derive_key("new").public_key())),
        ("new", MembershipChange::SetAddress { node, address, http_url }),
        ("new", MembershipChange::Drain(node)),
        (
            "new",
            MembershipChange::Convict(veract_protocol::Conviction {
                proof: Hash::ZERO,
                culprits: vec![node],
                revoked_checkpoint: None,
                requires_records: false,
            }),
        ),
    ];
    let changes = (0..).zip(commands).map(|(sequence, (signer, change))| {
        let (network_id, key) = (registry.network_id(), derive_key(signer));
        RegistryChange::Membership(AdministratorCommand::sign(network_id, &key, sequence, change))
    });
    describe_steps(registry.clone(), changes.collect())
}

fn build_vectors() -> Value {
    // The golden logs and `proof-files-4.json` have entries of version 6.
    let mut network = Network::new();
    network.chain.is_version_5 = true;
    let (mut network, process) = compute_fraud::add_relay_log(network);
    let signatures = build_edge_case_messages(&network, process).map(|(name, message, is_valid)| {
        json!({ "name": name, "public_key": message.sender, "digest": message.compute_id(), "signature": message.signature, "valid": is_valid })
    });
    let trees: [(u8, &[u64]); 5] =
        [(1, &[0]), (3, &[2]), (5, &[0, 1, 2, 3, 4]), (7, &[1, 4]), (13, &[3, 4, 5, 12])];
    json!({
        "genesis": network.registry().genesis(),
        "network_id": network.registry().network_id(),
        "client_seed": hex::encode(network.key.to_seed()),
        "signatures": signatures,
        "values": build_value_vectors(&mut network, process),
        "merkle": trees.map(build_merkle_vector),
        "placement": [
            build_placement_vector(None, 4), build_placement_vector(Some(3), 14),
            build_site_vector(None, [4, 5, 5], 3), build_site_vector(None, [3, 3, 3], 3),
            build_site_vector(Some(3), [8, 44, 9], 4), build_rotation_vector(),
            build_minority_site_vector(), build_growth_vector(None, 0),
            build_growth_vector(None, 2), build_growth_vector(Some(3), 2)],
    })
}

#[test]
fn committed_protocol_vectors_are_current() {
    assert!(
        load_vectors("protocol.json", build_vectors) == build_vectors(),
        "a format changed: update docs/spec, then rerun with UPDATE_VECTORS=1"
    );
}

#[test]
fn single_and_batch_verifiers_agree_on_small_order_components() {
    for index in 0..5 {
        let (mut network, process) = Network::with_log(3);
        let (name, message, is_valid) = build_edge_case_messages(&network, process)[index].clone();
        let single = message.sender.verify(
            network.registry().network_id(),
            message.compute_id().into(),
            &message.signature,
        );
        let entries = [network.sign_message(process, b"other"), message.into()]
            .map(|message| network.chain.build_entry(message));
        let proposal = network.chain.build_proposal(entries.into());
        let admission = admission::verify_proposal(network.registry(), &proposal);
        network.chain.append_proposal(proposal);
        let replay = network
            .with_verifier(|verifier| verifier.verify_process(process, &ReplayOptions::default()));
        assert_eq!(
            [
                single.is_ok(),
                admission.is_ok(),
                replay.is_ok(),
                network.run_audit().violations.is_empty()
            ],
            [is_valid; 4],
            "{name}"
        );
    }
}
