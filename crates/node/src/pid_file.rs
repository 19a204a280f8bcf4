//! The pid file. Its POSIX lock, which names the holder and ends with the process, is the authority;
//! its content is for shell scripts.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use veract_config::ConfigError;

use crate::NodeError;

const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_CONTENT_BYTES: u64 = 64;

/// Locks `path` until the process exits. The process must not open `path` again, because
/// closing any descriptor of a file releases the lock.
pub fn lock_pid_file(path: &Path) -> Result<(), NodeError> {
    let lock = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file =
            File::options().create(true).truncate(false).read(true).write(true).open(path)?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => return Ok(None),
            result => result?,
        }
        let mut content = Vec::new();
        (&file).take(MAX_CONTENT_BYTES).read_to_end(&mut content)?;
        // A power loss can leave zeros in place of the process id.
        if !content.trim_ascii().iter().all(|byte| byte.is_ascii_digit() || *byte == 0) {
            return Err(io::Error::other("it is not a pid file and is never overwritten"));
        }
        // A full disk would not give back the block of a file that was emptied first.
        let line = format!("{}\n", std::process::id());
        file.rewind()?;
        file.write_all(line.as_bytes())?;
        file.set_len(line.len() as u64)?;
        // The lock outlasts the restart after a recovery, which replaces the program of this process.
        fcntl_setfd(&file, FdFlags::empty())?;
        Ok(Some(file))
    };
    let file = lock().map_err(ConfigError::from_io("lock", path))?;
    file.map(std::mem::forget).ok_or_else(|| NodeError::AlreadyRunning(path.to_owned()))
}

/// Repeats `acquire` while another process holds its port or lock. An exiting node releases its pid
/// file before its sockets and its data directory.
pub(crate) fn retry_while_busy<T>(acquire: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    let is_busy =
        |error: &io::Error| matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::ResourceBusy);
    loop {
        match acquire() {
            Err(error) if is_busy(&error) && Instant::now() < deadline => {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
}
