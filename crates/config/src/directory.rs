//! The directory layout that `network init` and local clusters share.
//!
//! ```text
//! network.toml          genesis file
//! administrator.key
//! nodes/NAME/node.toml
//! nodes/NAME/node.key
//! nodes/NAME/sites.command   on storage nodes, if the inventory has sites or a validator count
//! nodes/NAME/network.registry   on storage nodes, after a membership change
//! auditors/NAME.env     for each auditor of the inventory
//! data/NAME/            default data directory
//! ```

use std::collections::HashMap;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use veract_protocol::{AdministratorCommand, Error, Genesis, NodeRole, Registry, SecretKey};

use crate::file::{WriteMode, read_toml, write_toml};
use crate::initial_commands::{sign_initial_commands, write_initial_commands};
use crate::network_file::create_genesis_file;
use crate::node_config::NODE_CONFIG_VERSION;
use crate::{ConfigError, Inventory, NodeConfig, PlannedNode, Result, Settings, create_key_file};

const NETWORK_FILE_NAME: &str = "network.toml";
const NODE_KEY_FILE_NAME: &str = "node.key";
/// The network's directory, from that of a node's configuration.
pub(crate) const RELATIVE_ROOT: &str = "../..";

/// A directory of one network's files. They refer to each other by relative paths.
#[derive(Clone, Debug)]
pub struct NetworkDirectory(pub PathBuf);

impl NetworkDirectory {
    pub fn network_file(&self) -> PathBuf {
        self.0.join(NETWORK_FILE_NAME)
    }

    pub fn administrator_key_file(&self) -> PathBuf {
        self.0.join("administrator.key")
    }

    pub fn nodes_directory(&self) -> PathBuf {
        self.0.join("nodes")
    }

    pub fn node_config_file(&self, name: &str) -> PathBuf {
        self.nodes_directory().join(name).join("node.toml")
    }

    pub fn node_key_file(&self, name: &str) -> PathBuf {
        self.node_config_file(name).with_file_name(NODE_KEY_FILE_NAME)
    }

    /// Validates `inventory`, then writes keys, configurations and, last, the genesis file.
    pub fn initialize_network(&self, inventory: &Inventory) -> Result<Registry> {
        self.initialize_network_with_key(inventory, None)
    }

    /// Like [`Self::initialize_network`], with the administrator's existing `key`. Returns the
    /// registry that the network has once it has recorded the inventory's initial commands.
    pub fn initialize_network_with_key(
        &self,
        inventory: &Inventory,
        key: Option<&SecretKey>,
    ) -> Result<Registry> {
        let (nodes, auditors) = (inventory.plan_nodes()?, inventory.plan_auditors()?);
        let administrator_key = key.cloned().unwrap_or_else(SecretKey::generate);
        let build_registry =
            |nodes: &[PlannedNode]| build_initial_registry(inventory, nodes, &administrator_key);
        let nodes = crate::spreading::spread_workers(&build_registry(&nodes)?.0, &nodes);
        let (registry, commands) = build_registry(&nodes)?;
        let outputs = [self.network_file(), self.administrator_key_file(), self.nodes_directory()];
        if let Some(path) = outputs.into_iter().find(|path| path.exists()) {
            return Err(ConfigError::AlreadyExists(path));
        }
        if inventory.administrator.is_none() && key.is_none() {
            create_key_file(&self.administrator_key_file(), &administrator_key)?;
        }
        self.create_all_node_files(&nodes, inventory)?;
        auditors.iter().try_for_each(|auditor| self.create_auditor_file(auditor))?;
        if !commands.is_empty() {
            for node in registry.nodes().iter().filter(|node| node.role == NodeRole::Storage) {
                write_initial_commands(&self.node_config_file(&node.name), &commands)?;
            }
        }
        create_genesis_file(&self.network_file(), registry.genesis())?;
        Ok(registry)
    }

    fn create_all_node_files(&self, nodes: &[PlannedNode], inventory: &Inventory) -> Result<()> {
        let mut counts_by_host = HashMap::<&str, u16>::new();
        nodes.iter().for_each(|node| *counts_by_host.entry(&node.host).or_default() += 1);
        for node in nodes {
            let mut settings = inventory.settings.clone();
            let host_count = NonZeroU16::new(counts_by_host[node.host.as_str()]);
            settings.colocated_node_count = settings.colocated_node_count.or(host_count);
            self.create_node_files(node, inventory.data_directory.as_deref(), settings)?;
        }
        Ok(())
    }

    /// Makes the configuration of node `name` listen like `planned`, and returns its path. Returns
    /// `None` if this directory has no such configuration.
    pub fn update_listen_addresses(
        &self,
        name: &str,
        planned: &PlannedNode,
    ) -> Result<Option<PathBuf>> {
        let path = self.node_config_file(name);
        if !path.exists() {
            return Ok(None);
        }
        let mut config: NodeConfig = read_toml(&path)?;
        let addresses = (planned.listen_address, planned.http_listen_address);
        if (config.listen_address, config.http_listen_address) != addresses {
            (config.listen_address, config.http_listen_address) = addresses;
            write_toml(&path, &format!("Veract node {name}."), &config, WriteMode::Replace)?;
        }
        Ok(Some(path))
    }

    /// Writes the configuration of `node`, and its key unless the operator keeps that. Its data
    /// directory is under `data_root`. Returns the configuration's path.
    pub fn create_node_files(
        &self,
        node: &PlannedNode,
        data_root: Option<&Path>,
        settings: Settings,
    ) -> Result<PathBuf> {
        let name = &node.descriptor.name;
        let path = self.node_config_file(name);
        if let Some(key) = &node.secret_key {
            create_key_file(&self.node_key_file(name), key)?;
        }
        let relative_root = Path::new(RELATIVE_ROOT);
        let data_root = relative_root.join(data_root.unwrap_or(Path::new("data")));
        let config = NodeConfig {
            version: NODE_CONFIG_VERSION,
            network_file: relative_root.join(NETWORK_FILE_NAME),
            key_file: NODE_KEY_FILE_NAME.into(),
            data_directory: data_root.join(name),
            added_volumes: Vec::new(),
            pid_file: Some(data_root.join(format!("{name}.pid"))),
            listen_address: node.listen_address,
            http_listen_address: node.http_listen_address,
            settings,
        };
        write_toml(&path, &format!("Veract node {name}."), &config, WriteMode::Replace)?;
        Ok(path)
    }
}

/// Returns the registry of `nodes` after the initial commands, and those commands.
fn build_initial_registry(
    inventory: &Inventory,
    nodes: &[PlannedNode],
    administrator_key: &SecretKey,
) -> Result<(Registry, Vec<AdministratorCommand>)> {
    let descriptors = nodes.iter().map(|node| node.descriptor.clone()).collect();
    let administrator = inventory.administrator.unwrap_or(administrator_key.public_key());
    let parameters = inventory.parameters.size_parameters(nodes);
    let genesis =
        inventory.apply_admission(Genesis::new(administrator, parameters, descriptors))?;
    Registry::new(genesis)
        .and_then(|registry| {
            sign_initial_commands(registry, nodes, inventory.validator_count, administrator_key)
        })
        .map_err(|error| match error {
            Error::Malformed(reason) => ConfigError::InvalidLayout(reason),
            error => ConfigError::InvalidLayout(error.to_string()),
        })
}
