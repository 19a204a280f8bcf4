//! The transfer of an owner's rights to another key.

use super::*;

fn build_unaccepted_transfer(old: &str, new: &str) -> PolicyAction {
    TransferOwner { old: get_key(old), new: get_key(new) }
}

impl Fixture {
    fn build_transfer(&self, old: &str, new: &str, acceptor: Option<&str>) -> PolicyAction {
        let (registry, old, new) = (&self.network.registry, get_key(old), get_key(new));
        let digest = registry.policy().compute_acceptance_digest(old, new);
        let acceptance = acceptor.map(|name| derive_key(name).sign(registry.history_id(), digest));
        TransferOwnerV2 { old, new, acceptance }
    }

    fn transfer_owner(&mut self, signer: &str, old: &str, new: &str) -> Result<()> {
        let action = self.build_transfer(old, new, Some(new).filter(|_| signer != ADMINISTRATOR));
        self.network.change_policy(signer, action)
    }

    fn check_new_action(&self, signer: &str, action: PolicyAction) -> Result<()> {
        let registry = &self.network.registry;
        let command = PolicyCommand::sign(registry.history_id(), &derive_key(signer), 0, action);
        registry.policy().check_new_command(&command, Some(registry.version()))
    }

    fn get_holder(&self, owner: &str) -> PublicKey {
        self.network.registry.policy().get_holder(&get_key(owner))
    }

    #[track_caller]
    fn assert_other_holders(&self, holder: &str, expected: &[(&str, &str)]) {
        let expected = expected.iter().map(|(owner, holder)| (get_key(owner), get_key(holder)));
        let actual = self.network.registry.policy().list_other_holders(get_key(holder));
        assert_eq!(actual, expected.collect());
    }

    fn apply_actions(&mut self, signer: &str, actions: &[PolicyAction]) {
        actions.iter().for_each(|action| self.network.change_policy(signer, *action).unwrap());
    }

    fn is_paused(&self) -> bool {
        self.network.registry.policy().is_paused(self.process, Some(get_key("owner")))
    }
}

#[test]
fn replaced_key_loses_every_right_for_ever() {
    let mut fixture = Fixture::new();
    fixture.spawn_controlled_process("owner");
    let (scope, owner) = (Scope::Process(fixture.process), get_key("owner"));
    let bounds = StrangerBounds { max_payload_bytes: Some(1), messages_per_second: None };
    fixture.apply_actions("owner", &[UpdateStrangerBounds(scope, bounds)]);
    assert_error(fixture.transfer_owner("new", "owner", "new"), "neither owner");
    fixture.transfer_owner("owner", "owner", "new").unwrap();
    fixture.apply_actions(ADMINISTRATOR, &[SetAdmitted(owner, true)]);

    let transfer = fixture.build_transfer("owner", "thief", Some("thief"));
    for action in [Pause(scope), Pause(Scope::Owner(owner)), transfer] {
        assert_error(fixture.network.change_policy("owner", action), "was replaced");
    }
    let pass_control = |name| Action::SetController(Some(Controller::Key(get_key(name))));
    for action in [Action::Upgrade(fixture.module), Action::Retire, pass_control("thief")] {
        assert_error(fixture.send_action("owner", action), "was replaced");
    }
    assert_error(fixture.spawn_process("owner"), "was replaced");
    assert_error(fixture.add_module("owner"), "was replaced");
    assert_error(fixture.send_bytes("owner", 2), "other than its owner");
    assert_error(fixture.transfer_owner(ADMINISTRATOR, "new", "owner"), "never regains");
    fixture.send_bytes("new", 2).unwrap();
    fixture.send_action("owner", pass_control("new")).unwrap();
}

