//! `veract build`.

use std::path::{Path, PathBuf};

use serde_json::json;
use veract_protocol::hash_object;

use crate::failure::{CommandResult, Failure};
use crate::module_file::build_source_file;
use crate::options::GlobalOptions;
use crate::output_file::write_file;

const EXAMPLES: &str = "Example:
  veract build src/main.ts --out escrow.wasm

Other commands accept a source file directly. A client SDK uploads the .wasm file.";

/// Build the module of a JavaScript or TypeScript process, and print its hash
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A .js or .ts file whose default export is the process's class
    file: PathBuf,
    /// Write the module to this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(Arguments { file, out }: Arguments, options: &GlobalOptions) -> CommandResult {
    let is_source = veract_javascript::is_source_path;
    if !is_source(&file) || out.as_deref().is_some_and(is_source) {
        let error =
            anyhow::anyhow!("the input must be a .js or .ts file, and --out must not be one");
        return Err(Failure::invalid_input(error));
    }
    let module = build_source_file(&file)?;
    out.as_deref().map(|path: &Path| write_file(path, &module)).transpose()?;
    let hash = hash_object(&module);
    options
        .output
        .print_result(&json!({ "module": hash, "byte_count": module.len() }), || hash.to_string());
    Ok(())
}
