//! Refuses paths that other programs read as something else than a local file. The operating system
//! would accept them, so that a backup to `s3://bucket` would stay on this machine.

use std::path::{Component, Path};

use crate::{ConfigError, Result};

/// Fails if the first component of `path` is a URL's scheme, a remote host or `-`, or starts with
/// `~` or `$`.
pub fn check_local_path(path: &Path) -> Result<()> {
    let Some(Component::Normal(first)) = path.components().next() else { return Ok(()) };
    let first = first.as_encoded_bytes();
    let is_host_separator = |index: usize| first[index] == b':' && !is_time_of_day(first, index);
    let cause = match first {
        b"-" => "means standard input or output, which is not supported here",
        [b'~' | b'$', ..] => "starts with a ~ or $ that no shell has expanded; write the full path",
        _ if first.starts_with(br"\\") || (0..first.len()).any(is_host_separator) => {
            "is a URL or a remote location; only local paths are supported, so use a mounted \
             directory or copy the files separately"
        }
        _ => return Ok(()),
    };
    Err(ConfigError::NonlocalPath { path: path.to_owned(), cause })
}

/// Whether the colon at `index` of `name` lies in `HH:MM`, unlike that in `nas01:27` or `10.0.0.15:9000`.
fn is_time_of_day(name: &[u8], index: usize) -> bool {
    let starts_like_time = matches!(
        name[..index],
        [b'0'..=b'9', b'0'..=b'9']
            | [.., b'T' | b'_' | b'-' | b'+' | b':' | b' ', b'0'..=b'9', b'0'..=b'9']
    );
    starts_like_time
        && name[index + 1..].iter().take_while(|byte| byte.is_ascii_digit()).count() == 2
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
            "nas1:2027-01-10/monday",
            "nas01:27-01-10",
            "user@10.0.0.15:22/backups",
            "minio-01:9000/bucket",
            "\\\\nas\\backups",
            "~/backups",
            "~operator/backups",
            "$HOME/backups",
            "-",
        ] {
            assert!(!is_accepted(path), "{path}");
        }
        let dates =
            ["2027-01-09T23:31:00+00:00", "backup_23:31", "Sat Jan 9 23:31:00 UTC", "23:31"];
        for path in ["./s3://bucket", "/nas:/x", "a/b:c", "a~", "a$", "./-"].iter().chain(&dates) {
            assert!(is_accepted(path), "{path}");
        }
    }
}
