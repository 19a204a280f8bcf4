//! What a recovery's record changes in the registry.

use veract_protocol::{
    policy::{PolicyAction, PolicyCommand},
    testing::{TestNetwork, derive_key},
    *,
};

const EPOCH: RecoveryEpoch = 1_800_000_000;

fn apply_change(registry: &Registry, change: RegistryChange) -> Result<Registry> {
    registry.apply_record(&registry.build_record(change))
}

fn sign_commands(registry: &Registry) -> [RegistryChange; 2] {
    let (id, key) = (registry.history_id(), derive_key("administrator"));
    let admission = PolicyAction::SetAdmitted(derive_key("revoked").public_key(), true);
    let rotation = MembershipChange::SetAdministrator(derive_key("leaked").public_key());
    [
        RegistryChange::Policy(PolicyCommand::sign(id, &key, 0, admission)),
        RegistryChange::Membership(AdministratorCommand::sign(id, &key, 0, rotation)),
    ]
}

#[test]
fn command_applies_only_in_its_own_history() {
    let backup = TestNetwork::new(Parameters::default());
    let recover = |epoch| {
        let mut network = backup.clone();
        network.record_recovery(epoch);
        network.registry
    };
    let registries = [backup.registry.clone(), recover(EPOCH), recover(EPOCH + 1)];
    for (signed_index, signed_in) in registries.iter().enumerate() {
        for change in sign_commands(signed_in) {
            for (index, registry) in registries.iter().enumerate() {
                assert_eq!(apply_change(registry, change.clone()).is_ok(), index == signed_index);
            }
        }
    }
}

#[test]
fn missing_module_is_absent_until_its_next_upload() {
    let mut network = TestNetwork::new(Parameters::default());
    let module = network.upload_module(b"module");
    let recovery = Recovery { epoch: EPOCH, missing_modules: vec![module, module] };
    network.change_registry(RegistryChange::Recovery(recovery.clone()), None);
    assert!(!network.registry.has_module(module));
    assert!(apply_change(&network.registry, RegistryChange::Recovery(recovery)).is_err());
    network.upload_module(b"module");
    let presence = [0, 1, 2, 3].map(|version| network.registry.has_module_at(module, version));
    assert_eq!(presence, [false, true, false, true]);
}

#[test]
fn recovery_subtracts_each_lost_upload_once_from_its_owner() {
    let owners = ["first", "second"].map(|name| derive_key(name).public_key());
    let [kept, lost] = [b"kept", b"lost"].map(|module| hash_object(module));
    let recover =
        |epoch| RegistryChange::Recovery(Recovery { epoch, missing_modules: vec![lost, lost] });
    let mut registry = TestNetwork::new(Parameters::default()).registry;
    for (change, expected) in [
        (RegistryChange::OwnedModule(kept, owners[0]), [1, 0]),
        (RegistryChange::OwnedModule(lost, owners[0]), [2, 0]),
        (recover(EPOCH), [1, 0]),
        (recover(EPOCH + 1), [1, 0]),
        (RegistryChange::OwnedModule(lost, owners[1]), [1, 1]),
        (recover(EPOCH + 2), [1, 0]),
        (RegistryChange::Module(lost), [1, 0]),
        (recover(EPOCH + 3), [1, 0]),
    ] {
        registry = apply_change(&registry, change).unwrap();
        let rules = owners.map(|owner| registry.policy().find_owner(&owner));
        assert_eq!(rules.map(|rules| rules.map_or(0, |rules| rules.module_count)), expected);
    }
}

#[test]
fn only_a_storage_update_replaces_an_abandoned_registry() {
    let mut recovered = TestNetwork::new(Parameters::default());
    let (genesis, mut abandoned) = (recovered.registry.clone(), recovered.clone());
    let updates = [b"1", b"2"]
        .map(|module| abandoned.change_registry(RegistryChange::Module(hash_object(module)), None));
    let update = recovered.record_recovery(EPOCH);
    assert!(abandoned.registry.apply_update(&update).is_err());
    assert!(!abandoned.registry.is_compatible_with(&recovered.registry));

    let adopted = abandoned.registry.apply_storage_update(&update).unwrap();
    assert!(adopted.is_later_than(&abandoned.registry) && adopted.is_compatible_with(&genesis));
    assert_eq!(adopted.to_update(), Some(update));
    assert!(updates.iter().all(|update| adopted.apply_storage_update(update).is_err()));
}

#[test]
fn generations_ascend_with_terms_and_epochs() {
    let [first, second] = [EPOCH, EPOCH + 1].map(get_first_term);
    let terms = [1, 1_000_000, first.0 + 1, first.0 + 2, second.0 + 1].map(Term);
    let numbers = terms.map(|term| GenerationNumber(0).compute_next(term));
    assert_eq!(numbers[0], GenerationNumber::MIN);
    assert!(numbers.is_sorted_by(|left, right| left.0 + 1_000_000 < right.0));
    let is_earlier = numbers.map(|number| number.precedes_recovery(Term(first.0 + 2)));
    assert_eq!(is_earlier, [true, true, false, false, false]);
}

#[test]
fn lost_revocations_apply_once_and_only_from_the_branch_that_a_recovery_has_abandoned() {
    let [old, new, revoked] = ["old", "new", "revoked"].map(|name| derive_key(name).public_key());
    let backup = TestNetwork::new(Parameters::default());
    let mut abandoned = backup.clone();
    let transfer = PolicyAction::TransferOwnerV2 { old, new, acceptance: None };
    for action in [transfer, PolicyAction::SetAdmitted(revoked, false)] {
        abandoned.change_policy("administrator", action).unwrap();
    }
    let list_keys =
        |network: &TestNetwork| network.registry.list_lost_revocations(&abandoned.registry);
    assert_eq!(list_keys(&backup), []);
    let mut forked = backup.clone();
    forked.upload_module(b"module");
    forked.record_recovery(EPOCH);
    assert_eq!(list_keys(&forked), []);

    let mut network = backup.clone();
    network.record_recovery(EPOCH);
    let mut expected = [old, revoked];
    expected.sort();
    assert_eq!(list_keys(&network), expected);
    let mut rotated = network.clone();
    let [_, rotation] = sign_commands(&rotated.registry);
    rotated.change_registry(rotation, None);
    assert_eq!(list_keys(&rotated), []);

    network.change_registry(RegistryChange::LostRevocations(list_keys(&network)), None);
    let policy = network.registry.policy();
    assert_eq!([old, new, revoked].map(|key| policy.is_revoked(&key)), [true, false, true]);
    assert_eq!(policy.find_successor(&old), None);
    assert_eq!(list_keys(&network), []);
    network.change_policy("administrator", PolicyAction::SetAdmitted(revoked, true)).unwrap();
    assert_eq!(list_keys(&network), []);
}
