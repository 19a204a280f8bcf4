//! The node process: hosts one role's machines on real threads and sockets, and serves HTTP.

mod certificate_cache;
mod checkpoint_copier;
mod error;
mod host;
mod http;
mod initial_commands;
mod log_positions;
mod logging;
mod monitor;
mod node;
mod object_collector;
mod object_repair;
mod operator;
mod pid_file;
mod recovery;
mod refill_markers;
mod registry_cache;
mod registry_offers;
mod resources;
mod restored_disk;
pub mod retention;
mod roles;
mod state_store;
mod stop_signals;

pub use checkpoint_copier::{CheckpointCopier, CopyError, CopyOutcome, CopySources};
pub use error::NodeError;
pub use host::{Host, HostOptions};
pub use log_positions::{is_log_behind, read_log_positions};
pub use node::Node;
pub use operator::accept_data_loss;
pub use pid_file::lock_pid_file;
pub use refill_markers::REFILL_MARKER_NAME;
pub use roles::run_node;
pub use stop_signals::SignalThread;

const _: () = assert!(
    !veract_protocol::HAS_SIGNATURE_CACHE,
    "the signature-cache feature is only for `cargo run -p veract-sim`"
);
