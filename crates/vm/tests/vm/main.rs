//! Tests of the VM through its public API. Most run each entry on both Wasmtime and the wasmi
//! reference host, and compare the results and the state roots.

mod determinism;
mod generated;
mod generator;
mod golden;
mod harness;
mod host_calls;
mod isolation;
mod limits;
mod packing;
mod profile;
mod profile_cases;
mod reference;
mod script;
mod shapes;
mod state;
mod tracing;
mod validation;
mod version_2;
