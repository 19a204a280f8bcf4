//! The inventory: one file that lists a network's hosts and what runs on them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use veract_protocol::limits::MAX_NODE_COUNT;
use veract_protocol::{Genesis, NodeDescriptor, NodeRole, PublicKey, SecretKey};

use crate::file::{check_version, read_toml};
use crate::{ConfigError, ParameterOverrides, Result, Settings};

const INVENTORY_VERSION: u32 = 1;
const DEFAULT_FIRST_PORT: u16 = 7400;
const MAX_NAME_LENGTH: usize = 64;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    pub version: Option<u32>,
    /// Generated if absent.
    pub administrator: Option<PublicKey>,
    #[serde(default)]
    pub admission: Admission,
    /// The keys that may upload and spawn from the start, besides the administrator's.
    #[serde(default)]
    pub admitted_keys: Vec<PublicKey>,
    /// On every host, the parent of the nodes' data directories. The default is `data` beside the
    /// genesis file.
    pub data_directory: Option<PathBuf>,
    /// Validators per lane. Unlike the parameters, it can be changed later.
    pub validator_count: Option<u16>,
    #[serde(default)]
    pub parameters: ParameterOverrides,
    /// Copied to every node's configuration.
    #[serde(default)]
    pub settings: Settings,
    /// The hosts of the auditors, which divide the lanes among them.
    #[serde(default)]
    pub auditors: Vec<String>,
    pub nodes: Vec<NodeGroup>,
}

/// Who may upload modules and spawn, until the administrator changes it.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admission {
    /// Only admitted keys.
    #[default]
    Closed,
    Open,
}

/// `count` nodes of one role on each of `hosts`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeGroup {
    pub role: NodeRole,
    /// Host names or IP addresses.
    pub hosts: Vec<String>,
    /// The default is 1.
    pub count: Option<NonZeroU16>,
    /// Only for a single node. The default is the role and an index.
    pub name: Option<String>,
    /// Only for a single node, whose operator keeps the secret key. Generated if absent.
    pub public_key: Option<PublicKey>,
    /// The first node's TLS port. Each node uses two ports, the second for HTTP. The default is the
    /// host's first unassigned pair from 7400.
    pub port: Option<NonZeroU16>,
    /// The region or data centre of the hosts. Letter case is ignored.
    pub site: Option<String>,
}

/// A node whose files have not been written yet.
#[derive(Clone, Debug)]
pub struct PlannedNode {
    pub descriptor: NodeDescriptor,
    pub site: Option<String>,
    pub(crate) host: String,
    pub(crate) listen_address: SocketAddr,
    pub(crate) http_listen_address: SocketAddr,
    pub(crate) secret_key: Option<SecretKey>,
}

impl Inventory {
    pub fn read(path: &Path) -> Result<Self> {
        let inventory: Self = read_toml(path)?;
        check_version(path, inventory.version.unwrap_or(INVENTORY_VERSION), INVENTORY_VERSION)?;
        (inventory.data_directory.as_deref().map_or(Ok(()), crate::check_local_path))
            .map_err(|error| ConfigError::invalid_file(path, error))?;
        Ok(inventory)
    }

    /// Applies `admission` to the `genesis` of an open network.
    pub(crate) fn apply_admission(&self, genesis: Genesis) -> Result<Genesis> {
        match self.admission {
            Admission::Closed => Ok(genesis.close_network(self.admitted_keys.clone())),
            Admission::Open if self.admitted_keys.is_empty() => Ok(genesis),
            Admission::Open => refuse("admitted_keys requires admission = \"closed\"".to_owned()),
        }
    }

    pub(crate) fn plan_nodes(&self) -> Result<Vec<PlannedNode>> {
        let mut planner = Planner::default();
        self.nodes.iter().try_for_each(|group| planner.add_group(group))?;
        Ok(planner.nodes)
    }
}

impl NodeGroup {
    /// Returns a group of one node with a generated name, key and port.
    pub fn new(role: NodeRole, host: &str) -> Self {
        let hosts = vec![host.to_owned()];
        Self { role, hosts, count: None, name: None, public_key: None, port: None, site: None }
    }

    /// Plans this group's nodes with names and addresses that none of `existing_nodes` has.
    pub fn plan_nodes<'a>(
        &self,
        existing_nodes: impl IntoIterator<Item = &'a NodeDescriptor>,
    ) -> Result<Vec<PlannedNode>> {
        let mut planner = Planner::default();
        existing_nodes.into_iter().for_each(|node| planner.reserve_node(node));
        planner.add_group(self)?;
        Ok(planner.nodes)
    }
}

#[derive(Default)]
struct Planner {
    nodes: Vec<PlannedNode>,
    counts_by_role: BTreeMap<NodeRole, usize>,
    /// In lowercase.
    used_names: BTreeSet<String>,
    /// `host:port` of every TLS and HTTP listener.
    used_addresses: BTreeSet<String>,
    /// For each host, the last default port. No pair below it is free.
    last_default_ports: BTreeMap<String, u16>,
}

