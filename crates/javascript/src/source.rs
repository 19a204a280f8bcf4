//! Builds a module that contains its source, and checks a module by building that source again.

use serde::{Deserialize, Serialize};
use veract_interface::Interface;
use veract_protocol::Hash;
use veract_protocol::limits::MAX_MODULE_BYTES;
use wasm_encoder::CustomSection;
use wasmparser::{Parser, Payload};

use crate::engine::{CURRENT_ENGINE, Engine, Snapshot, VERSION_1_ENGINE};
use crate::error::{Error, Result};
use crate::program::Program;

const SECTION_NAME: &str = "veract:source";

/// The JSON of the custom section.
#[derive(Serialize, Deserialize)]
pub(crate) struct SourceSection {
    version: u32,
    engine: Hash,
    /// The release that built the module.
    release: String,
    #[serde(flatten)]
    pub program: Program,
}

impl SourceSection {
    pub fn find(module: &[u8]) -> Result<Self> {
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
}

fn build_with_engine(engine: &Engine, release: &str, program: &Program) -> Result<Vec<u8>> {
    let mut snapshot = Snapshot::evaluate(engine, program, program.parse_files(engine)?)?;
    let mut sections = Vec::new();
    if !snapshot.interface.is_empty() {
        Interface::parse(&snapshot.interface)
            .map_err(|error| Error::Evaluation(error.to_string()))?;
        sections.push((veract_interface::SECTION_NAME, snapshot.interface.clone()));
    }
    let section = SourceSection {
        version: engine.version,
        engine: engine.compute_hash(),
        release: release.to_owned(),
        program: program.clone(),
    };
    sections.push((SECTION_NAME, serde_json::to_vec(&section).expect("the keys are strings")));
    loop {
        let mut module = snapshot.encode_module();
        for (name, data) in &sections {
            module.section(&CustomSection { name: (*name).into(), data: data.into() });
        }
        if module.len() <= MAX_MODULE_BYTES {
            return Ok(module.finish());
        } else if engine.version == 1 || !snapshot.image.compress_step() {
            return Err(Error::TooLarge { subject: "the module", max_bytes: MAX_MODULE_BYTES });
        }
    }
}

/// Returns the module of `program`. Its bytes depend only on `program` and on this release.
pub fn build_module(program: &Program) -> Result<Vec<u8>> {
    build_with_engine(&CURRENT_ENGINE, env!("CARGO_PKG_VERSION"), program)
}

/// Returns the module that release `e4fe83b4` builds of `program`, for tests of upgrades from it.
#[doc(hidden)]
pub fn build_version_1_module(program: &Program) -> Result<Vec<u8>> {
    build_with_engine(&VERSION_1_ENGINE, "0.1.0", program)
}

/// Returns the source in `module`, if building it with the engine that it names gives exactly `module`.
pub fn verify_source(module: &[u8]) -> Result<Program> {
    let section = SourceSection::find(module)?;
    let engine = if section.version == 1 { &VERSION_1_ENGINE } else { &CURRENT_ENGINE };
    if (section.version, section.engine) != (engine.version, engine.compute_hash()) {
        return Err(Error::OtherEngine { release: section.release });
    }
    match build_with_engine(engine, &section.release, &section.program) {
        Ok(built) if built == module => Ok(section.program),
        _ => Err(Error::Mismatch),
    }
}
