//! The inventory's sites. The genesis file has no field for them, so `network init` signs the
//! network's first administrator command, and the storage nodes submit it.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use veract_protocol::{
    AdministratorCommand, Error, NodeId, Registry, RegistryChange, SecretKey, SiteAssignment,
    decode, encode,
};

use crate::file::{WriteMode, check_version, write_file};
use crate::{ConfigError, PlannedNode, Result};

const FILE_NAME: &str = "sites.command";
const FILE_VERSION: u8 = 1;

/// Returns `name` as the registry stores it.
pub fn normalize_site_name(name: &str) -> String {
    name.trim().to_ascii_lowercase()
}

/// Reads the command beside the node configuration `config_file`, if there is one.
pub fn read_site_command(config_file: &Path) -> Result<Option<AdministratorCommand>> {
    let path = &config_file.with_file_name(FILE_NAME);
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(ConfigError::from_io("read", path))?,
    };
    let (&version, body) = bytes.split_first().unwrap_or((&0, &[]));
    check_version(path, version.into(), FILE_VERSION.into())?;
    decode(body).map(Some).map_err(|error| {
        ConfigError::invalid_file(
            path,
            format_args!("{error}; rename the file to go on without it"),
        )
    })
}

pub(crate) fn write_site_command(config_file: &Path, command: &AdministratorCommand) -> Result<()> {
    let bytes = encode(&(FILE_VERSION, command));
    write_file(&config_file.with_file_name(FILE_NAME), &bytes, WriteMode::Replace)
}

/// Returns `genesis` with the sites of `nodes`, and the command that records them if there are any.
pub(crate) fn apply_sites(
    genesis: Registry,
    nodes: &[PlannedNode],
    key: &SecretKey,
) -> veract_protocol::Result<(Registry, Option<AdministratorCommand>)> {
    let mut ids_by_site = BTreeMap::<&str, Vec<NodeId>>::new();
    for (index, node) in (0..).zip(nodes) {
        if let Some(site) = &node.site {
            ids_by_site.entry(site).or_default().push(NodeId(index));
        }
    }
    if ids_by_site.is_empty() {
        return Ok((genesis, None));
    }
    let administrator = genesis.genesis().administrator;
    if key.public_key() != administrator {
        return Err(Error::Malformed(format!(
            "administrator {administrator} must sign the sites: pass its key file as --administrator-key"
        )));
    }
    let assignments = (ids_by_site.into_iter())
        .map(|(site, nodes)| SiteAssignment { site: Some(site.to_owned()), nodes });
    let change = genesis.build_site_change(assignments.collect());
    let command = AdministratorCommand::sign(genesis.network_id(), key, 0, change);
    let record = genesis.build_record(RegistryChange::Membership(command.clone()));
    Ok((genesis.apply_record(&record)?, Some(command)))
}
