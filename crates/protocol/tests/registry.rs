//! Placement and the authority behind registry changes.

use veract_protocol::{
    testing::{TestNetwork, build_descriptor, build_genesis, derive_key},
    *,
};

fn sign_change(registry: &Registry, key_name: &str, change: MembershipChange) -> RegistryChange {
    let command = AdministratorCommand::sign(
        registry.network_id(),
        &derive_key(key_name),
        registry.command_count(),
        change,
    );
    RegistryChange::Membership(command)
}

#[test]
fn placement_of_a_thousand_nodes_is_even() {
    let parameters = Parameters {
        lane_count: 20,
        shard_count: 1_000,
        replication_factor: Some(5),
        ..Parameters::default()
    };
    let registry = Registry::new(build_genesis(parameters, 400, 500, 100)).unwrap();
    for node in registry.nodes() {
        let (load, expected) = match node.role {
            NodeRole::Scheduler => (registry.get_home_shards(node.id).len(), 2..=3),
            NodeRole::Compute => (
                (0..1_000)
                    .filter(|shard| registry.get_committee(ShardId(*shard)).contains(&node.id))
                    .count(),
                6..=6,
            ),
            NodeRole::Storage => (
                parameters
                    .lanes()
                    .filter(|lane| registry.get_replicas(*lane).contains(&node.id))
                    .count(),
                1..=1,
            ),
        };
        assert!(expected.contains(&load), "{} has load {load}", node.name);
    }
}

#[test]
fn suspension_replaces_one_member_until_it_resumes() {
    let mut network = TestNetwork::new(Parameters::default());
    let original = network.registry.get_committee(ShardId(0)).to_vec();
    network.change_registry(
        RegistryChange::Liveness { suspended: vec![original[0]], resumed: vec![] },
        None,
    );
    let committee = network.registry.get_committee(ShardId(0));
    assert_eq!(committee.len(), 3);
    assert_eq!(
        original.iter().map(|member| committee.contains(member)).collect::<Vec<_>>(),
        [false, true, true]
    );
    network.change_registry(
        RegistryChange::Liveness { suspended: vec![], resumed: vec![original[0]] },
        None,
    );
    assert_eq!(network.registry.get_committee(ShardId(0)), original);
}

#[test]
fn genesis_alone_verifies_an_update_under_a_new_replica_set() {
    let mut network = TestNetwork::new(Parameters::default());
    let genesis = network.registry.clone();
    let change = sign_change(
        &genesis,
        "administrator",
        MembershipChange::Add(build_descriptor(NodeRole::Storage, 5)),
    );
    let mut update = network.change_registry(change, None);
    assert_eq!(genesis.apply_update(&update).unwrap().get_replicas(LaneId(0)).len(), 6);
    update.records[0].change = RegistryChange::Module(Hash::ZERO);
    assert!(matches!(genesis.apply_update(&update), Err(Error::InvalidProof(_))));
}

#[test]
fn offered_update_needs_the_next_command_of_the_administrator() {
    let mut network = TestNetwork::new(Parameters::default());
    let is_refused = |registry: &Registry, update: &RegistryUpdate| {
        matches!(registry.apply_offered_update(update), Err(Error::Unauthorized(_)))
    };
    let genesis = network.registry.clone();
    let liveness = RegistryChange::Liveness {
        suspended: vec![genesis.get_committee(ShardId(0))[0]],
        resumed: vec![],
    };
    let update = network.clone().change_registry(liveness, None);
    assert!(genesis.apply_update(&update).is_ok() && is_refused(&genesis, &update));

    let add_node = |key| {
        sign_change(&genesis, key, MembershipChange::Add(build_descriptor(NodeRole::Storage, 5)))
    };
    let mut update = network.change_registry(add_node("administrator"), None);
    assert_eq!(genesis.apply_offered_update(&update).unwrap().version(), 1);
    assert!(is_refused(&network.registry, &update));
    update.records[0].change = add_node("stranger");
    assert!(is_refused(&genesis, &update));
}

#[test]
fn membership_needs_a_fresh_administrator_signature() {
    let registry = TestNetwork::new(Parameters::default()).registry;
    let forged = sign_change(&registry, "storage-0", MembershipChange::Drain(NodeId(0)));
    assert!(matches!(
        registry.apply_record(&registry.build_record(forged)),
        Err(Error::Unauthorized(_))
    ));
    let change = sign_change(&registry, "administrator", MembershipChange::Drain(NodeId(0)));
    let next = registry.apply_record(&registry.build_record(change.clone())).unwrap();
    assert!(next.apply_record(&next.build_record(change)).is_err());
}
