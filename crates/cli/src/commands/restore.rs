//! `veract restore`, and the consent that a restored tier needs.
//!
//! A restored node lacks later blocks, and a tier of them would bind slots again. So its restart
//! gates know that it was restored, and wait until its peers can refill it or an operator accepts
//! the loss.

use std::path::{Path, PathBuf};

use anyhow::anyhow;
use veract_config::{BackupRecord, NodeConfig, read_key_file, read_registry};
use veract_protocol::NodeRole;
use veract_store::ReadOnlyDisk;

use super::backup::{copy_node_data, lock_empty_directories};
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

pub(super) const LOSS_DESCRIPTION: &str = "Later messages that no other storage node holds are lost, although \
    their senders hold assignments, and their slots are bound to other messages.";

/// Fill the empty data directory of a stopped storage node from a backup
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  veract restore /backups/monday --config nodes/storage-0/node.toml"
)]
pub struct Arguments {
    /// A directory that `veract backup` wrote, for any storage node of the network
    backup: PathBuf,
    /// The storage node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(
    Arguments { backup, config: config_file }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let (config, original) = (NodeConfig::read(&config_file)?, BackupRecord::read(&backup)?);
    let registry = read_registry(&config.network_file)?;
    let network_id = registry.network_id();
    if original.network_id != network_id {
        let error =
            anyhow!("the backup is of network {}, not of {network_id}", original.network_id);
        return Err(Failure::invalid_input(error));
    }
    let node = registry.find_node_by_key(&read_key_file(&config.key_file)?.public_key());
    if let Some(node) = node.filter(|node| node.role != NodeRole::Storage) {
        return Err(Failure::invalid_input(anyhow!("{} is not a storage node", node.name)));
    }
    let source = ReadOnlyDisk::open(&backup, &[]).or_invalid_input()?;
    let directory = &config.data_directory;
    let destination = lock_empty_directories(directory, &config.added_volumes)?;
    let (record, _) = copy_node_data(
        (source, &backup),
        (destination, directory),
        network_id,
        original.created_at,
    )?;
    if record != original {
        BackupRecord::remove(directory)?;
        return Err(Failure::check_failed(anyhow!(
            "the backup is damaged: it should hold {original}, and holds {record}"
        )));
    }
    options.output.print_result(&record, || {
        format!(
            "Restored {record}.\nStart the node. It loses nothing if enough other storage nodes are \
             ready to refill it, and otherwise waits for them.\n{}",
            describe_consent(&config_file)
        )
    });
    Ok(())
}

/// Records the operator's consent if the node of `config` was restored and has not caught up since.
/// Returns its backup in that case.
pub(super) fn accept_restore(
    config: &NodeConfig,
    is_confirmed: bool,
) -> CommandResult<Option<BackupRecord>> {
    let Some(record) = BackupRecord::find(&config.data_directory)? else { return Ok(None) };
    if !is_confirmed {
        return Err(Failure::invalid_input(anyhow!(
            "this node was restored from a backup with {record}. {LOSS_DESCRIPTION} To accept that, \
             repeat this command with --yes."
        )));
    }
    BackupRecord::write_consent(&config.data_directory)?;
    Ok(Some(record))
}

fn describe_consent(config_file: &Path) -> String {
    format!(
        "To continue without them, run `veract network accept-data-loss --config {} --yes`. {LOSS_DESCRIPTION}",
        config_file.display()
    )
}
