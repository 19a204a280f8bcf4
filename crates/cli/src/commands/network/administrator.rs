//! Signs and applies membership changes.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::anyhow;
use veract_client::Client;
use veract_config::{
    ConfigError, NetworkDirectory, get_node_registry_path, read_initial_commands, read_key_file,
    read_registry, write_registry_file, write_registry_updates,
};
use veract_protocol::{
    AdministratorCommand, MembershipChange, Registry, RegistryChange, RegistryVersion,
};

use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::output::Output;
use crate::signing_key::{SIGNER_COMMAND_HELP, SigningKey};

/// The sites and the validator count.
const MAX_INITIAL_COMMAND_COUNT: u64 = 2;

#[derive(clap::Args, Default)]
pub struct AdministratorArguments {
    /// The administrator's key file [default: administrator.key beside the genesis file]
    #[arg(long, value_name = "FILE")]
    administrator_key: Option<PathBuf>,
    #[arg(long, value_name = "COMMAND", conflicts_with = "administrator_key", help = SIGNER_COMMAND_HELP)]
    signer_command: Option<String>,
}

pub struct Administrator {
    pub client: Client,
    /// The directory of the genesis file.
    pub directory: NetworkDirectory,
    network_file: PathBuf,
    key: SigningKey,
    output: Output,
}

impl Administrator {
    /// Loads the current registry, and checks the key against it.
    pub async fn connect(
        arguments: &AdministratorArguments,
        options: &GlobalOptions,
    ) -> CommandResult<Self> {
        let administrator = Self::connect_unchecked(arguments, options).await?;
        administrator.check_key().map(|()| administrator)
    }

    pub fn check_key(&self) -> CommandResult {
        let (actual, expected) = (self.key.public_key(), self.client.registry().administrator());
        if actual == expected {
            return Ok(());
        }
        Err(Failure::invalid_input(anyhow!("key {actual} is not the administrator key {expected}")))
    }

    /// Like [`Self::connect`], without checking the key.
    pub async fn connect_unchecked(
        arguments: &AdministratorArguments,
        options: &GlobalOptions,
    ) -> CommandResult<Self> {
        let network_file = std::path::absolute(options.find_network_file()?).or_invalid_input()?;
        let registry = read_registry(&network_file)?;
        let directory =
            NetworkDirectory(network_file.parent().unwrap_or(Path::new("/")).to_owned());
        let key_file = arguments.administrator_key.clone();
        let key = match &arguments.signer_command {
            Some(command) => SigningKey::from_command(command)?,
            None => SigningKey::File(read_key_file(
                &key_file.unwrap_or(directory.administrator_key_file()),
            )?),
        };
        let client = Client::new(registry);
        client.refresh_registry().await?;
        // Commands are checked against this registry, so it must not be a deposed leader's.
        client.get_current_registry().await?;
        // The inventory's settings are signed as the first commands, and any other would void them.
        if client.registry().command_count() < MAX_INITIAL_COMMAND_COUNT {
            for command in find_initial_commands(&directory, &client.registry())? {
                if command.sequence == client.registry().command_count() {
                    client.change_membership(command).await?;
                }
            }
        }
        Ok(Self { client, directory, network_file, key, output: options.output })
    }

    /// Signs `change`, and checks that the current registry accepts it.
    pub fn sign_change(&self, change: MembershipChange) -> CommandResult<AdministratorCommand> {
        let registry = self.client.registry();
        let sequence = registry.command_count();
        let digest = AdministratorCommand::compute_digest(sequence, &change);
        let signature = self.key.sign_blocking(registry.history_id(), digest)?;
        let command = AdministratorCommand { sequence, change, signature };
        let record = registry.build_record(RegistryChange::Membership(command.clone()));
        registry.apply_record(&record).or_invalid_input()?;
        Ok(command)
    }

    /// Gets `command` certified, and updates the registry file beside the genesis file.
    pub async fn apply_command(
        &self,
        command: AdministratorCommand,
    ) -> CommandResult<RegistryVersion> {
        let version = self.client.change_membership(command).await?;
        self.save_registry(version).await;
        Ok(version)
    }

    /// Updates the registry file beside the genesis file. A failure only prints a warning, because
    /// the change is already certified.
    pub async fn save_registry(&self, minimum_version: RegistryVersion) {
        let result = save_registry_file(&self.client, &self.network_file, minimum_version).await;
        warn_if_unsaved(&self.output, result);
    }

    /// Writes the registry beside the key of the added storage node `name`, which can then start
    /// from an empty disk while the tier is down.
    pub async fn save_node_registry(&self, name: &str) -> CommandResult {
        let key_file = self.directory.node_key_file(name);
        if key_file.parent().is_some_and(Path::is_dir) {
            let updates =
                self.client.get_registry_history(self.client.registry().version()).await?;
            write_registry_file(&get_node_registry_path(&key_file), &updates)?;
        }
        Ok(())
    }
}

/// Waits until no other command holds `path`, and holds it until the result is dropped.
pub fn lock_path(path: &Path) -> CommandResult<File> {
    let file = File::open(path).and_then(|file| file.lock().map(|()| file));
    Ok(file.map_err(ConfigError::from_io("lock", path))?)
}

fn find_initial_commands(
    directory: &NetworkDirectory,
    registry: &Registry,
) -> CommandResult<Vec<AdministratorCommand>> {
    for node in registry.nodes() {
        let commands = read_initial_commands(&directory.node_config_file(&node.name))?;
        if !commands.is_empty() {
            return Ok(commands);
        }
    }
    Ok(Vec::new())
}

/// Adds the policy command of `key` at `version` to the registry file beside the genesis file, if
/// `key` is the administrator's. It creates a missing file, because a restore applies its policy.
pub async fn save_policy_command(
    client: &Client,
    options: &GlobalOptions,
    key: &SigningKey,
    version: RegistryVersion,
) {
    if key.public_key() == client.registry().administrator() {
        save_registry_or_warn(client, options, version).await;
    }
}

pub async fn save_registry_or_warn(
    client: &Client,
    options: &GlobalOptions,
    version: RegistryVersion,
) {
    if let Ok(network_file) = options.find_network_file() {
        warn_if_unsaved(&options.output, save_registry_file(client, &network_file, version).await);
    }
}

async fn save_registry_file(
    client: &Client,
    network_file: &Path,
    minimum_version: RegistryVersion,
) -> CommandResult {
    // Otherwise a slower command could replace the file with an older registry.
    let _lock = lock_path(network_file)?;
    let version = client.get_current_registry().await?.version().max(minimum_version);
    write_registry_updates(network_file, &client.get_registry_history(version).await?)?;
    Ok(())
}

fn warn_if_unsaved(output: &Output, result: CommandResult) {
    if let Err(Failure { error, .. }) = result {
        output.print_progress(format_args!(
            "warning: the change is applied, but the registry file is not updated: {error:#}"
        ));
    }
}
