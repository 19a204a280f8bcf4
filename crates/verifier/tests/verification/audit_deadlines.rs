//! When `audit` and the follower count an undelivered message or timer as missing.

use std::sync::Arc;

use veract_examples::STRESS;
use veract_protocol::{
    policy::{OwnerLimits, PolicyAction, Runaway, Scope, Usage},
    testing::derive_key,
    *,
};
use veract_verifier::{AuditOptions, Follower, Promise};

use crate::audit::assert_violation;
use crate::follower::{MemoryStore, OPTIONS, WITHOUT_MEMORY, open_follower, poll_after, run_probe};
use crate::network::Network;

/// The violation count and the held count of an audit.
const MISSING: (u64, u64) = (1, 0);
pub const HELD: (u64, u64) = (0, 1);

/// Two processes of the key "client".
pub struct Case {
    pub network: Network,
    pub source: ProcessId,
    pub target: ProcessId,
    /// One with enough memory, and one that evicts every state.
    followers: [Follower; 2],
    /// That of a follower which restarts before each poll.
    store: Arc<MemoryStore>,
}

impl Case {
    pub fn new() -> Self {
        let mut network = Network::new();
        let [source, target] = [0, 1].map(|shard| network.spawn_process(shard));
        let followers = [OPTIONS, WITHOUT_MEMORY]
            .map(|options| open_follower(&network, &Arc::default(), options));
        let mut case = Self { network, source, target, followers, store: Arc::default() };
        case.poll_followers();
        case
    }

    /// Returns the restarted follower.
    fn poll_followers(&mut self) -> Follower {
        let mut restarted = open_follower(&self.network, &self.store, OPTIONS);
        for follower in self.followers.iter_mut().chain([&mut restarted]) {
            poll_after(&mut self.network, follower, 0);
        }
        restarted.save().unwrap();
        restarted
    }

    /// Requires that the followers repair and report the `missing_count` messages of the audit, and report no other.
    fn check_followers(&mut self, missing_count: usize) {
        let (mut restarted, source) = (self.poll_followers(), self.network.build_source());
        let rules = self.network.registry().policy().find_owner(&self.owner());
        // A message from before a throttle may wait behind a slot of any size.
        let has_throttle = rules.is_some_and(|rules| !rules.runaways.is_empty());
        for follower in &mut self.followers {
            let outcome = run_probe(&self.network, &source, follower);
            assert!(outcome.overdue_slots.len() >= missing_count);
            assert!(
                outcome.missing.len() == missing_count
                    || has_throttle && outcome.missing.is_empty(),
                "{:?}",
                outcome.missing
            );
        }
        assert!(run_probe(&self.network, &source, &mut restarted).missing.len() <= missing_count);
        restarted.save().unwrap();
    }

    /// Returns a case with one undelivered message, and one with a timer that is due at once.
    fn with_pending_work() -> [Self; 2] {
        let [mut with_message, mut with_timer] = [Self::new(), Self::new()];
        with_message.send_bytes(0);
        let wake_time = with_timer.network.chain.time;
        with_timer.network.send_message(with_timer.source, &wake_time.to_le_bytes());
        [with_message, with_timer]
    }

    fn owner(&self) -> PublicKey {
        self.network.key.public_key()
    }

    /// Makes the source send `byte_count` bytes to the target, which forwards none.
    pub fn send_bytes(&mut self, byte_count: usize) -> HashedEntry {
        self.network
            .send_message(self.source, &[&self.target.0[..], &vec![255; byte_count]].concat())
    }

    fn deliver_next(&mut self) {
        let delivery = self.network.outbox.pop_front().unwrap();
        self.network.schedule_message(Message::Delivery(delivery));
    }

    fn advance_time(&mut self, seconds: u64) {
        self.network.chain.time += seconds * SECOND;
    }

    pub fn change_policy(&mut self, signer: &str, action: PolicyAction) {
        self.network.chain.change_policy(signer, action).unwrap();
        self.poll_followers();
    }

    pub fn set_rate(&mut self, bytes_per_second: Option<u64>) {
        let limits = OwnerLimits { bytes_per_second, ..OwnerLimits::default() };
        self.change_policy("administrator", PolicyAction::SetLimits(self.owner(), limits));
    }

    fn throttle_cascade(&mut self, cascade: CascadeId) {
        let usage = Usage::Runaway(Runaway::Cascade(cascade));
        self.network.chain.change_registry(RegistryChange::Usage(self.owner(), usage), None);
        self.poll_followers();
    }

