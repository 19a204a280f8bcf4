//! Copies and replacements of a storage node's data directory.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use veract_cluster::LocalNode;

fn get_saved_directory(node: &LocalNode) -> PathBuf {
    node.data_directory.with_extension("saved")
}

/// Saves a copy of the data of `node`, which must be paused or stopped.
pub fn copy_disk(node: &LocalNode) -> io::Result<()> {
    copy_directory(&node.data_directory, &get_saved_directory(node))
}

/// Saves the data of the stopped `node`, and leaves it with an empty disk.
pub fn detach_disk(node: &LocalNode) -> io::Result<()> {
    fs::rename(&node.data_directory, get_saved_directory(node))
}

pub fn erase_disk(node: &LocalNode) -> io::Result<()> {
    fs::remove_dir_all(&node.data_directory)
}

/// Replaces the data of the stopped `node` with what was saved.
pub fn restore_disk(node: &LocalNode) -> io::Result<()> {
    erase_disk(node)?;
    fs::rename(get_saved_directory(node), &node.data_directory)
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let destination = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &destination)?;
        } else {
            fs::copy(entry.path(), destination)?;
        }
    }
    Ok(())
}
