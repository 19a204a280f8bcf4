//! What a traced module reports to the host.

use std::collections::BTreeMap;

/// The first argument of the host's hook.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HookEvent {
    /// The address and length of one line.
    LogLine,
    /// The address and length of text that may hold any number of line breaks.
    PrintText,
    /// Any value, and a Unicode scalar value.
    PrintCharacter,
    /// The requested page count and the current one.
    RefusedGrowth,
}

/// The functions whose last two arguments are log output, by function index.
pub type LogFunctions = BTreeMap<u32, HookEvent>;
