//! Peak memory of compilation. This test has a process of its own, because it reads the process's peak.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "vm/shapes.rs"]
mod shapes;

use shapes::*;
use veract_protocol::Parameters;
use veract_vm::{CompileClass, Vm, classify_module};

fn build_largest_optimized(build: impl Fn(usize) -> Vec<u8>) -> Vec<u8> {
    build(find_largest_count(|count| {
        classify_module(&build(count)).is_ok_and(|class| class != CompileClass::Baseline)
    }))
}

#[test]
fn small_modules_with_the_largest_expansion_compile_in_bounded_memory() {
    let build_merges = |depth| build_repeated_module(&build_nested_merges(1_000, depth), 1);
    let build_switch = |count| build_repeated_module(&build_branch_table(count, count), 1);
    let unused_locals = Body { local_type: I64, ..Body::new(9_998, &[]) };
    let vm = Vm::new(&Parameters::default()).unwrap();
    for (name, module) in [
        ("merges that take Cranelift 7 GB", build_merges(3_850)),
        ("the most merges that Cranelift gets", build_largest_optimized(build_merges)),
        ("the most block results that Cranelift gets", build_largest_optimized(build_switch)),
        ("locals that take Winch 4 GB", build_repeated_module(&unused_locals, 13_000)),
    ] {
        vm.load_module(&module).unwrap();
        assert!(read_peak_mib() < 512, "{name}: the peak is {} MiB", read_peak_mib());
    }
}
