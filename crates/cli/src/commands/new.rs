//! `veract new`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::failure::{Classify, CommandResult};
use crate::options::GlobalOptions;
use crate::output_file::write_directory;

/// Pairs each path in the new project with the text of a file in this repository.
macro_rules! embed_files {
    ($source:literal, $suffix:literal, $destination:literal: $($path:literal),*) => {
        &[$((concat!($destination, $path), include_str!(concat!($source, $path, $suffix)))),*]
    };
}

const TEMPLATE_FILES: &[(&str, &str)] = embed_files!(
    "../../template/", ".in", "":
    ".cargo/config.toml", ".gitignore", "Cargo.toml", "README.md", "scenario.toml", "src/lib.rs"
);

/// A project gets a copy of the SDK, so that it needs no checkout and matches this binary's ABI.
const SDK_FILES: &[(&str, &str)] = embed_files!(
    "../../../../sdk/rust-guest/", "", "vendor/veract-guest/":
    "Cargo.toml", "src/abi.rs", "src/allocator.rs", "src/context.rs", "src/control.rs",
    "src/derive_id.rs", "src/error.rs", "src/ids.rs", "src/interface.rs", "src/lib.rs",
    "src/replies.rs", "src/runtime.rs", "src/testing.rs", "src/timers.rs", "src/upgrade.rs",
    "src/state/builder.rs", "src/state/decode.rs", "src/state/encode.rs", "src/state/items.rs",
    "src/state/lossless.rs", "src/state/mod.rs", "src/state/nested_option.rs", "src/state/tests.rs",
    "derive/Cargo.toml", "derive/src/attributes.rs", "derive/src/lib.rs", "derive/src/lossless.rs",
    "derive/src/schema.rs"
);

const TYPESCRIPT_FILES: [&[(&str, &str)]; 3] = [
    embed_files!("../../../../sdk/javascript-guest/", "", "": "veract.d.ts"),
    embed_files!("../../../../sdk/javascript-guest/template/", "", "": "src/main.ts"),
    embed_files!(
        "../../../../sdk/javascript-guest/template/", ".in", "":
        ".gitignore", "README.md", "package.json", "scenario.toml", "tsconfig.json"
    ),
];

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    Rust,
    Typescript,
}

/// Create a project for a new process
#[derive(clap::Args)]
#[command(after_help = "Examples:
  veract new tally && cd tally && cargo build --release && veract test
  veract new tally --language typescript && cd tally && veract test")]
pub struct Arguments {
    /// A new or empty directory; its name becomes the package name
    directory: PathBuf,
    /// The language of the process
    #[arg(long, value_enum, default_value = "rust")]
    language: Language,
}

pub fn run(Arguments { directory, language }: Arguments, options: &GlobalOptions) -> CommandResult {
    let package = get_package_name(&directory).or_invalid_input()?;
    let (files, module, commands) = match language {
        Language::Rust => (
            [TEMPLATE_FILES, SDK_FILES].concat(),
            format!("target/wasm32-unknown-unknown/release/{}.wasm", package.replace('-', "_")),
            "rustup target add wasm32-unknown-unknown\n  cargo build --release\n  veract test",
        ),
        Language::Typescript => {
            (TYPESCRIPT_FILES.concat(), "src/main.ts".to_owned(), "veract test")
        }
    };
    let fill_template =
        |text: &str| text.replace("@PACKAGE@", &package).replace("@MODULE@", &module);
    write_directory(&directory, files.into_iter().map(|(path, text)| (path, fill_template(text))))
        .with_context(|| format!("cannot create a project in {}", directory.display()))
        .or_invalid_input()?;
    let module_path = directory.join(&module);
    let result = json!({ "directory": directory.to_string_lossy(), "module": module_path.to_string_lossy() });
    options.output.print_result(&result, || {
        format!("Created {}. In that directory, run:\n  {commands}", directory.display())
    });
    Ok(())
}

fn get_package_name(directory: &Path) -> Result<String> {
    let name = std::path::absolute(directory)?
        .file_name()
        .unwrap_or_default()
        .to_string_lossy()
        .into_owned();
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)),
        "package name {name:?} must start with a letter and contain only letters, digits, - and _"
    );
    ensure!(name.replace('_', "-") != "veract-guest", "package name {name:?} is that of the SDK");
    Ok(name)
}
