//! Modules from the command line: WebAssembly files, source files and examples.

use std::path::Path;

use anyhow::Context;
use veract_javascript::{Program, build_module, is_source_path};
use veract_protocol::limits::MAX_MODULE_BYTES;
use veract_protocol::{Bytes, Hash, hash_object};

use crate::failure::{Classify, CommandResult};
use crate::input::read_limited_file;

/// Returns the hash that `argument` spells, or else that of the module which it names.
pub fn parse_module_hash(argument: &str) -> CommandResult<Hash> {
    argument.parse().or_else(|_| Ok(hash_object(&read_module(Path::new(""), argument)?)))
}

pub fn read_module(base_directory: &Path, argument: &str) -> CommandResult<Bytes> {
    let Some(name) = argument.strip_prefix("example:") else {
        let path = base_directory.join(argument);
        return match is_source_path(&path) {
            true => build_source_file(&path),
            false => read_limited_file(&path, "module", MAX_MODULE_BYTES),
        };
    };
    let example = veract_examples::get_module(name).map_err(anyhow::Error::msg);
    Ok(Bytes::from_static(example.or_invalid_input()?.bytes))
}

pub fn build_source_file(path: &Path) -> CommandResult<Bytes> {
    let module = Program::read(path).and_then(|program| build_module(&program));
    module
        .map(Bytes::from)
        .with_context(|| format!("cannot build {}", path.display()))
        .or_invalid_input()
}
