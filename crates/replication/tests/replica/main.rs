//! Runs replicas of one lane on simulated links, disks and clocks.

mod accepted_losses;
mod balancing;
mod block_time;
mod cluster;
mod failover;
mod input;
mod known_issues;
mod membership;
mod node;
mod overrides;
mod random_faults;
mod relay;
mod restart_gate;
mod restores;
mod rollbacks;
mod skipped_sets;
mod storage_faults;
