//! Assembles the sections of the rewritten module.

use wasm_encoder::{
    CodeSection, ConstExpr, Encode, ExportKind, ExportSection, GlobalType, MemoryType, Module,
    RawSection, RefType, SectionId, TableSection, TableType, TypeSection, ValType,
};
use wasmparser::BinaryReader;

use super::body::instrument_function;
use super::helper_types::Helper;
use super::helpers::Layout;
use super::locals::convert_type;
use super::{ModuleError, ModuleInfo, Target, exports, node_local, tracing};

const RESIZE_TABLE: TableType = TableType {
    element_type: RefType::FUNCREF,
    table64: false,
    minimum: tracing::HOOK_TABLE_INDEX as u64 + 1,
    maximum: None,
    shared: false,
};

/// Returns the rewritten module. Custom, start and data count sections are dropped. So is the data
/// section for [`Target::NodeLocal`], whose host writes the memory image.
pub(crate) fn encode_module(info: &ModuleInfo, target: Target) -> Result<Vec<u8>, ModuleError> {
    let layout = Layout::new(info, target);
    let helpers = Helper::list_for_target(target);
    let mut writer = SectionWriter { info, module: Module::new() };
    writer.module.section(&build_types(info, helpers));
    writer.copy_section(SectionId::Import);
    writer.extend_section(SectionId::Function, helpers, |helper, sink| {
        layout.get_type_index(*helper).encode(sink);
    })?;
    let tables = build_tables(info, target);
    if !tables.is_empty() {
        writer.module.section(&tables);
    }
    if target == Target::NodeLocal {
        writer.extend_section(SectionId::Memory, &[build_control_memory(info)], Encode::encode)?;
    } else {
        writer.copy_section(SectionId::Memory);
    }
    writer.extend_section(SectionId::Global, layout.get_global_types(), encode_zero_global)?;
    writer.module.section(&build_exports(info, &layout));
    writer.copy_section(SectionId::Element);

    let mut code = CodeSection::new();
    for (function_index, profile) in (info.import_count..).zip(&info.functions) {
        code.function(&instrument_function(info, &layout, function_index, profile)?);
    }
    for helper in helpers {
        code.function(&layout.build_helper(info, *helper));
    }
    writer.module.section(&code);
    if target == Target::Portable {
        writer.copy_section(SectionId::Data);
    }
    Ok(writer.module.finish())
}

struct SectionWriter<'a> {
    info: &'a ModuleInfo<'a>,
    module: Module,
}

impl SectionWriter<'_> {
    fn copy_section(&mut self, id: SectionId) {
        if let Some(data) = self.info.sections[id as usize] {
            self.module.section(&RawSection { id: id as u8, data });
        }
    }

    /// Writes the original items of section `id`, if it exists, followed by `items`.
    fn extend_section<T>(
        &mut self,
        id: SectionId,
        items: &[T],
        encode_item: impl Fn(&T, &mut Vec<u8>),
    ) -> Result<(), ModuleError> {
        let original = self.info.sections[id as usize].unwrap_or(&[0]);
        let mut reader = BinaryReader::new(original, 0);
        let mut data = Vec::new();
        (reader.read_var_u32()? + items.len() as u32).encode(&mut data);
        data.extend_from_slice(&original[reader.current_position()..]);
        items.iter().for_each(|item| encode_item(item, &mut data));
        self.module.section(&RawSection { id: id as u8, data: &data });
        Ok(())
    }
}

/// Encodes every type again, because validation also accepts the `sub final` prefix.
fn build_types(info: &ModuleInfo, helpers: &[Helper]) -> TypeSection {
    let mut section = TypeSection::new();
    for function_type in &info.types {
        let [parameters, results] = [function_type.params(), function_type.results()]
            .map(|types| types.iter().copied().map(convert_type));
        section.ty().function(parameters, results);
    }
    for (parameters, results) in helpers.iter().map(|helper| helper.get_signature()) {
        section.ty().function(parameters.iter().copied(), results.iter().copied());
    }
    section
}

/// Encodes the table again, because validation also accepts the long form of `funcref`.
fn build_tables(info: &ModuleInfo, target: Target) -> TableSection {
    let mut section = TableSection::new();
    if let Some(table) = info.table {
        section.table(TableType { minimum: table.initial, maximum: table.maximum, ..RESIZE_TABLE });
    }
    if target == Target::NodeLocal {
        section.table(RESIZE_TABLE);
    }
    section
}

fn build_control_memory(info: &ModuleInfo) -> MemoryType {
    let counter_page_count =
        if info.log_functions.is_some() { tracing::count_counter_pages(info) } else { 0 };
    let minimum = (node_local::CONTROL_PAGE_COUNT + counter_page_count) as u64;
    MemoryType {
        minimum,
        maximum: Some(minimum),
        memory64: false,
        shared: false,
        page_size_log2: None,
    }
}

fn encode_zero_global(value_type: &ValType, sink: &mut Vec<u8>) {
    GlobalType { val_type: *value_type, mutable: true, shared: false }.encode(sink);
    match value_type {
        ValType::I64 => ConstExpr::i64_const(0).encode(sink),
        _ => ConstExpr::i32_const(0).encode(sink),
    }
}

fn build_exports(info: &ModuleInfo, layout: &Layout) -> ExportSection {
    use ExportKind::{Func, Global, Memory, Table};
    let mut section = ExportSection::new();
    section.export(exports::MEMORY, Memory, 0);
    section.export(exports::FUEL, Global, layout.fuel_global);
    section.export(exports::STACK, Global, layout.stack_global);
    if layout.target == Target::NodeLocal {
        let resize_table = node_local::get_resize_table_index(info);
        section.export(node_local::ENTER_EXPORT, Func, layout.get_function_index(Helper::Enter));
        section.export(node_local::CONTROL_MEMORY_EXPORT, Memory, node_local::CONTROL_MEMORY_INDEX);
        section.export(node_local::RESIZE_TABLE_EXPORT, Table, resize_table);
        return section;
    }
    section.export(exports::PAGE_LIMIT, Global, layout.page_limit_global);
    section.export(exports::GET_GLOBAL, Func, layout.get_function_index(Helper::GetGlobal));
    section.export(exports::SET_GLOBAL, Func, layout.get_function_index(Helper::SetGlobal));
    section.export(exports::HANDLE, Func, info.handle_function);
    if let Some(start_function) = info.start_function {
        section.export(exports::START, Func, start_function);
    }
    section
}
