//! The verifier against networks in memory whose nodes sign whatever a test gives them.

mod answers;
mod audit;
mod audit_deadlines;
mod audit_memory;
mod bundle;
mod cascade;
mod cascade_bundle;
mod compute_fraud;
mod corrections;
mod cuts;
mod deferred_copies;
mod dispute;
mod false_slots;
mod false_timers;
mod file_vectors;
mod follower;
mod follower_isolation;
mod follower_lag;
mod follower_limits;
mod known_issues;
mod lost_blocks;
mod modules;
mod mutated_files;
mod network;
mod no_verdict;
mod origins;
mod premises;
mod protocol_vectors;
mod recoveries;
mod registry_relations;
mod replay;
mod scheduler_fraud;
mod starts;
mod upgrades;

/// Asserts that `result` is an error whose text contains `expected`.
#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    match result {
        Ok(value) => panic!("expected an error with {expected:?}, got {value:?}"),
        Err(error) => {
            assert!(error.to_string().contains(expected), "expected {expected:?} in: {error}")
        }
    }
}

/// Returns the committed vector file `name`, after replacing it if `UPDATE_VECTORS` is set.
fn load_vectors(
    name: &str,
    build_vectors: impl FnOnce() -> serde_json::Value,
) -> serde_json::Value {
    let path =
        std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/spec/vectors").join(name);
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{:#}\n", build_vectors())).unwrap();
    }
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}
