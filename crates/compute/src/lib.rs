//! The compute role: executes certified logs, delivers their outboxes and answers reads.
//!
//! A unit's disk is only a cache. `docs/compute.md` describes its behaviour and limits.

mod channel_positions;
mod checkpoint;
mod committee_memberships;
mod cursor;
mod delivery;
mod execution;
mod join_queue;
mod lane;
mod local_states;
mod log_tails;
mod memory_pool;
mod modules;
mod options;
mod preload;
mod reads;
mod replay;
mod replay_gate;
mod replay_permit;
mod replicas;
mod role;
mod site;
mod stalls;
mod standby;
mod storage;
mod subscription;
mod tasks;
mod tentative_blocks;
mod validator_majority;
mod warm_up;
mod workload;

pub use local_states::{MemoryStateStore, StateRecord, StateRecords, StateStore};
pub use options::ComputeOptions;
pub use role::{ComputeMachine, ComputeRole};
pub use stalls::{Stall, StallCause, StallTracker};
pub use tasks::Completion;
pub use workload::{Busiest, WorkloadTracker};

type Context = veract_state_machine::Context<Completion>;
