//! Every documented run-time limit is reachable, and one more is refused.

use veract_protocol::{Body, ProcessLimits, Status};
use veract_vm::{HostError, Vm};

use crate::harness::{PARAMETERS, SHARED_VM, TEST_LIMITS, TestProcess};
use crate::script::Command::*;
use crate::script::*;

const MIB: u32 = 1 << 20;

#[test]
fn host_calls_reach_their_limits_and_name_the_one_exceeded() {
    let mut process = TestProcess::spawn_module(&SCRIPT_MODULE, ProcessLimits::default());
    process.run_script(&[Grow(20)]);
    let send = |length, count| Send { address: 16, length, count };
    let output = |length| Output { address: 0, length };
    for (accepted, refused, expected) in [
        ([send(MIB, 1), output(0)], [send(MIB + 1, 1), output(0)], "payload too large"),
        ([send(1, 4_095), send(1, 1)], [send(1, 4_096), send(0, 1)], "too many messages in outbox"),
        ([send(MIB, 16), send(0, 1)], [send(MIB, 16), send(1, 1)], "outbox too large"),
        ([output(MIB - 1), output(1)], [output(MIB), output(1)], "output too large"),
    ] {
        assert_eq!(process.run_script(&accepted).status, Status::Success, "{accepted:?}");
        let outcome = process.run_script(&refused);
        assert_eq!((outcome.status, outcome.output), (Status::LimitExceeded, expected.into()));
    }
    assert_eq!(process.run_script(&[Abort { address: 0, length: u32::MAX }]).output.len(), 4_096);
}

#[test]
fn payload_of_one_mebibyte_reaches_the_guest() {
    let mut process = TestProcess::spawn_module(&SCRIPT_MODULE, ProcessLimits::default());
    process.run_script(&[Grow(16)]);
    let mut payload = encode_script(&[Output { address: 1_024, length: MIB }]);
    payload.extend((payload.len()..MIB as usize).map(|index| (index % 251) as u8));
    assert_eq!(process.send_payload(payload.clone()).result.outcome.output, payload);
    payload.push(0);
    assert!(matches!(
        SHARED_VM.query(&process.process, &payload),
        Err(HostError::PayloadTooLarge { .. })
    ));
}

#[test]
fn memory_grows_to_its_limit_and_no_further() {
    for (mut process, page_limit) in
        [(TestProcess::spawn_script(), 40), (TestProcess::spawn_large_script(), 16_384)]
    {
        let address = page_limit * PAGE - 8;
        let outcome =
            process.run_script(&[Grow(page_limit - 1), Store { address, value: u64::MAX }]);
        assert_eq!(outcome.status, Status::Success);
        for page_count in [1, u32::MAX] {
            let outcome = process.run_script(&[
                Grow(page_count),
                Output { address: GROW_RESULT_ADDRESS, length: 4 },
            ]);
            assert_eq!(outcome.output, &(-1i32).to_le_bytes()[..]);
        }
        process.process = crate::state::restore_from_objects(&process.process);
        assert_eq!(process.read_memory(address, 8), vec![0xff; 8]);
        assert!(process.process.resident_bytes() < 8 << 10);
    }
}

#[test]
fn growth_beyond_the_declared_maximum_returns_minus_one() {
    let module = wat::parse_str(
        r#"(module (memory (export "memory") 0 2)
             (func (export "veract_handle") (param i32 i32) (drop (memory.grow (local.get 1)))))"#,
    );
    let mut process = TestProcess::spawn_module(&module.unwrap(), TEST_LIMITS);
    for (added_page_count, expected_page_count) in [(3, 0), (2, 2), (1, 2)] {
        assert_eq!(
            process.send_payload(vec![0; added_page_count]).result.outcome.status,
            Status::Success
        );
        assert_eq!(process.process.memory_bytes(), expected_page_count << 16);
    }
}

