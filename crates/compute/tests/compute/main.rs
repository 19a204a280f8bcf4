//! Runs compute units against scripted storage and schedulers, in simulated time.

mod checkpoints;
mod delivery;
mod fairness;
mod harness;
mod modules;
mod policy;
mod reads;
mod recovery;
