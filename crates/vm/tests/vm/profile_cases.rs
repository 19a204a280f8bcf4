//! Modules at each static limit, and in each unusual encoding that validation accepts.

use veract_vm::limits::*;
use veract_vm::validate_module;

use crate::shapes::*;

/// Returns a module with the given amount of what a limit bounds.
pub type LimitCase = fn(usize) -> Vec<u8>;

fn edit_module(code: &[u8], edit: impl FnOnce(&mut ModuleParts)) -> Vec<u8> {
    let mut parts = ModuleParts::new(&Body::new(0, &[code]));
    edit(&mut parts);
    parts.encode()
}

fn fill_section(section: Section, count: usize, build_item: impl Fn(usize) -> Vec<u8>) -> Vec<u8> {
    edit_module(b"", |parts| {
        let items = parts.access(section);
        items.extend((items.len()..count).map(build_item));
    })
}

fn replace_item(section: Section, item: &[u8]) -> Vec<u8> {
    edit_module(b"\x41\x00\x11\x01\x00", |parts| parts.access(section)[0] = item.to_vec())
}

fn build_with_code(local_count: usize, parts: &[&[u8]]) -> Vec<u8> {
    ModuleParts::new(&Body::new(local_count, parts)).encode()
}

fn encode_type(parameter_count: usize) -> Vec<u8> {
    [&[0x60], &prefix_length(&vec![I64; parameter_count])[..], &[0]].concat()
}

pub const LIMIT_CASES: [(&str, u64, LimitCase); 13] = [
    ("type count", MAX_TYPE_COUNT, |count| {
        fill_section(Section::Type, count, |index| encode_type(index % 65))
    }),
    ("parameter count", MAX_PARAMETER_COUNT, |count| {
        edit_module(&[&b"\x42\x01".repeat(count)[..], b"\x10\x04"].concat(), |parts| {
            parts.add(Section::Type, &encode_type(count)).add_function(2, &Body::new(0, &[]));
        })
    }),
    // Every function but the handler is then an import, which only the table calls.
    ("import count", MAX_IMPORT_COUNT, |count| {
        edit_module(b"", |parts| {
            let import = parts.access(Section::Import)[0].clone();
            parts.access(Section::Import).resize(count, import);
            parts.access(Section::Export)[1] =
                [&b"\x0dveract_handle\x00"[..], &encode_index(count)].concat();
            let call = Body::new(0, &[b"\x41\x00\x20\x01\x41\x00\x11\x00\x00"]);
            parts.access(Section::Code)[0] = call.encode();
        })
    }),
    ("function count", MAX_FUNCTION_COUNT, |count| {
        build_repeated_module(&Body::new(0, &[]), count - 2)
    }),
    ("global count", MAX_GLOBAL_COUNT, |count| {
        fill_section(Section::Global, count, |index| {
            [&[I32, 1], &encode_constant(index)[..], b"\x0b"].concat()
        })
    }),
    ("table size", MAX_TABLE_ELEMENT_COUNT, |count| {
        replace_item(Section::Table, &[&b"\x70\x00"[..], &encode_index(count)].concat())
    }),
    ("element count", MAX_TABLE_ELEMENT_COUNT, |count| {
        edit_module(b"\x41\xfe\xff\x03\x11\x01\x00", |parts| {
            parts.access(Section::Table)[0] = b"\x70\x00\x80\x80\x04".to_vec();
            let functions = prefix_length(&vec![2; count - 1]);
            parts.add(Section::Element, &[&b"\x00\x41\x00\x0b"[..], &functions].concat());
        })
    }),
    ("element segment count", MAX_SEGMENT_COUNT, |count| {
        fill_section(Section::Element, count, |_| b"\x00\x41\x00\x0b\x01\x02".to_vec())
    }),
    ("data segment count", MAX_SEGMENT_COUNT, |count| {
        fill_section(Section::Data, count, |index| {
            [&[0], &encode_constant(index % 16)[..], &[0x0b, 1, index as u8]].concat()
        })
    }),
    ("function size in bytes", MAX_FUNCTION_BYTES, |count| {
        build_with_code(0, &[&vec![0x01; count - 4]])
    }),
    ("local count of a function", MAX_LOCAL_COUNT, |count| {
        let last = encode_index(count - 1);
        build_with_code(
            count - 2,
            &[b"\x20\x01\x21", &last, b"\x41\x00\x20", &last, b"\x36\x02\x00"],
        )
    }),
    ("operand stack depth", MAX_OPERAND_COUNT, |count| {
        let (operands, additions) = (b"\x20\x01".repeat(count), b"\x6a".repeat(count - 2));
        build_with_code(0, &[&operands, CALL_EMPTY_FUNCTION, &additions, b"\x36\x02\x00"])
    }),
    ("loop nesting depth", MAX_LOOP_DEPTH, |count| {
        build_with_code(0, &[&b"\x03\x40".repeat(count), &b"\x0b".repeat(count)])
    }),
];

