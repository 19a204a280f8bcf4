//! Parses one file of a program.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::error::{Error, Result};
use crate::interpreter::run_build;

/// The name by which a program imports the SDK, and the runtime's file for it.
const SDK_SPECIFIER: &str = "veract";
const SDK_PATH: &str = "veract:index.js";
/// The prefix of the paths of the runtime, which stack traces omit.
pub const RUNTIME_PREFIX: &str = "veract:";

/// A file as the engine evaluates it.
#[derive(Serialize)]
pub struct ParsedFile {
    pub code: String,
    /// The path of the file that each import specifier names.
    pub imports: BTreeMap<String, String>,
}

impl ParsedFile {
    /// Returns the paths of the program's files that this one imports.
    pub fn list_imported_paths(&self) -> impl Iterator<Item = &String> {
        self.imports.values().filter(|path| *path != SDK_PATH)
    }
}

/// Returns whether `path` names TypeScript, or `None` if it is not a source file.
pub fn is_typescript(path: &str) -> Option<bool> {
    match path.rsplit_once('.')?.1.to_ascii_lowercase().as_str() {
        "js" | "mjs" => Some(false),
        "ts" | "mts" => Some(true),
        _ => None,
    }
}

pub fn parse_file(parser: &[u8], path: &str, text: &str) -> Result<ParsedFile> {
    /// A byte offset in the file, and a specifier or the cause of an error.
    type Located = (usize, String);
    let locate = |(offset, message): Located| Error::from_offset(path, text, offset, message);
    let payload = [&[u8::from(is_typescript(path) == Some(true))], text.as_bytes()].concat();
    let (_, output) = run_build(parser, payload).map_err(|cause| locate((0, cause)))?;
    let parsed: std::result::Result<(String, Vec<Located>), Located> =
        serde_json::from_slice(&output).expect("the parser writes this type");
    let (code, specifiers) = parsed.map_err(locate)?;
    let resolve = |(offset, specifier): Located| match resolve_specifier(path, &specifier) {
        Ok(target) => Ok((specifier, target)),
        Err(cause) => Err(locate((offset, cause))),
    };
    Ok(ParsedFile { code, imports: specifiers.into_iter().map(resolve).collect::<Result<_>>()? })
}

/// Returns the path of the file that `specifier` names in the file `importer`.
fn resolve_specifier(importer: &str, specifier: &str) -> std::result::Result<String, String> {
    if specifier == SDK_SPECIFIER {
        return Ok(SDK_PATH.to_owned());
    }
    if !specifier.starts_with("./") && !specifier.starts_with("../") {
        return Err(format!(
            "cannot import {specifier:?}: a process imports only {SDK_SPECIFIER:?} and relative paths, so bundle packages first"
        ));
    }
    if is_typescript(specifier).is_none() {
        return Err(format!(
            "cannot import {specifier:?}: the path must end with .js, .mjs, .ts or .mts"
        ));
    }
    let mut components: Vec<_> = importer.split('/').collect();
    components.pop();
    for component in specifier.split('/').filter(|component| !["", "."].contains(component)) {
        match components.last() {
            Some(last) if component == ".." && *last != ".." => _ = components.pop(),
            _ => components.push(component),
        }
    }
    Ok(components.join("/"))
}
