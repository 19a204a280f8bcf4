//! Secret key files, for nodes, the administrator and clients alike.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use veract_protocol::{PublicKey, SecretKey};

use crate::file::{WriteMode, check_version, read_toml, write_toml};
use crate::{ConfigError, Result};

const KEY_FILE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u32,
    /// Redundant, so that damage to `secret_key` is detected.
    public_key: PublicKey,
    /// The 32-byte Ed25519 seed in hexadecimal.
    secret_key: String,
}

/// Writes `key` to a new file that only its owner can read.
pub fn create_key_file(path: &Path, key: &SecretKey) -> Result<()> {
    let file = KeyFile {
        version: KEY_FILE_VERSION,
        public_key: key.public_key(),
        secret_key: hex::encode(key.to_seed()),
    };
    write_toml(path, "Veract secret key. Share only public_key.", &file, WriteMode::CreatePrivate)
}

/// Reads a key file, and refuses one that users outside its group can access.
pub fn read_key_file(path: &Path) -> Result<SecretKey> {
    if path.try_exists().is_ok_and(|exists| !exists) {
        return Err(ConfigError::MissingKeyFile(path.to_owned()));
    }
    let file: KeyFile = read_toml(path)?;
    check_version(path, file.version, KEY_FILE_VERSION)?;
    let mode = path.metadata().map_err(ConfigError::from_io("read", path))?.permissions().mode();
    if mode & 0o007 != 0 {
        let reason = format!("mode {:o} gives all users access; run `chmod 600`", mode & 0o777);
        return Err(ConfigError::invalid_file(path, reason));
    }
    let mut seed = [0; 32];
    hex::decode_to_slice(&file.secret_key, &mut seed)
        .map_err(|_| ConfigError::invalid_file(path, "secret_key must be 64 hexadecimal digits"))?;
    let key = SecretKey::from_seed(seed);
    if key.public_key() != file.public_key {
        return Err(ConfigError::invalid_file(path, "public_key does not match secret_key"));
    }
    Ok(key)
}

/// Reads the key at `path`, or else the user's default key, which it creates on first use.
pub fn read_client_key(path: Option<&Path>) -> Result<SecretKey> {
    let default_path = || std::env::home_dir().unwrap_or_default().join(".veract/client.key");
    path.map_or_else(|| read_or_create_key_file(&default_path()), read_key_file)
}

/// Reads the key at `path`, generating it on first use. Concurrent callers get the same key.
pub fn read_or_create_key_file(path: &Path) -> Result<SecretKey> {
    if !path.exists() {
        match create_key_file(path, &SecretKey::generate()) {
            Ok(()) | Err(ConfigError::AlreadyExists(_)) => {}
            Err(error) => return Err(error),
        }
    }
    read_key_file(path)
}
