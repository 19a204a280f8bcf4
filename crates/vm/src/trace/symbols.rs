//! The names of a module's functions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use wasmparser::{ExternalKind, KnownCustom, Name, Parser, Payload, ValType};

use crate::rewrite::hook::{HookEvent, LogFunctions};
use crate::rewrite::{ModuleInfo, truncate_text};

/// A guest in any language logs a line by calling its own function of this name.
const LOG_FUNCTION_NAME: &str = "veract_log";
/// A module with this custom section is an interpreter, whose functions tell a developer nothing.
const SOURCE_SECTION_NAME: &str = "veract:source";
const STDOUT_WRITE_NAME: &str = "<std::io::stdio::StdoutLock as std::io::Write>::write_all";

#[derive(Default)]
pub struct Symbols {
    names: BTreeMap<u32, String>,
    pub has_name_section: bool,
    pub is_interpreter: bool,
}

impl Symbols {
    /// Reads the exports and the name section of a valid module. No engine validates the name
    /// section, so whatever is malformed in it is skipped.
    pub fn read(module: &[u8]) -> Self {
        let mut symbols = Self::default();
        let mut exports = Vec::new();
        for payload in Parser::new(0).parse_all(module).map_while(Result::ok) {
            match payload {
                Payload::ExportSection(section) => {
                    exports.extend(section.into_iter().map_while(Result::ok));
                }
                Payload::CustomSection(section) => {
                    symbols.is_interpreter |= section.name() == SOURCE_SECTION_NAME;
                    if let KnownCustom::Name(subsections) = section.as_known() {
                        subsections
                            .map_while(Result::ok)
                            .for_each(|names| symbols.add_names(names));
                    }
                }
                _ => {}
            }
        }
        for export in exports.iter().filter(|export| export.kind == ExternalKind::Func) {
            if export.name == LOG_FUNCTION_NAME || !symbols.names.contains_key(&export.index) {
                symbols.names.insert(export.index, truncate_text(export.name));
            }
        }
        symbols
    }

    fn add_names(&mut self, subsection: Name) {
        let Name::Function(names) = subsection else { return };
        self.has_name_section = true;
        for naming in names.into_iter().map_while(Result::ok) {
            let name = format!("{:#}", rustc_demangle::demangle(naming.name));
            self.names.insert(naming.index, truncate_text(&name));
        }
    }

    pub fn get_name(&self, function_index: u32) -> String {
        let name = self.names.get(&function_index).cloned();
        name.unwrap_or_else(|| format!("function {function_index}"))
    }

    /// Finds `veract_log`, and the functions through which Rust's `print!` and `eprint!` write.
    ///
    /// The formatter calls a stream's adapter through a vtable, so that is not inlined. A module's
    /// only `print!` may bypass the formatter, but it still calls [`STDOUT_WRITE_NAME`].
    pub fn find_log_functions(&self, info: &ModuleInfo) -> LogFunctions {
        let names = self.names.range(info.import_count..info.function_types.len() as u32);
        let has_parameters = |index, counts: RangeInclusive<usize>| {
            let parameters = info.get_function_type(index).params();
            counts.contains(&parameters.len())
                && parameters.iter().all(|kind| *kind == ValType::I32)
        };
        let is_stdout_write =
            |index, name: &str| name == STDOUT_WRITE_NAME && has_parameters(index, 3..=4);
        let adapter_name = match names.clone().any(|(index, name)| is_stdout_write(*index, name)) {
            true => "Adapter<std::io::stdio::StderrLock",
            false => "Adapter<std::io::stdio::Std",
        };
        let mut functions = LogFunctions::new();
        for (&index, name) in names {
            let is_adapter_method = |method| name.contains(adapter_name) && name.ends_with(method);
            if name == LOG_FUNCTION_NAME && has_parameters(index, 2..=2) {
                functions.insert(index, HookEvent::LogLine);
            } else if is_stdout_write(index, name)
                || is_adapter_method("::write_str") && has_parameters(index, 3..=3)
            {
                functions.insert(index, HookEvent::PrintText);
            } else if is_adapter_method("::write_char") && has_parameters(index, 2..=2) {
                functions.insert(index, HookEvent::PrintCharacter);
            }
        }
        functions
    }
}
