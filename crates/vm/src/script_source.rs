//! Recognizes the JavaScript engine of release `e4fe83b4`, whose export can omit state.

use wasmparser::{Parser, Payload};

const SECTION_NAME: &str = "veract:source";
/// The first bytes of an export of fields, which later versions extend.
pub const SCRIPT_EXPORT_MARK: &[u8] = b"veract-javascript\x01";

const ACCEPTANCE: &[u8] = b"static acceptsStateLoss = true";

/// Whether the first source section of `module` has version 1, and accepts no loss of state.
/// Results depend on this, so it parses no JSON.
pub fn refuses_script_fields(module: &[u8]) -> bool {
    let mut payloads = Parser::new(0).parse_all(module).map_while(Result::ok);
    let section = payloads.find_map(|payload| match payload {
        Payload::CustomSection(section) if section.name() == SECTION_NAME => Some(section.data()),
        _ => None,
    });
    section.is_some_and(|section| {
        section.starts_with(br#"{"version":1,"#)
            && !section.windows(ACCEPTANCE.len()).any(|bytes| bytes == ACCEPTANCE)
    })
}
