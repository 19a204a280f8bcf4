//! Validates a module and collects what the rewrite and the engine need to know about it.

use wasmparser::{
    ConstExpr, DataKind, DataSectionReader, ElementItems, ElementKind, ElementSectionReader,
    ExportSectionReader, ExternalKind, FuncType, GlobalSectionReader, Import, ImportSectionReader,
    MemoryType, Operator, Parser, Payload, TableType, TypeRef, TypeSectionReader, ValType,
    ValidPayload, Validator, WasmFeatures,
};

use super::error::{ModuleError, check_limit, truncate_text};
use super::exports;
use super::hook::LogFunctions;
use super::import_advice::advise_on_imports;
use super::limits::*;
use super::profile::{FunctionProfile, profile_function};

const MODULE_HEADER: &[u8] = b"\0asm\x01\0\0\0";
/// The export by which a module declares that its export and migration keep every value, or fail.
const LOSSLESS_MARK: &str = "veract_lossless";

/// WebAssembly 1.0 and the extensions that compilers emit by default. None of them has state
/// outside the memory and the globals.
const ALLOWED_FEATURES: WasmFeatures = WasmFeatures::FLOATS
    .union(WasmFeatures::MUTABLE_GLOBAL)
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

/// A mutable global of the guest, which is part of the process state.
pub(crate) struct MutableGlobal {
    pub index: u32,
    pub value_type: ValType,
    /// The initial value's bits, zero-extended.
    pub initial_bits: u64,
}

/// A validated module.
#[derive(Default)]
pub(crate) struct ModuleInfo<'a> {
    /// The contents of each standard section, by section id.
    pub sections: [Option<&'a [u8]>; 13],
    pub types: Vec<FuncType>,
    /// The type index of each function, imports first.
    pub function_types: Vec<u32>,
    pub import_count: u32,
    pub functions: Vec<FunctionProfile<'a>>,
    pub global_count: u32,
    pub mutable_globals: Vec<MutableGlobal>,
    pub table: Option<TableType>,
    pub initial_page_count: u32,
    /// The declared maximum, capped at [`MAX_PAGE_COUNT`].
    pub max_page_count: u32,
    /// The offset and bytes of each data segment, all within the initial memory.
    pub data_segments: Vec<(usize, &'a [u8])>,
    pub handle_function: u32,
    /// Whether the module has the export [`LOSSLESS_MARK`].
    pub is_marked: bool,
    pub start_function: Option<u32>,
    /// Present if the node-local rewrite adds the instrumentation for debugging.
    pub log_functions: Option<LogFunctions>,
}

/// Validates a module that storage may hold.
pub(crate) fn analyze_module(bytes: &[u8]) -> Result<ModuleInfo<'_>, ModuleError> {
    analyze_with_limit(bytes, MAX_FUNCTION_COMPILE_COST)
}

pub(super) fn analyze_with_limit(
    bytes: &[u8],
    max_function_cost: u64,
) -> Result<ModuleInfo<'_>, ModuleError> {
    check_limit("module size in bytes", bytes.len() as u64, MAX_MODULE_BYTES)?;
    if !bytes.starts_with(MODULE_HEADER) {
        return Err(ModuleError::NotWebAssembly);
    }
    let mut info = ModuleInfo::default();
    let mut validator = Validator::new_with_features(ALLOWED_FEATURES);
    let mut parser = Parser::new(0);
    parser.set_features(ALLOWED_FEATURES);
    let mut export_section = None;
    let mut compile_cost = 0;
    for payload in parser.parse_all(bytes) {
        let payload = payload?;
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            let index = function.index;
            let profile = profile_function(function, body)?;
            if profile.compile_cost > max_function_cost {
                let (cost, limit) = (profile.compile_cost, max_function_cost);
                return Err(ModuleError::FunctionTooComplex { index, cost, limit });
            }
            compile_cost += profile.compile_cost;
            check_limit("module compile cost", compile_cost, MAX_MODULE_COMPILE_COST)?;
            info.functions.push(profile);
        }
        if let Some((id, range)) = payload.as_section()
            && let Some(section) = info.sections.get_mut(usize::from(id))
        {
            *section = bytes.get(range);
        }
        match payload {
            Payload::ExportSection(section) => export_section = Some(section),
            other => info.read_section(other)?,
        }
    }
    info.read_exports(export_section)?;
    Ok(info)
}

