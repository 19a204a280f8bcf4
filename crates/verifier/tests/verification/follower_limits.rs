//! The time and memory that a process can take from the follower and the audit, and the backlogs that continue it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use veract_examples::STRESS;
use veract_protocol::policy::{OwnerLimits, PolicyAction, Scope};
use veract_protocol::{Message, ProcessId, SECOND, ShardId, Status};
use veract_verifier::{
    AuditOptions, AuditStore, Follower, FollowerOptions, StoreChange, StoreError, Suspect,
};

use crate::follower::{
    MemoryStore, OPTIONS, WITHOUT_MEMORY, forge_payload, open_follower, poll_after,
    replay_slow_processes, run_probe,
};
use crate::network::Network;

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

pub fn spawn_stress_processes(network: &mut Network, process_count: usize) -> Vec<ProcessId> {
    network.records_checkpoints = false;
    network.vm.load_module(STRESS.bytes).unwrap();
    let module = network.chain.upload_module(STRESS.bytes);
    Vec::from_iter((0..process_count).map(|_| {
        let spawn = network.chain.sign_spawn(&network.key, ShardId(0), module, b"");
        network.schedule_message(spawn.into()).process()
    }))
}

/// Returns the fuel that `command` has used.
pub fn run_stress_command(network: &mut Network, process: ProcessId, command: &str) -> u64 {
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
    for follower in [&mut current, &mut late] {
        while let Some(batch) = follower.plan_slow_batch(network.registry()).unwrap() {
            network.with_verifier(|verifier| {
                follower.apply_slow_batch(verifier, verifier.run_slow_batch(batch)).unwrap()
            });
            poll_after(network, follower, 0);
        }
        assert_eq!(follower.get_progress().slot_count, network.results.len() as u64);
        follower.save().unwrap();
    }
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
    assert!(late_bytes <= 3 * MEMORY_BUDGET, "{late_bytes} bytes");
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
    assert!(late_bytes <= 3 * MEMORY_BUDGET, "{late_bytes} bytes");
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
    assert!(fuel <= MAX_ROUND_FUEL, "{fuel} fuel");
}

pub fn restart_follower(
    network: &Network,
    store: &Arc<MemoryStore>,
    mut follower: Follower,
) -> Follower {
    follower.save().unwrap();
    open_follower(network, store, OPTIONS)
}

/// Each process sends 4,096 messages in each of `slot_count` slots. They have one owner and one partition.
fn build_broadcasts(process_count: usize, slot_count: usize) -> (Network, Vec<ProcessId>) {
    let mut network = Network::new();
    let mut processes = spawn_stress_processes(&mut network, 40 * process_count);
    let get_index = |process: &ProcessId| process.0[22] % 32;
    processes.sort_by_key(get_index);
    let partitions = processes.chunk_by(|left, right| get_index(left) == get_index(right));
    let processes = partitions.max_by_key(|found| found.len()).unwrap()[..process_count].to_vec();
    let target = spawn_stress_processes(&mut network, 1)[0];
    for process in processes.repeat(slot_count) {
        run_stress_command(&mut network, process, &format!("fanout 4096 {target} ignore"));
    }
    (network, processes)
}

#[test]
fn undelivered_messages_of_an_owner_are_bounded_and_do_not_hold_audited_time() {
    for (process_count, slot_count) in [(1, 14), (14, 1)] {
        let ((mut network, _), store) =
            (build_broadcasts(process_count, slot_count), Arc::default());
        let mut follower = open_follower(&network, &store, OPTIONS);
        for _ in 0..2 {
            poll_after(&mut network, &mut follower, 3);
            replay_slow_processes(&mut network, &mut follower);
            let progress = follower.get_progress();
            assert_eq!(network.results.len() as u64 - progress.slot_count, 6);
            assert_eq!(progress.audited_time, network.chain.time);
            follower = restart_follower(&network, &store, follower);
        }
        // The first delivery from the last replayed slot shows that the units have released the earlier ones.
        for delivery in Vec::from_iter(network.outbox.iter().step_by(4096).take(8).cloned()) {
            network.chain.append_messages(vec![Message::Delivery(delivery)]);
        }
        poll_after(&mut network, &mut follower, 3);
        assert!(follower.plan_slow_batch(network.registry()).unwrap().is_some());
    }
}