    pub fn audit_after(&mut self, seconds: u64) -> (u64, u64) {
        self.advance_time(seconds);
        let options = AuditOptions::new(self.network.chain.time);
        let report =
            self.network.with_verifier(|verifier| verifier.audit(&options, &|_| Ok(()))).unwrap();
        self.check_followers(report.violation_count as usize);
        (report.violation_count, report.held_count)
    }
}

#[test]
fn commands_of_a_stranger_hide_nothing() {
    for mut case in Case::with_pending_work() {
        case.advance_time(40);
        let scope = Scope::Owner(derive_key("stranger").public_key());
        case.change_policy("stranger", PolicyAction::Pause(scope));
        assert_eq!(case.audit_after(1), MISSING);
    }
}

#[test]
fn rule_that_cannot_hold_a_message_hides_nothing() {
    let rules: [fn(&mut Case); 4] = [
        |case| case.set_rate(Some(1_000_000_000)),
        |case| case.throttle_cascade(CascadeId([7; 16])),
        |case| case.change_policy("administrator", PolicyAction::SetClosed(true)),
        |case| {
            let limits = OwnerLimits { max_processes: Some(0), ..OwnerLimits::default() };
            case.change_policy("administrator", PolicyAction::SetLimits(case.owner(), limits));
        },
    ];
    for add_rule in rules {
        for mut case in Case::with_pending_work() {
            add_rule(&mut case);
            assert_eq!(case.audit_after(35), MISSING);
        }
    }
}

#[test]
fn pause_stops_the_timeout_and_does_not_restart_it() {
    for mut case in Case::with_pending_work() {
        for _ in 0..2 {
            case.change_policy("client", PolicyAction::Pause(Scope::Process(case.source)));
            assert_eq!(case.audit_after(100), HELD);
            case.change_policy("client", PolicyAction::Resume(Scope::Process(case.source)));
            assert_eq!(case.audit_after(12), HELD);
        }
        assert_eq!(case.audit_after(12), MISSING);
    }
}

#[test]
fn backlog_from_before_a_limit_is_held_after_its_first_delivery() {
    let mut case = Case::new();
    case.send_bytes(60_000);
    case.send_bytes(0);
    case.poll_followers();
    case.advance_time(2);
    case.set_rate(Some(600));
    // The follower without memory has unloaded it from the shared VM.
    case.network.vm.load_module(&wat::parse_str(include_str!("relay.wat")).unwrap()).unwrap();
    case.deliver_next();
    assert_eq!(case.audit_after(60), HELD);
}

#[test]
fn limit_holds_a_message_for_as_long_as_the_bytes_before_it_need() {
    let mut case = Case::new();
    case.set_rate(Some(600));
    case.send_bytes(60_000);
    case.send_bytes(0);
    case.deliver_next();
    assert_eq!(case.audit_after(120), HELD);
    assert_eq!(case.audit_after(30), MISSING);
}

#[test]
fn timeout_starts_when_a_limit_is_lifted() {
    let mut case = Case::new();
    case.set_rate(Some(600));
    case.send_bytes(60_000);
    case.send_bytes(0);
    case.deliver_next();
    case.advance_time(90);
    case.set_rate(None);
    assert_eq!(case.audit_after(20), HELD);
    assert_eq!(case.audit_after(20), MISSING);
}

#[test]
fn throttle_holds_the_slots_behind_a_runaway() {
    let mut case = Case::new();
    let entry = case.send_bytes(60_000);
    case.throttle_cascade(entry.message.get_cascade(entry.message_id()));
    case.send_bytes(0);
    case.deliver_next();
    // One of 20 shards gets 13,107 bytes per second.
    assert_eq!(case.audit_after(33), HELD);
    assert_eq!(case.audit_after(3), MISSING);
    assert_eq!(case.audit_after(3_000), MISSING);
    let source = case.network.build_source();
    for follower in &mut case.followers {
        assert_eq!(run_probe(&case.network, &source, follower).missing.len(), 1);
    }
}

#[test]
fn paced_backlog_is_held_while_it_drains() {
    let mut case = Case::new();
    for _ in 0..4 {
        case.send_bytes(0);
    }
    case.deliver_next();
    for held_count in [2, 1] {
        case.advance_time(20);
        case.deliver_next();
        assert_eq!(case.audit_after(15), (0, held_count));
    }
    assert_eq!(case.audit_after(20), MISSING);
}

#[test]
fn timer_is_held_while_the_backlog_before_it_drains() {
    let [mut case, _] = Case::with_pending_work();
    case.network.send_message(case.source, &case.network.chain.time.to_le_bytes());
    case.advance_time(25);
    case.deliver_next();
    assert_eq!(case.audit_after(25), HELD);
    assert_eq!(case.audit_after(10), MISSING);
}

