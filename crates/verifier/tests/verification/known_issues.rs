//! Expected failures, for issues in `docs/known-issues.md` or the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use veract_examples::STRESS;
use veract_protocol::policy::{OwnerLimits, PolicyAction, Scope};
use veract_protocol::{
    Attestable, Attested, Hash, Message, Parent, ProcessId, SECOND, ShardId, StateAnswer, Status,
};
use veract_verifier::{
    AuditStore, ComputeStatement, Cosigned, Error, Follower, FollowerOptions, Level, Promise,
    ReplayOptions, StoreChange, StoreError,
};

use crate::audit::assert_violation;
use crate::audit_deadlines::{Case, HELD};
use crate::compute_fraud::refute_statement;
use crate::corrections::list_refuted_slots;
use crate::follower::{
    MemoryStore, OPTIONS, audit_forged_message, open_follower, poll_after, run_probe,
};
use crate::network::Network;
use crate::starts::build_recordless_file;

/// Such a bundle has no record of its checkpoint, whose signers first joined before the revocation.
#[test]
fn bundle_of_an_earlier_release_that_former_substitutes_signed_stays_valid() {
    let verdict = Network::new().verify_file(&build_recordless_file(30, true));
    assert!(matches!(verdict, Ok(_) | Err(Error::Inconclusive(_))), "{verdict:?}");
    expect_failure!(assert!(verdict.is_ok(), "{verdict:?}"));
}

#[test]
fn false_answer_with_an_invented_parent_is_reported_and_convicts() {
    let (network, process) = Network::with_log(15);
    let ([byzantine_node, ..], mut source) =
        (network.get_committee(process), network.build_source());
    let answer = StateAnswer {
        parent: Some(Parent { slot: 10, state_root: Hash::ZERO }),
        ..network.build_answer(&network.build_false_state(process, 15))
    };
    source
        .answers
        .insert((byzantine_node, process, 15), network.sign_statement(byzantine_node, answer));
    assert_violation(
        &network.audit_source(&source),
        Promise::P3,
        &format!("unit {byzantine_node} signs"),
    );
    let verifier = network.open_verifier(&source);
    let investigation =
        verifier.investigate_state(process, &ReplayOptions::default(), &[]).unwrap();
    let [divergence] = &investigation.divergences[..] else { panic!("{investigation:?}") };
    assert!(!investigation.report.valid && divergence.units == [byzantine_node]);
    expect_failure!(assert!(divergence.fraud_proof.is_some()));
}

#[test]
fn false_result_with_an_old_origin_is_refuted_and_its_proof_is_published() {
    const SLOT: u64 = 80;
    let (mut network, process) = Network::with_log(1);
    // Reading these payloads takes the fuel of over two checkpoint intervals.
    (1..SLOT).for_each(|_| _ = network.send_message(process, &[0; 30_000]));
    let ([byzantine_node, ..], mut value) =
        (network.get_committee(process), network.results[&(process, SLOT)].clone());
    value.outcome.fuel_used += 1;
    let item = (value.compute_leaf(), (), None);
    let attestation =
        Attested::sign_with_origins(&network.chain.get_identity(byzantine_node), None, [item]);
    let statement = ComputeStatement::Result(Cosigned { value, attestations: vec![attestation] });
    let refutation = refute_statement(&network, statement).unwrap();
    assert_eq!(refutation.verdict.culprits, [byzantine_node]);
    network.verify_file(&refutation.file).unwrap();
    let conviction = network.publish_proof(&refutation.file);
    expect_failure!(assert!(conviction.is_ok(), "{conviction:?}"));
}

#[test]
fn message_that_was_forged_before_a_recovery_is_marked() {
    let (network, target) = audit_forged_message(|_| {});
    assert_eq!(list_refuted_slots(&network, target, Level::Full), [2]);
    let (network, target) =
        audit_forged_message(|network| _ = network.chain.record_recovery(1_800_000_000));
    expect_failure!(assert_eq!(list_refuted_slots(&network, target, Level::Full), [2]));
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
    expect_failure!(assert_eq!(outcome.missing.len(), 1));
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
    expect_failure!(assert_eq!(case.audit_after(60), HELD));
}

/// Records the largest save. The follower holds all rows of one save in memory at the same time.
#[derive(Default)]
struct MeasuringStore {
    inner: MemoryStore,
    max_save_bytes: AtomicUsize,
}

impl AuditStore for MeasuringStore {
    fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.inner.get_value(key)
    }

    fn scan_rows(
        &self,
        first_key: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        self.inner.scan_rows(first_key, visit)
    }

    fn write_changes(
        &self,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> Result<(), StoreError> {
        let mut byte_count = 0;
        self.inner.write_changes(&mut changes.inspect(|(key, value)| {
            byte_count += key.len() + value.as_ref().map_or(0, Vec::len)
        }))?;
        self.max_save_bytes.fetch_max(byte_count, Relaxed);
        Ok(())
    }
}

