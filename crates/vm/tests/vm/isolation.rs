//! Rollback, reuse of instances, and failures of the host.

use veract_protocol::{Entry, Hash, HashedEntry, ProcessId, Status};
use veract_vm::{HostError, Process, Vm};

use crate::golden::check_golden_log;
use crate::harness::{NETWORK_ID, OWNER, PARAMETERS, SHARED_VM, TestProcess};
use crate::script::Command::*;
use crate::script::*;

#[test]
fn trap_rolls_back_memory_size_globals_host_writes_outbox_and_timer() {
    let mut process = TestProcess::spawn_script();
    process.run_script(&[Store { address: 20_477, value: u64::MAX }]);
    let (counters_query, before) = (encode_script(&[OutputCounters]), process.process.fork());
    let (counters, memory) =
        (process.run_query(&counters_query).output, process.read_memory(4_096, PAGE - 4_096));
    let applied = process.send_payload(encode_script(&[
        Grow(20),
        Fill { address: PAGE - 9, value: 0xaa, length: 18 * PAGE },
        Store { address: 20_479, value: 0 },
        ReadContext(IMAGE_ADDRESS),
        Send { address: 16, length: 4, count: 1 },
        SetTimer(5),
        Trap,
    ]));
    assert_eq!((applied.result.outcome.status, applied.deliveries.len()), (Status::Trapped, 0));
    assert_eq!(process.process.timer(), None);
    assert_eq!(SHARED_VM.export_memory(&process.process), SHARED_VM.export_memory(&before));
    assert_eq!(process.run_query(&counters_query).output, counters);
    assert_eq!(process.read_memory(4_096, PAGE - 4_096), memory);

    // The pages of the undone growth are out of bounds for every kind of access.
    for command in [
        Load(PAGE - 7),
        Store { address: PAGE - 4, value: u64::MAX },
        Fill { address: PAGE - 4, value: 1, length: 5 },
        Fill { address: PAGE + 1, value: 1, length: 0 },
        Copy { destination: 5_000, source: PAGE, length: 1 },
        Copy { destination: PAGE, source: 0, length: 1 },
        Output { address: PAGE, length: 1 },
        ReadContext(PAGE - 79),
    ] {
        assert_eq!(process.run_script(&[command]).status, Status::Trapped, "{command:?}");
    }
    assert_eq!(
        process.run_script(&[Fill { address: PAGE, value: 1, length: 0 }]).status,
        Status::Success
    );
    process.run_script(&[Grow(20), Store { address: 20 * PAGE - 3, value: u64::MAX }]);
    assert_eq!(process.read_memory(PAGE - 9, 16 * PAGE), vec![0; 16 * PAGE as usize]);
    process.run_script(&[
        Store { address: 20 * PAGE - 3, value: 0 },
        Store { address: IMAGE_ADDRESS, value: 0 },
    ]);
    process.run_script(&[Grow(20), Output { address: GROW_RESULT_ADDRESS, length: 4 }]);
    check_golden_log("rollback", &SCRIPT_MODULE, &process, &counters_query);
}

#[test]
fn instance_that_grew_leaks_nothing_to_the_next_process() {
    // More sizes than a pool keeps, so that instances are resized in both directions.
    for page_count in (1..20).chain((1..20).rev()) {
        let length = (page_count + 1) * PAGE - 4_096;
        TestProcess::spawn_script()
            .run_script(&[Grow(page_count), Fill { address: 4_096, value: 0x55, length }]);
        let mut next = TestProcess::spawn_script();
        assert_eq!(next.run_script(&[Load(PAGE)]).status, Status::Trapped);
        next.run_script(&[Grow(page_count)]);
        assert_eq!(next.read_memory(IMAGE_ADDRESS, IMAGE_TEXT.len() as u32), IMAGE_TEXT);
        assert_eq!(next.read_memory(page_count * PAGE, PAGE), vec![0; PAGE as usize]);
    }
}

#[test]
fn queries_and_dry_runs_leave_no_trace() {
    let mut process = TestProcess::spawn_script();
    let state_root = process.process.get_state_root();
    let payload = encode_script(&[
        Grow(1),
        Store { address: 9_000, value: 1 },
        Send { address: 16, length: 8, count: 1 },
        SetTimer(9_999),
        Output { address: 0, length: 80 },
    ]);
    assert_eq!(process.run_query(&payload).status, Status::Success);
    let dry_run = SHARED_VM.dry_run(&process.process, OWNER, &payload).unwrap();
    assert_eq!(process.process.get_state_root(), state_root);
    assert_eq!(process.read_memory(9_000, 8), vec![0; 8]);

    process.timestamp = process.process.timestamp();
    let applied = process.send_payload(payload);
    let delivery = &applied.deliveries[0].1;
    assert_eq!(dry_run.outcome, applied.result.outcome);
    assert_eq!(dry_run.outbox, [(delivery.target, delivery.body.clone())]);
}

#[test]
fn exceeded_budget_also_undoes_the_timer_that_fired_first() {
    let mut process = TestProcess::spawn_script();
    let send = Send { address: 16, length: 0, count: 1 };
    process.send_payload(encode_timer_script(1, &[Store { address: 9_000, value: 1 }, send]));
    let state_root = process.process.get_state_root();
    let entry = process.build_script_entry(&[Grow(1), send, Spin(100_000)]);
    let result = SHARED_VM.apply_with_budget(&mut process.process, &entry, 10_000);
    assert_eq!(result, Err(HostError::BudgetExceeded));
    assert_eq!(process.process.get_state_root(), state_root);
    assert_eq!(process.read_memory(9_000, 8), vec![0; 8]);
    assert_eq!(process.apply_entry(entry).deliveries.len(), 2);
}

