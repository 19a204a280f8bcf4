//! The continuous audit: what it finds, what it saves, and what it never suspects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use veract_examples::STRESS;
use veract_protocol::{
    policy::{OwnerLimits, PolicyAction, Scope},
    *,
};
use veract_verifier::{
    AuditStore, FollowError, Follower, FollowerOptions, FraudVerdict, ProbeOutcome, Resolution,
    StoreChange, StoreError, Suspect, testing::MemorySource,
};

use crate::network::{CHECKPOINT_SLOTS, Network};

pub const OPTIONS: FollowerOptions =
    FollowerOptions { share: LaneShare::ALL, memory_budget: 1 << 30 };
/// Every poll saves and evicts every state.
pub const WITHOUT_MEMORY: FollowerOptions = FollowerOptions { memory_budget: 0, ..OPTIONS };

#[derive(Default)]
pub struct MemoryStore {
    pub rows: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    is_full: AtomicBool,
}

impl AuditStore for MemoryStore {
    fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.rows.lock().get(key).cloned())
    }

    fn scan_rows(
        &self,
        first_key: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        self.rows.lock().range(first_key.to_vec()..).all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write_changes(
        &self,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> Result<(), StoreError> {
        if self.is_full.load(Relaxed) {
            return Err(StoreError::Unavailable("the disk is full".into()));
        }
        let mut rows = self.rows.lock();
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        Ok(())
    }
}

pub fn open_follower(
    network: &Network,
    store: &Arc<MemoryStore>,
    options: FollowerOptions,
) -> Follower {
    Follower::open(store.clone(), network.registry(), options).unwrap()
}

/// Polls once the network's time has advanced by `seconds`.
pub fn poll_after(network: &mut Network, follower: &mut Follower, seconds: u64) {
    network.chain.time += seconds * SECOND;
    assert!(network.with_verifier(|verifier| follower.poll(verifier, network.chain.time)).unwrap());
    check_late_checkpoints(network, follower);
}

fn check_late_checkpoints(network: &Network, follower: &mut Follower) {
    while let Some(batch) = follower.plan_checkpoint_batch().unwrap() {
        follower
            .apply_checkpoint_batch(
                network.with_verifier(|verifier| verifier.run_checkpoint_batch(batch)),
            )
            .unwrap();
    }
}

pub fn replay_slow_processes(network: &mut Network, follower: &mut Follower) {
    while let Some(batch) = follower.plan_slow_batch(network.registry()).unwrap() {
        network
            .with_verifier(|verifier| {
                follower.apply_slow_batch(verifier, verifier.run_slow_batch(batch))
            })
            .unwrap();
    }
    poll_after(network, follower, 10);
}

pub fn run_probe(
    network: &Network,
    source: &MemorySource,
    follower: &mut Follower,
) -> ProbeOutcome {
    let probe = follower.plan_probe(network.registry(), network.chain.time).unwrap();
    let mut outcome = network.open_verifier(source).run_probe(probe);
    follower.apply_probe(&mut outcome);
    outcome
}

/// Publishes the proofs against all suspects.
pub fn convict_suspects(
    network: &mut Network,
    source: &MemorySource,
    follower: &mut Follower,
) -> Vec<FraudVerdict> {
    let mut verdicts = Vec::new();
    for suspect in Vec::from_iter(follower.suspects.select_due().cloned()) {
        let outcomes = network.open_verifier(source).investigate_suspect(&suspect);
        for refutation in outcomes.into_iter().map(Result::unwrap) {
            network.publish_proof(&refutation.file).unwrap();
            verdicts.push(refutation.verdict);
        }
        follower.suspects.resolve_suspect(network.registry(), &suspect, Resolution::Settled);
    }
    assert_eq!(follower.suspects.count(), 0);
    verdicts
}

/// Returns a network in which a process of lane 0 has an undelivered message for one of lane 1.
fn build_network() -> (Network, Delivery) {
    let (mut network, source) = Network::with_log(12);
    let target = network.spawn_process(1);
    network.send_message(source, &[&target.0[..], b"pay 5"].concat());
    let delivery = network.outbox[0].clone();
    (network, delivery)
}

pub fn forge_payload(delivery: &Delivery) -> Message {
    let mut forged = delivery.clone();
    forged.body.payload = "pay 9".into();
    Message::Delivery(forged)
}

/// Makes `units` answer for the slot of `delivery` with an empty outbox.
fn hide_outbox(network: &Network, delivery: &Delivery, units: &[NodeId]) -> MemorySource {
    let (mut source, (process, slot)) =
        (network.build_source(), (delivery.source, delivery.source_slot));
    let result =
        ExecutionResult { outbox: Default::default(), ..network.results[&(process, slot)].clone() };
    for unit in units {
        let attested = Attested::sign(&network.chain.get_identity(*unit), vec![result.clone()]);
        source.results.insert((*unit, process, slot), attested);
    }
    source
}

#[test]
fn honest_network_yields_no_suspect_across_restarts_and_evictions() {
    for options in [OPTIONS, WITHOUT_MEMORY] {
        let ((mut network, delivery), store) = (build_network(), Arc::default());
        let (source, target) = (delivery.source, delivery.target);
        for round in 0..12 {
            let mut follower = open_follower(&network, &store, options);
            network.send_message(target, &[source.0, target.0, source.0].concat());
            network.send_message(source, &(network.chain.time + SECOND).to_le_bytes());
            // Odd rounds leave their messages overdue.
            poll_after(&mut network, &mut follower, round % 2 * 3);
            follower.save().unwrap();
            network.deliver_all();
            let timer = network.states[&source].last().unwrap().timer();
            network.chain.time += SECOND;
            timer.map(|timer| network.schedule_message(Message::Timer(timer)));
            poll_after(&mut network, &mut follower, 3);
            assert_eq!(
                (follower.suspects.count(), follower.take_warnings()),
                (0, vec![]),
                "round {round}"
            );
            assert_eq!(
                run_probe(&network, &network.build_source(), &mut follower).overdue_slots,
                []
            );
            let progress = follower.get_progress();
            assert_eq!(
                (progress.slot_count, progress.audited_time),
                (network.results.len() as u64, network.chain.time)
            );
            assert_eq!(progress.resident_bytes == 0, options.memory_budget == 0);
            follower.save().unwrap();
        }
        // The position, the holds and two states.
        assert_eq!(store.rows.lock().len(), 4);
    }
}

#[test]
fn forged_message_convicts_its_signers_and_the_third_member_after_a_restart() {
    for options in [OPTIONS, WITHOUT_MEMORY] {
        let ((mut network, delivery), store) = (build_network(), Arc::default());
        let committee = network.get_committee(delivery.source);
        let mut follower = open_follower(&network, &store, options);
        poll_after(&mut network, &mut follower, 0);
        drop(follower);
        network.schedule_message(forge_payload(&delivery));
        let mut follower = open_follower(&network, &store, options);
        poll_after(&mut network, &mut follower, 3);
        follower.save().unwrap();
        let mut follower = open_follower(&network, &store, options);
        let source = hide_outbox(&network, &delivery, &committee[2..]);
        let verdicts = convict_suspects(&mut network, &source, &mut follower);
        assert_eq!(
            Vec::from_iter(verdicts.into_iter().flat_map(|verdict| verdict.culprits)),
            committee
        );

        // A new follower needs no further proof, and still asks for the displaced message.
        let mut follower = open_follower(&network, &Arc::default(), options);
        poll_after(&mut network, &mut follower, 3);
        assert_eq!(follower.suspects.count(), 0);
        let outcome = run_probe(&network, &network.build_source(), &mut follower);
        assert_eq!(outcome.overdue_slots, [(delivery.source, delivery.source_slot)]);
    }
}

/// Forges the message of slot 2, calls `change_network`, and publishes each proof that a new follower
/// builds. Returns the network and the message's target.
pub fn audit_forged_message(change_network: impl FnOnce(&mut Network)) -> (Network, ProcessId) {
    let (mut network, delivery) = build_network();
    network.schedule_message(forge_payload(&delivery));
    change_network(&mut network);
    for process in [delivery.source, delivery.target] {
        network.send_message(process, b"later");
    }
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 3);
    assert_eq!(follower.suspects.count(), 1);
    for suspect in follower.suspects.select_due() {
        for outcome in network.with_verifier(|verifier| verifier.investigate_suspect(suspect)) {
            match outcome {
                Ok(refutation) => _ = network.publish_proof(&refutation.file).unwrap(),
                Err(error) => println!("no proof: {error}"),
            }
        }
    }
    (network, delivery.target)
}