impl<'a> ModuleInfo<'a> {
    pub fn get_function_type(&self, function_index: u32) -> &FuncType {
        &self.types[self.function_types[function_index as usize] as usize]
    }

    pub fn get_table_size(&self) -> u64 {
        self.table.map_or(0, |table| table.initial)
    }

    /// Reads a section that the validator has accepted.
    fn read_section(&mut self, payload: Payload<'a>) -> Result<(), ModuleError> {
        match payload {
            Payload::TypeSection(section) => self.read_types(section)?,
            Payload::ImportSection(section) => self.read_imports(section)?,
            Payload::FunctionSection(section) => {
                check_limit("function count", section.count().into(), MAX_FUNCTION_COUNT)?;
                for type_index in section {
                    self.function_types.push(type_index?);
                }
            }
            Payload::TableSection(section) => {
                for table in section {
                    let table = self.table.insert(table?.ty);
                    check_limit("table size", table.initial, MAX_TABLE_ELEMENT_COUNT)?;
                }
            }
            Payload::MemorySection(section) => {
                for memory in section {
                    self.read_memory(memory?)?;
                }
            }
            Payload::GlobalSection(section) => self.read_globals(section)?,
            Payload::StartSection { func, .. } => self.start_function = Some(func),
            Payload::ElementSection(section) => self.read_elements(section)?,
            Payload::DataSection(section) => self.read_data(section)?,
            _ => {}
        }
        Ok(())
    }

    fn read_types(&mut self, section: TypeSectionReader) -> Result<(), ModuleError> {
        check_limit("type count", section.count().into(), MAX_TYPE_COUNT)?;
        for function_type in section.into_iter_err_on_gc_types() {
            let function_type = function_type?;
            check_limit(
                "parameter count",
                function_type.params().len() as u64,
                MAX_PARAMETER_COUNT,
            )?;
            self.types.push(function_type);
        }
        Ok(())
    }

    fn read_imports(&mut self, section: ImportSectionReader) -> Result<(), ModuleError> {
        for import in section.clone().into_imports() {
            let import = import?;
            let Some((type_index, parameters)) = find_host_function(&import) else {
                let (module, name) = (truncate_text(import.module), truncate_text(import.name));
                let advice =
                    advise_on_imports(section, |import| find_host_function(import).is_some());
                return Err(ModuleError::UnknownImport { module, name, advice });
            };
            check_signature(import.name, &self.types[type_index as usize], parameters)?;
            self.function_types.push(type_index);
            self.import_count += 1;
        }
        // A module that uses `wasm-bindgen` may have hundreds, and their names are the better error.
        check_limit("import count", section.count().into(), MAX_IMPORT_COUNT)
    }

    fn read_memory(&mut self, memory: MemoryType) -> Result<(), ModuleError> {
        let page_limit = u64::from(MAX_PAGE_COUNT);
        check_limit("initial memory size in pages", memory.initial, page_limit)?;
        self.initial_page_count = memory.initial as u32;
        self.max_page_count = memory.maximum.unwrap_or(page_limit).min(page_limit) as u32;
        Ok(())
    }

    fn read_globals(&mut self, section: GlobalSectionReader) -> Result<(), ModuleError> {
        self.global_count = section.count();
        check_limit("global count", self.global_count.into(), MAX_GLOBAL_COUNT)?;
        for (index, global) in (0..).zip(section) {
            let global = global?;
            let initial_bits = evaluate_constant(&global.init_expr)?;
            if global.ty.mutable {
                let value_type = global.ty.content_type;
                self.mutable_globals.push(MutableGlobal { index, value_type, initial_bits });
            }
        }
        Ok(())
    }

    fn read_exports(&mut self, section: Option<ExportSectionReader>) -> Result<(), ModuleError> {
        let (mut has_memory, mut handle_function) = (false, None);
        for export in section.into_iter().flatten() {
            let export = export?;
            match (export.name, export.kind) {
                (exports::MEMORY, ExternalKind::Memory) => has_memory = true,
                (exports::HANDLE, ExternalKind::Func) => handle_function = Some(export.index),
                (LOSSLESS_MARK, _) => self.is_marked = true,
                _ => {}
            }
        }
        self.handle_function = handle_function
            .ok_or(ModuleError::MissingExport { kind: "function", name: exports::HANDLE })?;
        if !has_memory {
            return Err(ModuleError::MissingExport { kind: "memory", name: exports::MEMORY });
        }
        let handle_type = self.get_function_type(self.handle_function);
        check_signature(exports::HANDLE, handle_type, &[ValType::I32; 2])
    }

