use std::time::{Duration, Instant};

use veract_protocol::Parameters;
use veract_vm::Vm;

use crate::support::build_text;

/// The size of a loaded module shows which compiler produced its code.
#[test]
fn first_script_starts_on_baseline_code_and_later_ones_get_its_optimized_code() {
    let [first, second] = ["a", "b"].map(|name| {
        build_text("main.js", &format!("export default class {{ {name} = 1 }}")).unwrap()
    });
    let vm = Vm::new(&Parameters::default()).unwrap().with_tiered_compilation();
    let hash = vm.load_module(&first).unwrap();
    let (baseline_bytes, start) = (vm.get_module_bytes(hash), Instant::now());
    while vm.get_module_bytes(hash) == baseline_bytes {
        assert!(start.elapsed() < Duration::from_secs(120), "the code was never replaced");
        std::thread::sleep(Duration::from_millis(20));
    }
    let [optimized_bytes, second_bytes] =
        [hash, vm.load_module(&second).unwrap()].map(|hash| vm.get_module_bytes(hash));
    assert!(second_bytes.abs_diff(optimized_bytes) < second_bytes.abs_diff(baseline_bytes));
}