#[test]
fn message_from_a_slot_that_does_not_exist_is_a_suspect_once_it_is_overdue() {
    let (mut network, delivery) = build_network();
    network.schedule_message(Message::Delivery(Delivery { source_slot: 99, ..delivery }));
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    assert_eq!(follower.suspects.count(), 0);
    poll_after(&mut network, &mut follower, 3);
    let source = network.build_source();
    assert_eq!(convict_suspects(&mut network, &source, &mut follower)[0].fraud, "false_slot");
}

/// Returns a follower that has read a true delivery, while a lagging replica omits the block of its source's slot.
fn follow_lagging_replica(options: FollowerOptions) -> (Network, Follower) {
    let (mut network, delivery) = build_network();
    let lane = network.registry().get_lane(delivery.source.shard());
    let height = network.build_source().get_height(lane).unwrap();
    network.deliver_all();
    network.chain.time += 3 * SECOND;
    let mut source = network.build_source();
    source.reported_heights.insert(lane, height - 1);
    let mut follower = open_follower(&network, &Arc::default(), options);
    assert!(follower.poll(&network.open_verifier(&source), network.chain.time).unwrap());
    assert_eq!(follower.suspects.count(), 1);
    (network, follower)
}

#[test]
fn true_message_of_a_lagging_lane_is_neither_suspect_nor_overdue_after_its_replay() {
    for options in [OPTIONS, WITHOUT_MEMORY] {
        for is_investigated in [false, true] {
            let (mut network, mut follower) = follow_lagging_replica(options);
            let source = network.build_source();
            if is_investigated {
                assert_eq!(convict_suspects(&mut network, &source, &mut follower), []);
            }
            poll_after(&mut network, &mut follower, 3);
            let overdue_count = run_probe(&network, &source, &mut follower).overdue_count;
            assert_eq!((follower.suspects.count(), overdue_count), (0, 0));
        }
    }
}