#[test]
fn paused_process_does_not_suspend_a_running_process_of_its_owner() {
    let ((mut network, processes), store) = (build_broadcasts(2, 0), Arc::default());
    let [paused, running] = processes[..] else { unreachable!() };
    for _ in 0..10 {
        run_stress_command(&mut network, paused, &format!("fanout 4096 {running} ignore"));
    }
    let mut follower = open_follower(&network, &store, OPTIONS);
    poll_after(&mut network, &mut follower, 3);
    network.chain.change_policy("client", PolicyAction::Pause(Scope::Process(paused))).unwrap();
    for withheld_count in 1..=2 {
        run_stress_command(&mut network, running, &format!("send {running} ignore"));
        poll_after(&mut network, &mut follower, 3);
        replay_slow_processes(&mut network, &mut follower);
        // Only the last two slots of `paused` are suspended.
        assert_eq!(network.results.len() as u64 - follower.get_progress().slot_count, 2);
        let outcome = run_probe(&network, &network.build_source(), &mut follower);
        assert_eq!(outcome.overdue_count, withheld_count);
        follower = restart_follower(&network, &store, follower);
    }
}

#[test]
fn forged_message_from_behind_undelivered_ones_is_a_suspect_after_a_restart() {
    // With 24 slots, the forged message is more than two send windows behind the first one.
    // Without memory, it then takes more turns than one window has room for.
    for (slot_count, options) in [(14, OPTIONS), (24, OPTIONS), (24, WITHOUT_MEMORY)] {
        let ((mut network, processes), store) = (build_broadcasts(1, slot_count), Arc::default());
        let mut follower = open_follower(&network, &store, OPTIONS);
        poll_after(&mut network, &mut follower, 3);
        let forged =
            network.schedule_message(forge_payload(&network.outbox[(slot_count - 3) * 4096]));
        poll_after(&mut network, &mut follower, 3);
        assert!(follower.get_progress().audited_time <= forged.timestamp);
        follower.save().unwrap();
        let mut follower = open_follower(&network, &store, options);
        replay_slow_processes(&mut network, &mut follower);
        let suspects = Vec::from_iter(follower.suspects.select_due());
        assert!(
            matches!(suspects[..], [Suspect::Message { source, message_id, signers, .. }]
            if (*source, *message_id, signers.len()) == (processes[0], forged.message_id(), 2)),
            "{suspects:?}"
        );
    }
}

#[test]
fn deliveries_from_a_backlog_wait_in_the_store() {
    let (mut network, store) = (Network::new(), Arc::<MemoryStore>::default());
    let [slow, target] = spawn_stress_processes(&mut network, 2)[..] else { unreachable!() };
    run_stress_command(&mut network, slow, "spin 20000000");
    for _ in 0..4 {
        run_stress_command(&mut network, slow, &format!("fanout 100 {target} ignore"));
    }
    let displaced = network.outbox.pop_back().unwrap();
    network.deliver_all();
    network.schedule_message(forge_payload(&displaced));
    let mut follower = open_follower(&network, &store, WITHOUT_MEMORY);
    poll_after(&mut network, &mut follower, 3);
    let progress = follower.get_progress();
    assert_eq!((progress.slow_process_count, progress.resident_bytes), (1, 0));

    let mut follower = open_follower(&network, &store, WITHOUT_MEMORY);
    replay_slow_processes(&mut network, &mut follower);
    let source = network.build_source();
    assert_eq!(run_probe(&network, &source, &mut follower).overdue_count, 1);
    assert_eq!(follower.suspects.count(), 1);
    let suspect = follower.suspects.select_due().next();
    assert!(
        matches!(suspect, Some(Suspect::Message { source, signers, .. }) if (*source, signers.len()) == (slow, 2)),
        "{suspect:?}"
    );
    assert!(store.rows.lock().keys().all(|key| key[0] != 6));
}