#[test]
fn holder_lifts_and_sets_the_rules_of_the_owner_but_not_the_administrators() {
    let mut fixture = Fixture::new();
    let scopes = [
        Scope::Process(fixture.process),
        Scope::Owner(get_key("owner")),
        Scope::Owner(get_key("third")),
    ];
    fixture.apply_actions("owner", &[Pause(scopes[0])]);
    fixture.transfer_owner("owner", "owner", "second").unwrap();
    fixture.transfer_owner("second", "second", "third").unwrap();
    assert!(fixture.is_paused());
    assert_error(fixture.network.change_policy("second", Resume(scopes[0])), "was replaced");
    fixture.apply_actions("third", &[Resume(scopes[0])]);
    for scope in scopes {
        assert!(!fixture.is_paused());
        fixture.apply_actions("third", &[Pause(scope)]);
        let (policy, version) =
            (fixture.network.registry.policy(), fixture.network.registry.version());
        assert!(
            policy.is_paused_since(fixture.process, Some(get_key("owner")), version),
            "{scope}"
        );
        fixture.apply_actions("third", &[Resume(scope)]);
    }
    fixture.apply_actions(ADMINISTRATOR, &[Pause(scopes[1])]);
    fixture.apply_actions("third", &[Resume(scopes[0]), Resume(scopes[2])]);
    assert_error(fixture.send_bytes("third", 0), "paused by the administrator");
}

#[test]
fn transfer_imposes_nothing_on_its_recipient_and_admits_no_key() {
    let mut fixture = Fixture::new();
    let limits = OwnerLimits { max_processes: Some(0), ..Default::default() };
    let key = get_key("stranger");
    fixture.apply_actions(
        ADMINISTRATOR,
        &[SetClosed(true), SetAdmitted(get_key("owner"), true), SetLimits(key, limits)],
    );
    fixture.apply_actions(
        "stranger",
        &[Pause(Scope::Owner(key)), build_unaccepted_transfer("stranger", "owner")],
    );
    fixture.spawn_process("owner").unwrap();
    assert!(!fixture.is_paused() && !fixture.network.registry.policy().is_admitted(&key));

    fixture.transfer_owner("owner", "owner", "new").unwrap();
    assert_error(fixture.spawn_process("new"), "is not admitted");
    assert!(!fixture.network.registry.policy().has_output_rules(&get_key("owner")));
    let size = DEFAULT_STRANGER_PAYLOAD_BYTES as usize + 1;
    assert_error(fixture.send_bytes("owner", size), "other than its owner");
    assert!(fixture.count_admitted("owner", 0) < 5_000);
    assert_eq!(fixture.count_admitted("new", size), 10_000);
}

#[test]
fn administrator_takes_an_owner_from_a_thief_with_its_admission_and_limits() {
    let mut fixture = Fixture::new();
    let (owner, scope) = (get_key("owner"), Scope::Process(fixture.process));
    let limits = OwnerLimits { max_processes: Some(1), ..Default::default() };
    fixture.apply_actions(
        ADMINISTRATOR,
        &[SetClosed(true), SetAdmitted(owner, true), SetLimits(owner, limits)],
    );
    fixture.transfer_owner("owner", "owner", "thief").unwrap();
    fixture.apply_actions("thief", &[Pause(scope)]);
    fixture.transfer_owner(ADMINISTRATOR, "owner", "new").unwrap();
    fixture.apply_actions("new", &[Resume(scope)]);
    fixture.apply_actions("thief", &[Pause(scope), Pause(Scope::Owner(get_key("thief")))]);
    assert!(!fixture.is_paused());
    assert_error(fixture.transfer_owner("thief", "owner", "thief"), "neither owner");
    fixture.spawn_process("new").unwrap();
    assert_error(fixture.spawn_process("new"), "limit of 1 processes");
    assert_error(
        fixture.transfer_owner(ADMINISTRATOR, ADMINISTRATOR, "new"),
        "rotate-administrator",
    );
}

#[test]
fn command_that_was_refused_before_a_transfer_needs_a_new_confirmation() {
    let mut fixture = Fixture::new();
    let (history_id, version) =
        (fixture.network.registry.history_id(), fixture.network.registry.version());
    let command = PolicyCommand::sign(
        history_id,
        &derive_key("new"),
        0,
        Pause(Scope::Owner(get_key("owner"))),
    );
    fixture.transfer_owner("owner", "owner", "new").unwrap();
    let policy = fixture.network.registry.policy();
    assert_error(policy.check_new_command(&command, Some(version)), "needs a confirmation");
    policy.check_new_command(&command, Some(version + 1)).unwrap();
}