#[test]
fn later_traffic_of_the_owner_hides_nothing() {
    let [mut case, _] = Case::with_pending_work();
    case.network.outbox.clear();
    for _ in 0..4 {
        case.advance_time(5);
        case.network.send_message(case.target, &case.source.0);
        case.advance_time(5);
        case.deliver_next();
    }
    assert_eq!(case.audit_after(0), MISSING);
}

/// Sends a request to the process whose id is the payload.
const REQUESTER: &str = r#"(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "send" (func $send (param i32 i32 i32)))
  (import "veract" "request_reply" (func $request_reply (param i32 i32 i32)))
  (memory (export "memory") 1)
  (func (export "veract_handle") (param i32 i32)
    (call $read_payload (i32.const 0))
    (call $send (i32.const 0) (i32.const 0) (i32.const 0))
    (call $request_reply (i32.const 0) (i32.const 0) (i32.const 0))))"#;

#[test]
fn pause_holds_the_failure_reply_of_a_process_without_a_state() {
    for is_spawn_stored in [true, false] {
        let mut case = Case::new();
        let (network, bytes) = (&mut case.network, wat::parse_str(REQUESTER).unwrap());
        let relay = network.get_state(case.source, 1).module().unwrap();
        // An init payload of one byte traps.
        let spawn = network.chain.sign_spawn(&network.key, ShardId(2), relay, b"1");
        let target = spawn.target;
        if is_spawn_stored {
            network.schedule_message(spawn.into());
        }
        network.vm.load_module(&bytes).unwrap();
        let module = network.chain.upload_module(&bytes);
        let spawn =
            network.chain.sign_spawn(&derive_key("stranger"), ShardId(3), module, &target.0);
        network.schedule_message(spawn.into());
        case.deliver_next();
        assert_eq!(case.network.outbox[0].source, target);
        let (signer, scope) = match is_spawn_stored {
            true => ("client", Scope::Owner(case.owner())),
            false => ("administrator", Scope::Process(target)),
        };
        case.change_policy(signer, PolicyAction::Pause(scope));
        assert_eq!(case.audit_after(100), HELD);
        case.change_policy(signer, PolicyAction::Resume(scope));
        assert_eq!(case.audit_after(35), MISSING);
    }
}

#[test]
fn pause_that_a_lagging_replica_lacks_holds_a_message() {
    for mut case in Case::with_pending_work() {
        let height = case.network.chain.get_height(LaneId::CONTROL);
        case.change_policy("administrator", PolicyAction::Pause(Scope::Process(case.source)));
        let mut source = case.network.build_source();
        source.has_stale_leader = true;
        source.reported_heights.insert(LaneId::CONTROL, height);
        let report = case.network.audit_source(&source);
        assert_eq!((report.violation_count, report.held_count), HELD);
    }
}

#[test]
fn process_limit_holds_a_spawn_and_the_messages_behind_it() {
    let mut case = Case::new();
    let limits = OwnerLimits { max_processes: Some(0), ..OwnerLimits::default() };
    case.change_policy("administrator", PolicyAction::SetLimits(case.owner(), limits));
    let network = &mut case.network;
    network.vm.load_module(STRESS.bytes).unwrap();
    let module = network.chain.upload_module(STRESS.bytes);
    let spawn = network.chain.sign_spawn(&network.key, ShardId(2), module, b"");
    let parent = network.schedule_message(spawn.into()).process();
    network.send_message(parent, format!("spawn {module} 3").as_bytes());
    network.send_message(parent, format!("send {} x", case.target).as_bytes());
    for _ in 0..2 {
        assert_eq!(case.audit_after(100), (0, 2));
    }
    case.change_policy(
        "administrator",
        PolicyAction::SetLimits(case.owner(), OwnerLimits::default()),
    );
    case.deliver_next();
    assert_eq!(case.audit_after(20), HELD);
    assert_eq!(case.audit_after(20), MISSING);
}

#[test]
fn long_backlog_under_a_limit_is_held_while_it_drains() {
    let mut case = Case::new();
    case.set_rate(Some(600));
    for _ in 0..6 {
        case.send_bytes(30_000);
        case.advance_time(1);
    }
    for held_count in (1..6).rev() {
        case.deliver_next();
        assert_eq!(case.audit_after(50), (0, held_count));
    }
    assert_eq!(case.audit_after(100), MISSING);
}

