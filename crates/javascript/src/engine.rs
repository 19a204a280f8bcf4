//! Runs the top-level code of a program in the engine, and stores the resulting memory in a copy of it.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use veract_protocol::{Hash, hash_object};
use wasm_encoder::RawSection;
use wasmparser::{Parser, Payload};

use crate::error::{Error, Result};
use crate::file::{ParsedFile, RUNTIME_PREFIX};
use crate::image::Image;
use crate::interpreter::run_build;
use crate::program::Program;

macro_rules! embed_runtime {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../sdk/javascript-guest/runtime/", $name)))),*]
    };
}

const RUNTIME_FILES: [(&str, &str); 16] = embed_runtime!(
    "constants.js",
    "context.js",
    "globals.js",
    "graph.js",
    "host.js",
    "index.js",
    "instance.js",
    "main.js",
    "names.js",
    "previous.js",
    "replies.js",
    "schema.js",
    "sharing.js",
    "text.js",
    "upgrade.js",
    "variables.js"
);

/// The runtime's file that a build generates.
const PROGRAM_FILE: &str = "program.js";
/// The specifier by which the runtime imports the program's entry file.
const ENTRY_SPECIFIER: &str = "veract:entry";

/// Everything that a build depends on, except for the program.
pub struct Engine {
    /// The version of its modules' source sections and exports.
    pub version: u32,
    code: &'static [u8],
    pub parser: &'static [u8],
    /// The texts by file name.
    runtime: BTreeMap<String, String>,
}

pub static CURRENT_ENGINE: LazyLock<Engine> = LazyLock::new(|| Engine {
    version: 2,
    code: include_bytes!("../../../sdk/javascript-guest/engine.wasm"),
    parser: include_bytes!("../../../sdk/javascript-guest/parser.wasm"),
    runtime: RUNTIME_FILES.map(|(name, text)| (name.to_owned(), text.to_owned())).into(),
});

/// The unchanged files of release `e4fe83b4`, with which the modules of that release are checked.
pub static VERSION_1_ENGINE: LazyLock<Engine> = LazyLock::new(|| Engine {
    version: 1,
    code: include_bytes!("../engines/v1/engine.wasm"),
    parser: include_bytes!("../engines/v1/parser.wasm"),
    runtime: serde_json::from_str(include_str!("../engines/v1/runtime.json"))
        .expect("the file maps names to texts"),
});

impl Engine {
    pub fn compute_hash(&self) -> Hash {
        let texts = self.runtime.values().map(String::as_bytes);
        hash_object(&Vec::from_iter([self.code, self.parser].into_iter().chain(texts)).concat())
    }
}

fn explain_failure(mut text: String) -> Error {
    if text.starts_with("SyntaxError: Could not find export") {
        text.push_str(": if that is a type, import it with `import type`");
    }
    Error::Evaluation(text)
}

/// The engine after it has evaluated a program.
pub struct Snapshot {
    code: &'static [u8],
    pub image: Image,
    /// The interface description. It is empty if the program has none.
    pub interface: Vec<u8>,
}

impl Snapshot {
    pub fn evaluate(
        engine: &Engine,
        program: &Program,
        mut files: BTreeMap<String, ParsedFile>,
    ) -> Result<Self> {
        let mut runtime = engine.runtime.clone();
        if engine.version > 1 {
            let code = format!("export const PROGRAM_ID = {:?};", program.compute_id());
            runtime.insert(PROGRAM_FILE.to_owned(), code);
        }
        let get_path = |name: &str| format!("{RUNTIME_PREFIX}{name}");
        let mut imports =
            BTreeMap::from_iter(runtime.keys().map(|name| (format!("./{name}"), get_path(name))));
        imports.insert(ENTRY_SPECIFIER.to_owned(), program.entry.clone());
        for (name, code) in runtime {
            files.insert(get_path(&name), ParsedFile { code, imports: imports.clone() });
        }
        let files_json = serde_json::to_vec(&files).expect("the keys are strings");
        let (memory, interface) = run_build(engine.code, files_json).map_err(explain_failure)?;
        Ok(Self { code: engine.code, image: Image::new(memory), interface })
    }

    /// Returns the engine's module with this memory as its initial one.
    pub fn encode_module(&self) -> wasm_encoder::Module {
        let mut module = wasm_encoder::Module::new();
        for payload in
            Parser::new(0).parse_all(self.code).map(|payload| payload.expect("the engine is valid"))
        {
            match (&payload, payload.as_section()) {
                (Payload::MemorySection(_), _) => {
                    module.section(&self.image.build_memory_section())
                }
                (Payload::DataSection(_), _) => module.section(&self.image.build_data_section()),
                (Payload::DataCountSection { .. }, _) | (_, None) => continue,
                (_, Some((id, range))) => {
                    module.section(&RawSection { id, data: &self.code[range] })
                }
            };
        }
        module
    }
}