#[test]
fn true_message_is_settled_or_postponed_whichever_requests_fail() {
    let (network, follower) = follow_lagging_replica(OPTIONS);
    let (suspect, source) =
        (follower.suspects.select_due().next().unwrap(), network.build_source());
    for mask in 0..64 {
        source.head_failure_mask.store(mask, Relaxed);
        for outcome in network.open_verifier(&source).investigate_suspect(suspect) {
            let error = outcome.map(|refutation| refutation.verdict).unwrap_err();
            assert_eq!(Resolution::from(&error), Resolution::Postponed, "mask {mask:b}: {error}");
        }
    }
}

/// Colluders record checkpoints of old slots, which are no checkpoint slots, before a forged message.
#[test]
fn late_checkpoints_delay_no_poll_and_are_checked_after_a_restart() {
    for is_last_false in [false, true] {
        let ((mut network, delivery), store) = (build_network(), Arc::default());
        let (process, mut follower) = (delivery.source, open_follower(&network, &store, OPTIONS));
        poll_after(&mut network, &mut follower, 0);
        let last_state = match is_last_false {
            true => network.build_false_state(process, CHECKPOINT_SLOTS + 2),
            false => network.get_state(process, CHECKPOINT_SLOTS + 2).fork(),
        };
        for state in [network.get_state(process, 3).fork(), last_state] {
            network.record_checkpoint(&state);
        }
        network.schedule_message(forge_payload(&delivery));
        let mut source = network.build_source();
        source.remove_process_log(process);
        assert!(follower.poll(&network.open_verifier(&source), network.chain.time).unwrap());
        assert_eq!((follower.suspects.count(), follower.take_warnings()), (1, vec![]));
        follower.save().unwrap();

        let mut follower = open_follower(&network, &store, OPTIONS);
        assert_eq!(follower.get_progress().late_checkpoint_count, 2);
        check_late_checkpoints(&network, &mut follower);
        assert_eq!(follower.suspects.count(), 1 + usize::from(is_last_false));
        let suspect = follower.suspects.select_due().next().unwrap();
        let outcomes = network.with_verifier(|verifier| verifier.investigate_suspect(suspect));
        assert_eq!(outcomes[0].as_ref().unwrap().verdict.revokes_checkpoint, is_last_false);
    }
}

