//! Starts a scheduler or compute unit over once the network has recovered from a loss of data.
//!
//! All that it holds may follow from lost blocks, and it uses no local state of an earlier history.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{MemfdFlags, memfd_create};
use veract_config::{encode_registry_file, write_registry_file};
use veract_protocol::{RESTORE_REMEDY, Registry, RegistryUpdate};

use crate::NodeError;
use crate::logging::Logger;
use crate::registry_cache::INHERITED_REGISTRY_VARIABLE;
use crate::stop_signals::SignalThread;

/// Opens the running program, also if an upgrade has replaced or deleted its file.
const RUNNING_PROGRAM_PATH: &str = "/proc/self/exe";
const PROCESS_NAME_PATH: &str = "/proc/self/comm";
const PROCESS_NAME_VARIABLE: &str = "VERACT_PROCESS_NAME";

/// Tries to write `registry` to `cache_file`, and runs the program again in this process, with that
/// registry. Returns why not.
pub(crate) fn restart_process(
    registry: &Registry,
    cache_file: &Path,
    logger: Logger,
    signal_thread: Option<SignalThread>,
) -> NodeError {
    let Some(update) = registry.to_update() else {
        return NodeError::Halted(format!(
            "the network's registry has another node in this node's position; {RESTORE_REMEDY}"
        ));
    };
    let updates = [update];
    if let Err(error) = write_registry_file(cache_file, &updates) {
        tracing::warn!(%error, "cannot cache the registry");
    }
    let (_registry_file, registry_path) = match create_memory_file(&updates) {
        Ok(file) => file,
        Err(error) => return NodeError::Restart(error),
    };
    tracing::warn!(epoch = registry.recovery_epoch(), "restarting after the network's recovery");
    park_panicking_threads();
    drop(logger);
    let mut arguments = std::env::args_os();
    let mut command = Command::new(RUNNING_PROGRAM_PATH);
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command.env(INHERITED_REGISTRY_VARIABLE, registry_path);
    if let Ok(name) = std::fs::read_to_string(PROCESS_NAME_PATH) {
        command.env(PROCESS_NAME_VARIABLE, name.trim_end());
    }
    if let Err(error) = signal_thread.map_or(Ok(()), SignalThread::transfer_to_caller) {
        return NodeError::Restart(error);
    }
    NodeError::Restart(command.exec())
}

/// Returns a registry file that needs no disk space and stays open across `execve`, and its path.
fn create_memory_file(updates: &[RegistryUpdate]) -> io::Result<(OwnedFd, PathBuf)> {
    let file = memfd_create("registry", MemfdFlags::empty())?;
    let path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
    std::fs::write(&path, encode_registry_file(updates))?;
    Ok((file, path))
}

/// While a process is in `execve`, Linux refuses it new threads. The panic of another thread that
/// starts one then must not abort the process before `execve` has ended that thread.
fn park_panicking_threads() {
    let (caller, previous_hook) = (std::thread::current().id(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |panic| {
        while std::thread::current().id() != caller {
            std::thread::park();
        }
        previous_hook(panic)
    }));
}

/// Sets the name that the process had before [`restart_process`], which changes it to `exe`.
pub(crate) fn restore_process_name() {
    if let Ok(name) = std::env::var(PROCESS_NAME_VARIABLE) {
        _ = std::fs::write(PROCESS_NAME_PATH, name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restart_survives_threads_that_start_during_it() {
        const CHILD_VARIABLE: &str = "VERACT_TEST_CHILD";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            std::panic::set_hook(Box::new(|_| std::process::exit(1)));
            for _ in 0..4 {
                std::thread::spawn(|| while std::thread::spawn(|| ()).join().is_ok() {});
            }
            park_panicking_threads();
            panic!("{}", Command::new("true").exec());
        }
        for _ in 0..50 {
            let mut child = Command::new(RUNNING_PROGRAM_PATH);
            child.arg("restart_survives_threads_that_start_during_it").env(CHILD_VARIABLE, "1");
            let output = child.output().unwrap();
            assert!(output.status.success(), "{output:?}");
        }
    }
}
