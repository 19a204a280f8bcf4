//! What a storage node does because only some nodes validate each lane (docs/validators.md).

mod confirmation;
mod duties;
mod loader;
mod queries;
mod snapshot_transfer;
mod standby;

pub use confirmation::plan_query;
pub use duties::ValidatorDuties;
pub use queries::{ValidatorQueries, get_query_machine, needs_only_blocks, require_block};
