#[macro_use]
#[path = "../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

#[path = "policy/transfers.rs"]
mod transfers;

use veract_protocol::{
    admission::{ShardSnapshot, ShardState},
    policy::{PolicyAction::*, *},
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};

const ADMINISTRATOR: &str = "administrator";

fn get_key(name: &str) -> PublicKey {
    derive_key(name).public_key()
}

/// A scheduler's view of shard 0, which has one process of "owner".
struct Fixture {
    network: TestNetwork,
    state: ShardState,
    limiter: ClientLimiter,
    module: Hash,
    process: ProcessId,
    now: u64,
}

impl Fixture {
    fn new() -> Self {
        let mut network = TestNetwork::new(Parameters::default());
        let (module, state) =
            (network.upload_module(b"module"), ShardState::new(network.registry.network_id()));
        let (limiter, process) = (ClientLimiter::default(), ProcessId([0; 24]));
        let mut fixture = Self { network, state, limiter, module, process, now: SECOND };
        fixture.process = fixture.spawn_process("owner").unwrap();
        fixture
    }

    fn spawn_process(&mut self, owner: &str) -> Result<ProcessId> {
        let message = self.network.sign_spawn(&derive_key(owner), ShardId(0), self.module, b"");
        let process = message.target;
        self.submit_message(message.into()).map(|()| process)
    }

    /// Replaces `process` with one of "owner" that `controller` controls.
    fn spawn_controlled_process(&mut self, controller: &str) {
        let (key, controller) = (get_key("owner"), Some(Controller::Key(get_key(controller))));
        let spawn = Spawn { controller, ..Spawn::new(self.module, key) };
        self.process = spawn.derive_process_id(ShardId(0), Creator::Key { key, nonce: 0 }, b"");
        self.send_action("owner", Action::Spawn(spawn)).unwrap();
    }

    fn send_bytes(&mut self, sender: &str, size: usize) -> Result<()> {
        let message = self.network.sign_message(&derive_key(sender), self.process, &vec![0; size]);
        self.submit_message(message.into())
    }

    fn send_action(&mut self, sender: &str, action: Action) -> Result<()> {
        let key = derive_key(sender);
        let message = self.network.sign_message(&key, self.process, b"");
        self.submit_message(ClientMessage { body: Body::new(action, ""), ..message }.into())
    }

    /// Returns how many messages of `size` bytes pass in 10 s, of 1,000 per second.
    fn count_admitted(&mut self, sender: &str, size: usize) -> usize {
        let message: Message =
            self.network.sign_message(&derive_key(sender), self.process, &vec![0; size]).into();
        let is_admitted = |_: &u32| {
            self.now += MILLISECOND;
            self.charge_message(&message).is_ok()
        };
        (0..10_000).filter(is_admitted).count()
    }

    fn charge_message(&mut self, message: &Message) -> Result<()> {
        let (policy, head) =
            (self.network.registry.policy(), self.state.get_head(message.target()).unwrap());
        self.limiter.check_message(policy, self.now, &self.state, message)?;
        self.limiter.record_message(policy, self.now, &head, message);
        Ok(())
    }

    fn submit_message(&mut self, message: Message) -> Result<()> {
        self.charge_message(&message)?;
        let head = self.state.get_head(message.target()).unwrap();
        self.state.append_entry(&self.network.build_entry(message), head);
        Ok(())
    }

    fn add_module(&self, owner: &str) -> Result<Registry> {
        let change = RegistryChange::OwnedModule(hash_object(owner.as_bytes()), get_key(owner));
        self.network.registry.apply_record(&self.network.registry.build_record(change))
    }
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let text = result.unwrap_err().to_string();
    assert!(text.contains(expected_text), "{text}");
}

#[test]
fn only_the_owner_and_the_administrator_pause_and_only_the_administrator_lifts_its_own() {
    let mut fixture = Fixture::new();
    let (process, owner) = (Scope::Process(fixture.process), Scope::Owner(get_key("owner")));
    assert_error(fixture.network.change_policy("stranger", Pause(owner)), "neither owner");
    fixture.network.change_policy("stranger", Pause(process)).unwrap();
    fixture.send_bytes("stranger", 0).unwrap();
    for scope in [process, owner] {
        fixture.network.change_policy("owner", Pause(scope)).unwrap();
        fixture.network.change_policy("stranger", Resume(process)).unwrap();
        assert_error(fixture.send_bytes("owner", 0), "paused by the owner");
        fixture.network.change_policy(ADMINISTRATOR, Pause(scope)).unwrap();
        for lifted in [scope, process] {
            assert_error(fixture.network.change_policy("owner", Resume(lifted)), "who alone");
        }
        assert_error(fixture.send_bytes("stranger", 0), "paused by the administrator");
        assert_eq!(fixture.spawn_process("owner").is_ok(), scope == process);
        fixture.network.change_policy(ADMINISTRATOR, Resume(scope)).unwrap();
        fixture.send_bytes("stranger", 0).unwrap();
    }
}

