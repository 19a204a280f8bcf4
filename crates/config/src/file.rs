//! Reading TOML as editors save it, and writing files atomically and durably.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use toml_parser::{Source, lexer::TokenKind};

use crate::{ConfigError, Result};

/// A genesis file with the largest permitted node count is about 5 MiB. Parsing can take many
/// times the size of a file in memory.
const MAX_TEXT_BYTES: u64 = 8 << 20;
/// A key or value can take over 1 KiB once parsed. An inventory has at most 16 for each of 20,000 nodes.
const MAX_ITEM_COUNT: usize = 350_000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum WriteMode {
    /// Only the owner may read the file, and it must not exist yet.
    CreatePrivate,
    Create,
    Replace,
    /// Like `Replace`, and anyone may read the file, whatever the umask.
    ReplacePublic,
}

/// Parses a TOML file. An error names the line and the cause, and never quotes the file, which may
/// hold a secret key.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    let item_count = count_items(&text);
    if item_count > MAX_ITEM_COUNT {
        let cause = format!(
            "count of keys and values is {item_count}, above the limit of {MAX_ITEM_COUNT}"
        );
        return Err(ConfigError::invalid_file(path, cause));
    }
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        ConfigError::invalid_file(path, format_args!("line {line_number}: {}", error.message()))
    })
}

/// Counts the tokens that start a key, value or table, in constant memory.
fn count_items(text: &str) -> usize {
    use TokenKind::{Comma, Dot, Equals, LeftSquareBracket};
    let tokens = Source::new(text).lex();
    tokens.filter(|token| matches!(token.kind(), Comma | Dot | Equals | LeftSquareBracket)).count()
}

pub(crate) fn check_version(path: &Path, actual: u32, expected: u32) -> Result<()> {
    if actual == expected {
        return Ok(());
    }
    Err(ConfigError::invalid_file(path, format_args!("version is {actual}, expected {expected}")))
}

/// Returns the contents of the file at `path`, or `None` if it does not exist.
pub fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(ConfigError::from_io("read", path)),
    }
}

/// Reads UTF-8 with or without a byte order mark, or UTF-16 with one.
fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_TEXT_BYTES + 1).read_to_end(&mut bytes))
        .map_err(ConfigError::from_io("read", path))?;
    if bytes.len() as u64 > MAX_TEXT_BYTES {
        return Err(ConfigError::invalid_file(path, format!("larger than {MAX_TEXT_BYTES} bytes")));
    }
    let decode_utf16 = |bytes: &[u8], decode_unit: fn([u8; 2]) -> u16| {
        let units: Vec<u16> = bytes.as_chunks().0.iter().copied().map(decode_unit).collect();
        String::from_utf16(&units).ok()
    };
    let text = match bytes.as_slice() {
        [0xff, 0xfe, rest @ ..] => decode_utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => decode_utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => str::from_utf8(rest).ok().map(str::to_owned),
    };
    text.ok_or_else(|| ConfigError::invalid_file(path, "not UTF-8 or UTF-16 text"))
}

pub(crate) fn write_toml(
    path: &Path,
    comment: &str,
    value: &impl Serialize,
    mode: WriteMode,
) -> Result<()> {
    let text = toml::to_string(value).map_err(|error| ConfigError::invalid_file(path, error))?;
    write_file(path, format!("# {comment}\n{text}").as_bytes(), mode)
}

/// Makes `path` hold `bytes` durably, or leaves it unchanged. Creates missing parent directories.
pub(crate) fn write_file(path: &Path, bytes: &[u8], mode: WriteMode) -> Result<()> {
    let directory = get_parent(path);
    create_directory_durably(directory).map_err(ConfigError::from_io("create", directory))?;
    let permissions = if mode == WriteMode::CreatePrivate { 0o600 } else { 0o644 };
    write_atomically(path, bytes, Permissions::from_mode(permissions), mode).map_err(|error| {
        match error.kind() {
            io::ErrorKind::AlreadyExists => ConfigError::AlreadyExists(path.to_owned()),
            _ => ConfigError::from_io("write", path)(error),
        }
    })
}

fn write_atomically(
    path: &Path,
    bytes: &[u8],
    permissions: Permissions,
    mode: WriteMode,
) -> io::Result<()> {
    let mut file =
        tempfile::Builder::new().permissions(permissions.clone()).tempfile_in(get_parent(path))?;
    if mode == WriteMode::ReplacePublic {
        // Best effort: some file systems have no permissions.
        _ = file.as_file().set_permissions(permissions);
    }
    file.as_file_mut().write_all(bytes)?;
    file.as_file().sync_all()?;
    let replaces = matches!(mode, WriteMode::Replace | WriteMode::ReplacePublic);
    if replaces { file.persist(path) } else { file.persist_noclobber(path) }?;
    sync_parent(path)
}

/// Like [`fs::write`], and then syncs the file and its directory. A failure leaves an earlier file
/// as it was, if a rename can replace it.
/// It follows a symbolic link, and `path` may be a pipe or a device, which is not synced.
pub fn write_file_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, ResourceBusy};
    // Such a path names an open file, whose holder would not see a replacement.
    let is_descriptor = ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"]
        .iter()
        .any(|prefix| path.starts_with(prefix));
    if let Some(metadata) =
        path.metadata().ok().filter(|metadata| metadata.is_file() && !is_descriptor)
    {
        // A rename would also replace a read-only file.
        File::options().write(true).open(path)?;
        match write_atomically(
            &path.canonicalize()?,
            bytes,
            metadata.permissions(),
            WriteMode::Replace,
        ) {
            // No rename replaces a mount point, or a file in a directory that is not writable.
            Err(error)
                if matches!(error.kind(), ResourceBusy | PermissionDenied | ReadOnlyFilesystem) => {
            }
            result => return result,
        }
    }
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    if !file.metadata()?.is_file() {
        return Ok(());
    }
    file.sync_all()?;
    // An unlinked file, which `/dev/stdout` can name, has no directory.
    path.canonicalize().map_or(Ok(()), |path| sync_parent(&path))
}

/// Like [`fs::remove_file`], and then syncs the file's directory.
pub fn remove_file_durably(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_parent(path)
}

/// Like [`fs::create_dir_all`], and syncs the parent of each directory that it creates.
pub fn create_directory_durably(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let is_missing = |path: &&Path| *path != "" && !path.exists();
    let missing_directories = Vec::from_iter(directory.ancestors().take_while(is_missing));
    fs::create_dir_all(directory)?;
    missing_directories.into_iter().try_for_each(sync_parent)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match File::open(get_parent(path)).and_then(|directory| directory.sync_all()) {
        // No call can sync a directory that is not readable, or on some network file systems.
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | Unsupported) => {
            Ok(())
        }
        result => result,
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != "").unwrap_or(Path::new("."))
}