fn spawn_stress_processes(network: &mut Network, process_count: usize) -> Vec<ProcessId> {
    network.records_checkpoints = false;
    network.vm.load_module(STRESS.bytes).unwrap();
    let module = network.chain.upload_module(STRESS.bytes);
    Vec::from_iter((0..process_count).map(|_| {
        let spawn = network.chain.sign_spawn(&network.key, ShardId(0), module, b"");
        network.schedule_message(spawn.into()).process()
    }))
}

/// Returns the fuel that `command` has used.
fn run_stress_command(network: &mut Network, process: ProcessId, command: &str) -> u64 {
    let slot = network.send_message(process, command.as_bytes()).slot;
    let outcome = &network.results[&(process, slot)].outcome;
    assert_eq!(outcome.status, Status::Success, "{command}");
    outcome.fuel_used
}

/// Runs `command` in each of `targets`. Returns the bytes of the largest save of a follower that polls
/// after each command, and of one that polls only after the last.
fn measure_largest_save(
    network: &mut Network,
    targets: &[ProcessId],
    command: &str,
    memory_budget: usize,
) -> [usize; 2] {
    let options = FollowerOptions { memory_budget, ..OPTIONS };
    let stores = [(); 2].map(|()| Arc::new(MeasuringStore::default()));
    let [mut current, mut late] =
        stores.clone().map(|store| Follower::open(store, network.registry(), options).unwrap());
    for process in targets {
        run_stress_command(network, *process, command);
        poll_after(network, &mut current, 3);
    }
    poll_after(network, &mut late, 3);
    [current, late].iter_mut().for_each(|follower| follower.save().unwrap());
    stores.map(|store| store.max_save_bytes.load(Relaxed))
}

#[test]
fn follower_that_catches_up_keeps_its_states_within_the_memory_budget() {
    const MEMORY_BUDGET: usize = 2 << 20;
    let mut network = Network::new();
    let processes = spawn_stress_processes(&mut network, 32);
    let [current_bytes, late_bytes] =
        measure_largest_save(&mut network, &processes, "grow 512", MEMORY_BUDGET);
    assert!(current_bytes <= 3 * MEMORY_BUDGET, "{current_bytes} bytes");
    expect_failure!(assert!(late_bytes <= 3 * MEMORY_BUDGET, "{late_bytes} bytes"));
}

#[test]
fn follower_keeps_held_broadcasts_within_the_memory_budget() {
    const MEMORY_BUDGET: usize = 256 << 10;
    let mut network = Network::new();
    let process = spawn_stress_processes(&mut network, 1)[0];
    let limits = OwnerLimits { bytes_per_second: Some(4096), ..OwnerLimits::default() };
    let limit = PolicyAction::SetLimits(network.key.public_key(), limits);
    network.chain.change_policy("administrator", limit).unwrap();
    let command = format!("fanout 500 {process} echo");
    let [current_bytes, late_bytes] =
        measure_largest_save(&mut network, &[process; 40], &command, MEMORY_BUDGET);
    assert_eq!(network.outbox.len(), 20_000);
    assert!(current_bytes <= 3 * MEMORY_BUDGET, "{current_bytes} bytes");
    expect_failure!(assert!(late_bytes <= 3 * MEMORY_BUDGET, "{late_bytes} bytes"));
}

/// Returns the fuel that one poll spends on 200 slots of one process, of about `slot_fuel` each.
fn measure_burst_fuel(slot_fuel: u64) -> u64 {
    let mut network = Network::new();
    let process = spawn_stress_processes(&mut network, 1)[0];
    let sample_fuel = run_stress_command(&mut network, process, "spin 100000");
    let command = format!("spin {}", 100_000 * slot_fuel / sample_fuel);
    (0..200).for_each(|_| _ = run_stress_command(&mut network, process, &command));
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 3);
    let slots = 1..=follower.get_progress().slot_count;
    slots.map(|slot| network.results[&(process, slot)].outcome.fuel_used).sum()
}

/// All partitions wait for a round, and a partition's credit is 100 million fuel.
#[test]
fn burst_of_cheap_slots_takes_bounded_fuel_in_one_round() {
    const MAX_ROUND_FUEL: u64 = 250_000_000;
    let fuel = measure_burst_fuel(5_000_000);
    assert!(fuel <= MAX_ROUND_FUEL, "{fuel} fuel");
    let fuel = measure_burst_fuel(1_900_000);
    expect_failure!(assert!(fuel <= MAX_ROUND_FUEL, "{fuel} fuel"));
}
