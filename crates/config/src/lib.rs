//! The formats that operators handle: key files, the genesis file, node configurations, the
//! inventory from which all three are generated, and the status that a node reports.

mod archive_delay;
mod auditors;
mod backup_record;
mod directory;
mod error;
mod file;
mod growth;
mod initial_commands;
mod inventory;
mod key_file;
mod local_path;
mod network_file;
mod node_config;
mod node_defaults;
mod report;
mod sizing;
mod spreading;

pub use archive_delay::ArchiveDelay;
pub use auditors::PlannedAuditor;
pub use backup_record::BackupRecord;
pub use directory::NetworkDirectory;
pub use error::{ConfigError, Result};
pub use file::{
    create_directory_durably, read_optional_file, remove_file_durably, write_file_durably,
};
pub use growth::{plan_lane_addition, size_current_members};
pub use initial_commands::{normalize_site_name, read_initial_commands};
pub use inventory::{Admission, Inventory, NodeGroup, PlannedNode};
pub use key_file::{create_key_file, read_client_key, read_key_file, read_or_create_key_file};
pub use local_path::check_local_path;
pub use network_file::{
    apply_registry_file, apply_registry_updates, encode_registry_file, get_node_registry_path,
    get_registry_path, read_genesis_registry, read_registry, read_registry_updates,
    write_registry_file, write_registry_updates,
};
pub use node_config::{LogFormat, NodeConfig, Settings};
pub use node_defaults::NodeDefaults;
pub use report::{ArchiveReport, LaneReport, NodeReport, format_lane};
pub use sizing::ParameterOverrides;