#[test]
fn command_cannot_be_replayed_altered_or_signed_without_authority() {
    let mut network = TestNetwork::new(Parameters::default());
    let (key, scope) = (get_key("owner"), Scope::Owner(get_key("owner")));
    for action in [SetClosed(true), SetAdmitted(key, true), SetLimits(key, Default::default())] {
        assert_error(network.change_policy("owner", action), "not the administrator");
    }
    let command =
        PolicyCommand::sign(network.registry.network_id(), &derive_key("owner"), 0, Pause(scope));
    let apply_command = |registry: &Registry, command| {
        registry.apply_record(&registry.build_record(RegistryChange::Policy(command)))
    };
    let altered = PolicyCommand { action: Resume(scope), ..command.clone() };
    assert_error(apply_command(&network.registry, altered), "invalid signature");
    let registry = apply_command(&network.registry, command.clone()).unwrap();
    assert!(registry.policy().has_command(&command));
    assert_error(apply_command(&registry, command), "is 0, expected 1");
}

#[test]
fn closed_network_admits_listed_keys_and_bounds_the_others() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.count_admitted("stranger", 100_000), 10_000);
    fixture.network.change_policy(ADMINISTRATOR, SetClosed(true)).unwrap();
    assert_error(fixture.spawn_process("user"), "not admitted");
    assert_error(fixture.add_module("user"), "not admitted");
    assert_error(fixture.network.registry.policy().check_upload(None), "must be signed");
    assert_error(fixture.send_bytes("user", 16_385), "above the limit of 16384");
    assert!((640..=710).contains(&fixture.count_admitted("user", 768)));
    fixture.network.change_policy(ADMINISTRATOR, SetAdmitted(get_key("user"), true)).unwrap();
    fixture.spawn_process("user").unwrap();
    fixture.add_module("user").unwrap();
    assert_eq!(fixture.count_admitted("user", 100_000), 10_000);
}

#[test]
fn stranger_at_the_rate_bound_does_not_keep_out_other_bidders_or_the_owner() {
    let mut fixture = Fixture::new();
    let bounds = StrangerBounds { max_payload_bytes: Some(64), messages_per_second: Some(100) };
    let action = SetStrangerBounds(Scope::Process(fixture.process), Some(bounds));
    fixture.network.change_policy("owner", action).unwrap();
    assert_error(fixture.send_bytes("spammer", 65), "is 65, above the limit of 64");
    assert!((1_000..=1_100).contains(&fixture.count_admitted("spammer", 64)));
    let admitted = (0..200).filter(|index| fixture.send_bytes(&index.to_string(), 64).is_ok());
    assert!((45..=55).contains(&admitted.count()));
    assert_error(fixture.send_bytes("spammer", 0), "accepts 100 messages per second");
    assert_eq!(fixture.count_admitted("owner", 1_000), 10_000);
}

#[test]
fn bounds_of_the_administrator_and_of_the_owner_both_apply() {
    let strict = StrangerBounds { max_payload_bytes: Some(8), messages_per_second: None };
    let loose = StrangerBounds { max_payload_bytes: Some(64), messages_per_second: Some(1_000) };
    for [first, second] in [[ADMINISTRATOR, "owner"], ["owner", ADMINISTRATOR]] {
        for scope_indexes in [[0, 0], [0, 1], [1, 0], [1, 1]] {
            let mut fixture = Fixture::new();
            let scopes = [Scope::Owner(get_key("owner")), Scope::Process(fixture.process)];
            let [first_scope, second_scope] = scope_indexes.map(|index| scopes[index]);
            let steps = [
                (first, first_scope, Some(strict), 8),
                (second, second_scope, None, 8),
                (second, second_scope, Some(StrangerBounds::default()), 8),
                (second, second_scope, Some(loose), 8),
                (first, first_scope, None, 64),
            ];
            for (signer, scope, bounds, limit) in steps {
                fixture.network.change_policy(signer, SetStrangerBounds(scope, bounds)).unwrap();
                fixture.send_bytes("stranger", limit).unwrap();
                let expected_text = format!("above the limit of {limit} ");
                assert_error(fixture.send_bytes("stranger", limit + 1), &expected_text);
            }
        }
    }
}

