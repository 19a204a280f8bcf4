//! Generated modules at the limits of the module profile, for the tests and `--example measure`.

use wasm_encoder::Encode;

pub const I32: u8 = 0x7f;
pub const I64: u8 = 0x7e;
pub const HANDLER_TYPE: &[u8] = b"\x60\x02\x7f\x7f\x00";
/// The first function that a module defines is its handler, and the second one is empty.
pub const HANDLER_INDEX: usize = 1;
pub const CALL_EMPTY_FUNCTION: &[u8] = b"\x10\x02";

#[derive(Clone, Copy)]
pub enum Section {
    Type = 1,
    Import,
    Function,
    Table,
    Memory,
    Global,
    Export,
    Element = 9,
    Code,
    Data,
}

pub fn encode_index(index: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    index.encode(&mut bytes);
    bytes
}

pub fn encode_constant(value: usize) -> Vec<u8> {
    let mut bytes = vec![0x41];
    (value as i32).encode(&mut bytes);
    bytes
}

pub fn prefix_length(bytes: &[u8]) -> Vec<u8> {
    [&encode_index(bytes.len()), bytes].concat()
}

pub fn join_parts(count: usize, build_part: impl Fn(usize) -> Vec<u8>) -> Vec<u8> {
    (0..count).flat_map(build_part).collect()
}

/// A function of the handler's type, whose parameters are the call kind and the payload length.
pub struct Body {
    pub local_count: usize,
    pub local_type: u8,
    pub code: Vec<u8>,
}

impl Body {
    pub fn new(local_count: usize, parts: &[&[u8]]) -> Self {
        Self { local_count, local_type: I32, code: parts.concat() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let locals = [&[1], &encode_index(self.local_count)[..], &[self.local_type]].concat();
        prefix_length(&[&locals, &self.code, &b"\x0b"[..]].concat())
    }
}

/// The encoded items of each section, so that a test can use any encoding.
pub struct ModuleParts([Vec<Vec<u8>>; 12]);

impl ModuleParts {
    /// Returns a module whose handler calls `body`, and then writes the first 16 bytes of memory
    /// as its output.
    pub fn new(body: &Body) -> Self {
        let mut parts = Self(Default::default());
        parts.add(Section::Type, HANDLER_TYPE).add(Section::Type, b"\x60\x00\x00");
        parts.add(Section::Import, b"\x06veract\x0cwrite_output\x00\x00");
        parts.add(Section::Table, b"\x70\x00\x01").add(Section::Memory, b"\x00\x01");
        parts.add(Section::Export, b"\x06memory\x02\x00");
        parts.add(Section::Export, b"\x0dveract_handle\x00\x01");
        parts.add(Section::Element, b"\x00\x41\x00\x0b\x01\x02");
        parts
            .add_function(0, &Body::new(0, &[b"\x20\x00\x20\x01\x10\x03\x41\x00\x41\x10\x10\x00"]));
        parts.add_function(1, &Body::new(0, &[])).add_function(0, body);
        parts
    }

    pub fn access(&mut self, section: Section) -> &mut Vec<Vec<u8>> {
        &mut self.0[section as usize]
    }

    pub fn add(&mut self, section: Section, item: &[u8]) -> &mut Self {
        self.access(section).push(item.to_vec());
        self
    }

