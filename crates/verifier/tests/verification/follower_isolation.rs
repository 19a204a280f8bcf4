//! What one process holds, takes or fails hides no fraud of another, and counts as audited only once it is.

use std::sync::Arc;
use std::time::Duration;

use veract_examples::STRESS;
use veract_protocol::policy::{OwnerLimits, PolicyAction, Runaway, Scope, Usage};
use veract_protocol::testing::derive_key;
use veract_protocol::{ProcessId, RegistryChange, SECOND, ShardId};
use veract_verifier::{AuditOptions, Follower, Verifier, Vm};

use crate::follower::{
    OPTIONS, forge_payload, open_follower, poll_after, replay_slow_processes, run_probe,
};
use crate::follower_limits::{restart_follower, run_stress_command, spawn_stress_processes};
use crate::network::Network;

/// Spawns a process of the key `owner_name` in `shard`, and in the follower's first partition.
fn spawn_in_first_partition(network: &mut Network, owner_name: &str, shard: u16) -> ProcessId {
    let (key, module) = (derive_key(owner_name), veract_protocol::hash_object(STRESS.bytes));
    let spawn =
        std::iter::repeat_with(|| network.chain.sign_spawn(&key, ShardId(shard), module, b""))
            .find(|spawn| spawn.target.0[22] % 32 == 0);
    network.schedule_message(spawn.unwrap().into()).process()
}

fn set_limits(network: &mut Network, limits: OwnerLimits) {
    let action = PolicyAction::SetLimits(network.key.public_key(), limits);
    network.chain.change_policy("administrator", action).unwrap();
}

#[test]
fn audit_reports_a_withheld_message_beside_the_broadcasts_of_a_paused_sibling() {
    let mut network = Network::new();
    let [paused, running] = spawn_stress_processes(&mut network, 2)[..] else { unreachable!() };
    for _ in 0..20 {
        run_stress_command(&mut network, paused, &format!("fanout 4096 {running} ignore"));
    }
    network.chain.change_policy("client", PolicyAction::Pause(Scope::Process(paused))).unwrap();
    run_stress_command(&mut network, running, &format!("send {running} ignore"));
    let options = AuditOptions::new(network.chain.time + 35 * SECOND);
    let report = network.with_verifier(|verifier| verifier.audit(&options, &|_| Ok(()))).unwrap();
    assert_eq!((report.violation_count, report.held_count), (1, 20 * 4096));
}

#[test]
fn held_broadcasts_suspend_no_sibling_that_may_be_running() {
    type AddHold = fn(&mut Network, ProcessId);
    // Each hold, with the shard of a sibling and the messages that it sends in one slot.
    let cases: [(&str, AddHold, u16, usize); 4] = [
        ("bulk traffic", |_, _| {}, 0, 1),
        (
            "a byte limit",
            |network, _| {
                let limits = OwnerLimits { bytes_per_second: Some(500_000), ..Default::default() };
                set_limits(network, limits)
            },
            1,
            1_000,
        ),
        (
            "a throttle",
            |network, process| {
                let entry = network.send_message(process, b"ignore");
                let cascade = entry.message.get_cascade(entry.message_id());
                let usage = Usage::Runaway(Runaway::Cascade(cascade));
                let change = RegistryChange::Usage(network.key.public_key(), usage);
                network.chain.change_registry(change, None);
            },
            0,
            1_000,
        ),
        (
            "a process limit",
            |network, process| {
                set_limits(network, OwnerLimits { max_processes: Some(0), ..Default::default() });
                let module = veract_protocol::hash_object(STRESS.bytes);
                run_stress_command(network, process, &format!("spawn {module} 3"));
            },
            0,
            1_000,
        ),
    ];
    for (hold, add_hold, shard, message_count) in cases {
        let (mut network, store) = (Network::new(), Arc::default());
        let target = spawn_stress_processes(&mut network, 1)[0];
        let [held, sibling] =
            [0, shard].map(|shard| spawn_in_first_partition(&mut network, "client", shard));
        add_hold(&mut network, held);
        for _ in 0..10 {
            run_stress_command(&mut network, held, &format!("fanout 4096 {target} ignore"));
        }
        let mut follower = open_follower(&network, &store, OPTIONS);
        poll_after(&mut network, &mut follower, 3);
        // The second slot is too slow for a round.
        for (slot, spin_count) in [(3, 1), (5, 20_000_000)] {
            run_stress_command(&mut network, sibling, &format!("spin {spin_count}"));
            let command = format!("fanout {message_count} {target} ignore");
            run_stress_command(&mut network, sibling, &command);
            poll_after(&mut network, &mut follower, 3);
            replay_slow_processes(&mut network, &mut follower);
            let suspended_count = network.results.len() as u64 - follower.get_progress().slot_count;
            assert_eq!(suspended_count, 2, "{hold}");
            // A probe reads a part of the store.
            let mut outcomes =
                (0..4).map(|_| run_probe(&network, &network.build_source(), &mut follower));
            let is_repaired =
                outcomes.any(|outcome| outcome.overdue_slots.contains(&(sibling, slot)));
            assert!(is_repaired, "{hold}");
            follower = restart_follower(&network, &store, follower);
        }
    }
}