#[test]
fn administrator_limits_bytes_processes_and_modules() {
    let (mut fixture, owner) = (Fixture::new(), get_key("owner"));
    let limits = OwnerLimits {
        bytes_per_second: Some(102_400),
        max_processes: Some(2),
        max_modules: Some(0),
        max_cascade_bytes: None,
    };
    fixture.network.change_policy(ADMINISTRATOR, SetLimits(owner, limits)).unwrap();
    assert_error(fixture.add_module("owner"), "is 1, above the limit of 0");
    fixture.spawn_process("owner").unwrap();
    assert_error(fixture.spawn_process("owner"), "limit of 2 processes");
    assert!((1_000..=1_101).contains(&fixture.count_admitted("owner", 768)));
    let usage = Usage::Processes { process_count: 2, shard_count: 2 };
    fixture.network.change_registry(RegistryChange::Usage(owner, usage), None);
    assert!((500..=551).contains(&fixture.count_admitted("stranger", 768)));
}

#[test]
fn closed_genesis_appends_its_keys_to_the_open_encoding() {
    let open = build_genesis(Parameters::default(), 1, 3, 1);
    let closed = open.clone().close_network(vec![get_key("owner")]);
    let suffix = encode(&vec![get_key("owner")]);
    assert_eq!(encode(&closed), [&[2], &encode(&open)[1..], &suffix].concat());
    assert_eq!(decode::<Genesis>(&encode(&closed)).unwrap(), closed);
    assert_error(Registry::new(Genesis { version: 1, ..closed.clone() }), "genesis version is 1");
    let registry = Registry::new(closed).unwrap();
    let is_admitted = |name| registry.policy().is_admitted(&get_key(name));
    assert_eq!(["owner", ADMINISTRATOR, "stranger"].map(is_admitted), [true, true, false]);
}

#[test]
fn large_messages_yield_only_while_other_owners_are_busy() {
    let mut fixture = Fixture::new();
    let other = fixture.spawn_process("other").unwrap();
    let small = fixture.network.sign_message(&derive_key("other"), other, b"").into();
    let large = fixture.network.sign_message(&derive_key("owner"), fixture.process, &[0; 1 << 20]);
    let large = large.into();
    let mut count_large_messages = |small_count| {
        let is_admitted = |_: &u32| {
            fixture.now += 10 * MILLISECOND;
            (0..small_count).for_each(|_| fixture.charge_message(&small).unwrap());
            fixture.charge_message(&large).is_ok()
        };
        (0..1_000).filter(is_admitted).count()
    };
    assert_eq!(count_large_messages(4), 1_000);
    assert!((40..=46).contains(&count_large_messages(500)));
    assert!(count_large_messages(0) >= 800);
}

#[test]
fn unadmitted_controller_replaces_code_only_while_the_owner_is_admitted() {
    let mut fixture = Fixture::new();
    let [owner, heir] = ["owner", "heir"].map(get_key);
    let upgrade = Action::Upgrade(fixture.module);
    let pass_control = |controller| Action::SetController(Some(controller));
    for action in [SetAdmitted(owner, true), SetAdmitted(heir, true), SetClosed(true)] {
        fixture.network.change_policy(ADMINISTRATOR, action).unwrap();
    }
    fixture.send_action("controller", upgrade.clone()).unwrap();
    fixture.network.change_policy(ADMINISTRATOR, SetAdmitted(owner, false)).unwrap();
    for action in [
        upgrade.clone(),
        pass_control(Controller::Key(get_key("unlisted"))),
        pass_control(Controller::Process(fixture.process)),
    ] {
        assert_error(fixture.send_action("controller", action), "not admitted");
    }
    for action in [pass_control(Controller::Key(heir)), Action::SetController(None), Action::Retire]
    {
        fixture.send_action("controller", action).unwrap();
    }
    fixture.send_action("heir", upgrade).unwrap();
}

#[test]
fn revoked_key_has_only_the_rights_of_a_stranger() {
    for (is_closed, revoked) in [(false, "owner"), (true, "owner"), (false, "user"), (true, "user")]
    {
        let mut fixture = Fixture::new();
        let [owner, heir, key] = ["owner", "heir", revoked].map(get_key);
        let setup = [SetAdmitted(owner, true), SetAdmitted(heir, true), SetClosed(is_closed)];
        for action in setup.into_iter().chain([SetAdmitted(key, false)]) {
            fixture.network.change_policy(ADMINISTRATOR, action).unwrap();
        }
        for action in [
            Action::Upgrade(fixture.module),
            Action::SetController(Some(Controller::Key(heir))),
            Action::SetController(None),
            Action::Retire,
        ] {
            assert_error(fixture.send_action(revoked, action.clone()), "was revoked");
            fixture.send_action("heir", action).unwrap();
        }
        assert_error(fixture.spawn_process(revoked), "was revoked");

        let bounds = StrangerBounds { max_payload_bytes: Some(8), messages_per_second: Some(10) };
        let action = UpdateStrangerBounds(Scope::Owner(owner), bounds);
        fixture.network.change_policy(ADMINISTRATOR, action).unwrap();
        assert_error(fixture.send_bytes(revoked, 9), "above the limit of 8");
        assert!((100..=110).contains(&fixture.count_admitted(revoked, 8)));

        let registry = &fixture.network.registry;
        for scope in [Scope::Process(fixture.process), Scope::Owner(key)] {
            for action in [
                Pause(scope),
                Resume(scope),
                SetStrangerBounds(scope, Some(bounds)),
                UpdateStrangerBounds(scope, bounds),
                ResetStrangerBounds(scope),
                Unthrottle(key),
            ] {
                let command =
                    PolicyCommand::sign(registry.history_id(), &derive_key(revoked), 0, action);
                let version = Some(registry.version());
                assert_error(registry.policy().check_new_command(&command, version), "was revoked");
            }
        }
    }
}

