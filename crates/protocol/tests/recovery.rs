//! What a recovery's record changes in the registry.

#[macro_use]
#[path = "../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::{
    policy::{OwnerLimits, PolicyAction, PolicyCommand, Scope},
    testing::{TestNetwork, build_descriptor, derive_key},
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

/// Returns the registry of `network` after `action` of the administrator, with its certificate.
fn certify_action(network: &mut TestNetwork, action: PolicyAction) -> Registry {
    let registry = &network.registry;
    let (key, genesis) = (derive_key("administrator"), registry.genesis().clone());
    let sequence = registry.policy().get_next_sequence(&key.public_key());
    let command = PolicyCommand::sign(registry.history_id(), &key, sequence, action);
    let proof = network.change_registry(RegistryChange::Policy(command), None).proof;
    let records = network.registry.get_records_after(0).cloned().collect();
    let update = RegistryUpdate { base_version: 0, records, proof };
    Registry::new(genesis).unwrap().apply_update(&update).unwrap()
}

/// Returns whether `abandoned` has changed the registry of `network`.
fn repeat_revocations(network: &mut TestNetwork, abandoned: &Registry) -> bool {
    let change = network.registry.plan_lost_revocations(abandoned);
    change
        .map(|change| network.change_registry(RegistryChange::LostRevocations(change), None))
        .is_some()
}

#[test]
fn lost_revocations_apply_once_and_only_from_the_branch_that_a_recovery_has_abandoned() {
    let [old, new, revoked] = ["old", "new", "revoked"].map(|name| derive_key(name).public_key());
    let backup = TestNetwork::new(Parameters::default());
    let mut lost = backup.clone();
    certify_action(&mut lost, PolicyAction::TransferOwnerV2 { old, new, acceptance: None });
    let abandoned = certify_action(&mut lost, PolicyAction::SetAdmitted(revoked, false));
    assert!(!repeat_revocations(&mut backup.clone(), &abandoned));
    let mut forked = backup.clone();
    forked.upload_module(b"module");
    forked.record_recovery(EPOCH);
    assert!(!repeat_revocations(&mut forked, &abandoned));

    let mut network = backup.clone();
    network.record_recovery(EPOCH);
    assert!(repeat_revocations(&mut network, &abandoned));
    let policy = network.registry.policy();
    assert_eq!([old, new, revoked].map(|key| policy.is_revoked(&key)), [true, false, true]);
    assert_eq!(policy.find_successor(&old), None);
    assert!(!repeat_revocations(&mut network, &abandoned));
    network.change_policy("administrator", PolicyAction::SetAdmitted(revoked, true)).unwrap();
    assert!(!repeat_revocations(&mut network, &abandoned));
}

#[test]
fn lost_revocations_apply_after_a_rotation_unless_the_replaced_key_has_forged_them() {
    let key = derive_key("revoked").public_key();
    let backup = TestNetwork::new(Parameters::default());
    let abandoned = certify_action(&mut backup.clone(), PolicyAction::SetAdmitted(key, false));
    let mut forger = backup.clone();
    let original_nodes = forger.registry.get_replicas(LaneId::CONTROL).to_vec();
    let addition = MembershipChange::Add(build_descriptor(NodeRole::Storage, 1_000));
    for change in
        [addition].into_iter().chain(original_nodes.into_iter().map(MembershipChange::Remove))
    {
        let (registry, key) = (&forger.registry, derive_key("administrator"));
        let command = AdministratorCommand::sign(
            registry.history_id(),
            &key,
            registry.command_count(),
            change,
        );
        forger.change_registry(RegistryChange::Membership(command), None);
    }
    let forged = certify_action(&mut forger, PolicyAction::SetAdmitted(key, false));

    let mut network = backup.clone();
    network.record_recovery(EPOCH);
    assert!(repeat_revocations(&mut network.clone(), &forged));
    let [_, rotation] = sign_commands(&network.registry);
    network.change_registry(rotation, None);
    assert!(!repeat_revocations(&mut network, &forged));
    assert!(repeat_revocations(&mut network, &abandoned));
    assert!(network.registry.policy().is_revoked(&key));
}

#[test]
fn longest_part_of_an_abandoned_history_decides_in_either_order() {
    let key = derive_key("revoked").public_key();
    for was_admitted in [false, true] {
        let mut backup = TestNetwork::new(Parameters::default());
        backup.change_policy("administrator", PolicyAction::SetClosed(true)).unwrap();
        if was_admitted {
            backup.change_policy("administrator", PolicyAction::SetAdmitted(key, true)).unwrap();
        }
        let mut lost = backup.clone();
        let [prefix, whole] = [false, true].map(|is_admitted| {
            certify_action(&mut lost, PolicyAction::SetAdmitted(key, is_admitted))
        });
        backup.record_recovery(EPOCH);
        for order in [[&prefix, &whole, &prefix], [&whole, &prefix, &whole]] {
            let mut network = backup.clone();
            order.iter().for_each(|abandoned| _ = repeat_revocations(&mut network, abandoned));
            let policy = network.registry.policy();
            assert_eq!((policy.is_revoked(&key), policy.is_admitted(&key)), (false, was_admitted));
        }
        // The administrator's own revocation stays.
        repeat_revocations(&mut backup, &prefix);
        backup.change_policy("administrator", PolicyAction::SetAdmitted(key, false)).unwrap();
        repeat_revocations(&mut backup, &whole);
        assert!(backup.registry.policy().is_revoked(&key));
    }
}

#[test]
fn late_copy_of_an_abandoned_history_restores_its_pauses_and_limits() {
    let owner = derive_key("owner").public_key();
    let limits = OwnerLimits { bytes_per_second: Some(4_000), ..OwnerLimits::default() };
    let mut network = TestNetwork::new(Parameters::default());
    let mut lost = network.clone();
    certify_action(&mut lost, PolicyAction::Pause(Scope::Owner(owner)));
    let abandoned = certify_action(&mut lost, PolicyAction::SetLimits(owner, limits));
    let list_effects = |registry: &Registry| {
        let policy = registry.policy();
        [
            policy.find_owner_pause(owner).is_some(),
            policy.find_owner(&owner).is_some_and(|owner| owner.limits == limits),
        ]
    };
    assert_eq!(list_effects(&abandoned), [true; 2]);

    network.record_recovery(EPOCH);
    assert!(repeat_revocations(&mut network, &abandoned));
    for has_effect in list_effects(&network.registry) {
        expect_failure!(assert!(has_effect));
    }
}
