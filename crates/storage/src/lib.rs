//! The storage role: admits records to replicated lanes, and serves what they certify.
//!
//! `veract-replication` orders and certifies a lane's blocks, and `veract-log-store` keeps them on disk.

mod archive_reads;
mod clock;
mod commits;
mod completion;
mod consistent_prefix;
mod conviction_checker;
mod corrections;
mod cut_packets;
mod cuts;
mod deferred_steps;
mod denial;
mod exclusion;
mod input;
mod jobs;
mod lane;
mod lane_block;
mod lane_record;
mod lane_replay;
mod lane_requests;
mod leader;
mod machine;
mod node_roles;
mod outage_timer;
mod pacing;
mod penalties;
mod process_ranking;
mod reader;
mod registry_fetcher;
mod registry_log;
mod report;
mod requests;
pub mod retention;
mod role;
mod shared_lane;
mod slot_waiters;
mod state_machine;
mod state_reader;
mod step;
mod stored_registry;
mod validators;

pub use completion::Completion;
use completion::Context;
pub use consistent_prefix::{AmbiguousOrphan, LanePrefix, Prefix};
pub use cut_packets::ReceivedBlocks;
pub use input::Input;
pub use machine::StorageMachine;
pub use role::StorageRole;
pub use state_machine::LaneStateMachine;
pub use stored_registry::read_stored_registry;
pub use veract_archive::{Archive, ArchiveOptions};
pub use veract_replication::{DEFAULT_MAX_FAN_OUT, DiskOrigin};
