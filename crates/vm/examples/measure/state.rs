//! How the cost of messages, traps, queries and checkpoints depends on the size of the state.

use std::collections::HashMap;

use veract_examples::STRESS;
use veract_protocol::{Body, ProcessId, Spawn, Status};
use veract_vm::{Process, Vm, restore_process};

use crate::{OWNER, build_entry, build_message, create_process, measure_time, print_row};

pub fn measure_states(vm: &Vm) {
    vm.load_module(STRESS.bytes).unwrap();
    for state_kib in [1, 16 << 10, 256 << 10, 1_000 << 10] {
        println!("state of {state_kib} KiB");
        let mut process = spawn_process(vm, &format!("grow {state_kib}"));
        measure_command(vm, &mut process, "dirty 1", Status::Success, 50_000);
        measure_command(vm, &mut process, "dirty 1; trap", Status::Aborted, 20_000);
        measure_command(vm, &mut process, "send-bytes 200000 self; trap", Status::Aborted, 500);
        print_row(
            "  query",
            measure_time(|| (0..20_000).for_each(|_| drop(vm.query(&process, b"").unwrap()))).1
                / 20_000,
        );
        print_row(
            "  fork and drop",
            measure_time(|| (0..1_000).for_each(|_| drop(process.fork()))).1 / 1_000,
        );
        measure_checkpoints(vm, &mut process);
    }
    println!("other messages");
    let mut process = spawn_process(vm, "");
    measure_command(vm, &mut process, "", Status::Success, 100_000);
    measure_command(vm, &mut process, "recurse 100000", Status::StackOverflow, 5_000);
    measure_command(vm, &mut process, "fanout 1000 self a", Status::Success, 200);
    measure_command(vm, &mut process, "send-bytes 1048576 self", Status::Success, 200);
    measure_command(vm, &mut process, "spin 100000000000", Status::OutOfFuel, 1);
}

fn spawn_process(vm: &Vm, commands: &str) -> Process {
    let mut process = create_process(ProcessId([0; 24]));
    let mut spawn = Spawn::new(STRESS.hash(), OWNER);
    spawn.limits.fuel_per_message = 10_000_000_000;
    let body = Body::from_spawn(spawn, commands.to_owned());
    let entry = build_entry(&process, build_message(OWNER, process.id(), body));
    assert_eq!(vm.apply(&mut process, &entry).unwrap().result.outcome.status, Status::Success);
    process
}

fn measure_command(
    vm: &Vm,
    process: &mut Process,
    command: &'static str,
    expected: Status,
    count: u32,
) {
    let mut fuel_used = 0;
    let apply_command = |_| {
        let entry =
            build_entry(process, build_message(OWNER, process.id(), Body::from_payload(command)));
        let (applied, duration) = measure_time(|| vm.apply(process, &entry).unwrap());
        assert_eq!(applied.result.outcome.status, expected);
        fuel_used = applied.total_fuel;
        duration
    };
    let duration: std::time::Duration = (0..count).map(apply_command).sum();
    print_row(&format!("  {command:?}, {fuel_used} fuel"), duration / count);
}

fn measure_checkpoints(vm: &Vm, process: &mut Process) {
    let (mut objects, duration) =
        measure_time(|| process.export_objects(None).collect::<HashMap<_, _>>());
    print_row("  first root and export", duration);
    let manifest = process.get_manifest();
    measure_command(vm, process, "dirty 3", Status::Success, 1);
    let (changes, duration) =
        measure_time(|| process.export_objects(Some(&manifest)).collect::<Vec<_>>());
    let byte_count: usize = changes.iter().map(|object| object.1.len()).sum();
    print_row(&format!("  incremental root and export of {byte_count} bytes"), duration);
    objects.extend(changes);
    let state_root = process.get_state_root();
    let (restored, duration) =
        measure_time(|| restore_process(state_root, |hash| objects.get(&hash)).unwrap());
    print_row("  restore", duration);
    print_row(
        "  first query after the restore",
        measure_time(|| vm.query(&restored, b"").unwrap()).1,
    );
}