#[test]
fn false_timer_and_false_checkpoint_are_refuted() {
    let (mut network, process) = Network::with_log(5);
    network.schedule_message(Message::Timer(Timer { process, source_slot: 4, wake_time: 1 }));
    for (mut network, revokes_checkpoint) in
        [(network, false), (Network::with_false_checkpoints(45, 15).0, true)]
    {
        let mut follower = open_follower(&network, &Arc::default(), WITHOUT_MEMORY);
        poll_after(&mut network, &mut follower, 0);
        let source = network.build_source();
        let verdicts = convict_suspects(&mut network, &source, &mut follower);
        assert!(
            matches!(&verdicts[..], [only] if only.revokes_checkpoint == revokes_checkpoint),
            "{verdicts:?}"
        );
    }
}

#[test]
fn hidden_outbox_of_an_old_slot_convicts_every_member_that_signs_it() {
    for options in [OPTIONS, WITHOUT_MEMORY] {
        let (mut network, delivery) = build_network();
        let committee = network.get_committee(delivery.source);
        let mut follower = open_follower(&network, &Arc::default(), options);
        poll_after(&mut network, &mut follower, 60);
        let source = hide_outbox(&network, &delivery, &committee);
        assert_eq!(run_probe(&network, &source, &mut follower).missing.len(), 1);
        assert_eq!(convict_suspects(&mut network, &source, &mut follower).len(), 3);
    }
}

#[test]
fn hidden_message_of_an_owner_with_a_rule_is_proved_and_repaired_unless_it_is_paused() {
    let owner = build_network().0.key.public_key();
    let limits = OwnerLimits { bytes_per_second: Some(1 << 30), ..OwnerLimits::default() };
    let rules = [PolicyAction::SetLimits(owner, limits), PolicyAction::SetClosed(true)];
    for (rule, options) in rules.iter().flat_map(|rule| [(rule, OPTIONS), (rule, WITHOUT_MEMORY)]) {
        let (mut network, delivery) = build_network();
        network.chain.change_policy("administrator", *rule).unwrap();
        let mut follower = open_follower(&network, &Arc::default(), options);
        poll_after(&mut network, &mut follower, 0);
        poll_after(&mut network, &mut follower, 60);
        let source = hide_outbox(&network, &delivery, &network.get_committee(delivery.source)[..2]);
        let outcome = run_probe(&network, &source, &mut follower);
        assert_eq!((outcome.overdue_slots.len(), outcome.missing.len()), (1, 1));
        assert_eq!(convict_suspects(&mut network, &source, &mut follower).len(), 2);
        let outcome = run_probe(&network, &network.build_source(), &mut follower);
        assert_eq!(outcome.overdue_slots, [(delivery.source, delivery.source_slot)]);
        assert_eq!(outcome.missing.len(), 1);

        let pause = PolicyAction::Pause(Scope::Process(delivery.source));
        network.chain.change_policy("administrator", pause).unwrap();
        assert_eq!(run_probe(&network, &network.build_source(), &mut follower).overdue_slots, []);
    }
}

