//! Gives the files that root has restored to the user who runs the node.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;
use std::{fs, io};

use veract_config::{ConfigError, NodeConfig};

use crate::failure::CommandResult;

const ROOT_USER_ID: u32 = 0;

/// If root owns `created_file`, gives the directories of `config` to the owner of the node's key, or
/// else to that of the data directory or of its parent.
pub(super) fn transfer_ownership(config: &NodeConfig, created_file: &Path) -> CommandResult {
    let find_other_owner = |path: &Path| {
        let metadata = path.metadata().ok().filter(|metadata| metadata.uid() != ROOT_USER_ID)?;
        Some((metadata.uid(), metadata.gid()))
    };
    let candidates = [&config.key_file, &config.data_directory, &config.data_directory.join("..")];
    let owner = candidates.into_iter().find_map(|path| find_other_owner(path));
    let Some(owner) = owner.filter(|_| find_other_owner(created_file).is_none()) else {
        return Ok(());
    };
    for directory in config.added_volumes.iter().chain([&config.data_directory]) {
        (directory.canonicalize().and_then(|directory| change_owner(&directory, owner)))
            .map_err(ConfigError::from_io("change the owner of", directory))?;
    }
    Ok(())
}

/// Follows no link. A directory comes after its entries, so that its new owner cannot replace them.
fn change_owner(path: &Path, (user_id, group_id): (u32, u32)) -> io::Result<()> {
    if path.symlink_metadata()?.is_dir() {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if entry.file_name() != "lost+found" {
                change_owner(&entry.path(), (user_id, group_id))?;
            }
        }
    }
    lchown(path, Some(user_id), Some(group_id))
}
