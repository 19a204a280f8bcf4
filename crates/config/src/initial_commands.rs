//! The inventory's sites and validator count. The genesis file has no field for them, so
//! `network init` signs the network's first administrator commands, and the storage nodes submit them.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use veract_protocol::{
    AdministratorCommand, Error, MembershipChange, NodeId, Registry, RegistryChange, SecretKey,
    SiteAssignment, decode, encode,
};

use crate::file::{WriteMode, check_version, write_file};
use crate::{ConfigError, PlannedNode, Result};

const FILE_NAME: &str = "sites.command";
const FILE_VERSION: u8 = 2;
/// It holds one command instead of a list.
const SINGLE_COMMAND_VERSION: u8 = 1;

/// Returns `name` as the registry stores it.
pub fn normalize_site_name(name: &str) -> String {
    name.trim().to_ascii_lowercase()
}

/// Reads the commands beside the node configuration `config_file`, in the order of their sequence.
pub fn read_initial_commands(config_file: &Path) -> Result<Vec<AdministratorCommand>> {
    let path = &config_file.with_file_name(FILE_NAME);
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(ConfigError::from_io("read", path))?,
    };
    let commands = match bytes.split_first().unwrap_or((&0, &[])) {
        (&SINGLE_COMMAND_VERSION, body) => decode(body).map(|command| vec![command]),
        (&version, body) => {
            check_version(path, version.into(), FILE_VERSION.into())?;
            decode(body)
        }
    };
    commands.map_err(|error| {
        ConfigError::invalid_file(
            path,
            format_args!("{error}; rename the file to go on without it"),
        )
    })
}

pub(crate) fn write_initial_commands(
    config_file: &Path,
    commands: &[AdministratorCommand],
) -> Result<()> {
    let bytes = encode(&(FILE_VERSION, commands));
    write_file(&config_file.with_file_name(FILE_NAME), &bytes, WriteMode::Replace)
}

/// Returns `registry` with the sites of `nodes` and with `validator_count`, and the commands that
/// record them.
pub(crate) fn sign_initial_commands(
    mut registry: Registry,
    nodes: &[PlannedNode],
    validator_count: Option<u16>,
    key: &SecretKey,
) -> veract_protocol::Result<(Registry, Vec<AdministratorCommand>)> {
    let mut ids_by_site = BTreeMap::<&str, Vec<NodeId>>::new();
    for (index, node) in (0..).zip(nodes) {
        if let Some(site) = &node.site {
            ids_by_site.entry(site).or_default().push(NodeId(index));
        }
    }
    let assignments = (ids_by_site.into_iter())
        .map(|(site, nodes)| SiteAssignment { site: Some(site.to_owned()), nodes });
    let assignments = Some(Vec::from_iter(assignments)).filter(|items| !items.is_empty());
    let site_change = assignments.map(|assignments| registry.build_site_change(assignments));
    let mut commands = Vec::new();
    for change in
        site_change.into_iter().chain(validator_count.map(MembershipChange::SetValidatorCount))
    {
        let administrator = registry.administrator();
        if key.public_key() != administrator {
            return Err(Error::Malformed(format!(
                "administrator {administrator} must sign the sites and the validator count: pass \
                 its key file as --administrator-key"
            )));
        }
        let command = AdministratorCommand::sign(
            registry.network_id(),
            key,
            registry.command_count(),
            change,
        );
        let record = registry.build_record(RegistryChange::Membership(command.clone()));
        registry = registry.apply_record(&record)?;
        commands.push(command);
    }
    Ok((registry, commands))
}
