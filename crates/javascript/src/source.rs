//! Builds a module that contains its source, and checks a module by building that source again.

use serde::{Deserialize, Serialize};
use veract_interface::Interface;
use veract_protocol::Hash;
use veract_protocol::limits::MAX_MODULE_BYTES;
use wasm_encoder::CustomSection;
use wasmparser::{Parser, Payload};

use crate::engine::{ENGINE_HASH, Snapshot};
use crate::error::{Error, Result};
use crate::program::Program;

const SECTION_NAME: &str = "veract:source";
const SECTION_VERSION: u32 = 1;

/// The JSON of the custom section.
#[derive(Serialize, Deserialize)]
struct SourceSection {
    version: u32,
    engine: Hash,
    /// The release that built the module.
    release: String,
    #[serde(flatten)]
    program: Program,
}

impl SourceSection {
    fn find(module: &[u8]) -> Result<Self> {
        let mut payloads = Parser::new(0).parse_all(module).map_while(std::result::Result::ok);
        let json = payloads.find_map(|payload| match payload {
            Payload::CustomSection(section) if section.name() == SECTION_NAME => {
                Some(section.data())
            }
            _ => None,
        });
        serde_json::from_slice(json.ok_or(Error::NoSource)?)
            .map_err(|error| Error::InvalidSection(error.to_string()))
    }

    fn build_module(&self) -> Result<Vec<u8>> {
        let files = self.program.parse_files()?;
        let snapshot = Snapshot::evaluate(&self.program.entry, files)?;
        let mut module = snapshot.encode_module();
        let mut add_section = |name: &str, data: &[u8]| {
            module.section(&CustomSection { name: name.into(), data: data.into() });
        };
        if !snapshot.interface_section.is_empty() {
            Interface::parse(&snapshot.interface_section)
                .map_err(|error| Error::Evaluation(error.to_string()))?;
            add_section(veract_interface::SECTION_NAME, &snapshot.interface_section);
        }
        add_section(SECTION_NAME, &serde_json::to_vec(self).expect("the keys are strings"));
        match module.len() > MAX_MODULE_BYTES {
            true => Err(Error::TooLarge { subject: "the module", max_bytes: MAX_MODULE_BYTES }),
            false => Ok(module.finish()),
        }
    }
}

/// Returns the module of `program`. Its bytes depend only on `program` and on this release.
pub fn build_module(program: &Program) -> Result<Vec<u8>> {
    let (release, program) = (env!("CARGO_PKG_VERSION").to_owned(), program.clone());
    SourceSection { version: SECTION_VERSION, engine: *ENGINE_HASH, release, program }
        .build_module()
}

/// Returns the source in `module`, if building it gives exactly `module`.
pub fn verify_source(module: &[u8]) -> Result<Program> {
    let section = SourceSection::find(module)?;
    if (section.version, section.engine) != (SECTION_VERSION, *ENGINE_HASH) {
        return Err(Error::OtherEngine { release: section.release });
    }
    match section.build_module() {
        Ok(built) if built == module => Ok(section.program),
        _ => Err(Error::Mismatch),
    }
}
