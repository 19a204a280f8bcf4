//! Runs compute units against scripted storage and schedulers, in simulated time.

mod attribution;
mod checkpoints;
mod delivery;
mod early_load;
mod fairness;
mod harness;
mod modules;
mod policy;
mod reads;
mod recovery;
