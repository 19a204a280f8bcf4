//! Refuses paths that other programs read as something else than a local file. The operating system
//! would accept them, so that a backup to `s3://bucket` would stay on this machine.

use std::path::{Component, Path};

use crate::{ConfigError, Result};

/// Fails if the first component of `path` is a URL's scheme, a remote host, `~` or `-`.
pub fn check_local_path(path: &Path) -> Result<()> {
    let Some(Component::Normal(first)) = path.components().next() else { return Ok(()) };
    let first = first.as_encoded_bytes();
    let is_digit_at = |index: usize| first.get(index).is_some_and(u8::is_ascii_digit);
    // A colon between digits belongs to a time of day.
    let is_host_separator = |index: usize| {
        first[index] == b':' && !(index > 0 && is_digit_at(index - 1) && is_digit_at(index + 1))
    };
    let cause = match first {
        b"-" => "means standard input or output, which is not supported here",
        b"~" => "starts with a ~ that no shell has expanded; write the home directory's path",
        _ if (0..first.len()).any(is_host_separator) => {
            "is a URL or a remote location; only local paths are supported, so use a mounted \
             directory or copy the files separately"
        }
        _ => return Ok(()),
    };
    Err(ConfigError::NonlocalPath { path: path.to_owned(), cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_paths_with_another_common_meaning_are_refused() {
        let is_accepted = |path: &str| check_local_path(Path::new(path)).is_ok();
        for path in [
            "s3://bucket/monday",
            "HTTPS://host/file",
            "file:///backups",
            "nas:/backups",
            "user@10.0.0.1:backups",
            "remote:bucket/monday",
            "C:\\backups",
            "~/backups",
            "-",
        ] {
            assert!(!is_accepted(path), "{path}");
        }
        for path in ["./s3://bucket", "/nas:/x", "a/b:c", "2027-01-09T23:31:00+00:00", "a~", "./-"]
        {
            assert!(is_accepted(path), "{path}");
        }
    }
}
