use std::path::PathBuf;

use veract_harness::{Harness, derive_public_key};
use veract_javascript::{Program, Result, build_module};
use veract_protocol::{ProcessId, Status};

pub fn get_sdk_directory() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../sdk/javascript-guest")
}

pub fn build_text(path: &str, text: &str) -> Result<Vec<u8>> {
    build_module(&Program::from_text(path, text))
}

/// A traced VM compiles the engine with the baseline compiler, which is much quicker.
pub fn spawn_module(module: &[u8]) -> (Harness, ProcessId) {
    let mut harness = Harness::with_tracing().unwrap();
    let hash = harness.load_module(module).unwrap();
    let result = harness.spawn_process(derive_public_key("creator"), hash, "").unwrap();
    assert_eq!(result.outcome.status, Status::Success, "{:?}", result.outcome);
    (harness, result.process)
}

/// Builds a file of `sdk/javascript-guest`.
pub fn build_file(path: &str) -> Vec<u8> {
    build_module(&Program::read(&get_sdk_directory().join(path)).unwrap()).unwrap()
}
