//! Changes of the administrator's key and of a node's address.

use veract_protocol::policy::{PolicyAction, PolicyCommand, Scope};
use veract_protocol::testing::{build_genesis, derive_key};
use veract_protocol::*;

fn create_registry() -> Registry {
    Registry::new(build_genesis(Parameters::default(), 4, 5, 5)).unwrap()
}

fn apply_command(registry: &Registry, signer: &str, change: MembershipChange) -> Result<Registry> {
    let (key, sequence) = (derive_key(signer), registry.command_count());
    let command = AdministratorCommand::sign(registry.network_id(), &key, sequence, change);
    registry.apply_record(&registry.build_record(RegistryChange::Membership(command)))
}

fn apply_action(registry: &Registry, signer: &str, action: PolicyAction) -> Result<Registry> {
    let key = derive_key(signer);
    let sequence = registry.policy().get_next_sequence(&key.public_key());
    let command = PolicyCommand::sign(registry.network_id(), &key, sequence, action);
    registry.apply_record(&registry.build_record(RegistryChange::Policy(command)))
}

#[test]
fn new_administrator_takes_over_the_commands_and_pauses_of_the_old_one() {
    let (process, new_key) = (ProcessId([0; 24]), derive_key("new").public_key());
    let rotation = MembershipChange::SetAdministrator(new_key);
    let registry = apply_action(
        &create_registry(),
        "administrator",
        PolicyAction::Pause(Scope::Process(process)),
    )
    .unwrap();
    assert!(apply_command(&registry, "new", rotation.clone()).is_err());
    let invalid_rotation = MembershipChange::SetAdministrator(PublicKey([0; 32]));
    assert!(apply_command(&registry, "administrator", invalid_rotation).is_err());

    let registry = apply_command(&registry, "administrator", rotation).unwrap();
    assert_eq!(registry.administrator(), new_key);
    assert!(registry.policy().find_pause(process, None).unwrap().is_by_administrator);
    let resume = PolicyAction::Resume(Scope::Process(process));
    for (signer, is_accepted) in [("administrator", false), ("new", true)] {
        let results = [
            apply_command(&registry, signer, MembershipChange::Drain(NodeId(0))),
            apply_action(&registry, signer, PolicyAction::SetClosed(true)),
            apply_action(&registry, signer, resume),
        ];
        assert_eq!(results.map(|result| result.is_ok()), [is_accepted; 3], "{signer}");
    }
    assert_eq!(
        apply_action(&registry, "new", resume).unwrap().policy().find_pause(process, None),
        None
    );
}

#[test]
fn address_change_keeps_the_identity_and_the_placement() {
    let (registry, node) = (create_registry(), NodeId(13));
    let set_address = |node, address: &str| {
        let (address, http_url) = (address.to_owned(), "http://new:2".to_owned());
        apply_command(
            &registry,
            "administrator",
            MembershipChange::SetAddress { node, address, http_url },
        )
    };
    let changed = set_address(node, "new:1").unwrap();
    let [before, after] = [&registry, &changed].map(|registry| registry.get_node(node).unwrap());
    assert_eq!((after.address.as_str(), after.http_url.as_str()), ("new:1", "http://new:2"));
    assert_eq!((&after.name, after.public_key), (&before.name, before.public_key));
    assert_eq!(changed.get_replica_sets(LaneId(0)), registry.get_replica_sets(LaneId(0)));
    assert!(
        set_address(node, "with space:1").is_err() && set_address(NodeId(14), "new:1").is_err()
    );
}