/// Returns the fuel that one poll spends on 1.9 million fuel in each of 10 slots of 400 processes.
fn measure_spread_fuel(get_owner_name: fn(usize) -> String) -> u64 {
    let mut network = Network::new();
    let sample = spawn_stress_processes(&mut network, 1)[0];
    let sample_fuel = run_stress_command(&mut network, sample, "spin 100000");
    let command = format!("spin {}", 100_000 * 1_900_000 / sample_fuel);
    let processes = Vec::from_iter(
        (0..400).map(|index| spawn_in_first_partition(&mut network, &get_owner_name(index), 0)),
    );
    let other = spawn_in_first_partition(&mut network, "other", 0);
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    poll_after(&mut network, &mut follower, 0);
    let initial_count = follower.get_progress().slot_count;
    for process in processes.repeat(10) {
        run_stress_command(&mut network, process, &command);
    }
    run_stress_command(&mut network, other, &format!("send {other} ignore"));
    network.schedule_message(forge_payload(&network.outbox[0]));
    poll_after(&mut network, &mut follower, 0);
    assert_eq!(follower.suspects.count(), 1);
    let fuel = (follower.get_progress().slot_count - initial_count) * 1_900_000;
    replay_slow_processes(&mut network, &mut follower);
    assert_eq!(follower.get_progress().slot_count, network.results.len() as u64);
    fuel
}

#[test]
fn fuel_that_is_spread_over_many_processes_is_bounded_in_a_round() {
    let fuel = measure_spread_fuel(|_| "stranger".into());
    assert!(fuel <= 1_700_000_000, "{fuel} fuel of one owner");
    let fuel = measure_spread_fuel(|index| format!("stranger {index}"));
    assert!(fuel <= 3_200_000_000, "{fuel} fuel of many owners");
}

fn run_slow_batch(network: &Network, verifier: &Verifier, follower: &mut Follower) {
    if let Some(batch) = follower.plan_slow_batch(network.registry()).unwrap() {
        follower.apply_slow_batch(verifier, verifier.run_slow_batch(batch)).unwrap();
    }
}

#[test]
fn slot_that_the_host_cannot_execute_is_not_audited_until_a_retry_succeeds() {
    for lacks_memory in [true, false] {
        let (mut network, store) = (Network::new(), Arc::default());
        let process = spawn_stress_processes(&mut network, 1)[0];
        run_stress_command(&mut network, process, "grow 2048");
        let slot_time = network.chain.time;
        run_stress_command(&mut network, process, &format!("send {process} ignore"));
        network.schedule_message(forge_payload(&network.outbox[0]));
        network.chain.time += 3 * SECOND;

        let mut vm = Vm::new(network.registry().parameters()).unwrap();
        match lacks_memory {
            true => vm = vm.with_memory_limit(2 << 20),
            false => vm.inject_compilation_failure(network.get_state(process, 1).module()),
        }
        let (source, genesis) = (network.build_source(), network.registry().genesis().clone());
        let verifier = Verifier::new(genesis, &vm, &source).unwrap();
        let mut follower = open_follower(&network, &store, OPTIONS);
        for _ in 0..2 {
            follower.poll(&verifier, network.chain.time).unwrap();
            run_slow_batch(&network, &verifier, &mut follower);
            let progress = follower.get_progress();
            assert!(progress.audited_time <= slot_time, "{progress:?}");
            assert_eq!((progress.skipped_slot_count, follower.suspects.count()), (0, 0));
        }
        assert!(follower.take_warnings().iter().any(|text| text.contains("is not replayed yet")));

        while follower.get_progress().slow_process_count > 0 {
            std::thread::sleep(Duration::from_millis(10));
            network.with_verifier(|verifier| run_slow_batch(&network, verifier, &mut follower));
        }
        poll_after(&mut network, &mut follower, 0);
        let progress = follower.get_progress();
        assert_eq!((progress.slot_count, progress.audited_time), (4, network.chain.time));
        assert_eq!(follower.suspects.count(), 1);
    }
}

#[test]
fn replay_that_has_not_ended_delays_no_other_backlog() {
    let mut network = Network::new();
    let target = spawn_stress_processes(&mut network, 1)[0];
    let [slow, first, second] = ["stranger", "client", "client"]
        .map(|owner_name| spawn_in_first_partition(&mut network, owner_name, 0));
    let mut follower = open_follower(&network, &Arc::default(), OPTIONS);
    let add_backlog = |network: &mut Network, follower: &mut Follower, process| {
        // Above the fuel of a short slot.
        assert!(run_stress_command(network, process, "spin 100000000") > 500_000_000);
        run_stress_command(network, process, &format!("send {target} ignore"));
        poll_after(network, follower, 0);
    };
    [slow, first].into_iter().for_each(|process| add_backlog(&mut network, &mut follower, process));
    let batch = follower.plan_slow_batch(network.registry()).unwrap().unwrap();
    add_backlog(&mut network, &mut follower, second);
    let mut source = network.build_source();
    source.log_locks.insert(slow, Default::default());
    let verifier = network.open_verifier(&source);
    std::thread::scope(|scope| {
        let guard = source.log_locks[&slow].lock();
        let task = scope.spawn(|| verifier.run_slow_batch(batch.clone()));
        while follower.get_progress().slow_process_count > 1 {
            std::thread::sleep(Duration::from_millis(10));
            follower.apply_slow_batch(&verifier, batch.clone()).unwrap();
            run_slow_batch(&network, &verifier, &mut follower);
        }
        assert_eq!(network.results.len() as u64 - follower.get_progress().slot_count, 2);
        drop(guard);
        follower.apply_slow_batch(&verifier, task.join().unwrap()).unwrap();
    });
    replay_slow_processes(&mut network, &mut follower);
    assert_eq!(follower.get_progress().slot_count, network.results.len() as u64);
}