#[test]
fn call_interrupted_at_any_fuel_count_leaves_no_trace() {
    let mut process = TestProcess::spawn_script();
    let memory = process.read_memory(0, PAGE);
    let mut commands: Vec<_> = (10..40).map(|chunk| ReadContext(chunk * 1_024 + 100)).collect();
    commands.extend([
        Spawn { address: 0, shard: -1, length: 0 },
        Grow(1),
        Fill { address: 50_000, value: 1, length: 2_000 },
        Store { address: PAGE - 4, value: u64::MAX },
    ]);
    let entry = process.build_script_entry(&commands);
    let total_fuel = SHARED_VM.apply(&mut process.process.fork(), &entry).unwrap().total_fuel;
    for fuel_budget in 0..total_fuel {
        let result = SHARED_VM.apply_with_budget(&mut process.process, &entry, fuel_budget);
        assert_eq!(result, Err(HostError::BudgetExceeded));
        assert!(process.read_memory(0, PAGE) == memory, "fuel_budget {fuel_budget}");
    }
    assert!(SHARED_VM.apply_with_budget(&mut process.process, &entry, total_fuel).is_ok());
}

#[test]
fn entry_that_does_not_continue_the_log_is_refused() {
    let mut process = TestProcess::spawn_script();
    let (entry, state_root) = (process.build_script_entry(&[]), process.process.get_state_root());
    let mut apply =
        |entry| SHARED_VM.apply(&mut process.process, &HashedEntry::new(entry)).unwrap_err();
    for slot in [0, 1, 3] {
        let error = apply(Entry { slot, ..entry.clone().into_entry() });
        assert_eq!(error, HostError::WrongSlot { expected: 2, actual: slot });
    }
    let error = apply(Entry { previous: Hash::ZERO, ..entry.clone().into_entry() });
    assert!(matches!(error, HostError::WrongPreviousHash { slot: 2, .. }));
    assert_eq!(process.process.get_state_root(), state_root);

    let mut other = Process::new(NETWORK_ID, PARAMETERS.shard_count, ProcessId([0; 24]));
    assert!(matches!(SHARED_VM.apply(&mut other, &entry), Err(HostError::WrongProcess { .. })));
}

#[test]
fn entry_can_be_retried_after_loading_its_module() {
    let mut process = TestProcess::spawn_script();
    let (vm, module) = (Vm::new(&PARAMETERS).unwrap(), process.spawn.module);
    let (entry, mut copy) = (process.build_script_entry(&[OutputCounters]), process.process.fork());
    assert_eq!(vm.apply(&mut copy, &entry), Err(HostError::ModuleNotLoaded(module)));
    assert!(!vm.has_module(module));
    assert_eq!(vm.load_module(&SCRIPT_MODULE), Ok(module));
    assert!(vm.has_module(module));
    assert_eq!(vm.apply(&mut copy, &entry), Ok(process.apply_entry(entry.clone())));
}

#[test]
fn forks_of_a_resident_process_are_read_concurrently_with_its_writes() {
    let mut process = TestProcess::spawn_large_script();
    process.run_script(&[Grow(64), Fill { address: PAGE, value: 1, length: 64 * PAGE }]);
    let get_address = |round: u64| PAGE + (round % 5) as u32 * 700_000;
    std::thread::scope(|scope| {
        for value in 0..50 {
            process.run_script(&[Store { address: get_address(value), value }]);
            let snapshot = process.process.fork();
            scope.spawn(move || {
                let query = encode_script(&[Output { address: get_address(value), length: 8 }]);
                for _ in 0..20 {
                    assert_eq!(
                        SHARED_VM.query(&snapshot, &query).unwrap().output,
                        &value.to_le_bytes()[..]
                    );
                }
            });
        }
    });
    let mut replayed = Process::new(NETWORK_ID, PARAMETERS.shard_count, process.process.id());
    process.entries.iter().for_each(|entry| drop(SHARED_VM.apply(&mut replayed, entry).unwrap()));
    assert_eq!(replayed.get_state_root(), process.process.get_state_root());
}

/// The data size limit applies to a whole OS process, so the test runs itself in a child process.
#[cfg(target_os = "linux")]
#[test]
fn growth_that_the_host_cannot_provide_is_not_a_result() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    const CHILD_VARIABLE: &str = "VERACT_TEST_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let output = command.arg("growth_that_the_host").env(CHILD_VARIABLE, "1").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        return assert!(report.contains("1 passed"), "{report}");
    }
    let mut process = TestProcess::spawn_large_script();
    let state_root = process.process.get_state_root();
    let entry = process.build_script_entry(&[Store { address: 9_000, value: 1 }, Grow(16_000)]);
    let original_limit = getrlimit(Resource::Data);
    setrlimit(Resource::Data, Rlimit { current: Some(900 << 20), ..original_limit }).unwrap();
    let result = SHARED_VM.apply(&mut process.process, &entry);
    setrlimit(Resource::Data, original_limit).unwrap();
    assert!(matches!(result, Err(HostError::Engine(_))), "{result:?}");
    assert_eq!(process.process.get_state_root(), state_root);
    assert_eq!(process.read_memory(9_000, 8), vec![0; 8]);
    assert_eq!(process.apply_entry(entry).result.outcome.status, Status::Success);
    assert_eq!(process.process.memory_bytes(), 16_001 << 16);
}
