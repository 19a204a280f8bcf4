//! Short runs on real processes, and evidence that the checker rejects altered histories.

mod altered_histories;
#[path = "../../../cli/tests/operations/cluster_permits.rs"]
mod cluster_permits;
mod collusion;
mod fault_runs;

use std::path::Path;

use veract_blackbox::load::LoadOptions;
use veract_blackbox::local::FaultInjector;
use veract_cluster::Layout;

/// A standard cluster under load has 14 busy nodes.
const CORES_PER_CLUSTER: usize = 14;
const LOAD: LoadOptions =
    LoadOptions { rate: 1_500, hot_rate: 500, resubmission_rate: 20, process_count: 500, seed: 1 };

fn start_cluster() -> FaultInjector {
    start_with_layout(&Layout::default())
}

fn start_with_layout(layout: &Layout) -> FaultInjector {
    cluster_permits::acquire_cluster_permit();
    let executable = Path::new(env!("CARGO_BIN_EXE_veract-blackbox"));
    FaultInjector::start(executable, executable, &std::env::temp_dir(), layout, LOAD.seed).unwrap()
}