#[test]
fn stored_commands_of_a_revoked_key_apply_until_the_administrator_lifts_them() {
    let mut fixture = Fixture::new();
    let owner = get_key("owner");
    for action in [SetClosed(true), SetAdmitted(owner, false)] {
        fixture.network.change_policy(ADMINISTRATOR, action).unwrap();
    }
    let bounds = StrangerBounds { max_payload_bytes: None, messages_per_second: Some(0) };
    for scope in [Scope::Process(fixture.process), Scope::Owner(owner)] {
        fixture.network.change_policy("owner", Pause(scope)).unwrap();
        fixture.network.change_policy("owner", Resume(scope)).unwrap();
        fixture.send_bytes("heir", 0).unwrap();
        fixture.network.change_policy("owner", Pause(scope)).unwrap();
        assert_error(fixture.send_bytes("heir", 0), "paused by the owner");
        fixture.network.change_policy(ADMINISTRATOR, Resume(scope)).unwrap();
        fixture.network.change_policy("owner", SetStrangerBounds(scope, Some(bounds))).unwrap();
        assert_error(fixture.send_bytes("heir", 0), "only from its owner");
        fixture.network.change_policy(ADMINISTRATOR, ResetStrangerBounds(scope)).unwrap();
        fixture.send_bytes("heir", 0).unwrap();
    }
    assert_error(fixture.network.change_policy("owner", Unthrottle(owner)), "not admitted");
}

#[test]
fn owner_resets_only_its_own_bounds() {
    let mut fixture = Fixture::new();
    for scope in [Scope::Process(fixture.process), Scope::Owner(get_key("owner"))] {
        for (signer, limit) in [(ADMINISTRATOR, 64), ("owner", 8)] {
            let bounds = StrangerBounds { max_payload_bytes: Some(limit), ..Default::default() };
            fixture.network.change_policy(signer, UpdateStrangerBounds(scope, bounds)).unwrap();
        }
        fixture.network.change_policy("owner", ResetStrangerBounds(scope)).unwrap();
        assert_error(fixture.send_bytes("stranger", 65), "above the limit of 64");
        fixture.network.change_policy(ADMINISTRATOR, ResetStrangerBounds(scope)).unwrap();
        fixture.send_bytes("stranger", 65).unwrap();
    }
}

#[test]
fn omitted_bound_keeps_its_value() {
    let payload = StrangerBounds { max_payload_bytes: Some(768), messages_per_second: None };
    let rate = StrangerBounds { max_payload_bytes: None, messages_per_second: Some(5) };
    let signers = [["owner"; 2], [ADMINISTRATOR; 2], ["owner", ADMINISTRATOR]];
    for ([first, second], scope_indexes) in
        signers.into_iter().flat_map(|keys| [[0, 0], [0, 1], [1, 0], [1, 1]].map(|row| (keys, row)))
    {
        for order in [[payload, rate], [rate, payload]] {
            let mut fixture = Fixture::new();
            let [owner, user] = ["owner", "user"].map(get_key);
            for action in [SetAdmitted(owner, true), SetAdmitted(user, true), SetClosed(true)] {
                fixture.network.change_policy(ADMINISTRATOR, action).unwrap();
            }
            let scopes = [Scope::Owner(owner), Scope::Process(fixture.process)];
            let [first_action, second_action] =
                [0, 1].map(|step| UpdateStrangerBounds(scopes[scope_indexes[step]], order[step]));
            fixture.network.change_policy(first, first_action).unwrap();
            if order[0] == rate {
                assert_error(fixture.send_bytes("stranger", 16_385), "above the limit of 16384");
                fixture.send_bytes("user", 16_385).unwrap();
            } else {
                assert!((640..=710).contains(&fixture.count_admitted("stranger", 768)));
            }
            fixture.network.change_policy(second, second_action).unwrap();
            assert_error(fixture.send_bytes("stranger", 769), "above the limit of 768");
            assert!((45..=55).contains(&fixture.count_admitted("stranger", 768)));
        }
    }
}