impl Planner {
    fn add_group(&mut self, group: &NodeGroup) -> Result<()> {
        let count_per_host = group.count.map_or(1, NonZeroU16::get);
        let node_count = group.hosts.len() * usize::from(count_per_host);
        if node_count == 0 {
            return refuse(format!("a {} group has no hosts", group.role));
        }
        let total_count = self.nodes.len() + node_count;
        if total_count > MAX_NODE_COUNT {
            return refuse(format!(
                "node count is {total_count}, above the limit of {MAX_NODE_COUNT}"
            ));
        }
        if node_count > 1 && (group.name.is_some() || group.public_key.is_some()) {
            return refuse(format!(
                "name and public_key need a group of one node, and a {} group has {node_count}",
                group.role
            ));
        }
        for host in &group.hosts {
            (0..count_per_host).try_for_each(|index| self.add_node(group, host, index))?;
        }
        Ok(())
    }

    fn add_node(&mut self, group: &NodeGroup, host: &str, index: u16) -> Result<()> {
        let (host, listen_ip) = parse_host(host)?;
        let port = self.select_port(&host, group.port, index)?;
        if group.port.is_none() {
            self.last_default_ports.insert(host.clone(), port);
        }
        let secret_key = SecretKey::generate();
        let descriptor = NodeDescriptor {
            name: self.select_name(group)?,
            role: group.role,
            public_key: group.public_key.unwrap_or_else(|| secret_key.public_key()),
            address: format!("{host}:{port}"),
            http_url: format!("http://{host}:{}", port + 1),
        };
        self.reserve_node(&descriptor);
        self.nodes.push(PlannedNode {
            descriptor,
            site: group.site.as_deref().map(crate::normalize_site_name),
            host,
            listen_address: (listen_ip, port).into(),
            http_listen_address: (listen_ip, port + 1).into(),
            secret_key: group.public_key.is_none().then_some(secret_key),
        });
        Ok(())
    }

    fn reserve_node(&mut self, node: &NodeDescriptor) {
        *self.counts_by_role.entry(node.role).or_default() += 1;
        self.used_names.insert(node.name.to_ascii_lowercase());
        let http_address = node.http_url.trim_start_matches("http://");
        self.used_addresses.extend([node.address.clone(), http_address.to_owned()]);
    }

    /// A name is also a directory name and a systemd instance name.
    fn select_name(&self, group: &NodeGroup) -> Result<String> {
        let is_unused = |name: &String| !self.used_names.contains(&name.to_ascii_lowercase());
        let Some(name) = &group.name else {
            let first_index = self.counts_by_role.get(&group.role).copied().unwrap_or(0);
            let mut names = (first_index..).map(|index| format!("{}-{index}", group.role));
            return Ok(names.find(is_unused).expect("the range is unbounded"));
        };
        if name.len() > MAX_NAME_LENGTH || !is_identifier(name) {
            return refuse(format!(
                "name {name:?} must start with a letter or digit and have at most \
                 {MAX_NAME_LENGTH} letters, digits, '-', '_' or '.'"
            ));
        }
        if is_unused(name) { Ok(name.clone()) } else { refuse(format!("name {name} is in use")) }
    }

    fn select_port(&self, host: &str, first_port: Option<NonZeroU16>, index: u16) -> Result<u16> {
        let is_used = |port: u16| self.used_addresses.contains(&format!("{host}:{port}"));
        let is_pair_free = |&port: &u16| port < u16::MAX && !is_used(port) && !is_used(port + 1);
        let port = match first_port {
            Some(first_port) => first_port.get().saturating_add(index.saturating_mul(2)),
            None => {
                let start =
                    self.last_default_ports.get(host).copied().unwrap_or(DEFAULT_FIRST_PORT);
                (start..u16::MAX).step_by(2).find(is_pair_free).unwrap_or(u16::MAX)
            }
        };
        if is_pair_free(&port) {
            return Ok(port);
        }
        refuse(format!("port {port} of {host}, or the one after it, is in use or out of range"))
    }
}

/// Returns `host` as it appears in a URL, and the address to listen on: loopback for a loopback
/// host, and every interface otherwise. A name may resolve to either family, and `[::]` covers both.
pub(crate) fn parse_host(host: &str) -> Result<(String, IpAddr)> {
    let host = host.trim().to_ascii_lowercase();
    Ok(match host.trim_matches(['[', ']']).parse() {
        Ok(IpAddr::V4(ip)) => {
            (ip.to_string(), if ip.is_loopback() { ip } else { Ipv4Addr::UNSPECIFIED }.into())
        }
        Ok(IpAddr::V6(ip)) => {
            (format!("[{ip}]"), if ip.is_loopback() { ip } else { Ipv6Addr::UNSPECIFIED }.into())
        }
        Err(_) if host == "localhost" => (host, Ipv4Addr::LOCALHOST.into()),
        Err(_) if is_identifier(&host) => (host, Ipv6Addr::UNSPECIFIED.into()),
        Err(_) => {
            return refuse(format!("host {host:?} must be a name or IP address, without port"));
        }
    })
}

fn is_identifier(text: &str) -> bool {
    text.starts_with(|character: char| character.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

fn refuse<T>(reason: String) -> Result<T> {
    Err(ConfigError::InvalidLayout(reason))
}