#[test]
fn only_the_administrator_lets_a_key_hold_many_owners() {
    let mut fixture = Fixture::new();
    let get_name = |index: u64| format!("key {index}");
    for index in 0..MAX_RECEIVED_OWNER_COUNT {
        fixture.transfer_owner(&get_name(index), &get_name(index), &get_name(index + 1)).unwrap();
    }
    let last = get_name(MAX_RECEIVED_OWNER_COUNT);
    assert_error(fixture.transfer_owner(&last, &last, "new"), "only the administrator");
    fixture.transfer_owner(ADMINISTRATOR, &last, "new").unwrap();
    assert_eq!(fixture.network.registry.policy().get_holder(&get_key("key 0")), get_key("new"));
}

#[test]
fn owner_transfers_only_with_the_signature_of_the_new_key() {
    let mut fixture = Fixture::new();
    for acceptor in [None, Some("stranger")] {
        let action = fixture.build_transfer("stranger", "owner", acceptor);
        assert_error(fixture.network.change_policy("stranger", action), "has not signed");
    }
    let action = build_unaccepted_transfer("stranger", "owner");
    assert_error(fixture.check_new_action("stranger", action), "has not signed");
}

#[test]
fn acceptance_is_valid_for_one_transfer_of_one_owner() {
    let mut fixture = Fixture::new();
    fixture.transfer_owner("owner", "owner", "seller").unwrap();
    let sale = fixture.build_transfer("owner", "buyer", Some("buyer"));
    let TransferOwnerV2 { new, acceptance, .. } = sale else { unreachable!() };
    let other_sale = TransferOwnerV2 { old: get_key("seller"), new, acceptance };
    assert_error(fixture.network.change_policy("seller", other_sale), "has not signed");
    fixture.apply_actions("seller", &[sale]);
    fixture.transfer_owner("buyer", "owner", "seller").unwrap();
    assert_error(fixture.network.change_policy("seller", sale), "has not signed");
}

#[test]
fn stored_transfers_of_a_stranger_do_not_prevent_a_rotation() {
    let mut fixture = Fixture::new();
    for name in (0..MAX_RECEIVED_OWNER_COUNT).map(|index| format!("key {index}")) {
        fixture.apply_actions(&name, &[build_unaccepted_transfer(&name, "owner")]);
    }
    fixture.transfer_owner("owner", "owner", "second").unwrap();
    fixture.transfer_owner("second", "second", "third").unwrap();
    assert_eq!(["owner", "key 0"].map(|name| fixture.get_holder(name)), [get_key("third"); 2]);
}

#[test]
fn administrator_takes_back_every_owner_that_the_stolen_key_held() {
    let mut fixture = Fixture::new();
    fixture.transfer_owner("owner", "owner", "stolen").unwrap();
    fixture.transfer_owner("stolen", "stolen", "thief").unwrap();
    fixture.transfer_owner("thief", "owner", "accomplice").unwrap();
    fixture.transfer_owner(ADMINISTRATOR, "stolen", "new").unwrap();
    fixture.assert_other_holders("new", &[("thief", "thief"), ("accomplice", "accomplice")]);
    fixture.apply_actions("accomplice", &[Pause(Scope::Process(fixture.process))]);
    assert!(!fixture.is_paused());
    fixture.apply_actions("new", &[Pause(Scope::Process(fixture.process))]);
    assert!(fixture.is_paused());
}

#[test]
fn holder_of_a_replaced_key_takes_back_no_owner() {
    let mut fixture = Fixture::new();
    fixture.transfer_owner("owner", "owner", "second").unwrap();
    fixture.transfer_owner("second", "second", "seller").unwrap();
    fixture.transfer_owner("seller", "owner", "buyer").unwrap();
    fixture.transfer_owner("seller", "second", "new").unwrap();
    assert_eq!(fixture.get_holder("owner"), get_key("buyer"));
}

