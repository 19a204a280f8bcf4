//! Admission rules. The scheduler, the lane's replicas and the auditor run this one implementation.
//!
//! [`verify_proposal`] holds the rules that need only the registry, and [`LaneState`] those that
//! need the log.

mod authorization;
mod flags;
mod lane_state;
mod named_controllers;
mod partitioned_map;
mod premises;
mod probing_table;
mod proposal_chains;
mod row_filter;
mod rows;
mod shard_state;
mod snapshot_agreement;
mod submission;

pub use authorization::*;
pub use flags::check_flags;
pub use lane_state::*;
pub use partitioned_map::PartitionedMap;
pub use premises::check_premises;
pub use proposal_chains::{queue_scheduler_signatures, verify_scheduler_signatures};
pub use row_filter::{RowFilter, RowFilters};
pub use rows::*;
pub use shard_state::*;
pub use snapshot_agreement::StoredRows;
pub use submission::*;
