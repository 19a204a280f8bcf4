//! Starts a scheduler or compute unit over once the network has recovered from a loss of data.
//!
//! All that it holds may follow from lost blocks, and none of it is on its disk.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use veract_config::write_registry_file;
use veract_protocol::{RESTORE_REMEDY, Registry};

use crate::NodeError;
use crate::logging::Logger;

/// Writes `registry` to `cache_file`, and runs the program again in this process. Returns why not.
pub(crate) fn restart_process(registry: &Registry, cache_file: &Path, logger: Logger) -> NodeError {
    let Some(update) = registry.to_update() else {
        return NodeError::Halted(format!(
            "the network's registry has another node in this node's position; {RESTORE_REMEDY}"
        ));
    };
    if let Err(error) = write_registry_file(cache_file, &[update]) {
        return error.into();
    }
    tracing::warn!(epoch = registry.recovery_epoch(), "restarting after the network's recovery");
    drop(logger);
    let restart = |program| Command::new(program).args(std::env::args_os().skip(1)).exec();
    NodeError::Restart(std::env::current_exe().map_or_else(|error| error, restart))
}
