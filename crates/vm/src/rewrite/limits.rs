//! Static limits and prices of the VM. Changing one requires a new VM version.

/// Bytes in a WebAssembly page.
pub const PAGE_BYTES: usize = 1 << 16;
/// Largest linear memory, in pages (1 GiB).
pub const MAX_PAGE_COUNT: u32 = veract_protocol::limits::MAX_MEMORY_PAGES;
/// Largest module, in bytes.
pub const MAX_MODULE_BYTES: u64 = veract_protocol::limits::MAX_MODULE_BYTES as u64;
/// Most function types in a module.
pub const MAX_TYPE_COUNT: u64 = 2_000;
/// Most parameters of a function type.
pub const MAX_PARAMETER_COUNT: u64 = 64;
/// Most imports in a module.
pub const MAX_IMPORT_COUNT: u64 = 64;
/// Most functions defined in a module.
pub const MAX_FUNCTION_COUNT: u64 = 50_000;
/// Most globals in a module.
pub const MAX_GLOBAL_COUNT: u64 = 1_000;
/// Most elements in the table, and in all element segments together.
pub const MAX_TABLE_ELEMENT_COUNT: u64 = 65_536;
/// Most data segments, and most element segments.
pub const MAX_SEGMENT_COUNT: u64 = 10_000;
/// Largest function body, in bytes.
pub const MAX_FUNCTION_BYTES: u64 = 256 << 10;
/// Most locals of a function, parameters included.
pub const MAX_LOCAL_COUNT: u64 = 10_000;
/// Deepest operand stack of a function.
pub const MAX_OPERAND_COUNT: u64 = 1_000;
/// Deepest nesting of loops in a function. Compile time is cubic in it.
pub const MAX_LOOP_DEPTH: u64 = 64;
/// Largest compile cost of one function: an estimate of compile time in units of about 2 µs.
pub const MAX_FUNCTION_COMPILE_COST: u64 = 1 << 21;
/// Largest compile cost of one function in a new upload, which bounds V8's optimizing compiler. It
/// is an admission rule and no part of the VM version: stored modules run without it.
pub const MAX_UPLOADED_FUNCTION_COMPILE_COST: u64 = 1 << 19;
/// Largest sum of the compile costs of a module's functions.
pub const MAX_MODULE_COMPILE_COST: u64 = 1 << 25;

/// Stack units available to one transaction.
pub const STACK_UNIT_LIMIT: i32 = 1 << 16;
/// Stack units of every frame, in addition to one for each local.
pub const FRAME_BASE_UNITS: u32 = 8;
/// A frame takes one more stack unit for this many instructions in its function, because an
/// optimizing compiler may spill a value for any of them.
pub const INSTRUCTIONS_PER_STACK_UNIT: u32 = 16;

/// `memory.copy` and `memory.fill` cost `length >> BULK_FUEL_SHIFT` extra fuel.
pub const BULK_FUEL_SHIFT: u32 = 3;
/// Extra fuel for each page that a successful `memory.grow` adds.
pub const GROW_FUEL_PER_PAGE: u32 = 1_024;
/// Fuel for a host call, in addition to one for each byte of its variable-length data.
pub const HOST_CALL_FUEL: u64 = 100;
/// `abort` keeps this many bytes of its text.
pub const MAX_ABORT_TEXT_BYTES: usize = 4_096;

/// Most started timers that are pending in one process.
pub const MAX_TIMER_COUNT: usize = 1 << 18;
/// Extra fuel for `start_timer` and `cancel_timer`.
pub const TIMER_FUEL: usize = 1_000;
/// A slot fires no further timer once its outputs, events and payloads have this many bytes.
pub const MAX_TIMER_BATCH_BYTES: usize = 1 << 20;
/// Longest tag of an event.
pub const MAX_EVENT_TAG_BYTES: usize = 64;
/// Total size of the tags and data of one transaction's events.
pub const MAX_EVENT_BYTES: usize = 1 << 20;
/// A state lists this many of its latest upgrades.
pub const MAX_LISTED_UPGRADE_COUNT: usize = 1_024;