    fn read_elements(&mut self, section: ElementSectionReader) -> Result<(), ModuleError> {
        check_limit("element segment count", section.count().into(), MAX_SEGMENT_COUNT)?;
        let mut element_count = 0;
        for (index, segment) in section.into_iter().enumerate() {
            let segment = segment?;
            let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(functions)) =
                (segment.kind, segment.items)
            else {
                return Err(ModuleError::UnsupportedSegment { kind: "element", index });
            };
            let end = evaluate_constant(&offset_expr)? + u64::from(functions.count());
            check_segment_end("element", index, end, self.get_table_size())?;
            element_count += u64::from(functions.count());
        }
        check_limit("element count", element_count, MAX_TABLE_ELEMENT_COUNT)
    }

    fn read_data(&mut self, section: DataSectionReader<'a>) -> Result<(), ModuleError> {
        check_limit("data segment count", section.count().into(), MAX_SEGMENT_COUNT)?;
        let memory_bytes = u64::from(self.initial_page_count) * PAGE_BYTES as u64;
        for (index, segment) in section.into_iter().enumerate() {
            let segment = segment?;
            let DataKind::Active { offset_expr, .. } = segment.kind else {
                return Err(ModuleError::UnsupportedSegment { kind: "data", index });
            };
            let offset = evaluate_constant(&offset_expr)?;
            check_segment_end("data", index, offset + segment.data.len() as u64, memory_bytes)?;
            self.data_segments.push((offset as usize, segment.data));
        }
        Ok(())
    }
}

/// Returns the type index of `import` and the expected parameters, if it names a host function.
fn find_host_function(import: &Import) -> Option<(u32, &'static [ValType])> {
    let ("veract", TypeRef::Func(type_index)) = (import.module, import.ty) else { return None };
    Some((type_index, get_host_parameters(import.name)?))
}

/// The parameter types of the host function `name`. No host function has a result.
fn get_host_parameters(name: &str) -> Option<&'static [ValType]> {
    Some(match name {
        "read_context" | "read_delay" | "read_limits" | "read_payload" => &[ValType::I32],
        "read_payload_prefix" | "write_output" | "abort" => &[ValType::I32; 2],
        "send" => &[ValType::I32; 3],
        "spawn" => &[ValType::I32; 5],
        "set_timer" => &[ValType::I64],
        "accept_unmarked_export" | "retire" => &[],
        "read_state_size" => &[ValType::I32],
        "cancel_timer" | "write_state" => &[ValType::I32; 2],
        "control" | "request_reply" | "read_state" => &[ValType::I32; 3],
        "emit_event" | "read_previous_memory" => &[ValType::I32; 4],
        "spawn_controlled" => &[ValType::I32; 5],
        "start_timer" => &[ValType::I64, ValType::I32, ValType::I32, ValType::I32],
        _ => return None,
    })
}

fn check_signature(
    name: &str,
    actual: &FuncType,
    parameters: &[ValType],
) -> Result<(), ModuleError> {
    let expected = FuncType::new(parameters.iter().copied(), []);
    if *actual != expected {
        let (actual, expected) = (actual.to_string(), expected.to_string());
        return Err(ModuleError::WrongSignature { name: name.to_owned(), actual, expected });
    }
    Ok(())
}

fn check_segment_end(
    kind: &'static str,
    index: usize,
    end: u64,
    size: u64,
) -> Result<(), ModuleError> {
    if end > size {
        return Err(ModuleError::SegmentOutOfBounds { kind, index, end, size });
    }
    Ok(())
}

/// Returns the zero-extended bits of a constant expression.
fn evaluate_constant(expression: &ConstExpr) -> Result<u64, ModuleError> {
    match expression.get_operators_reader().read_with_offset()? {
        (Operator::I32Const { value }, _) => Ok(u64::from(value as u32)),
        (Operator::I64Const { value }, _) => Ok(value as u64),
        (Operator::F32Const { value }, _) => Ok(value.bits().into()),
        (Operator::F64Const { value }, _) => Ok(value.bits()),
        (_, offset) => {
            Err(ModuleError::Invalid { offset, message: "expected a numeric constant".to_owned() })
        }
    }
}
