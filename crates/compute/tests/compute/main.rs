//! Runs compute units against scripted storage and schedulers, in simulated time.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

mod attribution;
mod checkpoints;
mod cold_loads;
mod delivery;
mod early_load;
mod fairness;
mod growth;
mod harness;
mod joins;
mod known_issues;
mod large_reads;
mod local_states;
mod modules;
mod owner_limits;
mod pacing;
mod policy;
mod reads;
mod recovery;
mod repairs;
mod shared_runaways;
mod spawns;
mod stalls;