/// Valid modules that some engine refuses unless the rewrite changes them, and their neighbours.
pub fn list_unusual_modules() -> Vec<(&'static str, Vec<u8>)> {
    let build_bulk_operation =
        |instruction| build_with_code(0, &[b"\x41\x01\x41\x07\x41\x05", instruction]);
    let build_table = |target_count, label_count| {
        ModuleParts::new(&build_branch_table(target_count, label_count)).encode()
    };
    let add_custom_section = |name: &[u8], contents: &[u8]| {
        let section = prefix_length(&[&prefix_length(name), contents].concat());
        [build_with_code(0, &[]), vec![0], section].concat()
    };
    let mixed_targets =
        [&b"\x0e"[..], &encode_index(70_000), &b"\x00\x01".repeat(35_000), b"\x00"].concat();
    vec![
        ("final subtype", replace_item(Section::Type, &[b"\x4f\x00", HANDLER_TYPE].concat())),
        (
            "final subtype with a padded count",
            replace_item(Section::Type, &[b"\x4f\x80\x00", HANDLER_TYPE].concat()),
        ),
        ("long form of funcref", replace_item(Section::Table, b"\x63\x70\x00\x01")),
        (
            "largest table maximum",
            replace_item(Section::Table, b"\x70\x01\x01\xff\xff\xff\xff\x0f"),
        ),
        ("largest memory maximum", replace_item(Section::Memory, b"\x01\x01\x80\x80\x04")),
        ("empty memory", replace_item(Section::Memory, b"\x00\x00")),
        ("padded element flags", replace_item(Section::Element, b"\x80\x00\x41\x00\x0b\x01\x02")),
        (
            "explicit table index",
            replace_item(Section::Element, b"\x02\x80\x00\x41\x00\x0b\x00\x01\x02"),
        ),
        (
            "padded data flags",
            fill_section(Section::Data, 1, |_| b"\x80\x00\x41\x00\x0b\x01x".to_vec()),
        ),
        (
            "explicit memory index",
            fill_section(Section::Data, 1, |_| b"\x02\x80\x00\x41\x00\x0b\x01x".to_vec()),
        ),
        ("padded copy indexes", build_bulk_operation(b"\xfc\x0a\x80\x00\x80\x00")),
        ("padded fill index", build_bulk_operation(b"\xfc\x8b\x00\x80\x80\x80\x80\x00")),
        ("padded call index", build_with_code(0, &[b"\x41\x00\x11\x81\x00\x80\x80\x80\x80\x00"])),
        (
            "padded conversion opcode",
            build_with_code(
                0,
                &[b"\x41\x00\x20\x01\xb2\xfc\x80\x80\x80\x80\x00\x36\x82\x00\x80\x00"],
            ),
        ),
        ("largest unsplit branch table", build_table(65_520, 7)),
        ("smallest split branch table", build_table(65_521, 7)),
        ("split branch table with many labels", build_table(66_000, 14_000)),
        (
            "unreachable branch table with mixed types",
            build_with_code(0, &[b"\x0f\x02\x7e\x02\x7d\x00", &mixed_targets, b"\x0b\x00\x0b\x1a"]),
        ),
        (
            "100,001 exports",
            fill_section(Section::Export, 100_001, |index| {
                [&prefix_length(index.to_string().as_bytes())[..], &[0, HANDLER_INDEX as u8]]
                    .concat()
            }),
        ),
        (
            "byte order mark in an export",
            edit_module(b"", |parts| {
                parts
                    .access(Section::Export)
                    .insert(0, b"\x10\xef\xbb\xbfveract_handle\x00\x02".to_vec());
            }),
        ),
        (
            "imported handler",
            edit_module(b"", |parts| {
                parts.access(Section::Export)[1] = b"\x0dveract_handle\x00\x00".to_vec();
            }),
        ),
        ("malformed name section", add_custom_section(b"name", b"\x01\xff\xff")),
        (
            "recursion with a full operand stack",
            build_with_code(0, &[&b"\x20\x01".repeat(1_000), b"\x10\x03\x0f"]),
        ),
        ("recursion with empty frames", build_with_code(0, &[b"\x20\x00\x20\x01\x10\x03"])),
    ]
}

/// Returns `shape` at the largest size that storage accepts.
pub fn build_largest_upload(shape: Shape) -> Vec<u8> {
    let build = |count| ModuleParts::new(&shape(count)).encode();
    build(find_largest_count(|count| validate_module(&build(count)).is_ok()))
}
