//! Memory that rolled-back calls leave. This test has a process of its own, because it reads the process's peak.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "vm/shapes.rs"]
mod shapes;

use shapes::read_peak_mib;
use veract_examples::STRESS;
use veract_protocol::testing::{TestNetwork, build_genesis, derive_key};
use veract_protocol::{ClientMessage, Parameters, ShardId, Status};
use veract_vm::{Process, Vm};

#[test]
fn dry_runs_and_failed_messages_leave_bounded_memory() {
    let (parameters, key) = (Parameters::default(), derive_key("owner"));
    let mut network = TestNetwork::from_genesis(build_genesis(parameters, 1, 3, 3));
    let vm = Vm::new(&parameters).unwrap();
    vm.load_module(STRESS.bytes).unwrap();
    let apply_message =
        |network: &mut TestNetwork, process: &mut Process, message: ClientMessage| {
            let assignment = network.append_messages(vec![message.into()]);
            vm.apply(process, assignment.entries().next().unwrap()).unwrap().result.outcome.status
        };
    let mut processes = Vec::new();
    for _ in 0..48 {
        let spawn = network.sign_spawn(&key, ShardId(0), STRESS.hash(), b"grow 256");
        let id = spawn.target;
        let process = processes.push_mut(Process::new(
            network.registry.network_id(),
            parameters.shard_count,
            id,
        ));
        assert_eq!(apply_message(&mut network, process, spawn), Status::Success);
        // These give it an instance of its own.
        for _ in 0..10 {
            let message = network.sign_message(&key, id, b"echo");
            apply_message(&mut network, process, message);
        }
    }
    let initial_mib = read_peak_mib();
    for (index, process) in processes.iter_mut().enumerate() {
        if index % 2 == 0 {
            let dry_run = vm.dry_run(process, key.public_key(), b"grow 30720").unwrap();
            assert_eq!(dry_run.outcome.status, Status::Success);
        } else {
            let message = network.sign_message(&key, process.id(), b"grow 30720; trap refused");
            assert_ne!(apply_message(&mut network, process, message), Status::Success);
        }
    }
    // Each call has used 30 MiB.
    let growth_mib = read_peak_mib() - initial_mib;
    assert!(growth_mib < 512, "the peak has grown by {growth_mib} MiB");
}