#[test]
fn one_vm_holds_200_000_processes() {
    let mut template =
        TestProcess::new(veract_examples::COUNTER.bytes, ProcessLimits::default(), &[]);
    let mut processes = vec![template.process.fork(); 200_000];
    template.send_spawn(&[]);
    let expected = template.apply_message(template.build_message(Body::from_payload("count")));
    for process in &mut processes {
        SHARED_VM.apply(process, &template.entries[0]).unwrap();
    }
    for process in &mut processes {
        assert_eq!(SHARED_VM.apply(process, &template.entries[1]).unwrap(), expected);
    }
    assert!(processes[0].resident_bytes() < 8 << 10, "{}", processes[0].resident_bytes());
}

#[test]
fn more_hot_processes_than_resident_instances_keep_their_own_state() {
    let mut template = TestProcess::spawn_large_script();
    let initial_state = template.process.fork();
    let query = encode_script(&[Output { address: 60_000, length: 8 }]);
    let mut processes = Vec::new();
    for value in 0..2_200 {
        template.process = initial_state.fork();
        template.run_script(&[
            Fill { address: 4_096, value: 1, length: 56 << 10 },
            Store { address: 60_000, value },
        ]);
        processes.push((value, template.process.fork()));
    }
    for (value, process) in processes.iter().chain(&processes) {
        // Enough reloads of 58 chunks to earn an instance.
        for _ in 0..40 {
            assert_eq!(SHARED_VM.query(process, &query).unwrap().output, &value.to_le_bytes()[..]);
        }
    }
}

#[test]
fn large_memory_gets_a_smaller_part_of_the_node_local_budget() {
    let mut process = TestProcess::spawn_large_script();
    for (growth, expected) in [(1, Ok(())), (512, Err(HostError::BudgetExceeded))] {
        process.run_script(&[Grow(growth)]);
        let entry = process.build_script_entry(&[Spin(20_000)]);
        let result = SHARED_VM.apply_with_budget(&mut process.process.fork(), &entry, 500_000);
        assert_eq!(result.map(drop), expected);
    }
}

#[test]
fn growth_beyond_the_node_local_limit_changes_nothing() {
    let mut process = TestProcess::spawn_large_script();
    let entry = process.build_script_entry(&[Grow(8), Grow(8)]);
    let mut fork = process.process.fork();
    let result = SHARED_VM.apply_with_limits(&mut fork, &entry, u64::MAX, MIB as usize - 1);
    assert_eq!(result.map(drop), Err(HostError::GrowthExceeded));
    assert_eq!(fork.memory_bytes(), process.process.memory_bytes());
    let (applied, _) =
        SHARED_VM.apply_with_limits(&mut fork, &entry, u64::MAX, MIB as usize).unwrap();
    assert_eq!(applied, process.apply_entry(entry));
}

#[test]
fn growth_beyond_the_memory_limit_of_the_host_is_not_a_result() {
    let vm = Vm::new(&PARAMETERS).unwrap().with_memory_limit(2 << 20);
    vm.load_module(&SCRIPT_MODULE).unwrap();
    let process = TestProcess::spawn_large_script();
    let grow_memory = |page_count| vm.query(&process.process, &encode_script(&[Grow(page_count)]));
    assert_eq!(grow_memory(16).unwrap().status, Status::Success);
    assert!(grow_memory(32).unwrap_err().to_string().contains("process memory in bytes"));
}

#[test]
fn module_size_includes_its_image_and_unloading_frees_its_instances() {
    let vm = Vm::new(&PARAMETERS).unwrap();
    let segments: String = (1..=10_000)
        .map(|index| format!(r#"(data (i32.const {}) "ab")"#, index * 2_048 - 1))
        .collect();
    let text = r#"(memory (export "memory") 400) (func (export "veract_handle") (param i32 i32))"#;
    let module = wat::parse_str(format!("{text} {segments}")).unwrap();
    let hash = vm.load_module(&module).unwrap();
    assert!(vm.get_module_bytes(hash) > 200 * module.len());
    let process = TestProcess::spawn_module(&module, ProcessLimits::default()).process;
    vm.query(&process, &[]).unwrap();
    vm.unload_module(hash);
    assert_eq!(vm.query(&process, &[]), Err(HostError::ModuleNotLoaded(hash)));
}