#[test]
fn unlisted_key_pauses_only_if_the_closed_network_has_been_open() {
    let genesis = build_genesis(Parameters::default(), 1, 3, 1).close_network(Vec::new());
    let mut network = TestNetwork::from_genesis(genesis);
    let pause = Pause(Scope::Owner(get_key("owner")));
    assert_error(network.change_policy("owner", pause), "not admitted");
    for is_closed in [false, true] {
        network.change_policy(ADMINISTRATOR, SetClosed(is_closed)).unwrap();
    }
    network.change_policy("owner", pause).unwrap();
}

/// The registry and the limiter of the control lane's leader.
struct ControlLane {
    registry: Registry,
    limiter: RecordLimiter,
    now: u64,
}

impl ControlLane {
    fn apply_action(&mut self, key: &SecretKey, action: PolicyAction) -> Result<()> {
        self.apply_owner_action(key, action, None)
    }

    fn apply_owner_action(
        &mut self,
        key: &SecretKey,
        action: PolicyAction,
        process_age: Option<u64>,
    ) -> Result<()> {
        let sequence = self.registry.policy().get_next_sequence(&key.public_key());
        let command = PolicyCommand::sign(self.registry.network_id(), key, sequence, action);
        let record = self.registry.build_record(RegistryChange::Policy(command));
        let next = self.registry.apply_record(&record)?;
        self.limiter.admit_change(&self.registry, self.now, &record.change, process_age)?;
        self.registry = next;
        Ok(())
    }

    /// Alternates `Resume` and `Pause` until an error, and returns the number of accepted commands.
    fn exhaust_commands(&mut self, key: &SecretKey) -> usize {
        let scope = Scope::Owner(key.public_key());
        let actions = [Resume(scope), Pause(scope)].into_iter().cycle().take(3_000);
        actions.take_while(|action| self.apply_action(key, *action).is_ok()).count()
    }
}

#[test]
fn command_totals_start_a_rate_limit_and_block_no_key() {
    let registry = TestNetwork::new(Parameters::default()).registry;
    let mut lane = ControlLane { registry, limiter: RecordLimiter::default(), now: 0 };
    let keys = Vec::from_iter((0..10).map(|index| derive_key(&format!("flooder {index}"))));
    let counts = Vec::from_iter(keys.iter().map(|key| lane.exhaust_commands(key)));
    // Of the commands after a total, the 100 resumptions are charged, and the pauses are not.
    assert_eq!(counts[..9], [2_200; 9]);
    // The last key has also emptied the bucket that unlisted keys share.
    assert_eq!(counts[9], 20_000 - 9 * 2_200 + 200);
    let [administrator, owner, admitted] = [ADMINISTRATOR, "owner", "admitted"].map(derive_key);
    lane.apply_action(&administrator, SetAdmitted(admitted.public_key(), true)).unwrap();
    assert_eq!(lane.exhaust_commands(&admitted), 200);
    let refusal = lane.apply_action(&owner, Resume(Scope::Owner(owner.public_key())));
    assert!(refusal.unwrap_err().is_retryable());
    lane.now += 20 * SECOND;
    assert_eq!([&keys[0], &owner, &admitted].map(|key| lane.exhaust_commands(key)), [2; 3]);
    lane.apply_action(&administrator, Pause(Scope::Owner(keys[1].public_key()))).unwrap();
    let pause = Pause(Scope::Owner(keys[1].public_key()));
    assert_error(lane.apply_action(&keys[1], pause), "signs no others");
}

#[test]
fn rate_limit_delays_no_pause_until_a_key_has_thousands() {
    let registry = TestNetwork::new(Parameters::default()).registry;
    let mut lane = ControlLane { registry, limiter: RecordLimiter::default(), now: 0 };
    let key = derive_key("owner");
    let get_scope = |index: u16| {
        let mut id = [0; 24];
        id[22..].copy_from_slice(&index.to_be_bytes());
        Scope::Process(ProcessId(id))
    };
    while lane.apply_action(&key, Resume(get_scope(0))).is_ok() {}
    lane.apply_action(&key, Pause(get_scope(0))).unwrap();
    assert!(lane.apply_action(&key, Pause(get_scope(0))).unwrap_err().is_retryable());
    let is_paused = |index: &u16| lane.apply_action(&key, Pause(get_scope(*index))).is_ok();
    assert_eq!((1..3_000).take_while(is_paused).last(), Some(1_999));

    let pause_all = Pause(Scope::Owner(key.public_key()));
    lane.apply_action(&key, pause_all).unwrap();
    assert!(lane.apply_action(&key, pause_all).unwrap_err().is_retryable());
    lane.now += 20 * SECOND;
    lane.apply_action(&key, Resume(get_scope(0))).unwrap();
    lane.apply_action(&key, Pause(get_scope(2_000))).unwrap();
}

