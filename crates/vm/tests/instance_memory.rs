//! Memory of the instances that processes keep. This test has a process of its own, because it reads the process's peak.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "vm/shapes.rs"]
mod shapes;

use shapes::read_peak_mib;
use veract_protocol::testing::{TestNetwork, build_genesis, derive_key};
use veract_protocol::{Parameters, ShardId, Status};
use veract_vm::{Process, Vm};

/// Returns a module with an image of `image_mib`, whose init writes to `chunk_count` chunks that are `stride` apart.
fn build_module(image_mib: usize, chunk_count: usize, stride: usize) -> Vec<u8> {
    let (image, end) = ("a".repeat(image_mib << 20), chunk_count * stride);
    let text = format!(
        r#"(module (memory (export "memory") 1024) (data (i32.const 0) "{image}")
          (func (export "veract_handle") (param $kind i32) (param $address i32)
            (br_if 0 (local.get $kind))
            (memory.fill (i32.const 0) (i32.const 0) (i32.const {end}))
            (loop
              (i32.store (local.get $address) (i32.const 1))
              (local.set $address (i32.add (local.get $address) (i32.const {stride})))
              (br_if 0 (i32.lt_u (local.get $address) (i32.const {end}))))))"#
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn resident_instances_hold_bounded_memory_beyond_the_size_of_their_states() {
    let (parameters, key) = (Parameters::default(), derive_key("owner"));
    let mut network = TestNetwork::from_genesis(build_genesis(parameters, 1, 3, 3));
    let initial_mib = read_peak_mib();
    // A large image, the gaps of a small state, and those of a large one.
    for (image_mib, chunk_count, stride, process_count) in
        [(7, 700, 1 << 10, 200), (0, 1_500, 16 << 10, 60), (0, 2_100, 16 << 10, 40)]
    {
        let vm = Vm::new(&parameters).unwrap();
        let module = vm.load_module(&build_module(image_mib, chunk_count, stride)).unwrap();
        let mut processes = Vec::new();
        for _ in 0..process_count {
            let spawn = network.sign_spawn(&key, ShardId(0), module, b"");
            let network_id = network.registry.network_id();
            let process =
                processes.push_mut(Process::new(network_id, parameters.shard_count, spawn.target));
            let assignment = network.append_messages(vec![spawn.into()]);
            let applied = vm.apply(process, assignment.entries().next().unwrap()).unwrap();
            assert_eq!(applied.result.outcome.status, Status::Success);
            // These give it an instance of its own.
            (0..3).for_each(|_| _ = vm.query(process, b"").unwrap());
        }
        let counted_mib = processes.iter().map(Process::resident_bytes).sum::<usize>() >> 20;
        let growth_mib = (read_peak_mib() - initial_mib) as usize;
        assert!(growth_mib < counted_mib + 800, "{growth_mib} MiB for states of {counted_mib} MiB");
    }
}
