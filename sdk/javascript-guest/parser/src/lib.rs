//! Parses one source file. `crates/javascript` runs this module in its interpreter, so the `veract`
//! binary compiles no parser, and the result cannot change with the versions of its dependencies.

mod erase;

use oxc_allocator::Allocator;
use oxc_ast::ast::Statement;
use oxc_parser::Parser;
use oxc_span::SourceType;
use serde_json::{Value, json};

use crate::erase::{erase_types, is_type_statement};

#[link(wasm_import_module = "veract")]
unsafe extern "C" {
    fn read_payload(pointer: *mut u8);
    fn write_output(pointer: *const u8, length: usize);
}

/// Returns the JavaScript and each import's offset and specifier, or the offset and cause of an error.
fn parse_text(text: &str, is_typescript: bool) -> Result<Value, (u32, String)> {
    let source_type =
        if is_typescript { SourceType::ts().with_module(true) } else { SourceType::mjs() };
    let allocator = Allocator::new();
    let parsed = Parser::new(&allocator, text, source_type).parse();
    if let Some(diagnostic) = parsed.diagnostics.iter().next() {
        let offset = diagnostic.labels.iter().next().map_or(0, |label| label.offset());
        return Err((offset, diagnostic.message.to_string()));
    }
    let statements = parsed.program.body.iter().filter(|statement| !is_type_statement(statement));
    let specifiers = statements.filter_map(|statement| match statement {
        Statement::ImportDeclaration(import) => Some(&import.source),
        Statement::ExportAllDeclaration(export) => Some(&export.source),
        Statement::ExportFromDeclaration(export) => Some(&export.source),
        _ => None,
    });
    let imports =
        Vec::from_iter(specifiers.map(|literal| (literal.span.start, literal.value.as_str())));
    let code = if is_typescript { erase_types(&parsed.program)? } else { text.to_owned() };
    Ok(json!([code, imports]))
}

/// The payload is 1 for TypeScript or else 0, and then the text. The output is JSON.
#[unsafe(no_mangle)]
extern "C" fn veract_build(payload_length: usize) {
    let mut payload = vec![0; payload_length];
    // SAFETY: the host writes `payload_length` bytes.
    unsafe { read_payload(payload.as_mut_ptr()) };
    let output =
        json!(parse_text(&String::from_utf8_lossy(&payload[1..]), payload[0] == 1)).to_string();
    // SAFETY: the host only reads the range.
    unsafe { write_output(output.as_ptr(), output.len()) }
}
