//! The source files of a process.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use serde::{Deserialize, Serialize};
use veract_protocol::hash_object;

use crate::engine::{CURRENT_ENGINE, Engine};
use crate::error::{Error, Result};
use crate::file::{ParsedFile, is_typescript, parse_file};

/// The module also holds the source as bytecode, and must stay within its own limit.
const MAX_SOURCE_BYTES: usize = 2 << 20;

/// Whether `path` has the extension of a JavaScript or TypeScript file.
pub fn is_source_path(path: &Path) -> bool {
    is_typescript(&path.to_string_lossy()).is_some()
}

/// A file whose default export is a process's class, and every file that it imports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// The path of that file in `files`.
    pub entry: String,
    /// The texts by path. Paths are relative to the deepest directory that contains all files.
    pub files: BTreeMap<String, String>,
}

impl Program {
    /// Reads the file `path` and those that it imports.
    pub fn read(path: &Path) -> Result<Self> {
        let path = path.canonicalize().map_err(|cause| Error::Read { path: path.into(), cause })?;
        // Each ancestor is tried as the root until no import leaves it.
        for root in path.ancestors().skip(1) {
            let entry = path.strip_prefix(root).unwrap_or(&path).to_string_lossy().into_owned();
            let (mut files, mut is_contained) = (BTreeMap::new(), true);
            let result = parse_imported_files(&CURRENT_ENGINE, &entry, |path| {
                is_contained &= !path.starts_with("../");
                let path_on_disk = root.join(path);
                let text = read_text(&path_on_disk)
                    .map_err(|cause| Error::Read { path: path_on_disk, cause })?;
                files.insert(path.to_owned(), text.clone());
                Ok(text)
            });
            result?;
            if is_contained {
                return Ok(Self { entry, files });
            }
        }
        Err(Error::Read { path, cause: io::Error::other("an import leaves the root directory") })
    }

    /// Returns a program of one file.
    pub fn from_text(path: &str, text: &str) -> Self {
        Self { entry: path.to_owned(), files: [(path.to_owned(), text.to_owned())].into() }
    }

    /// Returns the id by which a later version's `previousNames` refers to this one. It ignores paths.
    pub(crate) fn compute_id(&self) -> String {
        let texts =
            serde_json::to_vec(&Vec::from_iter(self.files.values())).expect("a list of texts");
        hash_object(&texts).to_string()[..16].to_owned()
    }

    /// Parses every file. It refuses a path that could leave a directory, and a file that nothing imports,
    /// which a reader would mistake for code that runs.
    pub(crate) fn parse_files(&self, engine: &Engine) -> Result<BTreeMap<String, ParsedFile>> {
        let refuse =
            |path: &str, cause: &str| Error::InvalidSection(format!("file {path:?} {cause}"));
        let parsed = parse_imported_files(engine, &self.entry, |path| {
            let is_relative =
                path.split('/').all(|component| !["", ".", ".."].contains(&component));
            if !is_relative || path.contains([':', '\0']) || is_typescript(path).is_none() {
                return Err(refuse(
                    path,
                    "must be a relative path of a source file, without a colon",
                ));
            }
            self.files.get(path).cloned().ok_or_else(|| refuse(path, "is missing"))
        })?;
        match self.files.keys().find(|path| !parsed.contains_key(*path)) {
            Some(path) => Err(refuse(path, "is never imported")),
            None => Ok(parsed),
        }
    }
}

fn read_text(path: &Path) -> io::Result<String> {
    let mut text = String::new();
    File::open(path)?.take(MAX_SOURCE_BYTES as u64 + 1).read_to_string(&mut text)?;
    Ok(text)
}

fn parse_imported_files(
    engine: &Engine,
    entry: &str,
    mut read_file: impl FnMut(&str) -> Result<String>,
) -> Result<BTreeMap<String, ParsedFile>> {
    let (mut files, mut pending_paths, mut byte_count) =
        (BTreeMap::new(), vec![entry.to_owned()], 0);
    while let Some(path) = pending_paths.pop() {
        if files.contains_key(&path) {
            continue;
        }
        let text = read_file(&path)?;
        byte_count += text.len();
        if byte_count > MAX_SOURCE_BYTES {
            return Err(Error::TooLarge { subject: "the source", max_bytes: MAX_SOURCE_BYTES });
        }
        let file = parse_file(engine.parser, &path, &text)?;
        pending_paths.extend(file.list_imported_paths().cloned());
        files.insert(path, file);
    }
    Ok(files)
}
