//! `veract node`.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use veract_config::NodeConfig;
use veract_node::{NodeError, SignalThread};

use crate::failure::CommandResult;
use crate::options::GlobalOptions;

const PID_FILE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Run one node in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, as written by `network init` or `cluster up`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Exit when standard input closes, so that a temporary cluster ends with its parent
    #[arg(long, hide = true)]
    exit_on_stdin_close: bool,
    /// Exit when the pid file or the configuration is deleted, because `cluster down` can then no longer find the node
    #[arg(long, hide = true)]
    exit_on_pid_file_removal: bool,
}

pub fn run(arguments: Arguments, _options: &GlobalOptions) -> CommandResult {
    // Each later thread inherits the signal mask.
    let signal_thread = SignalThread::start().map_err(NodeError::Runtime)?;
    if arguments.exit_on_stdin_close {
        exit_on_stdin_close();
    }
    if arguments.exit_on_pid_file_removal
        && let Some(pid_file) = NodeConfig::read(&arguments.config)?.pid_file
    {
        exit_on_file_removal(pid_file, arguments.config.clone());
    }
    Ok(veract_node::run_node(&arguments.config, signal_thread)?)
}

pub fn exit_on_stdin_close() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(0);
    });
}

pub fn exit_on_file_removal(pid_file: PathBuf, config_file: PathBuf) {
    std::thread::spawn(move || {
        wait_for_removal(&pid_file, &config_file);
        std::process::exit(0);
    });
}

/// Returns when the file that is, or first appears, at `pid_file` is no longer there, or when
/// `config_file` is gone. Only that shows a deletion of the directory before the first poll, or
/// before this process has created the pid file.
fn wait_for_removal(pid_file: &Path, config_file: &Path) {
    let is_config_missing = || config_file.try_exists().is_ok_and(|exists| !exists);
    let mut first_inode = None;
    loop {
        match pid_file.metadata() {
            Ok(metadata) if *first_inode.get_or_insert(metadata.ino()) != metadata.ino() => return,
            Err(error) if error.kind() == io::ErrorKind::NotFound && first_inode.is_some() => {
                return;
            }
            _ => {}
        }
        // An editor may remove the file for a moment while it saves.
        let was_config_missing = is_config_missing();
        let is_starting = first_inode.is_none() && !was_config_missing;
        std::thread::sleep(PID_FILE_POLL_INTERVAL / if is_starting { 50 } else { 1 });
        if was_config_missing && is_config_missing() {
            return;
        }
    }
}
