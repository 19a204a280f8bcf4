//! Operating a network through the `veract` binary, with one OS process per node.

mod addresses;
mod authorization;
mod backup;
mod backup_completeness;
mod benchmarks;
mod checkpoint_space;
mod cluster_commands;
mod compatibility;
mod datagrams;
mod durability;
mod grown_tiers;
mod guest_project;
mod health;
mod histories;
mod load;
mod logging;
mod membership;
mod mistakes;
mod monitoring;
mod policy;
mod recovery;
mod restore_inputs;
mod runaways;
mod sites;
mod slowness;
mod support;
