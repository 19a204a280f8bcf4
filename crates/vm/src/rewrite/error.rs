//! Reasons for refusing a module.

/// Why a module is refused. Every variant depends only on the module's bytes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ModuleError {
    /// The bytes do not start with the header of a binary core module.
    #[error("not a WebAssembly module: the first 8 bytes must be 00 61 73 6d 01 00 00 00")]
    NotWebAssembly,
    /// The module is malformed, ill-typed or uses a feature outside the allow-list.
    #[error("invalid or unsupported WebAssembly at byte offset {offset}: {}", message.escape_debug())]
    Invalid { offset: usize, message: String },
    /// A static limit is exceeded.
    #[error("{quantity} is {value}, which exceeds the limit of {limit}")]
    LimitExceeded { quantity: &'static str, value: u64, limit: u64 },
    /// A function has too many instructions, or too many locals for its branches.
    #[error(
        "function compile cost is {cost} for function {index}, which exceeds the limit of {limit}; \
         split the function, inline less into it, or build with optimizations"
    )]
    FunctionTooComplex { index: u32, cost: u64, limit: u64 },
    /// An import is not a function of the guest ABI.
    #[error(
        "import {module:?}.{name:?} is not a host function of the \"veract\" guest ABI: {advice}"
    )]
    UnknownImport { module: String, name: String, advice: &'static str },
    /// An imported or exported function does not have the type that the guest ABI specifies.
    #[error("function {name:?} has type {actual}, expected {expected}")]
    WrongSignature { name: String, actual: String, expected: String },
    /// A required export is absent or of another kind.
    #[error("the module does not export a {kind} named {name:?}")]
    MissingExport { kind: &'static str, name: &'static str },
    /// The interface description is invalid. It has no effect on execution.
    #[error("invalid interface description: {0}")]
    InvalidInterface(#[from] veract_interface::InterfaceError),
    /// A segment is not active with a constant offset, so it would be state outside the memory.
    #[error("{kind} segment {index} must be active and have an i32.const offset")]
    UnsupportedSegment { kind: &'static str, index: usize },
    /// A segment does not fit, so instantiation would trap.
    #[error("{kind} segment {index} ends at {end}, beyond the initial size of {size}")]
    SegmentOutOfBounds { kind: &'static str, index: usize, end: u64, size: u64 },
}

impl From<wasmparser::BinaryReaderError> for ModuleError {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Invalid { offset: error.offset(), message: truncate_text(error.message()) }
    }
}

/// Bounds text taken from a module, whose names may have 100,000 bytes.
pub(crate) fn truncate_text(text: &str) -> String {
    text.chars().take(200).collect()
}

pub(super) fn check_limit(
    quantity: &'static str,
    value: u64,
    limit: u64,
) -> Result<(), ModuleError> {
    if value > limit {
        return Err(ModuleError::LimitExceeded { quantity, value, limit });
    }
    Ok(())
}