#[test]
fn missing_message_is_forgotten_only_after_a_proof_of_its_slot() {
    for is_scheduled in [false, true] {
        let (mut network, delivery) = build_network();
        let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
        poll_after(&mut network, &mut follower, 60);
        if is_scheduled {
            network.deliver_all();
        }
        let mut source = network.build_source();
        source.invents_slots = true;
        let outcome = run_probe(&network, &source, &mut follower);
        assert_eq!(outcome.missing.is_empty(), is_scheduled);
        poll_after(&mut network, &mut follower, 60);
        let outcome = run_probe(&network, &network.build_source(), &mut follower);
        let expected = (!is_scheduled).then_some((delivery.source, delivery.source_slot));
        assert_eq!(outcome.overdue_slots, expected.as_slice());
    }
}

#[test]
fn follower_that_lags_reports_no_missing_message_and_repairs_only_old_ones() {
    for (delay, needs_repair) in [(5, false), (60, true)] {
        let (mut network, delivery) = build_network();
        let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
        poll_after(&mut network, &mut follower, delay);
        let mut stale_source = network.build_source();
        stale_source.is_isolated = true;
        network.deliver_all();
        network.chain.time += 60 * SECOND;
        let outcome = run_probe(&network, &stale_source, &mut follower);
        let expected = needs_repair.then_some((delivery.source, delivery.source_slot));
        assert_eq!((outcome.missing, &outcome.overdue_slots[..]), (vec![], expected.as_slice()));
    }
}

#[test]
fn poll_that_fails_keeps_the_blocks_before_the_failure() {
    let (network, _) = Network::with_log(8);
    let (mut follower, mut source) =
        (open_follower(&network, &Arc::default(), OPTIONS), network.build_source());
    source.reported_heights.insert(LaneId(0), 200);
    let outcome = follower.poll(&network.open_verifier(&source), network.chain.time + SECOND);
    assert!(matches!(outcome, Err(FollowError::Network(_))));
    let progress = follower.get_progress();
    assert_eq!(progress.slot_count, network.results.len() as u64);
    assert!(progress.audited_time <= network.chain.time);
}

#[test]
fn false_result_of_a_recent_slot_is_found_by_the_sample() {
    let (mut network, delivery) = build_network();
    network.deliver_all();
    let liar = network.get_committee(delivery.source)[1];
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    let source = hide_outbox(&network, &delivery, &[liar]);
    run_probe(&network, &source, &mut follower);
    assert_eq!(convict_suspects(&mut network, &source, &mut follower)[0].culprits, [liar]);
}

#[test]
fn timer_of_an_evicted_process_becomes_overdue() {
    let (mut network, process) = Network::with_log(2);
    let mut follower = open_follower(&network, &Arc::default(), WITHOUT_MEMORY);
    for delay in [5, 20] {
        network.send_message(process, &(network.chain.time + delay * SECOND).to_le_bytes());
        poll_after(&mut network, &mut follower, 0);
    }
    for expected in [vec![], vec![(process, 4)]] {
        poll_after(&mut network, &mut follower, 15);
        assert_eq!(
            run_probe(&network, &network.build_source(), &mut follower).overdue_slots,
            expected
        );
    }
}

