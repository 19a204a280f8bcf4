//! A local cluster: one OS process per node, on loopback ports, in one directory.
//!
//! The directory is the only state, so any process can open a cluster that another one started.
//! All calls block.

mod auditor;
mod cluster;
mod error;
mod layout;
mod node;
mod ports;
mod probe;
mod temporary;
mod usage;

pub use auditor::{AUDITOR_NAME, AuditorState};
pub use cluster::Cluster;
pub use error::{ClusterError, Result};
pub use layout::Layout;
pub use node::{LocalNode, NodeState};
pub use ports::reserve_port_pairs;
pub use probe::{fetch_local_report, fetch_report, fetch_reports};
