//! Keeps the latest certificates of a scheduler or compute unit in its data directory, so that it
//! still reveals a rollback of the storage hosts after its own restart.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use veract_config::{ConfigError, read_optional_file};
use veract_protocol::{Certificate, Hash, NetworkId, Registry, decode, encode, hash_object};

use crate::error::ignore_invalid_file;

const FILE_NAME: &str = "latest.certificates";
const FILE_VERSION: u8 = 1;
const WRITE_INTERVAL: Duration = Duration::from_millis(250);

fn compute_checksum(network_id: NetworkId, certificates: &[Arc<Certificate>]) -> Hash {
    hash_object(&encode(&(network_id, certificates)))
}

/// Records the certificates of `data_directory` in `registry`, and keeps that file current.
pub(crate) fn track_certificates(
    registry: Arc<Registry>,
    data_directory: &Path,
) -> Result<(), ConfigError> {
    let (network_id, path) = (registry.network_id(), data_directory.join(FILE_NAME));
    let bytes = ignore_invalid_file(read_optional_file(&path))?.flatten().unwrap_or_default();
    let mut saved = decode_certificates(network_id, &bytes).unwrap_or_default();
    saved.iter().for_each(|certificate| registry.record_certificate(certificate));
    let mut has_failed = false;
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(WRITE_INTERVAL);
            let latest = registry.list_latest_certificates();
            if latest == saved {
                continue;
            }
            match write_certificates(network_id, &latest, &path) {
                Ok(()) => (saved, has_failed) = (latest, false),
                Err(_) if has_failed => {}
                Err(error) => {
                    tracing::warn!(?path, %error, "cannot save the certificates that reveal a rollback");
                    has_failed = true;
                }
            }
        }
    });
    Ok(())
}

/// Returns `None` if `bytes` are empty, damaged, or of another version or network.
fn decode_certificates(network_id: NetworkId, bytes: &[u8]) -> Option<Vec<Arc<Certificate>>> {
    let (version, certificates, checksum): (u8, Vec<_>, Hash) = decode(bytes).ok()?;
    let expected = (FILE_VERSION, compute_checksum(network_id, &certificates));
    ((version, checksum) == expected).then_some(certificates)
}

/// Writes in place and without an fsync, which would delay those of a storage node on the same disk.
fn write_certificates(
    network_id: NetworkId,
    certificates: &[Arc<Certificate>],
    path: &Path,
) -> io::Result<()> {
    let bytes = encode(&(FILE_VERSION, certificates, compute_checksum(network_id, certificates)));
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn certificates_of_a_released_file_are_decoded() {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/fixtures/v5");
        let registry = veract_config::read_registry(&fixture.join("network.toml")).unwrap();
        let bytes = std::fs::read(fixture.join("data/scheduler-0").join(FILE_NAME)).unwrap();
        assert!(!decode_certificates(registry.network_id(), &bytes).unwrap().is_empty());
    }
}
