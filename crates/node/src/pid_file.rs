//! The pid file. Its POSIX lock, which names the holder and ends with the process, is the authority;
//! its content is for shell scripts.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use veract_config::ConfigError;

use crate::NodeError;

/// Locks `path` until the process exits. The process must not open `path` again, because
/// closing any descriptor of a file releases the lock.
pub(crate) fn lock_pid_file(path: &Path) -> Result<(), NodeError> {
    let lock = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = File::options().create(true).truncate(false).write(true).open(path)?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => return Ok(None),
            result => result?,
        }
        file.set_len(0)?;
        writeln!(file, "{}", std::process::id())?;
        Ok(Some(file))
    };
    let file = lock().map_err(ConfigError::from_io("lock", path))?;
    file.map(std::mem::forget).ok_or_else(|| NodeError::AlreadyRunning(path.to_owned()))
}