#[test]
fn owners_that_the_administrator_does_not_take_back_are_listed() {
    let mut fixture = Fixture::new();
    fixture.transfer_owner("owner", "owner", "stolen").unwrap();
    fixture.transfer_owner("stolen", "owner", "thief").unwrap();
    fixture.transfer_owner(ADMINISTRATOR, "stolen", "new").unwrap();
    fixture.assert_other_holders("new", &[("owner", "thief")]);

    let mut fixture = Fixture::new();
    fixture.transfer_owner("owner", "owner", "stolen").unwrap();
    fixture.transfer_owner("stolen", "stolen", "thief").unwrap();
    fixture.transfer_owner(ADMINISTRATOR, "owner", "new").unwrap();
    fixture.assert_other_holders("new", &[("stolen", "thief"), ("thief", "thief")]);
}

#[test]
fn stored_transfers_keep_their_effect_until_the_administrator_repeats_its_own() {
    let mut fixture = Fixture::new();
    let recovery = build_unaccepted_transfer("stolen", "new");
    fixture.apply_actions("owner", &[build_unaccepted_transfer("owner", "stolen")]);
    fixture.apply_actions("stolen", &[build_unaccepted_transfer("stolen", "thief")]);
    assert_error(fixture.check_new_action(ADMINISTRATOR, recovery), "only in stored records");
    fixture.apply_actions(ADMINISTRATOR, &[recovery]);
    assert_eq!(
        ["owner", "stolen"].map(|name| fixture.get_holder(name)),
        ["thief", "new"].map(get_key)
    );
    fixture.transfer_owner(ADMINISTRATOR, "stolen", "new").unwrap();
    assert_eq!(fixture.get_holder("owner"), get_key("new"));
}

#[test]
fn transfer_to_a_revoked_key_is_refused_and_does_not_apply_later() {
    let mut fixture = Fixture::new();
    fixture.apply_actions(ADMINISTRATOR, &[SetAdmitted(get_key("new"), false)]);
    let action = fixture.build_transfer("owner", "new", Some("new"));
    assert_error(fixture.check_new_action("owner", action), "was revoked");
    let (history_id, version) =
        (fixture.network.registry.history_id(), fixture.network.registry.version());
    let command = PolicyCommand::sign(history_id, &derive_key("owner"), 0, action);
    fixture.apply_actions(ADMINISTRATOR, &[SetAdmitted(get_key("new"), true)]);
    let outcome = fixture.network.registry.policy().check_new_command(&command, Some(version));
    assert_error(outcome, "needs a confirmation");
    fixture.check_new_action("owner", action).unwrap();
}

#[test]
fn administrator_admits_the_owners_that_it_transfers_to_itself() {
    let mut fixture = Fixture::new();
    let owner = get_key("owner");
    fixture.apply_actions(ADMINISTRATOR, &[SetClosed(true), SetAdmitted(owner, false)]);
    fixture.transfer_owner(ADMINISTRATOR, "owner", ADMINISTRATOR).unwrap();
    let policy = fixture.network.registry.policy();
    assert!(!policy.has_output_rules(&owner) && policy.is_revoked(&owner));
    assert!(!policy.find_owner(&get_key(ADMINISTRATOR)).unwrap().is_admitted);
}

#[test]
fn repeated_transfer_of_the_administrator_undoes_no_later_one() {
    for first_signer in [ADMINISTRATOR, "second"] {
        let mut fixture = Fixture::new();
        fixture.transfer_owner("owner", "owner", "second").unwrap();
        fixture.transfer_owner(first_signer, "second", "new").unwrap();
        fixture.transfer_owner("new", "owner", "buyer").unwrap();
        fixture.transfer_owner(ADMINISTRATOR, "second", "new").unwrap();
        assert_eq!(fixture.get_holder("owner"), get_key("buyer"));
    }
}
