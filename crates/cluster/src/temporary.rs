//! A directory that is deleted even if its owner is killed. A benchmark's data can fill a disk.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

/// Waits for the end of standard input and for the nodes to exit, then deletes its argument.
const WATCHDOG_SCRIPT: &str = r#"cat; sleep 1; rm -rf -- "$1""#;

pub(crate) struct TemporaryDirectory {
    directory: TempDir,
    watchdog: Child,
}

impl TemporaryDirectory {
    pub fn create(parent_directory: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(parent_directory)?;
        let directory = tempfile::Builder::new().prefix("veract-").tempdir_in(parent_directory)?;
        let watchdog = Command::new("/bin/sh")
            .args(["-c", WATCHDOG_SCRIPT, "veract-cleanup"])
            .arg(directory.path())
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Self { directory, watchdog })
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}

impl Drop for TemporaryDirectory {
    /// On an orderly exit `directory` deletes itself, and the watchdog is not needed.
    fn drop(&mut self) {
        let _ = self.watchdog.kill().and_then(|()| self.watchdog.wait());
    }
}