    pub fn add_function(&mut self, type_index: usize, body: &Body) -> &mut Self {
        self.add(Section::Function, &encode_index(type_index)).add(Section::Code, &body.encode())
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut module = b"\0asm\x01\0\0\0".to_vec();
        for (id, items) in (0..).zip(&self.0).filter(|(_, items)| !items.is_empty()) {
            module.push(id);
            module.extend(prefix_length(&[encode_index(items.len()), items.concat()].concat()));
        }
        module
    }
}

/// Returns a module with `function_count` copies of `body`, of which the handler calls one.
pub fn build_repeated_module(body: &Body, function_count: usize) -> Vec<u8> {
    let mut parts = ModuleParts::new(body);
    for _ in 1..function_count {
        parts.add_function(0, body);
    }
    parts.encode()
}

/// Returns the largest `count` that `is_accepted`, which must hold for 1.
pub fn find_largest_count(is_accepted: impl Fn(usize) -> bool) -> usize {
    assert!(is_accepted(1));
    let bound = (1..).map(|exponent| 1 << exponent).find(|count| !is_accepted(*count)).unwrap();
    bound / 2
        + (bound / 2 + 1..bound).collect::<Vec<_>>().partition_point(|count| is_accepted(*count))
}

const GET_LENGTH: &[u8] = b"\x20\x01";
const ADDRESS_ZERO: &[u8] = b"\x41\x00";
const STORE: &[u8] = b"\x36\x02\x00";
const BLOCK: &[u8] = b"\x02\x40";
const LOOP: &[u8] = b"\x03\x40";
const IF_LENGTH: &[u8] = b"\x20\x01\x04\x40";
const END: &[u8] = b"\x0b";
/// Never taken, because the call kind of a transaction is at most 3.
const UNTAKEN_BRANCH: &[u8] = b"\x20\x00\x41\x09\x46\x0d\x00";

fn encode_local(opcode: u8, index: usize) -> Vec<u8> {
    [vec![opcode], encode_index(2 + index)].concat()
}

/// Assigns a different value to each local.
fn assign_locals(count: usize) -> Vec<u8> {
    join_parts(count, |index| {
        [GET_LENGTH, &encode_constant(index), b"\x6c", &encode_local(0x21, index)].concat()
    })
}

/// Stores the sum of the locals, which keeps them live.
fn store_locals(count: usize) -> Vec<u8> {
    let additions = join_parts(count, |index| [encode_local(0x20, index), vec![0x6a]].concat());
    [ADDRESS_ZERO, GET_LENGTH, &additions, STORE].concat()
}

/// Applies `operation` to the payload length `count` times, and stores the result.
fn build_chain(operation: &[u8], count: usize) -> Body {
    Body::new(0, &[ADDRESS_ZERO, GET_LENGTH, &operation.repeat(count), STORE])
}

fn keep_locals_live(local_count: usize, code: &[u8]) -> Body {
    Body::new(local_count, &[&assign_locals(local_count), code, &store_locals(local_count)])
}

/// Assigns every local inside `depth` nested conditionals, so that each `end` merges them all.
pub fn build_nested_merges(local_count: usize, depth: usize) -> Body {
    let (assignments, sum) = (assign_locals(local_count), store_locals(local_count));
    Body::new(local_count, &[&IF_LENGTH.repeat(depth), &assignments, &END.repeat(depth), &sum])
}

/// Branches by the payload length times 1,000 to one of `label_count` labels, with an operand, and
/// stores a number that identifies the label.
pub fn build_branch_table(target_count: usize, label_count: usize) -> Body {
    let targets = join_parts(target_count + 1, |index| encode_index(index % label_count));
    let table = [&b"\x0e"[..], &encode_index(target_count), &targets].concat();
    let index = [GET_LENGTH, &encode_constant(1_000), b"\x6c"].concat();
    let (blocks, ends) = (b"\x02\x7f".repeat(label_count), b"\x0b\x41\x01\x6a".repeat(label_count));
    Body::new(0, &[ADDRESS_ZERO, &blocks, GET_LENGTH, &index, &table, &ends, STORE])
}

/// Returns a function whose size is proportional to its argument.
pub type Shape = fn(usize) -> Body;

/// Functions that are expensive for at least one compiler.
pub const SHAPES: [(&str, Shape); 22] = [
    ("arithmetic", |count| build_chain(b"\x69", count)),
    ("divisions", |count| build_chain(b"\x41\x01\x6d", count)),
    ("floats", |count| {
        Body::new(0, &[ADDRESS_ZERO, GET_LENGTH, b"\xb7", &b"\x9f".repeat(count), b"\x39\x03\x00"])
    }),
    ("conversions", |count| build_chain(b"\xb3\xa9", count)),
    ("loads", |count| build_chain(b"\x2d\x00\x00", count)),
    ("stores", |count| Body::new(0, &[&b"\x20\x00\x20\x01\x36\x02\x04".repeat(count)])),
    ("calls", |count| Body::new(0, &[&CALL_EMPTY_FUNCTION.repeat(count)])),
    ("indirect calls", |count| Body::new(0, &[&b"\x41\x00\x11\x01\x00".repeat(count)])),
    ("growths", |count| build_chain(b"\x40\x00", count)),
    ("returns", |count| Body::new(0, &[&b"\x20\x00\x04\x40\x0f\x0b".repeat(count)])),
    ("loops", |count| Body::new(0, &[&[LOOP, UNTAKEN_BRANCH, END].concat().repeat(count)])),
    ("nested blocks", |count| {
        Body::new(0, &[&BLOCK.repeat(count), &b"\x20\x01\x0d\x00\x0b".repeat(count)])
    }),
    ("switch", |count| build_branch_table(count, count)),
    ("branch table", |count| build_branch_table(count, 7)),
    ("merges of 30 locals", |count| build_nested_merges(30, count)),
    ("merges of 1,000 locals", |count| build_nested_merges(1_000, count)),
    ("calls with live locals", |count| keep_locals_live(1_000, &CALL_EMPTY_FUNCTION.repeat(count))),
    ("growths with live locals", |count| {
        keep_locals_live(1_000, &[GET_LENGTH, &b"\x40\x00".repeat(count), b"\x1a"].concat())
    }),
    ("branches past assignments", |count| {
        let (assignments, sum) = (assign_locals(1_000), store_locals(1_000));
        Body::new(1_000, &[BLOCK, &UNTAKEN_BRANCH.repeat(count), &assignments, END, &sum])
    }),
    ("branches in nested loops", |count| {
        let branches =
            join_parts(count, |index| [&UNTAKEN_BRANCH[..6], &[index as u8 % 64]].concat());
        let code = [branches, store_locals(300), assign_locals(300)].concat();
        Body::new(300, &[&LOOP.repeat(64), &code, &[UNTAKEN_BRANCH, END].concat().repeat(64)])
    }),
    ("calls above operands", |count| {
        let operands = b"\x20\x01\x2d\x00\x00".repeat(998);
        let calls = [IF_LENGTH, CALL_EMPTY_FUNCTION, END].concat().repeat(count);
        Body::new(0, &[ADDRESS_ZERO, &operands, &calls, &b"\x6a".repeat(997), STORE])
    }),
    ("unused locals", |count| Body { local_type: I64, ..Body::new(count, &[]) }),
];

/// Returns the largest resident size that this process has had.
#[allow(dead_code, reason = "only the programs that measure compilation call it")]
pub fn read_peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}
