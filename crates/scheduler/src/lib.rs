//! The scheduler role: orders the messages of granted shards and signs their slots.
//!
//! A scheduler keeps nothing on disk. All that it knows about a shard comes with the grant.

mod account;
mod delivery_pool;
mod input;
mod lane;
mod pipeline;
mod premise_audit;
mod registry_probe;
mod relay;
mod result_buffer;
mod role;
mod sequencer;
mod window;

pub use input::Input;
pub use relay::ResultParts;
pub use role::{SchedulerMachine, SchedulerRole};

type Context = veract_state_machine::Context<ResultParts>;