#[test]
fn lost_rows_cost_a_replay_and_accuse_nobody() {
    let ((mut network, delivery), store) = (build_network(), Arc::<MemoryStore>::default());
    let mut follower = open_follower(&network, &store, WITHOUT_MEMORY);
    poll_after(&mut network, &mut follower, 3);
    store.rows.lock().retain(|key, _| key == &[0]);
    network.deliver_all();
    network.extend_log(delivery.source, 25);
    poll_after(&mut network, &mut follower, 3);
    assert_eq!(follower.take_warnings().len(), 2);
    replay_slow_processes(&mut network, &mut follower);
    assert_eq!(follower.get_progress().slot_count, network.results.len() as u64);
    assert_eq!(run_probe(&network, &network.build_source(), &mut follower).overdue_slots, []);
    assert!(matches!(follower.suspects.select_due().next(), Some(Suspect::Message { .. })));
    let source = network.build_source();
    assert_eq!(convict_suspects(&mut network, &source, &mut follower), []);
}

#[test]
fn states_of_a_failed_save_are_in_the_next() {
    let ((mut network, delivery), store) = (build_network(), Arc::<MemoryStore>::default());
    store.is_full.store(true, Relaxed);
    let mut follower = open_follower(&network, &store, OPTIONS);
    poll_after(&mut network, &mut follower, 3);
    assert!(follower.save().is_err());
    store.is_full.store(false, Relaxed);
    follower.save().unwrap();
    network.deliver_all();
    network.extend_log(delivery.source, 25);
    let mut follower = open_follower(&network, &store, OPTIONS);
    poll_after(&mut network, &mut follower, 3);
    assert_eq!((follower.suspects.count(), follower.take_warnings()), (0, vec![]));
}

#[test]
fn each_share_judges_the_messages_that_its_lanes_send() {
    let (mut network, delivery) = build_network();
    network.schedule_message(forge_payload(&delivery));
    let store = Arc::<MemoryStore>::default();
    for (share, expected, store) in
        [("0/2", (13, 1), store.clone()), ("1/2", (2, 0), Arc::default())]
    {
        let options = FollowerOptions { share: share.parse().unwrap(), ..WITHOUT_MEMORY };
        let mut follower = open_follower(&network, &store, options);
        poll_after(&mut network, &mut follower, 3);
        assert_eq!((follower.get_progress().slot_count, follower.suspects.count()), expected);
    }
    assert!(matches!(
        Follower::open(store, network.registry(), OPTIONS),
        Err(FollowError::ForeignStore { .. })
    ));
}

#[test]
fn rolled_back_lane_ends_the_saved_audit_and_a_lagging_replica_does_not() {
    let (mut network, process) = Network::with_log(8);
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    let (mut other, _) = Network::with_log(4);
    let mut source = other.build_source();
    source.is_isolated = true;
    assert!(matches!(
        follower.poll(&other.open_verifier(&source), 0),
        Err(FollowError::Network(_))
    ));
    (source.is_isolated, source.confirms_heads) = (false, true);
    assert!(matches!(
        follower.poll(&other.open_verifier(&source), 0),
        Err(FollowError::HistoryLost(_))
    ));
    other.send_message(process, b"another history");
    other.extend_log(process, 12);
    assert!(matches!(
        other.with_verifier(|verifier| follower.poll(verifier, 0)),
        Err(FollowError::HistoryLost(_))
    ));
}