#[test]
fn backlog_of_another_owner_is_in_the_first_batches() {
    let mut network = Network::new();
    let processes = spawn_stress_processes(&mut network, 24);
    let module = network.get_state(processes[0], 1).module().unwrap();
    let key = veract_protocol::testing::derive_key("stranger");
    let spawn = network.chain.sign_spawn(&key, ShardId(19), module, b"");
    let other = network.schedule_message(spawn.into()).process();
    let store = Arc::<MemoryStore>::default();
    let mut follower = open_follower(&network, &store, OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    // Each exceeds the growth limit of a slot.
    let options = FollowerOptions { memory_budget: 64 << 20, ..OPTIONS };
    follower.save().unwrap();
    let mut follower = open_follower(&network, &store, options);
    for process in &processes {
        run_stress_command(&mut network, *process, "grow 5000");
    }
    run_stress_command(&mut network, other, "grow 5000");
    run_stress_command(&mut network, other, &format!("send {other} ignore"));
    poll_after(&mut network, &mut follower, 3);
    assert_eq!(follower.get_progress().slow_process_count, 25);
    for _ in 0..2 {
        let batch = follower.plan_slow_batch(network.registry()).unwrap().unwrap();
        network.with_verifier(|verifier| {
            follower.apply_slow_batch(verifier, verifier.run_slow_batch(batch)).unwrap()
        });
    }
    assert!(follower.get_progress().slow_process_count >= 18);
    assert_eq!(run_probe(&network, &network.build_source(), &mut follower).overdue_count, 1);
}

/// Colluders record true checkpoints of many old slots of one process, and then a false one of another.
#[test]
fn late_checkpoints_wait_in_the_store_and_processes_take_turns() {
    let ((mut network, process), store) = (Network::with_log(400), Arc::<MemoryStore>::default());
    let other = network.spawn_process(0);
    network.extend_log(other, 5);
    let mut follower = open_follower(&network, &store, OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    follower.save().unwrap();
    let position_bytes = store.rows.lock()[&vec![0]].len();
    for slot in 1..300 {
        network.record_checkpoint(&network.get_state(process, slot).fork());
    }
    network.record_checkpoint(&network.build_false_state(other, 3));
    assert!(network.with_verifier(|verifier| follower.poll(verifier, network.chain.time)).unwrap());
    let mut follower = restart_follower(&network, &store, follower);
    assert_eq!(store.rows.lock()[&vec![0]].len(), position_bytes);
    let progress = follower.get_progress();
    assert!(progress.late_checkpoint_count > 250 && progress.resident_bytes == 0, "{progress:?}");

    let batch = follower.plan_checkpoint_batch().unwrap().unwrap();
    let batch = network.with_verifier(|verifier| verifier.run_checkpoint_batch(batch));
    follower.apply_checkpoint_batch(batch).unwrap();
    assert_eq!(follower.suspects.count(), 1);
    poll_after(&mut network, &mut follower, 0);
    let follower = restart_follower(&network, &store, follower);
    assert_eq!((follower.get_progress().late_checkpoint_count, follower.suspects.count()), (0, 1));
}

/// The audit keeps one message of each of the last three slots, and replays them again for a delivery.
#[test]
fn audit_judges_every_message_of_summarized_outboxes() {
    const SENT_COUNT: u64 = 7 * 4096;
    let (mut network, processes) = build_broadcasts(1, 7);
    let run_audit = |network: &Network, source: &_| {
        let options = AuditOptions::new(network.chain.time);
        let report = network.open_verifier(source).audit(&options, &|_| Ok(()));
        report.map(|report| {
            [
                report.delivery_count,
                report.in_flight_count,
                report.held_count,
                report.violation_count,
            ]
        })
    };
    let count_messages = |network: &Network| run_audit(network, &network.build_source()).unwrap();
    assert_eq!(count_messages(&network), [0, SENT_COUNT, 0, 0]);
    let scope = Scope::Process(processes[0]);
    network.chain.change_policy("client", PolicyAction::Pause(scope)).unwrap();
    assert_eq!(count_messages(&network), [0, 0, SENT_COUNT, 0]);

    for _ in 0..5 * 4096 / 256 + 1 {
        let messages = network.outbox.drain(..256).map(Message::Delivery).collect();
        network.chain.append_messages(messages);
    }
    let delivered_count = 5 * 4096 + 256;
    let remaining_count = SENT_COUNT - delivered_count;
    assert_eq!(count_messages(&network), [delivered_count, 0, remaining_count, 0]);
    let mut source = network.build_source();
    source.remove_process_log(processes[0]);
    assert!(run_audit(&network, &source).is_err(), "no outbox was summarized");

    network.chain.append_messages(vec![forge_payload(&network.outbox[0])]);
    assert_eq!(count_messages(&network), [delivered_count, 0, remaining_count, 1]);
    network.chain.change_policy("client", PolicyAction::Resume(scope)).unwrap();
    network.chain.time += 3_600 * SECOND;
    assert_eq!(count_messages(&network), [delivered_count, 0, 0, remaining_count + 1]);
}