#[test]
fn pause_admits_only_the_operations_of_a_controller() {
    let create_paused_fixture = || {
        let mut fixture = Fixture::new();
        fixture.spawn_controlled_process("controller");
        fixture.network.change_policy("owner", Pause(Scope::Process(fixture.process))).unwrap();
        fixture
    };
    let mut fixture = create_paused_fixture();
    assert!(fixture.send_bytes("owner", 0).is_err());
    for action in [Action::Upgrade(fixture.module), Action::SetController(None), Action::Retire] {
        assert_eq!(create_paused_fixture().send_action("controller", action), Ok(()));
    }
    let send_upgrade = |fixture: &mut Fixture, size| {
        let message = fixture.network.sign_message(&derive_key("controller"), fixture.process, b"");
        let body = Body::new(Action::Upgrade(fixture.module), vec![0; size]);
        fixture.submit_message(ClientMessage { body, ..message }.into()).is_ok()
    };
    assert!(send_upgrade(&mut fixture, 1_025));
    fixture.network.change_policy(ADMINISTRATOR, Pause(Scope::Process(fixture.process))).unwrap();
    assert!(send_upgrade(&mut fixture, 1_024) && !send_upgrade(&mut fixture, 1_025));
}

#[test]
fn scheduler_can_neither_invent_a_pause_nor_withhold_the_current_rules() {
    let Fixture { mut network, process, .. } = Fixture::new();
    let check_entry = |network: &mut TestNetwork, flags| {
        let message = network.sign_message(&derive_key("owner"), process, b"");
        let entry = network.build_entry(message.into());
        let entry = HashedEntry::new(Entry { flags, ..entry.into_entry() });
        let proposal = network.build_proposal(vec![entry]);
        admission::check_flags(&network.registry, &proposal, |_| Ok(Some(get_key("owner")))).is_ok()
    };
    let shard_count = network.registry.parameters().shard_count;
    let [unpaused, paused] =
        [false, true].map(|is_paused| EntryFlags::new(shard_count, false, is_paused));
    assert!(check_entry(&mut network, unpaused));
    for legacy_bits in 0..64 {
        assert!(!check_entry(&mut network, decode(&[legacy_bits]).unwrap()));
    }
    assert!(!check_entry(&mut network, paused));
    network.change_policy("owner", Pause(Scope::Process(process))).unwrap();
    assert!(check_entry(&mut network, paused));
}

#[test]
fn scheduler_cannot_omit_a_pause_that_its_registry_version_has() {
    for (signer, is_owner_scope) in
        ["owner", ADMINISTRATOR].into_iter().flat_map(|signer| [(signer, false), (signer, true)])
    {
        let Fixture { mut network, process, .. } = Fixture::new();
        let owner = get_key("owner");
        let scope = if is_owner_scope { Scope::Owner(owner) } else { Scope::Process(process) };
        let build_unflagged_proposal = |network: &mut TestNetwork| {
            let message = network.sign_message(&derive_key("owner"), process, b"");
            let entry = network.build_entry(message.into());
            network.build_proposal(vec![entry])
        };
        let is_admissible = |network: &TestNetwork, proposal| {
            admission::check_flags(&network.registry, proposal, |_| Ok(Some(owner))).is_ok()
        };
        let earlier = build_unflagged_proposal(&mut network);
        network.change_policy(signer, Pause(scope)).unwrap();
        let later = build_unflagged_proposal(&mut network);
        assert!(is_admissible(&network, &earlier) && !is_admissible(&network, &later));
        // No later record justifies its version.
        for (signer, action) in
            [("stranger", Pause(Scope::Process(process))), (signer, Pause(scope))]
        {
            network.change_policy(signer, action).unwrap();
            assert!(is_admissible(&network, &earlier) && !is_admissible(&network, &later));
        }
        network.change_policy(ADMINISTRATOR, Resume(scope)).unwrap();
        assert!(is_admissible(&network, &later));
        let (policy, version) = (network.registry.policy(), network.registry.version());
        assert!(policy.has_pause_from(process, Some(owner), version - 1));
        assert!(!policy.has_pause_from(process, Some(owner), version));
    }
}