#[test]
fn expensive_process_delays_no_other_and_is_audited_apart() {
    for options in [OPTIONS, WITHOUT_MEMORY] {
        let ((mut network, delivery), store) = (build_network(), Arc::default());
        network.vm.load_module(STRESS.bytes).unwrap();
        let module = network.chain.upload_module(STRESS.bytes);
        // The conviction for the first forgery would settle a second one with the same signers.
        let signers = &network.get_committee(delivery.source)[..2];
        let has_other_signers =
            |shard: &ShardId| network.registry().get_committee(*shard)[..2] != *signers;
        let shard = (2..20).map(ShardId).find(has_other_signers).unwrap();
        let spawn = network.chain.sign_spawn(&network.key, shard, module, b"");
        let slow = network.schedule_message(spawn.into()).process();
        let first_time = network.send_message(slow, b"spin 20000000").timestamp;
        network.outbox.clear();
        for _ in 0..2 * CHECKPOINT_SLOTS {
            network.send_message(slow, format!("send {} x", delivery.target).as_bytes());
        }
        let displaced = network.outbox.pop_back().unwrap();
        network.deliver_all();
        network.schedule_message(forge_payload(&displaced));
        network.schedule_message(forge_payload(&delivery));
        let list_sources = |follower: &Follower| {
            Vec::from_iter(follower.suspects.select_due().map(|suspect| match suspect {
                Suspect::Message { source, .. } => *source,
                suspect => panic!("{suspect} is true"),
            }))
        };

        let mut follower = open_follower(&network, &store, options);
        poll_after(&mut network, &mut follower, 3);
        let progress = follower.get_progress();
        assert_eq!(
            (progress.slow_process_count, progress.audited_time, progress.read_time),
            (1, first_time, network.chain.time)
        );
        assert_eq!(
            (follower.suspects.count(), list_sources(&follower)),
            (1, vec![delivery.source])
        );
        follower.save().unwrap();

        let mut follower = open_follower(&network, &store, options);
        let source = network.build_source();
        convict_suspects(&mut network, &source, &mut follower);
        replay_slow_processes(&mut network, &mut follower);
        assert_eq!((follower.suspects.count(), list_sources(&follower)), (1, vec![slow]));
        let progress = follower.get_progress();
        assert_eq!(
            (progress.slot_count, progress.audited_time),
            (network.results.len() as u64, network.chain.time)
        );
    }
}

#[test]
fn audited_time_stops_without_a_majority() {
    let (mut network, _) = Network::with_log(4);
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 1);
    let (audited_time, mut source) = (network.chain.time, network.build_source());
    source.lacks_majority = true;
    let outcome = follower.poll(&network.open_verifier(&source), audited_time + 60 * SECOND);
    assert!(matches!(outcome, Err(FollowError::Network(_))));
    assert_eq!(follower.get_progress().audited_time, audited_time);
}

#[test]
fn unpublished_proof_blocks_no_later_suspect_of_its_process() {
    let (mut network, first) = build_network();
    network.send_message(first.source, &first.target.0);
    for delivery in network.outbox.clone() {
        network.schedule_message(forge_payload(&delivery));
    }
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 3);
    let refused = follower.suspects.select_due().next().unwrap().clone();
    follower.suspects.resolve_suspect(network.registry(), &refused, Resolution::Unpublished);
    assert_eq!((follower.suspects.count(), follower.suspects.count_unpublished()), (2, 1));
    while follower.suspects.select_due().next().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    assert_ne!(follower.suspects.select_due().next(), Some(&refused));
    let source = network.build_source();
    assert_eq!(convict_suspects(&mut network, &source, &mut follower).len(), 1);
    assert_eq!(follower.suspects.count_unpublished(), 0);
}

#[test]
fn paused_owner_has_no_missing_message_after_an_eviction_or_a_restart() {
    for options in [OPTIONS, WITHOUT_MEMORY] {
        for has_saved_holds in [true, false] {
            let ((mut network, _), store) = (build_network(), Arc::<MemoryStore>::default());
            let mut follower = open_follower(&network, &store, options);
            poll_after(&mut network, &mut follower, 0);
            follower.save().unwrap();
            // The store of an earlier release lacks that row.
            store.rows.lock().retain(|key, _| has_saved_holds || key != &[4]);
            let mut follower = open_follower(&network, &store, options);
            let pause = PolicyAction::Pause(Scope::Owner(network.key.public_key()));
            network.chain.change_policy("client", pause).unwrap();
            for _ in 0..2 {
                poll_after(&mut network, &mut follower, 60);
                follower.save().unwrap();
                let outcome = run_probe(&network, &network.build_source(), &mut follower);
                assert_eq!((outcome.overdue_slots, outcome.missing), (vec![], vec![]));
            }
        }
    }
}
