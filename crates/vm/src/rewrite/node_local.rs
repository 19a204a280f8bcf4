//! Instrumentation that only this crate's engine uses. It costs no fuel and changes no result.
//!
//! - A branch-free write barrier marks cards in a second memory, the control memory. Guest code
//!   cannot address it, because validation allows only memory index 0.
//! - The page count that the guest observes is a global, so the host can reduce it.
//! - One entry function loads and saves all globals, which avoids a host API call for each.

use wasm_encoder::{BlockType, InstructionSink, MemArg};

use super::ModuleInfo;
use super::helper_types::Helper;
use super::helpers::{Layout, emit_global_read, emit_global_write, emit_trap_if};
use super::limits::{MAX_GLOBAL_COUNT, MAX_PAGE_COUNT, PAGE_BYTES, STACK_UNIT_LIMIT};
use crate::host::CallKind;
use crate::memory::CHUNK_BYTES;

/// `(kind, payload_length, fuel, page_count, page_limit) -> remaining fuel`.
pub const ENTER_EXPORT: &str = "veract:enter";
pub const CONTROL_MEMORY_EXPORT: &str = "veract:control";
/// A table whose first element the host sets to its `(page_count) -> page_count` resize function.
/// An import would shift every function index.
pub const RESIZE_TABLE_EXPORT: &str = "veract:resize";

const MAX_MEMORY_BYTES: usize = MAX_PAGE_COUNT as usize * PAGE_BYTES;
/// Guest memory covered by one summary card.
pub const REGION_BYTES: usize = 1 << 18;
/// Control memory offset of the guest's mutable globals, 8 bytes each.
pub const GLOBALS_OFFSET: usize = 0;
/// Control memory offset of the summary cards: 1 if any chunk card of the region is 1.
pub const REGION_CARDS_OFFSET: usize = GLOBALS_OFFSET + 8 * MAX_GLOBAL_COUNT as usize;
/// Control memory offset of the chunk cards: 1 if a write started in the chunk. A store marks only
/// the chunk of its first byte, so it may also have changed up to 7 bytes of the next chunk.
pub const CHUNK_CARDS_OFFSET: usize = REGION_CARDS_OFFSET + MAX_MEMORY_BYTES / REGION_BYTES;
pub const CONTROL_PAGE_COUNT: usize =
    (CHUNK_CARDS_OFFSET + MAX_MEMORY_BYTES / CHUNK_BYTES).div_ceil(PAGE_BYTES);
pub const CONTROL_MEMORY_INDEX: u32 = 1;

pub(super) fn address_control_memory(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: CONTROL_MEMORY_INDEX }
}

pub(super) fn get_resize_table_index(info: &ModuleInfo) -> u32 {
    info.table.is_some().into()
}

/// Marks the cards of the byte at local `address` plus `offset`, which must be in bounds.
pub(super) fn emit_store_barrier(sink: &mut InstructionSink, address: u32, offset: u32) {
    for (card_bytes, cards_offset) in
        [(CHUNK_BYTES, CHUNK_CARDS_OFFSET), (REGION_BYTES, REGION_CARDS_OFFSET)]
    {
        sink.local_get(address);
        if offset != 0 {
            sink.i32_const(offset as i32).i32_add();
        }
        sink.i32_const(card_bytes.ilog2() as i32).i32_shr_u();
        sink.i32_const(1).i32_store8(address_control_memory(cards_offset));
    }
}

/// Marks the cards of an in-bounds range. `start`, `length` and `cursor` are local indexes.
pub(super) fn emit_range_barrier(sink: &mut InstructionSink, start: u32, length: u32, cursor: u32) {
    sink.local_get(length).if_(BlockType::Empty);
    sink.local_get(start).i32_const(-(CHUNK_BYTES as i32)).i32_and().local_set(cursor);
    sink.loop_(BlockType::Empty);
    emit_store_barrier(sink, cursor, 0);
    sink.local_get(cursor).i32_const(CHUNK_BYTES as i32).i32_add().local_tee(cursor);
    sink.local_get(start).local_get(length).i32_add().i32_lt_u().br_if(0);
    sink.end().end();
}

/// Traps unless the range in locals `start` and `length` is within the guest's page count. The
/// engine's own check is not enough, because its memory may be larger than the guest's.
pub(super) fn emit_range_check(
    sink: &mut InstructionSink,
    layout: &Layout,
    start: u32,
    length: u32,
) {
    sink.local_get(start).i64_extend_i32_u().local_get(length).i64_extend_i32_u().i64_add();
    sink.global_get(layout.page_count_global).i64_extend_i32_u();
    emit_trap_if(sink.i64_const(PAGE_BYTES as i64).i64_mul().i64_gt_u());
}

/// Pops a page count and has the host resize the guest's memory to it.
pub(super) fn emit_resize(sink: &mut InstructionSink, info: &ModuleInfo, layout: &Layout) {
    sink.i32_const(0)
        .call_indirect(get_resize_table_index(info), layout.get_type_index(Helper::Grow));
    sink.global_set(layout.page_count_global);
}

/// Emits the body of [`ENTER_EXPORT`].
pub(super) fn emit_enter(sink: &mut InstructionSink, info: &ModuleInfo, layout: &Layout) {
    let (kind, payload_length, fuel, page_count, page_limit) = (0, 1, 2, 3, 4);
    sink.local_get(fuel).global_set(layout.fuel_global);
    sink.local_get(page_count).global_set(layout.page_count_global);
    sink.local_get(page_limit).global_set(layout.page_limit_global);
    sink.i32_const(STACK_UNIT_LIMIT).global_set(layout.stack_global);
    let globals = info.mutable_globals.iter().zip((GLOBALS_OFFSET..).step_by(8));
    for (global, offset) in globals.clone() {
        emit_global_write(sink.i32_const(0).i64_load(address_control_memory(offset)), global);
    }
    if let Some(start_function) = info.start_function {
        sink.local_get(kind).i32_eqz().local_get(kind).i32_const(CallKind::Migrate as i32).i32_eq();
        sink.i32_or().if_(BlockType::Empty).call(start_function).end();
    }
    sink.local_get(kind).local_get(payload_length).call(info.handle_function);
    for (global, offset) in globals {
        emit_global_read(sink.i32_const(0), global);
        sink.i64_store(address_control_memory(offset));
    }
    sink.global_get(layout.fuel_global);
}
