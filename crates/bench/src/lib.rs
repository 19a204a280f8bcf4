//! Load generators that measure a network through the public client API.
//!
//! `docs/benchmarks.md` defines the workloads and every reported value. The entry points block, and
//! must be called outside an async runtime.

mod admission;
mod audit;
mod cold;
mod driver;
mod error;
mod fault;
mod fault_report;
mod idle;
mod language;
mod latency;
mod load;
mod neighbor;
mod network;
mod old_results;
mod options;
mod queries;
mod replay;
mod report;
mod workload;

use std::path::PathBuf;

pub use error::{BenchError, Result};
pub use fault_report::{FaultReport, PhaseReport};
pub use latency::Percentiles;
pub use load::{run_chain, run_market, run_single, run_state};
pub use network::RoleMemory;
pub use old_results::OldResultReport;
pub use options::{
    Fault, LoadOptions, MarketOptions, Neighbor, Phase, ReplayOptions, SingleOptions, StateOptions,
};
pub use replay::{ReplayReport, run_replay};
pub use report::{AuditStatus, LoadReport, SecondReport, SideLoadReport};

/// What a benchmark needs from its caller.
pub struct Environment<'a> {
    /// The `veract` binary, which runs the nodes of a temporary cluster.
    pub executable: PathBuf,
    /// The genesis file of a running network. Without one, the benchmark starts a cluster.
    pub network_file: Option<PathBuf>,
    pub on_progress: &'a (dyn Fn(&str) + Sync),
}

impl Environment<'_> {
    fn report_progress(&self, text: impl AsRef<str>) {
        (self.on_progress)(text.as_ref());
    }
}
