//! Validates and rewrites a module. An accepted module must compile, and must give the same results
//! and state roots on the node's engine and on the reference host of the VM's tests.

#![no_main]
#![expect(dead_code, reason = "the target uses a part of the VM's test support")]

#[path = "../../crates/vm/tests/vm/harness.rs"]
mod harness;
#[path = "../../crates/vm/tests/vm/reference/mod.rs"]
mod reference;
#[path = "../../crates/vm/tests/vm/script.rs"]
mod script;

use harness::{SHARED_VM, TestProcess};
use veract_protocol::ProcessLimits;

const LIMITS: ProcessLimits = ProcessLimits { memory_pages: 4, fuel_per_message: 50_000 };

libfuzzer_sys::fuzz_target!(|module: &[u8]| {
    if veract_vm::validate_module(module).is_ok() {
        let mut process = TestProcess::new(module, LIMITS, &[]);
        process.send_spawn(&[]);
        process.send_payload(vec![1; 64]);
        SHARED_VM.unload_module(process.spawn.module);
    }
});