#[test]
fn message_that_was_withheld_before_a_limit_is_repaired_and_counts_as_missing() {
    let (mut network, source) = Network::with_log(1);
    network.send_message(source, &source.0);
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    let limits = OwnerLimits { bytes_per_second: Some(1 << 30), ..OwnerLimits::default() };
    let limit = PolicyAction::SetLimits(network.key.public_key(), limits);
    network.chain.change_policy("administrator", limit).unwrap();
    for _ in 0..2 {
        poll_after(&mut network, &mut follower, 60);
    }
    assert_violation(&network.run_audit(), Promise::P4, "missing delivery");
    let outcome = run_probe(&network, &network.build_source(), &mut follower);
    assert_eq!(outcome.overdue_slots, [(source, 2)]);
    assert_eq!(outcome.missing.len(), 1);
}

/// The sibling's bytes take 100 s at the limit, and the resumed process waits for them.
#[test]
fn resumed_message_is_held_behind_a_later_slot_of_its_owner() {
    let mut case = Case::new();
    let sibling = case.network.spawn_process(0);
    case.set_rate(Some(600));
    case.send_bytes(0);
    case.change_policy("client", PolicyAction::Pause(Scope::Process(case.source)));
    case.network.chain.time += 2 * SECOND;
    case.network.send_message(sibling, &[&case.target.0[..], &[255; 60_000]].concat());
    let delivery = case.network.outbox.pop_back().unwrap();
    case.network.schedule_message(Message::Delivery(delivery));
    case.change_policy("client", PolicyAction::Resume(Scope::Process(case.source)));
    assert_eq!(case.audit_after(60), HELD);
    // Traffic after the release waits behind it, so it hides nothing.
    case.network.vm.load_module(&wat::parse_str(include_str!("relay.wat")).unwrap()).unwrap();
    case.network.send_message(sibling, &[&case.target.0[..], &[255; 60_000]].concat());
    let delivery = case.network.outbox.pop_back().unwrap();
    case.network.schedule_message(Message::Delivery(delivery));
    assert_eq!(case.audit_after(80), MISSING);
}

#[test]
fn message_behind_a_sibling_from_before_a_limit_is_held_for_a_bounded_time() {
    let mut case = Case::new();
    let sibling = case.network.spawn_process(0);
    case.network.send_message(sibling, &[&case.target.0[..], &[255; 60_000]].concat());
    case.poll_followers();
    case.advance_time(2);
    case.set_rate(Some(600));
    case.network.vm.load_module(&wat::parse_str(include_str!("relay.wat")).unwrap()).unwrap();
    case.deliver_next();
    case.send_bytes(0);
    assert_eq!(case.audit_after(60), HELD);
    assert_eq!(case.audit_after(100_000), MISSING);
}

/// The sibling's slots would take over 100 s at the limit, but they are in no queue.
#[test]
fn paused_sibling_hides_no_withheld_message() {
    let mut case = Case::new();
    let sibling = case.network.spawn_process(0);
    case.set_rate(Some(6_000));
    for _ in 0..100 {
        case.network.send_message(sibling, &[&case.target.0[..], &[255; 6_000]].concat());
    }
    case.deliver_next();
    case.send_bytes(0);
    assert_eq!(case.audit_after(50), (0, 100));
    case.change_policy("client", PolicyAction::Pause(Scope::Process(sibling)));
    // The message may have waited behind the sibling until now.
    assert_eq!(case.audit_after(20), (0, 100));
    assert_eq!(case.audit_after(15), (1, 99));
}

#[test]
fn sibling_behind_a_held_spawn_hides_no_withheld_message() {
    let mut case = Case::new();
    let limits =
        OwnerLimits { max_processes: Some(0), bytes_per_second: Some(6_000), ..Default::default() };
    case.change_policy("administrator", PolicyAction::SetLimits(case.owner(), limits));
    let network = &mut case.network;
    network.vm.load_module(STRESS.bytes).unwrap();
    let module = network.chain.upload_module(STRESS.bytes);
    let spawn = network.chain.sign_spawn(&network.key, ShardId(0), module, b"");
    let sibling = network.schedule_message(spawn.into()).process();
    network.send_message(sibling, format!("spawn {module} 3").as_bytes());
    for _ in 0..100 {
        network.send_message(sibling, format!("fanout 20 {} x", case.target).as_bytes());
    }
    case.send_bytes(0);
    assert_eq!(case.audit_after(35), (1, 2_001));
}

#[test]
fn limited_backlog_in_another_shard_hides_no_withheld_message() {
    let mut case = Case::new();
    let sibling = case.network.spawn_process(2);
    case.set_rate(Some(600));
    for _ in 0..3 {
        case.network.send_message(sibling, &[&case.target.0[..], &[255; 12_000]].concat());
    }
    case.send_bytes(0);
    case.deliver_next();
    case.advance_time(20);
    case.deliver_next();
    assert_eq!(case.audit_after(15), (1, 1));
}
