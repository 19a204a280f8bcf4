//! Delivery cursors: how far a unit has finished each shard, so that others can take over.

mod format;
mod merge;
mod monitor;
mod recovery;
#[cfg(test)]
mod tests;
mod writer;

pub use format::PendingWork;
pub use monitor::PeerMonitor;
pub use recovery::{Recovery, recover_shards};
pub use writer::{CursorAppended, CursorWriter};
