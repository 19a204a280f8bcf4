//! `node.toml`. A node's name and role come from the registry entry of its key.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU32};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::archive_delay::ArchiveDelay;
use crate::file::{WriteMode, check_version, read_toml, write_toml};
use crate::{ConfigError, Result, check_local_path};

pub(crate) const NODE_CONFIG_VERSION: u32 = 1;

/// One node's configuration. In the file, relative paths start at the file's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub version: u32,
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// More directories for a storage node's sealed segments.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added_volumes: Vec<PathBuf>,
    /// A file that the node locks while it runs, so that tools can find its process.
    pub pid_file: Option<PathBuf>,
    pub listen_address: SocketAddr,
    pub http_listen_address: SocketAddr,
    #[serde(default)]
    pub settings: Settings,
}

/// Optional resource and logging settings. Only `archive_delay_seconds` affects what survives a failure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Nodes that share this machine, this one included. It scales the next three defaults.
    pub colocated_node_count: Option<NonZeroU16>,
    /// Threads in each of the node's CPU-bound pools.
    pub thread_count: Option<NonZeroU16>,
    /// A compute unit's budget for process states, queues and caches.
    pub compute_memory_mib: Option<NonZeroU32>,
    /// A compute unit's disk space for states, which shorten its replays. At 0 it keeps none.
    pub compute_disk_mib: Option<u32>,
    /// Whether a storage node sends, and a compute unit executes, uncertified blocks. It is on by
    /// default (journal/decisions/speculation.md).
    pub speculation: Option<bool>,
    /// A storage node accepts no blocks while its data directory has less free space than this.
    pub disk_reserve_mib: Option<NonZeroU32>,
    /// How often a storage node considers freeing checkpoint objects. An upload that takes more than
    /// three periods may lose objects, which then have to be recomputed.
    pub collection_period_ms: Option<NonZeroU32>,
    /// A storage node deletes its own copy of the blocks that have been in the archive for this long.
    /// The default is an hour (docs/archive.md).
    pub archive_delay_seconds: Option<ArchiveDelay>,
    pub max_client_connections: Option<NonZeroU32>,
    pub max_http_connections: Option<NonZeroU32>,
    /// Sends deliveries, results and confirmation polls over UDP, which saves packets and
    /// connections (journal/decisions/datagrams.md). By default it is on if the registry has 100 nodes when the
    /// node starts.
    pub send_datagrams: Option<bool>,
    /// A level such as `info`, optionally followed by `,target=level` pairs.
    pub log_filter: Option<String>,
    /// The default is text on a terminal and JSON elsewhere.
    pub log_format: Option<LogFormat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

impl NodeConfig {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn read(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        check_version(path, config.version, NODE_CONFIG_VERSION)?;
        let directory = path.parent().unwrap_or(path);
        let paths = [&mut config.network_file, &mut config.key_file, &mut config.data_directory];
        for entry in paths.into_iter().chain(&mut config.added_volumes).chain(&mut config.pid_file)
        {
            check_local_path(entry).map_err(|error| ConfigError::invalid_file(path, error))?;
            *entry = directory.join(&*entry);
        }
        Ok(config)
    }

    /// Applies `edit` to the settings in the file at `path`. It keeps no comment of a file that changes.
    pub fn edit_settings(path: &Path, edit: impl FnOnce(&mut Settings)) -> Result<()> {
        let mut config: Self = read_toml(path)?;
        check_version(path, config.version, NODE_CONFIG_VERSION)?;
        let previous = config.settings.clone();
        edit(&mut config.settings);
        match config.settings == previous {
            true => Ok(()),
            false => write_toml(path, "Veract node.", &config, WriteMode::Replace),
        }
    }

    /// Returns the address at which the node's own machine reaches its TLS listener.
    pub fn get_local_address(&self) -> SocketAddr {
        replace_wildcard(self.listen_address)
    }

    /// Returns the URL at which the node's own machine reaches its HTTP server.
    pub fn get_local_http_url(&self) -> String {
        format!("http://{}", replace_wildcard(self.http_listen_address))
    }
}

/// A node that listens on `[::]` also accepts IPv4, and a host may lack `::1`.
fn replace_wildcard(address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        (Ipv4Addr::LOCALHOST, address.port()).into()
    } else {
        address
    }
}
