//! Operating a network through the `veract` binary, with one OS process per node.

#[macro_use]
#[path = "../known_issues/expect_failure.rs"]
mod expect_failure;

mod absent_members;
mod accepted_losses;
mod addresses;
mod administration;
mod archive;
mod auditor;
mod authorization;
mod backup;
mod backup_completeness;
mod benchmarks;
mod checkpoint_copies;
mod checkpoint_space;
mod cluster_commands;
mod cluster_permits;
mod compatibility;
mod convictions;
mod datagrams;
mod durability;
mod full_copies;
mod grown_tiers;
mod growth;
mod guest_project;
mod health;
mod histories;
mod host_faults;
mod interfaces;
mod load;
mod local_states;
mod logging;
mod membership;
mod mistakes;
mod mixed_lanes;
mod monitoring;
mod opaque_backup;
mod partial_replication;
mod policy;
#[path = "../../../client/tests/mock_network/proxy.rs"]
mod proxy;
mod read_errors;
mod recovery;
mod restore_inputs;
mod rollbacks;
mod runaways;
mod sites;
mod slowness;
mod stale_replicas;
mod support;
mod user;
mod validators;

const CORES_PER_CLUSTER: usize = 4;
