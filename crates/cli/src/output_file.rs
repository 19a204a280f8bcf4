//! Files that commands write at a path from the user. None replaces a key, an input of the same
//! command, or a file that a network needs.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::Read;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, anyhow};
use veract_config::{ConfigError, create_directory_durably, write_file_durably};

use crate::failure::{Classify, CommandResult, Failure};

/// The size of the largest configuration file.
const INSPECTED_BYTES: u64 = 8 << 20;

/// The device and inode of each file that this process has read, so that links to it match too.
static INPUT_FILES: Mutex<Vec<(u64, u64)>> = Mutex::new(Vec::new());

/// Protects an open input file from the outputs of this command.
pub fn protect_input(file: impl AsFd) {
    let metadata = file.as_fd().try_clone_to_owned().and_then(|file| File::from(file).metadata());
    INPUT_FILES.lock().unwrap().extend(metadata.as_ref().map(get_file_id));
}

/// Refuses a `path` that [`write_file`] would refuse, and leaves the file as it was. Call it before
/// any step that cannot be repeated.
pub fn check_output(path: &Path) -> CommandResult {
    check_unprotected(path)?;
    let check = match path.metadata() {
        // Opening a named pipe would block, and closing it would end its reader.
        Ok(metadata) if !metadata.is_file() && !metadata.is_dir() => Ok(()),
        Ok(_) => OpenOptions::new().write(true).open(path).map(drop),
        Err(_) => File::create_new(path).and_then(|_| fs::remove_file(path)),
    };
    check.map_err(|error| convert_write_error(path, error))
}

/// Durably writes `bytes` to `path`. It may replace an earlier output, and nothing that is protected.
pub fn write_file(path: &Path, bytes: &[u8]) -> CommandResult {
    check_unprotected(path)?;
    write_file_durably(path, bytes).map_err(|error| convert_write_error(path, error))
}

/// Durably writes `files`, by their relative paths, into `directory`, which must be new or empty.
pub fn write_directory<'a>(
    directory: &Path,
    files: impl Iterator<Item = (&'a str, impl AsRef<[u8]>)>,
) -> anyhow::Result<()> {
    create_directory_durably(directory)?;
    anyhow::ensure!(fs::read_dir(directory)?.next().is_none(), "the directory is not empty");
    for (path, bytes) in files {
        let path = directory.join(path);
        create_directory_durably(path.parent().unwrap_or(directory))?;
        write_file_durably(&path, bytes.as_ref())?;
    }
    Ok(())
}

fn convert_write_error(path: &Path, error: std::io::Error) -> Failure {
    ConfigError::from_io("write", path)(error).into()
}

fn check_unprotected(path: &Path) -> CommandResult {
    let metadata = match path.metadata().map_err(ConfigError::from_io("write", path)) {
        Ok(metadata) if metadata.is_file() => metadata,
        Err(error) if error.is_transient() => return Err(error.into()),
        _ => return Ok(()),
    };
    let description = if INPUT_FILES.lock().unwrap().contains(&get_file_id(&metadata)) {
        Some("an input of this command")
    } else {
        describe_protected_file(path)
            .with_context(|| format!("cannot check that {} may be replaced", path.display()))
            .or_invalid_input()?
    };
    description.map_or(Ok(()), |description| {
        let path = path.display();
        Err(Failure::invalid_input(anyhow!(
            "{path} is {description} and is never overwritten; choose another output file"
        )))
    })
}

fn describe_protected_file(path: &Path) -> std::io::Result<Option<&'static str>> {
    let path = path.canonicalize()?;
    if path.ancestors().skip(1).any(|directory| directory.join("store.lock").exists()) {
        return Ok(Some("in a node's data directory"));
    }
    if path.extension().is_some_and(|extension| extension == "registry") {
        return Ok(Some("a registry file"));
    }
    let mut prefix = Vec::new();
    File::open(&path)?.take(INSPECTED_BYTES).read_to_end(&mut prefix)?;
    // An earlier output is binary, and the payloads in it must not protect it.
    let prefix = prefix.into_iter().take_while(|byte| !matches!(byte, 1..9 | 14..27));
    // Dropping zeros and bytes above ASCII also reads UTF-16 and byte order marks.
    let text = String::from_iter(prefix.filter(|byte| (1..128).contains(byte)).map(char::from));
    let has_line = |start: &str| text.lines().any(|line| line.trim_start().starts_with(start));
    let is_pem_key = has_line("-----BEGIN ") && text.contains("PRIVATE KEY-----");
    let descriptions = [
        (has_line("secret_key") || is_pem_key, "a secret key"),
        (has_line("administrator =") || has_line("[[nodes]]"), "a genesis file or an inventory"),
        (has_line("key_file"), "a node's configuration"),
    ];
    Ok(descriptions.into_iter().find_map(|(matches, description)| matches.then_some(description)))
}

fn get_file_id(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}