#[test]
fn owners_pause_applies_after_a_spawn_in_the_same_proposal_unless_its_module_is_missing() {
    for is_module_missing in [false, true] {
        let Fixture { mut network, process: source, module, .. } = Fixture::new();
        let (owner, module) =
            (get_key("owner"), if is_module_missing { Hash::ZERO } else { module });
        network.change_policy("owner", Pause(Scope::Owner(owner))).unwrap();
        let (spawn, creator) = (
            Spawn::new(module, owner),
            Creator::Process { process: source, slot: 1, outbox_index: 0 },
        );
        let target = spawn.derive_process_id(source.shard(), creator, b"");
        let entries =
            [(0, Action::Spawn(spawn)), (1, Action::Message)].map(|(outbox_index, action)| {
                let (sequence, cascade, body) =
                    (u64::from(outbox_index) + 1, CascadeId([0; 16]), Body::new(action, ""));
                network.build_entry(Message::Delivery(Delivery {
                    source,
                    source_slot: 1,
                    outbox_index,
                    target,
                    sequence,
                    cascade,
                    body,
                }))
            });
        let proposal = network.build_proposal(entries.into());
        let result = admission::check_flags(&network.registry, &proposal, |_| Ok(None));
        assert_eq!(result.is_ok(), is_module_missing, "{result:?}");
    }
}

#[test]
fn deferred_upgrade_does_not_need_the_admission_of_its_target() {
    let mut fixture = Fixture::new();
    let owner = get_key("owner");
    fixture.network.change_policy(ADMINISTRATOR, SetClosed(true)).unwrap();
    let policy = fixture.network.registry.policy();
    let mut upgrade = Body::new(Action::Upgrade(fixture.module), "");
    assert!(policy.is_output_held(&owner, &upgrade));
    let sender = Controller::Process(ProcessId([1; 24]));
    upgrade.set_deferral(Deferral { sender, sequence: 0, timestamp: 0 });
    assert!(!policy.is_output_held(&owner, &upgrade));
}

#[test]
fn stranger_cannot_write_to_a_paused_log() {
    let mut fixture = Fixture::new();
    fixture.network.change_policy(ADMINISTRATOR, Pause(Scope::Process(fixture.process))).unwrap();
    assert_error(fixture.send_action("stranger", Action::Retire), "paused by the administrator");

    fixture.spawn_controlled_process("controller");
    let pass_control = |name| Action::SetController(Some(Controller::Key(get_key(name))));
    fixture.send_action("stranger", pass_control("stranger")).unwrap();
    fixture.network.change_policy("owner", Pause(Scope::Process(fixture.process))).unwrap();
    fixture.send_action("controller", pass_control("heir")).unwrap();
    let state = &fixture.state;
    let log_parts =
        (0..state.count_log_parts()).map(|index| state.export_log_part(index)).collect();
    for parts in [state.export_snapshot(), log_parts] {
        fixture.state = ShardState::new(fixture.network.registry.network_id());
        parts.into_iter().for_each(|part| fixture.state.import_snapshot(part));
        assert_error(fixture.send_action("stranger", Action::Retire), "is not its controller");
        fixture.send_action("heir", Action::Retire).unwrap();
    }
}

#[test]
fn former_controller_cannot_write_to_a_paused_log() {
    let mut fixture = Fixture::new();
    fixture.spawn_controlled_process("controller");
    let successor = Some(Controller::Key(get_key("successor")));
    fixture.send_action("controller", Action::SetController(successor)).unwrap();
    // This fails in the VM.
    let former = Some(Controller::Key(get_key("controller")));
    fixture.send_action("controller", Action::SetController(former)).unwrap();
    fixture.network.change_policy("owner", Pause(Scope::Process(fixture.process))).unwrap();
    assert_error(fixture.send_action("stranger", Action::Retire), "is not its controller");
    assert_error(fixture.send_action("controller", Action::Retire), "is not its controller");

    fixture.send_action("successor", Action::SetController(former)).unwrap();
    assert_error(fixture.send_action("successor", Action::Retire), "is not its controller");
    fixture.send_action("controller", Action::Retire).unwrap();
    assert_error(fixture.send_action("controller", Action::Retire), "is not its controller");
}

#[test]
fn controller_in_a_snapshot_of_version_3_can_act_in_a_pause() {
    let mut fixture = Fixture::new();
    fixture.spawn_controlled_process("controller");
    let items = vec![((fixture.process, Controller::Key(get_key("successor"))), 1_u64)];
    fixture.state.import_snapshot(decode(&encode(&(3_u8, items))).unwrap());
    fixture.network.change_policy("owner", Pause(Scope::Process(fixture.process))).unwrap();
    fixture.send_action("successor", Action::SetController(None)).unwrap();
    assert_error(fixture.send_action("successor", Action::Retire), "is not its controller");
}

