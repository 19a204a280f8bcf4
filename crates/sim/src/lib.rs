//! A seeded deterministic simulator. `docs/simulator.md` describes its model and its limits.
//!
//! A [`World`] hosts the production roles on one thread, in virtual time. Its [`Oracle`] sees every
//! certified block and every packet of an honest node, and panics on a broken promise.

mod client;
mod costs;
mod cpu;
mod dishonest;
mod fault;
mod host;
mod layout;
mod ledgers;
mod load;
mod network;
mod oracle;
mod pause_scenario;
mod recovery_scenario;
mod repair_scenario;
mod scenario;
mod trace;
mod traffic;
mod virtual_machines;
mod workload;
mod world;

pub use client::Client;
pub use costs::Costs;
pub use dishonest::Lie;
pub use fault::{DiskDamage, Fault, FaultId, StateDamage};
pub use layout::Layout;
pub use load::{CascadeLoad, LoadShape};
pub use network::{Conditions, CutKind};
pub use oracle::Oracle;
pub use pause_scenario::run_pause_scenario;
pub use recovery_scenario::run_recovery_scenario;
pub use repair_scenario::run_repair_scenario;
pub use scenario::{Report, list_unreached_counters, run_scenario};
pub use trace::Tracer;
pub use traffic::Traffic;
pub use workload::Workload;
pub use world::World;

/// The payload of every query.
pub const QUERY: &[u8] = veract_examples::market::STATUS_QUERY;

/// Event counts by name.
pub type Counters = std::collections::BTreeMap<&'static str, u64>;

/// A named algorithm, so that a seed means the same on every platform and `rand` release.
pub type Random = rand::rngs::Xoshiro256PlusPlus;