/// A snapshot of version 3 lists every key that was ever named, with the first slot that names it.
#[test]
fn former_controller_in_a_snapshot_of_version_3_cannot_write_to_a_paused_log() {
    let mut fixture = Fixture::new();
    fixture.spawn_controlled_process("controller");
    let [former, successor] =
        ["controller", "successor"].map(|name| Controller::Key(get_key(name)));
    fixture.send_action("controller", Action::SetController(Some(successor))).unwrap();
    fixture.network.change_policy("owner", Pause(Scope::Process(fixture.process))).unwrap();
    assert_error(fixture.send_action("controller", Action::Retire), "is not its controller");

    let mut parts = fixture.state.export_snapshot();
    parts.retain(|part| !matches!(part, ShardSnapshot::Controllers(_)));
    let items = vec![((fixture.process, former), 1), ((fixture.process, successor), 2)];
    parts.push(ShardSnapshot::FirstControllerSlots(items));
    fixture.state = ShardState::new(fixture.network.registry.network_id());
    parts.into_iter().for_each(|part| fixture.state.import_snapshot(part));
    assert_error(fixture.send_action("stranger", Action::Retire), "is not its controller");
    let result = fixture.send_action("controller", Action::Upgrade(fixture.module));
    expect_failure!(assert!(result.is_err()));
}

#[test]
fn flooder_whose_messages_exceed_the_burst_keeps_nobody_out() {
    let owner = get_key("owner");
    let bounds = StrangerBounds { max_payload_bytes: None, messages_per_second: Some(1) };
    let limits = OwnerLimits { bytes_per_second: Some(4_000), ..Default::default() };
    for action in [SetStrangerBounds(Scope::Owner(owner), Some(bounds)), SetLimits(owner, limits)] {
        let mut fixture = Fixture::new();
        fixture.network.change_policy(ADMINISTRATOR, action).unwrap();
        for sender in ["first bidder", "second bidder", "owner"] {
            assert!(fixture.count_admitted("flooder", 16_000) <= 11);
            // The bucket is emptiest just after a message of the flooder.
            while fixture.send_bytes("flooder", 16_000).is_err() {
                fixture.now += 100 * MILLISECOND;
            }
            let is_admitted = fixture.send_bytes(sender, 10).is_ok();
            assert!(is_admitted, "{sender} is kept out under {action:?}");
        }
    }
}

/// Returns a lane in which new keys have used up the totals, and the rate of each of `process_ages`.
fn flood_control_lane(process_ages: &[Option<u64>]) -> ControlLane {
    let registry = TestNetwork::new(Parameters::default()).registry;
    let mut lane = ControlLane { registry, limiter: RecordLimiter::default(), now: 0 };
    let mut keys = (0..).map(|index| derive_key(&format!("flooder {index}")));
    for age in process_ages {
        keys.find(|key| {
            lane.apply_owner_action(key, Pause(Scope::Owner(key.public_key())), *age).is_err()
        });
    }
    lane
}

#[test]
fn keys_with_no_process_or_a_newer_one_do_not_block_the_pause_of_an_owner() {
    let (mut lane, owner) = (flood_control_lane(&[None, Some(30 * SECOND)]), derive_key("owner"));
    let scope = Scope::Owner(owner.public_key());
    assert_error(lane.apply_action(&owner, Pause(scope)), "one registry record per 20 s");
    for action in [Pause(scope), Resume(scope)] {
        lane.apply_owner_action(&owner, action, Some(60 * SECOND)).unwrap();
    }
}

#[test]
fn no_flood_blocks_the_pause_of_an_owner_with_a_runaway() {
    let (age, owner) = (Some(60 * SECOND), derive_key("owner"));
    let (mut lane, scope) = (flood_control_lane(&[age]), Scope::Owner(owner.public_key()));
    let change = RegistryChange::Usage(owner.public_key(), Usage::Runaway(Runaway::Timers));
    lane.registry = lane.registry.apply_record(&lane.registry.build_record(change)).unwrap();
    let process = Scope::Process(ProcessId([1; 24]));
    lane.apply_owner_action(&owner, Pause(process), age).unwrap();
    lane.apply_owner_action(&owner, Pause(scope), age).unwrap();
    for action in [Pause(Scope::Process(ProcessId([2; 24]))), Resume(scope)] {
        assert_error(lane.apply_owner_action(&owner, action, age), "one registry record per 20 s");
    }
}

#[test]
fn keys_with_equally_old_processes_do_not_block_the_pause_of_an_owner() {
    let (age, owner) = (Some(60 * SECOND), derive_key("owner"));
    let pause = Pause(Scope::Owner(owner.public_key()));
    let result = flood_control_lane(&[age]).apply_owner_action(&owner, pause, age);
    expect_failure!(assert_eq!(result, Ok(())));
}
